# Prometheus rules for one cluster. docs/monitoring.md has a runbook entry for each.
# Every gateway exports every node's figures, so each rule first takes the max over gateways.
groups:
  - name: nearwatch
    rules:
      - alert: NearwatchUnreachable
        expr: absent(nearwatch_cluster_healthy)
        for: 1m
        labels: { severity: page }
        annotations: { summary: No gateway answers scrapes. }

      - alert: NearwatchNoLogLeader
        expr: max(nearwatch_cluster_healthy) unless max(nearwatch_node_leader{role="log"}) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The log has no leader, so writes fail." }

      - alert: NearwatchLogNodeMissing
        expr: >
          sum(max by (node) (nearwatch_node_ready{role="log"}))
          < (max(nearwatch_node_log_nodes_listed{role="log"}) or vector(3))
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A log node is out. Writes fail unless most are ready." }

      - alert: NearwatchGroupsWithoutCopy
        expr: max(nearwatch_node_groups_without_copy) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: Some watched subscriptions get no updates. }

      - alert: NearwatchHistoryLost
        expr: max(nearwatch_node_lost_history) > 0
        labels: { severity: page }
        annotations: { summary: "A client has seen acknowledged writes that the log lacks." }

      - alert: NearwatchShardsWithoutCopy
        expr: max(nearwatch_cluster_shards_without_copy) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Some posts cannot be edited or withdrawn, and results that need the store wait." }

      - alert: NearwatchResultsLate
        expr: >-
          histogram_quantile(0.99,
            sum by (le) (rate(nearwatch_gateway_freshness_seconds_bucket[5m]))) > 2
            or max(nearwatch_cluster_fresh) == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "More than one update in a hundred takes over 2 s, or results stand still." }

      - alert: NearwatchRefusing
        expr: >-
          sum(rate(nearwatch_gateway_answers_total{status=~"429|503"}[5m]))
            + sum(rate(nearwatch_gateway_refused_lines_total{status=~"429|503"}[5m])) > 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: More than one request or write a second is refused. }

      - alert: NearwatchDiskFailing
        expr: >-
          max by (node) (nearwatch_node_disk_failing > 0 or nearwatch_node_feed_disk_short > 0)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} cannot write to its disk." }

      - alert: NearwatchDiskLow
        expr: max by (node) (nearwatch_node_disk_free_bytes{role=~"log|matcher|store"}) < 4 * 2^30
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} has less than 4 GiB of disk left." }

      - alert: NearwatchFeedNotTrimmed
        expr: >-
          max by (node) (nearwatch_node_feed_bytes) > 4 * 2^30
            and max by (node) (changes(nearwatch_node_feed_oldest_position[10m])) == 0
            and max by (node) (delta(nearwatch_node_feed_bytes[10m])) > 2^27
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The feed on {{ $labels.node }} grows and is not trimmed." }

      - alert: NearwatchFeedForked
        expr: time() - max by (node) (max_over_time(nearwatch_node_feed_last_fork_seconds[1h]) > 0) < 3600
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} had another feed than the other log nodes." }

      - alert: NearwatchNodeDown
        expr: max by (node) (nearwatch_node_up) == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is down." }

      - alert: NearwatchUnhealthy
        expr: max(nearwatch_cluster_healthy) == 0 unless min(max by (node) (nearwatch_node_up)) == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "All nodes are up, but `nearwatch status` names a problem." }

      - alert: NearwatchErasureLate
        expr: max by (node) (nearwatch_node_erasure_late) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} cannot erase removed posts in time." }

      - alert: NearwatchLabelsReplaced
        expr: count(nearwatch_node_up{exported_node!=""} or nearwatch_node_up{exported_role!=""}) > 0
        labels: { severity: ticket }
        annotations: { summary: "Alerts about nodes cannot fire until the scrape has honor_labels." }

      - alert: NearwatchNodeLagging
        expr: max by (node) (nearwatch_node_route_lag_millis > 2000 or nearwatch_node_lag_millis > 2000)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is more than 2 s behind the feed." }

      - alert: NearwatchMatcherBusy
        expr: max by (node) (nearwatch_node_measured_load) > 0.8
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} uses over 80% of its matching thread." }

      - alert: NearwatchNotPlanning
        expr: >-
          max(nearwatch_cluster_planner_paused) == 1
            or (max(nearwatch_cluster_healthy) unless max(nearwatch_node_leader{role="planner"}) == 1)
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "The planner is paused, or none is acting." }

      - alert: NearwatchRoomLow
        expr: max(nearwatch_node_room_used) > 0.85
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Subscriptions take over 85% of the matchers' room." }

      - alert: NearwatchCertificateEnding
        expr: min by (node) (nearwatch_node_certificate_end_seconds) - time() < 30 * 24 * 3600
        labels: { severity: ticket }
        annotations: { summary: "A certificate of {{ $labels.node }} ends within 30 days." }

      - alert: NearwatchHeapHigh
        expr: max by (node) (nearwatch_node_heap_bytes / nearwatch_node_heap_limit_bytes) > 0.85
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} keeps over 85% of its heap in use." }

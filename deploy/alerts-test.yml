# Each test checks the whole set of firing alerts, so it also shows that the others stay quiet.
rule_files: [alerts.yml]
tests:
  - name: a well cluster is quiet, even if one of two gateways is cut off
    interval: 1m
    input_series:
      - { series: 'nearwatch_cluster_healthy{instance="a"}', values: 1x60 }
      - { series: 'nearwatch_cluster_healthy{instance="b"}', values: 0x60 }
      - { series: 'nearwatch_cluster_fresh{instance="a"}', values: 1x60 }
      - { series: 'nearwatch_cluster_fresh{instance="b"}', values: 0x60 }
      - { series: 'nearwatch_node_certificate_end_seconds{node="m"}', values: 3e6x60 }
      - { series: 'nearwatch_node_up{instance="a",node="m"}', values: 1x60 }
      - { series: 'nearwatch_node_up{instance="b",node="m"}', values: 0x60 }
      - &logLeads { series: 'nearwatch_node_leader{node="l1",role="log"}', values: 1x60 }
      - &plannerLeads { series: 'nearwatch_node_leader{node="p",role="planner"}', values: 1x60 }
      - { series: 'nearwatch_node_ready{node="l1",role="log"}', values: 1x60 }
      - { series: 'nearwatch_node_ready{node="l2",role="log"}', values: 1x60 }
      - { series: 'nearwatch_node_ready{node="l3",role="log"}', values: 1x57 0 0 0 }
      - { series: nearwatch_cluster_planner_paused, values: 0x60 }
      - { series: 'nearwatch_node_groups_without_copy{node="g"}', values: 0x60 }
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="2.0"}', values: 0+995x60 }
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="5.0"}', values: 0+1000x60 }
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="+Inf"}', values: 0+1000x60 }
      - { series: 'nearwatch_gateway_answers_total{status="400"}', values: 0+1000x60 }
      - { series: 'nearwatch_gateway_answers_total{status="503"}', values: 0+1x60 }
      - { series: 'nearwatch_gateway_refused_lines_total{status="429"}', values: 0x60 }
      - { series: 'nearwatch_node_disk_failing{node="m"}', values: 0x60 }
      - { series: 'nearwatch_node_disk_free_bytes{node="m",role="matcher"}', values: 9e9x60 }
      - { series: 'nearwatch_node_disk_free_bytes{node="r",role="router"}', values: 1e9x60 }
      - { series: 'nearwatch_node_feed_bytes{node="l1"}', values: 9e9+1e8x60 }
      - { series: 'nearwatch_node_feed_oldest_position{node="l1"}', values: 0+1000x60 }
      - { series: 'nearwatch_node_feed_bytes{node="l2"}', values: 9e9x60 }
      - { series: 'nearwatch_node_feed_oldest_position{node="l2"}', values: 0x60 }
      - { series: 'nearwatch_node_route_lag_millis{node="m"}', values: 50x60 }
      - { series: 'nearwatch_node_measured_load{node="m"}', values: 0.6x60 }
      - { series: 'nearwatch_node_heap_bytes{node="m"}', values: 70x60 }
      - { series: 'nearwatch_node_heap_limit_bytes{node="m"}', values: 100x60 }
    promql_expr_test:
      - expr: &firing count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: []

  - name: no gateway answers
    interval: 1m
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchUnreachable"}', value: 1 }

  - name: two log nodes and the planners are down, and the third counts once
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 0x60 }
      - { series: 'nearwatch_node_up{node="l2"}', values: 0x60 }
      - { series: 'nearwatch_node_leader{node="l1",role="log"}', values: 0x60 }
      - { series: 'nearwatch_node_ready{instance="a",node="l1",role="log"}', values: 1x60 }
      - { series: 'nearwatch_node_ready{instance="b",node="l1",role="log"}', values: 1x60 }
      - { series: 'nearwatch_node_ready{instance="c",node="l1",role="log"}', values: 1x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchNoLogLeader"}', value: 1 }
          - { labels: '{alertname="NearwatchLogNodeMissing"}', value: 1 }
          - { labels: '{alertname="NearwatchNodeDown",node="l2"}', value: 1 }
          - { labels: '{alertname="NearwatchNotPlanning"}', value: 1 }

  - name: three log nodes of five are ready
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 1x60 }
      - *logLeads
      - *plannerLeads
      - { series: 'nearwatch_node_log_nodes_listed{node="l1",role="log"}', values: 5x60 }
      - { series: 'nearwatch_node_ready{node="l1",role="log"}', values: 1x60 }
      - { series: 'nearwatch_node_ready{node="l2",role="log"}', values: 1x60 }
      - { series: 'nearwatch_node_ready{node="l3",role="log"}', values: 1x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchLogNodeMissing"}', value: 1 }

  - name: overload, with the planner paused
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 0x60 }
      - *logLeads
      - *plannerLeads
      - { series: nearwatch_cluster_planner_paused, values: 1x60 }
      - { series: 'nearwatch_node_up{node="m"}', values: 1x60 }
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="2.0"}', values: 0+980x60 }
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="5.0"}', values: 0+990x60 }
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="+Inf"}', values: 0+1000x60 }
      - { series: 'nearwatch_gateway_answers_total{status="429"}', values: 0x60 }
      - { series: 'nearwatch_gateway_refused_lines_total{status="429"}', values: 0+600x60 }
      - { series: 'nearwatch_node_route_lag_millis{node="m"}', values: 3000x60 }
      - { series: 'nearwatch_node_lag_millis{node="r"}', values: 3000x60 }
      - { series: 'nearwatch_node_measured_load{node="m"}', values: 0.95x60 }
      - { series: 'nearwatch_node_room_used{node="g"}', values: 0.9x60 }
      - { series: 'nearwatch_node_heap_bytes{node="m"}', values: 90x60 }
      - { series: 'nearwatch_node_heap_limit_bytes{node="m"}', values: 100x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchUnhealthy"}', value: 1 }
          - { labels: '{alertname="NearwatchNotPlanning"}', value: 1 }
          - { labels: '{alertname="NearwatchResultsLate"}', value: 1 }
          - { labels: '{alertname="NearwatchRefusing"}', value: 1 }
          - { labels: '{alertname="NearwatchNodeLagging",node="m"}', value: 1 }
          - { labels: '{alertname="NearwatchNodeLagging",node="r"}', value: 1 }
          - { labels: '{alertname="NearwatchMatcherBusy",node="m"}', value: 1 }
          - { labels: '{alertname="NearwatchRoomLow"}', value: 1 }
          - { labels: '{alertname="NearwatchHeapHigh",node="m"}', value: 1 }

  - name: results stand still, so that no update is timed
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_fresh, values: 0x60 }
      - { series: nearwatch_cluster_healthy, values: 0x60 }
      - { series: 'nearwatch_node_up{node="r"}', values: 0x60 }
      - *logLeads
      - *plannerLeads
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="2.0"}', values: 1000x60 }
      - { series: 'nearwatch_gateway_freshness_seconds_bucket{le="+Inf"}', values: 1000x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchResultsLate"}', value: 1 }
          - { labels: '{alertname="NearwatchNodeDown",node="r"}', value: 1 }

  - name: a target's node label hides that a node is down, and erasure is late
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 0x60 }
      - *logLeads
      - *plannerLeads
      - { series: 'nearwatch_node_up{node="machine",exported_node="g"}', values: 1x60 }
      - { series: 'nearwatch_node_up{node="machine",exported_node="s"}', values: 0x60 }
      - { series: 'nearwatch_node_erasure_late{node="machine",exported_node="l1"}', values: 1x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchUnhealthy"}', value: 1 }
          - { labels: '{alertname="NearwatchLabelsReplaced"}', value: 1 }
          - { labels: '{alertname="NearwatchErasureLate",node="machine"}', value: 1 }

  - name: a certificate ends in three weeks
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 1x60 }
      - *logLeads
      - *plannerLeads
      - { series: 'nearwatch_node_certificate_end_seconds{node="g"}', values: 1.8e6x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchCertificateEnding",node="g"}', value: 1 }

  - name: a client comes from a lost history
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 1x58 0x1 }
      - { series: 'nearwatch_node_leader{node="l1",role="log"}', values: 1x60 }
      - { series: 'nearwatch_node_leader{node="p",role="planner"}', values: 1x60 }
      - { series: 'nearwatch_node_lost_history{node="g"}', values: 0x58 1x1 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchHistoryLost"}', value: 1 }

  - name: log nodes fork, and are mended at once
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 1x120 }
      - { series: 'nearwatch_node_leader{node="l1",role="log"}', values: 1x120 }
      - { series: 'nearwatch_node_leader{node="p",role="planner"}', values: 1x120 }
      # l1 had forked before its restart too, and l2 forks before its first scrape.
      - { series: 'nearwatch_node_feed_forks_total{node="l1"}', values: 1x120 }
      - { series: 'nearwatch_node_feed_last_fork_seconds{node="l1"}', values: 1x99 6000x20 }
      - { series: 'nearwatch_node_feed_forks_total{node="l2"}', values: _x100 1x20 }
      - { series: 'nearwatch_node_feed_last_fork_seconds{node="l2"}', values: _x100 6000x20 }
      - { series: 'nearwatch_node_feed_last_fork_seconds{node="l3"}', values: 1x120 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - { labels: '{alertname="NearwatchFeedForked",node="l1"}', value: 1 }
          - { labels: '{alertname="NearwatchFeedForked",node="l2"}', value: 1 }

  - name: a lost group stops trimming, and disks fill
    interval: 1m
    input_series:
      - { series: nearwatch_cluster_healthy, values: 1x60 }
      - *logLeads
      - *plannerLeads
      - { series: 'nearwatch_node_groups_without_copy{node="g"}', values: 1x60 }
      - { series: nearwatch_cluster_shards_without_copy, values: 1x60 }
      - { series: 'nearwatch_node_feed_bytes{node="l1"}', values: 1e9+1e8x60 }
      - { series: 'nearwatch_node_feed_oldest_position{node="l1"}', values: 500x60 }
      - { series: 'nearwatch_node_disk_free_bytes{node="l1",role="log"}', values: 1e8x60 }
      - { series: 'nearwatch_node_feed_disk_short{node="l1"}', values: 1x60 }
      - { series: 'nearwatch_node_disk_failing{node="l1"}', values: 0x60 }
      - { series: 'nearwatch_node_disk_failing{node="m"}', values: 1x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="NearwatchGroupsWithoutCopy"}', value: 1 }
          - { labels: '{alertname="NearwatchShardsWithoutCopy"}', value: 1 }
          - { labels: '{alertname="NearwatchFeedNotTrimmed",node="l1"}', value: 1 }
          - { labels: '{alertname="NearwatchDiskLow",node="l1"}', value: 1 }
          - { labels: '{alertname="NearwatchDiskFailing",node="l1"}', value: 1 }
          - { labels: '{alertname="NearwatchDiskFailing",node="m"}', value: 1 }

package org.nearwatch.gateway.http;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.ShardCopies;
import org.nearwatch.gateway.ClusterView;

/** Turns a view of the cluster into metrics, so that scraping one gateway shows every node. */
final class ClusterMetrics {
  private static final String TOTAL = "_total";
  private static final Properties HELP = readHelp();

  private final Map<String, Map<Labels, Double>> series = new TreeMap<>();

  ClusterMetrics(ClusterView view) {
    put("cluster_healthy", Labels.EMPTY, view.problems().isEmpty());
    put("cluster_fresh", Labels.EMPTY, view.fresh());
    put("cluster_planner_paused", Labels.EMPTY, view.plan().paused());
    put("cluster_format_level", Labels.EMPTY, view.plan().level());
    put("cluster_upgrading", Labels.EMPTY, view.upgrade().isUnfinished());
    put("cluster_position", Labels.EMPTY, (double) view.position());
    put("cluster_groups", Labels.EMPTY, view.plan().groups().size());
    put("cluster_copies", Labels.EMPTY, view.plan().copies());
    ShardCopies copies = new ShardCopies(view.plan(), view.roster());
    long unserved =
        view.plan().shards().stream().filter(shard -> copies.liveHolders(shard).isEmpty()).count();
    put("cluster_shards", Labels.EMPTY, view.plan().shards().size());
    put("cluster_shards_without_copy", Labels.EMPTY, (double) unserved);
    put("cluster_moves_total", Labels.EMPTY, (double) view.plan().moves());
    for (NodeSpec node : view.nodes().values()) {
      Labels labels = Labels.of("node", node.name(), "role", node.role().label());
      Roster.Sighting sighting = view.roster().get(node.name());
      put("node_up", labels, sighting != null && sighting.up());
      if (sighting != null && sighting.up()) {
        NodeStatus status = sighting.status();
        status.figures().forEach((name, value) -> put("node_" + name, labels, value));
        put("node_version", labels.add("version", status.version()), 1);
        put("node_newest_format_level", labels, status.newestLevel());
        put("node_ready", labels, status.ready());
        put("node_leader", labels, status.leader());
        put("node_position", labels, (double) status.position());
      }
    }
  }

  void addTo(MetricSnapshots.Builder all) {
    series.forEach(
        (name, points) ->
            all.metricSnapshot(name.endsWith(TOTAL) ? counter(name, points) : gauge(name, points)));
  }

  private void put(String name, Labels labels, boolean value) {
    put(name, labels, value ? 1 : 0);
  }

  private void put(String name, Labels labels, double value) {
    series.computeIfAbsent("nearwatch_" + name, _ -> new TreeMap<>()).put(labels, value);
  }

  private static MetricSnapshot counter(String name, Map<Labels, Double> points) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help(name));
    points.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
    return counter.build();
  }

  private static MetricSnapshot gauge(String name, Map<Labels, Double> points) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help(name));
    points.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }

  private static String help(String name) {
    String key = name.substring(name.indexOf('_') + 1);
    String settings = "node_" + Settings.FIGURE;
    return HELP.getProperty(key.startsWith(settings) ? settings : key, "It has no description.");
  }

  private static Properties readHelp() {
    var help = new Properties();
    try (InputStream in = ClusterMetrics.class.getResourceAsStream("metric-help.properties")) {
      help.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return help;
  }
}

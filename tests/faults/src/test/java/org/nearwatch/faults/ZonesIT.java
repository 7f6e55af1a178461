package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The zone of the log's leader is killed and loses its disks. Then the next leader's freezes. */
class ZonesIT {
  private static final String LAYOUT =
      "--zones 3 --matchers 4 --stores 3 --set store_shards=2 --set checkpoint_millis=2000";

  private final Map<String, String> zones = new HashMap<>();

  @Test
  void serviceGoesOnWithoutAZoneAndNothingIsLost() throws Exception {
    try (var cluster = Cluster.start("zones", LAYOUT);
        var load = new Load(cluster)) {
      load.recorder.trade(50);
      load.awaitService();
      for (JsonNode node : cluster.awaitHealthy().required("nodes")) {
        zones.put(node.required("name").asText(), node.required("zone").asText());
      }

      List<NodeProcess> killed = leadersZone(cluster);
      killed.forEach(NodeProcess::strike);
      for (NodeProcess node : killed) {
        node.kill();
        node.wipe();
      }
      goOnWithout(killed, cluster, load);
      for (NodeProcess node : killed) {
        node.start();
      }

      List<NodeProcess> frozen = leadersZone(cluster);
      for (NodeProcess node : frozen) {
        node.pause();
      }
      goOnWithout(frozen, cluster, load);
      for (NodeProcess node : frozen) {
        node.resume();
      }

      cluster.awaitHealthy();
      assertThat(zonesOfGroups(cluster)).allMatch(each -> each.size() >= 2);
      load.assertPromisesKept();
    }
  }

  private List<NodeProcess> leadersZone(Cluster cluster) throws Exception {
    String zone = zones.get(cluster.busiest("log").name);
    assertThat(zonesOfGroups(cluster)).allMatch(each -> each.size() >= 2);
    return cluster.nodes.stream().filter(node -> zones.get(node.name).equals(zone)).toList();
  }

  private void goOnWithout(List<NodeProcess> lost, Cluster cluster, Load load) throws Exception {
    String zone = zones.get(lost.getFirst().name);
    var urls =
        cluster.withRole("gateway").stream().filter(lost::contains).map(cluster::url).toList();
    urls.forEach(cluster.gateways::leaveOut);
    load.awaitService();
    await(
        "every group to be in both other zones",
        () ->
            zonesOfGroups(cluster).stream()
                .allMatch(each -> each.size() == 2 && !each.contains(zone)));
    load.awaitService();
    urls.forEach(cluster.gateways::takeBack);
  }

  private List<List<String>> zonesOfGroups(Cluster cluster) throws Exception {
    return cluster
        .insist("GET", "/v1/plan", "")
        .required("groups")
        .valueStream()
        .map(
            group ->
                group
                    .required("holders")
                    .valueStream()
                    .map(holder -> zones.get(holder.asText()))
                    .distinct()
                    .toList())
        .toList();
  }
}

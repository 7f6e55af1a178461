package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Disks fill up. */
class FullDiskIT {
  /** A limit of 0 on file size makes the kernel fail a process's writes, with no need of root. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void disksThatRefuseEveryWriteLoseNothingAndRecover() throws Exception {
    try (var cluster = Cluster.start("refusing", Cluster.RESTLESS);
        var load = new Load(cluster)) {
      load.awaitService();
      List<NodeProcess> two = List.of(cluster.busiest("log"), cluster.busiest("matcher"));
      limitFileSize(two, "0");
      cluster.awaitNode(two.getLast(), "to notice", is -> is.path("disk_failing").asInt() == 1);
      load.awaitService();
      limitFileSize(two, "unlimited");
      cluster.awaitHealthy();

      limitFileSize(cluster.nodes, "0");
      await("a write to be refused", () -> post(cluster).startsWith("503"));
      limitFileSize(cluster.nodes, "unlimited");
      load.awaitService();
      cluster.awaitHealthy();
      load.assertPromisesKept();
    }
  }

  @Test
  void aLogShortOfRoomSaysSoAndStillServesReads() throws Exception {
    Path dir = Programs.freshFolder("reserve");
    String read;
    try (var cluster =
        new Cluster(
            dir, Cluster.PORT, Cluster.SMALLEST + " --set disk_reserve_bytes=0", 256, null)) {
      String subscribe = "{\"lat\": 1, \"lon\": 1, \"keywords\": [\"bike\"], \"k\": 5}";
      read =
          "/v1/subscriptions/"
              + cluster.insist("POST", "/v1/subscriptions", subscribe).path("id").asText();
      assertThat(post(cluster)).startsWith("201");
    }
    // This cluster will not be healthy, so nothing may wait for that.
    Path file = dir.resolve("short.json");
    Files.writeString(
        file,
        Files.readString(dir.resolve("description.json"))
            .replaceFirst("(disk_reserve_bytes\\W+)0", "$1" + Long.MAX_VALUE));
    try (var cluster = Cluster.described(dir, file, Cluster.PORT)) {
      var _ = cluster.insist("GET", read, "");
      await("a refusal that names the disk", () -> post(cluster).matches("(?s)(429|503).*disk.*"));
      assertThat(cluster.insist("GET", read, "").path("matches")).hasSize(1);
      await(
          "the cause among the problems",
          () ->
              cluster
                  .insist("GET", "/v1/cluster", "")
                  .path("problems")
                  .toString()
                  .contains("disk_reserve_bytes"));
    }
  }

  private static String post(Cluster cluster) throws Exception {
    var answer =
        cluster.gateways.call("POST", "/v1/posts", "{\"lat\": 1, \"lon\": 1, \"text\": \"bike\"}");
    return answer.statusCode() + " " + answer.body();
  }

  private static void limitFileSize(List<NodeProcess> nodes, String bytes) throws Exception {
    for (NodeProcess node : nodes) {
      run("prlimit", "--pid", node.pid(), "--fsize=" + bytes + ":");
    }
  }
}

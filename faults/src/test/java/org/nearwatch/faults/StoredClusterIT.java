package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.faults.record.Json;

/**
 * Small clusters that earlier releases left on disk, which every later release must open. Their
 * feed is trimmed, so the results can only come from the matchers' files.
 */
class StoredClusterIT {
  /** A cluster's addresses are part of what it stores. */
  private static final int PORT = 17_000;

  private static final String OPTIONS =
      "--matchers 2 --routers 1 --gateways 1 --set retention_bytes=0 --set group_subscriptions=20"
          + " --set checkpoint_millis=1000";
  private static final int SUBSCRIPTIONS = 60;
  private static final int POSTS = 200;
  private static final List<String> WORDS = List.of("bike", "Café", "coffee table", "自転車", "C++");

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "raft-peer-2"})
  void itOpensWholeAndLaterVersionsOfItAreRefusedByName(String fixture) throws Exception {
    Path dir = Programs.freshFolder("stored-" + fixture);
    run("tar", "-xzf", "src/test/fixtures/cluster-" + fixture + ".tar.gz", "-C", dir);
    List<String> answers = Files.readAllLines(dir.resolve("answers.ndjson"));
    try (var cluster = new Cluster(dir, PORT, OPTIONS, 256, null)) {
      assertThat(answers(cluster)).hasSize(SUBSCRIPTIONS).containsExactlyElementsOf(answers);
      assertThat(cluster.insist("POST", "/v1/posts", post(0)).path("duplicate").asBoolean())
          .as("a retry is remembered")
          .isTrue();
      String atThePin = "{\"id\": \"new\", \"lat\": 1, \"lon\": 1, \"text\": \"cafe\"}";
      cluster.insist("POST", "/v1/posts", atThePin);
      assertThat(answers(cluster).get(1)).contains("\"matches\":[{\"id\":\"new\"");
      JsonNode status = cluster.awaitHealthy();
      for (String repair :
          List.of("copies_fetched_total", "feed_copies_total", "feed_damaged_files_total")) {
        assertThat(status.findValues(repair)).as(repair).isNotEmpty().allMatch(n -> n.asInt() == 0);
      }

      assertRefusedOnTheWire(Cluster.entry(status, cluster.node("log-1")).path("address").asText());
      for (NodeProcess node : cluster.nodes) {
        node.kill();
      }
      assertRefusedOnDisk(cluster.node("log-1"), "feed.checkpoint", "feed-checkpoint");
      assertRefusedOnDisk(cluster.node("log-2"), "raft.peer", "raft-peer");
      assertRefusedOnDisk(cluster.node("matcher-1"), "checkpoint-", "nearwatch-checkpoint");
      assertRefusedOnDisk(cluster.node("matcher-2"), "bodies-", "nearwatch-bodies");
    }
  }

  /** Run by hand for a release with a new format; see {@code docs/internals/fault-tests.md}. */
  @Test
  @EnabledIfSystemProperty(named = "faults.store", matches = ".+")
  void store() throws Exception {
    Path dir = Programs.freshFolder("storing");
    List<Object> tar = new ArrayList<>(List.of("tar", "-czf", System.getProperty("faults.store")));
    tar.addAll(List.of("-C", dir, "answers.ndjson", "description.json"));
    try (var cluster = new Cluster(dir, PORT, OPTIONS, 256, null)) {
      for (int n = 0; n < SUBSCRIPTIONS; n++) {
        String id = cluster.insist("POST", "/v1/subscriptions", subscribe(n)).path("id").asText();
        if (n % 10 == 0) {
          cluster.insist("DELETE", "/v1/subscriptions/" + id, "");
        }
      }
      cluster.awaitStatus("a split", status -> status.path("groups").asInt() > 2);
      for (int n = 0; n < POSTS; n++) {
        cluster.insist("POST", "/v1/posts", post(n));
      }
      int n = POSTS;
      while (cluster.awaitHealthy().findValues("feed_oldest_position").stream()
          .anyMatch(oldest -> oldest.asLong() < 2 * SUBSCRIPTIONS)) {
        cluster.insist("POST", "/v1/posts", post(n++));
        Thread.sleep(100);
      }
      Files.write(dir.resolve("answers.ndjson"), answers(cluster));
      cluster.awaitStatus(
          "every copy to be on disk",
          status ->
              status.findValues("copies_durable").stream()
                  .allMatch(copies -> copies.asInt() == status.path("groups").asInt()));
      cluster.nodes.forEach(node -> tar.add(node.name));
    }
    run(tar.toArray());
  }

  /** What each subscription reads as, less the position. Its key finds its id again. */
  private static List<String> answers(Cluster cluster) throws Exception {
    List<String> answers = new ArrayList<>();
    for (int n = 0; n < SUBSCRIPTIONS; n++) {
      String id = cluster.insist("POST", "/v1/subscriptions", subscribe(n)).path("id").asText();
      var answer = cluster.answer("GET", "/v1/subscriptions/" + id, "");
      assertThat(answer.statusCode()).isEqualTo(n % 10 == 0 ? 410 : 200);
      answers.add(
          n % 10 == 0
              ? id
              : ((ObjectNode) Json.parse(answer.body())).without("position").toString());
    }
    return answers;
  }

  private static String subscribe(int n) {
    return "{\"key\": \"s%s\", \"lat\": %s, \"lon\": %s, \"keywords\": [\"%s\"], \"k\": %s}"
        .formatted(n, n, n, WORDS.get(n % WORDS.size()), 1 + n % 5);
  }

  private static String post(int n) {
    return "{\"id\": \"p%s\", \"lat\": %s.5, \"lon\": %s, \"text\": \"a %s\", \"data\": [%s]}"
        .formatted(n, n * 7 % 60, n * 13 % 60, WORDS.get(n % WORDS.size()), n);
  }

  private static void assertRefusedOnTheWire(String address) throws Exception {
    int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    assertThat(Wire.greet(new Socket(InetAddress.getLoopbackAddress(), port), "feed-read"))
        .contains("feed-read version " + Wire.FUTURE_VERSION + " is unknown");
  }

  private static void assertRefusedOnDisk(NodeProcess node, String prefix, String format)
      throws Exception {
    List<Path> files =
        node.files(prefix).stream().filter(f -> !f.toString().endsWith("tmp")).toList();
    List<byte[]> written = new ArrayList<>();
    for (Path file : files) {
      written.add(fromTheFuture(Files.readAllBytes(file), format));
      Files.write(file, written.getLast());
    }
    Process process = node.start();
    Programs.await(node + " to refuse " + format, () -> !process.isAlive());
    assertThat(process.exitValue()).isNotZero();
    assertThat(node.log).content().contains(format + " version " + Wire.FUTURE_VERSION);
    assertThat(files)
        .allSatisfy(f -> assertThat(f).hasBinaryContent(written.get(files.indexOf(f))));
  }

  /** The checksum is at the end of a file that opens with its format, and else in a first frame. */
  private static byte[] fromTheFuture(byte[] file, String format) {
    int name = new String(file, US_ASCII).indexOf(format);
    file[name + format.length()] = Wire.FUTURE_VERSION;
    boolean framed = name > 1;
    int length = framed ? Wire.littleEndian(file).getInt(0) : file.length - Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(file, name - 1, length);
    Wire.littleEndian(file).putInt(framed ? Integer.BYTES : length, (int) checksum.getValue());
    return file;
  }
}

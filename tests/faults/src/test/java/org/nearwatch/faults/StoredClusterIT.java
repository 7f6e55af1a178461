package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.faults.record.ApiJson;

/**
 * The stopped cluster of each release, made by {@link StoreCluster}, which every build must open.
 *
 * <p>Each has phrases in several scripts, splits by area, keyword and hash, a merge, a surge's
 * lane, and writes that are newer than all checkpoints.
 */
class StoredClusterIT {
  static final String LEDGER = "ledger.ndjson";
  static final String DESCRIPTION = "description.json";
  static final String BACKUP = "backup";
  static final long RETENTION = 1L << 30;

  /** A cluster's addresses are part of what it stores. */
  static final int PORT = 14_000;

  /** So many of the last positions are in the stored feed. */
  private static final int TAIL = 500;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
  void itOpensWholeAndGoesOnAndLaterVersionsOfItAreRefusedByName(String release) throws Exception {
    Path dir = Programs.freshFolder("stored-" + release);
    run("tar", "-xzf", "src/test/fixtures/cluster-" + release + ".tar.gz", "-C", dir);
    Ledger ledger = Ledger.read(dir.resolve(LEDGER));
    long tail = ledger.position() - TAIL;
    var phrases = new Phrases("new");
    try (var cluster = open(dir, RETENTION, 1000)) {
      assertWhole(cluster, ledger, tail);
      assertThat(cluster.answer("GET", "/v1/feed?after=0", "").statusCode()).isEqualTo(410);
      cluster.insist("POST", "/v1/planner/resume", "");
      goOn(cluster, ledger, phrases);
      awaitCheckpoints(cluster, ledger);
    }
    try (var cluster = open(dir, RETENTION, 1000)) {
      JsonNode status = assertWhole(cluster, ledger, tail);
      goOn(cluster, ledger, phrases);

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

  static Cluster open(Path dir, long retentionBytes, int checkpointMillis) throws Exception {
    return open(dir, retentionBytes, checkpointMillis, PORT);
  }

  static Cluster open(Path dir, long retentionBytes, int checkpointMillis, int port)
      throws Exception {
    Path file = dir.resolve(DESCRIPTION);
    JsonNode description = ApiJson.parse(Files.readString(file));
    description
        .withObject("settings")
        .put("retention_bytes", retentionBytes)
        .put("checkpoint_millis", checkpointMillis);
    Files.writeString(file, description.toPrettyString());
    return Cluster.described(dir, file, port);
  }

  static void awaitCheckpoints(Cluster cluster, Ledger ledger) throws Exception {
    cluster.awaitStatus(
        "every copy to be on disk",
        status ->
            status.findValues("copies_durable").stream()
                    .allMatch(copies -> copies.asInt() == status.path("groups").asInt())
                && status.findValues("durable_position").stream()
                    .allMatch(durable -> durable.asLong() >= ledger.position()));
  }

  /** Each node must have read its own disk, since a repair would hide a file that it could not. */
  private static JsonNode assertWhole(Cluster cluster, Ledger ledger, long tail) throws Exception {
    cluster.awaitHealthy();
    ledger.assertResults(cluster);
    ledger.assertRetries(cluster);
    ledger.assertFeed(cluster, tail);
    JsonNode status = cluster.awaitHealthy();
    for (String repair :
        List.of(
            "copies_fetched_total",
            "copies_abandoned_total",
            "feed_copies_total",
            "feed_damaged_files_total")) {
      assertThat(status.findValues(repair)).as(repair).isNotEmpty().allMatch(n -> n.asInt() == 0);
    }
    return status;
  }

  static void goOn(Cluster cluster, Ledger ledger, Phrases phrases) throws Exception {
    List<Ledger.Entry> old = ledger.live();
    ledger.write(cluster, phrases.subscribes(100));
    ledger.write(
        cluster, phrases.postsFor(old.stream().filter(e -> e.position() % 5 == 0).toList()));
    ledger.write(
        cluster,
        Phrases.unsubscribes(
            old.stream().filter(e -> e.position() % 13 == ledger.position() % 13).toList()));
    ledger.write(cluster, phrases.posts(200));
    ledger.assertResults(cluster);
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

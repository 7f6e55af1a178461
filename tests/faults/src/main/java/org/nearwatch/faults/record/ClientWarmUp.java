package org.nearwatch.faults.record;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.RunHistory;

/**
 * Gets this process ready to time a cluster. While its TLS, HTTP and JSON are interpreted it reads
 * a crowd's stream seconds late, and each slow call makes the next one open another connection.
 *
 * <p>It writes nothing and names no real subscription, so the cluster behind the gateways' front is
 * as cold afterwards as it was before. What the gateways answer here is not judged.
 */
public final class ClientWarmUp {
  private static final Duration LONGEST = Duration.ofSeconds(60);
  private static final Duration IDLE = Duration.ofMillis(500);
  private static final int RECORDS = 50_000;
  private static final int CALLERS = 64;
  private static final int CALLS = 100;
  private static final int STREAMS = 30;
  private static final int IDS = 2000;
  private static final int MADE_UP_STREAMS = 50;
  private static final int MADE_UP_RESULTS = 100;

  private final Watcher watcher;
  private final Inventor inventor = new Inventor("q", 0);

  private ClientWarmUp(RandomGateways gateways) {
    watcher = new Watcher(gateways, new RunHistory(), new ApiJson(), Watcher.SILENCE, () -> false);
  }

  /** Does a fixed amount of work, and so takes longer on fewer cores. Connections stay open. */
  public static void run(RandomGateways gateways)
      throws IOException, GeneralSecurityException, InterruptedException {
    long deadline = System.nanoTime() + LONGEST.toNanos();
    useCipher();
    var warmUp = new ClientWarmUp(gateways);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.execute(() -> repeat(STREAMS, warmUp::watchNothing));
      for (int i = 0; i < CALLERS; i++) {
        threads.execute(() -> repeat(CALLS, () -> gateways.call("GET", "/healthz", "")));
      }
      for (int i = 0; i < MADE_UP_STREAMS; i++) {
        warmUp.readMadeUpResults();
      }
      threads.shutdown();
      var _ = threads.awaitTermination(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      threads.shutdownNow();
    }
    awaitIdleness(deadline);
  }

  private static void repeat(int times, Recorder.Client client) {
    try {
      for (int i = 0; i < times; i++) {
        client.run();
      }
    } catch (IOException | InterruptedException _) {
      // A gateway that stays away will be found by the recorded clients.
    }
  }

  /** A gateway answers each id that was never issued with an {@code end}, by itself. */
  private void watchNothing() throws InterruptedException {
    List<String> ids = IntStream.range(0, IDS).mapToObj("%044d"::formatted).toList();
    watcher.watch(Watcher.Kind.DELTA, ids, RunHistory.DEFAULT_FLOOR, Duration.ofSeconds(5));
  }

  private void readMadeUpResults() throws IOException {
    StringBuilder stream = new StringBuilder();
    for (int position = 1; position <= MADE_UP_RESULTS; position++) {
      ObjectNode delta = ApiJson.object().put("id", "s").put("position", position);
      for (ClientWrite write : inventor.witnessedPosts()) {
        var line = (ObjectNode) ApiJson.parse(ApiJson.batchLine(write));
        if (write instanceof ClientWrite.Post) {
          delta.withArrayProperty("order").add(position);
          delta
              .withArrayProperty("added")
              .add(line.put("position", position).put("distance_m", 0.1));
        }
      }
      stream.append("id: %d\nevent: result\ndata: %s\n\n".formatted(position, delta));
    }
    var lines = new BufferedReader(new StringReader(stream.toString()));
    watcher.readEvents(Watcher.Kind.DELTA, List.of(), lines, () -> {}, _ -> {});
  }

  /**
   * TLS uses the processor's AES instructions only once the cipher has been called very many times,
   * and is many times slower until then. Small records get there soonest.
   */
  private static void useCipher() throws GeneralSecurityException {
    var key = new SecretKeySpec(new byte[32], "AES");
    Cipher sealer = Cipher.getInstance("AES/GCM/NoPadding");
    Cipher opener = Cipher.getInstance("AES/GCM/NoPadding");
    for (int i = 0; i < RECORDS; i++) {
      var nonce = new GCMParameterSpec(128, ByteBuffer.allocate(12).putInt(i).array());
      var record = ByteBuffer.allocate(16 + i % 512);
      sealer.init(Cipher.ENCRYPT_MODE, key, nonce);
      sealer.updateAAD(new byte[5]);
      sealer.doFinal(record.slice(0, i % 512), record.duplicate());
      opener.init(Cipher.DECRYPT_MODE, key, nonce);
      opener.updateAAD(new byte[5]);
      opener.doFinal(record.duplicate(), record);
    }
  }

  /** The compiler's backlog would otherwise take a core from the first recorded seconds. */
  private static void awaitIdleness(long deadlineNanos) throws InterruptedException {
    Duration before;
    do {
      before = processorTime();
      Thread.sleep(IDLE);
    } while (processorTime().minus(before).compareTo(IDLE.dividedBy(10)) > 0
        && System.nanoTime() - deadlineNanos < 0);
  }

  private static Duration processorTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}

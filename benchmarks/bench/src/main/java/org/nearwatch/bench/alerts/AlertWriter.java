package org.nearwatch.bench.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.http.RequestPool;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.Lives;
import org.nearwatch.workload.Offer;
import org.nearwatch.workload.Tidewell;

/** Sends batches until each line is acknowledged, and keeps what the gate needs. On one loop. */
final class AlertWriter {
  private static final int MOST_CONNECTIONS = 256;
  private static final int TIMEOUT_MILLIS = 15_000;
  private static final int RETRY_MILLIS = 100;

  private interface Receipts {
    void take(long number, JsonNode receipt);
  }

  final AcknowledgedWrites writes = new AcknowledgedWrites();

  /** Of puts, by the second of the run in which they were due. */
  final Latencies acknowledgements = new Latencies();

  /** The times from which the stock's expiries, and those of the run's posts, are counted. */
  volatile int stockMillis;

  volatile int runMillis = Integer.MAX_VALUE;
  volatile long position;
  volatile long unacknowledged;
  volatile @Nullable String failure;

  private final AlertStage stage;
  private final EventLoop loop;
  private final RequestPool pool;
  private final String prefix;

  AlertWriter(AlertStage stage, EventLoop loop, long position) {
    this.stage = stage;
    this.loop = loop;
    this.position = position;
    prefix = Long.toString(stage.epochMillis() / 1000, Character.MAX_RADIX) + "-";
    pool =
        new RequestPool(
            loop, stage.gateways(), stage.gateways()::pick, MOST_CONNECTIONS, TIMEOUT_MILLIS);
  }

  void subscribe(LongStream numbers) {
    SearchCast cast = stage.cast();
    send(
        numbers,
        number -> head("subscribe", "s", number) + stage.load().search(number, 0).fields(),
        (number, receipt) -> {
          if (cast.changes(number) || cast.isChecked(number) || cast.mayBeWatched(number)) {
            var life =
                new AcknowledgedWrites.Life(receipt.path("id").asText(), positionOf(receipt));
            writes.searches.put(number, life);
          }
        });
  }

  void resubscribe(LongStream numbers) {
    send(
        changing(numbers),
        number ->
            head("resubscribe", "r", number)
                + (idOf(number) + "," + stage.load().search(number, 1).fields()),
        (number, receipt) -> writes.searches.get(number).editedAt = positionOf(receipt));
  }

  void unsubscribe(LongStream numbers) {
    send(
        changing(numbers),
        number -> "{\"op\":\"unsubscribe\"," + idOf(number),
        (number, receipt) -> writes.searches.get(number).endedAt = positionOf(receipt));
  }

  private LongStream changing(LongStream numbers) {
    long[] all = numbers.toArray();
    LongStream.of(all).forEach(each -> writes.searches.get(each).changeSentMillis = stage.millis());
    return LongStream.of(all);
  }

  private String idOf(long search) {
    return "\"id\":\"" + writes.searches.get(search).id + "\"";
  }

  void put(LongStream numbers, int dueMillis) {
    send(
        numbers,
        number -> {
          Offer offer = stage.load().offer(number);
          var expiry = Instant.ofEpochMilli(stage.epochMillis() + expiryMillis(number));
          return head("put", "e", number)
              + (postId(offer.post().number()) + "," + offer.fields())
              + (",\"expires_at\":\"" + expiry + "\"");
        },
        (number, receipt) -> {
          int now = stage.millis();
          long replaced = receipt.path("replaced").asLong();
          boolean isLate = now >= expiryMillis(number);
          writes.puts.add(
              new AcknowledgedWrites.Put(number, positionOf(receipt), replaced, dueMillis, isLate));
          if (dueMillis >= runMillis) {
            acknowledgements.add((dueMillis - runMillis) / 1000, now - dueMillis, 1);
          }
        });
  }

  void withdraw(LongStream numbers) {
    Lives lives = stage.load().tidewell().lives();
    send(
        numbers,
        number -> head("withdraw", "w", number) + postId(lives.withdrawnBy(number)),
        (_, _) -> {});
  }

  private long expiryMillis(long put) {
    Tidewell tidewell = stage.load().tidewell();
    if (AlertLoad.isOfHerd(put)) {
      return runMillis + 2000L * stage.options().seconds();
    }
    long listing = tidewell.lives().listingOf(put);
    double seconds = tidewell.schedule().secondsOfPost(listing) + tidewell.lives().termSeconds();
    return (Lives.inStock(listing) ? stockMillis : runMillis) + Math.round(1000 * seconds);
  }

  private String head(String op, String letter, long number) {
    return "{\"op\":\"" + op + "\",\"key\":\"" + prefix + letter + number + "\",";
  }

  private String postId(long listing) {
    return "\"id\":\"" + prefix + "p" + listing + "\"";
  }

  private static long positionOf(JsonNode receipt) {
    return receipt.path("position").asLong();
  }

  /** A line lacks its last brace. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private void send(LongStream numbers, LongFunction<String> lines, Receipts receipts) {
    long[] all = numbers.toArray();
    if (all.length > 0) {
      unacknowledged += all.length;
      pool.send(new Batch(all, lines, receipts));
    }
  }

  private final class Batch implements RequestPool.Call {
    private final long[] numbers;
    private final LongFunction<String> lines;
    private final Receipts receipts;

    Batch(long[] numbers, LongFunction<String> lines, Receipts receipts) {
      this.numbers = numbers;
      this.lines = lines;
      this.receipts = receipts;
    }

    @Override
    public String path() {
      return "/v1/batch";
    }

    @Override
    public ByteBuf body() {
      var body = new StringBuilder();
      for (long number : numbers) {
        body.append(lines.apply(number)).append("}\n");
      }
      return Unpooled.wrappedBuffer(body.toString().getBytes(UTF_8));
    }

    /** Loading's lines read nothing that changes. */
    @Override
    public Executor bodyMaker() {
      return runMillis == Integer.MAX_VALUE ? ForkJoinPool.commonPool() : Runnable::run;
    }

    @Override
    public void addHeaders(HttpHeaders headers) {
      headers.set("Nearwatch-Seen", position);
    }

    @Override
    public void onAnswer(int status, byte[] body) {
      try {
        if (status == 200) {
          take(AlertStage.JSON.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll());
        } else {
          refused(numbers, status, new String(body, UTF_8));
        }
      } catch (IOException | RuntimeException e) {
        failure = "a batch's answer is not as documented: " + e;
      }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
    private void take(List<JsonNode> answers) {
      List<Long> again = new ArrayList<>();
      JsonNode problem = null;
      long newest = position;
      for (int i = 0; i < numbers.length; i++) {
        JsonNode answer = answers.get(i);
        if (answer.has("error")) {
          problem = answer.get("error");
          again.add(numbers[i]);
        } else {
          receipts.take(numbers[i], answer);
          newest = Math.max(newest, positionOf(answer));
        }
      }
      position = newest;
      unacknowledged -= numbers.length - again.size();
      if (problem != null) {
        long[] rest = again.stream().mapToLong(Long::longValue).toArray();
        refused(rest, problem.path("status").asInt(), problem.toString());
      }
    }

    @Override
    public void onFailure(String reason) {
      refused(numbers, 503, reason);
    }

    private void refused(long[] again, int status, String words) {
      if (status != 429 && status < 502) {
        failure = "a valid write got " + status + ": " + words;
        return;
      } else if (stage.millis() >= runMillis) {
        stage.violations().add(Promise.ACCEPTS, "a write got " + status + ": " + words);
      }
      var _ =
          loop.schedule(
              () -> pool.send(new Batch(again, lines, receipts)),
              RETRY_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}

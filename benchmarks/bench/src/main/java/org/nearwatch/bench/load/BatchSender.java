package org.nearwatch.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nearwatch.bench.http.RequestPool;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.load.AnswerParser.Ack;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.Op;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.BatchLines;
import org.nearwatch.workload.Lives;
import org.nearwatch.workload.Schedule;
import org.nearwatch.workload.Tidewell;

/**
 * Sends batches until each line is acknowledged, and keeps the acknowledgements. A batch holds only
 * numbers and makes its body anew for each attempt, so a backlog is cheap. Confined to the driver.
 */
final class BatchSender {
  /** A fifth of what a gateway takes in one batch, so that a backlog goes out in parallel. */
  private static final int MAX_LINES = 2_000;

  /** So many posts of the greatest size, 16 KiB, stay within a batch's 16 MiB. */
  private static final int MAX_LONG_POSTS = 1_000;

  private static final int FLOOD_LINES = 500;

  /** Writes are open loop, so a stall opens connections. This keeps it from becoming a storm. */
  private static final int MAX_CONNECTIONS = 256;

  /** Well past the time at which a gateway gives a write up and says so. */
  private static final int TIMEOUT_MILLIS = 15_000;

  /** Short, since it counts in the wait for an acknowledgement. */
  private static final int MAX_BACKOFF_MILLIS = 250;

  /** A backlog past this ends the run: the cluster is minutes behind. */
  private static final long MAX_UNACKNOWLEDGED = 20_000_000;

  /** What these writes take in the feed. If that changes, reports only grow. */
  private static final int EDIT_POSITIONS = 3;

  private static final int WITHDRAWAL_POSITIONS = 2;

  /** Learns the ids of new subscriptions. */
  interface Listener {
    /** Takes one acknowledged subscribe. */
    void onSubscribed(long number, String id, long position, int dueMillis);

    /** Follows the subscribes of one answer. */
    void onAnswerDone();
  }

  private final Context context;
  private final Observations seen;
  private final EventLoop loop;
  private final Listener listener;
  private final RequestPool pool;
  private final RequestPool floodPool;

  /** Subscribes that a gateway holds back must not take the connections that posts need. */
  private final RequestPool subscribePool;

  private final List<Stored> stored = new ArrayList<>();
  private long unacknowledged;
  private long unacknowledgedStock;
  private long unsubscribes;
  private long floodBatches;
  private int floodEndMillis;

  /** The feed's end, by the last refusal of a date. */
  private long toldEnd;

  BatchSender(
      Context context,
      Observations seen,
      EventLoop loop,
      TargetGateways flooder,
      Listener listener) {
    this.context = context;
    this.seen = seen;
    this.loop = loop;
    this.listener = listener;
    pool =
        new RequestPool(
            loop, context.gateways(), context.gateways()::pick, MAX_CONNECTIONS, TIMEOUT_MILLIS);
    subscribePool =
        new RequestPool(
            loop, context.gateways(), context.gateways()::pick, MAX_CONNECTIONS, TIMEOUT_MILLIS);
    floodPool =
        new RequestPool(loop, flooder, flooder::pick, context.options().flood, TIMEOUT_MILLIS);
  }

  /** Keeps a batch under way on each of this share's connections of the flood, until a time. */
  void floodUntil(int endMillis) {
    floodEndMillis = endMillis;
    for (int i = 0; i < context.share().partOf(context.options().flood); i++) {
      sendFlood();
    }
  }

  private void sendFlood() {
    int nowMillis = context.clock().millis();
    if (nowMillis < floodEndMillis) {
      long batch = floodBatches++ * context.share().count() + context.share().index();
      long first = Schedule.FIRST_FLOOD_POST + batch * FLOOD_LINES;
      post(LongStream.range(first, first + FLOOD_LINES), nowMillis, true);
    }
  }

  /** Sends posts or edits. Those that {@code mayShed} are given up if the first answer is a 429. */
  void post(LongStream numbers, int dueMillis, boolean mayShed) {
    send(Op.POST, numbers.toArray(), List.of(), dueMillis, mayShed);
  }

  void withdraw(LongStream numbers, int dueMillis) {
    send(Op.REMOVE, numbers.toArray(), List.of(), dueMillis, false);
  }

  void subscribe(long from, long to, int dueMillis) {
    send(Op.SUBSCRIBE, LongStream.range(from, to).toArray(), List.of(), dueMillis, false);
  }

  void unsubscribe(List<Issued> victims, int dueMillis) {
    victims.forEach(victim -> victim.dropSent = true);
    long[] numbers = LongStream.range(unsubscribes, unsubscribes + victims.size()).toArray();
    send(Op.UNSUBSCRIBE, numbers, victims, dueMillis, false);
    unsubscribes += victims.size();
  }

  private void send(Op op, long[] numbers, List<Issued> victims, int dueMillis, boolean mayShed) {
    if (numbers.length == 0) {
      return;
    }
    unacknowledged += numbers.length;
    unacknowledgedStock += Lives.inStock(numbers[0]) ? numbers.length : 0;
    if (unacknowledged > MAX_UNACKNOWLEDGED) {
      throw new IllegalStateException(
          "the cluster is more than %,d writes behind".formatted(MAX_UNACKNOWLEDGED));
    }
    var order = new Order(op, numbers[0], victims, dueMillis, seen.highestPosition());
    int lines = mayBeLong(op) ? MAX_LONG_POSTS : MAX_LINES;
    for (int from = 0; from < numbers.length; from += lines) {
      long[] part = Arrays.copyOfRange(numbers, from, Math.min(numbers.length, from + lines));
      new Batch(order, part, mayShed, 0).send();
    }
  }

  private boolean mayBeLong(Op op) {
    return op == Op.POST && !context.tidewell().hasPlainPosts();
  }

  long unacknowledged() {
    return unacknowledged;
  }

  long unacknowledgedStock() {
    return unacknowledgedStock;
  }

  List<Stored> stored() {
    return List.copyOf(stored);
  }

  /** What all attempts at some writes share; {@code floor} is the position that they must pass. */
  private record Order(Op op, long firstNumber, List<Issued> victims, int dueMillis, long floor) {
    Issued victim(long number) {
      return victims.get((int) (number - firstNumber));
    }
  }

  private final class Batch implements RequestPool.Call {
    private final Order order;
    private final long[] numbers;
    private final boolean mayShed;
    private final int attempt;

    Batch(Order order, long[] numbers, boolean mayShed, int attempt) {
      this.order = order;
      this.numbers = numbers;
      this.mayShed = mayShed;
      this.attempt = attempt;
    }

    void send() {
      (isOfFlood() ? floodPool : order.op() == Op.SUBSCRIBE ? subscribePool : pool).send(this);
    }

    private boolean isOfFlood() {
      return Schedule.inFlood(order.firstNumber());
    }

    private void onEnded() {
      if (isOfFlood() && attempt == 0) {
        sendFlood();
      }
    }

    @Override
    public String path() {
      return "/v1/batch";
    }

    @Override
    public ByteBuf body() {
      Tidewell tidewell = context.tidewell();
      var lines = new BatchLines(context.runId(), numbers.length);
      for (long number : numbers) {
        switch (order.op()) {
          case POST -> lines.post(tidewell, number, context.expiresAt(number, seen.runMillis()));
          case REMOVE -> lines.withdraw(tidewell.lives(), number);
          case SUBSCRIBE -> lines.subscribe(tidewell.subscription(number));
          case UNSUBSCRIBE -> lines.unsubscribe(order.victim(number).id);
        }
      }
      return Unpooled.wrappedBuffer(lines.array(), 0, lines.size());
    }

    @Override
    public void addHeaders(HttpHeaders headers) {
      headers.set("Nearwatch-Seen", Math.max(toldEnd, seen.highestPosition()));
    }

    @Override
    public Executor bodyMaker() {
      return mayBeLong(order.op()) || isOfFlood() ? ForkJoinPool.commonPool() : Runnable::run;
    }

    @Override
    public void onAnswer(int status, byte[] body) {
      onEnded();
      seen.guard(
          () -> {
            if (Observations.isRefusal(status)) {
              seen.lastRefusal = AnswerParser.text(body, 0, body.length).strip();
              retry(numbers, String.valueOf(status));
              return;
            }
            try {
              if (status == 412) {
                // If that stores a write twice, the audit of the feed shows it.
                toldEnd = AnswerParser.JSON.readTree(body).path("position").asLong();
                retry(numbers, "412");
                return;
              } else if (status != 200) {
                throw new IOException(
                    "a batch got %d: %s"
                        .formatted(status, AnswerParser.text(body, 0, body.length)));
              }
              take(AnswerParser.acks(body, numbers.length));
            } catch (IOException e) {
              // With writes of unknown outcome left behind, nothing after this could be checked.
              throw new IllegalStateException(e.getMessage(), e);
            }
          });
    }

    @Override
    public void onFailure(String reason) {
      onEnded();
      retry(numbers, reason);
    }

    private void take(List<Ack> acks) {
      int nowMillis = context.clock().millis();
      long lastNew = 0;
      int runStart = 0;
      int removed = 0;
      for (int i = 0; i < numbers.length; i++) {
        Ack ack = acks.get(i);
        if (ack.status() != 200) {
          runStart = i + 1;
          continue;
        }
        // A repeated unsubscribe need not say that it is one, and may keep its first position.
        boolean isNew = !ack.duplicate() && order.op() != Op.UNSUBSCRIBE;
        boolean unchanged = ack.duplicate() && isEqualEdit(i);
        if ((ack.position() <= order.floor() && !unchanged)
            || (isNew && ack.position() <= lastNew)) {
          seen.violations.add(
              Promise.ORDER,
              "a write landed at %d, not after %d"
                  .formatted(ack.position(), Math.max(order.floor(), lastNew)));
        }
        lastNew = isNew ? ack.position() : lastNew;
        removed += ack.removed() ? 1 : 0;
        if (!runsOn(acks, runStart, i + 1)) {
          keep(
              new Stored(
                  order.op(),
                  numbers[runStart],
                  acks.get(runStart).position(),
                  i + 1 - runStart,
                  i == runStart ? 1 : (int) stepTo(acks, i),
                  order.dueMillis(),
                  nowMillis));
          runStart = i + 1;
        }
        switch (order.op()) {
          case POST, REMOVE -> {}
          case SUBSCRIBE ->
              listener.onSubscribed(numbers[i], ack.id(), ack.position(), order.dueMillis());
          case UNSUBSCRIBE -> order.victim(numbers[i]).droppedAt = ack.position();
        }
      }
      seen.count(
          order.op() == Op.POST ? Counter.EDITS_THAT_REPLACED : Counter.WITHDRAWALS_THAT_REMOVED,
          removed);
      listener.onAnswerDone();
      retryRefusedLines(acks);
    }

    /**
     * Tells whether a line continues a run. A step is just the positions that the write itself
     * takes, so no other write lies within a run. An equal edit stands alone, as it may take none.
     */
    private boolean runsOn(List<Ack> acks, int runStart, int line) {
      if (line == numbers.length
          || numbers[line] != numbers[line - 1] + 1
          || isEqualEdit(line)
          || isEqualEdit(line - 1)) {
        return false;
      }
      int own =
          !acks.get(line).removed()
              ? 1
              : order.op() == Op.POST ? EDIT_POSITIONS : WITHDRAWAL_POSITIONS;
      return stepTo(acks, line) == own && stepTo(acks, runStart + 1) == own;
    }

    private static long stepTo(List<Ack> acks, int line) {
      return acks.get(line).position() - acks.get(line - 1).position();
    }

    private boolean isEqualEdit(int line) {
      return order.op() == Op.POST && context.tidewell().lives().isEqualEdit(numbers[line]);
    }

    private void keep(Stored run) {
      stored.add(run);
      unacknowledged -= run.count();
      unacknowledgedStock -= Lives.inStock(run.number()) ? run.count() : 0;
      seen.saw(run.end() - 1);
      if (isOfFlood()) {
        seen.count(Counter.FLOOD_POSTS, run.count());
        return;
      }
      seen.recentAcks.add(run.ackMillis() / 1000, run.ackMillis() - run.dueMillis(), run.count());
      if (run.op() == Op.POST || run.op() == Op.SUBSCRIBE) {
        seen.count(
            run.op() == Op.POST ? Counter.ACKNOWLEDGED_POSTS : Counter.ACKNOWLEDGED_SUBSCRIBES,
            run.count());
      }
    }

    private void retryRefusedLines(List<Ack> acks) {
      for (int status :
          acks.stream().mapToInt(Ack::status).filter(s -> s != 200).distinct().toArray()) {
        int[] lines =
            IntStream.range(0, numbers.length)
                .filter(i -> acks.get(i).status() == status)
                .toArray();
        if (!Observations.isRefusal(status)) {
          throw new IllegalStateException(
              "a valid write was rejected: " + acks.get(lines[0]).problem());
        }
        seen.lastRefusal = acks.get(lines[0]).problem();
        retry(IntStream.of(lines).mapToLong(i -> numbers[i]).toArray(), String.valueOf(status));
      }
    }

    private void retry(long[] again, String reason) {
      seen.refused(isOfFlood() ? "flood" : "write", reason);
      if (mayShed && reason.equals("429")) {
        unacknowledged -= again.length;
        seen.count(Counter.SHED_POSTS, again.length);
        return;
      }
      seen.count(Counter.RETRIED_WRITES, again.length);
      int mostMillis =
          reason.equals("429")
              ? MAX_BACKOFF_MILLIS
              : Math.min(MAX_BACKOFF_MILLIS, 20 * (attempt + 1));
      loop.schedule(
          new Batch(order, again, false, attempt + 1)::send,
          ThreadLocalRandom.current().nextInt(mostMillis / 2, mostMillis),
          TimeUnit.MILLISECONDS);
    }
  }
}

package org.nearwatch.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.nearwatch.bench.http.RequestPool;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Violations.Promise;

/** Makes default reads of subscriptions that are watched, and of others. Confined to the driver. */
final class ResultReader {
  /** Reads are open loop, so a stall opens connections. This keeps it from becoming a storm. */
  private static final int MAX_CONNECTIONS = 1_000;

  /** Twice the 5 s after which a gateway answers a read with 503. */
  private static final int TIMEOUT_MILLIS = 10_000;

  /** A read that finds this many waiting for a connection is skipped, and counted. */
  private static final int MAX_WAITING = 10_000;

  private final Observations seen;
  private final AnswerParser answers;
  private final RequestPool pool;
  private final SplittableRandom random;
  private final List<Issued> candidates = new ArrayList<>();
  private final Unwatched unwatched;
  private final double unwatchedShare;

  ResultReader(Context context, Observations seen, EventLoop loop) {
    this.seen = seen;
    answers = new AnswerParser(context, seen);
    pool =
        new RequestPool(
            loop, context.gateways(), context.gateways()::pick, MAX_CONNECTIONS, TIMEOUT_MILLIS);
    random = new SplittableRandom(context.share().index());
    unwatched = new Unwatched(context.share());
    unwatchedShare = context.options().unwatchedReadShare;
  }

  void add(Issued issued) {
    candidates.add(issued);
  }

  void addUnwatched(Issued issued) {
    unwatched.add(issued);
  }

  void readOne(int dueMillis) {
    if (pool.waiting() >= MAX_WAITING) {
      seen.count(Counter.SKIPPED_READS, 1);
      return;
    }
    Issued other = random.nextDouble() < unwatchedShare ? unwatched.borrow() : null;
    if (other != null) {
      pool.send(new Read(other, dueMillis, seen.unwatchedReads));
      return;
    }
    while (!candidates.isEmpty()) {
      int index = random.nextInt(candidates.size());
      Issued issued = candidates.get(index);
      if (!issued.dropSent) {
        pool.send(new Read(issued, dueMillis, seen.reads));
        return;
      }
      candidates.set(index, candidates.getLast());
      candidates.removeLast();
    }
  }

  private final class Read implements RequestPool.Call {
    private final Issued issued;
    private final int dueMillis;
    private final Latencies waits;
    private final long floor = seen.highestPosition();

    Read(Issued issued, int dueMillis, Latencies waits) {
      this.waits = waits;
      this.issued = issued;
      this.dueMillis = dueMillis;
    }

    @Override
    public String path() {
      return "/v1/subscriptions/" + issued.id;
    }

    @Override
    public ByteBuf body() {
      return Unpooled.EMPTY_BUFFER;
    }

    @Override
    public void onAnswer(int status, byte[] body) {
      if (Observations.isRefusal(status)) {
        onFailure(String.valueOf(status));
      } else if (status == 200) {
        seen.guard(() -> take(body));
      } else if (status != 410 || !issued.dropSent) {
        seen.violations.add(
            status == 404 || status == 410 ? Promise.ENDS : Promise.SHAPE,
            "a read of the subscription made at %d got %d: %s"
                .formatted(issued.position, status, AnswerParser.text(body, 0, body.length)));
      }
    }

    @Override
    public void onFailure(String reason) {
      seen.refused("read", reason);
    }

    private void take(byte[] body) {
      seen.count(Counter.READS, 1);
      seen.waited(waits, dueMillis);
      try {
        long position = Long.parseLong(AnswerParser.field("position", body, 0, body.length));
        if (position < floor) {
          seen.violations.add(
              Promise.ORDER,
              "a default read gave %d after %d had been seen".formatted(position, floor));
        }
        seen.saw(position);
        if (issued.checked) {
          issued.reads.add(
              answers.shown(issued, AnswerParser.JSON.readTree(body), AnswerParser.NO_MATCHES, 0));
        }
      } catch (IOException | NumberFormatException e) {
        seen.violations.add(Promise.SHAPE, "a read: " + e.getMessage());
      }
    }
  }
}

package org.nearwatch.gateway.http;

import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteFence;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.LateWrites;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.Limits;
import org.nearwatch.gateway.json.SourceJson;

/**
 * Takes one request's writes to the node's loop, in one run or in several, and brings the outcomes
 * back to the connection's. All runs share the time that a request may take.
 */
final class WriteSender {
  private static final String SEEN = "Nearwatch-Seen";
  private static final String FENCE = "Nearwatch-Fence";
  private static final Outcome UNASKED = new Outcome(Outcome.Status.UNKNOWN, 0, null);
  private static final String OUT_OF_TIME =
      "the batch has used its %d s, so this line was not stored; send the refused lines again"
          .formatted(GatewayNode.PATIENCE_MILLIS / 1000);

  /** About as long as a gateway may hear of a finalize after the log's leader. */
  private static final long PAUSE_MILLIS = 25;

  private final Shared shared;
  private final GatewayNode node;
  private final Exchange exchange;

  /** A position that the feed had reached when the request was sent, if its sender names one. */
  private final long seen;

  /** That of the writes which have none of their own. */
  private final @Nullable WriteFence fence;

  /** When the first run came to the node's loop, to which this is confined. */
  private @Nullable Long beganMillis;

  WriteSender(Shared shared, Exchange exchange) {
    this.shared = shared;
    this.exchange = exchange;
    node = shared.node();
    String text = header(SEEN);
    seen = text == null ? LateWrites.UNDATED : Query.parse(SEEN, text, 0, Limits.POSITION);
    String fenceText = header(FENCE);
    fence = fenceText == null ? null : SourceJson.fence(FENCE, fenceText);
  }

  private @Nullable String header(String name) {
    List<String> values = exchange.request.headers().getAll(name);
    if (values.size() > 1) {
      throw Problem.invalid(name, "given once", values.size() + " values");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  /** Stores a run, or tells {@code refused} why none of it was stored. */
  void append(List<Write> run, Consumer<List<Outcome>> then, Consumer<Problem> refused) {
    List<Write> writes = fence == null ? run : run.stream().map(each -> each.under(fence)).toList();
    BiConsumer<List<Write>, Consumer<List<Outcome>>> again =
        (asks, done) ->
            send(
                asks,
                /* isRun= */ false,
                done,
                _ -> done.accept(Collections.nCopies(asks.size(), UNASKED)));
    send(
        writes,
        /* isRun= */ true,
        outcomes -> {
          if (!outcomes.isEmpty() && outcomes.getFirst().status() == Outcome.Status.OVER_SHARE) {
            refused.accept(Problem.busy(outcomes.getFirst().reason()));
          } else {
            SecondAsks.settle(writes, outcomes, again, then);
          }
        },
        refused);
  }

  /** Goes on with writes that were outdated, once this gateway may have heard of the new level. */
  void afterPause(Runnable then) {
    exchange.setWriting(true);
    exchange.onNode(() -> node.loop().schedule(PAUSE_MILLIS, () -> comeBack(then)));
  }

  private void send(
      List<Write> writes, boolean isRun, Consumer<List<Outcome>> then, Consumer<Problem> refused) {
    if (writes.isEmpty() && seen == LateWrites.UNDATED) {
      then.accept(List.of());
      return;
    }
    long receivedNanos = System.nanoTime();
    Consumer<List<Outcome>> done =
        outcomes -> {
          shared.metrics().acknowledged(outcomes, receivedNanos);
          comeBack(() -> then.accept(outcomes));
        };
    exchange.setWriting(true);
    exchange.onNode(
        () -> {
          Problem problem = write(writes, isRun, done);
          if (problem != null) {
            comeBack(() -> refused.accept(problem));
          }
        });
  }

  private void comeBack(Runnable then) {
    exchange.onEventLoop(
        () -> {
          exchange.setWriting(false);
          then.run();
        });
  }

  private @Nullable Problem write(List<Write> writes, boolean isRun, Consumer<List<Outcome>> done) {
    Problem lapse = exchange.lapse();
    if (lapse != null) {
      return lapse;
    }
    long now = node.loop().nowMillis();
    long dated = LateWrites.UNDATED;
    if (beganMillis == null) {
      beganMillis = now;
      dated = seen;
    }
    long takenMillis = now - beganMillis;
    Problem late = node.lateWrites().refusal(exchange.ageMillis(), dated);
    if (late == null && seen == LateWrites.UNDATED) {
      late = node.lateWrites().refusalOfUndated(writes);
    }
    if (late != null) {
      return late;
    } else if (writes.isEmpty()) {
      done.accept(List.of());
      return null;
    }
    return isRun && takenMillis >= GatewayNode.PATIENCE_MILLIS
        ? Problem.busy(OUT_OF_TIME)
        : node.write(exchange.payer(), writes, takenMillis, this::isWanted, done);
  }

  private boolean isWanted() {
    return exchange.channel().isOpen() && exchange.lapse() == null;
  }
}

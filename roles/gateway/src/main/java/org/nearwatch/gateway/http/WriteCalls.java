package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.LOCATION;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.LateWrites;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Answers;
import org.nearwatch.gateway.json.BatchParser;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Limits;
import org.nearwatch.gateway.json.Line;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.WriteParser;

/** Posts, subscribes, unsubscribes and batches. Parsing and answering stay off the node's loop. */
final class WriteCalls {
  /** An event loop's own tools. A parser holds nothing between lines, so its batches share it. */
  private record Desk(WriteParser parser, byte[] piece) {}

  private static final String SEEN = "Nearwatch-Seen";

  private static final String IN_DOUBT = "an earlier line is in doubt, so this one was not stored";

  private static final Outcome UNASKED = new Outcome(Outcome.Status.UNKNOWN, 0, null);

  private final Shared shared;
  private final FastThreadLocal<Desk> desks;

  WriteCalls(Shared shared) {
    this.shared = shared;
    desks =
        new FastThreadLocal<>() {
          @Override
          protected Desk initialValue() {
            var parser = new WriteParser(new SecureRandom(), shared.node()::seal);
            return new Desk(parser, new byte[64 << 10]);
          }
        };
  }

  void single(Exchange exchange, Op op) {
    Seal seal = shared.node().seal();
    long seen = seen(exchange);
    exchange.readBody(
        Limits.WRITE_BYTES,
        WriteParser::tooLong,
        Body.whole(
            body -> {
              Line.Good line = desks.get().parser().parse(op, body.array(), 0, body.size());
              exchange.charge(line.excessBytes(body.size()));
              store(exchange, seen, line, seal);
            }));
  }

  void unsubscribe(Exchange exchange, String id) {
    Seal seal = shared.node().seal();
    store(exchange, LateWrites.UNDATED, Line.unsubscribe(id, seal), seal);
  }

  void batch(Exchange exchange, Caller caller) {
    Seal seal = shared.node().seal();
    long seen = seen(exchange);
    Desk desk = desks.get();
    var parser =
        new BatchParser(
            desk.parser(),
            op -> caller.require(op == Op.POST ? Right.POST : Right.SUBSCRIBE),
            new EarlyRefusal(shared.node()::refusals));
    exchange.readBody(
        Limits.BODY_BYTES,
        got -> new Problem(413, "a batch must be at most 16 MiB, got " + got),
        new Body() {
          @Override
          public void accept(ByteBuf piece) {
            long before = parser.extraBytes();
            while (piece.isReadable()) {
              int length = Math.min(piece.readableBytes(), desk.piece().length);
              piece.readBytes(desk.piece(), 0, length);
              parser.accept(desk.piece(), 0, length);
            }
            exchange.charge(parser.extraBytes() - before);
          }

          @Override
          public void end() {
            new Batch(exchange, parser.finish(), seal).storeRun(seen);
          }
        });
  }

  /** A position that the feed had reached when the request was sent, if its sender names one. */
  private static long seen(Exchange exchange) {
    String text = exchange.request.headers().get(SEEN);
    return text == null ? LateWrites.UNDATED : Query.parse(SEEN, text, 0, Limits.POSITION);
  }

  private void store(Exchange exchange, long seen, Line.Good line, Seal seal) {
    append(
        exchange,
        seen,
        List.of(line.write()),
        outcomes -> {
          Outcome outcome = outcomes.getFirst();
          Problem problem = Answers.problem(line, outcome);
          if (problem != null) {
            throw problem;
          }
          String id = Answers.id(line, outcome, seal);
          if (line.op() == Op.SUBSCRIBE) {
            exchange.headers.set(LOCATION, "/v1/subscriptions/" + id);
          }
          boolean created =
              outcome.status() == Outcome.Status.STORED && line.op() != Op.UNSUBSCRIBE;
          byte[] receipt = Answers.receipt(new JsonOut(), id, outcome).toBytes();
          exchange.answer(created ? 201 : 200, Exchange.JSON, receipt);
        },
        exchange::fail);
  }

  /**
   * Stores a batch's lines in order: all at once, unless some are swollen. Those are parsed again a
   * run at a time, and a run leaves only when the one before it is in the feed.
   */
  private final class Batch {
    private final Exchange exchange;
    private final Queue<Line> waiting;
    private final Seal seal;
    private final JsonOut out = new JsonOut();

    Batch(Exchange exchange, List<Line> lines, Seal seal) {
      this.exchange = exchange;
      this.waiting = new ArrayDeque<>(lines);
      this.seal = seal;
      lines.clear();
    }

    void storeRun(long seen) {
      List<Line> run = new ArrayList<>(waiting.size());
      List<Write> writes = new ArrayList<>(waiting.size());
      // The first run has used the batch's room for excess already.
      long room = out.size() == 0 ? 0 : BatchParser.EXCESS_BYTES;
      while (!waiting.isEmpty() && (room > 0 || !(waiting.element() instanceof Line.Swollen))) {
        Line line = waiting.remove();
        if (line instanceof Line.Swollen(byte[] json)) {
          Line.Good good = desks.get().parser().parse(null, json, 0, json.length);
          room -= good.excessBytes(json.length);
          line = good;
        }
        run.add(line);
        if (line instanceof Line.Good good) {
          writes.add(good.write());
        }
      }
      Consumer<Problem> full = out.size() == 0 ? exchange::fail : problem -> answer(run, problem);
      append(exchange, seen, writes, outcomes -> stored(run, outcomes), full);
    }

    private void stored(List<Line> run, List<Outcome> outcomes) {
      Iterator<Outcome> each = outcomes.iterator();
      for (Line line : run) {
        if (line instanceof Line.Good good) {
          render(good, each.next());
        } else if (line instanceof Line.Bad(Problem problem)) {
          error(out, problem, false);
        }
      }
      if (waiting.isEmpty() || outcomes.getLast().status() == Outcome.Status.UNKNOWN) {
        answer(List.of(), Problem.unavailable(IN_DOUBT));
      } else if (!exchange.isAnswered()) {
        storeRun(LateWrites.UNDATED);
      }
    }

    private void render(Line.Good line, Outcome outcome) {
      Problem problem = Answers.problem(line, outcome);
      if (problem == null) {
        Answers.receipt(out, Answers.id(line, outcome, seal), outcome);
      } else {
        error(out, problem, Answers.isRefusedSingly(outcome));
      }
    }

    /** Answers, refusing whatever has not been sent to the log. */
    private void answer(List<Line> unsent, Problem why) {
      Stream.concat(unsent.stream(), waiting.stream())
          .forEach(line -> error(out, line instanceof Line.Bad(Problem own) ? own : why, false));
      exchange.answer(200, Exchange.NDJSON, out.toBytes());
    }
  }

  private void error(JsonOut out, Problem problem, boolean singly) {
    shared.metrics().lineRefused(problem.status());
    Answers.failedLine(out, problem, singly);
  }

  private void append(
      Exchange exchange,
      long seen,
      List<Write> writes,
      Consumer<List<Outcome>> then,
      Consumer<Problem> full) {
    BiConsumer<List<Write>, Consumer<List<Outcome>>> again =
        (asks, done) ->
            send(
                exchange,
                seen,
                asks,
                done,
                _ -> done.accept(Collections.nCopies(asks.size(), UNASKED)));
    send(
        exchange, seen, writes, outcomes -> SecondAsks.settle(writes, outcomes, again, then), full);
  }

  /** Crosses to the node's loop, and comes back to the connection's with the outcomes. */
  private void send(
      Exchange exchange,
      long seen,
      List<Write> writes,
      Consumer<List<Outcome>> then,
      Consumer<Problem> full) {
    if (writes.isEmpty()) {
      then.accept(List.of());
      return;
    }
    long receivedNanos = System.nanoTime();
    exchange.onNode(
        () -> {
          Consumer<List<Outcome>> done =
              outcomes -> {
                shared.metrics().acknowledged(outcomes, receivedNanos);
                exchange.onEventLoop(() -> then.accept(outcomes));
              };
          Problem old = shared.node().lateWrites().refusal(exchange.ageMillis(), seen);
          Problem busy = old != null ? old : shared.node().write(writes, done);
          if (busy != null) {
            exchange.onEventLoop(() -> full.accept(busy));
          }
        });
  }
}

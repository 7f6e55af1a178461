package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.LOCATION;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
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
    exchange.readBody(
        Limits.WRITE_BYTES,
        WriteParser::tooLong,
        Body.whole(
            body -> {
              Line.Good line = desks.get().parser().parse(op, body.array(), 0, body.size());
              exchange.charge(line.excessBytes(body.size()));
              store(exchange, line, seal);
            }));
  }

  void unsubscribe(Exchange exchange, String id) {
    Seal seal = shared.node().seal();
    store(exchange, Line.unsubscribe(id, seal), seal);
  }

  void batch(Exchange exchange, Caller caller) {
    Seal seal = shared.node().seal();
    Desk desk = desks.get();
    var parser =
        new BatchParser(
            desk.parser(), op -> caller.require(op == Op.POST ? Right.POST : Right.SUBSCRIBE));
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
            storeAll(exchange, parser.finish(), seal);
          }
        });
  }

  private void store(Exchange exchange, Line.Good line, Seal seal) {
    append(
        exchange,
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
        });
  }

  private void storeAll(Exchange exchange, List<Line> lines, Seal seal) {
    List<Write> writes = new ArrayList<>(lines.size());
    for (Line line : lines) {
      if (line instanceof Line.Good good) {
        writes.add(good.write());
      }
    }
    append(
        exchange,
        writes,
        outcomes ->
            exchange.answer(200, Exchange.NDJSON, render(lines, outcomes.iterator(), seal)));
  }

  private byte[] render(List<Line> lines, Iterator<Outcome> outcomes, Seal seal) {
    var out = new JsonOut();
    for (Line line : lines) {
      switch (line) {
        case Line.Bad(Problem problem) -> error(out, problem);
        case Line.Good good -> {
          Outcome outcome = outcomes.next();
          Problem problem = Answers.problem(good, outcome);
          if (problem == null) {
            Answers.receipt(out, Answers.id(good, outcome, seal), outcome);
          } else {
            error(out, problem);
          }
        }
      }
    }
    return out.toBytes();
  }

  private void error(JsonOut out, Problem problem) {
    shared.metrics().lineRefused(problem.status());
    Answers.document(out.raw("{\"error\":"), problem).raw("}\n");
  }

  /** Crosses to the node's loop, and comes back to the connection's with the outcomes. */
  private void append(Exchange exchange, List<Write> writes, Consumer<List<Outcome>> then) {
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
          if (!shared.node().write(writes, done)) {
            throw Problem.busy("too many writes are waiting for the log; nothing was stored");
          }
        });
  }
}

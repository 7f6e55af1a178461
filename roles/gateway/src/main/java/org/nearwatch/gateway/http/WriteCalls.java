package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.LOCATION;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Answers;
import org.nearwatch.gateway.json.BatchParser;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Limits;
import org.nearwatch.gateway.json.Line;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.WriteParser;

/** All kinds of write, and batches of them. Parsing and answering stay off the node's loop. */
final class WriteCalls {
  /** An event loop's own tools. A parser holds nothing between lines, so its batches share it. */
  private record Desk(WriteParser parser, byte[] piece) {}

  private static final String STOPPED =
      "an earlier line must be sent again, so this one was not stored";

  private final Shared shared;
  private final FastThreadLocal<Desk> desks;

  WriteCalls(Shared shared) {
    this.shared = shared;
    desks =
        new FastThreadLocal<>() {
          @Override
          protected Desk initialValue() {
            var parser =
                new WriteParser(new SecureRandom(), shared.node()::seal, shared.node()::keeping);
            return new Desk(parser, new byte[64 << 10]);
          }
        };
  }

  void single(Exchange exchange, Op op) {
    single(exchange, op, body -> desks.get().parser().parse(op, body.array(), 0, body.size()));
  }

  void put(Exchange exchange, Op op, String id) {
    single(exchange, op, body -> desks.get().parser().parsePut(op, id, body.array(), body.size()));
  }

  void withdraw(Exchange exchange, String id, @Nullable String key) {
    Seal seal = shared.node().seal();
    var sender = new WriteSender(shared, exchange);
    Supplier<Line.Good> parse = () -> desks.get().parser().withdrawal(id, key);
    store(exchange, sender, prepare(parse), parse, seal);
  }

  private void single(Exchange exchange, Op op, Function<WireWriter, Line.Good> parse) {
    Seal seal = shared.node().seal();
    var sender = new WriteSender(shared, exchange);
    exchange.readBody(
        op.mostBytes(),
        op::tooLong,
        Body.whole(
            body -> {
              Line.Good line = prepare(() -> parse.apply(body));
              exchange.charge(line.excessBytes(body.size()));
              store(exchange, sender, line, () -> parse.apply(body), seal);
            }));
  }

  void unsubscribe(Exchange exchange, String id) {
    Seal seal = shared.node().seal();
    var sender = new WriteSender(shared, exchange);
    Supplier<Line.Good> parse = () -> Line.unsubscribe(id, seal);
    exchange.judge(_ -> store(exchange, sender, parse.get(), parse, seal));
  }

  void batch(Exchange exchange) {
    Seal seal = shared.node().seal();
    shared.node().keeping().requirePlan();
    var sender = new WriteSender(shared, exchange);
    Desk desk = desks.get();
    var parser =
        new BatchParser(
            desk.parser(),
            op -> exchange.require(List.of(op.concernsPost() ? Right.POST : Right.SUBSCRIBE)),
            new EarlyRefusal(shared.node()::refusal),
            shared.node()::keeping);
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
            new Batch(exchange, sender, parser.finish(), seal).storeRun();
          }
        });
  }

  /** The level is read first, so a write that is parsed across a finalize counts as outdated. */
  private Line.Good prepare(Supplier<Line.Good> parse) {
    Keeping rules = shared.node().keeping();
    rules.requirePlan();
    Line.Good line = parse.get();
    line.write().preparedFor(rules.level());
    return line;
  }

  private void store(
      Exchange exchange, WriteSender sender, Line.Good line, Supplier<Line.Good> parse, Seal seal) {
    sender.append(
        List.of(line.write()),
        outcomes -> {
          Outcome outcome = outcomes.getFirst();
          if (outcome.status() == Status.OUTDATED) {
            sender.afterPause(() -> store(exchange, sender, prepare(parse), parse, seal));
            return;
          }
          Problem problem = Answers.problem(line, outcome);
          if (problem != null) {
            throw problem;
          }
          String id = Answers.id(line, outcome, seal);
          if (line.op() == Op.SUBSCRIBE) {
            exchange.headers.set(LOCATION, "/v1/subscriptions/" + id);
          }
          boolean created = Answers.creates(line.op(), outcome);
          byte[] receipt = Answers.receipt(new JsonOut(), line.op(), id, outcome).toBytes();
          exchange.answer(created ? 201 : 200, Exchange.JSON, receipt);
        },
        exchange::fail);
  }

  /**
   * Stores a batch's lines in order: all at once, unless some are swollen. Those are parsed again a
   * run at a time, and a run leaves only when the one before it is in the feed. Lines that a
   * finalize has outdated are parsed again too.
   */
  private final class Batch {
    private final Exchange exchange;
    private final WriteSender sender;
    private final Deque<Line> waiting;
    private final Seal seal;
    private final JsonOut out = new JsonOut();

    Batch(Exchange exchange, WriteSender sender, List<Line> lines, Seal seal) {
      this.sender = sender;
      this.exchange = exchange;
      this.waiting = new ArrayDeque<>(lines);
      this.seal = seal;
      lines.clear();
    }

    void storeRun() {
      List<Line> run = new ArrayList<>(waiting.size());
      List<Write> writes = new ArrayList<>(waiting.size());
      // The first run has used the batch's room for excess already.
      long room = out.size() == 0 ? 0 : BatchParser.EXCESS_BYTES;
      while (!waiting.isEmpty() && (room > 0 || !(waiting.element() instanceof Line.Swollen))) {
        Line line = waiting.remove();
        if (line instanceof Line.Swollen(byte[] json)) {
          line = parseAgain(json);
          room -= line instanceof Line.Good good ? good.excessBytes(json.length) : 0;
        }
        run.add(line);
        if (line instanceof Line.Good good) {
          writes.add(good.write());
        }
      }
      Consumer<Problem> full = out.size() == 0 ? exchange::fail : problem -> answer(run, problem);
      sender.append(writes, outcomes -> stored(run, outcomes), full);
    }

    private Line parseAgain(byte[] json) {
      try {
        return prepare(() -> desks.get().parser().parse(null, json, 0, json.length)).withJson(json);
      } catch (Problem problem) {
        return new Line.Bad(problem);
      }
    }

    private void stored(List<Line> run, List<Outcome> outcomes) {
      boolean isInDoubt = outcomes.stream().anyMatch(each -> each.status() == Status.UNKNOWN);
      int lastStored = outcomes.size() - 1;
      while (lastStored >= 0 && outcomes.get(lastStored).status() != Status.STORED) {
        lastStored--;
      }
      int next = 0;
      for (int i = 0; i < run.size(); i++) {
        Line line = run.get(i);
        if (line instanceof Line.Good good) {
          if (outcomes.get(next).status() == Status.OUTDATED && !isInDoubt) {
            List<Line> outdated = run.subList(i, run.size());
            sender.afterPause(() -> storeAgain(outdated));
            return;
          }
          render(good, outcomes.get(next), /* wasPassed= */ next++ < lastStored);
        } else if (line instanceof Line.Checked checked) {
          Answers.checked(out, checked);
        } else if (line instanceof Line.Bad(Problem problem)) {
          error(out, problem, null);
        }
      }
      if (waiting.isEmpty() || Outcome.firstStop(outcomes) != null) {
        answer(List.of(), Problem.unavailable(STOPPED));
      } else if (!exchange.isAnswered()) {
        storeRun();
      }
    }

    private void storeAgain(List<Line> outdated) {
      int level = shared.node().keeping().level();
      for (Line line : outdated.reversed()) {
        byte[] json =
            line instanceof Line.Good good && good.write().level() != level ? good.json() : null;
        waiting.addFirst(json == null ? line : parseAgain(json));
      }
      storeRun();
    }

    private void render(Line.Good line, Outcome outcome, boolean wasPassed) {
      Problem problem = Answers.problem(line, outcome);
      if (problem == null) {
        Answers.receipt(out, line.op(), Answers.id(line, outcome, seal), outcome);
      } else {
        error(out, problem, Answers.mark(outcome, wasPassed));
      }
    }

    /** Answers, refusing whatever has not been sent to the log. */
    private void answer(List<Line> unsent, Problem why) {
      Stream.concat(unsent.stream(), waiting.stream())
          .forEach(line -> error(out, line instanceof Line.Bad(Problem own) ? own : why, null));
      exchange.answer(200, Exchange.NDJSON, out.toBytes());
    }

    private void error(JsonOut out, Problem problem, @Nullable String mark) {
      shared.metrics().lineRefused(problem.status());
      Answers.failedLine(out, exchange.withoutTokens(problem), mark);
    }
  }
}

package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Tick;
import org.nearwatch.gateway.ClusterView;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.ClusterJson;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Limits;
import org.nearwatch.gateway.json.RecordJson;

/** What operators, monitors and load balancers call. Large answers are rendered on the worker. */
final class OperatorCalls {
  /** A page that is quick to fetch by hand. */
  private static final int FEED_LINES = 1000;

  /** Generous, since a page is bounded by its bytes anyway. */
  private static final int MOST_FEED_LINES = 1_000_000;

  private final Shared shared;
  private final GatewayNode node;

  OperatorCalls(Shared shared) {
    this.shared = shared;
    node = shared.node();
  }

  void probe(Exchange exchange, Endpoint endpoint) {
    if (endpoint == Endpoint.HEALTH) {
      exchange.headers.set("Nearwatch-Time", node.clock().millis());
      exchange.answer(200, "text/plain", "ok\n".getBytes(UTF_8));
      return;
    }
    exchange.onNode(
        () -> {
          String why = node.whyNotReady();
          if (why != null) {
            throw Problem.unavailable(why);
          }
          exchange.answer(200, "text/plain", "ready\n".getBytes(UTF_8));
        });
  }

  void feed(Exchange exchange, Query query) {
    long after = query.number("after", 0, Limits.POSITION, 0);
    int limit = (int) query.number("limit", 1, MOST_FEED_LINES, FEED_LINES);
    Seal seal = node.seal();
    var resume = new Resume(after, 0, query.text("run"));
    Consumer<List<Tick>> answer =
        ticks -> exchange.onWorker(() -> answerFeed(exchange, ticks, after, limit, seal));
    exchange.requireRoomToAnswer();
    exchange.judge(
        asked -> {
          if (resume.run() != null && node.history().isLost(resume, asked)) {
            throw new Problem(
                410, "after must be of this feed's history, but its run did not come to " + after);
          }
          exchange.onNode(() -> node.feed(after, limit, answer, exchange::fail));
        });
  }

  void cluster(Exchange exchange) {
    show(exchange, Exchange.JSON, ClusterJson::cluster);
  }

  void plan(Exchange exchange) {
    exchange.requireRoomToAnswer();
    show(exchange, Exchange.JSON, ClusterJson::plan);
  }

  void metrics(Exchange exchange) {
    show(exchange, Metrics.CONTENT_TYPE, shared.metrics()::scrape);
  }

  void pause(Exchange exchange, boolean paused) {
    change(exchange, _ -> List.of(new Step.SetPaused(paused)));
  }

  void drain(Exchange exchange, String name, boolean draining) {
    change(
        exchange,
        plan -> {
          Member member = member(plan, name);
          return List.of(new Step.PutMember(new Member(member.node(), draining)));
        });
  }

  void release(Exchange exchange, String name) {
    change(exchange, plan -> node.view().release(member(plan, name)));
  }

  void forget(Exchange exchange, String name) {
    change(
        exchange,
        plan -> {
          if (member(plan, name).node().role() == Role.LOG) {
            throw new Problem(
                409, name + " is a log node, which can be replaced but not forgotten");
          }
          if (node.view().roster().isUp(name)) {
            throw new Problem(409, name + " is still up: drain it and stop it first");
          }
          return List.of(new Step.RemoveMember(name));
        });
  }

  void finalizeUpgrade(Exchange exchange) {
    ObjLongConsumer<Integer> done =
        (level, position) -> confirm(exchange, position, ",\"format_level\":" + level);
    order(exchange, () -> node.finalizeUpgrade(done, exchange::fail));
  }

  void dismissLoss(Exchange exchange) {
    change(exchange, _ -> List.of(new Step.SetLostHistory(0)));
  }

  void giveUp(Exchange exchange, String groups) {
    List<Integer> named =
        groups.equals("lost")
            ? List.of()
            : Arrays.stream(groups.split(",", -1))
                .map(id -> (int) Query.parse("a group", id, 1, Integer.MAX_VALUE))
                .distinct()
                .toList();
    order(
        exchange,
        () ->
            node.giveUp(
                named,
                (given, position) -> confirm(exchange, position, ",\"groups\":" + given),
                exchange::fail));
  }

  private static void answerFeed(
      Exchange exchange, List<Tick> ticks, long after, int limit, Seal seal) {
    byte[] page = RecordJson.feed(ticks, after, limit, seal);
    if (page.length == 0) {
      // A reader that stayed before the cluster's own records would get 410 once those are trimmed.
      exchange.headers.set(
          "Nearwatch-After", ticks.isEmpty() ? after : ticks.getLast().endPosition());
    }
    exchange.answerIfRoom(Exchange.NDJSON, page.length, () -> page);
  }

  private void show(Exchange exchange, String type, Function<ClusterView, byte[]> render) {
    exchange.onNode(
        () -> {
          ClusterView view = node.view();
          exchange.onWorker(() -> exchange.answer(200, type, render.apply(view)));
        });
  }

  private void change(Exchange exchange, Function<Plan, List<Step>> edit) {
    order(
        exchange,
        () -> node.changePlan(edit, position -> confirm(exchange, position, ""), exchange::fail));
  }

  private static void confirm(Exchange exchange, long position, String moreFields) {
    JsonOut out = new JsonOut().raw("{\"position\":").number(position).raw(moreFields + "}\n");
    exchange.answer(200, Exchange.JSON, out.toBytes());
  }

  /** An order has no key, so one that its caller has given up could undo a later one. */
  private void order(Exchange exchange, Runnable carryOut) {
    exchange.onNode(
        () -> {
          Problem old = node.lateWrites().refusal(exchange.ageMillis());
          if (old != null) {
            throw old;
          }
          carryOut.run();
        });
  }

  private static Member member(Plan plan, String name) {
    Member member = plan.members().get(name);
    if (member == null) {
      throw new Problem(404, "no node is called " + Problem.quote(name));
    }
    return member;
  }
}

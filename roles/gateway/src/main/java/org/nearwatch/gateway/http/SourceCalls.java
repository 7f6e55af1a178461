package org.nearwatch.gateway.http;

import java.util.List;
import java.util.Locale;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Clocks;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.SourceId;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.ClaimSender;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Answers;
import org.nearwatch.gateway.json.Limits;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.SourceJson;

/** Claims a source, or tells its epoch. */
final class SourceCalls {
  /** A client draws such a source for itself, and fences a resubscribe that it gives up. */
  private static final String OF_A_CLIENT = "client:";

  /** Before this format level, a run could be brought back to a gateway that refuses it. */
  private static final int RUN_LEVEL = 4;

  private final GatewayNode node;
  private final ClaimSender claims;

  SourceCalls(GatewayNode node) {
    this.node = node;
    claims = node.claims();
  }

  void claim(Exchange exchange, String name) {
    if (!name.startsWith(OF_A_CLIENT)) {
      exchange.require(List.of(Right.POST));
    }
    SourceId source = SourceJson.source(name);
    ObjLongConsumer<Outcome> answer =
        (outcome, end) -> {
          if (!outcome.isInFeed()) {
            throw outcome.status() == Status.FENCED
                ? Answers.fenced(end)
                : Answers.failure(outcome, "the key");
          }
          String more = outcome.status() == Status.DUPLICATE ? ",\"duplicate\":true" : "";
          exchange.answer(200, Exchange.JSON, SourceJson.answer(name, outcome.position(), more));
        };
    exchange.readBody(
        Limits.WRITE_BYTES,
        Op.POST::tooLong,
        Body.whole(
            body -> send(exchange, SourceJson.claim(source, body.array(), body.size()), answer)));
  }

  void look(Exchange exchange, String name, @Nullable String run) {
    String earlier = new Resume(0, 0, run).run();
    send(
        exchange,
        new Write(SourceClaim.lookAt(SourceJson.source(name)).toRecord(), null),
        (outcome, end) -> {
          if (outcome.status() != Status.FENCED) {
            throw Answers.failure(outcome, "the key");
          }
          String more = ",\"position\":" + end + ",\"age_ms\":" + outcome.ageMillis();
          if (outcome.beganByMillis() > 0) {
            more += ",\"began_by_ms\":" + outcome.beganByMillis();
          }
          Clocks.Time now = claims.time();
          if (now != null) {
            more +=
                ",\"earliest_ms\":" + now.earliestMillis() + ",\"latest_ms\":" + now.latestMillis();
          }
          more += runFields(earlier);
          exchange.answer(200, Exchange.JSON, SourceJson.answer(name, outcome.position(), more));
        });
  }

  /** The new run is taken first, so that the verdict covers all the time up to it. */
  private String runFields(@Nullable String earlier) {
    String run = node.keeping().level() >= RUN_LEVEL ? node.history().run() : null;
    String fields = run == null ? "" : ",\"run\":\"" + run + '"';
    return earlier == null
        ? fields
        : "%s,\"since_run\":\"%s\""
            .formatted(fields, node.history().since(earlier).name().toLowerCase(Locale.ROOT));
  }

  private void send(Exchange exchange, Write claim, ObjLongConsumer<Outcome> then) {
    exchange.onNode(
        () ->
            claims.send(
                claim, (outcome, end) -> exchange.onEventLoop(() -> then.accept(outcome, end))));
  }
}

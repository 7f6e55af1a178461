package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.AskedSearch;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.SearchBody;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.storage.Stored;

/**
 * Says why a post is or is not in a result, on the node's loop. It looks the post up before and
 * after it reads the result. If both find the same, that was live as of the result's position.
 */
final class ExplainCall {
  private static final int TRIES = 3;

  private final GatewayNode node;
  private final Exchange exchange;
  private final String id;
  private final SubscriptionKey key;
  private final String postId;
  private final byte[] storedId;

  ExplainCall(GatewayNode node, Exchange exchange, String id, SubscriptionKey key, String postId) {
    this.node = node;
    this.exchange = exchange;
    this.id = id;
    this.key = key;
    this.postId = postId;
    storedId = WriteParser.storedId(postId);
  }

  void start() {
    lookUp(post -> read(post, TRIES));
  }

  private void lookUp(Consumer<@Nullable Stored> done) {
    node.livePost(storedId, GatewayNode.NEWEST, done, exchange::fail);
  }

  private void read(@Nullable Stored before, int triesLeft) {
    node.read(
        key,
        GatewayNode.NEWEST,
        outcome -> {
          if (outcome instanceof ReadOutcome.Found found) {
            lookUp(after -> conclude(before, found, after, triesLeft - 1));
          } else {
            exchange.fail(ReadCalls.problemOf(id, outcome));
          }
        });
  }

  private void conclude(
      @Nullable Stored before, ReadOutcome.Found found, @Nullable Stored after, int triesLeft) {
    if (after == null) {
      exchange.fail(ReadCalls.notLive(postId));
    } else if (before != null && before.position() == after.position()) {
      exchange.answer(200, Exchange.JSON, render(found, after));
    } else if (triesLeft > 0) {
      read(after, triesLeft);
    } else {
      exchange.fail(Problem.unavailable("the post keeps being replaced"));
    }
  }

  private byte[] render(ReadOutcome.Found found, Stored post) {
    AskedSearch search = SearchBody.asked(key.position(), found.subscribe());
    List<String> failed = search.failedBy(post.position(), post.record());
    JsonOut out = new JsonOut().raw("{\"id\":\"").raw(id).raw("\",\"position\":");
    out.number(found.position()).raw(",\"matches\":" + failed.isEmpty() + ",\"failed\":[");
    out.raw(failed.stream().map(name -> '"' + name + '"').collect(joining(",")).getBytes(UTF_8));
    out.raw("],\"distance_m\":").tenths(Sphere.meters(search.rank(post.record())));
    if (failed.isEmpty()) {
      int rank =
          found.matches().stream().map(SharedPost::position).toList().indexOf(post.position());
      out.raw(",\"rank\":" + (rank < 0 ? "null" : Integer.toString(rank)));
    }
    return out.raw("}\n").toBytes();
  }
}

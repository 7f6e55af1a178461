package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.KnownBug;

/** A router that is late must not get more to send for that, or its lateness feeds itself. */
class NewcomersFanOutTest extends FourMatchers {
  private static final int FAR_POSTS = 100;

  private static final byte[] PLAIN =
      Records.subscribe(0, 0, 1, "lamp".getBytes(UTF_8), new byte[8]);

  /** Its second word is of {@code none}. */
  private static final byte[] FILTERED =
      Records.subscribe(
          0, 0, 1, "lamp\nbroken".getBytes(UTF_8), SubscribeFacts.plain(0, false, 1), new byte[8]);

  private Node router;

  @Test
  void aNewcomerWithAFullResultSoonDrawsNoFarPosts() {
    assertThat(deliveriesOfFarPosts(0, PLAIN)).isZero();
  }

  @Test
  void norDoesItWhileTheRouterIsLate() {
    assertThat(deliveriesOfFarPosts(3000, PLAIN)).isZero();
  }

  @Test
  @KnownBug(
      value = "a router cannot follow a newcomer that has a filter or a store",
      failsWith = "[deliveries of far posts]")
  void norDoesOneWithAFilter() {
    double deliveries = deliveriesOfFarPosts(3000, FILTERED);

    assertThat(deliveries).as("deliveries of far posts").isLessThan(FAR_POSTS);
  }

  /** The delay grows slowly, so no link falls silent. */
  private double deliveriesOfFarPosts(long lateMillis, byte[] subscribe) {
    begin(Settings.DEFAULTS);
    for (long delay = 0; delay <= lateMillis; delay += 25) {
      for (String matcher : MATCHERS) {
        world.network().delayOneWay(address("router"), address(matcher), delay);
      }
      world.runFor(100);
    }
    log.append(List.of(new Write(subscribe.clone(), null)));
    post("lamp", 0);
    world.runFor(2000);
    double routed = figure("posts_routed_total");
    double before = figure("deliveries_total");

    byte[] far = Records.post(600_000_000, 0, "lamp".getBytes(UTF_8), new byte[8]);
    List<Write> posts = Collections.nCopies(FAR_POSTS, new Write(far, null));
    log.append(posts);
    world.await("routing", LIMIT_MILLIS, () -> figure("posts_routed_total") >= routed + FAR_POSTS);
    return figure("deliveries_total") - before;
  }

  private double figure(String name) {
    NodeStatus.Builder status = new NodeStatus.Builder(cluster.withRole(Role.ROUTER).getFirst());
    router.report(status);
    return status.build().figures().get(name);
  }

  @Override
  Node reporting(NodeSpec self, Node node, Env env) {
    if (self.role() == Role.ROUTER) {
      router = node;
    }
    return node;
  }
}

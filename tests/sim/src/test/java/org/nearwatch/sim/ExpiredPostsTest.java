package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.KnownBug;

/** A post whose time has passed enters no result. */
class ExpiredPostsTest {
  private static final int STOCK = 30_000;

  private final Bazaar bazaar = new Bazaar();
  private final Cluster cluster = bazaar.cluster;

  @Test
  void aSearchThatWaitedOutAnOutageOfTheStoreGetsOnlyLivePosts() {
    long expiry = bazaar.world.wallMillis() + 20_000;
    for (int first = 1; first < STOCK; first += 1000) {
      // The nearest is the last to be swept.
      bazaar.write(Bazaar.each(first, first + 999, i -> expiring(STOCK - i, expiry)));
    }
    long live = bazaar.write(Bazaar.lamp(1000));
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.world.runFor(30_000);
    Subscription search = bazaar.subscribe(/* existing= */ true);
    bazaar.delay(Role.STORE, Role.LOG, 400);

    cluster.all().forEach(cluster::start);
    bazaar.await("the sweep", () -> bazaar.feed.liveAt("old-0", bazaar.feed.end()).isEmpty());

    assertThat(bazaar.result(search)).containsExactly(live);
    assertThat(filled()).containsOnly(live);
  }

  @Test
  void aPostThatComesExpiredLeavesInItsOwnTickAndStillReplacesTheLiveOne() {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    long far = bazaar.write(Bazaar.lamp(1000));
    long past = bazaar.world.wallMillis() - 1000;
    byte[] id = "old-2".getBytes(UTF_8);
    bazaar.write(expiring(2, PostFacts.NEVER));

    for (Write write :
        List.of(Write.draft(id, expiring(2, past).record(), null, id), expiring(1, past))) {
      long position = bazaar.write(write);

      assertThat(Records.kind(bazaar.feed.record(bazaar.feed.end()), 0)).isEqualTo(Records.REMOVE);
      assertThat(((ReadOutcome.Found) bazaar.read(search, position)).matches())
          .extracting(SharedPost::position)
          .containsExactly(far);
    }
  }

  @Test
  void aPostThatReusesALiveIdNeverShowsBesideTheOldOne() {
    assertReusedIdShowsOnce(() -> bazaar.delay(Role.STORE, Role.LOG, 400));
  }

  @Test
  @KnownBug(
      value = "a POST goes without its lookup while its shard is silent",
      failsWith = "the versions in the result")
  void norDoesItWhileTheStoreIsDown() {
    assertReusedIdShowsOnce(
        () -> cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill()));
  }

  @Test
  @KnownBug(
      value = "a POST is stored as it came, so the changes give it the cause new",
      failsWith = "[the mark of a replacement]")
  void aPostThatReusesALiveIdCountsAsAnEdit() {
    bazaar.write(expiring(1, PostFacts.NEVER));

    long again = bazaar.write(expiring(1, PostFacts.NEVER));

    assertThat(PostFacts.of(bazaar.feed.record(again), 0).replaces())
        .as("the mark of a replacement")
        .isTrue();
  }

  private void assertReusedIdShowsOnce(Runnable fault) {
    byte[] two =
        Records.subscribe(
            0, 0, 2, "lamp".getBytes(UTF_8), SubscribeFacts.plain(1, false, 1), new byte[4]);
    Subscription search = bazaar.feed.subscription(bazaar.write(new Write(two, null)));
    bazaar.write(expiring(1, PostFacts.NEVER));
    fault.run();

    long again = bazaar.write(expiring(1, PostFacts.NEVER));

    assertThat(bazaar.result(search)).as("the versions in the result").containsExactly(again);
  }

  private List<Long> filled() {
    return LongStream.rangeClosed(1, bazaar.feed.end())
        .mapToObj(bazaar.feed::record)
        .filter(record -> Records.kind(record, 0) == Records.FILL)
        .flatMap(record -> Fill.read(record, 0, record.length).posts().stream())
        .filter(post -> !post.isStruck())
        .map(Fill.Post::position)
        .toList();
  }

  private static Write expiring(int lonE7, long atMillis) {
    byte[] body = Traffic.bodyWithId("old-" + lonE7, new byte[4]);
    var facts =
        new PostFacts(false, atMillis, Instant.ofEpochMilli(atMillis).toString(), List.of());
    return new Write(Records.post(0, lonE7, "lamp".getBytes(UTF_8), facts, body), null);
  }
}

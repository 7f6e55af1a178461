package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.EventSink.Ending;

class StreamTest {
  @Test
  void inAWideClusterPositionsComeHalfAsOftenAndAResultWaitsForNoOtherGroup() {
    int width = 300;
    Rig rig = new Rig(width, 50);
    List<SubscriptionKey> keys =
        IntStream.rangeClosed(1, 50).mapToObj(group -> rig.subscribe(group, 1)).toList();
    CheckedSink sink = rig.watch(keys, 0, true, 500);
    rig.traffic = () -> rig.feed.post(0, 0, "unwatched", 1);
    rig.awaitFresh(sink, 1000);
    TestMatcher serving = rig.serving();
    long frames = serving.figure("delivery_frames_total");
    rig.world.runFor(1000);
    assertThat(serving.figure("delivery_frames_total") - frames).isBetween(15L, 21L);
    for (int group = 1; group <= 20; group++) {
      int before = sink.results;
      rig.postNearer(group);
      rig.world.await("the result", Rig.TICK_MILLIS + 35, () -> sink.results > before);
      rig.world.runFor(107);
    }
  }

  @Test
  void aReadGivesTheSubscribeAndTheMatchesAndThenGone() {
    Rig rig = new Rig(2, 1);
    SubscriptionKey key = rig.subscribe(1, 2);
    rig.postNearer(1);
    List<Long> nearest = List.of(rig.postNearer(1), rig.postNearer(1)).reversed();
    ReadOutcome.Found found = (ReadOutcome.Found) rig.read(key, rig.feed.position());
    assertThat(found.subscribe()).isEqualTo(rig.feed.record(key.position()));
    assertThat(found.matches()).map(SharedPost::position).isEqualTo(nearest);

    long ended = rig.feed.unsubscribe(key);
    assertThat(rig.read(key, ended)).isEqualTo(new ReadOutcome.Gone(ended));
    assertThat(rig.read(key, ended + 1)).isInstanceOf(ReadOutcome.Unavailable.class);
    rig.world.runFor(50);
    assertThat(rig.matchersFigure("watches")).isZero();
  }

  @Test
  void nothingComesBeforeTheLeastPositionNotEvenForAnUnknownId() {
    Rig rig = new Rig(2, 1);
    SubscriptionKey gone = rig.subscribe(1, 1);
    SubscriptionKey live = rig.subscribe(1, 1);
    rig.feed.unsubscribe(gone);
    CheckedSink sink =
        rig.watch(Arrays.asList(null, gone, live), rig.feed.position() + 1, true, 50);
    rig.world.runFor(1000);
    assertThat(sink.endings).isEmpty();

    rig.postNearer(1);
    rig.awaitFresh(sink, 200);
    assertThat(sink.endings).isEqualTo(Map.of(0, Ending.UNKNOWN, 1, Ending.UNSUBSCRIBED));
    rig.feed.unsubscribe(live);
    rig.world.await("the last end", 200, () -> sink.finished);
    assertThat(rig.figure("watches")).isZero();
  }

  @Test
  void progressKeepsItsPaceWhileTheFeedMovesAndGoesOnAtRest() {
    Rig rig = new Rig(2, 1);
    List<SubscriptionKey> keys = List.of(rig.subscribe(1, 1));
    CheckedSink quick = rig.watch(keys, 0, false, 50);
    CheckedSink slow = rig.watch(keys, 0, false, 1000);
    rig.traffic = () -> rig.feed.post(0, 0, "other", 1);
    rig.world.runFor(5000);
    assertThat(quick.progressMillis).hasSizeBetween(90, 112);
    assertThat(slow.progressMillis).hasSizeBetween(5, 6);
    rig.postNearer(1);
    rig.world.await("a result, which progress does not delay", 80, () -> slow.results == 2);

    rig.traffic = () -> rig.client.feedEnded(rig.feed.position(), rig.gatewayMillis());
    rig.world.runFor(1500);
    for (int n = 0; n < 3; n++) {
      int before = quick.progressMillis.size();
      rig.world.await("progress at rest", 5000, () -> quick.progressMillis.size() > before);
    }
  }

  @Test
  void aWideStreamStartsAWindowAtATime() {
    Rig rig = new Rig(3, 3);
    List<SubscriptionKey> keys = new ArrayList<>();
    List.of(1, 2, 3).forEach(group -> keys.addAll(rig.subscribeMany(7000, group, 1)));
    CheckedSink sink = rig.watch(keys);
    sink.room = 10;
    rig.world.runFor(1000);
    assertThat(rig.matchersFigure("watches")).isLessThan(1000);

    sink.room = Long.MAX_VALUE;
    rig.awaitFresh(sink, 1000);
    sink.stream.close();
    rig.world.runFor(50);
    assertThat(rig.matchersFigure("watches")).isZero();
  }

  @Test
  void aLinkWithNoRequestsCarriesOnlyHeartbeats() {
    Rig rig = new Rig(2, 1);
    long before = rig.matchersFigure("delivery_frames_total");
    rig.traffic = () -> rig.postNearer(1);
    rig.world.runFor(3000);
    assertThat(rig.matchersFigure("delivery_frames_total") - before)
        .isBetween(20L, 2L * 3000 / DeliveryProtocol.HEARTBEAT_MILLIS + 2);
  }
}

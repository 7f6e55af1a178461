package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;

/** Restores and forced recoveries, as the state machine makes them. */
class LeapsTest {
  private static final Rules RULES = Rules.proposed(Settings.DEFAULTS);
  private static final FeedState.Effects UNHEARD =
      new FeedState.Effects() {
        @Override
        public WireWriter verdicts(long entryId, int request) {
          return null;
        }

        @Override
        public void tick(Tick tick, WireWriter keyRows, Plan plan) {}
      };

  private long nowMillis = 1_900_000_000_000L;

  @Test
  void everyLeapLandsPastAllEarlierOnesFromWhicheverDiskOrBackup() {
    Random random = new Random(1);
    List<FeedState> histories = new ArrayList<>(List.of(founded(RULES)));
    for (int leaps = 0; leaps < 60; leaps++) {
      long highest = histories.getLast().position() + 1_000_000;
      nowMillis += 1000 + random.nextInt(100_000);
      FeedState from = histories.get(random.nextInt(histories.size()));
      FeedState next = random.nextBoolean() ? restored(from, RULES) : forced(from);

      assertThat(next.position()).isGreaterThan(highest);
      assertThat(next.plan().losses().isLost(highest)).isTrue();
      histories.add(next);
    }
  }

  @Test
  void aLeapLandsPastThoseOfOlderRulesWhichAreReplayedAsTheyWere() {
    Rules old = new Rules(4, RULES.retryWindow());
    FeedState first = restored(founded(old), old);
    FeedState second = forcedTheOldWay(first);

    assertThat(first.position()).isEqualTo(2048 * (nowMillis - 1_735_689_600_000L) + 1);
    assertThat(second.position()).isEqualTo((((first.position() >> 40) + 2) << 40) + 1);
    assertThat(restored(first, RULES).position()).isGreaterThan(second.position());
  }

  @Test
  void aLeapThatLeftNoGapInThePlanGetsOne() {
    FeedState state = forcedTheOldWay(founded(new Rules(1, RULES.retryWindow())));
    long mark = state.position();
    assertThat(state.plan().losses().gaps()).isEmpty();

    apply(state, Entry.begin(1, nowMillis, RULES, 0).toBytes());

    assertThat(state.plan().losses().gaps()).containsExactly(new Losses.Gap(0, mark));
  }

  @Test
  void eachRestoreMakesAnotherClusterWithTheSameSecretAndAForcedRecoveryDoesNot() {
    FeedState origin = founded(RULES);
    FeedState first = restored(origin, RULES);
    nowMillis += 1000;
    List<ClusterKey> keys = List.of(key(origin), key(first), key(restored(origin, RULES)));

    assertThat(keys).extracting(ClusterKey::name).doesNotHaveDuplicates();
    assertThat(keys).allSatisfy(each -> assertThat(each.secret()).isEqualTo(origin.sealKey()));
    assertThat(key(forced(first)).name()).isEqualTo(key(first).name());
  }

  @Test
  void clustersThatOlderRulesRestoredHaveNamesOfTheirOwnWhichTheUpgradeKeeps() {
    Rules old = new Rules(4, RULES.retryWindow());
    FeedState origin = founded(old);
    FeedState first = restored(origin, old);
    nowMillis += 1000;
    List<FeedState> clusters = List.of(origin, first, restored(origin, old));
    assertThat(clusters).extracting(each -> key(each).name()).doesNotHaveDuplicates();

    for (FeedState cluster : clusters) {
      FeedState later = forcedTheOldWay(cluster);
      apply(later, Entry.begin(1, nowMillis, RULES, 0).toBytes());
      assertThat(key(forced(later)).name()).isEqualTo(key(cluster).name());
    }
  }

  private static ClusterKey key(FeedState state) {
    return new ClusterKey(state.sealKey());
  }

  private FeedState founded(Rules rules) {
    byte[] secret = new byte[ClusterKey.SECRET_BYTES];
    WireWriter entry = Entry.begin(1, nowMillis, rules, 0).u8(Entry.Item.SEAL_KEY.ordinal());
    return apply(new FeedState(rules, 0), entry.bytes(secret).toBytes());
  }

  private FeedState restored(FeedState from, Rules rules) {
    FeedState state = copy(from);
    state.detach();
    return apply(state, Entry.begin(1, nowMillis, rules, 0).toBytes());
  }

  private FeedState forced(FeedState from) {
    return apply(copy(from), Entry.leap(nowMillis, RULES, 0));
  }

  private FeedState forcedTheOldWay(FeedState from) {
    WireWriter entry = Entry.FORMAT.only(3).write(new WireWriter()).i64(0).varint(nowMillis);
    return apply(copy(from), entry.u8(Entry.Item.LEAP.ordinal()).toBytes());
  }

  private static FeedState copy(FeedState state) {
    WireWriter out = new WireWriter();
    state.write(out);
    return FeedState.read(new WireReader(out.toBytes()), null, 0);
  }

  private static FeedState apply(FeedState state, byte[] entry) {
    state.apply(new LogPoint(1, state.applied().index() + 1), entry, UNHEARD);
    return state;
  }
}

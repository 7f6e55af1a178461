package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.Trade;

class EngineSnapshotTest {
  private static final Format FORMAT = new Format("engine snapshot", 2);

  private static byte[] snapshot(Engine engine) {
    WireWriter out = new WireWriter();
    engine.write(out);
    return out.toBytes();
  }

  private static byte[] sample() {
    Engine engine = new Engine();
    Event.Decoder decoder = new Event.Decoder();
    new World(3, 60, 3, 20, 5, 1)
        .batches().stream()
            .filter(events -> events.getFirst().position() < 45)
            .forEach(events -> engine.apply(decoder.batch(events)));
    assertThat(engine.referencedPositions().length).isGreaterThan(engine.size() + 5);
    return snapshot(engine);
  }

  /** One with spares, open widens, caps and filters. */
  private static byte[] marketSample() {
    Random random = new Random(2);
    Market market = new Market(0, _ -> 1);
    var places = new World(3, 0, 3, 20, 0, 1).places(random);
    Trade trade = new Trade(market, new Trade.Kind(true, 8, World.WORDS, places), random);
    IntStream.range(0, 30).forEach(_ -> trade.tick());
    Follower copy = new Follower(market, Tuning.DEFAULT);
    copy.step();
    assertThat(copy.engine.wantCount()).isPositive();
    return snapshot(copy.engine);
  }

  static List<byte[]> samples() {
    return List.of(sample(), marketSample());
  }

  @ParameterizedTest
  @MethodSource("samples")
  void everyTruncationIsMalformed(byte[] whole) {
    for (int length = 0; length < whole.length; length++) {
      WireReader in = new WireReader(Arrays.copyOf(whole, length));
      assertThatThrownBy(() -> Engine.read(in)).isInstanceOf(MalformedException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("samples")
  void damagedBytesAreRefusedOrGiveAnEngineThatStillWorks(byte[] whole) {
    int header = FORMAT.write(new WireWriter()).size();
    Random random = new Random(1);
    Event.Decoder decoder = new Event.Decoder();
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] damaged = whole.clone();
      for (int hits = 1 + random.nextInt(3); hits > 0; hits--) {
        damaged[random.nextInt(header, whole.length)] = (byte) random.nextInt();
      }
      Engine engine;
      try {
        engine = Engine.read(new WireReader(damaged));
      } catch (MalformedException expected) {
        refused++;
        continue;
      }
      long later = (1L << 53) - 1000;
      engine.apply(
          decoder.batch(List.of(new Event.Post(later, new Event.Place(0, 0), List.of("bike")))));
      engine.summarize((_, _) -> {});
      engine.drainWants(
          Integer.MAX_VALUE, want -> Records.check(want.subscribe(), 0, want.subscribe().length));
      assertThat(Engine.read(new WireReader(snapshot(engine))).size()).isEqualTo(engine.size());
      for (long position : engine.referencedPositions()) {
        if (engine.contains(position)) {
          RecordBatch batch = new RecordBatch();
          batch.add(++later, Records.unsubscribe(engine.key(position)));
          engine.apply(batch);
        }
      }
      assertThat(engine.size() + engine.termCount()).isZero();
    }
    assertThat(refused).isBetween(10_000, 19_900);
  }

  @Test
  void aHugeCountAllocatesNothing() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    WireWriter words = FORMAT.write(new WireWriter()).varint(9).varint(1 << 28);
    WireWriter subscriptions = FORMAT.write(new WireWriter()).varint(9).varint(0).varint(1 << 28);
    long before = threads.getCurrentThreadAllocatedBytes();
    for (WireWriter out : List.of(words, subscriptions)) {
      assertThatThrownBy(() -> Engine.read(new WireReader(out.toBytes())))
          .isInstanceOf(MalformedException.class);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(64 << 20);
  }

  @Test
  void aCopyThatWasMovedOrRestartedKnowsWhichSubscriptionsExpired() {
    Engine moved = Engine.read(new WireReader(snapshot(afterAnExpiryAndAnUnsubscribe())));

    assertThat(moved.ended().hasJustExpired(1)).isTrue();
    assertThat(moved.ended().hasJustExpired(2)).isFalse();
  }

  @Test
  void untilAnUpgradeIsFinalizedItWritesWhatTheLastReleaseReads() {
    WireWriter out = new WireWriter();
    afterAnExpiryAndAnUnsubscribe().write(out, Records.SEARCH_LEVEL);

    assertThat(out.toBytes()).startsWith(FORMAT.only(4).write(new WireWriter()).toBytes());
  }

  private static Engine afterAnExpiryAndAnUnsubscribe() {
    byte[] subscribe = Records.subscribe(0, 0, 1, new byte[] {'a'}, new byte[0]);
    var batch = new RecordBatch();
    batch.add(1, subscribe);
    batch.add(2, subscribe);
    batch.add(3, Records.expiry(Records.key(subscribe, 0, 1)));
    batch.add(4, Records.unsubscribe(Records.key(subscribe, 0, 2)));
    var engine = new Engine();
    engine.apply(batch);
    return engine;
  }

  @Test
  void anUnknownVersionIsRefusedByName() {
    byte[] future = new Format(FORMAT.name(), 7).write(new WireWriter()).toBytes();
    assertThatThrownBy(() -> Engine.read(new WireReader(future)))
        .isInstanceOf(Format.UnknownVersionException.class)
        .hasMessageContaining("engine snapshot version 7");
  }

  @Test
  void version3OpensWithItsLastMatchAsItsReachAndEachMatchEnteredWhenPosted() {
    WireWriter out = new Format(FORMAT.name(), 3).write(new WireWriter()).varint(9);
    out.varint(1).u16(1).u8('a').varint(1);
    new SubscriptionKey(5, 0, 0, 0, 0).write(out);
    out.u8(1).u8(1).i32(Terms.of("a")).u16(0).u8(1);
    out.i64(ResultSlots.key(0.25) << 5).i32(7).u16(0).varint(0).varint(0);
    var view = Objects.requireNonNull(Engine.read(new WireReader(out.toBytes())).view(5));
    assertThat(view.bound()).isEqualTo(0.25);
    assertThat(view.result())
        .isEqualTo(
            new DatedResult(
                List.of(new RankedMatch(7, 0.25, 7, false, RankedMatch.NO_SHARD)), 0, false));
  }

  @Test
  void aSnapshotRemembersHowFarItHadCome() {
    Engine engine = Engine.read(new WireReader(sample()));
    Event.Decoder decoder = new Event.Decoder();
    assertThatThrownBy(() -> engine.apply(decoder.batch(List.of(new Event.Unsubscribe(30, 1)))))
        .isInstanceOf(IllegalStateException.class);
  }
}

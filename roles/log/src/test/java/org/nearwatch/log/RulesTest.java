package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol.Verdict;
import org.nearwatch.testkit.SimDisk;

/** If a pinned figure here changes, the rules have. Leave it, and raise {@link Rules#VERSION}. */
class RulesTest {
  private static final List<byte[]> STORY = Story.entries();
  private static final Rules PRESENT = new Rules(2, Story.WINDOW);

  @Test
  void entriesOfTheFirstVersionGiveTheAnswersAndFilesThatTheFirstReleaseMadeOfThem()
      throws IOException {
    Replay replay = new Replay(Story.WINDOW);
    STORY.forEach(replay::apply);
    replay.ledger.writeOut().call();
    for (String name : replay.disk.list()) {
      replay.verdicts.string(name).bytes(replay.disk.readAll(name));
    }

    assertThat(HexFormat.of().formatHex(Bytes.sha256().digest(replay.verdicts.toBytes())))
        .isEqualTo("eade058de4aa59b20bc9af3f46bac9917fa7df530abee10671824213ade649d9");
  }

  @Test
  void underTheSecondVersionNoSettingAndNoRestartChangesAnything() throws IOException {
    Replay steady = new Replay(Story.WINDOW);
    Replay restless = new Replay(7);
    for (Replay replay : List.of(steady, restless)) {
      replay.apply(naming(PRESENT));
    }
    for (int i = 0; i < STORY.size(); i++) {
      steady.apply(STORY.get(i));
      restless.apply(STORY.get(i));
      if (i % 20 == 0) {
        restless.restart(i % 40 == 0 ? 1 : 100_000);
      }
    }

    assertThat(restless.verdicts.toBytes()).isEqualTo(steady.verdicts.toBytes());
    assertThat(restless.digest()).isEqualTo(steady.digest()).isEqualTo(-3900995364780207875L);
  }

  /** The figure is 0.4.0's own. With any other, the two releases take each other for forked. */
  @Test
  void underTheRulesOfTheLastReleaseAnAuditGivesItsDigest() {
    assertThat(new FeedState(new Rules(8, 100), 0).digestOfAll(new WireWriter()))
        .isEqualTo(528371206L);
  }

  @Test
  void theChecksumBeginsAtTheSameEntryOnEveryNodeAndShowsAnEarlierFork() throws IOException {
    List<Replay> nodes = List.of(new Replay(Story.WINDOW), new Replay(Story.WINDOW), new Replay(7));
    nodes.forEach(node -> STORY.subList(0, 50).forEach(node::apply));
    nodes.getFirst().restart(Story.WINDOW);
    nodes.forEach(node -> node.apply(naming(PRESENT)));
    assertThat(nodes.get(0).digest()).isEqualTo(nodes.get(1).digest());
    assertThat(nodes.get(0).digest()).isNotEqualTo(nodes.get(2).digest());

    nodes.forEach(node -> STORY.subList(50, 60).forEach(node::apply));
    nodes.getFirst().restart(7);
    assertThat(nodes.get(0).digest()).isEqualTo(nodes.get(1).digest());
  }

  @Test
  void retriesAreKnownByTheirDigestOrAsAnEarlierReleaseKnewThem() throws IOException {
    Write old = write("old", "words", "sent");
    Replay replay = new Replay(Story.WINDOW);
    WireWriter entry = new Format("feed-entry", 2).write(new WireWriter()).i64(7).varint(0);
    entry.u8(0).varint(1).i64(old.key()).i64(old.check()).bytes(old.record());
    replay.apply(entry.toBytes());
    assertThat(replay.send(write("new", "words", "sent"))).isEqualTo(Verdict.STORED);
    replay.restart(Story.WINDOW);

    assertThat(replay.send(old).isInFeed()).isTrue();
    assertThat(replay.send(write("old", "other words", "other"))).isEqualTo(Verdict.CONFLICT);
    assertThat(replay.send(write("new", "other words", "sent")).isInFeed()).isTrue();
    assertThat(replay.send(write("new", "words", "other"))).isEqualTo(Verdict.CONFLICT);
    assertThat(replay.ledger.state().position()).isEqualTo(2);
  }

  private static Write write(String key, String body, String sent) {
    byte[] record = Samples.postRecord(body);
    return new Write(record, key.getBytes(UTF_8), sent.getBytes(UTF_8), record);
  }

  @Test
  void rulesOfALaterVersionStopTheNode() throws IOException {
    Replay replay = new Replay(Story.WINDOW);
    byte[] entry = naming(new Rules(10, 1));

    assertThatThrownBy(() -> replay.apply(entry))
        .isInstanceOf(Format.UnknownVersionException.class)
        .hasMessage("feed-rules version 10 is unknown: this release reads versions 8 to 9");
  }

  private static byte[] naming(Rules rules) {
    return Entry.begin(1, 0, rules, 0).toBytes();
  }

  private static final class Replay implements FeedState.Effects {
    final SimDisk disk = new SimDisk();
    final WireWriter verdicts = new WireWriter();
    Ledger ledger;

    Replay(int window) throws IOException {
      ledger = Ledger.create(disk, settings(window), window);
    }

    private static Settings settings(int window) {
      return Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, window);
    }

    void apply(byte[] entry) {
      ledger.state().apply(new LogPoint(1, ledger.state().applied().index() + 1), entry, this);
    }

    Verdict send(Write write) {
      verdicts.clear();
      WireWriter entry = Entry.begin(1, 0, PRESENT, 0).u8(Entry.Item.WRITES.ordinal()).varint(1);
      entry.i64(write.key()).i64(write.check()).i64(write.digest()).bytes(write.record());
      apply(entry.toBytes());
      return Verdict.values()[verdicts.array()[0]];
    }

    void restart(int window) throws IOException {
      ledger.checkpoint(0, 0, /* caughtUp= */ true).call();
      LogCheckpoint stored = LogCheckpoint.decode(disk.readAll(LogCheckpoint.FILE));
      ledger = Ledger.open(disk, settings(window), window, stored);
    }

    long digest() {
      return ledger.state().digest();
    }

    @Override
    public WireWriter verdicts(long entryId, int request) {
      return verdicts;
    }

    @Override
    public void tick(Tick tick, WireWriter keyRows, Plan plan) {
      ledger.add(tick, keyRows);
    }
  }
}

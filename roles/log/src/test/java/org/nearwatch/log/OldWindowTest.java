package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** An upgrade from 0.1.0, whose last entries are not in its checkpoint. */
class OldWindowTest implements FeedState.Effects {
  private static final List<byte[]> STORY = Story.entries();

  /** An entry after the story's leap. */
  private static final int BEFORE_STOP = 150;

  private final List<Integer> ticks = new ArrayList<>();
  private final SimDisk disk = new SimDisk();
  private Ledger ledger;

  @ParameterizedTest
  @CsvSource({"500, 7", "500, 200", "16000000, 7", "16000000, 500"})
  void aFarNarrowerWindowIsRefusedUntilItIsSetBack(int old, int changed) throws IOException {
    ledger = Ledger.create(disk, settings(old), 0);
    STORY.subList(0, 100).forEach(this::apply);
    Checkpoint stored = checkpointOfFirstVersion();
    STORY.subList(100, STORY.size()).forEach(this::apply);
    long answeredThrough = ledger.state().ordinal();

    assertThatThrownBy(() -> Ledger.open(disk, settings(changed), 0, stored))
        .hasMessageContaining("retry_window_positions is " + changed);

    ledger = Ledger.open(disk, settings(old), 0, stored);
    STORY.subList(100, STORY.size()).forEach(this::apply);
    assertThat(ledger.state().ordinal()).isEqualTo(answeredThrough);
  }

  @ParameterizedTest
  @ValueSource(ints = {480, 499, 501, 540, 1000, 16_000_000})
  void withAnyOtherTheLastWritesKeepTheirPositions(int changed) throws IOException {
    assertReplaysAsAnswered(Story.WINDOW, changed, STORY.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 16_000_000})
  void soTheyDoWithAWindowThatTheOldReleaseHadRaisedAndNotFilled(int raised) throws IOException {
    assertReplaysAsAnswered(raised, raised, BEFORE_STOP);
  }

  @Test
  void aKeyThatWasStoredAgainShowsTheWindowForEntriesWhoseKeysWereNotWritten() throws IOException {
    assertReplaysAsAnswered(Story.WINDOW, 16_000_000, STORY.size() - 1);
  }

  @Test
  @KnownBug(
      value = "nothing shows the window of the retries that 0.1.0 answered in its last 100 ms",
      failsWith = "expected: [310658244,")
  void aChangedWindowMovesNoWriteWhoseKeyWasNotWrittenYet() throws IOException {
    assertReplaysAsAnswered(Story.WINDOW, 540, BEFORE_STOP);
  }

  /**
   * The old release runs with the story's window, restarts with {@code last} at its last
   * checkpoint, and has appended to its files through the entry {@code written} when it stops.
   */
  private void assertReplaysAsAnswered(int last, int upgraded, int written) throws IOException {
    ledger = Ledger.create(disk, settings(Story.WINDOW), 0);
    STORY.subList(0, BEFORE_STOP).forEach(this::apply);
    Checkpoint stored = checkpointOfFirstVersion();
    ledger = Ledger.open(disk, settings(last), 0, stored);
    ticks.clear();
    STORY.subList(BEFORE_STOP, written).forEach(this::apply);
    var _ = ledger.writeOut().call();
    STORY.subList(written, STORY.size()).forEach(this::apply);
    List<Integer> answered = List.copyOf(ticks);

    ticks.clear();
    ledger = Ledger.open(disk, settings(upgraded), 0, stored);
    STORY.subList(BEFORE_STOP, STORY.size()).forEach(this::apply);

    assertThat(ticks).isEqualTo(answered);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 500, 2500, 5000, 16_000_000})
  void theSameWindowIsTakenAfterEveryEntry(int window) throws IOException {
    ledger = Ledger.create(disk, settings(window), 0);
    for (byte[] entry : STORY) {
      apply(entry);
      long position = ledger.state().position();
      ledger = Ledger.open(disk, settings(window), 0, checkpointOfFirstVersion());

      assertThat(ledger.state().position()).isEqualTo(position);
    }
  }

  /** Its state lacks the rules, the oldest key, two checksums and the trail. */
  private Checkpoint checkpointOfFirstVersion() throws IOException {
    Checkpoint now = ledger.checkpoint(0, /* caughtUp= */ true).call().checkpoint();
    WireReader in = new WireReader(now.state());
    var _ = Rules.read(in);
    in.varlong();
    in.skip(2 * Integer.BYTES + Long.BYTES);
    return new Checkpoint(
        1, now.files(), Arrays.copyOfRange(now.state(), in.offset(), now.state().length));
  }

  private static Settings settings(int window) {
    return Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, window);
  }

  private void apply(byte[] entry) {
    ledger.state().apply(new LogPoint(1, ledger.state().applied().index() + 1), entry, this);
  }

  @Override
  public WireWriter verdicts(long entryId, int request) {
    return null;
  }

  @Override
  public void tick(Tick tick, WireWriter keyRows, Plan plan) {
    ledger.add(tick, keyRows);
    ticks.add(tick.chainedTo(0).checksumAfter());
  }
}

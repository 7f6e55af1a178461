package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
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

  private final SimDisk disk = new SimDisk();
  private Ledger ledger;

  @ParameterizedTest
  @CsvSource({"500, 7", "500, 200", "500, 1000", "16000000, 7", "16000000, 500"})
  void anotherWindowIsRefusedUntilItIsSetBack(int old, int changed) throws IOException {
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

  @Test
  @KnownBug("files of 0.1.0 show their window only to within one file, so a small change passes")
  void soIsOneThatDiffersOnlyALittle() throws IOException {
    anotherWindowIsRefusedUntilItIsSetBack(500, 501);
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
  }
}

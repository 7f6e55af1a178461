package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;

/** An upgrade from 0.1.0, whose last entries are not in its checkpoint. */
class OldTailTest implements FeedState.Effects {
  private final List<byte[]> log = new ArrayList<>();
  private final WireWriter verdicts = new WireWriter();
  private final SimDisk disk = new SimDisk();
  private Ledger ledger;

  @BeforeEach
  void runTheOldRelease() throws IOException {
    ledger = Ledger.create(disk, settings(Story.WINDOW), 0);
    Story.entries().forEach(this::commit);
    write(posts("old", Story.WINDOW + 20));
    checkpointAsTheOldRelease();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 480, Story.WINDOW, 540, 16_000_000})
  void writesThatAreNoRetriesAreAnsweredAlikeUnderEveryWindow(int window) throws IOException {
    verdicts.clear();
    int covered = log.size();
    write(posts("new", 600));
    write(List.of());
    write(List.of(Samples.subscribe("last", 0)));
    byte[] answered = verdicts.toBytes();

    check();
    verdicts.clear();
    ledger = Ledger.open(disk, settings(window), 0, LogCheckpoint.readOwn(disk));
    log.subList(covered, log.size()).forEach(this::apply);
    assertThat(verdicts.toBytes()).isNotEmpty().isEqualTo(answered);
  }

  /** The first has just left the window, and the last is of the same tail. */
  @ParameterizedTest
  @ValueSource(strings = {"old20", "old519", "new0"})
  void aRetryIsRefusedUntilTheOldReleaseHasCheckpointedIt(String id) throws IOException {
    write(posts("new", 1));
    write(List.of(post(id)));
    var _ = ledger.writeOut().call();
    String before = contents();

    assertThatThrownBy(this::check).hasMessageContaining("Start the cluster under 0.1.0");
    assertThat(contents()).isEqualTo(before);

    checkpointAsTheOldRelease();
    write(List.of());
    check();
  }

  @Test
  void damagedKeysMatterOnlyIfWritesFollowTheCheckpoint() throws IOException {
    disk.flipBit(LogCheckpoint.readOwn(disk).filesOf(LogCheckpoint.KEYS).getLast().name(), 50, 3);
    check();
    write(posts("new", 1));
    assertThatThrownBy(this::check).hasMessageContaining("may be a retry");
  }

  @Test
  void aFolderOfALaterReleaseIsNotLookedInto() throws IOException {
    var _ = ledger.checkpoint(0, 0, /* caughtUp= */ true).call();
    write(List.of(post("old519")));
    check();
  }

  private void check() throws IOException {
    OldTail.requireReplayable(disk, index -> log.subList((int) index + 1, log.size()));
  }

  private String contents() throws IOException {
    StringBuilder all = new StringBuilder();
    for (String name : disk.list()) {
      all.append(name).append(HexFormat.of().formatHex(disk.readAll(name)));
    }
    return all.toString();
  }

  /** Its state lacks the rules, the oldest key, two checksums and the trail. */
  private void checkpointAsTheOldRelease() throws IOException {
    LogCheckpoint now = ledger.checkpoint(0, 0, /* caughtUp= */ true).call().checkpoint();
    WireReader in = new WireReader(now.state());
    var _ = Rules.read(in);
    in.varlong();
    in.skip(2 * Integer.BYTES + Long.BYTES);
    byte[] state = Arrays.copyOfRange(now.state(), in.offset(), now.state().length);
    byte[] old = new LogCheckpoint(1, now.files(), state).encode();
    disk.writeAtomically(LogCheckpoint.FILE, old, old.length);
  }

  private static Settings settings(int window) {
    return Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, window);
  }

  private void write(List<Write> writes) {
    commit(Story.writes(200_000, writes));
  }

  private void commit(byte[] entry) {
    log.add(entry);
    apply(entry);
  }

  private void apply(byte[] entry) {
    ledger.state().apply(new LogPoint(1, ledger.state().applied().index() + 1), entry, this);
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

package org.nearwatch.log;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.SyncFailedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The state machine with its files: one series of ticks, by position, and one of retry keys, by
 * ordinal. Appends reach the files a little later, and are not synced, since the consensus log can
 * replay all that follows a checkpoint.
 */
final class Ledger {
  /** The default retention is then 32 files, and one is soon checked or fetched. */
  private static final long LARGEST_SEGMENT_BYTES = 32 << 20;

  /** One page, which is the least that a file takes. */
  private static final long SMALLEST_SEGMENT_BYTES = 4 << 10;

  /** A checkpoint does not go with the files on the disk. None of them has been changed. */
  static final class FlawedException extends IOException {
    private final transient List<LogCheckpoint.Listed> files;

    FlawedException(String message, List<LogCheckpoint.Listed> files) {
      super(message);
      this.files = files;
    }

    /** Those that are short, damaged or unreadable. None if they are sound, but do not fit. */
    List<LogCheckpoint.Listed> files() {
      return files;
    }
  }

  private final Disk disk;
  private final Settings settings;

  private final Series ticks;
  private final Series keys;
  private final FeedAges ages;
  private final SecondCopies seconds;
  private final WireWriter scratch = new WireWriter();
  private FeedState state;
  private @Nullable Integer loadedChecksum;
  private long framedPosition;
  private Synced synced =
      new Synced(LogPoint.NONE, 0, 0, new LogCheckpoint(List.of(), new byte[0]));

  private Ledger(Disk disk, Settings settings, long salt) {
    this.disk = disk;
    this.settings = settings;
    int window = settings.getInt(Setting.RETRY_WINDOW_POSITIONS);
    // These only say where a file ends and the next begins, in which nodes may differ.
    ticks =
        new Series(disk, LogCheckpoint.TICKS, segmentBytes(settings.get(Setting.RETENTION_BYTES)));
    keys = new Series(disk, LogCheckpoint.KEYS, segmentBytes(16L * window));
    ages = new FeedAges(settings);
    seconds = new SecondCopies(disk, settings.get(Setting.DISK_RESERVE_BYTES));
    state = new FeedState(Rules.unnamed(settings), salt);
  }

  private static long segmentBytes(long keptBytes) {
    return Math.clamp(keptBytes / 8, SMALLEST_SEGMENT_BYTES, LARGEST_SEGMENT_BYTES);
  }

  /**
   * Starts an empty feed, and makes {@link FormerSegments} of whatever the disk holds of one.
   * Blocks.
   */
  static Ledger create(Disk disk, Settings settings, long salt) throws IOException {
    return create(disk, settings, salt, Long.MAX_VALUE);
  }

  /** The same, in place of a feed that forked after a position. */
  static Ledger create(Disk disk, Settings settings, long salt, long soundThrough)
      throws IOException {
    FormerSegments.setAside(disk, soundThrough);
    Ledger ledger = new Ledger(disk, settings, salt);
    ledger.discardUnlisted(/* keepMarks= */ false);
    return ledger;
  }

  /**
   * Checks every byte that a checkpoint lists, and makes it the disk's checkpoint. Blocks.
   *
   * @throws FlawedException if any is not as it was written
   */
  static Ledger open(Disk disk, Settings settings, long salt, LogCheckpoint checkpoint)
      throws IOException {
    return open(disk, settings, salt, checkpoint, List.of());
  }

  /**
   * The same, but old ticks are taken on trust, and checked when they are first read. They are most
   * of the bytes, and a node needs none of them to take part in the log.
   *
   * @param known the files of the disk's last checkpoint
   */
  static Ledger open(
      Disk disk,
      Settings settings,
      long salt,
      LogCheckpoint checkpoint,
      List<LogCheckpoint.Listed> known)
      throws IOException {
    return open(disk, settings, salt, checkpoint, known, _ -> false);
  }

  /**
   * The same, but it steps over some damage to ticks. The state does not rest on them, as it does
   * on the retry keys.
   */
  static Ledger open(
      Disk disk,
      Settings settings,
      long salt,
      LogCheckpoint checkpoint,
      List<LogCheckpoint.Listed> known,
      Predicate<Hole> borne)
      throws IOException {
    Ledger ledger = new Ledger(disk, settings, salt);
    try {
      ledger.load(checkpoint, salt, known, borne);
      byte[] encoded = checkpoint.encode();
      // A node must open its own feed on a full disk, since only then can it trim it.
      boolean kept = LogCheckpoint.isIn(disk, LogCheckpoint.FILE, encoded);
      if (!kept) {
        disk.writeAtomically(LogCheckpoint.FILE, encoded, encoded.length);
      }
      ledger.discardUnlisted(/* keepMarks= */ kept);
      return ledger;
    } catch (IOException e) {
      ledger.close();
      throw e;
    } catch (MalformedException e) {
      ledger.close();
      throw new FlawedException(LogCheckpoint.FILE + " is damaged: " + e.getMessage(), List.of());
    }
  }

  private void load(
      LogCheckpoint checkpoint, long salt, List<LogCheckpoint.Listed> known, Predicate<Hole> borne)
      throws IOException {
    state = checkpoint.readState(settings, salt);
    FrameSegment.Frames keyFrames = state.keys()::read;
    String damage = null;
    List<LogCheckpoint.Listed> damaged = new ArrayList<>();
    List<LogCheckpoint.Listed> files = checkpoint.files();
    Set<String> names = known.stream().map(LogCheckpoint.Listed::name).collect(toSet());
    Set<LogCheckpoint.Listed> unchanged = new HashSet<>(known);
    for (int i = 0; i < files.size(); i++) {
      LogCheckpoint.Listed listed = files.get(i);
      // The last known one is read, so that all which was copied after it must continue it.
      if (unchanged.contains(listed)
          && i + 1 < files.size()
          && names.contains(files.get(i + 1).name())
          && assume(listed, files.get(i + 1), damage == null)) {
        continue;
      }
      Series series = keys.owns(listed.name()) ? keys : ticks;
      FrameSegment.Frames frames =
          damage != null ? (_, _, _) -> {} : series.equals(keys) ? keyFrames : this::checkTick;
      if (!series.load(listed, frames)
          && !(series.equals(ticks) && loadAround(checkpoint, listed, frames, borne))) {
        damaged.add(listed);
        damage =
            FrameSegment.DamagedException.describe(
                listed.name(), series.segments().getLast().length());
      }
    }
    if (damage != null) {
      throw new FlawedException(damage, damaged);
    }
    if (ticks.end() != state.position()
        || keys.end() != state.ordinal()
        || !chainsTo(state.checksum())) {
      throw new MalformedException("its files do not end where its state does");
    }
    for (FrameSegment segment : segments()) {
      // One that was taken on trust was synced for the checkpoint that vouches for it.
      if (segment.isChecked()) {
        segment.sync();
      }
    }
    disk.syncNames();
    ages.recall(LateDates.read(disk));
    framedPosition = state.position();
    synced = new Synced(state.applied(), state.position(), state.ordinal(), checkpoint);
  }

  /** Goes on with the newest segment of ticks, and says whether it came to the listed length. */
  private boolean loadAround(
      LogCheckpoint checkpoint,
      LogCheckpoint.Listed listed,
      FrameSegment.Frames frames,
      Predicate<Hole> borne)
      throws IOException {
    long through =
        checkpoint.filesOf(LogCheckpoint.TICKS).stream()
            .mapToLong(LogCheckpoint.Listed::start)
            .filter(start -> start > listed.start())
            .reduce(state.position(), Math::min);
    FrameSegment segment = ticks.segments().getLast();
    while (segment.length() < listed.length()) {
      Hole hole = segment.findHole(listed, through);
      if (hole == null || !borne.test(hole)) {
        return false;
      }
      segment.stepOver(hole);
      loadedChecksum = null;
      segment.load(listed.length(), frames);
    }
    return true;
  }

  /** Takes a file of ticks on trust, but for its first, and says whether it could. */
  private boolean assume(LogCheckpoint.Listed listed, LogCheckpoint.Listed next, boolean chains)
      throws IOException {
    if (!ticks.owns(listed.name())
        || !ticks.owns(next.name())
        || !ticks.assume(listed, next.start())) {
      return false;
    }
    ticks
        .segments()
        .getLast()
        .readFirst(
            (start, _, payload) -> {
              Tick first = Tick.readStored(payload);
              if (chains && !chainsTo(first.checksumBefore())) {
                throw new MalformedException(listed.name() + " does not continue the file before");
              }
              ages.noteUnread(start, first.wallMillis());
            });
    loadedChecksum = null;
    return true;
  }

  private void checkTick(long start, long end, WireReader payload) {
    Tick tick = Tick.readStored(payload);
    if (start >= end || tick.endPosition() != end || !chainsTo(tick.checksumBefore())) {
      throw new MalformedException("the frame after " + start + " holds another tick");
    }
    loadedChecksum = tick.checksumAfter();
    ages.note(start, tick.wallMillis());
  }

  /** Files that were begun here and copied on from elsewhere may be of two feeds. */
  private boolean chainsTo(int checksum) {
    return loadedChecksum == null || loadedChecksum == checksum;
  }

  private void discardUnlisted(boolean keepMarks) throws IOException {
    for (FrameSegment segment : segments()) {
      segment.cutFile();
    }
    for (String name : disk.list()) {
      if (name.equals(Patchwork.DRAFT)
          || name.equals(Backfill.DRAFT)
          || (Leftovers.isMark(name) && !keepMarks)
          || (LogCheckpoint.isSegment(name) && segment(name) == null)) {
        disk.delete(name);
      }
    }
    SecondCopies.fit(disk, synced.checkpoint());
    disk.syncNames();
  }

  FeedState state() {
    return state;
  }

  Series ticks() {
    return ticks;
  }

  Series keys() {
    return keys;
  }

  @Nullable FrameSegment segment(String name) {
    return (keys.owns(name) ? keys : ticks).named(name);
  }

  private List<FrameSegment> segments() {
    return Stream.concat(ticks.segments().stream(), keys.segments().stream()).toList();
  }

  /** Queues the tick that the state machine has just made. */
  void add(Tick tick, WireWriter keyRows) {
    if (state.rules().haveChecksum()) {
      tick.writeStored(scratch.clear());
    } else {
      tick.writeWithoutChecksums(scratch.clear());
    }
    boolean apart = state.plan().hasStore() && ages.beginsFile(tick.wallMillis());
    ages.note(framedPosition, tick.wallMillis());
    // A leap belongs to the frame that follows it, so that frames leave no gap.
    ticks.add(framedPosition, tick.endPosition(), scratch.array(), scratch.size(), apart);
    framedPosition = tick.endPosition();
    keys.add(
        state.ordinal() - tick.count(),
        state.ordinal(),
        keyRows.array(),
        keyRows.size(),
        /* apart= */ false);
  }

  /** Whether it would trim some ticks if nobody needed them. */
  boolean exceedsRetention() {
    return ticks.exceeds(settings.get(Setting.RETENTION_BYTES));
  }

  long unwrittenBytes() {
    return ticks.unwrittenBytes() + keys.unwrittenBytes();
  }

  /** The blocking work that puts what is queued into the files, without syncing them. */
  Loop.Work<Ledger> writeOut() {
    List<FrameSegment> behind =
        Stream.concat(ticks.unwritten().stream(), keys.unwritten().stream())
            .filter(each -> each.unwrittenBytes() > 0)
            .toList();
    return () -> {
      for (FrameSegment segment : behind) {
        segment.writeOut();
      }
      return this;
    };
  }

  FeedAges ages() {
    return ages;
  }

  /** Of the segments that have a tick from within {@link Setting#ALERT_RETENTION_SECONDS}. */
  long bytesForAlerts() {
    long old = ages.oldForAlerts();
    return ticks.segments().stream()
        .filter(each -> each.end() > old)
        .mapToLong(FrameSegment::length)
        .sum();
  }

  /** A segment that leads up to the first, and the date of its last tick. */
  record Older(FrameSegment segment, long wallMillis) {}

  /**
   * The blocking work that checks a synced draft of such a segment, and gives it its name. Call
   * {@link #prepend} with its result before the next checkpoint.
   */
  Loop.Work<Older> takeOlder(String draft, String name) {
    LogCheckpoint.Listed first = listed(ticks.segments().stream().limit(1)).getFirst();
    return () -> {
      OlderTicks.Lead lead = OlderTicks.lead(disk, draft, first);
      if (lead == null) {
        throw new IOException(name + " does not lead up to " + first.name());
      }
      Leftovers.deleteMarks(disk);
      disk.rename(draft, name);
      FrameSegment segment = new FrameSegment(disk, name);
      segment.load(lead.length(), (_, _, _) -> {});
      if (segment.length() < lead.length()) {
        segment.close();
        throw new FrameSegment.DamagedException(name, segment.length());
      }
      return new Older(segment, lead.wallMillis());
    };
  }

  void prepend(Older older) {
    ages.prepend(older.segment().start(), older.segment().end(), older.wallMillis());
    ticks.prepend(older.segment());
  }

  /** The present state. */
  LogCheckpoint describe() {
    state.write(scratch.clear());
    return new LogCheckpoint(listed(segments().stream()), scratch.toBytes());
  }

  private static List<LogCheckpoint.Listed> listed(Stream<FrameSegment> segments) {
    return segments.map(each -> new LogCheckpoint.Listed(each.name(), each.length())).toList();
  }

  /** The files that a start would need, with the newest of ticks, which may still grow. */
  private List<LogCheckpoint.Listed> vital(long unneededPosition) {
    return listed(
        Stream.concat(
            ticks.segments().stream()
                .filter(each -> each.end() > unneededPosition || each.end() == ticks.end()),
            keys.segments().stream()));
  }

  /**
   * Trims what nobody needs, and returns the blocking work that makes the present state durable.
   * Call {@link #synced} with its result. If it finds damage, this ledger is of no more use.
   *
   * @param unneededPosition no matcher needs the feed at or before this
   * @param keepBytes so much of the newest feed stays anyway, unless it must be erased
   * @param caughtUp it has all that any spare could have
   */
  Loop.Work<Synced> checkpoint(long unneededPosition, long keepBytes, boolean caughtUp) {
    return checkpoint(unneededPosition, keepBytes, caughtUp, /* twice= */ false);
  }

  /** The same, and perhaps with {@link SecondCopies}. */
  Loop.Work<Synced> checkpoint(
      long unneededPosition, long keepBytes, boolean caughtUp, boolean twice) {
    long forgotten = state.keys().oldest() - 1;
    List<FrameSegment> dropped = new ArrayList<>(keys.trim(forgotten, 0));
    dropped.addAll(ticks.trim(unneededPosition, keepBytes));
    if (state.plan().hasStore()) {
      dropped.addAll(ticks.trim(Math.min(unneededPosition, ages.oldForErasure()), 0));
    }
    // Alerts or a holder may keep far more than the retention. Rounding lets the nodes agree.
    ticks.setSegmentBytes(
        segmentBytes(
            Math.max(
                settings.get(Setting.RETENTION_BYTES), Long.highestOneBit(ticks.bytes() / 4))));
    List<FrameSegment> grown =
        Stream.concat(
                ticks.segments().stream().filter(each -> each.end() > synced.position()),
                keys.segments().stream().filter(each -> each.end() > synced.ordinal()))
            .toList();
    LogCheckpoint checkpoint = describe();
    LateDates late = ages.lateAfter(ticks.start());
    boolean whole = ticks.holes().isEmpty();
    List<LogCheckpoint.Listed> vital = twice ? vital(unneededPosition) : List.of();
    // Until the holders have been heard, all ticks seem to be needed.
    List<LogCheckpoint.Listed> copied =
        vital.reversed().stream()
            .filter(file -> unneededPosition > 0 || keys.owns(file.name()))
            .toList();
    LogCheckpoint before = synced.checkpoint();
    Synced next = new Synced(state.applied(), state.position(), state.ordinal(), checkpoint);
    return () -> {
      byte[] encoded = checkpoint.encode();
      for (FrameSegment segment : dropped) {
        segment.close();
      }
      for (FrameSegment segment : grown) {
        try {
          segment.sync();
        } catch (SyncFailedException e) {
          throw new FrameSegment.DamagedException(segment.name(), e);
        }
      }
      if (twice) {
        SecondCopies.keepOnly(disk, vital);
        SecondCopies.extend(disk, before, vital);
      }
      disk.syncNames();
      late.save(disk);
      disk.writeAtomically(LogCheckpoint.FILE, encoded, encoded.length);
      if (twice) {
        disk.writeAtomically(SecondCopies.CHECKPOINT, encoded, encoded.length);
      }
      deleteTrimmed(checkpoint);
      seconds.review(copied);
      if (caughtUp && whole) {
        FormerSegments.dropAll(disk);
      } else {
        FormerSegments.dropReplaced(disk, checkpoint);
      }
      return next;
    };
  }

  /**
   * Trims the ticks that nobody needs from the last checkpoint, and returns the blocking work that
   * deletes them. It needs no room.
   */
  Loop.Work<Ledger> trim(long unneededPosition, long keepBytes) {
    List<FrameSegment> dropped =
        ticks.trim(Math.min(unneededPosition, synced.position() - 1), keepBytes);
    String first =
        ticks.segments().isEmpty() ? LogCheckpoint.TICKS : ticks.segments().getFirst().name();
    List<LogCheckpoint.Listed> vital = vital(unneededPosition);
    return () -> {
      for (FrameSegment segment : dropped) {
        segment.close();
      }
      SecondCopies.keepOnly(disk, vital);
      Leftovers.deleteTicksBefore(disk, first);
      return this;
    };
  }

  /** Goes by name, so as to catch files that an earlier, failed checkpoint had unlisted too. */
  private void deleteTrimmed(LogCheckpoint checkpoint) throws IOException {
    for (String name : disk.list()) {
      Series series = keys.owns(name) ? keys : ticks;
      boolean trimmed =
          LogCheckpoint.isSegment(name)
              && checkpoint.files().stream()
                  .filter(file -> series.owns(file.name()))
                  .findFirst()
                  .filter(first -> name.compareTo(first.name()) < 0)
                  .isPresent();
      if (trimmed) {
        disk.delete(name);
      }
    }
  }

  /** How far a checkpoint reaches. */
  record Synced(LogPoint point, long position, long ordinal, LogCheckpoint checkpoint) {}

  void synced(Synced next) {
    synced = next;
  }

  /** The checkpoint that is on the disk. A new ledger has an empty one, at no entry. */
  Synced lastSynced() {
    return synced;
  }

  boolean hasUnsyncedRecords() {
    return state.position() > synced.position();
  }

  void close() throws IOException {
    for (FrameSegment segment : segments()) {
      segment.close();
    }
  }
}

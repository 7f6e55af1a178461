package org.nearwatch.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.log.EntryFiles.Kept;
import org.slf4j.LoggerFactory;

/**
 * The consensus of a log that has one node: an entry is committed once it is synced. See
 * journal/single-server.md.
 */
public final class SoleConsensus implements Consensus {
  /*
   * An idle log makes a dozen entries a second, and a sync for each would be most of its cost. An
   * entry with no writes gives out no position, so nobody can miss it after a power cut. It is
   * applied at once, and reaches the disk with the next that has writes, whose outcome may depend
   * on it. Only a start's first entry is synced anyway, since it may draw the secret for ids, or
   * leap after a restore.
   */

  /** For a disk that refuses, and a replica that cannot apply. */
  private static final long RETRY_MILLIS = 20;

  /** Five minutes of an idle log, which is reached only if nothing is released. */
  private static final int MOST_UNWRITTEN = 4096;

  private static final String ORDER = "recovery-order";

  private final Disk disk;
  private final Loop loop;
  private final Replica replica;
  private final EntryFiles files;
  private final ArrayDeque<Kept> unapplied = new ArrayDeque<>();
  private final ArrayDeque<Kept> unwritten = new ArrayDeque<>();

  /** 0 until all that the disk had is applied. */
  private long term;

  private LogPoint last = LogPoint.NONE;
  private long firstOfTerm = Long.MAX_VALUE;
  private long appliedIndex = -1;
  private long releasedIndex = -1;
  private long droppedIndex = -1;

  /** The entries that must be synced before they are applied, and are not yet. */
  private final ArrayDeque<Long> awaited = new ArrayDeque<>();

  private @Nullable Runnable afterReplay;
  private boolean isBusy;
  private boolean isRetrying;
  private @Nullable String refusal;

  public SoleConsensus(Env env, Replica replica) {
    disk = env.disk();
    loop = env.loop();
    this.replica = replica;
    files = new EntryFiles(env.disk());
    loop.offload(
        () -> new Found(files.starts(), env.disk().list()), this::reach, SoleConsensus::stop);
  }

  private record Found(List<Long> starts, List<String> names) {}

  private static void stop(IOException cause) {
    throw new UncheckedIOException("cannot open the log: " + cause.getMessage(), cause);
  }

  /**
   * A damaged replica begins afresh if no index is asked of it. Second copies are the surer way,
   * since the empty entries that a checkpoint covers may never have been written.
   */
  private void reach(Found found) {
    List<Long> starts = found.starts();
    boolean mayBeginAfresh =
        !found.names().contains(SecondCopies.CHECKPOINT)
            && !(starts.isEmpty() && found.names().contains(LogCheckpoint.FILE));
    long needed = Math.max(starts.isEmpty() ? -1 : starts.getFirst() - 1, mayBeginAfresh ? -1 : 0);
    replica.reach(
        needed,
        point -> loop.offload(() -> open(point, starts), this::replay, SoleConsensus::stop));
  }

  /** Has the next start go on from the last entry that it can reach, with a leap. Blocks. */
  public static void orderRecovery(Disk disk) throws IOException {
    disk.writeAtomically(ORDER, new byte[0], 0);
  }

  /** {@code reached} is the last entry that is known to have been written. */
  private record Tail(List<Kept> entries, LogPoint end, long reached, boolean isOrdered) {}

  private Tail open(LogPoint saved, List<Long> starts) throws IOException {
    List<Kept> entries = new ArrayList<>();
    LogPoint end = saved;
    long reached = Math.max(files.readMark(), starts.isEmpty() ? -1 : starts.getLast() - 1);
    for (Kept each : files.readAfter(saved.index())) {
      reached = Math.max(reached, each.point().index());
      if (each.point().index() == end.index() + 1) {
        entries.add(each);
        end = each.point();
      }
    }
    if (disk.list().contains(ORDER)) {
      return new Tail(entries, end, reached, /* isOrdered= */ true);
    }
    boolean isNew = saved.equals(LogPoint.NONE) || saved.equals(Restoration.POINT);
    if (reached > end.index() || (starts.isEmpty() && !isNew)) {
      throw new IOException(
          ("its file %s is damaged, unreadable or missing at entry %d, so acknowledged writes may"
               + " be lost, and there is no other copy. Go on without all from there by `nearwatch"
               + " recover --drop-damaged-entries`, or restore a backup")
              .formatted(files.nameOfFileWith(end.index() + 1), end.index() + 1));
    }
    var _ = files.begin(end.index() + 1);
    return new Tail(entries, end, reached, /* isOrdered= */ false);
  }

  private void replay(Tail tail) {
    unapplied.addAll(tail.entries());
    last = tail.end();
    afterReplay = tail.isOrdered() ? () -> recover(tail.reached()) : this::lead;
    advance();
  }

  private void lead() {
    term = last.term() + 1;
    firstOfTerm = last.index() + 1;
    replica.leadershipChanged();
  }

  /** The order stays until the leap is durable, so a crash at any step only repeats them all. */
  private void recover(long reached) {
    replica.reach(
        last.index(),
        _ -> {
          Kept leap =
              new Kept(new LogPoint(last.term() + 1, last.index() + 1), replica.leapEntry());
          loop.offload(
              () -> {
                files.startOver(leap.point().index(), reached);
                files.append(List.of(leap));
                disk.delete(ORDER);
                disk.syncNames();
                return new Tail(
                    List.of(leap), leap.point(), leap.point().index(), /* isOrdered= */ false);
              },
              this::replay,
              SoleConsensus::stop);
        });
  }

  @Override
  public void propose(byte[] entry) {
    last = new LogPoint(term, last.index() + 1);
    if (last.index() == firstOfTerm || Entry.hasWrites(entry)) {
      awaited.addLast(last.index());
    }
    Kept kept = new Kept(last, entry);
    unapplied.addLast(kept);
    unwritten.addLast(kept);
    loop.execute(this::advance);
  }

  private void advance() {
    if (replica.hasGoneBack()) {
      throw new IllegalStateException(
          "the feed's files failed, and the feed is back at its last checkpoint; start again, which"
              + " replays what followed");
    }
    write();
    while (!unapplied.isEmpty()
        && (awaited.isEmpty() || unapplied.getFirst().point().index() < awaited.getFirst())) {
      Kept next = unapplied.getFirst();
      if (!replica.apply(next.point(), next.entry())) {
        retry();
        return;
      }
      appliedIndex = unapplied.removeFirst().point().index();
    }
    Runnable next = afterReplay;
    afterReplay = null;
    if (next != null) {
      next.run();
    }
  }

  private void retry() {
    if (!isRetrying) {
      isRetrying = true;
      loop.schedule(
          RETRY_MILLIS,
          () -> {
            isRetrying = false;
            advance();
          });
    }
  }

  private void write() {
    if (isBusy || term == 0) {
      return;
    }
    while (!unwritten.isEmpty() && unwritten.getFirst().point().index() <= releasedIndex) {
      unwritten.removeFirst();
    }
    if (droppedIndex < releasedIndex) {
      drop(releasedIndex);
    } else if ((!awaited.isEmpty() || unwritten.size() >= MOST_UNWRITTEN)
        && !(isRetrying && refusal != null)) {
      append(List.copyOf(unwritten));
    }
  }

  /** What cannot be deleted now goes with the next release. */
  private void drop(long index) {
    isBusy = true;
    droppedIndex = index;
    long next = unwritten.isEmpty() ? last.index() + 1 : unwritten.getFirst().point().index();
    loop.offload(
        () -> {
          files.dropThrough(index, next);
          return files;
        },
        _ -> goOn(),
        _ -> goOn());
  }

  private void append(List<Kept> entries) {
    isBusy = true;
    loop.offload(
        () -> {
          files.append(entries);
          return entries.getLast().point().index();
        },
        synced -> {
          refusal = null;
          entries.forEach(_ -> unwritten.removeFirst());
          awaited.removeIf(index -> index <= synced);
          goOn();
        },
        cause -> {
          if (refusal == null) {
            LoggerFactory.getLogger(SoleConsensus.class)
                .error("cannot write the log, and will keep trying: {}", cause.toString());
          }
          refusal = String.valueOf(cause.getMessage());
          isBusy = false;
          retry();
        });
  }

  private void goOn() {
    isBusy = false;
    advance();
  }

  @Override
  public void release(LogPoint point) {
    releasedIndex = Math.max(releasedIndex, point.index());
    write();
  }

  @Override
  public long leadingTerm() {
    return term;
  }

  @Override
  public void noteCommitted(LogPoint point) {}

  @Override
  public boolean hasJoined() {
    return appliedIndex >= firstOfTerm;
  }

  @Override
  public boolean isAlone() {
    return true;
  }

  @Override
  public boolean hasMember(String node) {
    return false;
  }

  @Override
  public boolean isBehind() {
    return false;
  }

  @Override
  public boolean isSlow() {
    return false;
  }

  @Override
  public void report(NodeStatus.Builder status) {
    status.figure("disk_failing", refusal == null ? 0 : 1);
    if (refusal != null) {
      status.trouble(
          Trouble.Harm.NO_WRITES, "its disk takes no entry, so nothing is answered: " + refusal);
    }
  }
}

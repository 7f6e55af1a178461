package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a log node's {@link Ledger}: opens it, checkpoints it, and mends it from another node when
 * it is damaged or too old. Beside appending, it does one piece of disk work at a time, chosen by
 * {@link #step}.
 */
final class Keeper {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

  /** About a megabyte of the full load, so that appends are few and large. */
  private static final long STEP_MILLIS = 100;

  /** A start replays little, and no sync is so large that it holds up the Raft log's. */
  private static final long CHECKPOINT_MILLIS = 1000;

  /** Only empty entries are at stake, and they cost nothing to replay. */
  private static final long IDLE_CHECKPOINT_MILLIS = 10_000;

  /** A heavy feed is written out at this size, without waiting for the next step. */
  private static final long WRITE_BYTES = 1 << 20;

  /**
   * Appends can wait for a slow disk's journal, so they queue off the loop; see
   * journal/log-faults.md.
   */
  private static final long MOST_UNWRITTEN_BYTES = LogHeap.UNWRITTEN_BYTES;

  /** The rest of the node. */
  interface Owner {
    /** The position at and before which no matcher needs the feed. */
    long unneededPosition(Ledger ledger);

    /** The same, for a state that is about to be copied. */
    long unneededPosition(FeedState copied);

    TickAges.Now now();

    /** How much of the newest feed to keep even so. */
    long keepBytes(Ledger ledger);

    /** A ledger has been opened, perhaps past entries that were never applied here. */
    void opened(Ledger ledger);

    void durable(LogPoint point);

    /** While it is, the last checkpoint stays, since another node may have to start from it. */
    boolean isDisputed();

    boolean isShortOfRoom();

    /** See {@link DiskSpace#spareBytes}. */
    double spareBytes();

    /** Whether the ledger keeps up with the log. */
    boolean isReady();
  }

  private record Waiter(long index, Consumer<LogPoint> done) {}

  private final Env env;
  private final Settings settings;
  private final LedgerMender mender;
  private final Owner owner;
  private final boolean isSole;
  private final List<Waiter> waiters = new ArrayList<>();
  private final List<Runnable> resets = new ArrayList<>();
  private @Nullable Ledger ledger;

  private LogPoint durable = LogPoint.NONE;

  /** The consensus cannot offer the entries through this one. */
  private long neededIndex = -1;

  /** It has offered those through this one, and would have to start over to do so again. */
  private long takenIndex = -1;

  private boolean goneBack;
  private boolean toldWhatIsNeeded;
  private boolean triedDisk;
  private boolean damaged;
  private boolean worthless;

  /** How far a worthless ledger had been vouched for. */
  private long soundThrough = Long.MAX_VALUE;

  /** The damaged ledger's state is sound, and is to be made durable before it is closed. */
  private boolean worthSaving;

  private boolean busy;
  private boolean writing;
  private boolean refused;
  private boolean complained;
  private long checkpointAtMillis;
  private long trimmedAtMillis;
  private long copies;

  Keeper(Env env, Settings settings, List<Address> peers, Owner owner) {
    this.env = env;
    this.settings = settings;
    mender = new LedgerMender(env, settings, peers, owner);
    this.owner = owner;
    isSole = peers.isEmpty();
    env.loop().execute(this::step);
    env.loop().every(STEP_MILLIS, this::step);
  }

  /**
   * The ledger, unless it is being opened, mended or replaced. Until the consensus has first called
   * {@link #reach} there is none, since the disk might be another cluster's.
   */
  @Nullable Ledger ledger() {
    boolean usable = toldWhatIsNeeded && ledger != null && !damaged && resets.isEmpty();
    return usable && ledger != null && ledger.state().applied().index() >= wantedIndex()
        ? ledger
        : null;
  }

  /** Whether the files, damaged or not, are known to be of the feed that the others keep. */
  boolean mayServeFiles() {
    return toldWhatIsNeeded && !worthless && resets.isEmpty();
  }

  private long wantedIndex() {
    return Math.max(neededIndex, takenIndex);
  }

  /**
   * Whether the ledger is a copy from before entries that were taken. The other nodes give no later
   * one if they are in dispute, or damaged too.
   */
  boolean hasGoneBack() {
    return goneBack;
  }

  /** The ledger, unless the disk refuses its ticks or has too many of them still to take. */
  @Nullable Ledger writable() {
    Ledger open = ledger();
    long unwritten = open == null ? 0 : open.unwrittenBytes();
    if (unwritten >= WRITE_BYTES) {
      writeOut();
    }
    return refused || unwritten >= MOST_UNWRITTEN_BYTES ? null : open;
  }

  private void writeOut() {
    Ledger open = ledger();
    if (open == null || writing || (!refused && open.unwrittenBytes() == 0)) {
      return;
    }
    writing = true;
    env.loop()
        .offload(
            open.writeOut(),
            _ -> {
              writing = false;
              refused = false;
            },
            cause -> {
              if (!refused) {
                LOG.error("cannot write the feed, and will keep trying: {}", cause.toString());
              }
              writing = false;
              refused = true;
            });
  }

  void reach(long index, Consumer<LogPoint> done) {
    if (goneBack) {
      startOver();
    }
    neededIndex = Math.max(neededIndex, index);
    toldWhatIsNeeded = true;
    waiters.add(new Waiter(index, done));
    env.loop().execute(this::step);
  }

  void reset(Runnable done) {
    waiters.clear();
    neededIndex = -1;
    startOver();
    resets.add(done);
    env.loop().execute(this::step);
  }

  /** Goes back to how it was before the first {@link #reach}. */
  void withhold() {
    waiters.clear();
    neededIndex = -1;
    startOver();
    toldWhatIsNeeded = false;
  }

  /** The ledger is closed meanwhile, and then opened anew. */
  void rehearse(FeedRehearsal.Entries entries, Consumer<FeedSpan> done) {
    if (toldWhatIsNeeded || worthless || !resets.isEmpty()) {
      env.loop().execute(() -> done.accept(FeedSpan.NONE));
      return;
    }
    if (busy || writing) {
      env.loop().schedule(STEP_MILLIS, () -> rehearse(entries, done));
      return;
    }
    busy = true;
    closeLedger();
    Consumer<FeedSpan> end =
        span -> {
          busy = false;
          triedDisk = false;
          done.accept(span);
        };
    long salt = env.loop().random().nextLong();
    env.loop()
        .offload(
            () -> FeedRehearsal.run(env.disk(), settings, salt, entries),
            end,
            _ -> end.accept(FeedSpan.NONE));
  }

  /** Once the disk has been vouched for, checkpoints and fetches make room by themselves. */
  void makeRoom(long trimmedElsewhere) {
    long now = env.loop().nowMillis();
    if (busy || !triedDisk || toldWhatIsNeeded || now - trimmedAtMillis < CHECKPOINT_MILLIS) {
      return;
    }
    busy = true;
    trimmedAtMillis = now;
    Loop.Work<?> work = Leftovers.trim(env.disk(), ledger, trimmedElsewhere);
    env.loop().offload(work, _ -> busy = false, this::failed);
  }

  /**
   * Runs a task between two pieces of disk work. None follows until it has called {@link #goOn}.
   */
  void whenIdle(Runnable task) {
    if (busy) {
      env.loop().schedule(STEP_MILLIS, () -> whenIdle(task));
    } else {
      busy = true;
      task.run();
    }
  }

  void goOn() {
    busy = false;
    step();
  }

  private void startOver() {
    takenIndex = -1;
    goneBack = false;
  }

  /** A read of an open ledger's segment has failed. */
  void readFailed(Ledger from, FrameSegment segment, IOException cause) {
    if (!(cause instanceof FrameSegment.RefusedException)
        && from.equals(ledger())
        && segment.equals(from.segment(segment.name()))) {
      // In a dispute the last checkpoint stays.
      worthSaving = !owner.isDisputed();
      mender.suspect(segment.name());
      mend(from, cause);
    }
  }

  /** The open ledger holds another feed than the other nodes do, past this position. */
  void forked(long vouchedPosition) {
    soundThrough = Math.max(0, vouchedPosition);
    setAside(Objects.requireNonNull(ledger));
    worthless = true;
    env.loop().execute(this::step);
  }

  private void mend(Ledger open, IOException cause) {
    setAside(open);
    mender.ownIsFlawed(cause);
  }

  private void setAside(Ledger open) {
    if (resets.isEmpty()) {
      takenIndex = Math.max(takenIndex, open.state().applied().index());
    }
    damaged = true;
  }

  long copies() {
    return copies;
  }

  long damages() {
    return mender.damages();
  }

  void report(NodeStatus.Builder status) {
    String obstacle = mender.obstacle();
    if (obstacle != null) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "it cannot open its feed, so the log cannot count on it, and it keeps trying: "
              + obstacle);
    }
  }

  private void step() {
    writeOut();
    if (busy || goneBack) {
      return;
    }
    if (!resets.isEmpty()) {
      List<Runnable> answered = List.copyOf(resets);
      triedDisk = true;
      create(
          () -> {
            resets.removeAll(answered);
            answered.forEach(Runnable::run);
          });
    } else if (worthless) {
      create(() -> {});
    } else if (!triedDisk) {
      openOwn();
    } else if (ledger() != null) {
      answerWaiters();
      checkpointIfDue();
      trimIfStuck();
    } else if (worthSaving && ledger != null) {
      saveDamaged(ledger);
    } else if (wantedIndex() >= 0) {
      copy();
    } else if (toldWhatIsNeeded) {
      // The consensus log is whole, and will build the state again from its first entry.
      create(() -> {});
    }
  }

  private void create(Runnable then) {
    long salt = env.loop().random().nextLong();
    long sound = soundThrough;
    replace(() -> Ledger.create(env.disk(), settings, salt, sound), then);
  }

  private void openOwn() {
    long salt = env.loop().random().nextLong();
    Disk disk = env.disk();
    replace(
        () -> {
          if (!LogCheckpoint.exists(disk)) {
            return Ledger.create(disk, settings, salt);
          }
          LogCheckpoint own = LogCheckpoint.readOwn(disk);
          return Ledger.open(disk, settings, salt, own, own.files());
        },
        () -> triedDisk = true);
  }

  /** If the others turn out to be damaged too, no entry then has to be applied again. */
  private void saveDamaged(Ledger open) {
    busy = true;
    worthSaving = false;
    env.loop()
        .offload(
            open.checkpoint(0, 0, /* caughtUp= */ false, keepsTwice(open)),
            synced -> {
              busy = false;
              durable = synced.point();
              step();
            },
            _ -> busy = false);
  }

  private boolean keepsTwice(Ledger open) {
    return isSole && open.state().plan().level() >= SecondCopies.LEVEL;
  }

  private void copy() {
    busy = true;
    if (ledger != null) {
      mender.replaces(ledger);
    }
    closeLedger();
    mender.tryOnce(
        wantedIndex(),
        neededIndex,
        durable.index() < takenIndex,
        opened -> {
          busy = false;
          if (opened != null) {
            adopt(opened, this::copied);
          }
        });
  }

  private void copied() {
    copies++;
    goneBack = durable.index() >= neededIndex && durable.index() < takenIndex;
  }

  private void replace(Loop.Work<Ledger> work, Runnable then) {
    busy = true;
    closeLedger();
    env.loop().offload(work, opened -> adopt(opened, then), this::failed);
  }

  private void adopt(Ledger opened, Runnable then) {
    busy = false;
    ledger = opened;
    durable = opened.state().applied();
    checkpointAtMillis = env.loop().nowMillis();
    trimmedAtMillis = checkpointAtMillis;
    worthless = false;
    soundThrough = Long.MAX_VALUE;
    mender.startOver();
    then.run();
    owner.opened(opened);
    step();
  }

  private void failed(IOException cause) {
    busy = false;
    if (cause instanceof Ledger.FlawedException) {
      triedDisk = true;
      mender.ownIsFlawed(cause);
    } else if (!complained) {
      LOG.error("cannot keep the feed on disk, and will keep trying: {}", cause.toString());
      complained = true;
    }
  }

  private void closeLedger() {
    Ledger old = ledger;
    ledger = null;
    damaged = false;
    worthSaving = false;
    try {
      if (old != null) {
        old.close();
      }
    } catch (IOException e) {
      LOG.warn("cannot close the feed's files: {}", e.toString());
    }
  }

  private void answerWaiters() {
    List<Waiter> served = waiters.stream().filter(each -> each.index() <= durable.index()).toList();
    waiters.removeAll(served);
    served.forEach(each -> each.done().accept(durable));
  }

  /** A checkpoint trims, but it needs room and a new entry, and a full disk gives neither. */
  private void trimIfStuck() {
    Ledger open = ledger();
    long now = env.loop().nowMillis();
    if (open == null
        || busy
        || !owner.isShortOfRoom()
        || owner.isDisputed()
        || now - trimmedAtMillis < 2 * CHECKPOINT_MILLIS) {
      return;
    }
    busy = true;
    trimmedAtMillis = now;
    open.ages().review(owner.now(), open.ticks().start());
    Loop.Work<?> work = open.trim(owner.unneededPosition(open), owner.keepBytes(open));
    env.loop().offload(work, _ -> busy = false, this::failed);
  }

  private void checkpointIfDue() {
    Ledger open = writable();
    if (open == null || open.state().applied().equals(durable)) {
      return;
    }
    long period = open.hasUnsyncedRecords() ? CHECKPOINT_MILLIS : IDLE_CHECKPOINT_MILLIS;
    boolean due = env.loop().nowMillis() - checkpointAtMillis >= period && !owner.isDisputed();
    if (waiters.isEmpty() && !due) {
      return;
    }
    busy = true;
    checkpointAtMillis = env.loop().nowMillis();
    open.ages().review(owner.now(), open.ticks().start());
    env.loop()
        .offload(
            open.checkpoint(
                owner.unneededPosition(open),
                owner.keepBytes(open),
                owner.isReady(),
                keepsTwice(open)),
            synced -> {
              busy = false;
              complained = false;
              open.synced(synced);
              trimmedAtMillis = env.loop().nowMillis();
              durable = synced.point();
              if (resets.isEmpty()) {
                owner.durable(durable);
              }
            },
            cause -> {
              if (cause instanceof FrameSegment.DamagedException) {
                busy = false;
                mend(open, cause);
              } else {
                failed(cause);
              }
            });
  }
}

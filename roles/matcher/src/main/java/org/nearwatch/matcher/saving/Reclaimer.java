package org.nearwatch.matcher.saving;

import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.disk.Claims;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.disk.Thoroughness;
import org.nearwatch.matcher.room.DiskMeter;
import org.nearwatch.matcher.room.RoomMeter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps garbage from filling the disk, and decides when bodies are compacted.
 *
 * <p>Bodies are <i>unsettled</i> until every copy that might name them has been checkpointed, and a
 * round of compaction has followed. Till then any of them may be garbage. There are three defences,
 * each for when the one before has failed. See journal/full-disk.md.
 *
 * <ol>
 *   <li>A period of checkpoints and compaction is counted in bytes stored as well as in time.
 *   <li>When more is unsettled than is spare, the matcher is <i>behind</i>. It stops following the
 *       feed until it has settled everything.
 *   <li>If the disk is too full for that, the matcher falls back on the log, which has every body
 *       since the checkpoints. It <i>sheds</i> those bodies, and follows the feed without storing
 *       more, so it meets the unsubscribes that free space. Each checkpoint then brings its own.
 * </ol>
 *
 * <p>Where posts can be removed, a round now and then leaves no garbage at all.
 */
public final class Reclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);

  /** Up to two periods' bodies are unsettled, so this leaves as much again before it is behind. */
  private static final int PERIODS_IN_SPARE = 4;

  /** A round rests for this share of a period. The remainder is for the work, on a busy machine. */
  private static final double SPREAD = 0.75;

  /** A failing disk's round frees space only if copies have gone, which is seldom. */
  private static final long FAILING_PERIOD_MILLIS = 10_000;

  /** Longer than the retries of a refused write, so that they are tried before falling back. */
  private static final long PATIENCE_MILLIS = 1500;

  /** Whoever knows which groups this matcher is to hold. */
  public interface Claimant {
    boolean hasPlan();

    Plan plan();

    /** The bodies that must stay. */
    Claims claims();
  }

  private final Loop loop;
  private final Storage storage;
  private final DiskMeter disk;
  private final Copies copies;
  private final Claimant claimant;
  private final long periodMillis;
  private final ErasingRounds erasing;

  /** These two are counts of {@code storedBytes}. */
  private long settledBytes;

  private long compactedAtBytes;
  private long compactedAtMillis;

  private long unstuckAtMillis;

  private boolean hasNewGarbage;

  private long fallBacks;

  public Reclaimer(
      Env env,
      Storage storage,
      DiskMeter disk,
      Copies copies,
      Claimant claimant,
      long periodMillis,
      Erasure erasure) {
    loop = env.loop();
    this.storage = storage;
    this.disk = disk;
    this.copies = copies;
    this.claimant = claimant;
    this.periodMillis = periodMillis;
    erasing = new ErasingRounds(env, erasure);

    unstuckAtMillis = loop.nowMillis();
    // Each matcher compacts at its own time, so that the work never comes in a wave.
    long lead = loop.random().nextLong(periodMillis);
    compactedAtMillis = loop.nowMillis() - lead;
  }

  /** Storing this much ends a period, however little time has passed. */
  long periodBytes() {
    return Math.max(storage.bodies().fileBytes(), disk.spareBytes() / PERIODS_IN_SPARE);
  }

  /** A disk that refuses writes cannot settle anything, so its matcher goes on in memory. */
  boolean isBehind() {
    return storedBytes() - settledBytes > Math.max(0, disk.spareBytes())
        && !storage.isFailing()
        && !isShedding();
  }

  /** Asked between steps, of which a few in a replay can take the space that the ballast holds. */
  public boolean holdsFeed() {
    disk.dropBallastIfShort();
    return isBehind();
  }

  public boolean isShedding() {
    return storage.bodies().isShedding();
  }

  private long storedBytes() {
    return storage.bodies().storedBytes();
  }

  /** {@code mayCompact} is false while a checkpoint relies on bodies that nothing claims. */
  void review(boolean mayCompact) {
    disk.trimBallast();
    if (claimant.hasPlan() && claimant.plan().hasStore()) {
      erasing.review();
    }
    if (!storage.isCompacting()) {
      // Until the log has vouched for the disk, it may have to go back to an earlier release.
      if (mayCompact && claimant.hasPlan() && isCompactionDue()) {
        compact();
      }
    } else if (isShort() || isCompactionDue()) {
      storage.hurryCompaction();
    }
    if (!isStuck()) {
      unstuckAtMillis = loop.nowMillis();
    } else if (loop.nowMillis() - unstuckAtMillis >= PATIENCE_MILLIS && hasSpaceToUse()) {
      shed();
    }
  }

  private boolean isCompactionDue() {
    long waited = loop.nowMillis() - compactedAtMillis;
    if (isShedding()) {
      return hasNewGarbage || waited >= FAILING_PERIOD_MILLIS;
    }
    if (storage.isFailing()) {
      return waited >= Math.min(periodMillis, FAILING_PERIOD_MILLIS);
    }
    if (isBehind()) {
      return checkpointedBytes() == storedBytes();
    }
    return storedBytes() - compactedAtBytes >= periodBytes()
        || waited >= periodMillis
        || storage.bodies().missing().wantsRecount();
  }

  /** No copy has a claim to what was stored up to here. */
  private long checkpointedBytes() {
    return copies.aheadOfBasis().stream()
        .mapToLong(copy -> copy.storedAtBasis)
        .min()
        .orElse(storedBytes());
  }

  private void compact() {
    long settling = checkpointedBytes();
    compactedAtBytes = storedBytes();
    compactedAtMillis = loop.nowMillis();

    hasNewGarbage = false;
    boolean urgent = isShort();
    Thoroughness thoroughness = urgent ? Thoroughness.SHORT_OF_SPACE : Thoroughness.USUAL;
    boolean erases = erasing.begin();
    if (claimant.plan().hasStore()) {
      // The stock, and what a dropped copy left, could otherwise stay in memory for any time.
      storage.bodies().seal();
    }
    storage.compact(
        copies.needs(),
        isShedding() ? Claims.NONE : claimant.claims(),
        erases ? Thoroughness.ERASING : thoroughness,
        urgent ? 0 : (long) (SPREAD * (double) periodMillis),
        () -> {
          settledBytes = Math.max(settledBytes, settling);
          // A checkpoint that cannot be replaced still needs the posts that have left since.
          if (erases && storage.wasCompactionComplete() && !storage.isFailing()) {
            erasing.onComplete();
          }
        });
  }

  private boolean isShort() {
    return isBehind() || isShedding() || isStuck() || RoomMeter.isPastRoom(disk);
  }

  private boolean isStuck() {
    return storage.isFailing() && disk.spareBytes() < 0;
  }

  /** A disk that would take no checkpoint even if it held no body is another program's doing. */
  private boolean hasSpaceToUse() {
    return disk.freeBytes() + storage.bodies().diskBytes() >= storage.bodies().leastWorkingBytes();
  }

  /** While bodies are shed, a round follows each try to checkpoint, to make space for the next. */
  void compactSoon() {
    hasNewGarbage = true;
  }

  void shed() {
    if (!isShedding()) {
      LOG.warn("the disk is full, so new bodies are left to the log until there is space");
      fallBacks++;
      hasNewGarbage = true;
      storage.setShedding(true);
    }
  }

  /** Every copy has just been checkpointed with its bodies, or needed not be. */
  void onAllSaved() {
    if (isShedding()
        && !storage.isCompacting()
        && disk.freeBytes() >= storage.bodies().leastWorkingBytes()) {
      LOG.info("the disk has space for new bodies again");
      storage.setShedding(false);
    }
  }

  public void report(NodeStatus.Builder status) {
    status.figure("disk_fallbacks_total", fallBacks);
    status.figure(Signal.ERASURE_LATE, erasing.areLate() ? 1 : 0);
    if (isShedding()) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its disk is too full for the posts in its results, so the log must keep ever more feed"
              + " for it: end subscriptions, add matchers, or give it more disk");
    }
  }
}

package org.nearwatch.replica;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.FileAge;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.feed.PlanFollower;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets an operator take a forced recovery back. At each leap it keeps the node's folder as it was,
 * under second names. If a later leap passes over that one, the node's next start puts back the
 * folder of the latest history that the log still has. A kept folder stays until an operator
 * deletes it, since no node can know whether a better log disk will turn up.
 *
 * <p>A history is known by where the leap that began it landed, and the first by 0. Confined to the
 * loop. See journal/kept-folders.md.
 */
public final class KeptFolders {
  private static final Logger LOG = LoggerFactory.getLogger(KeptFolders.class);

  /** An operator who has deleted kept files sees that in the status this much later. */
  private static final long LOOK_MILLIS = 2000;

  private final HistoryDisk disk;
  private final Env env;
  private NavigableSet<Long> kept;
  private boolean looking;
  private boolean aging;
  private Losses known = Losses.NONE;

  /** Whether the removed posts in some kept folder are due to be erased. */
  private boolean overdue;

  /** The history that the folder was of at the last look. */
  private long lookedAt;

  private KeptFolders(Env plain, Predicate<String> isState) throws IOException {
    disk = new HistoryDisk(plain.disk(), isState);
    env = plain.with(disk);
    kept = disk.kept();
  }

  /**
   * Calls back once the node's files are those that suit the log's history. It waits for the plan
   * only if the folder has seen a leap.
   *
   * @param isState picks the files to keep, none of which may ever be changed in place
   */
  public static void open(
      Env plain, List<Address> logs, Predicate<String> isState, Consumer<KeptFolders> opened) {
    plain
        .loop()
        .offload(
            () -> new KeptFolders(plain, isState),
            folders -> folders.choose(logs, () -> opened.accept(folders)),
            KeptFolders::stop);
  }

  /** Call it in a cluster with a store, whose removed posts must leave the kept folders too. */
  public void ageBy(Erasure erasure) {
    if (!aging) {
      aging = true;
      ageLater(new FileAge(env.loop(), erasure), erasure.setAsideMillis());
    }
  }

  private void ageLater(FileAge running, long oldMillis) {
    env.loop().schedule(LOOK_MILLIS, () -> age(running, oldMillis));
  }

  private void age(FileAge running, long oldMillis) {
    long millis = running.takeDueMillis();
    if (millis == 0 || kept.isEmpty()) {
      overdue &= !kept.isEmpty();
      ageLater(running, oldMillis);
      return;
    }
    env.loop()
        .offload(
            () -> disk.age(millis),
            oldest -> {
              overdue = oldest >= oldMillis;
              ageLater(running, oldMillis);
            },
            cause -> {
              LOG.warn("cannot count the age of its kept files: {}", cause.toString());
              ageLater(running, oldMillis);
            });
  }

  /** Whether it keeps the folder of a recovery that was taken back. */
  public boolean hasGoneBack() {
    return kept.stream().anyMatch(known::isLost);
  }

  /** The node must reach its files through this alone. */
  public Env env() {
    return env;
  }

  /** Where the last leap that the folder has seen landed, or 0. */
  public long history() {
    return disk.history();
  }

  /**
   * Call it before the node acts on a plan.
   *
   * @param reached how far the files had come at the start. A backup's, or an earlier release's, do
   *     not name their history
   */
  public void follow(Losses losses, long reached) {
    if (better(losses).isPresent()) {
      throw new IllegalStateException(
          "the log was forced on, and has lost the plan that this node knows; start it again");
    }
    known = losses;
    disk.leapt(losses.leaptToBy(reached), losses.leaptTo());
    look();
  }

  /** Call it before the node acts on a tick, which may cross a leap before the plan does. */
  public void leapt(long to) {
    disk.leapt(0, to);
  }

  /** Blocks. Keeps files that were written after a leap, of a position that it has passed over. */
  public void keepAlso(long position, List<String> names) throws IOException {
    disk.keepAlso(position, names);
  }

  /** A node that began under a lost leap has kept nothing, and so goes back to an empty folder. */
  private Optional<Long> better(Losses losses) {
    long latest =
        kept.headSet(losses.leaptTo(), true).stream()
            .filter(each -> !losses.isLost(each))
            .reduce(0L, Math::max);
    return latest > history() || losses.isLost(history()) ? Optional.of(latest) : Optional.empty();
  }

  private void choose(List<Address> logs, Runnable done) {
    if (kept.isEmpty() && history() == 0) {
      done.run();
    } else {
      new Choice(logs, done);
    }
  }

  private final class Choice {
    private final PlanFollower plans;
    private final Runnable done;

    Choice(List<Address> logs, Runnable done) {
      this.done = done;
      plans = new PlanFollower(env, logs, this::onPlan);
    }

    private void onPlan(Plan plan) {
      plans.close();
      better(plan.losses()).ifPresentOrElse(this::goBackTo, done);
    }

    private void goBackTo(long earlier) {
      var cluster = requireNonNull(plans.cluster());
      env.loop()
          .offload(
              () -> {
                new ClusterMark(env).check(cluster);
                disk.goBackTo(earlier);
                return disk.kept();
              },
              found -> {
                LOG.warn("a recovery was taken back, so it goes on from kept-{}-*", earlier);
                kept = found;
                done.run();
              },
              KeptFolders::stop);
    }
  }

  private static void stop(IOException cause) {
    throw new UncheckedIOException("cannot read the node's folder: " + cause.getMessage(), cause);
  }

  private void look() {
    if (looking || (kept.isEmpty() && !disk.isKeepingDue() && history() == lookedAt)) {
      return;
    }
    looking = true;
    lookedAt = history();
    env.loop()
        .offload(
            () -> {
              disk.keepIfDue();
              return disk.kept();
            },
            found -> {
              kept = found;
              lookLater();
            },
            e -> {
              LOG.warn("cannot keep its files from before a forced recovery: {}", e.toString());
              lookLater();
            });
  }

  private void lookLater() {
    env.loop()
        .schedule(
            LOOK_MILLIS,
            () -> {
              looking = false;
              look();
            });
  }

  /** Kept files are no trouble until the node is short of disk. */
  public void report(NodeStatus.Builder status, boolean isShortOfDisk) {
    if (history() > 0) {
      status.figure("folders_kept", kept.size());
    }
    status.figure(Signal.SET_ASIDE_OVERDUE, overdue ? 1 : 0);
    if (isShortOfDisk && !kept.isEmpty()) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "it is short of disk, and keeps files/kept-* so that a forced recovery can be taken back:"
              + " delete those if you will not go back");
    }
  }
}

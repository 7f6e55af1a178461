package org.nearwatch.matcher.storeless;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.LoadFailure;
import org.nearwatch.matcher.disk.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a copy that is out of service back to its checkpoints, if those may still be of use: the
 * disk failed to read them, or a router refused the copy, whose checkpoints may be from before the
 * writes that a forced recovery lost, or it met a hole in the feed. It keeps trying until another
 * copy has taken its place.
 */
final class Revival {
  private static final Logger LOG = LoggerFactory.getLogger(Revival.class);

  /** A try is one read of a file, or one question to the log. */
  private static final long PERIOD_MILLIS = 1000;

  private final Env env;
  private final List<Address> logs;
  private final Storage storage;
  private final Copies copies;
  private final Runnable changed;
  private final Set<Copy> trying = new HashSet<>();

  Revival(Env env, List<Address> logs, Storage storage, Copies copies, Runnable changed) {
    this.env = env;
    this.logs = logs;
    this.storage = storage;
    this.copies = copies;
    this.changed = changed;
    env.loop().every(PERIOD_MILLIS, () -> copies.all().forEach(this::attempt));
  }

  /** The copy's route has been refused, and it has stopped. */
  void onRefused(Copy copy) {
    // A checkpoint that becomes exact only in a history which is lost would be refused again.
    if (copy.basis.stream().allMatch(each -> each.exactAt() <= copy.position)) {
      copy.setback = copy.basis.isEmpty() ? null : Copy.Setback.REFUSED;
    }
    // One that is refused where its checkpoint stands takes its turn, or it could spin.
    if (copy.position > copy.durablePosition) {
      attempt(copy);
    }
  }

  private void attempt(Copy copy) {
    if (copy.setback == null
        || trying.stream().anyMatch(other -> shareAHole(copy, other))
        || !trying.add(copy)) {
      return;
    }
    if (copy.setback == Copy.Setback.HOLE) {
      new LogCheck(copy);
      return;
    }
    GroupCheckpoint first = copy.basis.getFirst();
    Consumer<LoadFailure> failed =
        failure -> settle(copy, failure.damaged() ? null : Copy.Setback.UNREADABLE);
    if (first.isUnknown()) {
      storage.readHead(first, found -> identify(copy, found), failed);
    } else if (copy.setback == Copy.Setback.UNREADABLE) {
      storage.load(first, _ -> true, _ -> revert(copy), failed);
    } else {
      new LogCheck(copy);
    }
  }

  /** One question to the log does for both. */
  private static boolean shareAHole(Copy one, Copy other) {
    return one.setback == Copy.Setback.HOLE
        && other.setback == Copy.Setback.HOLE
        && one.position == other.position;
  }

  /** Another state of its group goes first, but is known to do only once it is live. */
  private void identify(Copy unknown, GroupCheckpoint found) {
    trying.remove(unknown);
    Copy other = copies.get(found.group());
    if (!copies.contains(unknown)) {
      return;
    }
    if (other != null && other.isLive()) {
      copies.remove(unknown);
    } else if (other == null || (other.isBroken() && !other.mayReturn())) {
      copies.identify(unknown, found);
      changed.run();
    }
  }

  private void settle(Copy copy, Copy.@Nullable Setback setback) {
    trying.remove(copy);
    copy.setback = setback;
  }

  private void revert(Copy copy) {
    trying.remove(copy);
    if (copies.contains(copy)) {
      LOG.info("the copy of group {} goes back to its checkpoint", copy.group);
      copies.revert(copy);
      changed.run();
    }
  }

  void report(NodeStatus.Builder status) {
    copies.all().stream()
        .filter(copy -> copy.setback == Copy.Setback.UNREADABLE)
        .findFirst()
        .ifPresent(
            copy ->
                status.trouble(Trouble.Harm.AT_RISK, failsToRead(copy.basis.getFirst().file())));
  }

  static String failsToRead(String file) {
    return ("its disk fails to read %s, for which the log keeps the feed:"
            + " mend the disk, or move that file away and restart it")
        .formatted(file);
  }

  /** Asks the log itself, and not a router, for the feed that the checkpoints would need. */
  private final class LogCheck implements FeedReader.Listener {
    private final Copy copy;
    private final FeedMark.@Nullable Point witness;
    private final FeedReader reader;

    LogCheck(Copy copy) {
      this.copy = copy;
      witness = copy.setback == Copy.Setback.HOLE ? null : copy.witness;
      reader =
          new FeedReader(env, logs, witness == null ? copy.position : witness.position(), this);
    }

    /** A log that has forgotten writes gives their positions out again. */
    @Override
    public void onTick(Tick tick) {
      reader.close();
      if (copy.setback == Copy.Setback.HOLE) {
        leaveHole();
      } else if (tick.startPosition() >= (witness == null ? copy.position : witness.position())
          && (witness == null || tick.checksumBefore() == witness.checksum())) {
        revert(copy);
      } else {
        settle(copy, null);
      }
    }

    /** It has been mended or trimmed, and a route will tell which. */
    private void leaveHole() {
      trying.remove(copy);
      copies.all().stream().filter(other -> shareAHole(copy, other)).forEach(Revival.this::revert);
    }

    @Override
    public void onHole() {
      reader.close();
      trying.remove(copy);
    }

    /** Trimmed, or leapt over, which says nothing of a checkpoint from an earlier position. */
    @Override
    public void onTrimmed(long oldestPosition) {
      if (copy.setback == Copy.Setback.HOLE) {
        leaveHole();
      } else if (copy.position > copy.durablePosition) {
        revert(copy);
      } else {
        settle(copy, Copy.Setback.OUTDATED);
      }
    }
  }
}

package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.LogCheckpoint.Listed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a {@link Ledger} for a node whose own is damaged or too old. It asks the other nodes for
 * their state in turn, followers first, since the leader's network is the busiest. If none has one
 * to give, it mends the disk's own checkpoint from whatever frames they have.
 */
final class LedgerMender {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerMender.class);

  /** An attempt that fails at its end has read the whole feed. */
  private static final long PAUSE_MILLIS = 1000;

  private final Env env;
  private final Settings settings;
  private final List<Address> peers;

  private final Keeper.Owner owner;

  /** The files in which damage has been seen. The disk's other old ticks are taken on trust. */
  private final Set<String> suspects = new HashSet<>();

  /** Where the disk's own ticks end, or -1. */
  private long ownEnd = -1;

  private boolean ownFlawed;
  private @Nullable String obstacle;
  private int fetches;
  private int fetchesSinceOwn;
  private int refusalsInARow;
  private long damages;

  LedgerMender(Env env, Settings settings, List<Address> peers, Keeper.Owner owner) {
    this.owner = owner;
    this.env = env;
    this.settings = settings;
    this.peers = peers;
  }

  /** A ledger is open. */
  void startOver() {
    suspects.clear();
    ownEnd = -1;
    ownFlawed = false;
    obstacle = null;
    fetches = 0;
    fetchesSinceOwn = 0;
    refusalsInARow = 0;
  }

  /** Hears of the ledger that is to be replaced. */
  void replaces(Ledger old) {
    old.ticks().holes().forEach(hole -> suspect(hole.name()));
    ownEnd = old.ticks().segments().isEmpty() ? -1 : old.ticks().end();
  }

  void suspect(String name) {
    suspects.add(name);
  }

  private List<Listed> trustedOf(List<Listed> own) {
    return own.stream().filter(file -> !suspects.contains(file.name())).toList();
  }

  void ownIsFlawed(IOException cause) {
    ownFlawed = true;
    noteDamage(cause);
  }

  private void noteDamage(IOException cause) {
    if (obstacle == null) {
      LOG.warn(
          "{}; mending it from {}",
          cause.getMessage(),
          peers.isEmpty() ? "its second copy" : "the other log nodes");
      damages++;
    }
  }

  long damages() {
    return damages;
  }

  /** Why the last attempt to open a ledger failed. */
  @Nullable String obstacle() {
    return obstacle;
  }

  /**
   * @param ownGoesBack the disk's checkpoint is from before entries that were taken. The consensus
   *     can start over only while all nodes are up, so it is used only once each has refused.
   * @param done gets null on failure
   */
  void tryOnce(
      long wantedIndex, long neededIndex, boolean ownGoesBack, Consumer<@Nullable Ledger> done) {
    Outcome outcome = new Outcome(done);
    if (peers.isEmpty()
        || (ownFlawed
            && fetchesSinceOwn >= 2 * peers.size()
            && (!ownGoesBack || refusalsInARow >= peers.size()))) {
      fetchesSinceOwn = 0;
      env.loop()
          .offload(
              () -> LogCheckpoint.readOwn(env.disk()),
              own ->
                  new Salvage(env, settings, peers, own, outcome).openOwn(trustedOf(own.files())),
              outcome::failed);
      return;
    }
    if (fetches == 0) {
      LOG.info("fetching the feed from another log node, to reach entry {}", wantedIndex);
    }
    List<Address> sources = new ArrayList<>(peers);
    Collections.rotate(sources, -fetches);
    fetchesSinceOwn++;
    var wish =
        new FeedFetch.Wish(
            wantedIndex, neededIndex, fetches++ >= peers.size(), /* asWitness= */ true);
    fetch(sources, wish, outcome);
  }

  /** What the disk's checkpoint lists, if it can be read. Blocks. */
  private List<Listed> ownFiles() {
    try {
      return LogCheckpoint.readOwn(env.disk()).files();
    } catch (Ledger.FlawedException none) {
      return List.of();
    }
  }

  /**
   * Leaves out the ticks that are kept only for readers of alerts, which the {@link Backfill} can
   * fetch while the node takes part. Those that would join the disk's own stay, if they fit.
   */
  private LogCheckpoint withoutOldTicks(LogCheckpoint described, double spareBytes) {
    List<Listed> ticks = described.filesOf(LogCheckpoint.TICKS);
    FeedState state = described.readState(settings, 0);
    if (ticks.isEmpty() || !state.plan().hasStore()) {
      return described;
    }
    long needed = owner.unneededPosition(state);
    int first = ticks.size() - 1;
    long bytes = ticks.getLast().length();
    while (first > 0
        && (ticks.get(first).start() > needed || bytes < settings.get(Setting.RETENTION_BYTES))) {
      bytes += ticks.get(--first).length();
    }
    int joint = (int) ticks.stream().filter(file -> file.start() <= ownEnd).count() - 1;
    if (joint >= 0
        && joint < first
        && ticks.subList(joint, first).stream().mapToLong(Listed::length).sum() <= spareBytes) {
      first = joint;
    }
    List<Listed> files = new ArrayList<>(described.files());
    files.removeAll(Set.copyOf(ticks.subList(0, first)));
    return new LogCheckpoint(described.version(), files, described.state());
  }

  private void fetch(List<Address> sources, FeedFetch.Wish wish, Outcome outcome) {
    double spareBytes = owner.spareBytes();
    FetchLink link = new FetchLink(env, sources.getFirst());
    long reserve = Math.min(settings.get(Setting.DISK_RESERVE_BYTES), Long.MAX_VALUE / 2);
    var _ =
        new FeedFetch(
            env,
            link,
            wish,
            described -> withoutOldTicks(described, spareBytes),
            (described, lacking) -> {
              if (env.disk().freeBytes() < lacking + reserve) {
                FormerSegments.dropReplaced(env.disk(), described);
              }
              Leftovers.makeRoom(env.disk(), described, lacking + reserve);
            },
            fetched -> {
              refusalsInARow = fetched == null && link.wasReached() ? refusalsInARow + 1 : 0;
              if (fetched == null) {
                outcome.done.accept(null);
              } else {
                openCopy(sources, fetched, outcome);
              }
            });
  }

  private void openCopy(List<Address> sources, FeedFetch.Fetched fetched, Outcome outcome) {
    record Joined(LogCheckpoint checkpoint, List<Listed> own) {}
    env.loop()
        .offload(
            () -> {
              List<Listed> own = ownFiles();
              return new Joined(OlderTicks.keptIn(fetched.checkpoint(), own, env.disk()), own);
            },
            joined ->
                new Salvage(env, settings, sources, joined.checkpoint(), outcome)
                    .openCopy(trustedOf(joined.own()), fetched),
            outcome::failed);
  }

  private final class Outcome implements Salvage.Listener {
    private final Consumer<@Nullable Ledger> done;

    Outcome(Consumer<@Nullable Ledger> done) {
      this.done = done;
    }

    @Override
    public void flawed(Ledger.FlawedException flaw) {
      if (!ownFlawed) {
        noteDamage(flaw);
      }
    }

    @Override
    public void opened(Ledger ledger) {
      done.accept(ledger);
    }

    @Override
    public void failed(IOException cause) {
      String why = String.valueOf(cause.getMessage());
      if (!why.equals(obstacle)) {
        LOG.error("cannot open the feed, and will keep trying: {}", why);
      }
      obstacle = why;
      env.loop().schedule(PAUSE_MILLIS, () -> done.accept(null));
    }
  }
}

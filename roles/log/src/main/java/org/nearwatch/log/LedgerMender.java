package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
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

  /**
   * The synced files of the ledger that a copy is to replace, unless any damage has been seen
   * since.
   */
  private List<LogCheckpoint.Listed> trusted = List.of();

  private boolean ownFlawed;
  private @Nullable String obstacle;
  private int fetches;
  private int fetchesSinceOwn;
  private int refusalsInARow;
  private long damages;

  LedgerMender(Env env, Settings settings, List<Address> peers) {
    this.env = env;
    this.settings = settings;
    this.peers = peers;
  }

  /** A ledger is open. */
  void startOver() {
    trusted = List.of();
    ownFlawed = false;
    obstacle = null;
    fetches = 0;
    fetchesSinceOwn = 0;
    refusalsInARow = 0;
  }

  void trust(List<LogCheckpoint.Listed> files) {
    trusted = files;
  }

  void ownIsFlawed(IOException cause) {
    ownFlawed = true;
    noteDamage(cause);
  }

  private void noteDamage(IOException cause) {
    trusted = List.of();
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
              own -> new Salvage(env, settings, peers, own, outcome).openOwn(),
              outcome::failed);
      return;
    }
    if (fetches == 0) {
      LOG.info("fetching the feed from another log node, to reach entry {}", wantedIndex);
    }
    List<Address> sources = new ArrayList<>(peers);
    Collections.rotate(sources, -fetches);
    fetchesSinceOwn++;
    fetch(
        sources,
        new FeedFetch.Wish(
            wantedIndex, neededIndex, fetches++ >= peers.size(), /* asWitness= */ true),
        outcome);
  }

  private void fetch(List<Address> sources, FeedFetch.Wish wish, Outcome outcome) {
    FetchLink link = new FetchLink(env, sources.getFirst());
    long reserve = Math.min(settings.get(Setting.DISK_RESERVE_BYTES), Long.MAX_VALUE / 2);
    var _ =
        new FeedFetch(
            env,
            link,
            wish,
            UnaryOperator.identity(),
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
                new Salvage(env, settings, sources, fetched.checkpoint(), outcome)
                    .openCopy(trusted, fetched.holes());
              }
            });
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

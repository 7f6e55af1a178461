package org.nearwatch.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.log.FrameSearch.Wanted;

/**
 * Reports the ledger's {@link Hole}s, and keeps asking for their frames. To mend a file closes the
 * ledger, so that is begun only once all that the file lacks can be had.
 */
final class HoleWatch {
  /** Each try has every node search a segment. */
  private static final long EVERY_MILLIS = 10_000;

  /** As often as nodes report. */
  private static final long REVIEW_MILLIS = 500;

  private final Env env;
  private final List<Address> peers;
  private final Keeper keeper;
  private final PresenceBoard board;
  private @Nullable String impasse;
  private int turn;
  private boolean asking;

  HoleWatch(Env env, List<Address> peers, Keeper keeper, PresenceBoard board) {
    this.board = board;
    this.env = env;
    this.peers = peers;
    this.keeper = keeper;
    env.loop().every(EVERY_MILLIS, this::tryNextFile);
    if (peers.isEmpty()) {
      env.loop().every(REVIEW_MILLIS, this::reviewImpasse);
    }
  }

  /** Where the last hole ends, or 0. No group can be rebuilt from before that. */
  long end() {
    return holes().stream().mapToLong(Hole::end).max().orElse(0);
  }

  private List<Hole> holes() {
    Ledger ledger = keeper.ledger();
    return ledger == null ? List.of() : ledger.ticks().holes();
  }

  /**
   * Why no write may be taken, if the one node of a log has a hole that its store has yet to pass.
   * Nothing could ever show such a write.
   */
  @Nullable String impasse() {
    return impasse;
  }

  private void reviewImpasse() {
    Ledger ledger = keeper.ledger();
    if (ledger != null) {
      review(ledger);
    }
  }

  /** To be called for each ledger that is opened, before it takes a write. */
  void review(Ledger ledger) {
    long passed = storedPosition(ledger.state().plan());
    impasse =
        ledger.ticks().holes().stream()
            .filter(hole -> peers.isEmpty() && hole.end() > passed)
            .findFirst()
            .map(
                hole ->
                    ("the log's %s. The store cannot go on without positions %d to %d, so no write"
                            + " is taken; restore a backup")
                        .formatted(describe(hole), hole.start() + 1, hole.end()))
            .orElse(null);
  }

  private long storedPosition(Plan plan) {
    long least = Long.MAX_VALUE;
    for (Shard shard : plan.shards()) {
      for (Shard.Holder holder : shard.holders()) {
        NodeStatus status = board.last(holder.store());
        ShardState copy = status == null ? null : status.shard(shard.number(), holder.since());
        least = Math.min(least, copy == null ? 0 : copy.position());
      }
    }
    return least;
  }

  private String describe(Hole hole) {
    return FrameSources.lack(hole.name(), hole.from(), !peers.isEmpty());
  }

  void report(NodeStatus.Builder status) {
    List<Hole> holes = holes();
    if (impasse != null) {
      status.trouble(Trouble.Harm.NO_WRITES, impasse);
    } else if (!holes.isEmpty()) {
      Hole first = holes.getFirst();
      status.trouble(
          Trouble.Harm.AT_RISK,
          "%s. Writes go on, but whoever needs positions %d to %d waits"
              .formatted(describe(first), first.start() + 1, first.end()));
    }
  }

  private void tryNextFile() {
    Ledger ledger = keeper.ledger();
    if (ledger == null || asking) {
      return;
    }
    List<FrameSegment> damaged =
        ledger.ticks().segments().stream().filter(each -> !each.holes().isEmpty()).toList();
    if (!damaged.isEmpty()) {
      asking = true;
      new Trial(ledger, damaged.get(Math.floorMod(turn++, damaged.size()))).askFor(0);
    }
  }

  private final class Trial {
    private final Ledger ledger;
    private final FrameSegment segment;
    private final FrameSources sources;

    Trial(Ledger ledger, FrameSegment segment) {
      this.ledger = ledger;
      this.segment = segment;
      sources = new FrameSources(env, peers, ledger.state(), /* ownFirst= */ true);
    }

    void askFor(int hole) {
      List<Hole> holes = segment.holes();
      if (hole < holes.size()) {
        askFor(hole, holes.get(hole).wanted());
        return;
      }
      end();
      keeper.readFailed(
          ledger,
          segment,
          new FrameSegment.DamagedException(segment.name(), holes.getFirst().from()));
    }

    private void askFor(int hole, Wanted wanted) {
      sources.ask(
          wanted,
          frames -> {
            if (frames.length == 0) {
              end();
            } else if (wanted.offset() + frames.length < wanted.limit()) {
              askFor(hole, wanted.past(frames));
            } else {
              askFor(hole + 1);
            }
          });
    }

    private void end() {
      sources.close();
      asking = false;
    }
  }
}

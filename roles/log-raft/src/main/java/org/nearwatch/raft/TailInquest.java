package org.nearwatch.raft;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Testimony;
import org.nearwatch.log.Consensus;
import org.nearwatch.log.FeedRehearsal;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.UncommittedTail;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out where a log that is to be forced on must end: see {@link UncommittedTail}. Each stay at
 * the gate has its own. Confined to the loop.
 */
final class TailInquest implements FeedRehearsal.Entries {
  private static final Logger LOG = LoggerFactory.getLogger(TailInquest.class);
  private static final long ASK_AGAIN_MILLIS = 500;

  private static final String NO_WITNESS =
      "its forced recovery waits for a store node, since only the store can tell whether this"
          + " folder's last writes were acknowledged: start all store nodes, with this release";

  private final Env env;
  private final PeerStore store;
  private final Consensus.Replica replica;

  /** The rehearsal's thread has it until that has ended. */
  private final List<FeedSpan> steps = new ArrayList<>();

  private LogPoint kept;
  private boolean over;
  private @Nullable String trouble;

  /** Begins with a log that has this end, and whose replica is withheld. */
  TailInquest(
      Env env, ClusterSpec cluster, PeerStore store, Consensus.Replica replica, LogPoint end) {
    this.env = env;
    this.store = store;
    this.replica = replica;
    kept = end;
    steps.add(store.holdings().checkpointed());
    env.loop()
        .offload(() -> UncommittedTail.witnesses(env.disk(), cluster), this::ask, _ -> over = true);
  }

  boolean isOver() {
    return over;
  }

  /** The last entry to keep, once it is over. */
  LogPoint kept() {
    return kept;
  }

  /** What it needs of an operator. */
  @Nullable String trouble() {
    return trouble;
  }

  private void ask(List<Address> stores) {
    if (stores.isEmpty() || store.holdings().lastWrite().equals(LogPoint.NONE)) {
      over = true;
      return;
    }
    Testimony.gather(
        env,
        stores,
        heard -> {
          if (store.without().isEmpty()) {
            over = true;
          } else if (heard.answers().isEmpty() || !heard.silent().isEmpty()) {
            String why = heard.silent().isEmpty() ? NO_WITNESS : silenceOf(heard.silent());
            if (!why.equals(trouble)) {
              LOG.error(why);
            }
            trouble = why;
            env.loop().schedule(ASK_AGAIN_MILLIS, () -> ask(stores));
          } else if (trouble != null) {
            // The others that were started with this one may know more.
            trouble = null;
            env.loop().schedule(RaftConsensus.GONE_AFTER_MILLIS, () -> ask(stores));
          } else {
            replica.rehearse(
                this, _ -> judge(heard.answers().stream().flatMap(List::stream).toList()));
          }
        });
  }

  private static String silenceOf(List<Address> stores) {
    return ("its forced recovery waits for the store nodes at %s, which cannot read their"
            + " checkpoints: mend their disks, give those copies up, or stop those nodes")
        .formatted(stores.stream().map(Address::toString).sorted().collect(joining(", ")));
  }

  private void judge(List<History> seen) {
    UncommittedTail.cut(steps, seen)
        .ifPresent(
            feed -> {
              LOG.warn(
                  "leaving out its writes after position {}: the store has seen a later leader"
                      + " begin there, so they were never acknowledged",
                  feed.end());
              kept = feed.applied();
            });
    over = true;
  }

  @Override
  public SortedMap<LogPoint, byte[]> after(LogPoint point) throws IOException {
    return store.dataAfter(point);
  }

  @Override
  public void onApplied(FeedSpan feed) {
    steps.add(feed);
  }
}

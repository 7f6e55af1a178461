package org.nearwatch.log;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.Format;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back all that an entry gives, ticks, plans and answers, until most log nodes have made the
 * same of it. So a node that has forked misleads nobody, and no reader ever has to take anything
 * back. Such a node gives up its feed as soon as a majority agrees against it.
 *
 * <p>Any majority commits an entry, even one that shares a host. Its nodes wait here for another.
 */
final class Escrow {
  private static final Logger LOG = LoggerFactory.getLogger(Escrow.class);

  private static final Format SERVICE = new Format("feed-digests", 1).raisedAt(3);

  /** As often as the other nodes repeat their digests. */
  private static final long WATCH_MILLIS = 100;

  /** The other nodes take milliseconds to settle a dispute, if they can. */
  private static final long COMPLAIN_AFTER_MILLIS = 2000;

  /** A dispute may last until an operator comes, and must not flood the output. */
  private static final long COMPLAIN_EVERY_MILLIS = 30_000;

  /**
   * More than a leader's own proposals can come to, so no answer is ever dropped. A node that is
   * catching up drops the oldest, and its readers get those ticks from the files.
   */
  private static final long MOST_HELD_BYTES = LogHeap.ESCROW_BYTES;

  /** Keeps the number of empty entries that are held to about a thousand. */
  private static final int ENTRY_OVERHEAD_BYTES = 16 << 10;

  /** It takes about half a millisecond to apply. A smaller entry is not worth the messages. */
  private static final int FORETOLD_BYTES = 64 << 10;

  private static final String FORK =
      "its feed differed from that of the other log nodes, so it serves nothing until it has"
          + " fetched theirs";
  private static final String DEADLOCK =
      "its feed differs from another log node's, and neither has a majority, so no write is"
          + " acknowledged: start the log nodes that are down, or choose one feed with `nearwatch"
          + " recover`";

  /** Whose word it takes. */
  interface Jury {
    /** Whether this node is the log's only member. */
    boolean isAlone();

    /** How many other nodes make a majority with this one; at least one. */
    int needed();

    /** The members on other hosts, if this node's host could have a majority by itself. */
    List<NodeSpec> farNodes();
  }

  private record Held(long index, long position, int bytes, Runnable release) {}

  private final Loop loop;
  private final Keeper keeper;
  private final Jury jury;
  private final Witnesses witnesses;
  private final Audit audit;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private @Nullable Ledger ledger;
  private long heldBytes;
  private long position = -1;
  private long disputedMillis;
  private long heldForFarMillis;
  private boolean mending;
  private long forks;
  private long lastForkMillis;

  /** {@code appliedElsewhere} hears how far another node has come. */
  Escrow(
      Env env, List<Address> peers, Keeper keeper, Jury jury, Consumer<LogPoint> appliedElsewhere) {
    loop = env.loop();
    this.keeper = keeper;
    this.jury = jury;
    audit = new Audit(env, peers, jury::needed);
    witnesses =
        new Witnesses(
            env,
            SERVICE,
            peers,
            jury::needed,
            point -> {
              appliedElsewhere.accept(point);
              settle();
            });
    env.loop().every(WATCH_MILLIS, this::watch);
  }

  /** How far a majority has vouched for the feed of the keeper's ledger; -1 if not at all. */
  long position() {
    return ledger != null && ledger.equals(keeper.ledger()) ? position : -1;
  }

  /** Whether another node has a different feed, and neither has a majority. */
  boolean isDisputed() {
    return witnesses.disputant() != null;
  }

  /** Whether another node has a different state, though perhaps the same feed so far. */
  boolean isInDoubt() {
    return audit.isDisputed();
  }

  /** Whether enough nodes are at work to vouch for this one soon, or one of them doubts it. */
  boolean expectsWitness() {
    return witnesses.atWork() >= (isInDoubt() ? 1 : jury.needed());
  }

  /**
   * Whether a majority has vouched for the keeper's feed as it was after this entry, and if asked,
   * for its whole state.
   */
  boolean vouchesFor(LogPoint point, boolean wholly) {
    return Objects.equals(ledger, keeper.ledger())
        && point.index() >= 0
        && point.index() <= witnesses.agreedIndex()
        && (!wholly || audit.vouchesFor(point));
  }

  /**
   * Lets the other nodes apply a committed entry beside this one. They would otherwise learn of the
   * commit from its digest, and an answer would wait for one node's work and then for another's.
   */
  void foretell(LogPoint point, int entryBytes) {
    if (entryBytes >= FORETOLD_BYTES) {
      witnesses.foretell(point);
    }
  }

  /** Takes what is to be done once the entry that was just applied has been vouched for. */
  void hold(int entryBytes, Runnable release) {
    followLedger();
    add(Objects.requireNonNull(ledger).state(), entryBytes, release);
    settle();
  }

  void report(NodeStatus.Builder status) {
    boolean deadlocked = disputedMillis >= COMPLAIN_AFTER_MILLIS;
    if (deadlocked) {
      status.trouble(Trouble.Harm.NO_WRITES, DEADLOCK);
    } else if (mending) {
      status.trouble(Trouble.Harm.AT_RISK, FORK);
    }
    List<String> far = jury.farNodes().stream().map(NodeSpec::name).toList();
    if (!far.isEmpty() && heldForFarMillis >= COMPLAIN_AFTER_MILLIS) {
      status.trouble(
          Trouble.Harm.NO_WRITES,
          "it acknowledges no write until "
              + String.join(" or ", far)
              + " has it, since all other log nodes are on its own host: start that one, or go on"
              + " without it by `nearwatch recover`");
    }
    status.figure("feed_differs", mending || deadlocked ? 1 : 0);
    status.figure("feed_forks_total", forks);
    status.figure("feed_last_fork_seconds", lastForkMillis / 1000.0);
  }

  private void add(FeedState state, int entryBytes, Runnable release) {
    int bytes = entryBytes + ENTRY_OVERHEAD_BYTES;
    held.addLast(new Held(state.applied().index(), state.position(), bytes, release));
    heldBytes += bytes;
    while (heldBytes > MOST_HELD_BYTES) {
      heldBytes -= held.removeFirst().bytes();
    }
    witnesses.testify(state.applied(), state.digest(), jury.isAlone());
    audit.note(state, jury.isAlone());
  }

  /** A state from the disk or from another node must be vouched for like any other. */
  private void followLedger() {
    if (!Objects.equals(ledger, keeper.ledger())) {
      ledger = keeper.ledger();
      held.clear();
      heldBytes = 0;
      position = -1;
      witnesses.withdraw();
      audit.withdraw();
    }
  }

  private void settle() {
    followLedger();
    if (ledger == null) {
      return;
    }
    if (held.isEmpty() && position < 0 && ledger.state().applied().index() >= 0) {
      add(ledger.state(), 0, () -> {});
    }
    long through = vouchedIndex();
    while (!held.isEmpty() && held.getFirst().index() <= through) {
      Held next = held.removeFirst();
      heldBytes -= next.bytes();
      position = next.position();
      mending = false;
      heldForFarMillis = 0;
      next.release().run();
    }
    if (witnesses.isOutvoted() || audit.isOutvoted()) {
      LOG.error("this node has forked, by entry {}: {}", ledger.state().applied().index(), FORK);
      forks++;
      lastForkMillis = loop.wallMillis();
      mending = true;
      keeper.forked(position);
      followLedger();
    }
  }

  private long vouchedIndex() {
    List<NodeSpec> far = jury.farNodes();
    long elsewhere = far.isEmpty() ? Long.MAX_VALUE : -1;
    for (NodeSpec node : far) {
      elsewhere = Math.max(elsewhere, witnesses.agreedIndex(node.address()));
    }
    return Math.min(witnesses.agreedIndex(), elsewhere);
  }

  private void watch() {
    settle();
    boolean heldForFar = !held.isEmpty() && held.getFirst().index() <= witnesses.agreedIndex();
    heldForFarMillis = heldForFar ? heldForFarMillis + WATCH_MILLIS : 0;
    disputedMillis = isDisputed() ? disputedMillis + WATCH_MILLIS : 0;
    if (disputedMillis % COMPLAIN_EVERY_MILLIS == COMPLAIN_AFTER_MILLIS) {
      LOG.error("this node is in dispute with {}: {}", witnesses.disputant(), DEADLOCK);
    }
  }
}

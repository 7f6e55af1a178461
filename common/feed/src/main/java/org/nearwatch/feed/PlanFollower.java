package org.nearwatch.feed;

import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Keeps the latest plan and the key that seals ids, from any log node. Confined to its loop. */
public final class PlanFollower {

  /** Three of a log node's confirmations. */
  private static final long SILENCE_MILLIS = 1000;

  /** Many followers can make a whole plan slow to arrive, and redialling would add to that. */
  private static final long LONGEST_PATIENCE_MILLIS = 4000;

  /** A stream of changes can wait twice as long for the plan, and still be within the 2 s. */
  private static final long MOST_LAG_MILLIS = 400;

  private static final PlanProtocol.Reply[] REPLIES = PlanProtocol.Reply.values();

  private final Env env;
  private final Loop loop;
  private final @Nullable Runnable startOver;
  private final Consumer<Plan> listener;
  private final List<Address> logs;
  private final Dissent dissent = new Dissent();
  private final Redial link;
  private final Loop.Timer watch;
  private Plan plan = Plan.EMPTY;
  private @Nullable ClusterKey cluster;
  private int checksum;
  private long confirmedAt;

  /** A log node that has not come this far lags. */
  private long expectedEnd;

  private int confirmedChecksum;
  private @Nullable FeedCheck check;
  private BooleanSupplier cutOff = () -> false;
  private Runs runs = Runs.NONE;
  private Runs confirmedRuns = Runs.NONE;
  private Consumer<History> historyListener = _ -> {};
  private boolean historyIsCurrent;
  private boolean relayed;
  private int turn;
  private long heardAtMillis;
  private long patienceMillis = SILENCE_MILLIS;

  /**
   * @param listener hears first the plan as a caught-up log node has it, {@link Plan#EMPTY}
   *     included, and then ever later ones. It may miss some in between.
   */
  public PlanFollower(Env env, List<Address> logs, Consumer<Plan> listener) {
    this(env, logs, listener, null);
  }

  /**
   * @param startOver runs when an operator has forced the log on, so that what this node has seen
   *     may be lost. The listener then hears the plan as at first. With none, the node stops if its
   *     plan was lost.
   */
  public PlanFollower(
      Env env, List<Address> logs, Consumer<Plan> listener, @Nullable Runnable startOver) {
    this.startOver = startOver;
    this.env = env;
    this.loop = env.loop();
    this.listener = listener;
    this.logs = logs;
    turn = loop.random().nextInt(logs.size());
    heardAtMillis = loop.nowMillis();
    link = new Redial(env, this::next, this::service, new Updates());
    watch = loop.every(SILENCE_MILLIS / 4, this::watch);
  }

  /** While this holds, every other try goes through a matcher's {@link PlanRelay}. */
  public void relayWhile(BooleanSupplier reachesNoLog) {
    cutOff = reachesNoLog;
  }

  /**
   * This listener alone hears the history from now on, a few times a second. Its end never falls.
   */
  public void onHistory(Consumer<History> next) {
    historyListener = next;
  }

  /** Notes where the leader says that the feed ends, to leave a log node that is late there. */
  public void committed(long position) {
    loop.schedule(MOST_LAG_MILLIS, () -> expectedEnd = position);
  }

  /** Whether the present link has told the history. A new one may lead to a rolled-back log. */
  public boolean isHistoryCurrent() {
    return historyIsCurrent;
  }

  /** The feed's checksum at the end of the last history. */
  public int historyChecksum() {
    return confirmedChecksum;
  }

  /** Whether a new leader has begun before that end. No history is told until it has passed it. */
  public boolean hasGoneBack() {
    return confirmedRuns.endOf(runs.last()) < 0 && confirmedRuns.sharedWith(runs) < confirmedAt;
  }

  /** Whether a log node has answered yet. */
  public boolean isKnown() {
    return cluster != null;
  }

  /** The latest plan heard of; {@link Plan#EMPTY} until {@link #isKnown}. */
  public Plan plan() {
    return plan;
  }

  /** The plan has every change up to this position, which trails the feed by up to 400 ms. */
  public long completeThrough() {
    return Math.max(confirmedAt, plan.position());
  }

  /** The cluster's secret for sealing ids, which never changes; null until {@link #isKnown}. */
  public byte @Nullable [] sealKey() {
    return cluster == null ? null : cluster.secret();
  }

  /** Null until {@link #isKnown}. */
  public @Nullable ClusterKey cluster() {
    return cluster;
  }

  public void close() {
    watch.cancel();
    if (check != null) {
      check.close();
    }
    link.close();
  }

  private Address next() {
    heardAtMillis = loop.nowMillis();
    List<Member> matchers = plan.withRole(Role.MATCHER);
    relayed = !relayed && !matchers.isEmpty() && cutOff.getAsBoolean();
    if (relayed) {
      return matchers.get(loop.random().nextInt(matchers.size())).node().address();
    }
    turn = (turn + 1) % logs.size();
    return logs.get(turn);
  }

  /** A log node behind a relay has no say in the version, and is sure to have that of the level. */
  private Format service() {
    return relayed ? PlanProtocol.SERVICE.at(env.level().current()) : PlanProtocol.SERVICE;
  }

  private void watch() {
    if (loop.nowMillis() - heardAtMillis >= patienceMillis) {
      // A crowd of followers can make a whole plan slow to arrive, and redialling would add to it.
      patienceMillis = Math.min(patienceMillis + SILENCE_MILLIS / 2, LONGEST_PATIENCE_MILLIS);
      link.redial();
    } else if (relayed && !cutOff.getAsBoolean()) {
      link.redial();
    }
  }

  private void readWhole(List<Losses.Gap> gaps, WireReader in) {
    byte[] key = in.bytes();
    Plan whole = Plan.read(in);
    int wholeChecksum = in.i32();
    requireSameCluster(key);
    if (startsOver(gaps)) {
      return;
    }
    if (!isKnown() || whole.version() > plan.version()) {
      cluster = new ClusterKey(key);
      advance(whole, wholeChecksum);
    }
  }

  /** The log nodes may all have been given empty folders, or another cluster's. */
  private void requireSameCluster(byte[] key) {
    if (cluster != null && !Arrays.equals(key, cluster.bytes())) {
      throw new IllegalStateException(
          "the log nodes now keep another cluster's feed than when this node started");
    }
  }

  private void readChange(List<Losses.Gap> gaps, WireReader in) {
    if (!isKnown()) {
      throw new MalformedException("a change came before the whole plan");
    }
    Tick tick = Tick.read(in);
    if (startsOver(gaps) || !agrees(in.i32())) {
      return;
    }
    try {
      advance(plan.apply(PlanChange.of(tick), tick.endPosition()), tick.checksumAfter());
    } catch (Plan.RejectedException e) {
      throw new MalformedException("a change does not extend the plan: " + e.getMessage());
    }
  }

  private void readSame(List<Losses.Gap> gaps, WireReader in) {
    requireSameCluster(in.bytes());
    long version = in.varlong();
    if (startsOver(gaps)) {
      return;
    }
    if (version < plan.version()) {
      leaveIfLate(plan.position() - 1);
    } else if (version == plan.version() && isKnown() && agrees(in.i32())) {
      long feedEnd = in.varlong();
      int feedChecksum = in.i32();
      // The end of the feed is taken only from a log node that it can be checked against.
      if (feedEnd > confirmedAt && !relayed) {
        confirmedAt = feedEnd;
        confirmedChecksum = feedChecksum;
      }
      if (feedEnd == confirmedAt) {
        historyIsCurrent = true;
        confirmedRuns = runs;
        historyListener.accept(new History(runs, gaps, feedEnd));
      }
      leaveIfLate(feedEnd);
    }
  }

  private void leaveIfLate(long itsEnd) {
    if (itsEnd < expectedEnd && !relayed) {
      link.redial();
    }
  }

  /**
   * A gateway's streams build on results, which carry no checksum. So at each new link it compares
   * the last end of the feed that it was told of, since the log may have gone back meanwhile.
   */
  private void checkFeed() {
    if (startOver != null && check == null && confirmedAt > 0) {
      check = FeedCheck.orStop(env, logs, confirmedAt, confirmedChecksum, () -> check = null);
    }
  }

  /** Deals with a leap, given the gaps of a log node's plan. */
  private boolean startsOver(List<Losses.Gap> gaps) {
    if (plan.version() == 0 || gaps.isEmpty() || gaps.getLast().before() <= plan.position()) {
      return false;
    }
    if (startOver == null) {
      if (gaps.stream().anyMatch(gap -> gap.covers(plan.position()))) {
        throw new IllegalStateException(
            "the log was forced on, and has lost the plan that this node knows; start it again");
      }
      return false;
    }
    plan = Plan.EMPTY;
    checksum = 0;
    confirmedAt = 0;
    link.redial();
    startOver.run();
    return true;
  }

  /** Leaves a log node that has another plan under this one's version. */
  private boolean agrees(int theirs) {
    if (theirs == checksum) {
      dissent.clear();
      return true;
    }
    String how =
        "plan %d has checksum %08x there, and %08x here"
            .formatted(plan.version(), theirs, checksum);
    // A relay does not say which log node it is joined to, so it has no vote.
    if (!relayed && dissent.outvotes(logs.get(turn), logs.size(), how)) {
      throw new IllegalStateException(dissent.verdict(how));
    }
    link.redial();
    return false;
  }

  private void advance(Plan next, int nextChecksum) {
    if (plan.version() == 0) {
      env.level().follow(next.level());
    } else {
      env.level().reach(next.level());
    }
    checksum = nextChecksum;
    plan = next;
    listener.accept(next);
  }

  private final class Updates implements LinkHandler {
    @Override
    public void onOpen(Link opened) {
      opened.send(new WireWriter().varint(plan.version() > 0 ? plan.version() + 1 : 0));
      historyIsCurrent = false;
      checkFeed();
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      heardAtMillis = loop.nowMillis();
      patienceMillis = SILENCE_MILLIS;
      PlanProtocol.Reply reply = in.oneOf(REPLIES);
      List<Losses.Gap> gaps = in.list(Losses.Gap::read);
      switch (reply) {
        case WHOLE -> readWhole(gaps, in);
        case CHANGE -> readChange(gaps, in);
        case SAME -> readSame(gaps, in);
        case RUNS -> runs = Runs.read(in);
      }
    }
  }
}

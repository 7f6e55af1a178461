package org.nearwatch.delivery.client;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.delivery.CopyDirectory;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.Lags;

/**
 * Finds each subscription's {@link Source} by the plan, and keeps a link to every matcher.
 *
 * <p>The plan may be older or newer than the matchers' own. A group covers the same keys all its
 * life and never reports past its retirement, so asking the wrong generation only means waiting.
 * Until a group has a copy on offer, its parents serve in its place.
 *
 * <p>It reviews only <em>restless</em> sources: those that have lately changed, or have a copy that
 * is behind or silent. So a sound cluster costs a thread the same however many groups it has.
 */
final class Directory implements Source.Attention {
  /** What each matcher is told: see {@link DeliveryProtocol#PACE}. */
  record Pace(int quietMillis, int creditBytes) {}

  /** As often as positions come. */
  static final int PASS_MILLIS = DeliveryProtocol.QUIET_MILLIS;

  /** No group has this id. Its source keeps keys whose lane the plan does not have yet. */
  private static final int NOWHERE = 0;

  /** Healthy copies lie a frame and a tick apart. One that is this far behind is late. */
  private static final int PATIENCE_PASSES = 50 / PASS_MILLIS;

  private static final int HALF_LATE_PASSES = 700 / PASS_MILLIS;
  private static final int LATE_PASSES = 2000 / PASS_MILLIS;

  /** Most pauses of a matcher are over by then, and are not worth a change of copy. */
  private static final int HURRY_PASSES = 75 / PASS_MILLIS;

  /**
   * The requests that leaving late copies may cost, at once and in each pass. That covers a few
   * matchers' watches, and keeps a cluster that is late everywhere from making itself later.
   */
  private static final int MOST_HURRIED = 20_000;

  /** So all that may be spent at once is back within 2 s. */
  private static final int HURRIED_A_PASS = 250;

  /**
   * The late copies that a pass looks at, on average: those of two or three matchers. Looking at
   * all of an overloaded cluster's in every pass took 7% of a gateway's time.
   */
  private static final int LOOKS_A_PASS = 300;

  /** Each frame is a packet and a wake-up. With more links than this they come half as often. */
  private static final int LINKS_AT_FULL_RATE = 16;

  /** With more than this, frames of positions alone come a third as often. */
  private static final int LINKS_AT_HALF_RATE = 400;

  /** A sound copy trails the feed by less: the way through a router, a step and a heartbeat. */
  private static final int CALM_REVIEWS = 3;

  /** For all links together. First results of so many bytes take a thread about 20 ms to send. */
  private static final int CREDIT_BYTES = 4 << 20;

  /** How long the log's word on the feed's end counts: the 2 s that a result may be behind. */
  private static final int REST_PROOF_MILLIS = 2000;

  /** Runs a task once the streams that are awake have had a turn. */
  final Executor afterTurns;

  final Appointments appointments = new Appointments();

  private final Env env;
  private final int seat;
  private final ClientTally tally;
  private final PostCache posts = new PostCache();
  private final Map<String, MatcherLink> links = new TreeMap<>();
  private final Int2ObjectMap<Source> sources = new Int2ObjectLinkedOpenHashMap<>();
  private final Set<Source> restless = new LinkedHashSet<>();
  private final Set<Source> reading = new LinkedHashSet<>();

  /** How far every source that is not restless had been served at the last review. */
  private long calmServed;

  private Plan plan = Plan.EMPTY;

  /** The ids of its groups, which a review looks up too often for a sorted map. */
  private IntSet planned = IntSet.of();

  private long highest;
  private long highestTick;

  /** The least position that {@link #matched()} has found so far. */
  private long matched;

  private Pace pace = new Pace(DeliveryProtocol.QUIET_MILLIS, DeliveryProtocol.LEAST_CREDIT_BYTES);

  /** How far the log has said that the feed goes. */
  private long committed;

  /** When the log was asked the latest question that it answered with the feed's end. */
  private long endAskedMillis = Long.MIN_VALUE;

  private long served;
  private Lags lags = new Lags(0, 0, 0);

  /** What {@link #highest} was at each pass. Its time stands still while the gateway does. */
  private final FeedClock passes = new FeedClock(0);

  private long expected;
  private int hurryAllowance = MOST_HURRIED;
  private int looksOwed;

  Directory(Env env, int seat, ClientTally tally, Executor afterTurns) {
    this.afterTurns = afterTurns;
    this.env = env;
    this.seat = seat;
    this.tally = tally;
  }

  /** The highest position that any copy has reported. */
  long highest() {
    return highest;
  }

  /** How far the feed is known to go, by the log or by any copy. */
  long feedEnd() {
    return Math.max(committed, highest);
  }

  /** The number of the tick that ends at {@link #highest}. */
  long highestTick() {
    return highestTick;
  }

  FeedClock passes() {
    return passes;
  }

  Pace pace() {
    return pace;
  }

  void committed(long position) {
    committed = Math.max(committed, position);
    appointments.reached(position);
  }

  void feedEnded(long position, long askedAtMillis) {
    committed(position);
    endAskedMillis = Math.max(endAskedMillis, askedAtMillis);
  }

  /** Copies stand still both when the feed rests and when they are held up. The log knows which. */
  boolean feedRestsAt(long position, long nowMillis) {
    return position >= feedEnd() && endAskedMillis > nowMillis - REST_PROOF_MILLIS;
  }

  boolean hasStore() {
    return plan.hasStore();
  }

  /** Where the plan's latest leap landed. A copy that stands before it may be in a lost history. */
  long leaptTo() {
    return plan.losses().leaptTo();
  }

  /** The position through which every group of the plan had been served at the last review. */
  long served() {
    return served;
  }

  /** Whether a group here is within the promised 2 s, but would not be if its lag were doubled. */
  boolean isHalfLate(long position) {
    return position < passes.endBefore(HALF_LATE_PASSES)
        && position >= passes.endBefore(LATE_PASSES);
  }

  /** To be called every {@link #PASS_MILLIS}. */
  void pass() {
    passes.note(highest, passes.nowMillis() + PASS_MILLIS);
    int slack = pace.quietMillis() / PASS_MILLIS - 1;
    expected = passes.endBefore(PATIENCE_PASSES + slack);
    long overdue = passes.endBefore(HURRY_PASSES + slack);
    hurryAllowance = Math.min(MOST_HURRIED, hurryAllowance + HURRIED_A_PASS);
    looksOwed = Math.max(0, looksOwed - LOOKS_A_PASS);
    if (looksOwed == 0) {
      links
          .values()
          .forEach(link -> link.offers.forEachBelow(overdue, copy -> hurry(copy, overdue)));
    }
    reading.forEach(Source::steerReads);
  }

  private void hurry(RemoteCopy copy, long overdue) {
    looksOwed++;
    if (copy.position() < overdue && copy.source.uses(copy)) {
      hurryAllowance -= copy.source.hurry(hurryAllowance);
    }
  }

  /** How many requests are on their way to matchers, or wait there for credit. */
  long queued() {
    long queued = 0;
    for (MatcherLink link : links.values()) {
      queued += link.queued();
    }
    return queued;
  }

  void stopWaiting(Runnable task) {
    links.values().forEach(link -> link.offers.stopWaiting(task));
  }

  @Override
  public void stir(Source source) {
    if (restless.add(source)) {
      source.served = Math.max(source.served, calmServed);
    }
  }

  @Override
  public void setReading(Source source, boolean has) {
    if (has) {
      reading.add(source);
    } else {
      reading.remove(source);
    }
  }

  void reached(long tick, long position) {
    if (position >= leaptTo()) {
      highestTick = Math.max(highestTick, tick);
      highest = Math.max(highest, position);
      appointments.reached(feedEnd());
    }
  }

  Source source(int group) {
    Source source = sources.get(group);
    if (source == null) {
      source = new Source(group, tally, this);
      restless.add(source);
      sources.put(group, source);
    }
    return source;
  }

  void attach(Interest interest) {
    interest.lostAt = plan.losses().lostAt(interest.key);
    home(interest).add(interest);
  }

  private Source home(Interest interest) {
    Group group = plan.answerer(interest.key);
    Source own = source(group == null ? NOWHERE : group.id());
    if (!own.hasCopies()) {
      for (Source parent : own.parents) {
        if (parent.hasCopies() && parent.covered.test(interest.key)) {
          return parent;
        }
      }
    }
    return own;
  }

  @Override
  public void offersChanged(Source source) {
    stir(source);
    source.parents.forEach(this::vacate);
    if (!source.hasCopies() && !planned.contains(source.group)) {
      vacate(source);
    }
  }

  private void vacate(Source retired) {
    retired.evict(interest -> !home(interest).equals(retired)).forEach(this::attach);
  }

  /** How many of the plan's groups cannot be read just now. */
  int groupsWithoutCopy() {
    return (int) restlessGroups().filter(source -> !source.isOnOffer()).count();
  }

  /** The groups on offer from each matcher that speaks. */
  Map<String, int[]> offers() {
    Map<String, int[]> offers = new TreeMap<>();
    links.forEach((name, link) -> offers.put(name, link.isSilent() ? new int[0] : link.groups()));
    return offers;
  }

  List<CopyDirectory.Entry> copiesOf(int group) {
    Source source = sources.get(group);
    return source == null ? List.of() : source.entries();
  }

  boolean reachesEveryGroup() {
    return restlessGroups().noneMatch(Source::isOutOfReach);
  }

  private Stream<Source> restlessGroups() {
    return restless.stream().filter(source -> planned.contains(source.group));
  }

  void follow(Plan next) {
    if (next.version() <= plan.version()) {
      return;
    }
    int firstNew = plan.nextGroupId();
    Plan former = plan;
    plan = next;
    planned = new IntOpenHashSet(plan.groups().keySet());
    relink();
    int frames = links.size() > LINKS_AT_HALF_RATE ? 3 : links.size() > LINKS_AT_FULL_RATE ? 2 : 1;
    pace =
        new Pace(frames * DeliveryProtocol.QUIET_MILLIS, CREDIT_BYTES / Math.max(1, links.size()));
    for (Group group : plan.groups().values()) {
      List<Group.Holder> holders = group.holders();
      if (!holders.isEmpty()) {
        int turn = Math.floorMod(group.id() + seat, holders.size());
        Source source = source(group.id());
        if (!source.preferred.equals(holders.get(turn).matcher())) {
          source.preferred = holders.get(turn).matcher();
          stir(source);
        }
      }
      if (group.id() >= firstNew) {
        stir(source(group.id()));
        source(group.id()).served = inherited(group, firstNew);
        succeed(group, former);
      }
    }
    for (Source source : List.copyOf(sources.values())) {
      if (!planned.contains(source.group)) {
        vacate(source);
        if (!source.hasCopies() && source.group != NOWHERE) {
          source.covered = _ -> false;
          sources.remove(source.group);
          restless.remove(source);
        }
      }
    }
  }

  /** Parents can stand in only if a plan here has told which keys each of them has. */
  private void succeed(Group group, Plan former) {
    for (int parent : group.parents()) {
      Source retired = source(parent);
      retired.heirs.add(source(group.id()));
      retired.parents.clear();
      if (former.groups().keySet().containsAll(group.parents())) {
        retired.covered = key -> Objects.equals(former.answerer(key), former.groups().get(parent));
        source(group.id()).parents.add(retired);
      }
    }
  }

  /**
   * A new group's subscriptions are as fresh as its parents left them. How far the copies of a
   * group came before the plan had it says nothing, since no watch was on them.
   */
  private long inherited(Group group, int firstNew) {
    return group.parents().stream()
        .mapToLong(
            id -> id < firstNew && sources.containsKey((int) id) ? servedOf(source(id)) : served)
        .min()
        .orElse(group.bornAt());
  }

  private long servedOf(Source source) {
    return restless.contains(source) ? source.served : Math.max(source.served, calmServed);
  }

  Lags lags() {
    return lags;
  }

  long matched() {
    matched = highest;
    restlessGroups().filter(Source::isBetweenCopies).forEach(source -> holdBack(source.served));
    for (MatcherLink link : links.values()) {
      link.offers.forEachBelow(matched, copy -> holdBack(copy.source));
    }
    return matched;
  }

  private void holdBack(Source source) {
    if (planned.contains(source.group)) {
      holdBack(Objects.requireNonNull(source.ahead()).position());
    }
  }

  private void holdBack(long position) {
    matched = Math.min(matched, position);
  }

  void review(FeedClock clock) {
    long mark = clock.endBefore(CALM_REVIEWS);
    long lowest = highest;
    for (MatcherLink link : links.values()) {
      link.review();
      boolean isWell = !link.isSilent() && link.reachesStore();
      link.offers.forEachBelow(isWell ? mark : Long.MAX_VALUE, copy -> stir(copy.source));
      lowest = link.isSilent() ? lowest : Math.min(lowest, link.offers.lowestFrom(mark));
    }
    calmServed = lowest;
    long slowestCopy = 0;
    List<Long> ages = new ArrayList<>();
    for (Source source : restless) {
      source.review(expected);
      slowestCopy = Math.max(slowestCopy, source.slowestCopyMillis(clock));
      RemoteCopy ahead = source.ahead();
      if (ahead != null && isNeeded(source)) {
        ages.add(clock.ageMillis(ahead.position()));
      }
    }
    served = restlessGroups().mapToLong(source -> source.served).reduce(calmServed, Math::min);
    restless.removeIf(source -> source.isCalm(mark));
    int middle = plan.groups().size() / 2;
    ages.sort(Comparator.reverseOrder());
    lags =
        new Lags(
            slowestCopy,
            ages.isEmpty() ? 0 : ages.getFirst(),
            ages.size() > middle ? ages.get(middle) : 0);
  }

  /** A retired group matters only while no matcher has come as far as its heirs. */
  private boolean isNeeded(Source source) {
    return planned.contains(source.group)
        || source.heirs.stream().anyMatch(heir -> !heir.hasCopies() && isNeeded(heir));
  }

  void close() {
    links.values().forEach(MatcherLink::close);
    links.clear();
  }

  private void relink() {
    for (MatcherLink link : List.copyOf(links.values())) {
      Member member = plan.members().get(link.name);
      if (member == null || !member.node().address().equals(link.address)) {
        links.remove(link.name);
        link.close();
      }
    }
    for (Member member : plan.withRole(Role.MATCHER)) {
      links.computeIfAbsent(
          member.name(), _ -> new MatcherLink(env, member.node(), this, posts, tally));
    }
  }
}

package org.nearwatch.matcher;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.copy.Forebears;
import org.nearwatch.matcher.disk.Claims;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.rebuild.Rebuilder;
import org.nearwatch.matcher.saving.Reclaimer;
import org.nearwatch.matcher.storeless.LastCopies;
import org.nearwatch.matcher.transfer.GroupFetcher;
import org.nearwatch.replica.Handover;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the copies into line with the latest plan. It keeps no record of steps under way: each
 * pass compares what is here with what should be, so it makes no difference which plans it missed,
 * or who died in the middle of what.
 *
 * <pre>
 *   here      in the plan             what happens
 *   usable    given to this matcher   it runs
 *   usable    retired, or too new     it runs, and the feed says what becomes of it
 *   usable    given to others only    it runs until one of them says that it has the group
 *   broken    not given to this one   its files stay as long, or see Forebears, and lend their bodies
 *   too large given to this matcher   it waits on the disk, and after a while is fetched too
 *   replaying given to this matcher   with a store, after a while it is fetched too
 *   nothing   given to this matcher   wait for an ancestor, else fetch, else rebuild from the feed
 * </pre>
 *
 * <p>With a store, a copy is only a cache. One that is in any doubt is dropped at once. If no
 * matcher has the group then, the planner has it rebuilt.
 */
final class Reconciler implements GroupFetcher.Listener, Handover.Listener, Reclaimer.Claimant {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  /** As often as a matcher reports, so a pass that finds something is soon known. */
  private static final long PASS_MILLIS = 500;

  /** Few, since each load holds a whole checkpoint in the heap beside the copy that it makes. */
  private static final int MAX_LOADS = 2;

  /** A spare copy on disk is loaded only if no holder has spoken for its group in this time. */
  private static final long SPARE_GRACE_MILLIS = 2000;

  private final Loop loop;
  private final String self;
  private final Storage storage;
  private final Copies copies;
  private final Matching matching;
  private final GroupFetcher fetcher;
  private final Rebuilder rebuilder;
  private final Handover handover;
  private final Forebears forebears;
  private final LastCopies lastCopies;

  private Plan plan = Plan.EMPTY;
  private boolean hasPlan;
  private long firstPlanAtMillis;
  private long nextOfferAtMillis;
  private boolean passPending;
  private int loads;

  Reconciler(
      Env env,
      List<Address> logs,
      NodeSpec self,
      Storage storage,
      Copies copies,
      Matching matching,
      LastCopies lastCopies) {
    this.loop = env.loop();
    this.self = self.name();
    this.storage = storage;
    this.copies = copies;
    this.matching = matching;
    fetcher = new GroupFetcher(env, logs, self.name(), storage, this);
    rebuilder = new Rebuilder(env, logs, self.name(), matching, this::onRebuilt);
    forebears =
        new Forebears(
            self.name(), copies, copy -> matching.isOverdue(copy) || matching.lingers(copy));
    this.lastCopies = lastCopies;
    handover = new Handover(env, self, this);
    loop.every(PASS_MILLIS, this::pass);
  }

  void onPlan(Plan latest) {
    if (hasPlan || !isOutdated(latest)) {
      long now = loop.nowMillis();
      firstPlanAtMillis = hasPlan ? firstPlanAtMillis : now;
      nextOfferAtMillis = now;
      hasPlan = true;
      plan = latest;
      storage.follow(latest.losses());
      forebears.follow(latest);
      matching.follow(latest);
      passSoon();
    }
  }

  /**
   * A plan older than one known before the restart comes from a log node that is behind, unless a
   * leap has lost the plan that was known. A copy may have crossed that leap before the plan did.
   */
  private boolean isOutdated(Plan heard) {
    return storage.checkpoints().stream()
        .anyMatch(
            each ->
                each.planPosition() > heard.position()
                    && !heard.losses().isLost(each.planPosition()));
  }

  @Override
  public boolean hasPlan() {
    return hasPlan;
  }

  @Override
  public Plan plan() {
    return plan;
  }

  GroupFetcher fetcher() {
    return fetcher;
  }

  Rebuilder rebuilder() {
    return rebuilder;
  }

  /** The least position after which a copy or a rebuild needs the feed. */
  long durablePosition() {
    return Math.min(copies.durablePosition(), rebuilder.floor());
  }

  /** Names the groups that are not live here, but of which there is state that may yet serve. */
  void reportComing(NodeStatus.Builder status) {
    SortedMap<Integer, Long> positions = rebuilder.underWay();
    for (Copy copy : copies.all()) {
      if (copy.needsFeed() && !copy.isLive()) {
        positions.merge(copy.group, copy.group < 1 ? Long.MAX_VALUE : copy.position, Math::max);
      }
    }
    List<Integer> outgrown = outgrown();
    positions.keySet().removeAll(outgrown);
    status.figure(Signal.COPIES_OUTGROWN, outgrown.size());
    status.comingGroups(
        positions.keySet().stream().mapToInt(id -> id).toArray(),
        positions.values().stream().mapToLong(position -> position).toArray());
  }

  /**
   * The store has only the subscriptions that are left, so a rebuild can fit where these do not.
   */
  private List<Integer> outgrown() {
    return plan.hasStore()
        ? plan.groups().keySet().stream().filter(matching::isOutgrown).toList()
        : List.of();
  }

  /** How many copies are out of service and no longer its own, and may have what no holder has. */
  long lending() {
    return copies.all().stream()
        .filter(copy -> copy.isBroken() && copy.group < plan.nextGroupId())
        .map(copy -> plan.groups().get(copy.group))
        .filter(group -> group == null || group.holder(self) == null)
        .count();
  }

  /** The bodies that copies and rebuilds need beyond those that checkpoints name. */
  @Override
  public Claims claims() {
    return new Claims(
        copies.aheadOfBasis().stream()
            .map(copy -> new Claims.Span(copy.durablePosition, copy.position))
            .toList(),
        rebuilder.named(),
        matching.refills().claims());
  }

  /** Asks for a pass, after the task that is running. */
  void passSoon() {
    if (!passPending) {
      passPending = true;
      loop.execute(
          () -> {
            passPending = false;
            pass();
          });
    }
  }

  private void pass() {
    if (!hasPlan) {
      return;
    }
    if (plan.hasStore()) {
      copies.all().stream().filter(this::isInDoubt).forEach(this::drop);
    }
    lastCopies.keepRemnants(plan, this::drop);
    forebears.needless().forEach(this::drop);
    List<Group> spares = new ArrayList<>();
    List<Copy> stored = new ArrayList<>();
    for (Group heir : forebears.awaitedHeirs()) {
      if (heir.holder(self) == null && copies.get(heir.id()) == null) {
        spares.add(heir);
      }
    }
    for (Copy copy : copies.all()) {
      Group group = plan.groups().get(copy.group);
      boolean known = copy.group < plan.nextGroupId();
      boolean mine = group != null && group.holder(self) != null;
      if (copy.isHalf() && known) {
        boolean alone = ancestors(copy.group, copy.position).isEmpty();
        copy.state = alone ? Copy.State.STRANDED : Copy.State.HALF;
        if (alone && group == null) {
          matching.abandon(copy, "the other parent of its merge is not here");
        }
      }

      if (copy.isBroken() && copy.basis.isEmpty() && known && !mine) {
        copies.remove(copy);
      } else if (group != null && !mine) {
        spares.add(group);
      }
      boolean waits = group != null && !mine && isInGrace();
      if (copy.state == Copy.State.STORED && !waits) {
        stored.add(copy);
      }
    }
    loadNewestFirst(stored);
    if (loop.nowMillis() >= nextOfferAtMillis) {
      nextOfferAtMillis = loop.nowMillis() + PASS_MILLIS / 2;
      handover.offer(plan, spares.stream().collect(Collectors.toMap(Group::id, Group::matchers)));
    }
    seekCopies();
  }

  /** A leap retires every group, and may give its id to another. */
  private boolean isInDoubt(Copy copy) {
    return !copy.isUsable()
        || copy.position < plan.losses().leaptTo()
        || (matching.isOverdue(copy) && !plan.groups().containsKey(copy.group));
  }

  /** A rebuild would pass through the sizes that keep an overdue copy from replaying. */
  private void seekCopies() {
    List<Integer> fetched = new ArrayList<>();
    List<Integer> rebuilt = new ArrayList<>();
    for (Group group : lacking()) {
      List<Copy> ancestors =
          group.parents().isEmpty() ? List.of() : ancestors(group.id(), group.bornAt());
      if (ancestors.stream().allMatch(this::isStuck)) {
        fetched.add(group.id());
      }
      Copy own = copies.get(group.id());
      // A rebuild would only come to the same hole.
      if ((plan.hasStore() ? group.parents().isEmpty() : ancestors.isEmpty())
          && (own == null || own.setback != Copy.Setback.HOLE)
          && !matching.rests(group.id())) {
        rebuilt.add(group.id());
      }
    }
    for (Copy copy : copies.all()) {
      Group group = plan.groups().get(copy.group);
      if (group != null && group.holder(self) != null && isStuck(copy)) {
        fetched.add(copy.group);
      }
    }
    rebuilder.keepOnly(plan, rebuilt);
    fetcher.want(plan, fetched);
  }

  /**
   * Whether a fetch may be quicker. A replay has only the routers' spare time, and may never end.
   * Without a store a fetch brings every post of every result too, which a replay has on its disk.
   */
  private boolean isStuck(Copy copy) {
    return matching.isOverdue(copy) || (plan.hasStore() && matching.lingers(copy));
  }

  private boolean isInGrace() {
    return loop.nowMillis() - firstPlanAtMillis < SPARE_GRACE_MILLIS;
  }

  /** The groups that the plan gives to this matcher, and of which it has no usable state. */
  List<Group> lacking() {
    return plan.groups().values().stream()
        .filter(group -> group.holder(self) != null && !copies.hasUsable(group.id()))
        .filter(group -> !matching.hasRetired(group.id()))
        .toList();
  }

  /**
   * The copies here that may yet turn into the group. The plan names only a group's parents, so any
   * retired copy that has not come as far as the group's birth is taken for an ancestor.
   */
  private List<Copy> ancestors(int group, long bornAt) {
    return copies.all().stream()
        .filter(
            copy ->
                copy.group < group
                    && copy.position < bornAt
                    && !copy.isBroken()
                    && !plan.groups().containsKey(copy.group))
        .toList();
  }

  /** So when all matchers start together, each group's foremost copy becomes its source. */
  private void loadNewestFirst(List<Copy> stored) {
    stored.sort(Comparator.comparingLong(copy -> -copy.position));
    for (Copy copy : stored) {
      if (loads < MAX_LOADS && matching.fits(copy)) {
        load(copy);
      }
    }
  }

  private void load(Copy copy) {
    loads++;
    copy.state = Copy.State.FORMING;
    storage.load(
        copy.basis.getFirst(),
        Engine::read,
        engine -> afterLoad(copy, () -> matching.start(copy, engine)),
        failure ->
            afterLoad(
                copy,
                () -> {
                  matching.abandon(copy, failure.words());
                  copy.setback = failure.damaged() ? null : Copy.Setback.UNREADABLE;
                }));
  }

  private void afterLoad(Copy copy, Runnable action) {
    loads--;
    if (copies.contains(copy) && !copy.isBroken()) {
      action.run();
    }
    passSoon();
  }

  @Override
  public void onFetched(Engine engine, GroupCheckpoint checkpoint) {
    Copy present = copies.get(checkpoint.group());
    boolean relieves =
        present != null && isStuck(present) && checkpoint.position() >= present.position;
    if ((copies.hasUsable(checkpoint.group()) && !relieves)
        || copies.halfFrom(checkpoint.group()) != null) {
      storage.delete(checkpoint);
      return;
    }
    LOG.debug("fetched group {} at position {}", checkpoint.group(), checkpoint.position());
    if (present != null && present.isRunning()) {
      matching.stop(present);
    }
    Copy copy = Copy.stored(checkpoint);
    copies.put(copy);
    matching.start(copy, engine);
  }

  /** The fetcher goes on looking meanwhile, and whichever of the two ends first gives the copy. */
  @Override
  public void onNoSource(Group group) {
    Rescue rescue = plan.losses().rescues().get(group.id());
    if (rescue == null) {
      rebuilder.ask(group, List.of());
    } else if (rebuilder.wants(group)) {
      lastCopies.loadSeeds(plan, group.id(), rescue, loaded -> rebuilder.ask(group, loaded));
    }
  }

  private void onRebuilt(Group group, Engine engine, long position) {
    if (!copies.hasUsable(group.id())) {
      // Until its first checkpoint, bodies are kept from the origin on, and the store's are older.
      long origin = group.rebuilt() ? 0 : rebuilder.origin(group);
      Copy copy = Copy.newborn(group.id(), position, origin, copies.get(group.id()));
      copies.put(copy);
      matching.start(copy, engine);
    }
  }

  @Override
  public boolean hasRoom() {
    return matching.hasRoom();
  }

  @Override
  public int missingParent(Group merged) {
    int low = merged.parents().getFirst();
    return copies.halfFrom(low) == null ? low : merged.parents().getLast();
  }

  @Override
  public void onSafeElsewhere(int group, long planVersion) {
    Copy copy = copies.get(group);
    if (planVersion == plan.version()) {
      forebears.onSafeElsewhere(group);
      if (copy != null) {
        drop(copy);
      }
    }
  }

  private void drop(Copy copy) {
    LOG.debug("dropping group {}", copy.group);
    matching.stop(copy);
    copies.remove(copy);
  }
}

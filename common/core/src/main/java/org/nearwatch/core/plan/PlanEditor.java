package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Plan.RejectedException;
import org.nearwatch.core.record.Records;

/** Applies one change to a copy of a plan, and holds every step to the plan's invariants. */
final class PlanEditor {
  /** They are only shown to operators, and every whole plan carries them. */
  private static final int EVENTS_KEPT = 64;

  /** A record holds its lane in two bytes. */
  private static final int MAX_LANES = 1 << 16;

  private final Plan base;
  private final long position;
  private final List<Branch> lanes;
  private final SortedMap<Integer, Group> groups;
  private final SortedMap<String, Member> members;
  private final List<Plan.Event> events;
  private final List<Shard> shards;
  private final Map<Integer, Step.SplitGroup> splits = new HashMap<>();
  private final Map<Integer, Step.MergeGroups> mergesByLow = new HashMap<>();
  private final Map<Integer, Step.GiveUp> givenUp = new HashMap<>();

  /** The groups that take the places of those that are given up or rebuilt. */
  private final Map<Integer, Branch> successors = new HashMap<>();

  private @Nullable Annex annex;
  private Split.@Nullable Since closing;
  private Losses losses;
  private int nextGroupId;
  private int copies;
  private boolean paused;
  private String planner;
  private long moves;
  private long lostHistory;
  private int level;
  private boolean oldSpellings;
  private long awakeUntilMillis;

  PlanEditor(Plan base, long position) {
    this.base = base;
    this.position = position;
    lanes = new ArrayList<>(base.lanes());
    groups = new TreeMap<>(base.groups());
    members = new TreeMap<>(base.members());
    events = new ArrayList<>(base.events());
    shards = new ArrayList<>(base.shards());
    nextGroupId = base.nextGroupId();
    copies = base.copies();
    paused = base.paused();
    planner = base.planner();
    moves = base.moves();
    lostHistory = base.lostHistory();
    losses = base.losses();
    annex = base.annex();
    level = base.level();
    oldSpellings = base.oldSpellings();
    awakeUntilMillis = base.awakeUntilMillis();
  }

  Plan apply(PlanChange change) throws RejectedException {
    require(change.base() == base.version(), "the plan has changed since");
    for (Step step : change.steps()) {
      apply(step);
    }
    if (!splits.isEmpty() || !mergesByLow.isEmpty() || !successors.isEmpty()) {
      for (int lane = 0; lane < lanes.size(); lane++) {
        lanes.set(lane, regrow(lanes.get(lane)));
        requireShallow(lanes.get(lane), 0);
      }
      regrowAnnex();
    }
    require(mergesByLow.isEmpty(), "only sibling leaves can merge");
    if (closing != null) {
      closeLanes(closing);
    }
    if (annex != null) {
      requireShallow(annex.tree(), 1);
    }
    require(
        lanes.isEmpty()
            || !shards.isEmpty()
            || members.values().stream().noneMatch(each -> each.node().role() == Role.STORE),
        "the cluster has no store, so it takes no store nodes");
    return new Plan(
        base.version() + 1,
        position,
        List.copyOf(lanes),
        annex,
        Collections.unmodifiableSortedMap(groups),
        Collections.unmodifiableSortedMap(members),
        nextGroupId,
        copies,
        paused,
        planner,
        moves,
        List.copyOf(events.subList(Math.max(0, events.size() - EVENTS_KEPT), events.size())),
        losses.after(position, base.wholeLanes(), givenUp.values(), groups),
        List.copyOf(shards),
        level,
        lostHistory,
        oldSpellings,
        awakeUntilMillis);
  }

  private void apply(Step step) throws RejectedException {
    switch (step) {
      case Step.PutMember(Member member) -> {
        Member old = members.put(member.name(), member);
        require(old == null || old.node().role() == member.node().role(), "a role cannot change");
      }
      case Step.RemoveMember(String name) -> {
        require(
            groups.values().stream().allMatch(group -> group.holder(name) == null)
                && shards.stream().allMatch(shard -> shard.holder(name) == null),
            name + " still holds copies");
        members.remove(name);
      }
      case Step.AddLane lane -> addLane(lane);
      case Step.SplitGroup split -> split(split);
      case Step.MergeGroups merge -> merge(merge);
      case Step.GiveUp loss -> giveUp(loss);
      case Step.Rebuild rebuild -> rebuild(rebuild);
      case Step.AddCopy(int id, String matcher, String reason) -> {
        Group group = group(id);
        require(group.holder(matcher) == null, matcher + " already holds group " + id);
        List<Group.Holder> holders = new ArrayList<>(group.holders());
        holders.add(holder(matcher));
        groups.put(id, group.withHolders(holders));
        note("copy group " + id + " to " + matcher, reason);
      }
      case Step.DropCopy(int id, String matcher, boolean endsMove) -> {
        Group group = group(id);
        List<Group.Holder> holders = new ArrayList<>(group.holders());
        require(holders.remove(group.holder(matcher)), matcher + " does not hold group " + id);
        require(!holders.isEmpty(), "group " + id + " would have no copy");
        groups.put(id, group.withHolders(holders));
        moves += endsMove ? 1 : 0;
      }
      case Step.FoundStore(List<List<String>> holders) -> foundStore(holders);
      case Step.AddShardCopy(int number, String store, String reason) -> {
        addShardCopy(number, store);
        note("copy shard " + number + " to " + store, reason);
      }
      case Step.DropShardCopy(int number, String store) -> {
        List<Shard.Holder> holders = new ArrayList<>(shard(number).holders());
        require(
            holders.remove(shard(number).holder(store)), store + " does not hold shard " + number);
        require(!holders.isEmpty(), "shard " + number + " would have no copy");
        shards.set(number, shard(number).withHolders(holders));
      }
      case Step.SetLostHistory(long value) -> {
        require(
            level >= Plan.LOST_HISTORY_LEVEL,
            "until the upgrade is finalized, only a restart of a gateway ends its report of a"
                + " loss");
        lostHistory = value;
      }
      case Step.ChooseShard choice -> choose(choice);
      case Step.Leapt(long from) -> losses = losses.with(new Losses.Gap(from, position));
      case Step.LeaptEarlier(long from, long to) -> losses = losses.with(new Losses.Gap(from, to));
      case Step.CloseLanes(long before) -> closing = new Split.Since(before);
      case Step.Respelled() -> oldSpellings = false;
      case Step.KeepAwake(long untilMillis) -> {
        require(level >= Records.SEARCH_LEVEL, "nothing sleeps at this format level");
        awakeUntilMillis = untilMillis;
      }
      case Step.SetPaused(boolean value) -> paused = value;
      case Step.SetCopies(int value) -> copies = value;
      case Step.SetPlanner(String name) -> planner = name;
      case Step.SetLevel(int value) -> setLevel(value);
    }
  }

  private void setLevel(int value) throws RejectedException {
    require(value >= level, "the format level cannot fall");
    if (value > level && !base.lanes().isEmpty()) {
      note("raise the format level to " + value, "an upgrade was finalized");
      oldSpellings |= OldSpellings.areLeftByRaise(level, value);
      if (!shards.isEmpty() && level < Records.SEARCH_LEVEL && value >= Records.SEARCH_LEVEL) {
        awakeUntilMillis = Plan.UNDATED;
      }
    }
    level = value;
  }

  private void foundStore(List<List<String>> holders) throws RejectedException {
    require(base.lanes().isEmpty() && shards.isEmpty(), "only the first plan can make a store");
    for (List<String> stores : holders) {
      require(!stores.isEmpty(), "a shard needs a holder");
      shards.add(new Shard(shards.size(), List.of()));
      for (String store : stores) {
        addShardCopy(shards.size() - 1, store);
      }
    }
  }

  private void addShardCopy(int number, String store) throws RejectedException {
    Member member = members.get(store);
    require(member != null && member.node().role() == Role.STORE, store + " is no store node");
    require(shard(number).holder(store) == null, store + " already holds shard " + number);
    List<Shard.Holder> holders = new ArrayList<>(shard(number).holders());
    holders.add(new Shard.Holder(store, position));
    shards.set(number, shard(number).withHolders(holders));
  }

  private void choose(Step.ChooseShard step) throws RejectedException {
    Shard shard = shard(step.shard());
    require(!shard.isSettled(losses), "shard " + shard.number() + " is settled");
    var choice = new Shard.Choice(position, step.trail(), step.settled(), step.lostWrites());
    shards.set(shard.number(), shard.withChoice(choice));
    if (step.settled()) {
      note(
          "settle shard " + shard.number(),
          "its furthest copy has seen " + step.lostWrites() + " records that the log has lost");
    }
  }

  private Shard shard(int number) throws RejectedException {
    require(number < shards.size(), "there is no shard " + number);
    return shards.get(number);
  }

  private void addLane(Step.AddLane lane) throws RejectedException {
    List<Integer> ids = lane.root().groups();
    require(ids.size() == lane.holders().size(), "each leaf needs its holders");
    require(lanes.size() < MAX_LANES, "there are too many lanes");
    for (int i = 0; i < ids.size(); i++) {
      create(ids.get(i), List.of(), lane.holders().get(i));
    }
    lanes.add(lane.root());
  }

  private void split(Step.SplitGroup split) throws RejectedException {
    Group parent = retire(split.group());
    List<Integer> children = split.into().groups();
    require(children.size() > 1, "a split needs two or more groups");
    for (int child : children) {
      create(child, List.of(parent.id()), parent.matchers());
    }
    splits.put(parent.id(), split);
    note("split group " + parent.id() + " into " + children, split.reason());
  }

  private void merge(Step.MergeGroups merge) throws RejectedException {
    Group low = retire(merge.low());
    Group high = retire(merge.high());
    require(
        Set.copyOf(low.matchers()).equals(Set.copyOf(high.matchers())),
        "groups merge only on the same matchers");
    create(merge.merged(), List.of(low.id(), high.id()), low.matchers());
    mergesByLow.put(low.id(), merge);
    note(
        "merge groups " + low.id() + " and " + high.id() + " into " + merge.merged(),
        merge.reason());
  }

  private void giveUp(Step.GiveUp loss) throws RejectedException {
    boolean empty = loss.rescue().equals(Rescue.NONE);

    List<Integer> parents = loss.rescue().prunes() ? List.of(loss.group()) : List.of();
    create(loss.fresh(), parents, retire(loss.group()).matchers());
    givenUp.put(loss.group(), loss);
    successors.put(loss.group(), new Branch.Leaf(loss.fresh()));
    note(
        "give up group "
            + loss.group()
            + (empty ? " for the empty group " : " for group ")
            + loss.fresh(),
        loss.rescue().prunes() ? "some of its posts were lost" : "it was lost");
  }

  private void rebuild(Step.Rebuild step) throws RejectedException {
    require(!shards.isEmpty(), "only a store can give a group's subscriptions");
    successors.put(retire(step.group()).id(), new Branch.Leaf(step.fresh()));
    create(step.fresh(), List.of(), step.matchers());
    groups.put(step.fresh(), group(step.fresh()).asRebuilt());
    note("rebuild group " + step.group() + " as " + step.fresh(), step.reason());
  }

  private Group retire(int id) throws RejectedException {
    Group group = group(id);
    require(group.bornAt() < position, "group " + id + " is new in this change");
    groups.remove(id);
    return group;
  }

  private void create(int id, List<Integer> parents, List<String> matchers)
      throws RejectedException {
    require(id >= nextGroupId && id < Integer.MAX_VALUE, "group id " + id + " is not new");
    require(
        !matchers.isEmpty() && Set.copyOf(matchers).size() == matchers.size(),
        "a group needs distinct holders");
    List<Group.Holder> holders = new ArrayList<>();
    for (String matcher : matchers) {
      holders.add(holder(matcher));
    }
    groups.put(id, new Group(id, position, parents, List.copyOf(holders)));
    nextGroupId = id + 1;
  }

  private Branch regrow(Branch branch) {
    if (!(branch instanceof Branch.Fork(Split split, Branch low, Branch high))) {
      int id = ((Branch.Leaf) branch).group();
      Step.SplitGroup step = splits.get(id);
      return step == null ? successors.getOrDefault(id, branch) : regrow(step.into());
    }
    if (low instanceof Branch.Leaf(int lowId) && high instanceof Branch.Leaf(int highId)) {
      Step.MergeGroups step = mergesByLow.get(lowId);
      if (step != null && step.high() == highId) {
        mergesByLow.remove(lowId);
        return new Branch.Leaf(step.merged());
      }
    }
    return new Branch.Fork(split, regrow(low), regrow(high));
  }

  private void regrowAnnex() {
    if (annex == null) {
      return;
    }
    Set<Integer> annexed = Set.copyOf(annex.tree().groups());
    Map<Integer, Branch> heirs = new HashMap<>(successors);
    splits.forEach((id, split) -> heirs.put(id, split.into()));
    for (Step.MergeGroups merge : List.copyOf(mergesByLow.values())) {
      if (annexed.contains(merge.low()) && annexed.contains(merge.high())) {
        mergesByLow.remove(merge.low());
        heirs.put(merge.low(), new Branch.Leaf(merge.merged()));
        heirs.put(merge.high(), new Branch.Leaf(merge.merged()));
      }
    }
    annex = annex.replacing(heirs);
  }

  private void closeLanes(Split.Since split) throws RejectedException {
    require(lanes.size() > 1, "there is no lane to close");
    require(
        split.position() <= position && (annex == null || split.position() > annex.before()),
        "lanes close at a position between their last closing and now");
    annex = Annex.extend(annex, lanes, split);
    for (int lane = 1; lane < lanes.size(); lane++) {
      lanes.set(lane, Annex.side(lanes.get(lane), split, true));
    }
    require(Plan.areLeaves(groups.keySet(), lanes, annex), "a lane is not split where it closes");
  }

  private static void requireShallow(Branch tree, int above) throws RejectedException {
    require(
        above + tree.depth(_ -> true, split -> !(split instanceof Split.Overflow))
                <= Branch.MAX_DEPTH
            && above + tree.depth(_ -> true, _ -> true) <= Branch.MAX_LEVELS,
        "the plan would be too deep");
  }

  private Group group(int id) throws RejectedException {
    Group group = groups.get(id);
    if (group == null) {
      throw new RejectedException("there is no group " + id);
    }
    return group;
  }

  private Group.Holder holder(String matcher) throws RejectedException {
    Member member = members.get(matcher);
    require(member != null && member.node().role() == Role.MATCHER, matcher + " is no matcher");
    return new Group.Holder(matcher, position);
  }

  private void note(String action, String reason) {
    events.add(new Plan.Event(position, action, reason));
  }

  private static void require(boolean rule, String otherwise) throws RejectedException {
    if (!rule) {
      throw new RejectedException(otherwise);
    }
  }
}

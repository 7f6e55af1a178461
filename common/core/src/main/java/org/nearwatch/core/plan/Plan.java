package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The groups, who holds them, and the members of the cluster. Immutable.
 *
 * @param version how many changes made it
 * @param position that of the last change
 * @param lanes the tree of each lane; lane 0 takes all but surges
 * @param annex the tree of past surges; null until the lanes are first closed
 * @param copies how many copies each group should have
 * @param moves how many migrations have finished
 * @param events the latest splits, merges and moves, oldest first
 * @param losses what operators have given up
 * @param shards those of the store, by number; none in a cluster that has no store
 * @param level the {@link FormatLevel} that every node writes
 * @param lostHistory a position that a client has proved the log to have lost, until an operator
 *     has seen to that; otherwise 0
 * @param oldSpellings whether live writes may lack spellings that they would get at this level
 * @param awakeUntilMillis the time of day before which no subscription sleeps, or {@link #UNDATED}
 */
public record Plan(
    long version,
    long position,
    List<Branch> lanes,
    @Nullable Annex annex,
    SortedMap<Integer, Group> groups,
    SortedMap<String, Member> members,
    int nextGroupId,
    int copies,
    boolean paused,
    String planner,
    long moves,
    List<Event> events,
    Losses losses,
    List<Shard> shards,
    int level,
    long lostHistory,
    boolean oldSpellings,
    long awakeUntilMillis) {
  /** An upgrade has brought sleep, and a matcher has yet to say when that may begin. */
  public static final long UNDATED = Long.MAX_VALUE;

  /** The first format level that has {@link #lostHistory}. */
  public static final int LOST_HISTORY_LEVEL = 2;

  // The bits of one byte. A plan that has no losses, annex or store does not write them.
  private static final int PAUSED = 1;
  private static final int HAS_LOSSES = 2;
  private static final int HAS_ANNEX = 4;
  private static final int HAS_RESCUES = 8;
  private static final int HAS_STORE = 16;
  private static final int HAS_REBUILT = 32;
  private static final int HAS_LEVEL = 64;
  private static final int OLD_SPELLINGS = 128;

  /** Before the first change: no lanes, so no subscription can be admitted. */
  public static final Plan EMPTY =
      new Plan(
          0,
          0,
          List.of(),
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          1,
          1,
          false,
          "",
          0,
          List.of(),
          Losses.NONE);

  /** A plan with no annex and no store, at the first level. */
  public Plan(
      long version,
      long position,
      List<Branch> lanes,
      SortedMap<Integer, Group> groups,
      SortedMap<String, Member> members,
      int nextGroupId,
      int copies,
      boolean paused,
      String planner,
      long moves,
      List<Event> events,
      Losses losses) {
    this(
        version,
        position,
        lanes,
        null,
        groups,
        members,
        nextGroupId,
        copies,
        paused,
        planner,
        moves,
        events,
        losses,
        List.of(),
        FormatLevel.FIRST,
        0,
        false,
        0);
  }

  /** What was done at a position, and why. */
  public record Event(long position, String action, String reason) {}

  /** A change does not extend the plan to which it was applied. */
  public static final class RejectedException extends Exception {
    RejectedException(String message) {
      super(message);
    }
  }

  /** The group of a subscription, or null if this plan is too old to have its lane. */
  public @Nullable Group locate(SubscriptionKey key) {
    if (key.lane() >= lanes.size()) {
      return null;
    }
    Branch tree = annex != null && annex.has(key) ? annex.tree() : lanes.get(key.lane());
    return groups.get(tree.locate(key));
  }

  /**
   * The group that answers for an id, or null if this plan is too old. A lane may have been lost
   * together with the subscribe, and any group can then say that it has no such subscription.
   */
  public @Nullable Group answerer(SubscriptionKey key) {
    Group group = locate(key);
    return group == null && !groups.isEmpty() && losses.isLost(key.position())
        ? groups.firstEntry().getValue()
        : group;
  }

  /** For each lane, one tree that places all its keys, those in the annex too. */
  List<Branch> wholeLanes() {
    return IntStream.range(0, lanes.size())
        .mapToObj(i -> i == 0 || annex == null ? lanes.get(i) : annex.with(lanes.get(i)))
        .toList();
  }

  /** Whether the groups are the trees' leaves, and only those in the annex stand at several. */
  static boolean areLeaves(Set<Integer> groups, List<Branch> lanes, @Nullable Annex annex) {
    List<Integer> leaves = new ArrayList<>();
    lanes.forEach(lane -> lane.forEachGroup(leaves::add));
    if (annex != null) {
      leaves.addAll(Set.copyOf(annex.tree().groups()));
    }
    return leaves.size() == groups.size() && groups.equals(Set.copyOf(leaves));
  }

  /**
   * A position at which the group's keys had no subscription, so that the feed after it is enough
   * to rebuild the group.
   */
  public long origin(Group group) {
    return losses
        .emptyAt()
        .getOrDefault(group.id(), group.parents().isEmpty() ? group.bornAt() : 0);
  }

  /** A cluster has a store from its first plan on, or never. */
  public boolean hasStore() {
    return !shards.isEmpty();
  }

  /** Whether the first plan has been made without a store, so that no store node can join. */
  public boolean barsStores() {
    return !lanes.isEmpty() && !hasStore();
  }

  public List<Member> withRole(Role role) {
    return members.values().stream().filter(member -> member.node().role() == role).toList();
  }

  public List<NodeSpec> nodes() {
    return nodes(members.keySet());
  }

  public List<NodeSpec> nodes(Role role) {
    return withRole(role).stream().map(Member::node).toList();
  }

  /** The nodes of the members with these names. */
  public List<NodeSpec> nodes(Collection<String> names) {
    return names.stream().map(name -> Objects.requireNonNull(members.get(name)).node()).toList();
  }

  /** The plan after a change that stands at {@code at} in the feed. */
  public Plan apply(PlanChange change, long at) throws RejectedException {
    return new PlanEditor(this, at).apply(change);
  }

  public void write(WireWriter out) {
    out.varint(version).varint(position).list(lanes, Branch::write);
    out.list(groups.values(), Group::write).list(members.values(), Member::write);
    boolean hasLosses = !losses.equals(Losses.NONE);
    int flags =
        (paused ? PAUSED : 0) | (hasLosses ? HAS_LOSSES : 0) | (annex != null ? HAS_ANNEX : 0);
    flags |= losses.hasRescues() ? HAS_RESCUES : 0;
    flags |= hasStore() ? HAS_STORE : 0;
    List<Group> rebuilt = groups.values().stream().filter(Group::rebuilt).toList();
    flags |= rebuilt.isEmpty() ? 0 : HAS_REBUILT;
    flags |= level > FormatLevel.FIRST ? HAS_LEVEL : 0;
    flags |= oldSpellings ? OLD_SPELLINGS : 0;
    out.varint(nextGroupId).varint(copies).u8(flags);
    if (level > FormatLevel.FIRST) {
      out.varint(level);
    }
    if (level >= LOST_HISTORY_LEVEL) {
      out.varint(lostHistory);
    }
    if (level >= Records.SEARCH_LEVEL) {
      out.i64(awakeUntilMillis);
    }
    out.string(planner).varint(moves);
    out.list(
        events,
        (event, _) -> out.varint(event.position()).string(event.action()).string(event.reason()));
    if (hasLosses) {
      losses.write(out);
    }
    if (annex != null) {
      annex.tree().write(out.varint(annex.before()));
    }
    if (hasStore()) {
      out.list(shards, Shard::write);
    }
    if (!rebuilt.isEmpty()) {
      out.list(rebuilt, (group, _) -> out.varint(group.id()));
    }
  }

  public static Plan read(WireReader in) {
    long version = in.varlong();
    long position = in.varlong();
    List<Branch> lanes = in.list(Branch::read);
    SortedMap<Integer, Group> groups = new TreeMap<>();
    in.list(Group::read).forEach(group -> groups.put(group.id(), group));
    SortedMap<String, Member> members = new TreeMap<>();
    in.list(Member::read).forEach(member -> members.put(member.name(), member));
    int nextGroupId = in.varint();
    int copies = in.varint();
    int flags = in.u8();
    int level = (flags & HAS_LEVEL) == 0 ? FormatLevel.FIRST : in.varint();
    long lostHistory = level >= LOST_HISTORY_LEVEL ? in.varlong() : 0;
    long awakeUntilMillis = level >= Records.SEARCH_LEVEL ? in.i64() : 0;
    String planner = in.string();
    long moves = in.varlong();
    List<Event> events = in.list(_ -> new Event(in.varlong(), in.string(), in.string()));
    Losses losses =
        (flags & HAS_LOSSES) == 0 ? Losses.NONE : Losses.read(in, (flags & HAS_RESCUES) != 0);
    Annex annex = (flags & HAS_ANNEX) == 0 ? null : new Annex(in.varlong(), Branch.read(in));
    List<Shard> shards = new ArrayList<>();
    for (int left = (flags & HAS_STORE) == 0 ? 0 : in.count(1); left > 0; left--) {
      shards.add(Shard.read(shards.size(), in));
    }
    for (int left = (flags & HAS_REBUILT) == 0 ? 0 : in.count(1); left > 0; left--) {
      groups.computeIfPresent(in.varint(), (_, group) -> group.asRebuilt());
    }
    if (!areLeaves(groups.keySet(), lanes, annex)
        || nextGroupId <= (groups.isEmpty() ? 0 : groups.lastKey())) {
      throw new MalformedException("a plan's groups are not the leaves of its lanes");
    }
    return new Plan(
        version,
        position,
        lanes,
        annex,
        Collections.unmodifiableSortedMap(groups),
        Collections.unmodifiableSortedMap(members),
        nextGroupId,
        copies,
        (flags & PAUSED) != 0,
        planner,
        moves,
        events,
        losses,
        List.copyOf(shards),
        level,
        lostHistory,
        (flags & OLD_SPELLINGS) != 0,
        awakeUntilMillis);
  }
}

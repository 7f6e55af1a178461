package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What operators have given up. A loss is kept for good, since its ids never expire. It has its own
 * copy of the splits that led to its groups, so no later split or merge changes what it covers.
 *
 * @param areas oldest first
 * @param gaps the runs of positions that went with lost log nodes, oldest first
 * @param emptyAt the {@link Plan#origin origin} of each group that took a lost one's place, or
 *     descends only from such
 * @param rescues of the groups that were made with remnants, for as long as they are in the plan
 */
public record Losses(
    List<Area> areas,
    List<Gap> gaps,
    SortedMap<Integer, Long> emptyAt,
    SortedMap<Integer, Rescue> rescues) {
  public static final Losses NONE =
      new Losses(List.of(), List.of(), Collections.emptySortedMap(), Collections.emptySortedMap());

  private static final Branch KEPT = new Branch.Leaf(1);
  private static final Branch LOST = new Branch.Leaf(2);

  /**
   * The part of one lane that was given up at a position. Its leaves say only kept or lost.
   *
   * @param through the subscriptions after this position were rescued
   */
  public record Area(long position, int lane, Branch tree, long through) {
    private boolean hasRescued() {
      return through != position - 1;
    }

    boolean covers(SubscriptionKey key) {
      return key.lane() == lane
          && key.position() <= through
          && LOST.equals(new Branch.Leaf(tree.locate(key)));
    }
  }

  /** No record between these two positions is in the feed, though some may have been. */
  public record Gap(long after, long before) {
    public boolean covers(long position) {
      return position > after && position < before;
    }

    public void write(WireWriter out) {
      out.varint(after).varint(before);
    }

    public static Gap read(WireReader in) {
      return new Gap(in.varlong(), in.varlong());
    }
  }

  /**
   * The position at which a subscription was given up, or 0 if it never was. Only its group knows
   * whether a {@link Rescue} has kept it all the same, or has ended it for a body that it names.
   */
  public long lostAt(SubscriptionKey key) {
    for (Gap gap : gaps) {
      if (gap.covers(key.position())) {
        return gap.before();
      }
    }
    for (Area area : areas) {
      if (area.covers(key)) {
        return area.position();
      }
    }
    return 0;
  }

  /** Whether a subscription was given up after a position, for the first time or once more. */
  public boolean isLostAfter(SubscriptionKey key, long position) {
    return lostAt(key) > position
        || areas.stream().anyMatch(area -> area.position() > position && area.covers(key));
  }

  /** Whether a restore or a forced recovery has lost the history that had this position. */
  public boolean isLost(long position) {
    return lastKept(position) != position;
  }

  /**
   * Where the latest leap landed, or 0. Whoever stood before it may have seen what is now lost,
   * even if its own position was kept.
   */
  public long leaptTo() {
    return gaps.isEmpty() ? 0 : gaps.getLast().before();
  }

  /** The same, of the leaps up to a position. */
  public long leaptToBy(long position) {
    return gaps.stream().mapToLong(Gap::before).filter(to -> to <= position).max().orElse(0);
  }

  /** The last position that this feed has in common with a history that reached the given one. */
  public long lastKept(long position) {
    for (Gap gap : gaps) {
      if (gap.covers(position)) {
        return gap.after();
      }
    }
    return position;
  }

  Losses with(Gap gap) {
    Stream<Gap> all = Stream.concat(gaps.stream(), Stream.of(gap));
    return new Losses(
        areas, all.sorted(Comparator.comparingLong(Gap::after)).toList(), emptyAt, rescues);
  }

  /**
   * The losses after a change of plan.
   *
   * @param lanes the trees before the change
   * @param givenUp the steps of the change that give groups up
   * @param groups the groups after the change
   */
  Losses after(
      long position,
      List<Branch> lanes,
      Collection<Step.GiveUp> givenUp,
      Map<Integer, Group> groups) {
    if (areas.isEmpty() && givenUp.isEmpty()) {
      return this;
    }
    List<Area> all = new ArrayList<>(areas);
    SortedMap<Integer, Long> empty = new TreeMap<>(emptyAt);
    SortedMap<Integer, Rescue> seeded = new TreeMap<>(rescues);
    SortedMap<Long, Set<Integer>> byLastLost = new TreeMap<>();
    for (Step.GiveUp step : givenUp) {
      Rescue rescue = step.rescue();
      byLastLost
          .computeIfAbsent(Math.min(rescue.after(), position - 1), _ -> new HashSet<>())
          .add(step.group());
      empty.put(step.fresh(), rescue.isFeedAlone() ? Math.min(rescue.after(), position) : 0);
      if (!rescue.remnants().isEmpty()) {
        seeded.put(step.fresh(), rescue);
      }
    }
    byLastLost.forEach(
        (through, lost) -> {
          for (int lane = 0; lane < lanes.size(); lane++) {
            Branch tree = outline(lanes.get(lane), lost);
            if (!tree.equals(KEPT)) {
              all.add(new Area(position, lane, tree, through));
            }
          }
        });
    for (Group group : groups.values()) {
      List<Integer> parents = group.parents();
      if (!parents.isEmpty() && emptyAt.keySet().containsAll(parents)) {
        empty.putIfAbsent(
            group.id(),
            parents.stream().mapToLong(id -> emptyAt.getOrDefault(id, 0L)).min().orElseThrow());
      }
    }
    empty.keySet().retainAll(groups.keySet());
    seeded.keySet().retainAll(groups.keySet());
    return new Losses(
        List.copyOf(all),
        gaps,
        Collections.unmodifiableSortedMap(empty),
        Collections.unmodifiableSortedMap(seeded));
  }

  /** The smallest tree that tells some groups from the rest. */
  private static Branch outline(Branch branch, Set<Integer> lost) {
    return switch (branch) {
      case Branch.Leaf(int group) -> lost.contains(group) ? LOST : KEPT;
      case Branch.Fork fork -> {
        Branch low = outline(fork.low(), lost);
        Branch high = outline(fork.high(), lost);
        yield low instanceof Branch.Leaf && low.equals(high)
            ? low
            : new Branch.Fork(fork.split(), low, high);
      }
    };
  }

  /** Losses that have none are written as in earlier releases. */
  boolean hasRescues() {
    return !rescues.isEmpty() || areas.stream().anyMatch(Area::hasRescued);
  }

  void write(WireWriter out) {
    out.list(areas, (area, _) -> area.tree().write(out.varint(area.position()).u16(area.lane())));
    out.list(gaps, Gap::write);
    out.list(emptyAt.entrySet(), (each, _) -> out.varint(each.getKey()).varint(each.getValue()));
    if (hasRescues()) {
      areas.forEach(area -> out.varint(area.through()));
      out.list(rescues.entrySet(), (each, _) -> each.getValue().write(out.varint(each.getKey())));
    }
  }

  static Losses read(WireReader in, boolean hasRescues) {
    List<Area> areas = new ArrayList<>(in.list(Losses::readArea));
    List<Gap> gaps = in.list(Gap::read);
    SortedMap<Integer, Long> emptyAt = new TreeMap<>();
    for (int left = in.count(2); left > 0; left--) {
      emptyAt.put(in.varint(), in.varlong());
    }
    SortedMap<Integer, Rescue> rescues = new TreeMap<>();
    if (hasRescues) {
      areas.replaceAll(area -> new Area(area.position(), area.lane(), area.tree(), in.varlong()));
      for (int left = in.count(3); left > 0; left--) {
        rescues.put(in.varint(), Rescue.read(in));
      }
    }
    return new Losses(
        List.copyOf(areas),
        gaps,
        Collections.unmodifiableSortedMap(emptyAt),
        Collections.unmodifiableSortedMap(rescues));
  }

  private static Area readArea(WireReader in) {
    long position = in.varlong();
    return new Area(position, in.u16(), Branch.read(in), position - 1);
  }
}

package org.nearwatch.changes.gateway;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.delivery.CopyDirectory;

/**
 * Says where groups stand and whom to ask, by the {@link CopyDirectory}. It has a link of its own
 * to each matcher, so that pages hold up no watch, and counts only the copies that it can reach on
 * those.
 */
final class Matchers {
  /** As long as a matcher may be silent: one that speaks but stands still is of no more use. */
  private static final long STALL_MILLIS = QuestionLink.SILENCE_MILLIS;

  private record Copy(QuestionLink link, long mark, long position) {}

  /** Where a group stands, and when it last moved or had no group ahead of it. */
  private record Pace(long position, long soundAtMillis) {}

  private final Env env;
  private final Map<Address, QuestionLink> links = new LinkedHashMap<>();
  private final Int2ObjectMap<Pace> paces = new Int2ObjectOpenHashMap<>();
  private CopyDirectory directory = _ -> List.of();

  Matchers(Env env) {
    this.env = env;
  }

  void findCopiesIn(CopyDirectory shared) {
    directory = shared;
  }

  /** Keeps links to these, and to no others. */
  void use(List<Address> addresses) {
    List<QuestionLink> unwanted = new ArrayList<>(links.values());
    Map<Address, QuestionLink> old = Map.copyOf(links);
    links.clear();
    for (Address address : addresses) {
      links.computeIfAbsent(
          address,
          _ -> old.containsKey(address) ? old.get(address) : new QuestionLink(env, address));
    }
    unwanted.removeAll(new HashSet<>(links.values()));
    unwanted.forEach(QuestionLink::close);
  }

  /** Has the matchers hold the aims, and notes which of the plan's groups stand still. */
  void review(Set<Integer> groups, Set<Long> aims) {
    List.copyOf(links.values()).forEach(link -> link.review(aims));
    long highest = groups.stream().mapToLong(this::position).max().orElse(-1);
    paces.keySet().retainAll(groups);
    for (int group : groups) {
      long position = position(group);
      Pace last = paces.get(group);
      if (last == null || position != last.position || position == highest) {
        paces.put(group, new Pace(position, env.loop().nowMillis()));
      }
    }
  }

  /** Whether a copy of the group is on offer, and does not stand still behind other groups. */
  boolean isLive(int group) {
    Pace pace = paces.get(group);
    return !copiesOf(group).isEmpty()
        && (pace == null || env.loop().nowMillis() - pace.soundAtMillis < STALL_MILLIS);
  }

  /** How far the group's best copy has come, or -1 if none is on offer. */
  long position(int group) {
    return best(group, Copy::position);
  }

  /**
   * The latest mark that each of the groups has come to, but for those that are not live; or -1.
   */
  long commonMark(Set<Integer> groups) {
    return groups.stream()
        .filter(this::isLive)
        .mapToLong(group -> best(group, Copy::mark))
        .min()
        .orElse(-1);
  }

  private long best(int group, ToLongFunction<Copy> by) {
    long best = -1;
    for (Copy copy : copiesOf(group)) {
      best = Math.max(best, by.applyAsLong(copy));
    }
    return best;
  }

  /** The least busy matcher that may know the lap's group as of a position, if there is one. */
  @Nullable QuestionLink choose(Lap lap, long at) {
    QuestionLink best = null;
    for (Copy copy : copiesOf(lap.group)) {
      if (copy.position >= at
          && !lap.refusers.contains(copy.link)
          && (best == null || reluctance(lap, copy.link) < reluctance(lap, best))) {
        best = copy.link;
      }
    }
    return best;
  }

  private static int reluctance(Lap lap, QuestionLink link) {
    return link.equals(lap.withholder) ? Integer.MAX_VALUE : link.openQuestions();
  }

  private List<Copy> copiesOf(int group) {
    List<Copy> copies = new ArrayList<>(2);
    for (CopyDirectory.Entry entry : directory.copiesOf(group)) {
      QuestionLink link = links.get(entry.matcher());
      if (link != null && link.isServed()) {
        long mark = link.markOf(entry.position());
        copies.add(new Copy(link, mark, Math.max(mark, entry.position())));
      }
    }
    return copies;
  }
}

package org.nearwatch.raft;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.LogPoint;

/**
 * The forced recoveries that a log has been through. Each begins a child of the log that it was
 * made from. Terms and indexes compare only within one descent, since two children of one log know
 * nothing of each other. See journal/log-recover-command.md.
 *
 * @param recoveries oldest first
 */
record Descent(List<Recovery> recoveries) {
  /** Of a log that was never forced on, or only by a release that kept no record of it. */
  static final Descent FIRST = new Descent(List.of());

  /**
   * @param kept the last entry that the child has of its parent
   * @param term the child's first, which is drawn at random and so names it
   */
  record Recovery(LogPoint kept, long term) {}

  Descent then(Recovery next) {
    return new Descent(Stream.concat(recoveries.stream(), Stream.of(next)).toList());
  }

  /** Whether this is that descent, or comes of it. */
  boolean startsWith(Descent other) {
    return common(other) == other.recoveries.size();
  }

  /** The last entry that logs of both descents can have, if the other's ends at {@code end}. */
  LogPoint sharedWith(Descent other, LogPoint end) {
    int common = common(other);
    return Stream.of(this, other)
        .flatMap(each -> each.recoveries.stream().skip(common))
        .map(Recovery::kept)
        .min(LogPoint::compareTo)
        .orElse(end);
  }

  /** Those of these answers that are of this descent. */
  Map<String, Answer> among(Map<String, Answer> answers) {
    Map<String, Answer> kin = new TreeMap<>(answers);
    kin.values().removeIf(answer -> !answer.isOf(this));
    return kin;
  }

  private int common(Descent other) {
    int count = 0;
    while (count < Math.min(recoveries.size(), other.recoveries.size())
        && recoveries.get(count).equals(other.recoveries.get(count))) {
      count++;
    }
    return count;
  }

  /**
   * The descent that may go on, as one node sees it. A child ends its parent, since an operator has
   * said so. Nothing puts two children in order, so the one with a majority of the log nodes goes
   * on, or else the one that alone has a leader.
   *
   * @param own counts as a member's if it is {@link Answer#ordered}
   * @param nodes how many log nodes the cluster has
   * @return null if an operator must choose
   */
  static @Nullable Descent prevailing(Answer own, Collection<Answer> others, int nodes) {
    List<Answer> claims =
        Stream.concat(
                Stream.of(own).filter(each -> each.ordered() || each.standing().isMember()),
                others.stream().filter(each -> each.standing().isMember()))
            .toList();
    List<Descent> all = claims.stream().map(each -> each.standing().descent()).toList();
    List<Descent> youngest =
        all.stream()
            .distinct()
            .filter(one -> all.stream().noneMatch(it -> !it.equals(one) && it.startsWith(one)))
            .toList();
    if (youngest.isEmpty()) {
      return own.standing().descent();
    }
    List<Predicate<Descent>> tests =
        List.of(
            _ -> true,
            one -> 2 * all.stream().filter(one::equals).count() > nodes,
            one -> claims.stream().anyMatch(each -> each.leading() && each.isOf(one)));
    for (Predicate<Descent> test : tests) {
      List<Descent> passed = youngest.stream().filter(test).toList();
      if (passed.size() == 1) {
        return passed.getFirst();
      }
    }
    return null;
  }

  void write(WireWriter out) {
    out.list(recoveries, (each, _) -> each.kept().write(out.varint(each.term())));
  }

  static Descent read(WireReader in) {
    return new Descent(
        in.list(
            _ -> {
              long term = in.varlong();
              return new Recovery(LogPoint.read(in), term);
            }));
  }
}

package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.POSITIONS_NEVER_GO_BACK;
import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.Outcome;

/**
 * The truth when the log goes back and leaps: the acknowledged writes of every history. No two
 * share a position, so a position says which history an answer must be true of.
 */
final class Lineages {
  /** All posts mention the one keyword, and all subscriptions want this many. */
  static final int K = 3;

  record Stored(long position, byte[] record) {}

  enum Fate {
    STANDS,
    UNSUBSCRIBED,
    LOST
  }

  /** By the least position that each may use. */
  private final NavigableMap<Long, List<Stored>> histories = new TreeMap<>();

  private final List<SubscriptionKey> issued = new ArrayList<>();
  private long highest;

  Lineages() {
    histories.put(0L, new ArrayList<>());
  }

  /** The writes of the present history. */
  List<Stored> present() {
    return List.copyOf(histories.lastEntry().getValue());
  }

  /** The ids of all histories. */
  List<SubscriptionKey> issued() {
    return issued;
  }

  /** The present history has leapt at least this far. */
  long start() {
    return histories.lastKey();
  }

  long highest() {
    return highest;
  }

  /** A new history keeps these writes, and must go on past {@code end} and all earlier ones. */
  void branch(List<Stored> kept, long end) {
    highest = Math.max(highest, end) + 1;
    histories.put(highest, new ArrayList<>(kept));
  }

  void acknowledged(byte[] record, Outcome outcome) {
    POSITIONS_NEVER_GO_BACK.require(
        outcome.position() > highest, () -> outcome + " came after " + highest);
    highest = outcome.position();
    histories.lastEntry().getValue().add(new Stored(highest, record));
    if (outcome.key() != null) {
      issued.add(outcome.key());
    }
  }

  Fate fate(SubscriptionKey key, long at) {
    if (through(at).stream().noneMatch(each -> each.position() == key.position())) {
      return Fate.LOST;
    }
    boolean ended =
        through(at).stream()
            .filter(each -> RecordKind.UNSUBSCRIBE.isAt(each.record(), 0))
            .anyMatch(each -> Records.target(each.record(), 0) == key.position());
    return ended ? Fate.UNSUBSCRIBED : Fate.STANDS;
  }

  void checkFate(SubscriptionKey key, long at, Fate told) {
    RESULTS_ARE_EXACT.require(
        fate(key, at) == told,
        () -> "%s is %s at %d, and was called %s".formatted(key, fate(key, at), at, told));
  }

  void checkResult(Promise promise, SubscriptionKey key, long at, List<Long> told) {
    checkFate(key, at, Fate.STANDS);
    List<Long> nearest =
        through(at).stream()
            .filter(each -> each.position() > key.position())
            .filter(each -> RecordKind.POST.isAt(each.record(), 0))
            .sorted(Comparator.comparingDouble(post -> distance(key, post.record())))
            .limit(K)
            .map(Stored::position)
            .toList();
    promise.require(
        nearest.equals(told),
        () -> "%s has %s at %d, and should have %s".formatted(key, told, at, nearest));
  }

  private static double distance(SubscriptionKey key, byte[] post) {
    return Sphere.rank(key.latE7(), key.lonE7(), Records.latE7(post, 0), Records.lonE7(post, 0));
  }

  private List<Stored> through(long at) {
    return histories.floorEntry(at).getValue().stream()
        .filter(each -> each.position() <= at)
        .toList();
  }
}

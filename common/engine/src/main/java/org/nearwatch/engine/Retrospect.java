package org.nearwatch.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;

/**
 * What a copy knows of a result at one position, where a wait for a fill has hidden the rest: its
 * further matches, or since when it has had them. The store's past {@link #resolve resolves} it.
 *
 * @param subscribe as in a {@link Want}
 * @param version where that came into force, which is no later than {@code to}
 * @param from a reader has the result as of here, and needs to know what has changed since
 * @param to the end of a tick
 * @param own the copy's result as of {@code to}, which may be short
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Retrospect(
    long subscription, byte[] subscribe, long version, long from, long to, DatedResult own) {
  /** A post that matches, and was live from its position until just before {@code removedAt}. */
  public record Life(long post, double rank, int shard, long removedAt) {
    private boolean isLiveAt(long position) {
      return post <= position && position < removedAt;
    }
  }

  private static final Comparator<Life> NEAREST_FIRST =
      Comparator.comparingDouble(Life::rank).thenComparingLong(Life::post);

  public int k() {
    return Records.k(subscribe, 0);
  }

  /** Only posts at later positions count. */
  public long after() {
    return SubscribeFacts.of(subscribe, 0).existing() ? 0 : subscription;
  }

  /**
   * The whole result as of {@code to}. What it has had ever since {@code from} is dated no later
   * than that, unless it has been revised since: the lives say nothing of another search.
   *
   * @param lives at least the k nearest as of {@code to}, in any order
   * @param areAll they include all nearer ones that were removed after {@code from}
   */
  public DatedResult resolve(List<Life> lives, boolean areAll) {
    boolean isWhole = areAll && (version == subscription || from >= version);
    List<Life> nearer = new ArrayList<>();
    List<RankedMatch> matches = new ArrayList<>();
    long lostAt = isWhole ? from : to;
    for (Life life : lives.stream().sorted(NEAREST_FIRST).toList()) {
      if (matches.size() == k()) {
        break;
      } else if (life.isLiveAt(to)) {
        matches.add(date(life, matches.size(), isWhole, isWhole && hasStayed(life, nearer)));
      } else {
        lostAt = to;
      }
      nearer.add(life);
    }
    return new DatedResult(
        matches, own.isShort() ? lostAt : Math.min(lostAt, own.lostAt()), /* isShort= */ false);
  }

  /** Whether a result begins with the matches that the copy is sure of. */
  public boolean agreesWith(DatedResult whole) {
    return own.matches().size() <= whole.matches().size()
        && IntStream.range(0, own.matches().size())
            .allMatch(i -> own.matches().get(i).post() == whole.matches().get(i).post());
  }

  /** It can have been pushed out only when a nearer one came. */
  private boolean hasStayed(Life life, List<Life> nearer) {
    return life.post <= from
        && nearer.stream()
            .mapToLong(each -> Math.max(from, each.post))
            .distinct()
            .allMatch(at -> nearer.stream().filter(each -> each.isLiveAt(at)).count() < k());
  }

  /** With all nearer lives known, no wait hides whether an old match has stayed. */
  private RankedMatch date(Life life, int rank, boolean isKnown, boolean hasStayed) {
    RankedMatch match =
        rank < own.matches().size() && own.matches().get(rank).post() == life.post
            ? own.matches().get(rank)
            : new RankedMatch(life.post, life.rank, to, /* waited= */ true, life.shard);
    if (!isKnown || life.post > from || match.entered() <= from) {
      return match;
    }
    long entered = hasStayed ? from : match.entered();
    return new RankedMatch(life.post, life.rank, entered, /* waited= */ false, match.shard());
  }
}

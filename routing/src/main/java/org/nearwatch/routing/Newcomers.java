package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.nearwatch.core.record.RecordBatch;

/**
 * The keywords of new subscriptions that the router follows by itself, filed by term.
 *
 * <p>Their number is capped in all, and for each term, since every post of a term is tried against
 * all of them. Past either cap the term is simply widened, which is what a bulk load or a surge
 * gets.
 */
final class Newcomers {
  static final int MAX_PER_TERM = 48;

  /** One keyword of a newcomer. Two are the same only if they are one object. */
  static final class Keyword {
    final Newcomer newcomer;
    final RouteSummary route;
    final int term;
    final byte[] words;
    boolean letGo;

    private Keyword(Newcomer newcomer, RouteSummary route, int term, byte[] words) {
      this.newcomer = newcomer;
      this.route = route;
      this.term = term;
      this.words = words;
    }

    private boolean isSettled() {
      return newcomer.position <= route.settledThrough;
    }
  }

  private final Narrowing policy;
  private final Int2ObjectOpenHashMap<Followed> byTerm = new Int2ObjectOpenHashMap<>(64, 0.4f);
  private int queued;
  private long widened;

  Newcomers(Narrowing policy) {
    this.policy = policy;
    byTerm.defaultReturnValue(new Followed());
  }

  /** The keywords filed under a term. */
  Followed of(int term) {
    return byTerm.get(term);
  }

  boolean follows(RouteSummary route, int term) {
    Followed filed = of(term);
    for (int i = 0; i < filed.size(); i++) {
      if (filed.route(i) == route.id) {
        return true;
      }
    }
    return false;
  }

  /** Makes sure that the route gets every later post that the subscribe could want. */
  void admit(RouteSummary route, RecordBatch batch, int subscribe) {
    Newcomer newcomer = null;
    for (int t = batch.firstTerm(subscribe); t < batch.firstTerm(subscribe + 1); t++) {
      int term = batch.term(t);
      if (!makeRoom(term)) {
        route.widen(term, batch.position(subscribe));
        widened++;
        continue;
      }
      if (newcomer == null) {
        newcomer = new Newcomer(batch, subscribe);
      }
      byte[] words = Arrays.copyOfRange(batch.array(subscribe), batch.termFrom(t), batch.termTo(t));
      Keyword keyword = new Keyword(newcomer, route, term, words);
      byTerm.computeIfAbsent(term, _ -> new Followed()).add(keyword);
      route.followed.add(keyword);
      queued++;
    }
  }

  private boolean makeRoom(int term) {
    if (queued >= policy.keywords()) {
      return false;
    }
    Followed filed = of(term);
    if (filed.size() == MAX_PER_TERM && filed.get(0).isSettled()) {
      letGo(filed.get(0));
    }
    return filed.size() < MAX_PER_TERM;
  }

  /** Leaves to the matcher the keywords that it covers: the old ones, or any if room is short. */
  void expire(RouteSummary route) {
    while (!route.followed.isEmpty()) {
      Keyword oldest = route.followed.getFirst();
      boolean young = route.position - oldest.newcomer.position < policy.holdPositions();
      if (!oldest.isSettled() || (young && queued < policy.keywords() / 2)) {
        return;
      }
      letGo(route.followed.removeFirst());
      queued--;
    }
  }

  /** Forgets a closed route. */
  void close(RouteSummary route) {
    route.followed.forEach(this::letGo);
    queued -= route.followed.size();
  }

  private void letGo(Keyword keyword) {
    if (!keyword.letGo) {
      keyword.letGo = true;
      keyword.route.applyHeld(keyword.term);
      Followed filed = of(keyword.term);
      filed.remove(keyword);
      if (filed.size() == 0) {
        byTerm.remove(keyword.term);
      }
    }
  }

  int size() {
    return queued;
  }

  /** How many keywords found no room. */
  long widened() {
    return widened;
  }
}

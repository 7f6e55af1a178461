package org.nearwatch.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * Gets the copies that this node lacks, a few at a time. For each it goes round the other holders,
 * and any node that has offered a spare copy, again and again until one has it.
 */
public final class Fetcher {
  /** Each may hold a whole snapshot in the heap, and takes time from the feed. */
  private static final int MAX_IMPORTS = 3;

  /** A busy source is soon asked again, without a stream of questions. */
  private static final long ROUND_MILLIS = 200;

  /** How long a source that failed is passed over, so that a frozen one cannot fill every slot. */
  private static final long SHUN_MILLIS = 2000;

  /** Each try sends a whole copy, which a disk that is still full would waste. */
  private static final long DISK_RETRY_MILLIS = 2000;

  /** Knows what is fetched: a matcher's ids, or a store node's shards. */
  public interface Client {
    List<String> holders(int id);

    /** Whether the copy can also be put together from two halves, of which one is asked for. */
    default boolean comesInHalves(int id) {
      return false;
    }

    /** Begins one try. */
    Download download(int id, boolean half, Address source, Consumer<Download.Outcome> done);

    /** Hears an outcome that is no failure. The copy is no longer wanted. */
    void onFetched(Download.Outcome fetched);

    /**
     * A round has found no node that has the copy, and none that may only have paused. More rounds
     * follow while it is wanted.
     */
    void onNoSource(int id);

    /** No fetch begins while this is false. */
    boolean hasRoom();
  }

  private static final class Want {
    final int id;
    final ArrayDeque<Address> untried = new ArrayDeque<>();
    final Set<Address> offeredBy = new LinkedHashSet<>();
    @Nullable Download current;
    boolean inRound;
    boolean promised;

    /** A source of this round has failed, but only once. */
    boolean doubtful;

    /** This round asks for a parent of the merge, since the last found nobody with the whole. */
    boolean byHalves;

    long notBeforeMillis;

    Want(int id, long nowMillis) {
      this.id = id;
      notBeforeMillis = nowMillis;
    }
  }

  private final Env env;
  private final String self;
  private final Client client;
  private final SortedMap<Integer, Want> wants = new TreeMap<>();
  private final Map<Address, Long> shunnedUntilMillis = new HashMap<>();

  /** The sources whose last try failed, and of those the ones whose try before did too. */
  private final Set<Address> failed = new HashSet<>();

  private final Set<Address> failedAgain = new HashSet<>();
  private Plan plan = Plan.EMPTY;
  private boolean scheduled;
  private long fetched;

  public Fetcher(Env env, String self, Client client) {
    this.env = env;
    this.self = self;
    this.client = client;
  }

  /** Sets the copies to fetch, all of which the plan gives to this node, and drops any other. */
  public void want(Plan latest, List<Integer> ids) {
    plan = latest;
    for (Want want : List.copyOf(wants.values())) {
      if (!ids.contains(want.id)) {
        wants.remove(want.id);
        if (want.current != null) {
          want.current.cancel();
        }
      }
    }
    for (int id : ids) {
      wants.putIfAbsent(id, new Want(id, env.loop().nowMillis()));
    }
    if (wants.isEmpty()) {
      failed.clear();
      failedAgain.clear();
    } else {
      env.loop().execute(this::advance);
    }
  }

  /** Notes a node outside the plan's holders that has state of the copy. */
  public void offer(int id, Address from) {
    Want want = wants.get(id);
    if (want != null) {
      want.offeredBy.add(from);
    }
  }

  /** How many copies have been fetched. */
  public long fetched() {
    return fetched;
  }

  private void advance() {
    long now = env.loop().nowMillis();
    shunnedUntilMillis.values().removeIf(until -> until <= now);
    // The longest wait goes first, so that copies with no source cannot starve the others.
    List<Want> due =
        wants.values().stream()
            .filter(want -> want.current == null && want.notBeforeMillis <= now)
            .sorted(Comparator.comparingLong(want -> want.notBeforeMillis))
            .toList();
    long free = MAX_IMPORTS - wants.values().stream().filter(want -> want.current != null).count();
    for (Want want : due) {
      if (free > 0 && isWanted(want) && client.hasRoom() && tryNextSource(want)) {
        free--;
      }
    }
    if (!scheduled && !wants.isEmpty()) {
      scheduled = true;
      env.loop()
          .schedule(
              ROUND_MILLIS / 2,
              () -> {
                scheduled = false;
                advance();
              });
    }
  }

  private boolean isWanted(Want want) {
    return want.equals(wants.get(want.id));
  }

  private boolean tryNextSource(Want want) {
    if (!want.inRound) {
      want.inRound = true;
      want.promised = false;
      want.doubtful = false;
      want.untried.addAll(sources(want));
    }
    want.doubtful |=
        want.untried.stream()
            .anyMatch(each -> shunnedUntilMillis.containsKey(each) && !failedAgain.contains(each));
    want.untried.removeIf(shunnedUntilMillis::containsKey);
    Address source = want.untried.poll();
    if (source == null) {
      want.inRound = false;
      want.notBeforeMillis = env.loop().nowMillis() + ROUND_MILLIS;
      want.byHalves = !want.byHalves && !want.promised && client.comesInHalves(want.id);
      if (!want.promised && !want.doubtful) {
        client.onNoSource(want.id);
      }
      return false;
    }
    want.current =
        client.download(
            want.id, want.byHalves, source, outcome -> onOutcome(want, source, outcome));
    return true;
  }

  private List<Address> sources(Want want) {
    List<Address> sources = new ArrayList<>();
    for (String name : client.holders(want.id)) {
      Member member = plan.members().get(name);
      if (member != null && !name.equals(self)) {
        sources.add(member.node().address());
      }
    }
    Collections.shuffle(sources, env.loop().random());
    // A holder that has lost power takes a slot for seconds, and is a holder until the copy is
    // here.
    sources.sort(Comparator.comparing(failed::contains));
    sources.addAll(want.offeredBy);
    if (want.byHalves || !client.comesInHalves(want.id)) {
      want.offeredBy.clear();
    }
    return sources;
  }

  private void onOutcome(Want want, Address source, Download.Outcome outcome) {
    want.current = null;
    long now = env.loop().nowMillis();
    if (outcome != Download.Failure.UNREACHABLE) {
      failed.remove(source);
      failedAgain.remove(source);
    } else if (!shunnedUntilMillis.containsKey(source) && !failed.add(source)) {
      failedAgain.add(source);
    }
    want.doubtful |= failed.contains(source) && !failedAgain.contains(source);
    switch (outcome) {
      case Download.Failure.ABSENT -> {}
      case Download.Failure.LATER -> want.promised = true;
      case Download.Failure.UNREACHABLE -> shunnedUntilMillis.put(source, now + SHUN_MILLIS);
      case Download.Failure.OWN_DISK -> {
        want.promised = true;
        want.notBeforeMillis = now + DISK_RETRY_MILLIS;
      }
      default -> {
        wants.remove(want.id);
        fetched++;
        client.onFetched(outcome);
      }
    }
    advance();
  }
}

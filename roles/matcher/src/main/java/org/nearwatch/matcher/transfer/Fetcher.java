package org.nearwatch.matcher.transfer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.store.Checkpoint;
import org.nearwatch.matcher.store.PositionList;
import org.nearwatch.matcher.store.Storage;

/**
 * Gets the copies that this matcher lacks, a few at a time. For each it goes round the other
 * holders, and any matcher that has offered a spare copy, again and again until one has it.
 */
public final class Fetcher {
  /** Each holds a whole snapshot in the heap, and takes time from the feed. */
  private static final int MAX_IMPORTS = 3;

  /** A busy source is soon asked again, without a stream of questions. */
  private static final long ROUND_MILLIS = 200;

  /** How long a source that failed is passed over, so that a frozen one cannot fill every slot. */
  private static final long SHUN_MILLIS = 2000;

  /** Each try sends a whole group, which a disk that is still full would waste. */
  private static final long DISK_RETRY_MILLIS = 2000;

  /** Hears how fetches end. */
  public interface Listener {
    /** The engine's state is that of the checkpoint, which is durable. */
    void onFetched(Engine engine, Checkpoint checkpoint);

    /**
     * A round has found no matcher that has the group, and none that may only have paused. More
     * rounds follow while it is wanted.
     */
    void onNoSource(Group group);

    /** A parent of a merged group that is not here, to ask for while nobody has the whole. */
    int missingParent(Group merged);

    /** No fetch begins while this is false. */
    boolean hasRoom();
  }

  private static final class Want {
    final int group;
    final ArrayDeque<Address> untried = new ArrayDeque<>();
    final Set<Address> offeredBy = new LinkedHashSet<>();
    @Nullable Import current;
    boolean inRound;
    boolean promised;

    /** A source of this round has failed, but only once. */
    boolean doubtful;

    /** This round asks for a parent of the merge, since the last found nobody with the whole. */
    boolean byHalves;

    long notBeforeMillis;

    Want(int group, long nowMillis) {
      this.group = group;
      notBeforeMillis = nowMillis;
    }
  }

  private final Env env;
  private final List<Address> logs;
  private final String self;
  private final Storage storage;
  private final Listener listener;
  private final SortedMap<Integer, Want> wants = new TreeMap<>();
  private final Map<Address, Long> shunnedUntilMillis = new HashMap<>();

  /** The sources whose last try failed, and of those the ones whose try before did too. */
  private final Set<Address> failed = new HashSet<>();

  private final Set<Address> failedAgain = new HashSet<>();
  private Plan plan = Plan.EMPTY;
  private boolean scheduled;
  private long fetched;

  public Fetcher(Env env, List<Address> logs, String self, Storage storage, Listener listener) {
    this.env = env;
    this.logs = logs;
    this.self = self;
    this.storage = storage;
    this.listener = listener;
  }

  /** Sets the groups to fetch, all of which the plan gives to this matcher, and drops any other. */
  public void want(Plan latest, List<Integer> groups) {
    plan = latest;
    for (Want want : List.copyOf(wants.values())) {
      if (!groups.contains(want.group)) {
        wants.remove(want.group);
        if (want.current != null) {
          want.current.cancel();
        }
      }
    }
    for (int group : groups) {
      wants.putIfAbsent(group, new Want(group, env.loop().nowMillis()));
    }
    if (wants.isEmpty()) {
      failed.clear();
      failedAgain.clear();
    } else {
      env.loop().execute(this::advance);
    }
  }

  /** Notes a matcher outside the plan's holders that has state of the group. */
  public void offer(int group, Address from) {
    Want want = wants.get(group);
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
    // The longest wait goes first, so that groups with no source cannot starve the others.
    List<Want> due =
        wants.values().stream()
            .filter(want -> want.current == null && want.notBeforeMillis <= now)
            .sorted(Comparator.comparingLong(want -> want.notBeforeMillis))
            .toList();
    long free = MAX_IMPORTS - wants.values().stream().filter(want -> want.current != null).count();
    for (Want want : due) {
      if (free > 0 && isWanted(want) && listener.hasRoom() && tryNextSource(want)) {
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
    return want.equals(wants.get(want.group));
  }

  private boolean tryNextSource(Want want) {
    Group group = Objects.requireNonNull(plan.groups().get(want.group));
    if (!want.inRound) {
      want.inRound = true;
      want.promised = false;
      want.doubtful = false;
      want.untried.addAll(sources(group, want));
    }
    want.doubtful |=
        want.untried.stream()
            .anyMatch(each -> shunnedUntilMillis.containsKey(each) && !failedAgain.contains(each));
    want.untried.removeIf(shunnedUntilMillis::containsKey);
    Address source = want.untried.poll();
    if (source == null) {
      want.inRound = false;
      want.notBeforeMillis = env.loop().nowMillis() + ROUND_MILLIS;
      want.byHalves = !want.byHalves && !want.promised && group.parents().size() == 2;
      if (!want.promised && !want.doubtful) {
        listener.onNoSource(group);
      }
      return false;
    }
    // The log keeps the feed for this matcher from the record that made it a holder, no earlier.
    long since = Objects.requireNonNull(group.holder(self)).since();
    Import.Request request =
        want.byHalves
            ? new Import.Request(
                listener.missingParent(group), group.bornAt() - 1, plan.position(), logs)
            : new Import.Request(want.group, since, plan.position(), logs);
    want.current =
        new Import(env, storage, source, request, outcome -> onOutcome(want, source, outcome));
    return true;
  }

  private List<Address> sources(Group group, Want want) {
    List<Address> sources = new ArrayList<>();
    for (String name : group.matchers()) {
      Member member = plan.members().get(name);
      if (member != null && !name.equals(self)) {
        sources.add(member.node().address());
      }
    }
    Collections.shuffle(sources, env.loop().random());
    sources.addAll(want.offeredBy);
    if (want.byHalves || group.parents().size() < 2) {
      want.offeredBy.clear();
    }
    return sources;
  }

  private void onOutcome(Want want, Address source, Import.Outcome outcome) {
    want.current = null;
    long now = env.loop().nowMillis();
    if (outcome != Import.Failure.UNREACHABLE) {
      failed.remove(source);
      failedAgain.remove(source);
    } else if (!shunnedUntilMillis.containsKey(source) && !failed.add(source)) {
      failedAgain.add(source);
    }
    want.doubtful |= failed.contains(source) && !failedAgain.contains(source);
    switch (outcome) {
      case Import.Fetched(Engine engine, Checkpoint checkpoint, PositionList lacking) -> {
        storage.bodies().missing().addAll(lacking);
        wants.remove(want.group);
        fetched++;
        listener.onFetched(engine, checkpoint);
      }
      case Import.Failure.ABSENT -> {}
      case Import.Failure.LATER -> want.promised = true;
      case Import.Failure.UNREACHABLE -> shunnedUntilMillis.put(source, now + SHUN_MILLIS);
      case Import.Failure.OWN_DISK -> {
        want.promised = true;
        want.notBeforeMillis = now + DISK_RETRY_MILLIS;
      }
    }
    advance();
  }
}

package org.nearwatch.matcher.sleep;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Roll;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Priority;
import org.nearwatch.feed.Write;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.room.WakeRoom;

/**
 * Writes a matcher's keeps and sleeps, in a cluster with a store. No copy sees all watchers, so
 * each says in the feed which subscriptions it serves, and a group's source puts the others to
 * sleep. A wrong choice costs a wake, and never a right answer. Confined to the loop. See
 * journal/sleeping-subscriptions.md.
 */
public final class SleepWriter {
  private static final long PATROL_MILLIS = 100;

  /** A newcomer's watcher has this long to come, also while gateways are busy. */
  private static final long GRACE_MILLIS = 5000;

  /** A copy gathers its few keeps and sleeps for this part of the grace. */
  private static final int ROLLS_A_GRACE = 8;

  /** So a keep is renewed well before it lapses. */
  private static final int ROUNDS_A_SPELL = 8;

  /** Of all copies in one patrol. So many sleeps take each holder some milliseconds. */
  private static final int MOST_NAMED = 4096;

  /** What the queues of wants take for a sleeper that is to wake. */
  private static final int WANT_BYTES = 44 + 2 * 64;

  private static final long DAY_MILLIS = 86_400_000;

  /** While changes are read, the plan is told so this often. */
  private static final long RENEWAL_MILLIS = 3_600_000;

  private final Loop loop;
  private final FeedWriter writer;
  private final Supplier<List<Copy>> running;
  private final IntPredicate isSource;
  private final BooleanSupplier changesAreRead;
  private final WakeRoom wakeRoom;

  /** For how long one stays awake after it was last used. */
  private final long spellMillis;

  private final long graceMillis;
  private final Timeline spell;
  private final Timeline grace;
  private final SortedMap<Integer, SleepCandidates> byGroup = new TreeMap<>();
  private Plan plan;
  private long proposeAtMillis = Long.MIN_VALUE;
  private int turn;

  /** {@code running} gives the copies, each of which must also be {@linkplain #add added}. */
  public SleepWriter(
      Env env,
      ClusterSpec cluster,
      Plan plan,
      Supplier<List<Copy>> running,
      IntPredicate isSource,
      BooleanSupplier changesAreRead,
      WakeRoom wakeRoom) {
    this.wakeRoom = wakeRoom;
    this.plan = plan;
    this.running = running;
    this.isSource = isSource;
    this.changesAreRead = changesAreRead;
    loop = env.loop();
    writer = new FeedWriter(env, cluster.logAddresses(), Priority.OWED);
    spellMillis = 1000 * cluster.settings().get(Setting.AWAKE_SECONDS);
    graceMillis = Math.min(GRACE_MILLIS, spellMillis / 2);
    spell = new Timeline(spellMillis);
    grace = new Timeline(graceMillis);
    running.get().forEach(this::add);
    loop.every(PATROL_MILLIS, this::patrol);
  }

  public void follow(Plan latest) {
    plan = latest;
  }

  /** Call it before anything takes the copy's wants. */
  public void add(Copy copy) {
    if (copy.engine().sleepers() > 0) {
      wakeRoom.review();
    }
    copy.engine().setLazy(isAllowed() || copy.engine().sleepers() > 0);
  }

  /**
   * A copy that stays lazy still answers reads, from the store. All do if their sleepers would not
   * fit. Otherwise they take turns, if the wants of all would not.
   */
  private void wakeAll(List<Copy> copies) {
    List<Engine> engines = copies.stream().map(Copy::engine).toList();
    engines.stream().filter(each -> each.sleepers() == 0).forEach(each -> each.setLazy(false));
    List<Engine> sleeping = engines.stream().filter(each -> each.sleepers() > 0).toList();
    if (sleeping.isEmpty()) {
      return;
    }
    long mayWake = wakeRoom.spareBytes() / WANT_BYTES;
    long waking =
        sleeping.stream().filter(each -> !each.usage().isLazy()).mapToLong(Engine::sleepers).sum();
    for (Engine engine : sleeping) {
      if (!wakeRoom.fitsAll()) {
        engine.setLazy(true);
        wakeRoom.noteWait();
      } else if (engine.usage().isLazy()
          && (waking == 0 || waking + engine.sleepers() <= mayWake)) {
        engine.setLazy(false);
        waking += engine.sleepers();
      }
      var _ = engine.usage().takeArrived();
      var _ = engine.usage().takeWatched();
    }
  }

  public void remove(int group) {
    byGroup.remove(group);
  }

  private boolean isAllowed() {
    return spellMillis > 0
        && plan.level() >= Records.SEARCH_LEVEL
        && !changesAreRead.getAsBoolean()
        && plan.awakeUntilMillis() < loop.wallMillis();
  }

  private void patrol() {
    tellOfReaders();
    List<Copy> copies = new ArrayList<>(running.get());
    if (!isAllowed()) {
      wakeAll(copies);
      byGroup.clear();
      return;
    }
    copies.forEach(copy -> copy.engine().setLazy(true));
    long now = loop.nowMillis();
    copies.stream()
        .mapToLong(copy -> copy.position)
        .max()
        .ifPresent(position -> List.of(spell, grace).forEach(each -> each.note(now, position)));
    var ages =
        new SleepCandidates.Ages(
            spell.atMostBy(now - spellMillis / 2),
            spell.reachedBy(now - spellMillis),
            grace.atMostBy(now - graceMillis));
    Collections.rotate(copies, ++turn);
    int room = MOST_NAMED;
    boolean hasGoneRound = false;
    for (Copy copy : copies) {
      if (!copy.offered) {
        // Its first round will find them.
        var _ = copy.engine().usage().takeArrived();
        byGroup.remove(copy.group);
        continue;
      }
      SleepCandidates candidates =
          byGroup.computeIfAbsent(
              copy.group, _ -> new SleepCandidates(copy.engine(), now, graceMillis));
      candidates.hear(now, isSource.test(copy.group));
      if (!hasGoneRound && now >= candidates.roundAtMillis) {
        hasGoneRound = true;
        candidates.roundAtMillis = now + spellMillis / ROUNDS_A_SPELL;
        candidates.goRound(ages, isSource.test(copy.group));
      }
      if (now >= candidates.rollsAtMillis && !writer.isFull()) {
        write(candidates, Roll.keep(copy.group, candidates.takeKept(ages, MOST_NAMED)));
        long[] sleepy = candidates.takeSleepy(ages, room);
        room -= sleepy.length;
        write(candidates, Roll.sleep(copy.group, ages.idle(), sleepy));
        candidates.rollsAtMillis =
            candidates.waiting() > 0 ? now : now + graceMillis / ROLLS_A_GRACE;
      }
    }
  }

  /** A later round finds whatever is lost. */
  private void write(SleepCandidates candidates, Roll roll) {
    if (roll.subscriptions().length == 0) {
      return;
    }
    writer.appendAdmitted(
        List.of(new Write(roll.toRecord(), null)),
        null,
        outcomes -> {
          if (!outcomes.getFirst().isInFeed()) {
            long soon = loop.nowMillis() + graceMillis / ROLLS_A_GRACE;
            candidates.roundAtMillis = Math.min(candidates.roundAtMillis, soon);
          }
        });
  }

  /** Keeps all awake for a day after the last reader of changes, and after an upgrade. */
  private void tellOfReaders() {
    long owed = loop.wallMillis() + DAY_MILLIS;
    boolean isDue =
        plan.awakeUntilMillis() == Plan.UNDATED
            || (changesAreRead.getAsBoolean() && plan.awakeUntilMillis() < owed);
    if (isDue
        && spellMillis > 0
        && plan.level() >= Records.SEARCH_LEVEL
        && loop.nowMillis() >= proposeAtMillis) {
      proposeAtMillis = loop.nowMillis() + FeedWriter.GIVE_UP_MILLIS;
      var step = new Step.KeepAwake(owed + RENEWAL_MILLIS);
      writer.propose(new PlanChange(plan.version(), List.of(step)), _ -> {});
    }
  }
}

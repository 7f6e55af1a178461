package org.nearwatch.matcher;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.store.Checkpoint;
import org.nearwatch.matcher.store.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoints that have some of a lost group's subscriptions. They are reported, so that the
 * step which gives the group up can name one. That one is then kept, and seeds the {@link
 * Rebuilder}.
 *
 * <p>A post that has left a result never returns. So if a checkpoint has seen lost writes, each of
 * its results that names none of them is what it was before the first of them.
 */
final class Remnants {
  private static final Logger LOG = LoggerFactory.getLogger(Remnants.class);

  private final String self;
  private final Storage storage;
  private final Copies copies;
  private final Set<Integer> loading = new HashSet<>();
  private final Set<String> damaged = new HashSet<>();
  private Plan plan = Plan.EMPTY;

  Remnants(String self, Storage storage, Copies copies) {
    this.self = self;
    this.storage = storage;
    this.copies = copies;
  }

  /**
   * Gives each remnant that the plan names to its new group, before the old one is dropped.
   *
   * @param drop is given any copy that has the new group's id from a lost history
   */
  void keep(Plan latest, Consumer<Copy> drop) {
    plan = latest;
    for (int id : plan.losses().rescues().keySet()) {
      Group group = plan.groups().get(id);
      Checkpoint named = named(id);
      if (group == null || group.holder(self) == null || named == null) {
        continue;
      }
      Copy present = copies.get(id);
      if (present != null && present.position < group.bornAt() && !present.basis.contains(named)) {
        drop.accept(present);
      }
      if (copies.get(id) == null) {
        copies.put(Copy.ofRemnant(id, named));
      }
    }
  }

  private @Nullable Checkpoint named(int group) {
    Rescue rescue = plan.losses().rescues().get(group);
    Remnant remnant = rescue == null ? null : rescue.remnant();
    return remnant == null
        ? null
        : storage.checkpoints().stream()
            .filter(each -> each.group() == remnant.source() && !damaged.contains(each.file()))
            .filter(each -> each.position() == remnant.position() && isOfThisFeed(each))
            .findFirst()
            .orElse(null);
  }

  /** A history with a leap that this feed lacks may have left it before the gap begins. */
  private boolean isOfThisFeed(Checkpoint checkpoint) {
    long kept = plan.losses().lastKept(checkpoint.position());
    return checkpoint.exactAt() <= checkpoint.position()
        && (kept == checkpoint.position()
            || (checkpoint.leaptTo() <= kept && !plan.losses().isLost(checkpoint.leaptTo())));
  }

  /** Whether a copy that is out of service has a remnant of a group of the plan. */
  private boolean isRemnant(Copy copy) {
    Group group = plan.groups().get(copy.group);
    if (group == null || copy.isUsable() || copy.basis.size() != 1) {
      return false;
    }
    Checkpoint checkpoint = copy.basis.getFirst();
    boolean leaptOver =
        copy.setback == Copy.Setback.OUTDATED
            && plan.losses().isLost(checkpoint.position())
            && group.bornAt() <= checkpoint.position();
    return ((copy.isSavedHalf() || leaptOver) && isOfThisFeed(checkpoint))
        || checkpoint.equals(named(copy.group));
  }

  void report(NodeStatus.Builder status) {
    status.remnants(copies.all().stream().filter(this::isRemnant).map(Remnants::describe).toList());
  }

  private static Remnant describe(Copy copy) {
    Checkpoint checkpoint = copy.basis.getFirst();
    return new Remnant(copy.group, checkpoint.group(), checkpoint.position());
  }

  /** Reads the subscriptions that the group takes from its remnant, if that is here. */
  void load(int group, Rescue rescue, Consumer<Rebuilder.Seed> loaded) {
    Checkpoint checkpoint = named(group);
    Copy copy = copies.get(group);
    if (checkpoint == null
        || copy == null
        || !copy.basis.contains(checkpoint)
        || !loading.add(group)) {
      return;
    }
    Plan now = plan;
    long kept = now.losses().lastKept(checkpoint.position());
    storage.load(
        checkpoint,
        in ->
            sift(
                Engine.read(in),
                key -> key.position() <= rescue.after() && isIn(now, group, key),
                body -> body > kept),
        engine -> {
          loading.remove(group);
          loaded.accept(new Rebuilder.Seed(engine, kept));
        },
        failure -> {
          loading.remove(group);
          if (failure.damaged()) {
            LOG.warn("group {} cannot be rescued here: {}", group, failure.words());
            damaged.add(checkpoint.file());
          } else {
            copy.setback = Copy.Setback.UNREADABLE;
          }
        });
  }

  private static boolean isIn(Plan plan, int group, SubscriptionKey key) {
    Group located = plan.locate(key);
    return located != null && located.id() == group;
  }

  /** A new engine of the wanted subscriptions that name no lost subscribe or post. */
  static Engine sift(Engine engine, Predicate<SubscriptionKey> wanted, LongPredicate lost) {
    long[] posts = new long[Records.MAX_K];
    return engine
        .split(
            key ->
                wanted.test(key)
                    && !lost.test(key.position())
                    && Arrays.stream(posts, 0, engine.result(key.position(), posts))
                        .noneMatch(lost))
        .matching();
  }
}

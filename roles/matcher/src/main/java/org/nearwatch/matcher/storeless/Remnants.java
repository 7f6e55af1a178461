package org.nearwatch.matcher.storeless;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.copy.Lineage;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoints that have some of a lost group's subscriptions. They are reported, so that the
 * step which gives the group up can name them. Those are then kept, and give the {@link Seeds}.
 *
 * <p>A post that has left a result never returns. So if a checkpoint has seen lost writes, each of
 * its results that names none of them is what it was before the first of them. That holds too for a
 * <i>stray</i>, whose group is none of the plan's, since the lost writes split or merged one. The
 * plan gives its id out again, so it is kept apart, and is read to learn whose subscriptions it
 * has.
 *
 * <p>None of that holds where posts can leave, so a cluster with a store has no remnants.
 *
 * <p>A stray stays until every group has been whole and durable somewhere, and no group counts as
 * lost before it has been read.
 */
final class Remnants {
  private static final Logger LOG = LoggerFactory.getLogger(Remnants.class);

  private final Storage storage;
  private final Copies copies;

  /** These four are by file. */
  private final Set<String> keptApart = new HashSet<>();

  private final Set<String> damaged = new HashSet<>();
  private final SortedSet<String> unreadable = new TreeSet<>();
  private final Map<String, SortedSet<Integer>> groupsOfStrays = new HashMap<>();

  private Plan plan = Plan.EMPTY;
  private boolean surveying;

  Remnants(Storage storage, Copies copies) {
    this.storage = storage;
    this.copies = copies;
  }

  /**
   * Keeps apart the strays and the remnants that the plan names, before any copy is dropped.
   *
   * @param drop is given the copies of strays
   */
  void keep(Plan latest, Consumer<Copy> drop) {
    if (latest.losses().leaptTo() != plan.losses().leaptTo()) {
      groupsOfStrays.clear();
    }
    plan = latest;
    unreadable.retainAll(storage.checkpoints().stream().map(GroupCheckpoint::file).toList());
    named().values().forEach(all -> all.forEach(this::keepApart));
    for (GroupCheckpoint stray : strays()) {
      keepApart(stray);
      Copy copy = copies.get(stray.group());
      if (copy != null && copy.basis.contains(stray) && plan.losses().isLost(copy.position)) {
        drop.accept(copy);
      }
    }
    strays().stream()
        .filter(stray -> !surveying && !groupsOfStrays.containsKey(stray.file()))
        .min(Comparator.comparing(stray -> unreadable.contains(stray.file())))
        .ifPresent(this::survey);
  }

  void keepApart(GroupCheckpoint checkpoint) {
    if (keptApart.add(checkpoint.file())) {
      copies.keepApart(checkpoint);
    }
  }

  private List<GroupCheckpoint> strays() {
    return storage.checkpoints().stream()
        .filter(each -> plan.losses().isLost(each.position()) && isOfUse(each))
        .filter(each -> !wasBornBy(plan.groups().get(each.group()), each.position()))
        .toList();
  }

  private static boolean wasBornBy(@Nullable Group group, long position) {
    return group != null && group.bornAt() <= position;
  }

  /** A group that was born later may have lost some of them for good, and so gets none. */
  private void survey(GroupCheckpoint stray) {
    surveying = true;
    Plan now = plan;
    long kept = now.losses().lastKept(stray.position());
    read(
        stray,
        in -> {
          SortedSet<Integer> groups = new TreeSet<>();
          Engine engine = Engine.read(in);
          engine.forEachSubscription(
              each -> {
                Group group = now.locate(each.key());
                if (group != null
                    && group.bornAt() <= kept
                    && !Lineage.names(engine, each.key(), body -> body > kept)) {
                  groups.add(group.id());
                }
              });
          return groups;
        },
        groups -> {
          surveying = false;
          if (now.losses().leaptTo() == plan.losses().leaptTo()) {
            groupsOfStrays.put(stray.file(), groups);
          }
        },
        () -> surveying = false);
  }

  /** By the new group, those that its rescue names and that are here. */
  private SortedMap<Integer, List<GroupCheckpoint>> named() {
    SortedMap<Integer, List<GroupCheckpoint>> named = new TreeMap<>();
    plan.losses()
        .rescues()
        .forEach(
            (group, rescue) ->
                named.put(
                    group,
                    rescue.remnants().stream()
                        .map(each -> find(each.source(), each.position()))
                        .filter(Objects::nonNull)
                        .toList()));
    return named;
  }

  @Nullable GroupCheckpoint find(int source, long position) {
    return storage.checkpoints().stream()
        .filter(each -> each.group() == source && each.position() == position && isOfUse(each))
        .findFirst()
        .orElse(null);
  }

  /** A history with a leap that this feed lacks may have left it before the gap begins. */
  private boolean isOfUse(GroupCheckpoint checkpoint) {
    long kept = plan.losses().lastKept(checkpoint.position());
    return !plan.hasStore()
        && !damaged.contains(checkpoint.file())
        && checkpoint.exactAt() <= checkpoint.position()
        && (kept == checkpoint.position()
            || (checkpoint.leaptTo() <= kept && !plan.losses().isLost(checkpoint.leaptTo())));
  }

  /** Whether a copy that is out of service has a remnant of its own group. */
  private boolean isRemnant(Copy copy) {
    Group group = plan.groups().get(copy.group);
    if (group == null || copy.isUsable() || copy.basis.size() != 1) {
      return false;
    }
    GroupCheckpoint checkpoint = copy.basis.getFirst();
    boolean leaptOver =
        copy.setback == Copy.Setback.OUTDATED
            && plan.losses().isLost(checkpoint.position())
            && wasBornBy(group, checkpoint.position());
    return (copy.isSavedHalf() || leaptOver) && isOfUse(checkpoint);
  }

  void report(NodeStatus.Builder status) {
    List<Remnant> all = new ArrayList<>();
    copies.all().stream()
        .filter(this::isRemnant)
        .forEach(copy -> all.add(describe(copy.group, copy.basis.getFirst())));
    named().forEach((group, its) -> its.forEach(each -> all.add(describe(group, each))));
    for (GroupCheckpoint stray : strays()) {
      Set<Integer> groups = groupsOfStrays.get(stray.file());
      (groups == null ? Set.of(Remnant.UNREAD) : groups)
          .forEach(group -> all.add(describe(group, stray)));
    }
    status.remnants(all);
    if (!unreadable.isEmpty()) {
      status.trouble(Trouble.Harm.AT_RISK, Revival.failsToRead(unreadable.first()));
    }
  }

  private static Remnant describe(int group, GroupCheckpoint checkpoint) {
    return new Remnant(group, checkpoint.group(), checkpoint.position());
  }

  /** Decodes a remnant off the loop. One that proves damaged is offered no more. */
  <T> void read(
      GroupCheckpoint checkpoint,
      Function<WireReader, T> decode,
      Consumer<T> done,
      Runnable failed) {
    storage.load(
        checkpoint,
        decode,
        decoded -> {
          unreadable.remove(checkpoint.file());
          done.accept(decoded);
        },
        failure -> {
          if (!storage.checkpoints().contains(checkpoint)) {
            unreadable.remove(checkpoint.file());
          } else if (failure.damaged()) {
            LOG.warn("no subscription can be rescued from this file: {}", failure.words());
            unreadable.remove(checkpoint.file());
            damaged.add(checkpoint.file());
          } else {
            unreadable.add(checkpoint.file());
          }
          failed.run();
        });
  }
}

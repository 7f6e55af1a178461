package org.nearwatch.matcher.copy;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.EndedSubscriptions;
import org.nearwatch.engine.Engine;

/**
 * Turns retired copies into their heirs; one that is rebuilt has none, nor has one that was given
 * up, unless it was pruned. It goes by the step in the feed and never by the plan, so a copy that
 * replays passes through groups that the plan has long forgotten.
 *
 * <p>The engines are rebuilt on another thread. Nothing else touches a retired engine, and the
 * matcher's other groups go on meanwhile.
 */
public final class Lineage {
  private final Loop loop;
  private final Copies copies;
  private final BiConsumer<Copy, Engine> formed;

  public Lineage(Loop loop, Copies copies, BiConsumer<Copy, Engine> formed) {
    this.loop = loop;
    this.copies = copies;
    this.formed = formed;
  }

  /** The parent has stopped, at the position of the step. */
  public void retire(Copy parent, Engine engine, Step step) {
    switch (step) {
      case Step.SplitGroup split -> split(parent, engine, split.into());
      case Step.MergeGroups merge -> merge(parent, engine, merge.merged());
      case Step.GiveUp loss when loss.rescue().prunes() -> prune(parent, engine, loss);
      case Step.GiveUp _, Step.Rebuild _ -> {}
      default -> throw new IllegalStateException(step + " cannot retire group " + parent.group);
    }
    copies.remove(parent);
  }

  private void split(Copy parent, Engine engine, Branch into) {
    List<Integer> children = into.groups();
    List<Copy> heirs = new ArrayList<>();
    for (int child : children) {
      heirs.add(parent.heir(child, Copy.State.FORMING));
      heirs.getLast().inherited = Copy.Weight.of(engine).dividedBy(children.size());
      // After a restart, some children may be here already, from checkpoints of their own.
      if (!copies.hasUsable(child)) {
        copies.put(heirs.getLast());
      }
    }
    form(heirs, () -> engine.dissolve(children.size(), key -> children.indexOf(into.locate(key))));
  }

  private void prune(Copy parent, Engine engine, Step.GiveUp loss) {
    if (!copies.hasUsable(loss.fresh())) {
      Copy heir = parent.heir(loss.fresh(), Copy.State.FORMING);
      heir.inherited = Copy.Weight.of(engine);
      copies.put(heir);
      LongSet unreadable = new LongOpenHashSet(loss.rescue().unreadable());
      form(List.of(heir), () -> List.of(without(engine, unreadable, parent.position)));
    }
  }

  /** Ends the subscriptions that name any of the bodies, and notes that those alone were lost. */
  private static Engine without(Engine engine, LongSet bodies, long position) {
    Engine.Halves halves = engine.split(key -> !names(engine, key, bodies::contains));
    EndedSubscriptions ended = halves.matching().ended();
    halves
        .rest()
        .forEachSubscription(
            each -> ended.add(new EndedSubscriptions.Fate(each.key(), position, /* lost= */ true)));
    return halves.matching();
  }

  /** Whether the engine has a subscription, and its subscribe or a post of its result is lost. */
  public static boolean names(Engine engine, SubscriptionKey key, LongPredicate lost) {
    long[] posts = new long[Records.MAX_K];
    int count = engine.result(key.position(), posts);
    return count != Engine.UNKNOWN
        && (lost.test(key.position()) || Arrays.stream(posts, 0, count).anyMatch(lost));
  }

  private void merge(Copy parent, Engine engine, int merged) {
    Copy heir = copies.get(merged);
    if (heir == null || (heir.isBroken() && !heir.mayReturn())) {
      Copy half = parent.heir(merged, Copy.State.HALF);
      half.engine = engine;
      half.firstParent = parent.group;
      copies.put(half);
    } else if (heir.isHalf() && heir.firstParent != parent.group) {
      if (heir.position != parent.position) {
        throw new IllegalStateException(
            "the parents of group %d retired at %d and %d"
                .formatted(merged, heir.position, parent.position));
      }
      Engine other = heir.engine();
      heir.engine = null;
      heir.inherited = Copy.Weight.of(other).plus(Copy.Weight.of(engine));
      heir.state = Copy.State.FORMING;
      heir.basis = Stream.concat(heir.basis.stream(), parent.basis.stream()).distinct().toList();
      heir.durablePosition = Math.min(heir.durablePosition, parent.durablePosition);
      heir.storedAtBasis = Math.min(heir.storedAtBasis, parent.storedAtBasis);
      heir.caughtUp &= parent.caughtUp;
      heir.narrowed.clear();
      // Only a step after both parents' checkpoints can tell of both.
      heir.witness = parent.lastStep;
      form(List.of(heir), () -> List.of(Engine.merge(other, engine)));
    }
  }

  private void form(List<Copy> heirs, Supplier<List<Engine>> build) {
    loop.offload(
        build::get,
        engines -> {
          for (int i = 0; i < heirs.size(); i++) {
            Copy heir = heirs.get(i);
            if (copies.contains(heir) && !heir.isBroken()) {
              formed.accept(heir, engines.get(i));
            }
          }
        },
        e -> {
          throw new UncheckedIOException(e);
        });
  }
}

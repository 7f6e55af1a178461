package org.nearwatch.matcher.storeless;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.copy.Lineage;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.rebuild.Rebuilder;

/**
 * Reads the older subscriptions of a group that takes a lost one's place, for the {@link
 * Rebuilder}. It takes all the {@link Remnants} that the rescue names, so that every holder makes
 * the same group, and first fetches those that are on other matchers.
 */
final class Seeds {
  private final Remnants remnants;
  private final RemnantFetcher fetcher;
  private final Set<Integer> loading = new HashSet<>();

  Seeds(Remnants remnants, RemnantFetcher fetcher) {
    this.remnants = remnants;
    this.fetcher = fetcher;
  }

  /** Ask again until {@code loaded} is called. */
  void load(Plan plan, int group, Rescue rescue, Consumer<List<Rebuilder.Seed>> loaded) {
    List<GroupCheckpoint> checkpoints = new ArrayList<>();
    for (Remnant remnant : rescue.remnants()) {
      GroupCheckpoint found = remnants.find(remnant.source(), remnant.position());
      if (found == null) {
        fetcher.fetch(plan, remnant, remnants::keepApart);
      } else {
        checkpoints.add(found);
      }
    }
    if (checkpoints.size() == rescue.remnants().size() && loading.add(group)) {
      new Load(plan, group, rescue.after(), checkpoints, loaded).next();
    }
  }

  private final class Load {
    private final Plan plan;
    private final int group;
    private final long after;
    private final List<GroupCheckpoint> checkpoints;
    private final Consumer<List<Rebuilder.Seed>> loaded;
    private final List<Rebuilder.Seed> seeds = new ArrayList<>();

    Load(
        Plan plan,
        int group,
        long after,
        List<GroupCheckpoint> checkpoints,
        Consumer<List<Rebuilder.Seed>> loaded) {
      this.plan = plan;
      this.group = group;
      this.after = after;
      this.checkpoints = checkpoints;
      this.loaded = loaded;
    }

    void next() {
      if (seeds.size() == checkpoints.size()) {
        loading.remove(group);
        loaded.accept(seeds);
        return;
      }
      GroupCheckpoint checkpoint = checkpoints.get(seeds.size());
      long kept = plan.losses().lastKept(checkpoint.position());
      remnants.read(
          checkpoint,
          in -> {
            Engine engine = sift(Engine.read(in), kept);
            // The log may have used positions again before its leap. Only those up to the last
            // body are known to be this feed's, by a BodyCheck.
            return new Rebuilder.Seed(
                engine, kept < checkpoint.position() ? engine.rewind() : kept);
          },
          seed -> {
            seeds.add(seed);
            next();
          },
          () -> loading.remove(group));
    }

    /** What the engine has of the group as of a position, less what earlier seeds have. */
    private Engine sift(Engine engine, long kept) {
      Engine seed =
          engine
              .split(key -> isWanted(key) && !Lineage.names(engine, key, body -> body > kept))
              .matching();
      seed.ended().keepOnly(fate -> fate.position() <= kept);
      seed.ended().noteThrough(after);
      return seed;
    }

    private boolean isWanted(SubscriptionKey key) {
      Group located = plan.locate(key);
      return key.position() <= after
          && located != null
          && located.id() == group
          && seeds.stream().noneMatch(seed -> seed.engine().contains(key.position()));
    }
  }
}

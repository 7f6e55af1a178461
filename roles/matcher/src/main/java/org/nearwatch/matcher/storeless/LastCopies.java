package org.nearwatch.matcher.storeless;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.rebuild.Rebuilder;

/** Looks after the states that do not run, but may be all that is left of their groups. */
public final class LastCopies {
  private final Env env;
  private final List<Address> logs;
  private final String self;
  private final Copies copies;
  private final Revival revival;
  private final Remnants remnants;
  private final Seeds seeds;

  /** {@code changed} is run when a copy goes back to its checkpoint. */
  public LastCopies(
      Env env, List<Address> logs, String self, Storage storage, Copies copies, Runnable changed) {
    this.env = env;
    this.logs = logs;
    this.self = self;
    this.copies = copies;
    revival = new Revival(env, logs, storage, copies, changed);
    remnants = new Remnants(storage, copies);
    seeds = new Seeds(remnants, new RemnantFetcher(env, logs, self, storage));
  }

  /** Begins to look for the other parents of the halves that are stranded here. */
  public void watchHalves(Supplier<Plan> plan) {
    new Stranding(env, logs, self, copies, plan);
  }

  /** The copy's route has been refused, and it has stopped. */
  public void onRefused(Copy copy) {
    revival.onRefused(copy);
  }

  /** To be called before any copy is dropped under the plan. It may itself have some dropped. */
  public void keepRemnants(Plan plan, Consumer<Copy> drop) {
    remnants.keep(plan, drop);
  }

  /** Reads what a group takes over from a lost one. Ask again until {@code loaded} is called. */
  public void loadSeeds(
      Plan plan, int group, Rescue rescue, Consumer<List<Rebuilder.Seed>> loaded) {
    seeds.load(plan, group, rescue, loaded);
  }

  /** Reads a remnant for another matcher, or gives null. */
  public void readRemnant(int group, long position, Consumer<@Nullable CopySnapshot> done) {
    GroupCheckpoint found = remnants.find(group, position);
    if (found == null) {
      done.accept(null);
      return;
    }
    remnants.read(
        found,
        in -> Arrays.copyOfRange(in.array(), in.offset(), in.offset() + in.remaining()),
        state -> {
          long[] bodies = found.bodies().toArray();
          done.accept(
              new CopySnapshot(group, position, 0, found.point(), state, state.length, bodies));
        },
        () -> done.accept(null));
  }

  public void report(NodeStatus.Builder status) {
    revival.report(status);
    remnants.report(status);
  }
}

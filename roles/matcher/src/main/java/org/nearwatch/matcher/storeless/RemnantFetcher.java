package org.nearwatch.matcher.storeless;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.transfer.SnapshotImport;
import org.nearwatch.replica.Message;

/** Copies the remnants of lost groups from whichever matcher has them, one at a time. */
final class RemnantFetcher {
  /** One that is not to be had rests so long, and the others get their turns. */
  private static final long RETRY_MILLIS = 1000;

  private final Env env;
  private final List<Address> logs;
  private final String self;
  private final Storage storage;
  private final Set<Remnant> resting = new HashSet<>();
  private boolean busy;

  RemnantFetcher(Env env, List<Address> logs, String self, Storage storage) {
    this.env = env;
    this.logs = logs;
    this.self = self;
    this.storage = storage;
  }

  /** Does nothing while it is busy, so ask again until {@code stored} is called. */
  void fetch(Plan plan, Remnant remnant, Consumer<GroupCheckpoint> stored) {
    if (!busy && !resting.contains(remnant)) {
      busy = true;
      ArrayDeque<Address> sources = new ArrayDeque<>();
      plan.withRole(Role.MATCHER).stream()
          .filter(matcher -> !matcher.name().equals(self))
          .forEach(matcher -> sources.add(matcher.node().address()));
      tryNext(
          sources,
          new SnapshotImport.Request(
              Message.REMNANT, remnant.source(), remnant.position(), plan.position(), logs),
          stored,
          () -> {
            resting.add(remnant);
            env.loop().schedule(RETRY_MILLIS, () -> resting.remove(remnant));
          });
    }
  }

  private void tryNext(
      ArrayDeque<Address> sources,
      SnapshotImport.Request request,
      Consumer<GroupCheckpoint> stored,
      Runnable failed) {
    Address source = sources.poll();
    if (source == null) {
      busy = false;
      failed.run();
      return;
    }
    var _ =
        new SnapshotImport(
            env,
            storage,
            source,
            request,
            outcome -> {
              if (outcome instanceof SnapshotImport.Fetched fetched) {
                busy = false;
                storage.bodies().missing().addAll(fetched.lacking());
                stored.accept(fetched.checkpoint());
              } else {
                tryNext(sources, request, stored, failed);
              }
            });
  }
}

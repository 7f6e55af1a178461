package org.nearwatch.matcher;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.mending.BodyMender;
import org.nearwatch.matcher.storeless.LastCopies;
import org.nearwatch.matcher.transfer.TransferServer;

/** What this matcher tells other matchers about its copies. */
record Peers(
    String self,
    Copies copies,
    BodyMender mender,
    Reconciler reconciler,
    LastCopies lastCopies,
    FormatLevel level)
    implements TransferServer.Source {

  @Override
  public boolean mayHave(int group) {
    return copies.hasUsable(group) || copies.halfFrom(group) != null;
  }

  @Override
  public @Nullable CopySnapshot snapshot(int group, long leastPosition) {
    Copy whole = copies.get(group);
    Copy copy =
        whole != null && whole.isRunning() && whole.offered ? whole : copies.halfFrom(group);
    return copy != null && copy.position >= leastPosition && !copy.tooLargeToSave
        ? copy.snapshot(new WireWriter(Math.toIntExact(copy.engine().bytes())), level)
        : null;
  }

  @Override
  public void remnant(int group, long position, Consumer<@Nullable CopySnapshot> done) {
    if (reconciler.hasPlan()) {
      lastCopies.readRemnant(group, position, done);
    } else {
      done.accept(null);
    }
  }

  @Override
  public void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done) {
    mender.fetch(group, positions, done);
  }

  @Override
  public boolean isVouchedFor() {
    return reconciler.hasPlan();
  }

  /**
   * Two matchers never drop a group on each other's word: each speaks only for a group that it has
   * now, and that a plan at least as new as the asker's gives to it and not to the asker.
   */
  @Override
  public boolean onOffer(int group, NodeSpec from, long planVersion) {
    reconciler.fetcher().offer(group, from.address());
    Plan plan = reconciler.plan();
    Group planned = plan.groups().get(group);
    Copy copy = copies.get(group);
    return plan.version() >= planVersion
        && planned != null
        && planned.holder(self) != null
        && planned.holder(from.name()) == null
        && copy != null
        && copy.isLive()
        && copy.hasOwnCheckpoint
        && mender.isWhole(copy);
  }
}

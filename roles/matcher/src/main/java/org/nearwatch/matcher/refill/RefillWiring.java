package org.nearwatch.matcher.refill;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Priority;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.PositionList;
import org.nearwatch.matcher.room.WakeRoom;
import org.nearwatch.routing.RouteClient;
import org.nearwatch.storage.StoreClient;

/**
 * Joins the running copies to the {@link Refiller} and the {@link Stock}, once there is a store.
 */
public final class RefillWiring {
  private final Env env;
  private final List<Address> logs;
  private final StoreClient store;
  private final RouteClient routes;
  private final Stock stock;

  /** Null unless the cluster has a store. */
  private @Nullable Refiller refiller;

  private StorePast.Backlog backlog = StorePast.Backlog.NONE;

  public RefillWiring(
      Env env,
      List<Address> logs,
      StoreClient store,
      RouteClient routes,
      BodyStore bodies,
      BooleanSupplier diskTakesStock) {
    this.env = env;
    this.logs = logs;
    this.store = store;
    this.routes = routes;
    // Results that wait for a fill have more need of the store.
    stock =
        new Stock(
            env.loop(),
            store,
            bodies,
            () -> refiller != null && !refiller.hasBacklog() && diskTakesStock.getAsBoolean());
  }

  public boolean hasBegun() {
    return refiller != null;
  }

  /** As of the last review. */
  public StorePast.Backlog backlog() {
    return backlog;
  }

  public void begin(List<Copy> running, WakeRoom wakeRoom, long laneBytes) {
    refiller =
        new Refiller(
            env.loop(), new FeedWriter(env, logs, Priority.OWED), store, wakeRoom, laneBytes);
    running.forEach(this::add);
  }

  public void follow(Plan plan) {
    if (refiller != null) {
      refiller.follow(plan, env.level());
    }
  }

  public void add(Copy copy) {
    if (refiller != null) {
      refiller.add(copy.group, copy.engine(), new Standing(copy, routes));
      stock.add(copy.group, copy.engine(), () -> copy.durablePosition);
    }
  }

  public void remove(int group) {
    if (refiller != null) {
      refiller.remove(group);
      stock.remove(group);
    }
  }

  /** The group's engine has applied a batch. */
  public void afterApply(int group) {
    stock.afterApply(group);
  }

  /** Takes up what the engines have come to want. */
  public void review() {
    if (refiller != null) {
      refiller.review();
      backlog = refiller.backlog();
      stock.review();
    }
  }

  /** The heap that the wants take. */
  public long bytes() {
    return refiller == null ? 0 : refiller.bytes();
  }

  /** The stocked bodies, which no checkpoint names. */
  public List<PositionList> claims() {
    return stock.claims();
  }

  public void report(NodeStatus.Builder status) {
    requireNonNull(refiller).report(status);
    stock.report(status);
  }

  private record Standing(Copy copy, RouteClient routes) implements Refiller.Standing {
    @Override
    public long position() {
      return copy.position;
    }

    @Override
    public boolean isServed() {
      return copy.offered;
    }

    @Override
    public boolean isCurrent() {
      return routes.isCaughtUp(copy.group);
    }

    @Override
    public boolean isSource() {
      return routes.isSource(copy.group);
    }
  }
}

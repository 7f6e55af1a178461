package org.nearwatch.matcher.transfer;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.replica.Download;
import org.nearwatch.replica.Fetcher;

/** Gets the groups that this matcher lacks, through a {@link Fetcher}. */
public final class GroupFetcher implements Fetcher.Client {
  /** Hears how fetches end. */
  public interface Listener {
    /** The engine's state is that of the checkpoint, which is durable. */
    void onFetched(Engine engine, GroupCheckpoint checkpoint);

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

  private final Env env;
  private final List<Address> logs;
  private final String self;
  private final Storage storage;
  private final Listener listener;
  private final Fetcher fetcher;
  private Plan plan = Plan.EMPTY;

  public GroupFetcher(
      Env env, List<Address> logs, String self, Storage storage, Listener listener) {
    this.env = env;
    this.logs = logs;
    this.self = self;
    this.storage = storage;
    this.listener = listener;
    fetcher = new Fetcher(env, self, this);
  }

  /** Sets the groups to fetch, all of which the plan gives to this matcher, and drops any other. */
  public void want(Plan latest, List<Integer> groups) {
    plan = latest;
    fetcher.want(latest, groups);
  }

  /** Notes a matcher outside the plan's holders that has state of the group. */
  public void offer(int group, Address from) {
    fetcher.offer(group, from);
  }

  /** How many copies have been fetched. */
  public long fetched() {
    return fetcher.fetched();
  }

  @Override
  public List<String> holders(int id) {
    return group(id).matchers();
  }

  @Override
  public boolean comesInHalves(int id) {
    return !plan.hasStore() && group(id).parents().size() == 2;
  }

  @Override
  public Download download(int id, boolean half, Address source, Consumer<Download.Outcome> done) {
    Group group = group(id);
    // The log keeps the feed for this matcher from the record that made it a holder, no earlier.
    long since = Objects.requireNonNull(group.holder(self)).since();
    SnapshotImport.Request request =
        half
            ? new SnapshotImport.Request(
                listener.missingParent(group), group.bornAt() - 1, plan.position(), logs)
            : new SnapshotImport.Request(id, since, plan.position(), logs);
    return new SnapshotImport(env, storage, source, request, done);
  }

  @Override
  public void onFetched(Download.Outcome outcome) {
    SnapshotImport.Fetched fetched = (SnapshotImport.Fetched) outcome;
    storage.bodies().missing().addAll(fetched.lacking());
    listener.onFetched(fetched.engine(), fetched.checkpoint());
  }

  @Override
  public void onNoSource(int id) {
    listener.onNoSource(group(id));
  }

  @Override
  public boolean hasRoom() {
    return listener.hasRoom();
  }

  private Group group(int id) {
    return Objects.requireNonNull(plan.groups().get(id));
  }
}

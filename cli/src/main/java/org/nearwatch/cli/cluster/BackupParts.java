package org.nearwatch.cli.cluster;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.matcher.transfer.GroupBackup;
import org.nearwatch.store.ShardBackup;

/** What a backup needs beside the log: the store's shards, or the groups if there is no store. */
interface BackupParts {
  /** The state of one part at a position. */
  record Snapshot(long position, List<String> files, boolean isDamaged) {}

  /** What they are called, in the plural. */
  String name();

  /** The nodes that hold each part, by its number. */
  SortedMap<Integer, List<String>> holders(Plan plan);

  /** No snapshot from before this position will do, whatever feed follows it. */
  long leastPosition(Plan plan, int part);

  /** Tries once, and gives null if the source had none. */
  void take(
      Plan plan, int part, Address source, long leastPosition, Consumer<@Nullable Snapshot> done);

  /** Whether a snapshot is arriving that may take longer than a backup's patience. */
  boolean isReceiving();

  final class Groups implements BackupParts {
    private final Env env;
    private final List<Address> logs;
    private final RosterClient rosters;
    private int tries;

    Groups(Env env, List<Address> logs, RosterClient rosters) {
      this.rosters = rosters;
      this.env = env;
      this.logs = logs;
    }

    @Override
    public String name() {
      return "groups";
    }

    @Override
    public SortedMap<Integer, List<String>> holders(Plan plan) {
      SortedMap<Integer, List<String>> holders = new TreeMap<>();
      plan.groups().forEach((id, group) -> holders.put(id, group.matchers()));
      return holders;
    }

    @Override
    public long leastPosition(Plan plan, int part) {
      return 0;
    }

    @Override
    public void take(
        Plan plan,
        int part,
        Address source,
        long leastPosition,
        Consumer<@Nullable Snapshot> done) {
      Set<Long> nowhere =
          rosters.roster().sightings().values().stream()
              .filter(Roster.Sighting::up)
              .flatMap(each -> each.status().missingBodies().stream())
              .collect(toSet());
      GroupBackup.take(
          env,
          logs,
          ++tries,
          source,
          part,
          leastPosition,
          nowhere::contains,
          taken ->
              done.accept(
                  taken == null
                      ? null
                      : new Snapshot(taken.position(), taken.files(), taken.lacksBodies())));
    }

    @Override
    public boolean isReceiving() {
      return false;
    }
  }

  final class Shards implements BackupParts {
    private final ShardBackup backup;

    Shards(Env env) {
      backup = new ShardBackup(env);
    }

    @Override
    public String name() {
      return "shards";
    }

    @Override
    public SortedMap<Integer, List<String>> holders(Plan plan) {
      SortedMap<Integer, List<String>> holders = new TreeMap<>();
      plan.shards().forEach(shard -> holders.put(shard.number(), shard.stores()));
      return holders;
    }

    /** Between a leap and the planner's choice, a shard's copies may differ. */
    @Override
    public long leastPosition(Plan plan, int part) {
      Shard shard = plan.shards().get(part);
      return shard.isSettled(plan.losses()) ? shard.choice().at() : Long.MAX_VALUE;
    }

    @Override
    public void take(
        Plan plan,
        int part,
        Address source,
        long leastPosition,
        Consumer<@Nullable Snapshot> done) {
      backup.take(
          plan,
          part,
          source,
          leastPosition,
          taken ->
              done.accept(
                  taken == null
                      ? null
                      : new Snapshot(taken.position(), taken.files(), taken.isScarred())));
    }

    @Override
    public boolean isReceiving() {
      return backup.isReceiving();
    }
  }
}

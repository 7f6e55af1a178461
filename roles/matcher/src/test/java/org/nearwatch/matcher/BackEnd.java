package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.log.Samples;
import org.nearwatch.log.SimLog;
import org.nearwatch.matcher.room.HeapShares;
import org.nearwatch.router.RouterNode;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production log, routers r1 and r2, and matchers m1 to m3 in a simulated world, under load and
 * with a watcher. The test is the planner. Groups 1 (west) and 2 (east) start on m1 and m2.
 */
final class BackEnd {
  /** Checkpoints are rare and the log keeps everything. */
  static final Settings PATIENT = Settings.DEFAULTS;

  /** Checkpoints are frequent, and neither the log nor the routers keep what they need not. */
  static final Settings FORGETFUL =
      Settings.DEFAULTS
          .with(Setting.CHECKPOINT_MILLIS, 500)
          .with(Setting.RETENTION_BYTES, 0)
          .with(Setting.ROUTER_RING_BYTES, 16 << 10);

  static final List<String> MATCHERS = List.of("m1", "m2", "m3");
  private static final Logger LOG = LoggerFactory.getLogger(BackEnd.class);
  private static final long LIMIT_MILLIS = 60_000;

  final SimWorld world;
  final History history;
  private final ClusterSpec cluster;
  private final SimLog log;
  private final Map<String, Node> nodes = new HashMap<>();
  private final Env client;
  private DeliveryClient gateway;
  private Watcher watcher;
  private WatchStream stream;
  private Plan plan = Plan.EMPTY;
  private HeapShares heap = HeapShares.of(2L << 30);
  private boolean loaded = true;
  private boolean watching;

  BackEnd(long seed, Settings settings) {
    world = new SimWorld(seed);
    List<NodeSpec> specs = new ArrayList<>(SimLog.threeNodes());
    List<Step> steps = new ArrayList<>();
    for (String name : List.of("r1", "r2", "m1", "m2", "m3")) {
      Role role = name.startsWith("r") ? Role.ROUTER : Role.MATCHER;
      specs.add(new NodeSpec(name, role, name, address(name), 0));
      steps.add(new Step.PutMember(new Member(specs.getLast(), false)));
    }
    cluster = new ClusterSpec(specs, settings);
    log = new SimLog(world, cluster);
    log.awaitReady();
    List.of("r1", "r2", "m1", "m2", "m3").forEach(this::start);
    client = world.node(address("client")).boot();
    gateway = new DeliveryClient(client, 0);
    history = new History(log::writer, world.random().split());

    Branch halves = new Branch.Fork(new Split.Longitude(0), leaf(1), leaf(2));
    steps.add(new Step.AddLane(halves, List.of(List.of("m1", "m2"), List.of("m1", "m2"))));
    change(steps.toArray(Step[]::new));
    for (int i = 0; i < 30; i++) {
      history.subscribe(true);
    }
    await("the subscriptions", history::isQuiet);
    watchFrom(0);
    writeMore();
    awaitCopies();
    world.runFor(500);
  }

  /** A cluster whose feed no longer reaches back far enough to rebuild any group. */
  static BackEnd pastItsStart(long seed) {
    BackEnd cluster = new BackEnd(seed, FORGETFUL);
    cluster.awaitTrimmed(cluster.history.position());
    return cluster;
  }

  void watchFrom(long position) {
    watching = true;
    watcher = new Watcher(history.standing());
    stream = gateway.watch(new Watching(history.standing(), position, 0, false, 50), watcher);
  }

  private void writeMore() {
    if (loaded) {
      history.post();
      history.post();
      history.churn();
    }
    world.after(40, this::writeMore);
  }

  /** A gateway forgets its plan when it finds that the log has lost it. */
  void restartGateway() {
    stopWatching();
    gateway.close();
    gateway = new DeliveryClient(client, 0);
  }

  /** Until the next {@link #assertExact}. */
  void stopWatching() {
    stream.close();
    watching = false;
  }

  void setLoaded(boolean on) {
    loaded = on;
  }

  static Address address(String name) {
    return new Address(name, 7000);
  }

  List<Address> logAddresses() {
    return log.addresses();
  }

  SimNode node(String name) {
    return world.node(address(name));
  }

  void start(String name) {
    NodeSpec spec =
        cluster.nodes().stream().filter(each -> each.name().equals(name)).findAny().orElseThrow();
    LOG.debug("starting {} with {}", name, node(name).disk().list());
    Env env = node(name).boot();
    Node node =
        spec.role() == Role.ROUTER
            ? new RouterNode(env, cluster, spec)
            : new MatcherNode(env, cluster, spec, heap);
    PresenceReporter.start(env, cluster, spec, node);
    nodes.put(name, node);
  }

  /** Holds for the matchers that start from now on. */
  void setHeapRoom(long bytes) {
    heap = new HeapShares(bytes, heap.unwrittenBytes(), heap.requests());
  }

  /** The same, with nothing kept beside the room for work on groups. */
  void setWholeHeap(long bytes) {
    heap = new HeapShares(bytes, heap.unwrittenBytes(), heap.requests(), 0);
  }

  void restartOn(String name, SimDisk disk) {
    node(name).kill();
    node(name).replaceDisk(disk);
    start(name);
  }

  void wipe(String... matchers) {
    Arrays.stream(matchers).forEach(name -> restartOn(name, new SimDisk()));
  }

  /** Keeps the watcher from seeing what the matchers have, or lets it again. */
  void cutWatcher(boolean cut) {
    if (cut) {
      MATCHERS.forEach(name -> world.network().cut(address("client"), address(name)));
    } else {
      world.network().heal();
    }
  }

  /** Stops a matcher, and deletes its checkpoints of a group. */
  void stopWithout(String matcher, int group) throws IOException {
    node(matcher).kill();
    SimDisk disk = node(matcher).disk();
    for (String file : files(matcher, "checkpoint")) {
      WireReader head = new WireReader(disk.readAll(file));
      head.skip(2 * Integer.BYTES);
      head.string();
      head.varint();
      if (head.varint() == group) {
        disk.delete(file);
      }
    }
  }

  /** Leaves each log node less than twice its reserve, which is ample for any test's feed. */
  void tightenLogDisks() {
    long reserve = cluster.settings().get(Setting.DISK_RESERVE_BYTES);
    log.addresses().forEach(each -> world.node(each).disk().setCapacityBytes(2 * reserve));
  }

  void cutFromLog(String name) {
    log.addresses().forEach(each -> world.network().cut(each, address(name)));
  }

  NodeStatus status(String name) {
    NodeStatus.Builder status = new NodeStatus.Builder(plan.members().get(name).node());
    nodes.get(name).report(status);
    return status.build();
  }

  long figure(String name, String figure) {
    return Math.round(status(name).figures().getOrDefault(figure, 0.0));
  }

  List<Integer> liveGroups(String name) {
    return Arrays.stream(status(name).liveGroups()).boxed().toList();
  }

  List<String> files(String name, String kind) {
    return node(name).disk().list().stream().filter(file -> file.startsWith(kind)).toList();
  }

  Plan plan() {
    return plan;
  }

  /** Returns the position of the change. */
  long change(Step... steps) {
    long position = changeUnseen(steps);
    gateway.follow(plan);
    return position;
  }

  /** Changes the plan without telling the gateway. */
  long changeUnseen(Step... steps) {
    PlanChange change = new PlanChange(plan.version(), List.of(steps));
    Outcome outcome = log.propose(change);
    try {
      plan = plan.apply(change, outcome.position());
    } catch (Plan.RejectedException e) {
      throw new AssertionError(e);
    }
    assertThat(outcome.isInFeed()).isTrue();
    LOG.debug("at position {}: {}", outcome.position(), change);
    return outcome.position();
  }

  boolean takesWrites() {
    return log.append(Samples.posts("probe", 1)).getFirst().isInFeed();
  }

  long entries() {
    return log.consensus().nextIndex();
  }

  /** Restarts the log with only its first entries, which made the given plan. */
  void loseAfter(long entries, Plan survivor) {
    loseAfter(entries, survivor, log.addresses().stream().map(_ -> new SimDisk()).toList());
  }

  ModelConsensus consensus() {
    return log.consensus();
  }

  List<SimDisk> logDisks() {
    return log.addresses().stream().map(address -> world.node(address).disk().copy()).toList();
  }

  void loseAfter(long entries, Plan survivor, List<SimDisk> disks) {
    // A gateway ends its streams when it starts again, or finds that the plan was lost.
    stream.close();
    log.addresses().forEach(address -> world.node(address).kill());
    for (int i = 0; i < disks.size(); i++) {
      world.node(log.addresses().get(i)).replaceDisk(disks.get(i));
    }
    log.consensus().loseFrom(entries);
    log.restartWriter();
    log.specs().forEach(log::start);
    plan = survivor;
  }

  /**
   * Forces the log on, watches anew as a client must, and returns the position of the plan record
   * that marks the far side.
   */
  long leap() {
    return leap(log.consensus()::leap);
  }

  /** The same, but it lands past the leaps of other histories too, as a real one does. */
  long leapByTheClock() {
    return leap(() -> log.consensus().leapAt(log.addresses().getFirst()));
  }

  private long leap(Runnable commit) {
    log.awaitReady();
    stream.close();
    commit.run();
    List<Plan> heard = new ArrayList<>(List.of(plan));
    PlanFollower follower = new PlanFollower(client, log.addresses(), heard::add);
    await("the leap", () -> heard.getLast().version() > plan.version());
    follower.close();
    plan = heard.getLast();
    gateway.follow(plan);
    watchFrom(plan.position());
    return plan.position();
  }

  /** Splits by hash, and returns the children. */
  List<Integer> split(int group, int ways) {
    List<Integer> children = splitUnseen(group, ways);
    gateway.follow(plan);
    return children;
  }

  List<Integer> splitUnseen(int group, int ways) {
    int first = plan.nextGroupId();
    Branch into = leaf(first);
    for (int child = first + 1; child < first + ways; child++) {
      into = new Branch.Fork(new Split.Hash(child), into, leaf(child));
    }
    changeUnseen(new Step.SplitGroup(group, into, "test"));
    return into.groups();
  }

  int merge(int low, int high) {
    int merged = plan.nextGroupId();
    change(new Step.MergeGroups(low, high, merged, "test"));
    return merged;
  }

  /** Ends all its subscriptions, and returns the empty group that takes its place. */
  int giveUp(int group) {
    return giveUp(group, Rescue.NONE, _ -> false);
  }

  /** {@code inRemnant} picks the older subscriptions that must go on. */
  int giveUp(int group, Rescue rescue, Predicate<SubscriptionKey> inRemnant) {
    Plan before = plan;
    long position = change(new Step.GiveUp(group, plan.nextGroupId(), rescue));
    long through = rescue.prunes() ? position : Math.min(position, rescue.after());
    history.lose(
        key ->
            key.position() <= through && before.locate(key).id() == group && !inRemnant.test(key));
    return before.nextGroupId();
  }

  long oldestPosition() {
    return log.specs().stream()
        .mapToLong(each -> log.node(each).oldestPosition())
        .min()
        .orElseThrow();
  }

  private static Branch leaf(int group) {
    return new Branch.Leaf(group);
  }

  /** Looks every 10 ms, since a status is costly to make after each event. */
  void await(String what, BooleanSupplier condition) {
    for (long waited = 0; !condition.getAsBoolean(); waited += 10) {
      if (waited > LIMIT_MILLIS) {
        throw new AssertionError("waited in vain for " + what + describe());
      }
      world.runFor(10);
    }
  }

  private String describe() {
    StringBuilder text = new StringBuilder("\n" + plan.groups().values());
    for (String name : MATCHERS) {
      NodeStatus status = status(name);
      text.append(
          "\n%s: live %s at %d, %s"
              .formatted(name, liveGroups(name), status.position(), status.figures()));
    }
    return text.toString();
  }

  /** Waits until each running matcher has just its groups, live, with one checkpoint each. */
  void awaitCopies() {
    for (String name : MATCHERS) {
      if (node(name).isRunning()) {
        List<Integer> groups = groupsOf(name).stream().map(Group::id).toList();
        long born = groupsOf(name).stream().mapToLong(Group::bornAt).max().orElse(0);
        await(
            name + " to hold " + groups,
            () ->
                liveGroups(name).equals(groups)
                    && files(name, "checkpoint").size() == groups.size()
                    && figure(name, "copies_durable") == groups.size()
                    && status(name).position() >= born);
      }
    }
  }

  /** Waits until no log node has the feed after a position. */
  void awaitTrimmed(long position) {
    await("the log to drop position " + position, () -> isTrimmed(position));
  }

  boolean isTrimmed(long position) {
    return log.addresses().stream().allMatch(source -> isTrimmed(source, position));
  }

  private boolean isTrimmed(Address source, long position) {
    List<Boolean> answers = new ArrayList<>();
    FeedReader reader =
        new FeedReader(
            client,
            List.of(source),
            position,
            new FeedReader.Listener() {
              @Override
              public void onTick(Tick tick) {
                answers.add(false);
              }

              @Override
              public void onTrimmed(long oldestPosition) {
                answers.add(true);
              }
            });
    await("a log node's answer", () -> !answers.isEmpty());
    reader.close();
    return answers.getFirst();
  }

  /** Waits until the stream has passed all writes, of which no more may be coming. */
  void awaitProgress() {
    if (!watching) {
      watchFrom(0);
    }
    await("the writes", history::isQuiet);
    // A writer that has started anew knows no position until it has written.
    await("the watcher", () -> watcher.hasReached(Math.max(history.position(), plan.position())));
  }

  /** Holds the stream, and every copy on a running matcher, to the brute force. */
  void assertExact() {
    awaitCopies();
    boolean wasLoaded = loaded;
    loaded = false;
    awaitProgress();
    watcher.assertExact(history);
    for (String name : MATCHERS) {
      if (node(name).isRunning()) {
        readAll(name)
            .forEach(
                (key, outcome) -> {
                  if (history.isLost(key)) {
                    assertThat(outcome).isInstanceOf(ReadOutcome.Lost.class);
                    return;
                  }
                  assertThat(outcome)
                      .as("%s on %s", key, name)
                      .isInstanceOf(ReadOutcome.Found.class);
                  ReadOutcome.Found found = (ReadOutcome.Found) outcome;
                  history.assertExact(key, found.position(), found.matches());
                });
      }
    }
    loaded = wasLoaded;
  }

  void assertExactIfServed(String matcher) {
    readAll(matcher)
        .forEach(
            (key, outcome) -> {
              if (outcome instanceof ReadOutcome.Found found) {
                history.assertExact(key, found.position(), found.matches());
              }
            });
  }

  ReadOutcome read(SubscriptionKey key) {
    List<ReadOutcome> outcomes = new ArrayList<>();
    gateway.read(key, plan.position(), 5_000_000_000L, outcomes::add);
    await("the read", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  /** Reads all that one matcher should hold, through a plan that names no other. */
  Map<SubscriptionKey, ReadOutcome> readAll(String name) {
    return read(
        name,
        history.subscriptions().stream()
            .filter(key -> plan.locate(key).holder(name) != null)
            .toList());
  }

  Map<SubscriptionKey, ReadOutcome> read(String name, List<SubscriptionKey> keys) {
    TreeMap<Integer, Group> groups = new TreeMap<>(plan.groups());
    for (Group group : groupsOf(name)) {
      List<Group.Holder> alone = List.of(group.holder(name));
      groups.put(group.id(), new Group(group.id(), group.bornAt(), group.parents(), alone));
    }
    DeliveryClient reader = new DeliveryClient(client, 0);
    reader.follow(
        new Plan(
            plan.version(),
            plan.position(),
            plan.lanes(),
            groups,
            new TreeMap<>(Map.of(name, plan.members().get(name))),
            plan.nextGroupId(),
            1,
            false,
            "",
            0,
            List.of(),
            plan.losses()));

    Map<SubscriptionKey, ReadOutcome> outcomes = new HashMap<>();
    for (SubscriptionKey key : keys) {
      reader.read(key, history.position(), 5_000_000_000L, outcome -> outcomes.put(key, outcome));
    }
    await("the reads", () -> outcomes.size() == keys.size());
    reader.close();
    return outcomes;
  }

  private List<Group> groupsOf(String name) {
    return plan.groups().values().stream().filter(group -> group.holder(name) != null).toList();
  }
}

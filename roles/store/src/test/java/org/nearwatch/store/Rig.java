package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.plan.Draining;
import org.nearwatch.core.plan.Health;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.plan.ShardCopies;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Format;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.History;
import org.nearwatch.feed.LogLine;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.Runs;
import org.nearwatch.feed.Testimony;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.log.DeposedLeader;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.log.SimLog;
import org.nearwatch.log.UncommittedTail;
import org.nearwatch.planner.PlannerNode;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Image;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/**
 * A real log, planner, store nodes and client. The matcher and the router only say that they are
 * well.
 */
final class Rig {
  static final int SHARDS = 4;
  static final Address USER = new Address("user", 1);
  static final long LIMIT_MILLIS = 90_000;
  static final Settings SETTINGS =
      Settings.DEFAULTS
          .with(Setting.STORE_SHARDS, SHARDS)
          .with(Setting.CHECKPOINT_MILLIS, 2000)
          .with(Setting.RETRY_WINDOW_POSITIONS, 1000);
  static final StoreSizes SMALL = new StoreSizes(16 << 10, 1 << 20, 600_000);

  /** Of the store nodes that start from now on. */
  StoreSizes sizes = SMALL;

  /** How a call has ended. */
  static final class Heard<T> implements StoreClient.Reply<T> {
    T answer;
    long position = -1;
    int unavailable = -1;

    @Override
    public void onAnswer(T given, long at) {
      answer = given;
      position = at;
    }

    @Override
    public void onUnavailable(int shard) {
      unavailable = shard;
    }
  }

  final SimWorld world;
  final SimLog log;
  final Truth truth;
  final StoreClient client;
  final Map<String, NodeSpec> stores = new TreeMap<>();
  long end;

  /** Whether the store nodes that start from now on reach the log with their sweeps. */
  boolean storesCanWrite = true;

  /** The feed's end, and the reason of each remove that the test did not write. */
  long committed;

  final List<Removal.Reason> swept = new ArrayList<>();

  /** Hears each record as it is committed. */
  Tick.Visitor onRecord = (_, _, _, _) -> {};

  /** The positions of the subscribes that a sweep has ended. */
  final List<Long> expiredSearches = new ArrayList<>();

  final ClusterSpec spec;
  private final Env user;
  private final Map<String, StoreNode> nodes = new HashMap<>();
  private PlanFollower plans;

  /** As a gateway has them: from the answer to its last write. */
  private Runs runs = Runs.NONE;

  private final RosterClient rosters;

  /**
   * Starts {@code s0}, {@code s1} and so on, on these hosts. The log keeps no feed that is not
   * needed.
   */
  Rig(long seed, String... hosts) {
    this(seed, _ -> {}, hosts);
  }

  /** The same, on the disks that {@code prepare} puts in. */
  Rig(long seed, Consumer<Rig> prepare, String... hosts) {
    this(seed, SHARDS, prepare, hosts);
  }

  Rig(long seed, int shards, Consumer<Rig> prepare, String... hosts) {
    this(seed, SETTINGS.with(Setting.STORE_SHARDS, shards), prepare, hosts);
  }

  Rig(long seed, Settings settings, Consumer<Rig> prepare, String... hosts) {
    world = new SimWorld(seed);
    truth = new Truth(new SplittableRandom(seed));
    List<NodeSpec> all = new ArrayList<>(SimLog.threeNodes());
    List<NodeSpec> others =
        List.of(
            node("m", Role.MATCHER, "a"),
            node("r", Role.ROUTER, "a"),
            node("p", Role.PLANNER, "a"));
    for (String host : hosts) {
      stores.put("s" + stores.size(), node("s" + stores.size(), Role.STORE, host));
    }
    all.addAll(others);
    all.addAll(stores.values());
    spec =
        new ClusterSpec(
            all,
            settings.with(Setting.RETENTION_BYTES, 0).with(Setting.DISK_RESERVE_BYTES, 1 << 20));
    log = new SimLog(world, spec);
    log.witness((tick, _) -> tick.forEach(this::witness));
    user = world.node(USER).boot();
    client = new StoreClient(user, 2000, () -> runs);
    followPlans();
    followRuns();
    rosters = new RosterClient(user, spec);
    others.forEach(this::startOther);
    prepare.accept(this);
    stores.keySet().forEach(this::start);
    log.awaitReady();
  }

  private void followRuns() {
    runs = Runs.NONE;
    log.writer().onHistory(history -> runs = history.runs());
  }

  private void followPlans() {
    plans = new PlanFollower(user, spec.logAddresses(), client::onPlan, () -> {});
  }

  /** Lets the client forget the feed, as after a restart, so that it does not notice a rollback. */
  void forgetFeed() {
    plans.close();
    followPlans();
    await("the plan", plans::isKnown);
  }

  /** One that has some posts, of which the feed no longer has the first. */
  static Rig trimmed(String... hosts) {
    Rig rig = new Rig(1, hosts);
    rig.awaitWhole();
    rig.churn(300);
    rig.trimPast(rig.end);
    return rig;
  }

  private void startOther(NodeSpec other) {
    startOther(other, spec);
  }

  private void startOther(NodeSpec other, ClusterSpec file) {
    Env env = world.node(other.address()).boot();
    PresenceReporter.start(
        env,
        file,
        other,
        other.role() == Role.PLANNER ? new PlannerNode(env, file, other) : this::sayWell);
  }

  void restartPlannerWith(Settings settings) {
    NodeSpec planner = spec.withRole(Role.PLANNER).getFirst();
    world.node(planner.address()).kill();
    startOther(planner, new ClusterSpec(spec.nodes(), settings));
  }

  /** The log's disks at one moment. */
  record LogImage(ModelConsensus.Image entries, List<SimDisk> disks) {}

  LogImage imageOfLog() {
    return new LogImage(
        log.consensus().image(),
        log.addresses().stream().map(each -> world.node(each).disk().copy()).toList());
  }

  /** The log's disks as a restore of a backup would make them. */
  LogImage backUpLog() throws IOException {
    Env env = world.node(new Address("backup-" + end, 1)).boot();
    FeedBackup backup = new FeedBackup(env, log.addresses());
    while (backup.extent() == null || backup.extent().end() < end) {
      boolean[] done = {false};
      backup.catchUp(() -> done[0] = true);
      await("the backup", () -> done[0]);
    }
    SimDisk disk = new SimDisk();
    for (String name : backup.finish()) {
      byte[] file = env.disk().readAll(name);
      disk.writeAtomically(name, file, file.length);
    }
    return new LogImage(ModelConsensus.Image.restored(), List.of(disk, disk, disk));
  }

  /** Puts old disks into the log nodes, and restarts the planner, whose plan may be lost. */
  void rollBackTo(LogImage image) {
    NodeSpec planner = spec.withRole(Role.PLANNER).getFirst();
    world.node(planner.address()).kill();
    for (int i = 0; i < image.disks().size(); i++) {
      world.node(log.addresses().get(i)).kill();
      world.node(log.addresses().get(i)).replaceDisk(image.disks().get(i).copy());
    }
    log.consensus().goBackTo(image.entries());
    log.specs().forEach(log::start);
    log.restartWriter();
    followRuns();
    startOther(planner);
  }

  void forceRecoveryFrom(LogImage image) {
    long before = plan().losses().leaptTo();
    rollBackTo(image);
    log.consensus().leapAt(log.addresses().getFirst());
    await("the leap", () -> plan().losses().leaptTo() > before);
    end = plan().losses().leaptTo();
  }

  /**
   * The same from a leader that had been cut off with an entry of these posts, which nobody
   * committed. It is left out if the store nodes that are up can prove that.
   */
  void forceRecoveryFromDeposed(LogImage image, int posts) {
    List<byte[]> records =
        Stream.generate(truth::lasting).limit(posts).map(Truth.Draft::record).toList();
    log.addresses().forEach(node -> world.node(node).kill());
    List<History> seen = askWitnesses(image).answers().stream().flatMap(List::stream).toList();
    forceRecoveryFrom(
        new LogImage(
            DeposedLeader.logOf(
                image.entries(), image.disks().getFirst(), spec.settings(), records, seen),
            image.disks()));
  }

  Testimony.Heard askWitnesses(LogImage image) {
    List<Testimony.Heard> heard = new ArrayList<>();
    Testimony.gather(user, UncommittedTail.witnesses(image.disks().getFirst(), spec), heard::add);
    await("the store's word", () -> !heard.isEmpty());
    return heard.getFirst();
  }

  private void witness(long position, byte[] data, int at, int length) {
    committed = position;
    onRecord.visit(position, data, at, length);
    if (RecordKind.REMOVE.isAt(data, at) && Removal.reason(data, at) != Removal.Reason.WITHDRAWN) {
      swept.add(Removal.reason(data, at));
    } else if (RecordKind.UNSUBSCRIBE.isAt(data, at) && Records.isExpiry(data, at, length)) {
      expiredSearches.add(Records.key(data, at, position).position());
    }
  }

  long wallMillis() {
    return user.loop().wallMillis();
  }

  private void sayWell(NodeStatus.Builder status) {
    status.ready(true).durablePosition(Long.MAX_VALUE);
    status.liveGroups(plan().groups().keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  /** A host that is called {@code ZONE/NAME} is in that zone. */
  private static NodeSpec node(String name, Role role, String host) {
    String zone = host.substring(0, Math.max(0, host.indexOf('/')));
    return new NodeSpec(name, role, zone, host, new Address(name, 1), 0);
  }

  Plan plan() {
    return plans.plan();
  }

  SimNode machine(String store) {
    return world.node(stores.get(store).address());
  }

  void join(String store, String host) {
    stores.put(store, node(store, Role.STORE, host));
    start(store);
  }

  /** Lets a new node on its host take all copies of one that is down. */
  void replace(String store, String heir) {
    join(heir, stores.get(store).host());
    await("the heir", () -> plan().shards().stream().allMatch(each -> each.holder(store) == null));
  }

  void start(String store) {
    Env env = storesCanWrite ? machine(store).boot() : muted(machine(store).boot());
    nodes.put(store, new StoreNode(env, spec, stores.get(store), PostSpeller.NONE, _ -> sizes));
    PresenceReporter.start(env, spec, stores.get(store), nodes.get(store));
  }

  private static Env muted(Env env) {
    Network network =
        new Network() {
          @Override
          public Link connect(Address to, Format service, LinkHandler handler) {
            boolean writes =
                service.equals(WriteProtocol.SERVICE) || service.equals(LogLine.DETOUR);
            return env.network().connect(writes ? new Address("nowhere", 1) : to, service, handler);
          }

          @Override
          public void serve(Format service, Function<Link, LinkHandler> acceptor) {
            env.network().serve(service, acceptor);
          }
        };
    return env.with(network);
  }

  void restartOn(String store, SimDisk disk) {
    machine(store).kill();
    machine(store).replaceDisk(disk);
    start(store);
  }

  /** What an operator does who gives up the copies that a node keeps on hold. */
  void giveUpCopies(String store, int... shards) {
    machine(store).kill();
    Arrays.stream(shards).forEach(shard -> machine(store).disk().delete("shard-" + shard));
    start(store);
  }

  void awaitProblem(String words) {
    await(words, () -> problems().stream().anyMatch(line -> line.contains(words)));
  }

  /** Spoils a byte in each of a shard's segments, this share of the way through it. */
  void damage(String store, int shard, double share) {
    flip(4, store, shard, share);
  }

  /** Flips so many bits of such a byte. */
  void flip(int bits, String store, int shard, double share) {
    SimDisk disk = machine(store).disk();
    for (String name : segments(store)) {
      long size = ShardDraft.owns(shard, name) ? disk.open(name).size() : 0;
      for (int bit = 0; size > 0 && bit < bits; bit++) {
        disk.flipBit(name, (int) (share * (size - 1)), bit);
      }
    }
  }

  void drain(String store) {
    Step step = new Step.PutMember(new Member(stores.get(store), true));
    await("the order to drain", () -> plan().members().containsKey(store));
    while (!log.propose(new PlanChange(plan().version(), List.of(step))).isInFeed()) {
      world.runFor(100);
    }
    await("the drain to be known", () -> plan().members().get(store).draining());
  }

  List<String> drainObstacles(String store) {
    return Draining.obstacles(plan(), rosters.roster(), Map.of(), plan().members().get(store));
  }

  NodeStatus status(String store) {
    NodeStatus.Builder status = new NodeStatus.Builder(stores.get(store));
    nodes.get(store).report(status);
    return status.build();
  }

  double figure(String store, String name) {
    return status(store).figures().getOrDefault(name, 0.0);
  }

  List<String> problems() {
    return Health.problems(plan(), rosters.roster(), Map.of(), List.of(), true);
  }

  List<String> segments(String store) {
    return machine(store).disk().list().stream()
        .filter(name -> name.matches("shard-\\d+-.*"))
        .toList();
  }

  void await(String what, BooleanSupplier condition) {
    for (long until = world.nowMillis() + LIMIT_MILLIS;
        !condition.getAsBoolean();
        world.runFor(50)) {
      assertThat(world.nowMillis())
          .as(() -> what + " " + problems() + plan().shards())
          .isLessThan(until);
    }
  }

  /** Until every shard has just the copies that it should, each live and durable. */
  void awaitWhole() {
    await(
        "a whole store",
        () -> plan().hasStore() && plan().shards().stream().allMatch(this::isWhole));
  }

  private boolean isWhole(Shard shard) {
    ShardCopies copies = new ShardCopies(plan(), rosters.roster());
    return shard.holders().size() == copies.wanted()
        && copies.areEnough(copies.liveHolders(shard))
        && shard.holders().stream()
            .allMatch(
                holder -> {
                  ShardState state = status(holder.store()).shard(shard.number(), holder.since());
                  return machine(holder.store()).isRunning()
                      && state != null
                      && state.live()
                      && state.durablePosition() > 0;
                });
  }

  /** The least position after which a log node has the feed. */
  long oldestPosition() {
    return rosters.roster().oldestPosition().orElse(0);
  }

  void trimPast(long position) {
    await(
        "the feed to be trimmed",
        () -> {
          pad();
          return oldestPosition() > position;
        });
  }

  /** Fills the feed with what the store soon forgets, so that the log can trim. */
  void pad() {
    byte[] record = Records.unsubscribe(new SubscriptionKey(1, 0, 0, 0, 0));
    log.append(Collections.nCopies(200, new Write(record, null)));
  }

  /** Posts so many, and removes a third as many. */
  void churn(int posts) {
    List<Truth.Draft> drafts = Stream.generate(truth::lasting).limit(posts).toList();
    List<Outcome> outcomes =
        log.append(drafts.stream().map(each -> new Write(each.record(), null)).toList());
    for (int i = 0; i < posts; i++) {
      assertThat(outcomes.get(i).isInFeed()).isTrue();
      end = outcomes.get(i).position();
      truth.live.put(end, drafts.get(i));
    }
    if (plan().hasStore()) {
      remove(Stream.generate(truth::anyLive).limit(posts / 3).distinct().sorted().toList());
    }
  }

  void remove(List<Long> posts) {
    List<byte[]> removes =
        posts.stream()
            .map(
                each ->
                    Removal.of(each, truth.live.remove(each).record(), Removal.Reason.WITHDRAWN))
            .toList();
    if (!removes.isEmpty()) {
      Outcome outcome =
          log.append(List.of(new Write(Edit.sweep(end, removes).toRecord(), null))).getFirst();
      assertThat(outcome.isInFeed()).isTrue();
      end = outcome.position();
    }
  }

  <T> Heard<T> call(Consumer<Heard<T>> ask) {
    Heard<T> heard = new Heard<>();
    ask.accept(heard);
    world.await("an answer", 3000, () -> heard.position >= 0 || heard.unavailable >= 0);
    return heard;
  }

  /** Asks all shards, and says whether they answered. An answer must be right. */
  boolean answers() {
    List<Truth.Asked> asked = Stream.generate(truth::question).limit(40).toList();
    Heard<List<Optional<List<StoredMatch>>>> heard =
        call(
            reply ->
                client.nearest(asked.stream().map(Truth.Asked::question).toList(), end, reply));
    if (heard.unavailable >= 0) {
      return false;
    }
    assertThat(heard.position).isGreaterThanOrEqualTo(end);
    assertThat(heard.answer).hasSameSizeAs(asked);
    for (int i = 0; i < asked.size(); i++) {
      Question question = asked.get(i).question();
      List<StoredMatch> matches =
          heard
              .answer
              .get(i)
              .orElseGet(
                  () ->
                      this.<List<StoredMatch>>call(
                              reply -> client.nearestAtAnyCost(question, end, reply))
                          .answer);
      if (matches == null) {
        return false;
      }
      assertThat(matches).isEqualTo(truth.nearest(asked.get(i), plan().shards().size()));
    }
    return true;
  }

  /** Checks that every node's files have just the live posts, byte for byte. */
  void checkFiles() throws IOException {
    for (String store : stores.keySet()) {
      await("checkpoints", () -> status(store).durablePosition() >= end);
      SimDisk disk = machine(store).disk();
      Map<Long, Truth.Draft> found = new TreeMap<>();
      long posts = 0;
      for (int shard = 0; shard < SHARDS; shard++) {
        Image image = ShardCheckpoint.load(shard, disk, Shelf.checkpointName(shard)).image();
        Contents contents = Contents.open(shard, image, disk);
        posts += contents.posts();
        for (Truth.Draft draft : truth.live.values()) {
          for (Stored post : contents.lookUp(draft.id().getBytes(UTF_8))) {
            assertThat(post.record()).isEqualTo(draft.record());
            found.put(post.position(), draft);
          }
        }
        contents.close();
      }
      assertThat(found).isEqualTo(truth.live).hasSize((int) posts);
    }
  }

  /** Checks one node's copies, which must be all, by freezing the others. */
  void checkAlone(String store) {
    stores.keySet().forEach(other -> machine(other).setPaused(!other.equals(store)));
    assertThat(answers()).isTrue();
    assertThat(figure(store, "stored_posts")).isEqualTo(truth.live.size());
    stores.keySet().forEach(other -> machine(other).setPaused(false));
  }
}

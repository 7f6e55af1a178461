package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.nearwatch.sim.Promise.HEALTHY_MEANS_FRESH;
import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;
import static org.nearwatch.sim.Promise.THE_CLUSTER_HEALS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.transfer.GroupBackup;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimWorld;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster whose operator takes backups and images of the log's disks, and goes back to them. The
 * log keeps its whole feed, so that no group is lost.
 */
final class Histories {
  private static final Logger LOG = LoggerFactory.getLogger(Histories.class);
  private static final byte[] WORD = "bike".getBytes(UTF_8);
  private static final int SPAN_E7 = 10_000_000;
  private static final long LIMIT_MILLIS = 60_000;

  /** The disks of some nodes, the consensus's entries, and the writes that those hold. */
  record Image(
      Map<NodeSpec, SimDisk> disks, ModelConsensus.Image entries, List<Lineages.Stored> writes) {}

  final SimWorld world;
  final Dice dice;
  final Cluster cluster;
  final Lineages truth = new Lineages();
  private final List<Resumer> watchers = new ArrayList<>();
  private Address running;
  private int serial;

  Histories(long seed) {
    world = new SimWorld(seed);
    dice = new Dice(world.random().split());
    cluster =
        new Cluster(world, dice.split(), drawn -> drawn.with(Setting.RETENTION_BYTES, 1 << 30));
    world.beforeEachTask(this::starts);
    awaitHealth();
  }

  /** The nodes' own log lines carry the thread's name. */
  private void starts(Address node) {
    running = node;
    if (LOG.isInfoEnabled()) {
      Thread.currentThread().setName(world.nowMillis() + " " + node.host());
    }
  }

  /** Sends posts, subscribes and unsubscribes, one at a time. */
  void write(int count) {
    for (int i = 0; i < count; i++) {
      int lat = dice.between(-SPAN_E7, SPAN_E7);
      int lon = dice.between(-SPAN_E7, SPAN_E7);
      if (truth.issued().isEmpty() || dice.oneIn(3)) {
        store(Records.subscribe(lat, lon, Lineages.K, WORD, new byte[8]));
      } else if (dice.oneIn(8)) {
        store(Records.unsubscribe(dice.any(truth.issued())));
      } else {
        store(Records.post(lat, lon, WORD, new byte[8]));
      }
      runFor(dice.anyScale(200));
    }
    watchers.forEach(Resumer::check);
  }

  private void store(byte[] record) {
    List<Write> write = List.of(new Write(record, ("write " + serial++).getBytes(UTF_8)));
    long deadline = world.nowMillis() + LIMIT_MILLIS;
    while (true) {
      Outcome outcome =
          ask(
              (gateway, answer) -> {
                if (gateway.write(write, all -> answer.accept(all.getFirst())) != null) {
                  answer.accept(new Outcome(Outcome.Status.REFUSED, 0, null));
                }
              });
      if (outcome.isInFeed()) {
        truth.acknowledged(record, outcome);
        return;
      }
      THE_CLUSTER_HEALS.require(world.nowMillis() < deadline, () -> "a write got " + outcome);
      runFor(100);
    }
  }

  /** Adds a client that watches the newest id, and a few of any history. */
  void watch() {
    List<SubscriptionKey> keys = new ArrayList<>(List.of(truth.issued().getLast()));
    for (int i = 0; i < 4; i++) {
      keys.add(dice.any(truth.issued()));
    }
    watchers.add(new Resumer(cluster, truth, dice.split(), keys));
  }

  Image imageOfLog() {
    Map<NodeSpec, SimDisk> disks = new HashMap<>();
    cluster.all(Role.LOG).forEach(log -> disks.put(log, cluster.machine(log).disk().copy()));
    return new Image(disks, cluster.log.consensus().image(), truth.present());
  }

  /** The folders that the commands {@code backup} and {@code restore} would make. */
  Image backUp() throws IOException {
    Env env = world.node(new Address("backup", serial++)).boot();
    FeedBackup feed = new FeedBackup(env, cluster.log.addresses());
    Map<Integer, GroupBackup> groups = new HashMap<>();
    long deadline = world.nowMillis() + LIMIT_MILLIS;
    while (!isWhole(feed, groups, env)) {
      THE_CLUSTER_HEALS.require(world.nowMillis() < deadline, () -> "no backup was made");
      runFor(200);
    }
    Map<NodeSpec, SimDisk> disks = new HashMap<>();
    List<String> logFiles = feed.finish();
    for (NodeSpec log : cluster.all(Role.LOG)) {
      copy(env, logFiles, disks.computeIfAbsent(log, _ -> new SimDisk()));
    }
    var origin = FeedBackup.Origin.decode(env.disk().readAll(FeedBackup.Origin.FILE));
    var end = new FeedMark.Point(origin.end(), origin.checksum());
    for (Group group : feed.extent().plan().groups().values()) {
      for (String holder : group.matchers()) {
        SimDisk disk = disks.computeIfAbsent(cluster.named(holder), _ -> new SimDisk());
        copy(env, groups.get(group.id()).files(), disk);
        for (var mark : FeedMark.ofBackup(origin.cluster(), end).entrySet()) {
          disk.writeAtomically(mark.getKey(), mark.getValue(), mark.getValue().length);
        }
      }
    }
    return new Image(disks, ModelConsensus.Image.restored(), truth.present());
  }

  /** Takes one round of the feed, and a snapshot of each group that it does not lead on from. */
  private boolean isWhole(FeedBackup feed, Map<Integer, GroupBackup> groups, Env env) {
    awaitAnswer(done -> feed.catchUp(() -> done.accept(true)));
    FeedBackup.Extent extent = feed.extent();
    if (extent == null || extent.end() < truth.highest()) {
      return false;
    }
    boolean whole = true;
    for (Group group : extent.plan().groups().values()) {
      GroupBackup taken = groups.get(group.id());
      if (taken == null || !extent.leadsOnFrom(taken.position())) {
        whole = false;
        Address source = cluster.named(dice.any(group.matchers())).address();
        List<Address> logs = cluster.log.addresses();
        groups.put(
            group.id(),
            awaitAnswer(
                done ->
                    GroupBackup.take(
                        env, logs, ++serial, source, group.id(), 0, _ -> false, done)));
      }
    }
    return whole;
  }

  private static void copy(Env from, List<String> files, SimDisk to) throws IOException {
    for (String file : files) {
      byte[] data = from.disk().readAll(file);
      to.writeAtomically(file, data, data.length);
    }
  }

  /** Stops the given nodes, and puts the image's disks, or empty ones, under them. */
  void goBack(Image image, List<NodeSpec> nodes) {
    truth.branch(
        image.writes(),
        cluster.all(Role.LOG).stream()
            .mapToLong(log -> cluster.log.node(log).position())
            .max()
            .orElseThrow());
    LOG.info(
        "{} nodes go back to the write at {}", nodes.size(), image.writes().getLast().position());
    for (NodeSpec node : nodes) {
      cluster.machine(node).kill();
      cluster.machine(node).replaceDisk(image.disks().getOrDefault(node, new SimDisk()).copy());
    }
    cluster.log.consensus().goBackTo(image.entries());
  }

  /** Starts the log nodes, and makes the leap of a forced recovery before any other entry. */
  void forceOn() {
    cluster.all(Role.LOG).forEach(cluster::start);
    cluster.log.consensus().leapAt(dice.any(cluster.log.addresses()));
  }

  /** Waits until the cluster serves the present history, and holds every id and stream to it. */
  void audit() {
    awaitHealth();
    write(1);
    for (SubscriptionKey key : truth.issued()) {
      read(key);
      if (truth.fate(key, truth.highest()) == Lineages.Fate.LOST) {
        // The lost history may have had more lanes than this one.
        read(new SubscriptionKey(key.position(), key.latE7(), key.lonE7(), key.anchor(), 200));
      }
    }
    await(
        () -> watchers.stream().allMatch(watcher -> watcher.hasReached(truth.highest())),
        () -> "a stream does not reach " + truth.highest());
    watchers.forEach(Resumer::check);
  }

  private void read(SubscriptionKey key) {
    ReadOutcome outcome = ask((gateway, answer) -> gateway.read(key, truth.highest(), answer));
    switch (outcome) {
      case ReadOutcome.Found(long at, _, List<SharedPost> matches) ->
          truth.checkResult(
              RESULTS_ARE_EXACT, key, at, matches.stream().map(SharedPost::position).toList());
      case ReadOutcome.Gone(long at) -> truth.checkFate(key, at, Lineages.Fate.UNSUBSCRIBED);
      case ReadOutcome.Lost(long at) -> truth.checkFate(key, at, Lineages.Fate.LOST);
      case ReadOutcome.Unavailable(String reason) ->
          HEALTHY_MEANS_FRESH.require(false, () -> reason);
    }
  }

  void awaitHealth() {
    Supplier<List<GatewayNode>> gateways =
        () -> cluster.all(Role.GATEWAY).stream().map(cluster::gateway).toList();
    await(
        () ->
            gateways.get().stream()
                .allMatch(
                    each ->
                        each.view().problems().isEmpty()
                            && each.view().plan().losses().leaptTo() >= truth.start()),
        () -> gateways.get().stream().map(each -> each.view().problems()).toList().toString());
  }

  private interface Request<T> {
    void send(GatewayNode gateway, Consumer<T> answer);
  }

  private <T> T ask(Request<T> request) {
    NodeSpec node = dice.any(cluster.all(Role.GATEWAY));
    return awaitAnswer(answer -> cluster.call(node, gateway -> request.send(gateway, answer)));
  }

  private <T> T awaitAnswer(Consumer<Consumer<T>> request) {
    List<T> answers = new ArrayList<>();
    request.accept(answers::add);
    await(() -> !answers.isEmpty(), () -> "no answer came");
    return answers.getFirst();
  }

  private void await(BooleanSupplier condition, Supplier<String> otherwise) {
    for (long deadline = world.nowMillis() + LIMIT_MILLIS; !condition.getAsBoolean(); runFor(20)) {
      THE_CLUSTER_HEALS.require(world.nowMillis() < deadline, otherwise);
    }
  }

  /** A node that stops since a leap has lost its plan is started again, as the manual says. */
  void runFor(long millis) {
    for (long end = world.nowMillis() + millis; world.nowMillis() < end; ) {
      try {
        world.runFor(end - world.nowMillis());
      } catch (IllegalStateException e) {
        if (!String.valueOf(e.getMessage()).contains("has lost the plan that this node knows")) {
          throw e;
        }
        LOG.info(e.getMessage());
        world.node(running).kill();
        cluster.start(cluster.named(running.host()));
      }
    }
  }
}

package org.nearwatch.changes.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.nearwatch.changes.matcher.ChangeServer;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.CopyDirectory;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.engine.Engine;
import org.nearwatch.testkit.SimWorld;

/**
 * Three matchers with one group each, a gateway and one reader, in simulated time. Each post is the
 * nearest so far, and so the whole result of every subscription.
 */
final class Rig implements ChangeSink {
  static final int TICK_MILLIS = 50;

  private static final byte[] WORD = "bike".getBytes(UTF_8);

  final SimWorld world = new SimWorld(1);
  final List<Matcher> matchers = new ArrayList<>();
  final List<Long> progress = new ArrayList<>();
  final List<String> busy = new ArrayList<>();
  boolean posting = true;
  boolean logAnswers = true;

  /** Whether every record has to be read from a file. */
  boolean cold;

  /** How long the reader takes for a page. */
  int pageMillis;

  /** How far the log node that tells the plan is behind. */
  int planLagTicks;

  long end = 1;
  ChangeStream stream;
  CopyDirectory directory;

  private final Map<Long, byte[]> records = new HashMap<>();
  private final List<Long> posts = new ArrayList<>();
  private final Map<Long, Set<Long>> sent = new TreeMap<>();
  private final Env gateway = world.node(new Address("gateway", 1)).boot();
  private final ChangeClient client = new ChangeClient(gateway, new AtomicInteger(), 16 << 20);
  private final long start;
  private final Plan plan;
  private long shown;
  private long readerFreeAtMillis;

  final class Matcher {
    final Address address;
    final List<Long> subscriptions = new ArrayList<>();

    /** How many ticks it stays behind the feed. */
    int lagTicks;

    boolean stalled;

    private final int group;
    private final Engine engine = new Engine();
    private final DeliveryServer server;
    private int applied;

    Matcher(int group, int count, long historyBytes) {
      this.group = group;
      address = new Address("matcher-" + group, 1);
      Env env = world.node(address).boot();
      ChangeServer.Archive files =
          (positions, _, _, done) ->
              env.loop()
                  .execute(
                      () -> done.accept(Arrays.stream(positions).mapToObj(records::get).toList()));
      Bodies memory = Bodies.inMemory(env.loop(), post -> cold ? null : records.get(post));
      server = new DeliveryServer(env, memory);
      new ChangeServer(env, server, memory, files, historyBytes, () -> 0);
      for (int i = 0; i < count; i++) {
        subscriptions.add(++end);
        sent.put(end, new HashSet<>());
        apply(end, Records.subscribe(0, i, 1, WORD, new byte[0]));
      }
    }

    private void apply(long position, byte[] record) {
      var batch = new RecordBatch();
      batch.add(position, record, 0, record.length);
      engine.apply(batch);
    }

    private void follow() {
      while (!stalled && applied < posts.size() - lagTicks) {
        long post = posts.get(applied++);
        apply(post, records.get(post));
        server.advanced(group, applied, post);
        server.flush();
      }
    }

    boolean hasSentAfter(long position) {
      return subscriptions.stream()
          .allMatch(each -> sent.get(each).stream().anyMatch(post -> post > position));
    }
  }

  Rig(int subscriptionsEach, long historyBytes) throws Plan.RejectedException {
    List<Step> steps = new ArrayList<>();
    for (int group = 1; group <= 3; group++) {
      var matcher = new Matcher(group, subscriptionsEach, historyBytes);
      matchers.add(matcher);
      String name = matcher.address.host();
      var node = new NodeSpec(name, Role.MATCHER, name, matcher.address, 0);
      steps.add(new Step.PutMember(new Member(node, false)));
      steps.add(new Step.AddLane(new Branch.Leaf(group), List.of(List.of(name))));
    }
    start = end;
    matchers.forEach(each -> each.server.add(each.group, each.engine, start));
    plan = Plan.EMPTY.apply(new PlanChange(0, steps), 1);
    var delivery = new DeliveryClient(gateway, 0);
    delivery.follow(plan);
    directory = delivery;
    client.findCopiesIn(group -> directory.copiesOf(group));
    client.follow(plan);
    client.proveRestBy(position -> logAnswers && position == end);
    open();
    tick();
  }

  void open() {
    open(1000);
  }

  void open(int everyMillis) {
    client.open(start, false, Part.WHOLE, everyMillis, this);
  }

  /** From where a reader is served that names a position, once the feed has lost its last post. */
  long resumesAfterALoss(long after) throws Plan.RejectedException {
    var leap = new PlanChange(plan.position(), List.of(new Step.Leapt(end - 1)));
    stream.close();
    client.follow(plan.apply(leap, end + 1_000_000));
    client.open(after, false, Part.WHOLE, 1000, this);
    return stream.known();
  }

  private void tick() {
    if (posting) {
      posts.add(++end);
      records.put(end, Records.post(100_000_000 - 1000 * posts.size(), 0, WORD, new byte[2000]));
    }
    matchers.forEach(Matcher::follow);
    client.planIsComplete(end - planLagTicks);
    client.feedEnded(end);
    world.after(TICK_MILLIS, this::tick);
  }

  void awaitProgress(long position) {
    world.await(
        "a progress at " + position,
        120_000,
        () -> !progress.isEmpty() && progress.getLast() >= position);
  }

  /** The most, within a time, that the stream counts as behind for the cluster's own reasons. */
  long worstLagMillisIn(long millis) {
    long worst = 0;
    for (long left = millis; left > 0; left -= TICK_MILLIS) {
      world.runFor(TICK_MILLIS);
      worst = Math.max(worst, end - client.served());
    }
    return worst * TICK_MILLIS;
  }

  /** How many progress events come within a time. */
  int progressIn(long millis) {
    int before = progress.size();
    world.runFor(millis);
    return progress.size() - before;
  }

  @Override
  public void started(ChangeStream started) {
    stream = started;
  }

  @Override
  public void changes(Page page) {
    show(page.position(), pageMillis);
    page.forEach(
        change -> {
          assertThat(change.order()).containsExactly(page.position());
          change.added().forEach(post -> sent.get(change.key().position()).add(post.position()));
        });
  }

  @Override
  public void progress(long position) {
    show(position, 0);
    progress.add(position);
    assertThat(sent.values()).allMatch(each -> position == start || each.contains(position));
  }

  private void show(long position, int readMillis) {
    assertThat(position).isGreaterThanOrEqualTo(shown);
    shown = position;
    readerFreeAtMillis = Math.max(readerFreeAtMillis, world.nowMillis()) + readMillis;
    gateway.loop().schedule(readerFreeAtMillis - world.nowMillis(), stream::taken);
  }

  @Override
  public void busy(String reason) {
    busy.add(reason);
  }

  @Override
  public void refused(String reason) {
    throw new AssertionError(reason);
  }
}

package org.nearwatch.changes.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nearwatch.changes.matcher.ChangeServer;
import org.nearwatch.changes.protocol.Cause;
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
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.Hindsight;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.engine.Retrospect;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.engine.Want;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.SimWorld;

/**
 * Two copies of one group in a {@link Market}, a gateway and a reader that holds every event to the
 * market's brute force. The first copy takes a tick at a time, and the second as it is told.
 */
final class MarketRig implements ChangeSink {
  private static final int TICK_MILLIS = 50;
  private static final int STORE_PATIENCE_MILLIS = 1000;
  private static final int GROUP = 1;

  /** A match that the reader was sent. */
  record Told(long subscription, long post, Cause cause) {}

  final SimWorld world;
  final Market market = new Market(1, _ -> GROUP);
  final List<Copy> copies = new ArrayList<>();
  final List<Long> progress = new ArrayList<>();
  final List<Told> told = new ArrayList<>();

  /** By subscription, the order of its last change. */
  final Map<Long, List<Long>> orders = new HashMap<>();

  /** Writes a tick's records, and ends it. */
  Runnable traffic = market::tick;

  /** Whose widens and fills are written in this tick. */
  Predicate<MarketSearch> refills = _ -> true;

  /** Whether the store tells a result's past at once, and not only when it has filled that. */
  boolean recallsAtOnce;

  /** Whether it has forgotten its past. */
  boolean recallsNothing;

  /** How long the reader takes for a page. */
  int pageMillis;

  /** How often a progress has passed over a newcomer. */
  int passed;

  ChangeStream stream;

  private final Map<Long, byte[]> records = new HashMap<>();
  private final Map<Long, MarketSearch> searches = new HashMap<>();
  private final Set<Long> everShort = new HashSet<>();
  private final Set<Told> distinct = new HashSet<>();
  private final Env gateway;
  final ChangeClient client;
  private long shown;
  private long furthest;

  final class Copy implements Bodies {
    /** It stops only at ticks whose numbers are multiples of this. */
    int stride = 1;

    boolean cold;
    int fetchMillis = 2;

    private final Env env;
    private final Engine engine = new Engine();

    /** It learns the phrases of the subscribes that pass through it. */
    private final RecordBatch batch = new RecordBatch();

    private final DeliveryServer server;
    private final ChangeServer changes;
    private final Set<Long> kept = new HashSet<>();
    private int applied;

    Copy(Address address, long historyBytes) {
      env = world.node(address).boot();
      ChangeServer.Archive files =
          (posts, _, _, done) -> {
            var run =
                Arrays.stream(posts).takeWhile(kept::contains).mapToObj(records::get).toList();
            env.loop().schedule(fetchMillis, () -> done.accept(run));
          };

      Hindsight store = (question, done) -> recall(question, done, STORE_PATIENCE_MILLIS);
      server = new DeliveryServer(env, this, store, DeliveryServer.MAX_REQUESTS);
      changes = new ChangeServer(env, server, this, files, historyBytes, () -> 0);
      finalizeAt(0);
      forget();
    }

    private void recall(Retrospect question, Consumer<DatedResult> done, int leftMillis) {
      SubscriptionView view = engine.view(question.subscription());
      if (recallsNothing) {
        env.loop().execute(() -> done.accept(null));
      } else if (recallsAtOnce || view == null || !view.isShort()) {
        DatedResult result =
            question.resolve(
                searches
                    .get(question.subscription())
                    .hitsDuring(question.from(), question.to())
                    .map(
                        hit ->
                            new Retrospect.Life(
                                hit.post().position,
                                hit.rank(),
                                hit.post().shard(),
                                hit.post().removedAt()))
                    .toList(),
                /* isWhole= */ true);
        env.loop().schedule(2, () -> done.accept(result));
      } else if (leftMillis > 0) {
        env.loop().schedule(10, () -> recall(question, done, leftMillis - 10));
      } else {
        done.accept(null);
      }
    }

    void finalizeAt(long position) {
      changes.levelIs(FormatLevel.FIRST, 0);
      changes.levelIs(env.level().newest(), position);
    }

    /** Starts its history afresh, as a copy that has just been loaded does. */
    void forget() {
      server.remove(GROUP);
      long position = applied == 0 ? 1 : market.ticks.get(applied - 1).endPosition();
      server.add(GROUP, engine, position);
    }

    private void follow() {
      if (market.ticks.size() % stride != 0 || applied == market.ticks.size()) {
        return;
      }
      batch.clear();
      for (; applied < market.ticks.size(); applied++) {
        market.ticks.get(applied).forEach(batch::add);
        batch.endTick(market.ticks.get(applied).endPosition());
      }
      engine.apply(batch);
      for (int i = 0; i < batch.size(); i++) {
        if (batch.isKept(i)) {
          kept.add(batch.position(i));
        }
      }
      server.advanced(GROUP, applied, market.committed());
      server.flush();
    }

    @Override
    public byte[] peek(int group, long position) {
      return cold || !kept.contains(position) ? null : records.get(position);
    }

    @Override
    public void fetch(int group, long[] positions, Consumer<byte[][]> done) {
      throw new AssertionError("a fetch must name its shards");
    }

    @Override
    public void fetch(int group, long[] posts, int[] shards, Consumer<byte[][]> done) {
      for (int i = 0; i < posts.length; i++) {
        assertThat(
                shards[i] == RankedMatch.NO_SHARD
                    ? kept.contains(posts[i])
                    : shards[i] == posts[i] % Fill.MAX_SHARDS)
            .as("post %d is sought where it is", posts[i])
            .isTrue();
      }
      byte[][] found = Arrays.stream(posts).mapToObj(records::get).toArray(byte[][]::new);
      env.loop().schedule(fetchMillis, () -> done.accept(found));
    }
  }

  MarketRig(long seed, long historyBytes) throws Plan.RejectedException {
    world = new SimWorld(seed);
    gateway = world.node(new Address("gateway", 1)).boot();
    client = new ChangeClient(gateway, new AtomicInteger(), 64 << 20);
    List<Step> steps = new ArrayList<>();
    for (String name : List.of("a", "b")) {
      copies.add(new Copy(new Address(name, 1), historyBytes));
      var node = new NodeSpec(name, Role.MATCHER, name, new Address(name, 1), 0);
      steps.add(new Step.PutMember(new Member(node, false)));
    }
    steps.add(new Step.AddLane(new Branch.Leaf(GROUP), List.of(List.of("a", "b"))));
    Plan plan = Plan.EMPTY.apply(new PlanChange(0, steps), 1);
    var delivery = new DeliveryClient(gateway, 0);
    delivery.follow(plan);
    client.findCopiesIn(delivery);
    client.follow(plan);
    open(1);
    tick();
  }

  /** Goes on as a reader does that comes back with the last id that it saw. */
  void resume() {
    long known = stream.known();
    stream.close();
    open(known);
  }

  void open(long after) {
    shown = 0;
    client.open(after, false, Part.WHOLE, 300, this);
  }

  private void tick() {
    Engine engine = copies.getFirst().engine;
    for (MarketSearch search : market.searchesAt(market.committed())) {
      Want want = engine.want(search.key.position());
      if (want != null && refills.test(search)) {
        if (want.needsWiden()) {
          market.widen(search, want.rank());
        } else {
          market.fill(market.ask(search));
        }
      }
    }
    traffic.run();
    market
        .ticks
        .getLast()
        .forEach(
            (position, data, at, length) ->
                records.put(position, Arrays.copyOfRange(data, at, at + length)));
    market.searches.forEach(search -> searches.putIfAbsent(search.key.position(), search));
    copies.forEach(Copy::follow);
    market.searchesAt(market.committed()).stream()
        .filter(this::isShort)
        .forEach(search -> everShort.add(search.key.position()));
    client.planIsComplete(market.committed());
    world.after(TICK_MILLIS, this::tick);
  }

  boolean isShort(MarketSearch search) {
    return copies.getFirst().engine.view(search.key.position()).isShort();
  }

  /** Waits for a progress that covers all that has been written. */
  void awaitProgress() {
    world.runFor(TICK_MILLIS);
    long end = market.committed();
    world.await(
        "a progress at " + end, 5000, () -> !progress.isEmpty() && progress.getLast() >= end);
  }

  /** What the reader has been sent of one post for one subscription. */
  List<Cause> causesOf(MarketSearch search, Market.Listing post) {
    return told.stream()
        .filter(each -> each.subscription == search.key.position() && each.post == post.position)
        .map(Told::cause)
        .toList();
  }

  @Override
  public void started(ChangeStream started) {
    stream = started;
  }

  @Override
  public void changes(Page page) {
    show(page.position(), pageMillis);
    page.forEach(change -> take(page.position(), change));
  }

  private void take(long position, Page.Change change) {
    long subscription = change.key().position();
    MarketSearch search = searches.get(subscription);
    List<Long> order = Arrays.stream(change.order()).boxed().toList();
    assertThat(search.isLiveAt(position)).isTrue();
    assertThat(order).as("%s at %d", search, position).isEqualTo(search.resultAt(position));
    orders.put(subscription, order);
    for (int i = 0; i < change.added().size(); i++) {
      long post = change.added().get(i).position();
      assertThat(change.added().get(i).record()).isEqualTo(records.get(post));
      told.add(new Told(subscription, post, change.causes().get(i)));
      distinct.add(told.getLast());
      if (change.causes().get(i) == Cause.NEW) {
        assertThat(post).isGreaterThan(subscription);
        assertThat(
                everShort.contains(subscription) || search.resultAt(endOfTick(post)).contains(post))
            .as("%d is new to %s", post, search)
            .isTrue();
      }
    }
  }

  @Override
  public void progress(long position) {
    show(position, 0);
    progress.add(position);
    for (MarketSearch search : market.searchesAt(position)) {
      long subscription = search.key.position();
      List<Long> truth = search.resultAt(position);
      if (search.wish.existing() && !orders.containsKey(subscription)) {
        passed++;
        continue;
      }
      List<Long> held = orders.getOrDefault(subscription, List.of());
      // After a resume, the reader may have an order from beyond this position.
      assertThat(held.equals(truth) || position < furthest)
          .as("%s at %d", search, position)
          .isTrue();
      for (long post : truth) {
        boolean alerted = distinct.contains(new Told(subscription, post, Cause.NEW));
        boolean movedUp = distinct.contains(new Told(subscription, post, Cause.MOVED_UP));
        assertThat(alerted || (movedUp && !hasStayedSincePosted(search, post, position)))
            .as("%s was told of %d by %d, and alerted if it was new", search, post, position)
            .isTrue();
      }
    }
  }

  private boolean hasStayedSincePosted(MarketSearch search, long post, long position) {
    return post > search.key.position()
        && market.ticks.stream()
            .mapToLong(Tick::endPosition)
            .filter(end -> end >= post && end <= position)
            .allMatch(end -> search.resultAt(end).contains(post));
  }

  private long endOfTick(long position) {
    return market.ticks.stream()
        .mapToLong(Tick::endPosition)
        .filter(end -> end >= position)
        .findFirst()
        .orElseThrow();
  }

  private void show(long position, int readMillis) {
    assertThat(position).isGreaterThanOrEqualTo(shown);
    shown = position;
    furthest = Math.max(furthest, position);
    gateway.loop().schedule(readMillis, stream::taken);
  }

  @Override
  public void refused(String reason) {
    throw new AssertionError(reason);
  }
}

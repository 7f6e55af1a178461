package org.nearwatch.matcher;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Fates;
import org.nearwatch.feed.FeedReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a group's state as of its birth from the feed alone, when no matcher has any.
 *
 * <p>A group covers the same keys all its life. So its state is what an empty engine makes of the
 * posts, removes, widens and fills after the group's {@link Plan#origin origin}, and of the
 * subscribes and unsubscribes that the present plan puts into it. None of its ancestors is made
 * again, so the memory needed is only the group's own. The feed comes straight from the log, in one
 * pass for all groups of one origin.
 *
 * <p>A group that takes a lost one's place may also have {@link Seeds} of older subscriptions.
 */
final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

  /** "Trimmed" may be the word of one log node, while another that has more is down. */
  private static final long RETRY_MILLIS = 5000;

  /** How often a pass that waits for the disk looks whether it may go on. */
  private static final long DISK_POLL_MILLIS = 50;

  private final Env env;
  private final List<Address> logs;
  private final Matching matching;
  private final BiConsumer<Group, Engine> rebuilt;
  private final SortedMap<Integer, Part> waiting = new TreeMap<>();
  private final SortedMap<Long, Pass> passesByOrigin = new TreeMap<>();
  private final Map<Long, Long> retryAtMillisByOrigin = new HashMap<>();
  private Plan plan = Plan.EMPTY;
  private Collection<Integer> wanted = List.of();
  private long rebuiltCount;

  /** {@code rebuilt} is given an engine that stands at the group's birth. */
  Rebuilder(Env env, List<Address> logs, Matching matching, BiConsumer<Group, Engine> rebuilt) {
    this.env = env;
    this.logs = logs;
    this.matching = matching;
    this.rebuilt = rebuilt;
  }

  /** Drops the work for any group but these, which the plan gives to this matcher. */
  void keepOnly(Plan latest, Collection<Integer> groups) {
    plan = latest;
    wanted = groups;
    waiting.keySet().retainAll(groups);
    for (Pass pass : List.copyOf(passesByOrigin.values())) {
      if (pass.parts.keySet().retainAll(groups) && pass.parts.isEmpty()) {
        pass.end();
      }
    }
  }

  /**
   * Subscriptions from before the origin, with their results as of a position, or of the origin if
   * that is later.
   */
  record Seed(Engine engine, long position) {}

  /** Tries to rebuild one of those groups. Ask again for as long as it has no other source. */
  void ask(Group group, List<Seed> seeds) {
    if (wants(group)) {
      waiting.put(group.id(), new Part(group, new Engine(), seeds));
      passesByOrigin.computeIfAbsent(origin(group), Pass::new);
    }
  }

  /** Whether asking for a group would begin anything now. */
  boolean wants(Group group) {
    long origin = origin(group);
    retryAtMillisByOrigin.values().removeIf(at -> at <= env.loop().nowMillis());
    return wanted.contains(group.id())
        && !retryAtMillisByOrigin.containsKey(origin)
        && !underWay().containsKey(group.id())
        && !(waiting.containsKey(group.id()) && passesByOrigin.containsKey(origin));
  }

  /** The position after which a group's pass reads the feed. */
  long origin(Group group) {
    Rescue rescue = plan.losses().rescues().get(group.id());
    return rescue == null ? plan.origin(group) : rescue.after();
  }

  /** The groups for which the log has begun to give the feed, and how far each has come. */
  SortedMap<Integer, Long> underWay() {
    SortedMap<Integer, Long> positions = new TreeMap<>();
    for (Pass pass : passesByOrigin.values()) {
      pass.parts.keySet().forEach(group -> positions.put(group, pass.position));
    }
    return positions;
  }

  /** The position after which it needs the feed; the greatest long if none. */
  long floor() {
    return passesByOrigin.values().stream()
        .filter(pass -> !pass.parts.isEmpty())
        .mapToLong(pass -> pass.origin)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The bodies that its engines name. It holds the loop, but rebuilds are rare. */
  long[] named() {
    return passesByOrigin.values().stream()
        .flatMap(pass -> pass.parts.values().stream())
        .flatMap(Part::engines)
        .flatMapToLong(engine -> Arrays.stream(engine.referencedPositions()))
        .toArray();
  }

  Copy.Weight weight() {
    long phraseBytes =
        passesByOrigin.values().stream().mapToLong(pass -> pass.phrases.bytes()).sum();
    return passesByOrigin.values().stream()
        .flatMap(pass -> pass.parts.values().stream())
        .flatMap(Part::engines)
        .map(Copy.Weight::of)
        .reduce(new Copy.Weight(phraseBytes, 0), Copy.Weight::plus);
  }

  /** How many groups have been rebuilt, but for those that were born empty. */
  long rebuiltCount() {
    return rebuiltCount;
  }

  private record Part(Group group, Engine engine, List<Seed> seeds) {
    Stream<Engine> engines() {
      return Stream.concat(Stream.of(engine), seeds.stream().map(Seed::engine));
    }
  }

  private final class Pass implements FeedReader.Listener {
    final long origin;
    final SortedMap<Integer, Part> parts = new TreeMap<>();
    private final FeedReader reader;
    private final RecordBatch batch = new RecordBatch(new Phrases());
    private final Phrases phrases = new Phrases();
    private long position;

    Pass(long origin) {
      this.origin = origin;
      position = origin;
      reader = new FeedReader(env, logs, origin, this);
    }

    @Override
    public void onTick(Tick tick) {
      if (parts.isEmpty()) {
        takeWaiting();
      }
      // The plan that this node knows is lost, if the feed leaps over a group's birth.
      Losses.Gap gap = new Losses.Gap(position, tick.startPosition() + 1);
      position = tick.endPosition();
      if (parts.values().removeIf(part -> gap.covers(part.group().bornAt()))) {
        retryAtMillisByOrigin.put(origin, env.loop().nowMillis() + RETRY_MILLIS);
      }
      if (!tick.isPlan()) {
        tick.forEach(this::learn);
        for (var slices = WholeTick.of(tick, phrases).slices(batch, () -> phrases);
            slices.next(); ) {
          applyBatch();
        }
      }
      List<Part> done =
          parts.values().stream()
              .filter(part -> tick.endPosition() >= part.group().bornAt())
              .toList();
      done.forEach(this::finish);
      while (!parts.isEmpty() && matching.isOverfull()) {
        LOG.warn("the heap is full, so group {} is rebuilt later", parts.pollLastEntry().getKey());
        retryAtMillisByOrigin.put(origin, env.loop().nowMillis() + RETRY_MILLIS);
      }
      if (parts.isEmpty()) {
        end();
      } else {
        // The log has megabytes waiting, so live copies and links get a turn after each tick.
        reader.pause();
        env.loop().schedule(0, this::awaitDisk);
      }
    }

    /** Groups join until the first tick, so those that were lost together share a pass. */
    private void takeWaiting() {
      for (Part part : List.copyOf(waiting.values())) {
        if (origin(part.group()) == origin) {
          waiting.remove(part.group().id());
          parts.put(part.group().id(), part);
          part.engines().forEach(engine -> engine.forEachKeyword(phrases::add));
        }
      }
    }

    private void learn(long position, byte[] data, int at, int length) {
      if (Records.kind(data, at) == Records.SUBSCRIBE && ownerOf(data, at, position) != null) {
        phrases.addKeywordsOf(data, at);
      }
    }

    private void applyBatch() {
      @Nullable Part[] owners = new Part[batch.size()];
      for (int i = 0; i < owners.length; i++) {
        if (hasOwner(i)) {
          owners[i] = ownerOf(batch.array(i), batch.offset(i), batch.position(i));
          noteIfEndedBeforeItsLoss(owners[i], i);
        }
      }
      for (Part part : parts.values()) {
        IntPredicate concerns =
            i -> hasOwner(i) ? part.equals(owners[i]) : batch.kind(i) != Records.NOTE;
        apply(part.engine(), part.group(), concerns);
        for (Seed seed : part.seeds()) {
          apply(
              seed.engine(),
              part.group(),
              concerns.and(
                  i -> batch.position(i) > seed.position() && batch.kind(i) != Records.SUBSCRIBE));
        }
      }
      matching.storeBodies(batch);
    }

    /** A widen or a fill names an ancestor of the group, so each engine picks its own from it. */
    private boolean hasOwner(int record) {
      return batch.kind(record) == Records.SUBSCRIBE || batch.kind(record) == Records.UNSUBSCRIBE;
    }

    private void noteIfEndedBeforeItsLoss(@Nullable Part owner, int record) {
      long at = batch.position(record);
      if (owner != null
          && batch.kind(record) == Records.UNSUBSCRIBE
          && at < owner.group().bornAt()) {
        SubscriptionKey key = Records.key(batch.array(record), batch.offset(record), at);
        if (plan.losses().isLostAfter(key, at)) {
          owner.engine().fates().add(new Fates.Fate(key, at, /* lost= */ false));
        }
      }
    }

    private void apply(Engine engine, Group group, IntPredicate picked) {
      int[] picks =
          IntStream.range(0, batch.size())
              .filter(picked.and(i -> batch.position(i) < group.bornAt()))
              .toArray();
      engine.apply(batch, picks, picks.length);
    }

    /** The part that a subscribe or an unsubscribe goes to. A seed may have one that reads lost. */
    private @Nullable Part ownerOf(byte[] data, int at, long position) {
      SubscriptionKey key = Records.key(data, at, position);
      Group group = plan.locate(key);
      boolean lost = Records.kind(data, at) == Records.SUBSCRIBE && plan.losses().lostAt(key) > 0;
      return group == null || lost ? null : parts.get(group.id());
    }

    private void finish(Part part) {
      parts.remove(part.group().id());
      if (origin < part.group().bornAt()) {
        LOG.info("rebuilt group {} from the feed after position {}", part.group().id(), origin);
        rebuiltCount++;
      }
      rebuilt.accept(part.group(), part.engines().reduce(Engine::merge).orElseThrow());
    }

    private void awaitDisk() {
      if (matching.isHeld()) {
        env.loop().schedule(DISK_POLL_MILLIS, this::awaitDisk);
      } else {
        reader.resume();
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      retryAtMillisByOrigin.put(origin, env.loop().nowMillis() + RETRY_MILLIS);
      end();
    }

    void end() {
      reader.close();
      passesByOrigin.remove(origin);
    }
  }
}

package org.nearwatch.matcher.rebuild;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.BlindExpiry;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.engine.EndedSubscriptions;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.refill.LongPosts;
import org.nearwatch.matcher.room.HeapShares;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a group's state when no matcher has any.
 *
 * <p>A group covers the same keys all its life. So its state is what an empty engine makes of the
 * posts after the group's {@link Plan#origin origin}, and of the subscribes and unsubscribes that
 * the present plan puts into it. None of its ancestors is made again, so the memory needed is only
 * the group's own. The feed comes straight from the log, in one pass for all groups of one origin.
 *
 * <p>A group that takes a lost one's place may also have {@code Seeds} of older subscriptions.
 *
 * <p>With a store, only groups without parents are made here, and their origin is their birth. One
 * that is {@link Group#rebuilt} is left to the {@link Joiner}. Below {@link Roll#ALL_LEVEL} it
 * instead gets its subscriptions awake, by an {@link Adoption}, and a pass up to where that is
 * exact. So no router, reader or peer meets a state that lacks a subscription.
 */
public final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

  /** "Trimmed" may be the word of one log node, while another that has more is down. */
  static final long RETRY_MILLIS = 5000;

  /** How often a pass that waits for the disk looks whether it may go on. */
  static final long DISK_POLL_MILLIS = 50;

  /** Is given an engine that has applied the feed through a position. */
  public interface Listener {
    void onRebuilt(Group group, Engine engine, long position);
  }

  private final Env env;
  private final List<Address> logs;
  private final RebuildHost host;
  private final Listener listener;
  private final Joiner joiner;
  private final SortedMap<Integer, Part> waiting = new TreeMap<>();
  private final SortedMap<Long, Pass> passesByOrigin = new TreeMap<>();
  private final Map<Long, Long> retryAtMillisByOrigin = new HashMap<>();

  /** Those that have yet to get their subscriptions, which they do one at a time. */
  private final SortedMap<Integer, Part> adopting = new TreeMap<>();

  private @Nullable Adoption adoption;
  private Plan plan = Plan.EMPTY;
  private Collection<Integer> wanted = List.of();
  private long rebuiltCount;

  public Rebuilder(Env env, List<Address> logs, String self, RebuildHost host, Listener listener) {
    this.env = env;
    this.logs = logs;
    this.host = host;
    this.listener = listener;
    joiner = new Joiner(env, logs, self, host, this::handOver);
  }

  /** Drops the work for any group but these, which the plan gives to this matcher. */
  public void keepOnly(Plan latest, Collection<Integer> groups) {
    plan = latest;
    wanted = groups;
    joiner.keepOnly(latest, groups);
    waiting.keySet().retainAll(groups);
    adopting.keySet().retainAll(groups);
    reviewAdoption();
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
  public record Seed(Engine engine, long position) {}

  /** Tries to rebuild one of those groups. Ask again for as long as it has no other source. */
  public void ask(Group group, List<Seed> seeds) {
    if (joins(group)) {
      joiner.ask(group);
      return;
    }
    if (!wants(group)) {
      return;
    }
    Part part = new Part(group, new Engine(), seeds, group.bornAt());
    if (!group.rebuilt()) {
      awaitPass(part);
    } else if (waiting.containsKey(group.id())) {
      passesByOrigin.computeIfAbsent(origin(group), Pass::new);
    } else {
      adopting.put(group.id(), part);
      reviewAdoption();
    }
  }

  /** One that was begun before the level rose ends as it began. */
  private boolean joins(Group group) {
    return group.rebuilt()
        && plan.level() >= Roll.ALL_LEVEL
        && wanted.contains(group.id())
        && !adopting.containsKey(group.id())
        && !waiting.containsKey(group.id())
        && passesByOrigin.values().stream().noneMatch(pass -> pass.parts.containsKey(group.id()));
  }

  private void awaitPass(Part part) {
    waiting.put(part.group().id(), part);
    passesByOrigin.computeIfAbsent(origin(part.group()), Pass::new);
  }

  /** Ends the adoption if it is done, unwanted or too large, and begins the next. */
  private void reviewAdoption() {
    while (adoption != null || !adopting.isEmpty()) {
      if (adoption == null) {
        Part next = adopting.firstEntry().getValue();
        adoption =
            new Adoption(
                env,
                host,
                plan,
                next.group(),
                next.group().bornAt(),
                next.engine()::adopt,
                this::reviewAdoption);
      }
      Part part = adopting.get(adoption.group());
      if (part != null && host.spareBytes() < 0) {
        putOff(part.group());
      } else if (part != null && adoption.isDone()) {
        awaitPass(new Part(part.group(), part.engine(), List.of(), adoption.exactAt()));
      } else if (part != null) {
        adoption.follow(plan);
        return;
      }
      adopting.remove(adoption.group());
      adoption.close();
      adoption = null;
    }
  }

  private void putOff(Group group) {
    LOG.warn("the heap is full, so group {} is rebuilt later", group.id());
    retryAtMillisByOrigin.put(origin(group), env.loop().nowMillis() + RETRY_MILLIS);
  }

  /** Whether asking for a group would begin anything now. */
  public boolean wants(Group group) {
    long origin = origin(group);
    retryAtMillisByOrigin.values().removeIf(at -> at <= env.loop().nowMillis());
    return wanted.contains(group.id())
        && !retryAtMillisByOrigin.containsKey(origin)
        && !underWay().containsKey(group.id())
        && !(waiting.containsKey(group.id()) && passesByOrigin.containsKey(origin));
  }

  /** The position after which a group's pass reads the feed. */
  public long origin(Group group) {
    Rescue rescue = plan.losses().rescues().get(group.id());
    return rescue == null ? plan.origin(group) : rescue.after();
  }

  /** The groups that wait for the store or are being given the feed, and how far each has come. */
  public SortedMap<Integer, Long> underWay() {
    SortedMap<Integer, Long> positions = joiner.underWay();
    adopting.forEach((group, part) -> positions.put(group, part.group().bornAt()));
    for (Pass pass : passesByOrigin.values()) {
      pass.parts.keySet().forEach(group -> positions.put(group, pass.position));
    }
    return positions;
  }

  /** The position after which it needs the feed; the greatest long if none. */
  public long floor() {
    return passesByOrigin.values().stream()
        .filter(pass -> !pass.parts.isEmpty())
        .mapToLong(pass -> pass.origin)
        .reduce(joiner.floor(), Math::min);
  }

  /** The bodies that its engines name. It holds the loop, but rebuilds are rare. */
  public long[] named() {
    return engines().flatMapToLong(engine -> Arrays.stream(engine.referencedPositions())).toArray();
  }

  public Copy.Weight weight() {
    long phraseBytes =
        passesByOrigin.values().stream()
            .mapToLong(pass -> pass.phrases.bytes() - pass.workBytes)
            .sum();
    return engines()
        .map(Copy.Weight::of)
        .reduce(new Copy.Weight(phraseBytes, 0, 0), Copy.Weight::plus);
  }

  private Stream<Engine> engines() {
    Stream<Part> all =
        Stream.concat(
                Stream.of(adopting, waiting),
                passesByOrigin.values().stream().map(pass -> pass.parts))
            .flatMap(parts -> parts.values().stream());
    return Stream.concat(all.flatMap(Part::engines), joiner.engines());
  }

  private void handOver(Group group, Engine engine, long position) {
    if (group.rebuilt()) {
      LOG.info("took the {} subscriptions of group {} from the store", engine.size(), group.id());
      rebuiltCount++;
    } else if (origin(group) < group.bornAt()) {
      LOG.info("rebuilt group {} from the feed after position {}", group.id(), origin(group));
      rebuiltCount++;
    }
    listener.onRebuilt(group, engine, position);
  }

  /** How many groups have been rebuilt, but for those that were born empty. */
  public long rebuiltCount() {
    return rebuiltCount;
  }

  /** A group in the making, which is done when it has the feed through a position. */
  private record Part(Group group, Engine engine, List<Seed> seeds, long through) {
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

    /** The part of its phrases that the room does not count, since it is work on one group. */
    private long workBytes;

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
      host.stretchEnds()
          .step(
              new FeedMark.Point(tick.startPosition(), tick.checksumBefore()),
              new FeedMark.Point(tick.endPosition(), tick.checksumAfter()),
              tick.run());
      // A leap may have lost the plan that this node knows, or what the store had seen.
      Losses.Gap gap = new Losses.Gap(position, tick.startPosition() + 1);
      position = tick.endPosition();
      if (parts.values().removeIf(part -> gap.covers(part.through()))) {
        retryAtMillisByOrigin.put(origin, env.loop().nowMillis() + RETRY_MILLIS);
      }
      if (tick.isPlan()) {
        for (Step step : PlanChange.of(tick).steps()) {
          parts
              .values()
              .removeIf(
                  part -> tick.startPosition() < part.through() && step.retires(part.group().id()));
        }
      } else {
        tick.forEach(this::learn);
        for (var slices = WholeTick.of(tick, phrases).slices(batch, () -> phrases);
            slices.next(); ) {
          applyBatch();
        }
      }
      List<Part> done =
          parts.values().stream().filter(part -> tick.endPosition() >= part.through()).toList();
      done.forEach(this::finish);
      while (!parts.isEmpty() && host.spareBytes() < 0) {
        Group group = parts.pollLastEntry().getValue().group();
        LOG.warn("the heap is full, so group {} is rebuilt later", group.id());
        retryAtMillisByOrigin.put(origin, env.loop().nowMillis() + RETRY_MILLIS);
        host.onOverflow(group.id());
      }
      if (parts.isEmpty()) {
        end();
      } else {
        // The log has megabytes waiting, so live copies and links get a turn after each tick.
        reader.pause();
        env.loop().schedule(0, this::awaitDisk);
      }
    }

    /**
     * Groups join until the first tick, so those that were lost together share a pass. Their
     * phrases can take more heap here than in their engines. So any but the first of all passes
     * joins only if there is room for that, or else waits for another.
     */
    private void takeWaiting() {
      for (Part part : List.copyOf(waiting.values())) {
        boolean isFirst = passesByOrigin.values().stream().allMatch(pass -> pass.parts.isEmpty());
        if (origin(part.group()) == origin && (isFirst || hasRoomForPhrases(part))) {
          waiting.remove(part.group().id());
          parts.put(part.group().id(), part);
          part.engines().forEach(engine -> engine.forEachKeyword(phrases::add));
          workBytes = isFirst ? phrases.bytes() : workBytes;
        }
      }
    }

    private boolean hasRoomForPhrases(Part part) {
      long bytes = part.engines().filter(each -> each.size() > 0).mapToLong(Engine::bytes).sum();
      return HeapShares.WORK_A_GROUP_BYTE * bytes <= Math.max(0, host.spareBytes());
    }

    private void learn(long position, byte[] data, int at, int length) {
      if (Records.bringsKeywords(data, at) && ownerOf(data, at, position) != null) {
        phrases.addKeywordsOf(data, at);
      }
    }

    private void applyBatch() {
      LongPosts.leaveToStore(batch, plan.shards().size());
      @Nullable Part[] owners = new Part[batch.size()];
      for (int i = 0; i < owners.length; i++) {
        if (hasOwner(i)) {
          owners[i] = ownerOf(batch.array(i), batch.offset(i), batch.position(i));
          noteIfEndedBeforeItsLoss(owners[i], i);
        }
      }
      for (Part part : parts.values()) {
        IntPredicate concerns = i -> hasOwner(i) ? part.equals(owners[i]) : isFor(part.group(), i);
        apply(part.engine(), part.through(), concerns);
        for (Seed seed : part.seeds()) {
          apply(
              seed.engine(),
              part.through(),
              concerns.and(
                  i ->
                      batch.position(i) > seed.position()
                          && batch.kind(i) != RecordKind.SUBSCRIBE));
        }
      }
      host.storeBodies(batch);
    }

    private boolean hasOwner(int record) {
      return batch.kind(record).audience() == RecordKind.Audience.SUBSCRIPTION
          && !BlindExpiry.is(batch.array(record), batch.offset(record), batch.length(record));
    }

    private boolean isFor(Group group, int record) {
      return switch (batch.kind(record)) {
        case WIDEN, FILL, SLEEP, KEEP ->
            Records.group(batch.array(record), batch.offset(record)) == group.id();
        case POST, REMOVE, UNSUBSCRIBE -> true;
        case SUBSCRIBE, RESPELL, REVISE, NOTE, PLAN, EDIT, CLAIM, REPOST -> false;
      };
    }

    private void noteIfEndedBeforeItsLoss(@Nullable Part owner, int record) {
      long at = batch.position(record);
      if (owner != null
          && batch.kind(record) == RecordKind.UNSUBSCRIBE
          && at < owner.group().bornAt()) {
        SubscriptionKey key = Records.key(batch.array(record), batch.offset(record), at);
        if (plan.losses().isLostAfter(key, at)) {
          owner.engine().ended().add(new EndedSubscriptions.Fate(key, at, /* lost= */ false));
        }
      }
    }

    private void apply(Engine engine, long through, IntPredicate picked) {
      int[] picks =
          IntStream.range(0, batch.size())
              .filter(picked.and(i -> batch.position(i) <= through))
              .toArray();
      engine.apply(batch, picks, picks.length);
    }

    /** The part that a record of one subscription goes to. A seed may have one that reads lost. */
    private @Nullable Part ownerOf(byte[] data, int at, long position) {
      SubscriptionKey key = Records.key(data, at, position);
      Group group = plan.locate(key);
      boolean lost = RecordKind.SUBSCRIBE.isAt(data, at) && plan.losses().lostAt(key) > 0;
      return group == null || lost ? null : parts.get(group.id());
    }

    private void finish(Part part) {
      parts.remove(part.group().id());
      handOver(part.group(), part.engines().reduce(Engine::merge).orElseThrow(), part.through());
    }

    private void awaitDisk() {
      if (host.isHeld()) {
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

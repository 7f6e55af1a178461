package org.nearwatch.matcher;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a group's state as of its birth from the feed alone, when no matcher has any.
 *
 * <p>A group covers the same keys all its life. So its state is what an empty engine makes of the
 * posts after the group's {@link Plan#origin origin}, and of the subscribes and unsubscribes that
 * the present plan puts into it. None of its ancestors is made again, so the memory needed is only
 * the group's own. The feed comes straight from the log, in one pass for all groups of one origin.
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
  private final SortedMap<Integer, Group> waiting = new TreeMap<>();
  private final SortedMap<Long, Pass> passesByOrigin = new TreeMap<>();
  private final Map<Long, Long> retryAtMillisByOrigin = new HashMap<>();
  private Plan plan = Plan.EMPTY;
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
    waiting.keySet().retainAll(groups);
    for (Pass pass : List.copyOf(passesByOrigin.values())) {
      if (pass.parts.keySet().retainAll(groups) && pass.parts.isEmpty()) {
        pass.end();
      }
    }
  }

  /** Tries to rebuild one of those groups. Ask again for as long as it has no other source. */
  void ask(Group group) {
    long origin = plan.origin(group);
    retryAtMillisByOrigin.values().removeIf(at -> at <= env.loop().nowMillis());
    if (!retryAtMillisByOrigin.containsKey(origin) && !underWay().contains(group.id())) {
      waiting.put(group.id(), group);
      passesByOrigin.computeIfAbsent(origin, Pass::new);
    }
  }

  /** The groups for which the log has begun to give the feed. */
  List<Integer> underWay() {
    return passesByOrigin.values().stream().flatMap(pass -> pass.parts.keySet().stream()).toList();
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
        .flatMapToLong(part -> Arrays.stream(part.engine().referencedPositions()))
        .toArray();
  }

  Copy.Weight weight() {
    long phraseBytes =
        passesByOrigin.values().stream().mapToLong(pass -> pass.phrases.bytes()).sum();
    return passesByOrigin.values().stream()
        .flatMap(pass -> pass.parts.values().stream())
        .map(part -> Copy.Weight.of(part.engine()))
        .reduce(new Copy.Weight(phraseBytes, 0), Copy.Weight::plus);
  }

  /** How many groups with parents have been rebuilt. */
  long rebuiltCount() {
    return rebuiltCount;
  }

  private record Part(Group group, Engine engine) {}

  private final class Pass implements FeedReader.Listener {
    final long origin;
    final SortedMap<Integer, Part> parts = new TreeMap<>();
    private final FeedReader reader;
    private final RecordBatch batch = new RecordBatch(new Phrases());
    private final Phrases phrases = new Phrases();

    Pass(long origin) {
      this.origin = origin;
      reader = new FeedReader(env, logs, origin, this);
    }

    @Override
    public void onTick(Tick tick) {
      if (parts.isEmpty()) {
        takeWaiting();
      }
      if (!tick.isPlan()) {
        tick.forEach(this::learn);
        for (var slices = WholeTick.of(tick, phrases).slices(batch); slices.next(); ) {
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
      for (Group group : List.copyOf(waiting.values())) {
        if (plan.origin(group) == origin) {
          waiting.remove(group.id());
          parts.put(group.id(), new Part(group, new Engine()));
        }
      }
    }

    private void learn(long position, byte[] data, int at, int length) {
      if (Records.kind(data, at) == Records.SUBSCRIBE
          && partOf(Records.key(data, at, position)) != null) {
        phrases.addKeywordsOf(data, at);
      }
    }

    private void applyBatch() {
      @Nullable Part[] owners = new Part[batch.size()];
      for (int i = 0; i < owners.length; i++) {
        if (batch.kind(i) != Records.POST) {
          owners[i] = partOf(Records.key(batch.array(i), batch.offset(i), batch.position(i)));
        }
      }
      int[] picks = new int[batch.size()];
      for (Part part : parts.values()) {
        int count = 0;
        for (int i = 0; i < owners.length && batch.position(i) < part.group().bornAt(); i++) {
          if (batch.kind(i) == Records.POST || part.equals(owners[i])) {
            picks[count++] = i;
          }
        }
        part.engine().apply(batch, picks, count);
      }
      matching.storeBodies(batch);
    }

    private @Nullable Part partOf(SubscriptionKey key) {
      Group group = plan.locate(key);
      return group == null || plan.losses().lostAt(key) > 0 ? null : parts.get(group.id());
    }

    private void finish(Part part) {
      parts.remove(part.group().id());
      if (!part.group().parents().isEmpty()) {
        LOG.info("rebuilt group {} from the feed after position {}", part.group().id(), origin);
        rebuiltCount++;
      }
      rebuilt.accept(part.group(), part.engine());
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

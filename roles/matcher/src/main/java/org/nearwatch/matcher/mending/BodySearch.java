package org.nearwatch.matcher.mending;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.Provenance;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.transfer.Loan;
import org.nearwatch.storage.StoreClient;

/**
 * Looks for the missing bodies wherever they may be: on this disk once more, on each other matcher,
 * in the store and in the log's feed. A position has one record in all that share a run. Each place
 * is gone through at its own pace, so one that is frozen holds up no other.
 */
final class BodySearch {
  private final Env env;
  private final List<Address> logs;
  private final StoreClient shards;
  private final String self;
  private final BodyStore store;
  private final Provenance provenance;
  private final BooleanSupplier held;
  private final Supplier<LongStream> awaited;
  private final Runnable found;
  private final Sweep ownDisk = new Sweep(this::reread);
  private final Sweep feed = new Sweep(this::readFeed);
  private Map<Address, Sweep> peers = Map.of();

  /** By shard. A position does not say which has it. */
  private final List<Sweep> inStore = new ArrayList<>();

  private long mended;

  /**
   * @param held true while no more bodies may be stored
   * @param awaited the bodies that readers wait for, which alone are looked for meanwhile
   * @param found run when some can be read
   */
  BodySearch(
      Env env,
      List<Address> logs,
      StoreClient shards,
      String self,
      Storage storage,
      BooleanSupplier held,
      Supplier<LongStream> awaited,
      Runnable found) {
    this.awaited = awaited;
    this.env = env;
    this.logs = logs;
    this.shards = shards;
    this.self = self;
    store = storage.bodies();
    provenance = storage.provenance();
    this.held = held;
    this.found = found;
  }

  void follow(Plan plan) {
    Map<Address, Sweep> next = new LinkedHashMap<>();
    for (Member member : plan.withRole(Role.MATCHER)) {
      Address address = member.node().address();
      if (!member.name().equals(self)) {
        next.put(
            address,
            peers.getOrDefault(address, new Sweep(sweep -> Loan.start(env, address, sweep))));
      }
    }
    peers = next;
    while (inStore.size() < plan.shards().size()) {
      int shard = inStore.size();
      inStore.add(new Sweep(sweep -> askShard(shard, sweep)));
    }
  }

  /** Has every place gone through for all that are missing now. */
  void start() {
    ownDisk.start();
    peers.values().forEach(Sweep::start);
    inStore.forEach(Sweep::start);
    feed.start();
  }

  /** Whether each other matcher and shard, when last asked, had none that is still missing. */
  boolean isRefusedByAll() {
    return Stream.concat(peers.values().stream(), inStore.stream())
        .allMatch(place -> place.answeredFor == store.missing().noted());
  }

  long mended() {
    return mended;
  }

  private void reread(Sweep sweep) {
    long[] positions = sweep.next();
    if (positions.length == 0) {
      sweep.onEnd();
      return;
    }
    store.fetch(
        positions,
        records -> {
          sweep.onRecords(positions, records);
          reread(sweep);
        });
  }

  private void askShard(int shard, Sweep sweep) {
    long[] positions = sweep.next();
    if (positions.length == 0) {
      sweep.onEnd();
      return;
    }
    shards.bodies(
        shard,
        positions,
        0,
        new StoreClient.Reply<>() {
          @Override
          public void onAnswer(SortedMap<Long, byte[]> answer, long position) {
            byte[] @Nullable [] records = new byte[positions.length][];
            Arrays.setAll(records, i -> answer.get(positions[i]));
            sweep.onRecords(positions, records);
            askShard(shard, sweep);
          }

          @Override
          public void onUnavailable(int silent) {
            sweep.onEnd();
          }
        });
  }

  private void readFeed(Sweep sweep) {
    long[] first = sweep.peek(1);
    if (first.length == 0) {
      sweep.onEnd();
    } else {
      new FeedPass(sweep, first[0]);
    }
  }

  private void mend(long position, byte[] data, int from, int length) {
    if (!held.getAsBoolean()) {
      mended += store.mend(position, data, from, length) ? 1 : 0;
    } else if (store.missing().contains(position)) {
      store.cache(position, data, from, length);
    }
  }

  /** Goes through the missing bodies in rising order, at one place. */
  private final class Sweep implements Loan.Borrower {
    private final Consumer<Sweep> run;
    private boolean running;
    private boolean again;
    private long passed;
    private long notedAtStart;
    private boolean skipped;
    private boolean complete;

    /** How many had been noted when the last round began, or -1 if that was cut short. */
    long answeredFor = -1;

    Sweep(Consumer<Sweep> run) {
      this.run = run;
    }

    void start() {
      again = running;
      if (!running) {
        running = true;
        passed = 0;
        notedAtStart = store.missing().noted();
        skipped = false;
        complete = false;
        run.accept(this);
      }
    }

    long[] peek(int most) {
      return held.getAsBoolean()
          ? awaited
              .get()
              .filter(position -> position > passed)
              .sorted()
              .distinct()
              .limit(most)
              .toArray()
          : store.missing().after(passed, most);
    }

    @Override
    public long[] next() {
      long[] positions = peek(Loan.BODIES);
      skipped |= held.getAsBoolean();
      complete = positions.length == 0 && !skipped;
      passed = positions.length == 0 ? passed : positions[positions.length - 1];
      return positions;
    }

    @Override
    public void onRecords(long[] positions, byte[] @Nullable [] records) {
      for (int i = 0; i < positions.length; i++) {
        byte[] record = records[i];
        if (record != null) {
          mend(positions[i], record, 0, record.length);
        }
      }
      found.run();
    }

    @Override
    public long sharedWith(long run) {
      return provenance.runs().endOf(run);
    }

    @Override
    public void onEnd() {
      running = false;
      answeredFor = complete ? notedAtStart : -1;
      if (again) {
        start();
      }
    }
  }

  /** Reads on for as long as each tick has the next missing body, or that is near. */
  private final class FeedPass implements FeedReader.Listener {
    /** Reading through this many records costs about what a new link does. */
    private static final int NEAR_POSITIONS = 1000;

    private final Sweep sweep;
    private final long first;
    private final FeedReader reader;

    FeedPass(Sweep sweep, long first) {
      this.sweep = sweep;
      this.first = first;
      reader = new FeedReader(env, logs, first - 1, this);
    }

    @Override
    public void onTick(Tick tick) {
      tick.forEach(BodySearch.this::mend);
      found.run();
      sweep.passed = Math.max(sweep.passed, tick.endPosition());
      long[] next = sweep.peek(1);
      if (next.length == 0 || next[0] > sweep.passed + NEAR_POSITIONS) {
        reader.close();
        readFeed(sweep);
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      sweep.passed = Math.max(sweep.passed, Math.max(first, oldestPosition));
      readFeed(sweep);
    }
  }
}

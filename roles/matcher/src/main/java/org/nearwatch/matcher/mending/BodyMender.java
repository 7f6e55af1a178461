package org.nearwatch.matcher.mending;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.Claims;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.MissingBodies;
import org.nearwatch.matcher.disk.PositionList;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.storage.StoreClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads bodies on behalf of copies, and has those that cannot be read stored again.
 *
 * <p>No copy is given up for a body: its engine is right without it, and so are the results that do
 * not name it. The search for a body goes on for as long as a checkpoint names it or a copy has a
 * claim to it, since a disk may recover and a matcher may return.
 */
public final class BodyMender implements Bodies {
  private static final Logger LOG = LoggerFactory.getLogger(BodyMender.class);

  /** Any node that is up answers in this time, so a reader waits no longer for a missing body. */
  private static final long WAIT_MILLIS = 500;

  /** A review goes through every checkpoint's list, but only while something is missing. */
  private static final long REVIEW_MILLIS = 1000;

  /** They go into every status and roster, at a few bytes each. */
  private static final int MOST_LISTED = 4096;

  private final Loop loop;

  private final BodyStore store;
  private final MissingBodies missing;
  private final Copies copies;
  private final BodySearch search;
  private final BooleanSupplier held;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private Supplier<Claims> claims = () -> Claims.after(0);
  private boolean hasPlan;
  private boolean reviewing;
  private long notedAtReview;
  private long mendedAtReview;
  private long mendedAndSynced;

  /** What the last review found of the checkpoints: the files of those that lack nothing. */
  private Set<String> whole = Set.of();

  /** The files of those that name a body which a search has failed to find. */
  private Set<String> lacking = Set.of();

  /** The groups whose engines, too, named such a body when it was last their turn for a look. */
  private final Set<Integer> confirmed = new HashSet<>();

  private int examinedGroup;

  public BodyMender(
      Env env,
      List<Address> logs,
      StoreClient shards,
      String self,
      Storage storage,
      Copies copies,
      BooleanSupplier held) {
    loop = env.loop();

    this.copies = copies;
    store = storage.bodies();
    missing = store.missing();
    search = new BodySearch(env, logs, shards, self, storage, held, this::awaited, this::onFound);
    this.held = held;
    loop.every(REVIEW_MILLIS, this::review);
  }

  public void countClaims(Supplier<Claims> present) {
    claims = present;
  }

  public void follow(Plan plan) {
    search.follow(plan);
    if (!hasPlan) {
      hasPlan = true;
      review();
    }
  }

  @Override
  public byte @Nullable [] peek(int group, long position) {
    return store.peek(position);
  }

  @Override
  public byte @Nullable [] readAtOnce(int group, long position) {
    return store.readAtOnce(position);
  }

  @Override
  public void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done) {
    store.fetchPromptly(
        positions,
        records -> {
          long noted = missing.noted();
          for (int i = 0; i < positions.length; i++) {
            if (records[i] == null) {
              missing.add(positions[i]);
            }
          }
          if (isAwaited(positions, records)) {
            waiters.add(new Waiter(positions, records, done));
          } else {
            done.accept(records);
          }
          if (missing.noted() != noted || held.getAsBoolean()) {
            search.start();
          }
        });
  }

  /** Fills in what has been found, and says whether more may be found soon. */
  private boolean isAwaited(long[] positions, byte[] @Nullable [] records) {
    boolean awaited = false;
    for (int i = 0; i < positions.length; i++) {
      records[i] = records[i] == null ? store.peek(positions[i]) : records[i];
      awaited |= records[i] == null && !isNowhere(positions[i]);
    }
    return awaited;
  }

  private LongStream awaited() {
    return waiters.stream()
        .flatMapToLong(
            waiter ->
                IntStream.range(0, waiter.positions.length)
                    .filter(i -> waiter.records[i] == null)
                    .mapToLong(i -> waiter.positions[i]));
  }

  /** While nothing may be stored, a body stays missing however often it is found. */
  private boolean isNowhere(long position) {
    return missing.contains(position)
        && !missing.isNewerThan(WAIT_MILLIS, position)
        && !held.getAsBoolean();
  }

  private void onFound() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (!isAwaited(waiter.positions, waiter.records)) {
        waiter.end();
      }
    }
  }

  private final class Waiter {
    final long[] positions;
    final byte[] @Nullable [] records;
    private final Consumer<byte[] @Nullable []> done;
    private final Loop.Timer patience = loop.schedule(WAIT_MILLIS, this::end);

    Waiter(long[] positions, byte[] @Nullable [] records, Consumer<byte[] @Nullable []> done) {
      this.positions = positions;
      this.records = records;
      this.done = done;
    }

    void end() {
      patience.cancel();
      if (waiters.remove(this)) {
        done.accept(records);
      }
    }
  }

  private void review() {
    syncMended();
    if (missing.isEmpty()) {
      lacking = Set.of();
      confirmed.clear();
    } else if (hasPlan) {
      search.start();
      if (!reviewing) {
        survey();
      }
    }
  }

  private void syncMended() {
    long mended = search.mended();
    if (mended != mendedAtReview) {
      LOG.warn(
          "{} bodies could not be read from its disk, and were found again",
          mended - mendedAtReview);
      mendedAtReview = mended;
      // What a full disk drops is missed again when it is next read or counted.
      Runnable ended = () -> mendedAndSynced = mended;
      store.whenSynced(ended, ended);
    }
  }

  /** Finds out, off the loop, which checkpoints name the missing bodies. */
  private void survey() {
    reviewing = true;
    long noted = missing.noted();
    long[] positions = missing.after(0, Integer.MAX_VALUE);
    List<GroupCheckpoint> checkpoints = copies.needs();
    Claims claimed = claims.get();
    loop.offloadChore(
        () -> {
          PositionList list = PositionList.of(positions.clone());
          return checkpoints.stream().map(each -> each.bodies().within(list).toArray()).toList();
        },
        named -> {
          reviewing = false;
          notedAtReview = noted;
          whole =
              checkpoints.stream()
                  .map(GroupCheckpoint::file)
                  .collect(Collectors.toCollection(HashSet::new));
          lacking = new HashSet<>();
          LongSet needed = new LongOpenHashSet();
          for (int i = 0; i < checkpoints.size(); i++) {
            judge(checkpoints.get(i), named.get(i));
            Arrays.stream(named.get(i)).forEach(needed::add);
          }
          examineNext();
          // A slow read can outlive a body.
          Arrays.stream(positions)
              .filter(position -> !needed.contains(position) && !claimed.spans(position))
              .filter(position -> !missing.isNewerThan(WAIT_MILLIS, position))
              .forEach(missing::remove);
        },
        e -> {
          throw new UncheckedIOException(e);
        });
  }

  private void judge(GroupCheckpoint checkpoint, long[] named) {
    if (named.length > 0) {
      whole.remove(checkpoint.file());
    }
    if (isAnyNowhere(named)) {
      lacking.add(checkpoint.file());
    }
  }

  private boolean isAnyNowhere(long[] positions) {
    return Arrays.stream(positions).anyMatch(this::isNowhere);
  }

  private List<Copy> suspects() {
    return copies.all().stream()
        .filter(Copy::isLive)
        .filter(copy -> copy.basis.stream().anyMatch(each -> lacking.contains(each.file())))
        .toList();
  }

  /**
   * A checkpoint may name bodies that its copy has dropped since, and that a full disk has deleted.
   * Only the engine can say that a user lacks one. A look holds the loop, so it is one at a time.
   */
  private void examineNext() {
    List<Copy> suspects = suspects();
    confirmed.retainAll(suspects.stream().map(copy -> copy.group).collect(Collectors.toSet()));
    if (suspects.isEmpty()) {
      return;
    }
    Copy next =
        suspects.stream()
            .filter(copy -> copy.group > examinedGroup)
            .findFirst()
            .orElse(suspects.getFirst());
    examinedGroup = next.group;
    if (next.engine != null && isAnyNowhere(next.engine.referencedPositions())) {
      confirmed.add(next.group);
    } else {
      confirmed.remove(next.group);
    }
  }

  /** Whether no body of the copy's checkpoints is known to be missing from the disk. */
  public boolean isWhole(Copy copy) {
    return !store.hasShedAfter(copy.durablePosition)
        && mendedAndSynced == search.mended()
        && (missing.isEmpty()
            || (missing.noted() == notedAtReview
                && !missing.hasOverflowed()
                && copy.basis.stream().allMatch(each -> whole.contains(each.file()))));
  }

  public void report(NodeStatus.Builder status) {
    int[] damaged =
        suspects().stream().mapToInt(copy -> copy.group).filter(confirmed::contains).toArray();
    status.figure("bodies_mended_total", search.mended()).damagedGroups(damaged);
    if (damaged.length > 0) {
      if (search.isRefusedByAll()) {
        status.missingBodies(
            Arrays.stream(missing.after(0, MOST_LISTED)).filter(this::isNowhere).boxed().toList());
      }
      status.trouble(
          Trouble.Harm.NO_READS,
          ("groups %s name posts or subscribes that it cannot read, and has found on no other node"
                  + " so far. Only the subscriptions that name them get 503. Mend the disk or bring"
                  + " back a matcher; failing that, give up these groups by number, which ends only"
                  + " those")
              .formatted(Arrays.toString(damaged)));
    }
  }
}

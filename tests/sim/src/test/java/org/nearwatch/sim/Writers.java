package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.nearwatch.sim.Promise.ACKNOWLEDGED_WRITES_SURVIVE;
import static org.nearwatch.sim.Promise.WRITES_ARE_STORED_ONCE;
import static org.nearwatch.sim.Promise.WRITES_KEEP_THEIR_ORDER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;

/**
 * Users who post, subscribe and unsubscribe in batches. They retry through any gateway until they
 * have an answer, often before the first try has failed, and now and then repeat an old write.
 */
final class Writers {
  private static final int STANDING = 36;
  private static final int MOST_BATCHES_WAITING = 24;
  private static final int CROWD = 330;

  /** A write with its history. An unsubscribe has no key, and may be stored many times. */
  private static final class Sent {
    final Write write;
    final long shownBefore;
    final boolean inCrowd;

    /** The other content that was sent under the same key, if any. */
    @Nullable Sent rival;

    /** Its tries, less those that were refused for certain. */
    int chances;

    long storedAt;
    boolean answered;

    Sent(Write write, long shownBefore, boolean inCrowd) {
      this.write = write;
      this.shownBefore = shownBefore;
      this.inCrowd = inCrowd;
    }

    RecordKind kind() {
      return RecordKind.of(write.record(), 0);
    }
  }

  private final Cluster cluster;
  private final Feed feed;
  private final Trace trace;
  private final Dice dice;
  private final Traffic traffic;
  private final long window;
  private final List<Sent> bySerial = new ArrayList<>();
  private final List<Subscription> known = new ArrayList<>();
  private final Deque<Subscription> standing = new ArrayDeque<>();
  private final List<Subscription> crowd = new ArrayList<>();
  private int batchesWaiting;
  private long crowdLeavesAtMillis;
  private boolean resting;

  Writers(Cluster cluster, Feed feed, Trace trace, Dice dice) {
    this.cluster = cluster;
    this.feed = feed;
    this.trace = trace;
    this.dice = dice;
    traffic = new Traffic(dice.split(), cluster.offering, feed::wallMillis);
    window = cluster.spec.settings().get(Setting.RETRY_WINDOW_POSITIONS);
    feed.onWrite(this::stored);
    cluster.world.after(0, this::writeMore);
  }

  /**
   * Oldest first, from the moment of their commit, when no matcher has them yet. Most have ended.
   */
  List<Subscription> known() {
    return known;
  }

  /** Those of the last surge who are in the feed and have not begun to leave. */
  List<Subscription> crowd() {
    return crowd;
  }

  Traffic traffic() {
    return traffic;
  }

  /** While they rest, they begin no batch. */
  void setResting(boolean value) {
    resting = value;
  }

  /** Those who stand now will never be unsubscribed. */
  void keepAll() {
    standing.clear();
  }

  /** A crowd arrives at once, and all of it leaves a little later. */
  void surge() {
    trace.note("surge", CROWD);
    crowdLeavesAtMillis = cluster.world.nowMillis() + dice.between(300, 4000);
    for (int third = 0; third < 3; third++) {
      List<Sent> batch = new ArrayList<>();
      while (batch.size() < CROWD / 3) {
        batch.add(keyed(traffic.surgeSubscribe(bySerial.size()), bySerial.size(), true));
      }
      begin(batch);
    }
  }

  /** Tries one subscribe once. If it is stored, it stays with the crowd while more are offered. */
  void offer(IntFunction<byte[]> withSerial) {
    crowdLeavesAtMillis = cluster.world.nowMillis() + 2000;
    attempt(List.of(keyed(withSerial.apply(bySerial.size()), bySerial.size(), true)));
  }

  /** The crowd leaves now, however many batches are waiting. */
  void disperse() {
    crowdLeavesAtMillis = 0;
    begin(crowd.stream().map(this::unsubscribe).toList());
    crowd.clear();
  }

  private void writeMore() {
    if (dice.oneIn(40)) {
      traffic.moveHotspot();
    }
    if (!resting && batchesWaiting < MOST_BATCHES_WAITING) {
      begin(nextBatch());
    }
    cluster.world.after(dice.oneIn(100) ? dice.below(1000) : dice.below(100), this::writeMore);
  }

  private List<Sent> nextBatch() {
    List<Sent> batch = new ArrayList<>();
    for (int left = dice.between(1, 7); left > 0; left--) {
      int serial = bySerial.size();
      boolean subscribes = dice.oneIn(standing.size() < STANDING ? 2 : 6);
      batch.add(
          keyed(
              subscribes
                  ? traffic.subscribe(serial)
                  : traffic.post(serial, Integer.toString(serial)),
              serial,
              false));
    }
    while (standing.size() > STANDING) {
      Subscription leaver = dice.oneIn(10) ? standing.removeLast() : standing.removeFirst();
      if (dice.oneIn(30)) {
        standing.addLast(leaver);
      } else {
        batch.add(dice.below(batch.size() + 1), unsubscribe(leaver));
      }
    }
    if (cluster.world.nowMillis() >= crowdLeavesAtMillis) {
      crowd.forEach(leaver -> batch.add(unsubscribe(leaver)));
      crowd.clear();
    }
    if (dice.oneIn(8)) {
      repeatOldPost();
    }
    return batch;
  }

  /** Sends a post again, or another post under its id. */
  private void repeatOldPost() {
    int serial = dice.below(bySerial.size());
    Sent old = bySerial.get(serial);
    if (!old.answered || old.kind() != RecordKind.POST || old.rival != null) {
      return;
    }
    Sent sent = old;
    if (dice.oneIn(2)) {
      sent = keyed(traffic.post(bySerial.size(), Integer.toString(serial)), serial, false);
      sent.rival = old;
      old.rival = sent;
    }
    attempt(List.of(sent));
  }

  private Sent keyed(byte[] record, int key, boolean inCrowd) {
    Write write = new Write(record, Integer.toString(key).getBytes(UTF_8));
    bySerial.add(new Sent(write, feed.shown(), inCrowd));
    return bySerial.getLast();
  }

  private Sent unsubscribe(Subscription leaver) {
    return new Sent(new Write(Records.unsubscribe(leaver.key), null), feed.shown(), false);
  }

  private void begin(List<Sent> batch) {
    batchesWaiting++;
    persist(batch);
  }

  private void persist(List<Sent> batch) {
    List<Sent> open = batch.stream().filter(sent -> !sent.answered).toList();
    if (open.isEmpty()) {
      batchesWaiting--;
      return;
    }
    attempt(open);
    cluster.world.after(dice.oneIn(10) ? dice.below(20) : dice.below(1200), () -> persist(open));
  }

  private void attempt(List<Sent> batch) {
    batch.forEach(sent -> sent.chances++);
    List<Write> writes = batch.stream().map(sent -> sent.write).toList();
    cluster.call(
        dice.any(cluster.all(Role.GATEWAY)),
        gateway -> {
          if (gateway.write(writes, outcomes -> answered(batch, outcomes)) != null) {
            trace.count("write: refused as a whole");
            batch.forEach(this::refused);
          }
        });
  }

  private void answered(List<Sent> batch, List<Outcome> outcomes) {
    long previous = 0;
    for (int i = 0; i < batch.size(); i++) {
      Sent sent = batch.get(i);
      Outcome outcome = outcomes.get(i);
      trace.count("write: " + outcome.status());
      switch (outcome.status()) {
        case STORED, DUPLICATE -> acknowledged(sent, outcome);
        case REJECTED, OUTDATED, DISK_FULL, STALE, NO_STORE, OVER_SHARE -> refused(sent);
        case UNSERVED, REFUSED -> {
          if (outcome.reason().contains("to lose a machine")) {
            trace.count("no room in " + cluster.scarce);
          }
          refused(sent);
          // Some go away, or those who wait for room or a lost group would in the end be the only
          // writers.
          sent.answered |= dice.oneIn(2);
        }
        case CONFLICT -> {
          WRITES_ARE_STORED_ONCE.require(sent.rival != null, () -> "a conflict with no rival");
          refused(sent);
        }
        case WITHHELD -> throw new AssertionError("a write that is no edit was withheld");
        case FENCED -> throw new AssertionError("a write with no fence was fenced");
        case EXPIRED -> throw new AssertionError("a write with no expiry had expired");
        case ENDED, OTHER_OWNER -> throw new AssertionError("no revision got " + outcome);
        case UNKNOWN -> {}
      }
      if (outcome.isInFeed() && sent.chances == 1) {
        WRITES_KEEP_THEIR_ORDER.require(
            outcome.position() > previous, () -> "a batch is out of order: " + outcomes);
        previous = outcome.position();
      }
    }
  }

  private void acknowledged(Sent sent, Outcome outcome) {
    long position = outcome.position();
    ACKNOWLEDGED_WRITES_SURVIVE.require(
        standsAt(sent.write.record(), position),
        () -> "the feed has something else for " + outcome);
    WRITES_KEEP_THEIR_ORDER.require(
        position > sent.shownBefore, () -> outcome + " was sent after " + sent.shownBefore);
    feed.show(position, 0);
    if (sent.kind() == RecordKind.SUBSCRIBE) {
      ACKNOWLEDGED_WRITES_SURVIVE.require(
          feed.subscription(position).key.equals(outcome.key()), () -> outcome + " has a wrong id");
    }
    sent.answered = true;
  }

  private void refused(Sent sent) {
    sent.chances--;
    checkChances(sent);
  }

  private void stored(byte[] record, long position) {
    if (cluster.offering == Offering.STORE
        && RecordKind.POST.isAt(record, 0)
        && Sellers.isItem(record)) {
      return;
    }
    Sent sent = bySerial.get(traffic.serialOf(record));
    WRITES_ARE_STORED_ONCE.require(
        standsAt(sent.write.record(), position), () -> "nobody sent what stands at " + position);
    long earlier = Math.max(sent.storedAt, sent.rival == null ? 0 : sent.rival.storedAt);
    WRITES_ARE_STORED_ONCE.require(
        earlier == 0 || position - earlier > window,
        () -> "one key stands at " + earlier + " and " + position);
    sent.storedAt = position;
    checkChances(sent);
    if (sent.kind() == RecordKind.SUBSCRIBE) {
      Subscription subscription = feed.subscription(position);
      (sent.inCrowd ? crowd : standing).add(subscription);
      if (!sent.inCrowd || dice.oneIn(20)) {
        known.add(subscription);
      }
    }
  }

  private static void checkChances(Sent sent) {
    WRITES_ARE_STORED_ONCE.require(
        sent.storedAt == 0 || sent.chances > 0,
        () ->
            "every try was refused of what stands at %d; its rival stands at %d"
                .formatted(sent.storedAt, sent.rival == null ? 0 : sent.rival.storedAt));
  }

  /** A post may be marked as a replacement only if its id was live. */
  private boolean standsAt(byte[] sent, long position) {
    byte[] stored = feed.record(position);
    return isStoredAs(sent, stored)
        || (RecordKind.POST.isAt(sent, 0)
            && Arrays.equals(PostFacts.replacing(sent), stored)
            && !feed.liveAt(new Listing(position, stored).id(), position - 1).isEmpty());
  }

  /** Whether the record is the one that was sent, apart from what the log stamps into it. */
  private static boolean isStoredAs(byte[] sent, byte[] stored) {
    byte[] expected = sent.clone();
    if (!RecordKind.POST.isAt(sent, 0) && stored.length == sent.length) {
      SubscriptionKey key = Records.key(stored, 0, 0);
      Records.stamp(expected, 0, key.anchor(), key.lane(), Records.group(stored, 0));
    }
    return Arrays.equals(expected, stored);
  }
}

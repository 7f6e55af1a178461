package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.nearwatch.sim.Promise.ACKNOWLEDGED_WRITES_SURVIVE;
import static org.nearwatch.sim.Promise.POSTS_COME_AND_GO;
import static org.nearwatch.sim.Promise.WRITES_ARE_STORED_ONCE;
import static org.nearwatch.sim.Promise.WRITES_KEEP_THEIR_ORDER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.storage.Stored;

/**
 * Users who put, withdraw and read posts by id, in a cluster with a store. They race each other on
 * a few ids, and like best to take away just the posts that some subscription holds.
 */
final class Sellers {
  /** Begins each id that is put. The {@link Writers}' ids are numbers. */
  static final String ITEM = "item-";

  private static final int ITEMS = 24;
  private static final int MOST_BATCHES_WAITING = 12;

  /** A put or a withdrawal, with its history. */
  private static final class Sent {
    final String id;
    final byte @Nullable [] post;
    final Write write;
    final long shownBefore;
    int chances;
    @Nullable Outcome answer;

    Sent(String id, byte @Nullable [] post, int serial, long shownBefore) {
      this.id = id;
      this.post = post;
      this.shownBefore = shownBefore;
      byte[] name = id.getBytes(UTF_8);
      write =
          Write.draft(name, post, ("edit-" + serial).getBytes(UTF_8), post == null ? name : post);
    }
  }

  private final Cluster cluster;
  private final Feed feed;
  private final Trace trace;
  private final Dice dice;
  private final Writers writers;
  private final long window;
  private final List<Sent> bySerial = new ArrayList<>();
  private int batchesWaiting;
  private boolean resting;

  Sellers(Cluster cluster, Feed feed, Trace trace, Dice dice, Writers writers) {
    this.cluster = cluster;
    this.feed = feed;
    this.trace = trace;
    this.dice = dice;
    this.writers = writers;
    window = cluster.spec.settings().get(Setting.RETRY_WINDOW_POSITIONS);
    if (cluster.offering == Offering.STORE) {
      feed.onWrite(this::stored);
      cluster.world.after(0, this::sellMore);
    }
  }

  static boolean isItem(byte[] post) {
    return new String(Records.id(post, 0, post.length), UTF_8).startsWith(ITEM);
  }

  /** While they rest, they begin no batch. */
  void setResting(boolean value) {
    resting = value;
  }

  /** Withdraws these posts' ids in one batch, and tries until that is done. */
  void withdraw(List<Listing> posts) {
    begin(posts.stream().map(post -> sent(post.id(), null)).toList());
  }

  private void sellMore() {
    cluster.world.after(dice.below(160), this::sellMore);
    if (resting || batchesWaiting >= MOST_BATCHES_WAITING || feed.plan().lanes().isEmpty()) {
      return;
    }
    if (dice.oneIn(4) && !writers.known().isEmpty()) {
      boolean ofCrowd = !writers.crowd().isEmpty() && dice.oneIn(2);
      Subscription victim =
          ofCrowd ? dice.any(writers.crowd()) : Readers.recent(writers.known(), dice);
      withdraw(victim.liveMatchesAt(feed.end()).limit(dice.of(1, 2, 4, 8, 30)).toList());
    } else {
      List<Sent> batch = new ArrayList<>();
      for (int left = dice.between(1, 4); left > 0; left--) {
        batch.add(nextEdit());
      }
      begin(batch);
    }
    if (dice.oneIn(3)) {
      get(item());
    }
    if (dice.oneIn(10) && !bySerial.isEmpty()) {
      attempt(List.of(bySerial.get(bySerial.size() - 1 - dice.anyScale(bySerial.size() - 1))));
    }
  }

  private Sent nextEdit() {
    String id = item();
    List<Listing> live = feed.liveAt(id, feed.end());
    if (dice.oneIn(4)) {
      return sent(id, null);
    } else if (dice.oneIn(8) && !live.isEmpty()) {
      return sent(id, bySerial.get(writers.traffic().serialOf(live.getLast().record)).post);
    }
    return sent(id, writers.traffic().post(bySerial.size(), id));
  }

  private String item() {
    return ITEM + dice.anyScale(ITEMS - 1);
  }

  private Sent sent(String id, byte @Nullable [] post) {
    bySerial.add(new Sent(id, post, bySerial.size(), feed.shown()));
    return bySerial.getLast();
  }

  private void begin(List<Sent> batch) {
    batchesWaiting++;
    persist(batch);
  }

  private void persist(List<Sent> batch) {
    List<Sent> open = batch.stream().filter(sent -> sent.answer == null).toList();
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
    call(
        gateway -> {
          if (gateway.write(writes, outcomes -> answered(batch, outcomes)) != null) {
            trace.count("put: refused as a whole");
            batch.forEach(sent -> sent.chances--);
          }
        });
  }

  /** As over HTTP, a gateway takes nothing for the store until it has the plan. */
  private void call(Consumer<GatewayNode> request) {
    cluster.call(
        dice.any(cluster.all(Role.GATEWAY)),
        gateway -> {
          if (gateway.view().plan().hasStore()) {
            request.accept(gateway);
          }
        });
  }

  private void answered(List<Sent> batch, List<Outcome> outcomes) {
    long previous = 0;
    for (int i = 0; i < batch.size(); i++) {
      Sent sent = batch.get(i);
      Outcome outcome = outcomes.get(i);
      trace.count((sent.post == null ? "withdraw: " : "put: ") + outcome.status());
      WRITES_ARE_STORED_ONCE.require(
          outcome.status() != Outcome.Status.CONFLICT, () -> "a conflict with no rival");
      if (outcome.isInFeed()) {
        acknowledged(sent, outcome);
        WRITES_KEEP_THEIR_ORDER.require(
            sent.chances > 1 || outcome.position() > previous,
            () -> "a batch is out of order: " + outcomes);
        previous = sent.chances > 1 ? previous : outcome.position();
      } else if (outcome.status() != Outcome.Status.UNKNOWN) {
        sent.chances--;
      }
    }
  }

  /** As of the answer's position, what was asked for is all that is live under the id. */
  private void acknowledged(Sent sent, Outcome outcome) {
    long position = outcome.position();
    WRITES_KEEP_THEIR_ORDER.require(
        position > sent.shownBefore, () -> outcome + " was sent after " + sent.shownBefore);
    feed.show(position, 0);
    List<Listing> live = feed.liveAt(sent.id, position);
    ACKNOWLEDGED_WRITES_SURVIVE.require(
        sent.post == null
            ? live.isEmpty()
            : live.size() == 1 && isStoredAs(sent.post, live.getFirst().sent.record),
        () -> "%s has %d live posts at %s".formatted(sent.id, live.size(), outcome));
    Outcome first = sent.answer;
    WRITES_ARE_STORED_ONCE.require(
        first == null
            || Math.abs(position - first.position()) > window
            || (position == first.position() && outcome.effect().equals(first.effect())),
        () -> "one key was answered with " + first + " and " + outcome);
    trace.count(outcome.effect().changed() ? "edits that changed an id" : "edits that did not");
    sent.answer = outcome;
  }

  private void stored(byte[] record, long position) {
    if (!RecordKind.POST.isAt(record, 0) || !isItem(record)) {
      return;
    }
    Sent sent = bySerial.get(writers.traffic().serialOf(record));
    WRITES_ARE_STORED_ONCE.require(
        isStoredAs(sent.post, record), () -> "nobody put what stands at " + position);
    POSTS_COME_AND_GO.require(
        feed.liveAt(sent.id, position).size() == 1,
        () -> "the put at " + position + " left an older post live");
  }

  private static boolean isStoredAs(byte[] sent, byte[] stored) {
    return Arrays.equals(sent, stored) || Arrays.equals(PostFacts.replacing(sent), stored);
  }

  /** The answer was true at some position between the question and the answer. */
  private void get(String id) {
    long from = feed.shown();
    call(
        gateway ->
            gateway.livePost(
                id.getBytes(UTF_8),
                GatewayNode.NEWEST,
                found -> {
                  trace.count(found == null ? "get: none" : "get: found");
                  POSTS_COME_AND_GO.require(
                      LongStream.rangeClosed(from, feed.end())
                          .anyMatch(at -> isAnswer(found, feed.liveAt(id, at))),
                      () -> "%s was never %s from %d on".formatted(id, found, from));
                },
                _ -> trace.count("get: unavailable")));
  }

  private static boolean isAnswer(@Nullable Stored found, List<Listing> live) {
    return found == null
        ? live.isEmpty()
        : !live.isEmpty()
            && live.getLast().position == found.position()
            && Arrays.equals(live.getLast().record, found.record());
  }
}

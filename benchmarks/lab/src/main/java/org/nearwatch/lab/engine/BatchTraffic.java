package org.nearwatch.lab.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;

/**
 * The workload as decoded batches with dense positions, under the eye of an {@link SampleAudit}.
 */
final class BatchTraffic {
  /** One subscription comes and the oldest goes for so many posts. */
  private static final int POSTS_PER_CHURN = 24;

  /** Brute force is slow, so only about so many of a load or a surge are compared with it. */
  private static final int AUDITED = 1500;

  private static final int MOST_PER_AUDITED = 2000;
  private static final int NEWCOMERS_PER_AUDITED = 50;
  static final int LOAD_BATCH = 10_000;
  private static final byte[] NO_BODY = {};

  final SampleAudit audit = new SampleAudit();

  private final Tidewell tidewell;
  private final Predicate<GeneratedSubscription> wanted;

  /** 0 for a subscription that is not wanted. */
  private final IntArrayList positionByNumber = new IntArrayList();

  /** For each position from 0, latitude and longitude. */
  private final IntArrayList places = IntArrayList.of(0, 0);

  private int oldest;
  private long posts;

  /** Leaves out the subscriptions that are not wanted, and none of the posts. */
  BatchTraffic(Tidewell tidewell, Predicate<GeneratedSubscription> wanted) {
    this.tidewell = tidewell;
    this.wanted = wanted;
  }

  /** Makes the first subscriptions, in batches that each end with so many posts. */
  void load(int count, int postsPerBatch, Consumer<RecordBatch> sink) {
    for (int first = 0; first < count; first += LOAD_BATCH) {
      RecordBatch batch = new RecordBatch();
      for (int i = first; i < Math.min(count, first + LOAD_BATCH); i++) {
        subscribeNext(batch, Math.min(Math.ceilDiv(count, AUDITED), MOST_PER_AUDITED));
      }
      for (int i = 0; i < postsPerBatch; i++) {
        postNext(batch);
      }
      sink.accept(batch);
    }
  }

  /** The next posts, with their churn. */
  RecordBatch tick(int count) {
    RecordBatch batch = new RecordBatch();
    for (int i = 0; i < count; i++) {
      postNext(batch);
      if (posts % POSTS_PER_CHURN == 0) {
        subscribeNext(batch, NEWCOMERS_PER_AUDITED);
        int leaving = positionByNumber.size() > oldest + 1 ? positionByNumber.getInt(oldest++) : 0;
        if (leaving != 0) {
          unsubscribe(batch, leaving);
        }
      }
    }
    return batch;
  }

  /** A whole crowd's subscribes. */
  RecordBatch crowd(int count) {
    RecordBatch batch = new RecordBatch();
    for (int i = 0; i < count; i++) {
      subscribe(batch, tidewell.surgeSubscription(i), i % Math.ceilDiv(count, AUDITED) == 0);
    }
    return batch;
  }

  /** The unsubscribes of a batch of subscribes. */
  RecordBatch departure(RecordBatch crowd) {
    RecordBatch batch = new RecordBatch();
    for (int i = 0; i < crowd.size(); i++) {
      unsubscribe(batch, crowd.position(i));
    }
    return batch;
  }

  /**
   * Gives the subscribe record and position of each live subscription, crowds aside. All must be
   * wanted.
   */
  void forEachLive(ObjLongConsumer<byte[]> sink) {
    for (int number = oldest; number < positionByNumber.size(); number++) {
      sink.accept(encode(tidewell.subscription(number)), positionByNumber.getInt(number));
    }
  }

  int latE7(long position) {
    return places.getInt(2 * (int) position);
  }

  int lonE7(long position) {
    return places.getInt(2 * (int) position + 1);
  }

  private void postNext(RecordBatch batch) {
    GeneratedPost post = tidewell.post(posts++);
    byte[] words = Spelling.join(post.words(), Terms.WORD_GAP);
    audit.post(add(batch, Records.post(post.latE7(), post.lonE7(), words, NO_BODY)), post);
  }

  private void subscribeNext(RecordBatch batch, int auditOneIn) {
    int number = positionByNumber.size();
    GeneratedSubscription next = tidewell.subscription(number);
    positionByNumber.add(wanted.test(next) ? subscribe(batch, next, number % auditOneIn == 0) : 0);
  }

  private int subscribe(RecordBatch batch, GeneratedSubscription subscription, boolean audited) {
    int position = add(batch, encode(subscription));
    if (audited) {
      audit.subscribe(position, subscription);
    }
    return position;
  }

  private void unsubscribe(RecordBatch batch, long target) {
    add(
        batch,
        Records.unsubscribe(new SubscriptionKey(target, latE7(target), lonE7(target), 0, 0)));
    audit.unsubscribe(target);
  }

  /** Adds a record and works out its unit vector, so that no contender pays for the others. */
  private int add(RecordBatch batch, byte[] record) {
    int position = places.size() / 2;
    places.add(Records.latE7(record, 0));
    places.add(Records.lonE7(record, 0));
    batch.add(position, record);
    batch.vectors();
    return position;
  }

  private static byte[] encode(GeneratedSubscription s) {
    byte[] keywords = Spelling.join(s.words(), Terms.FIELD_GAP);
    return Records.subscribe(s.latE7(), s.lonE7(), s.k(), keywords, NO_BODY);
  }
}

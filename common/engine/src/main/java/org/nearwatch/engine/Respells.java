package org.nearwatch.engine;

import java.util.Arrays;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SpelledWords;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * Gives a subscription further spellings, and leaves its result as it is.
 *
 * <p>It never loses one. So any later summary still has a box for each term that it had, which a
 * copy that is behind relies on.
 */
final class Respells {
  private Respells() {}

  /** Does nothing unless a subscription with no spares has the record's whole key. */
  static void apply(Store store, Summaries summaries, RecordBatch batch, int pick) {
    byte[] data = batch.array(pick);
    int offset = batch.offset(pick);
    int record = target(store, data, offset);
    if (record != Blocks.NONE) {
      byte[] page = store.subscriptions.arena.page(record);
      SpelledWords words = wordsOf(store, record);
      var _ = addTo(words, data, offset);
      store.replace(record, subscribeWith(page, Arena.at(record), words), summaries);
    }
    // Routers have opened these terms even if they were not taken, and those boxes must go again.
    for (int t = batch.firstTerm(pick); t < batch.firstTerm(pick + 1); t++) {
      summaries.noteDeparture(store, batch.term(t));
    }
  }

  /** Whether a respell has a spelling that its subscription lacks, and has room for. */
  static boolean adds(Store store, byte[] respell) {
    int record = target(store, respell, 0);
    return record != Blocks.NONE && addTo(wordsOf(store, record), respell, 0);
  }

  private static int target(Store store, byte[] respell, int offset) {
    SubscriptionKey key = Records.key(respell, offset, 0);
    int record = store.subscriptions.find(key.position());
    if (record == Blocks.NONE) {
      return record;
    }
    byte[] page = store.subscriptions.arena.page(record);
    int at = Arena.at(record);
    return key.equals(store.subscriptions.key(page, at))
            && !Subscriptions.has(page, at, Subscriptions.SPARED)
        ? record
        : Blocks.NONE;
  }

  private static SpelledWords wordsOf(Store store, int record) {
    byte[] page = store.subscriptions.arena.page(record);
    int at = Arena.at(record);
    byte[] words = store.words(page, at);
    int keywords = Filters.keywords(page, at, Records.countFields(words, 0, words.length));
    return new SpelledWords(words, keywords, Filters.all(page, at));
  }

  private static boolean addTo(SpelledWords words, byte[] respell, int offset) {
    int from = Records.wordsFrom(respell, offset);
    return words.add(
        Records.k(respell, offset),
        Arrays.copyOfRange(respell, from, Records.wordsTo(respell, offset)));
  }

  /** A batch of just the subscribe, with these words. */
  private static RecordBatch subscribeWith(byte[] page, int at, SpelledWords words) {
    // The cap is a part of the result, as its first reach.
    var facts =
        new SubscribeFacts(
            0,
            false,
            Double.POSITIVE_INFINITY,
            words.keywords(),
            words.all(),
            Subscriptions.owner(page, at),
            Subscriptions.has(page, at, Subscriptions.FILTERED)
                ? Filters.where(page, at)
                : Filters.NONE);
    SubscriptionKey key = Subscriptions.placedKey(page, at);
    byte[] subscribe =
        Records.subscribe(
            key.latE7(),
            key.lonE7(),
            Subscriptions.k(page, at),
            words.toBytes(),
            facts,
            new byte[0]);
    Records.stamp(subscribe, 0, key.anchor(), key.lane(), 0);
    var batch = new RecordBatch(new Phrases());
    batch.add(key.position(), subscribe);
    return batch;
  }
}

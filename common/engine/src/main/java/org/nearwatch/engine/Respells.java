package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * Gives a subscription further spellings of its keywords, and leaves its result as it is.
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
    SubscriptionKey key = Records.key(data, offset, 0);
    int record = store.subscriptions.find(key.position());
    if (record != Blocks.NONE) {
      byte[] page = store.subscriptions.arena.page(record);
      int at = Arena.at(record);
      if (key.equals(Subscriptions.key(page, at))
          && !Subscriptions.has(page, at, Subscriptions.SPARED)) {
        int from = Records.wordsFrom(data, offset);
        String more = new String(data, from, Records.wordsTo(data, offset) - from, ISO_8859_1);
        store.replace(record, subscribeWith(store, page, at, fields(more)), summaries);
      }
    }
    // Routers have opened these terms even if they were not taken, and those boxes must go again.
    for (int t = batch.firstTerm(pick); t < batch.firstTerm(pick + 1); t++) {
      summaries.noteDeparture(store, batch.term(t));
    }
  }

  /** A batch of just the subscribe, with as many of the further spellings as fit. */
  private static RecordBatch subscribeWith(Store store, byte[] page, int at, List<String> more) {
    String words = new String(store.words(page, at), ISO_8859_1);
    List<String> old = fields(words);
    int divide = Filters.keywords(page, at, old.size());
    Set<String> keywords = new LinkedHashSet<>(old.subList(0, divide));
    List<String> filters = old.subList(divide, old.size());
    int most = Math.min(Records.MAX_SPELLINGS, Records.MAX_TERMS - filters.size());
    int room = Records.MAX_WORDS_BYTES - String.join("\n", keywords).length();
    room -= filters.stream().mapToInt(field -> field.length() + 1).sum();
    for (String spelling : more) {
      if (keywords.size() < most && spelling.length() < room && keywords.add(spelling)) {
        room -= spelling.length() + 1;
      }
    }
    List<String> all = new ArrayList<>(keywords);
    all.addAll(filters);
    // The cap is a part of the result, as its first reach.
    var facts =
        new SubscribeFacts(
            0,
            false,
            Double.POSITIVE_INFINITY,
            keywords.size(),
            Filters.all(page, at),
            Subscriptions.owner(page, at),
            Subscriptions.has(page, at, Subscriptions.FILTERED)
                ? Filters.where(page, at)
                : Filters.NONE);
    SubscriptionKey key = Subscriptions.key(page, at);
    byte[] subscribe =
        Records.subscribe(
            key.latE7(),
            key.lonE7(),
            Subscriptions.k(page, at),
            String.join("\n", all).getBytes(ISO_8859_1),
            facts,
            new byte[0]);
    Records.stamp(subscribe, 0, key.anchor(), key.lane(), 0);
    var batch = new RecordBatch(new Phrases());
    batch.add(key.position(), subscribe);
    return batch;
  }

  private static List<String> fields(String words) {
    return List.of(words.split("\n", -1));
  }
}

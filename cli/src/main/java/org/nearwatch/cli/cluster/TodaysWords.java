package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.gateway.json.Resplitter;
import org.nearwatch.store.index.Rewording;

/**
 * Respells a backup's store. A subscribe gains the spellings that it lacks, and a post loses what
 * release 0.4.0 did to its words when it made the store. Every group is rebuilt after a restore, so
 * no matcher knows the old words. See journal/bug-old-spellings.md.
 */
final class TodaysWords implements Rewording {
  private final Resplitter resplitter = new Resplitter();

  /** A store is made in a restore, so its first posts lie before a leap. */
  private final long lastLeap;

  private final int level;

  private TodaysWords(long lastLeap, int level) {
    this.level = level;
    this.lastLeap = lastLeap;
  }

  /** An earlier level is left alone, since 0.4.0 may restore the other machines. */
  static Rewording of(Plan plan) {
    return plan.level() < Records.RESPELL_LEVEL
        ? NONE
        : new TodaysWords(plan.losses().leaptTo(), plan.level());
  }

  @Override
  public byte[] apply(long position, byte[] record) throws IOException {
    return switch (Records.kind(record, 0)) {
      case Records.SUBSCRIBE -> ofSubscribe(record);
      case Records.POST -> position < lastLeap ? ofPost(record) : record;
      default -> record;
    };
  }

  private byte[] ofSubscribe(byte[] old) throws IOException {
    int divide = Records.keywordsTo(old, 0);
    List<String> filters = Amendments.fields(old, divide + 1, Records.wordsTo(old, 0));
    Set<String> keywords =
        new LinkedHashSet<>(Amendments.fields(old, Records.wordsFrom(old, 0), divide));
    byte[] today = resplitter.spellingsOf(old);
    if (!keywords.addAll(Amendments.fields(today, 0, today.length))) {
      return old;
    }
    int most = Math.min(Records.MAX_SPELLINGS, Records.MAX_TERMS - filters.size());
    List<String> kept = keywords.stream().limit(most).toList();
    byte[] words = Amendments.joined(Stream.concat(kept.stream(), filters.stream()).toList());
    return words.length > Records.MAX_WORDS_BYTES
        ? old
        : SubscribeFacts.withWords(old, words, kept.size());
  }

  private byte[] ofPost(byte[] old) throws IOException {
    byte[] words = Arrays.copyOfRange(old, Records.wordsFrom(old, 0), Records.wordsTo(old, 0));
    if (Amendments.hasMark(words)) {
      return old;
    }
    resplitter.read(old);
    byte[] today = resplitter.allWords(level);
    return Arrays.equals(today, words) ? old : resplitter.record(today, PostFacts.of(old, 0));
  }
}

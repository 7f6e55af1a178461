package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SpelledWords;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.gateway.json.Resplitter;
import org.nearwatch.store.index.Rewording;

/**
 * Respells a backup's store. A subscribe gains the spellings that it lacks, and an old post gets
 * today's words. Every group is rebuilt after a restore, so no matcher knows the old words. See
 * journal/bug-old-spellings.md.
 */
final class TodaysWords implements Rewording {
  private final Resplitter resplitter = new Resplitter();

  /** The posts from here on have today's words. */
  private final long respelledFrom;

  private final int level;

  private TodaysWords(long respelledFrom, int level) {
    this.respelledFrom = respelledFrom;
    this.level = level;
  }

  /**
   * The first level is left alone, so that its results stay until the cluster has finalized. A
   * store is made in a restore, so the posts that it began with lie before a leap.
   */
  static Rewording of(Plan plan) {
    long from = plan.oldSpellings() ? Long.MAX_VALUE : plan.losses().leaptTo();
    return plan.level() < Records.RESPELL_LEVEL ? NONE : new TodaysWords(from, plan.level());
  }

  @Override
  public byte[] apply(long position, byte[] record) throws IOException {
    return switch (Records.kind(record, 0)) {
      case Records.SUBSCRIBE -> ofSubscribe(record);
      case Records.POST -> position < respelledFrom ? ofPost(record) : record;
      default -> record;
    };
  }

  private byte[] ofSubscribe(byte[] old) throws IOException {
    SubscribeFacts facts = SubscribeFacts.of(old, 0);
    var words = new SpelledWords(wordsOf(old), facts.keywords(), facts.all());
    List<byte[]> today = resplitter.runsOf(old);
    boolean gained = false;
    for (int run = 0; run < today.size(); run++) {
      gained |= words.add(run, today.get(run));
    }
    return gained ? SubscribeFacts.withWords(old, words) : old;
  }

  private static byte[] wordsOf(byte[] record) {
    return Arrays.copyOfRange(record, Records.wordsFrom(record, 0), Records.wordsTo(record, 0));
  }

  private byte[] ofPost(byte[] old) throws IOException {
    byte[] words = wordsOf(old);
    resplitter.read(old);
    byte[] today = Amendments.withMarks(resplitter.allWords(level), Amendments.marksOf(words));
    return Arrays.equals(today, words) ? old : resplitter.record(today, PostFacts.of(old, 0));
  }
}

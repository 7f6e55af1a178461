package org.nearwatch.upgrade;

import java.io.IOException;
import java.util.Arrays;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.core.record.Records;
import org.nearwatch.gateway.json.Resplitter;

/** Gives an old post today's words. It keeps the marks of any {@link Amendments}. */
public final class TodaysWords implements PostSpeller {
  private final Resplitter resplitter = new Resplitter();

  @Override
  public byte[] respell(byte[] old, int level) throws IOException {
    byte[] words = Arrays.copyOfRange(old, Records.wordsFrom(old, 0), Records.wordsTo(old, 0));
    resplitter.read(old);
    byte[] today = Amendments.withMarks(resplitter.allWords(level), Amendments.marksOf(words));
    return Arrays.equals(today, words) ? old : resplitter.record(today, PostFacts.of(old, 0));
  }
}

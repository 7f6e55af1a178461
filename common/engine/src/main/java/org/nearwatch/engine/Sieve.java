package org.nearwatch.engine;

import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;

/**
 * Drops the words that can change no list, for a few instructions each, before a {@link Push} pays
 * cache misses for them. None of it changes a result, and no snapshot has it.
 *
 * <p>One subscription that {@link Picky#isRare} makes its terms' boxes wide, so a group is sent the
 * common words of nearly every long post. A word goes to the main index only if the post lies in
 * its term's {@link Vicinities vicinity}, and to the rare ones only if the post has one of the
 * {@link Values} that go with that term. That of a remove must be among the {@link EntryTerms} too.
 */
final class Sieve {
  /** With one more for each ball that it reads, surveys take about a twentieth of the time. */
  private static final int PROBES_A_SURVEY = 32;

  final EntryTerms holdings;
  private final Subscriptions subscriptions;
  private final Vicinities vicinities;
  private final Values values;
  private int untilSurvey;

  Sieve(Subscriptions subscriptions, TermIndex index) {
    this.subscriptions = subscriptions;
    holdings = new EntryTerms(subscriptions);
    vicinities = new Vicinities(index);
    values = new Values(subscriptions);
  }

  /** Call it when a record's reach has grown. */
  void widened(int record) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    if (!Gates.isRare(Picky.gate(page, at))) {
      for (int i = Subscriptions.termCount(page, at) - 1; i >= 0; i--) {
        vicinities.forget(Subscriptions.term(page, at, i));
      }
    }
  }

  /** Call it when a record has come, or has got another gate. */
  void filed(int record) {
    values.add(record);
    widened(record);
  }

  /**
   * Takes those of a range of the picked posts that are of one kind. It fills {@link Queues#sifted}
   * and {@link Queues#valued}, and returns the length of the first.
   */
  int sift(RecordBatch batch, Picks picks, int fromPost, int toPost, RecordKind kind) {
    Queues q = Queues.ofThisThread();
    int most = picks.firstTerm(toPost) - picks.firstTerm(fromPost);
    if (most > q.sifted.length) {
      q.sifted = new int[2 * most];
      q.valued = new int[2 * most];
    }
    q.valuedCount = 0;
    if (!batch.hasRemoves() && values.isEmpty()) {
      System.arraycopy(picks.terms(), picks.firstTerm(fromPost), q.sifted, 0, most);
      return most;
    }
    int posts = gather(q, batch, picks, fromPost, toPost, kind);
    vicinities.warm(values.isEmpty() ? 0 : most);
    int count = 0;
    for (int i = 0; i < posts; i++) {
      int from = picks.firstTerm((int) q.marked[3 * i]);
      int to = picks.firstTerm((int) q.marked[3 * i] + 1);
      int end = keepMarked(batch, q.marked[3 * i + 1], picks.terms(), from, to, q.sifted, count);
      q.valuedCount =
          keepMarked(batch, q.marked[3 * i + 2], q.sifted, count, end, q.valued, q.valuedCount);
      count = values.isEmpty() || end == count ? end : keepNear(q, batch, count, end);
    }
    if (!values.isEmpty()) {
      for (; untilSurvey < count; untilSurvey += PROBES_A_SURVEY) {
        untilSurvey += vicinities.survey(batch.term(q.sifted[untilSurvey]));
      }
      untilSurvey -= count;
    }
    return count;
  }

  /** Fills {@link Queues#marked}. No branch waits for the marks, so their misses overlap. */
  private int gather(Queues q, RecordBatch batch, Picks picks, int from, int to, RecordKind kind) {
    if (3 * (to - from) > q.marked.length) {
      q.marked = new long[6 * (to - from)];
    }
    int count = 0;
    for (int i = from; i < to; i++) {
      int post = picks.post(i);
      if (batch.kind(post) == kind) {
        q.marked[3 * count] = i;
        q.marked[3 * count + 1] =
            kind == RecordKind.REMOVE ? holdings.of(q.words.subject(post)) : -1;
        q.marked[3 * count + 2] =
            values.isEmpty() ? 0 : q.gates.marksOf(batch, post, values.marks());
        count++;
      }
    }
    return count;
  }

  /** Appends those of a range of words whose terms have marks, and returns the new end. */
  private static int keepMarked(
      RecordBatch batch, long marks, int[] words, int from, int to, int[] out, int at) {
    if (marks == -1) {
      System.arraycopy(words, from, out, at, to - from);
      return at + to - from;
    }
    int end = at;
    for (int i = from; marks != 0 && i < to; i++) {
      out[end] = words[i];
      end += TermMarks.has(marks, batch.term(words[i]));
    }
    return end;
  }

  private int keepNear(Queues q, RecordBatch batch, int from, int to) {
    int[] words = q.sifted;
    int any = words[from];
    long point = Vicinities.point(q.words.x(any), q.words.y(any), q.words.z(any));
    int end = from;
    for (int i = from; i < to; i++) {
      int word = words[i];
      words[end] = word;
      end += vicinities.mayHold(batch.term(word), point);
    }
    return end;
  }

  long bytes() {
    return holdings.bytes() + vicinities.bytes() + values.marks().bytes();
  }
}

package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * All the records of a tick, for a reader that must bound its memory whatever they hold. A post can
 * mention dozens of phrases for each of its words, so only the longest that begins at each word is
 * noted, as a <em>span</em>. The reader takes the records in {@link Slices}, and each beginning of
 * a span for a term. One that is nobody's phrase changes no result.
 *
 * <pre>
 *   the tick, and then as bytes, for each post and remove:
 *   each span: its length, its start - the previous start or that of the words; and then 0
 * </pre>
 */
public final class WholeTick {
  /** A batch of so many takes a few megabytes, with what the engines make of it. */
  static final int SLICE_TERMS = 1 << 15;

  private final Tick tick;
  private final WireReader spans;

  private WholeTick(Tick tick, WireReader spans) {
    this.tick = tick;
    this.spans = spans;
  }

  /** The tick, which is no plan record, with the spans of these phrases. */
  public static WholeTick of(Tick tick, Phrases phrases) {
    WireWriter out = new WireWriter();
    TermFinder finder = new TermFinder(new RecordBatch(phrases), phrases);
    tick.forEach(
        (_, data, at, _) -> {
          if (Records.isPostOrRemove(data, at)) {
            int[] previous = {Records.wordsFrom(data, at)};
            finder.findLongest(
                data,
                previous[0],
                Records.wordsTo(data, at),
                (from, to) -> {
                  out.varint(to - from).varint(from - previous[0]);
                  previous[0] = from;
                });
            out.varint(0);
          }
        });
    return new WholeTick(tick, new WireReader(out.toBytes()));
  }

  public void write(WireWriter out) {
    tick.write(out);
    out.bytes(spans.array(), spans.offset(), spans.remaining());
  }

  /** It shares the reader's array, and has been checked. */
  public static WholeTick read(WireReader in) {
    Tick tick = Tick.read(in);
    int length = in.varint();
    WholeTick whole = new WholeTick(tick, new WireReader(in.array(), in.skip(length), length));
    WireReader spans = whole.spans();
    tick.forEach(
        (_, data, at, size) -> {
          Records.check(data, at, size);
          if (Records.isPostOrRemove(data, at)) {
            checkSpans(spans, Records.wordsTo(data, at) - Records.wordsFrom(data, at));
          }
        });
    return whole;
  }

  private static void checkSpans(WireReader spans, int wordsLength) {
    long from = 0;
    for (int length = spans.varint(); length > 0; length = spans.varint()) {
      from += spans.varint();
      if (from + length > wordsLength) {
        throw new MalformedException("a phrase lies outside its post's words");
      }
    }
  }

  private WireReader records() {
    return new WireReader(tick.data(), tick.from(), tick.length());
  }

  private WireReader spans() {
    return new WireReader(spans.array(), spans.offset(), spans.remaining());
  }

  public Tick tick() {
    return tick;
  }

  /** What it takes beside the tick. */
  public int spanBytes() {
    return spans.remaining();
  }

  /** Begins a pass through the records, with a batch that looks for no phrases itself. */
  public Slices slices(RecordBatch batch) {
    return new Slices(batch);
  }

  /** Which records a walk through the tick takes. */
  private enum Pass {
    ALL,
    CHANGES,
    REMOVES,
    POSTS;

    static Pass of(byte kind) {
      return kind == Records.POST ? POSTS : kind == Records.REMOVE ? REMOVES : CHANGES;
    }
  }

  /**
   * Fills a batch again and again. A post with many terms {@link RecordBatch#resumes}. A tick with
   * removes, widens or fills comes in the order in which an engine must apply it: the removes after
   * all else but the posts, and the posts last.
   */
  public final class Slices {
    private final RecordBatch batch;
    private Pass pass = Pass.ALL;
    private WireReader records = records();
    private WireReader rest = spans();
    private long position = tick.startPosition();
    private boolean begun;

    /** Where the last span of the last post starts; -1 once that post has no more. */
    private int spanFrom = -1;

    /** For the phrases that the last post has in this slice: the index of each term. */
    private final Int2IntOpenHashMap seen = new Int2IntOpenHashMap();

    private Slices(RecordBatch batch) {
      this.batch = batch;
      seen.defaultReturnValue(-1);
      tick.forEach(
          (_, data, at, _) -> {
            byte kind = Records.kind(data, at);
            if (kind == Records.REMOVE || kind == Records.WIDEN || kind == Records.FILL) {
              pass = Pass.CHANGES;
            }
          });
    }

    /** Puts the next slice in the batch, and returns whether there was one. */
    public boolean next() {
      if (spanFrom < 0) {
        batch.clear();
      } else {
        batch.resume();
        forgetSeen();
      }
      while (batch.firstTerm(batch.size()) < SLICE_TERMS) {
        if (spanFrom >= 0) {
          addSpan();
        } else if (position < tick.endPosition()) {
          addRecord();
        } else if (batch.size() > 0 || !beginNextPass()) {
          break;
        }
      }
      batch.endSlice(tick.endPosition(), begun, spanFrom >= 0);
      begun = true;
      return batch.size() > 0;
    }

    private boolean beginNextPass() {
      if (pass == Pass.ALL || pass == Pass.POSTS) {
        return false;
      }
      pass = pass == Pass.CHANGES ? Pass.REMOVES : Pass.POSTS;
      records = records();
      rest = spans();
      position = tick.startPosition();
      return true;
    }

    private void forgetSeen() {
      seen.clear();
      seen.trim(Int2IntOpenHashMap.DEFAULT_INITIAL_SIZE);
    }

    private void addRecord() {
      int length = records.varint();
      int at = records.skip(length);
      boolean hasSpans = Records.isPostOrRemove(tick.data(), at);
      position++;
      if (pass != Pass.ALL && pass != Pass.of(Records.kind(tick.data(), at))) {
        while (hasSpans && rest.varint() > 0) {
          rest.varint();
        }
        return;
      }
      batch.add(position, tick.data(), at, length);
      if (hasSpans) {
        spanFrom = Records.wordsFrom(tick.data(), at);
        forgetSeen();
      }
    }

    private void addSpan() {
      int length = rest.varint();
      if (length == 0) {
        spanFrom = -1;
        return;
      }
      spanFrom += rest.varint();
      byte[] data = tick.data();
      int to = spanFrom + length;
      int firstWordEnd = Terms.wordEnd(data, spanFrom, to);
      long state = Terms.START;
      for (int end = spanFrom + 1; end <= to; end++) {
        state = Terms.extend(state, data[end - 1]);
        if (end > firstWordEnd && (end == to || Terms.isGap(data[end]))) {
          addPhrase(Terms.shorten(Terms.mix(state)), end);
        }
      }
    }

    private void addPhrase(int term, int to) {
      byte[] data = tick.data();
      int other = seen.putIfAbsent(term, batch.firstTerm(batch.size()));
      if (other < 0
          || !Arrays.equals(data, batch.termFrom(other), batch.termTo(other), data, spanFrom, to)) {
        batch.addTerm(term, spanFrom, to);
      }
    }
  }
}

package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * All the records of a tick, for a reader that must bound its memory whatever they hold. A post can
 * mention dozens of phrases for each of its words, so only the longest that begins at each word is
 * noted, as a <em>span</em>. The reader takes the records in {@link Slices}, and each beginning of
 * a span for a term. One that is nobody's phrase changes no result.
 *
 * <p>The reader finds the loose terms itself, from a list that has each of the tick's once. If even
 * that is too long, it looks for all of its own keywords.
 *
 * <pre>
 *   the tick, and then as bytes, for each post and remove:
 *   each span: its length, its start - the previous start or that of the words; and then 0
 *   whether the loose terms follow, and their list
 * </pre>
 */
public final class WholeTick {
  /** A batch of so many takes a few megabytes, with what the engines make of it. */
  static final int SLICE_TERMS = 1 << 15;

  /** The most that a tick's loose terms may take, as {@link #bytesOfLoose} counts. */
  public static final int MOST_LOOSE_BYTES = 4 << 20;

  private final Tick tick;
  private final WireReader spans;
  private final @Nullable List<byte[]> loose;

  private WholeTick(Tick tick, WireReader spans, @Nullable List<byte[]> loose) {
    this.tick = tick;
    this.spans = spans;
    this.loose = loose;
  }

  /** What a loose term takes of the heap, which is more than it takes of a message. */
  public static int bytesOfLoose(byte[] term) {
    return 24 + term.length;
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
    return new WholeTick(tick, new WireReader(out.toBytes()), findLoose(tick, finder));
  }

  private static @Nullable List<byte[]> findLoose(Tick tick, TermFinder finder) {
    Set<byte[]> loose = new ObjectLinkedOpenCustomHashSet<>(ByteArrays.HASH_STRATEGY);
    int[] room = {MOST_LOOSE_BYTES};
    tick.forEach(
        (_, data, at, _) -> {
          if (room[0] >= 0 && Records.isPostOrRemove(data, at)) {
            finder.findLoose(
                data,
                at,
                term -> room[0] -= room[0] >= 0 && loose.add(term) ? bytesOfLoose(term) : 0);
          }
        });
    return room[0] < 0 ? null : List.copyOf(loose);
  }

  public void write(WireWriter out) {
    tick.write(out);
    out.bytes(spans.array(), spans.offset(), spans.remaining()).bool(loose != null);
    if (loose != null) {
      out.list(loose, (term, to) -> to.bytes(term));
    }
  }

  /** It shares the reader's array, and has been checked. */
  public static WholeTick read(WireReader in) {
    Tick tick = Tick.read(in);
    int length = in.varint();
    var noted = new WireReader(in.array(), in.skip(length), length);
    WholeTick whole = new WholeTick(tick, noted, in.bool() ? in.list(WireReader::bytes) : null);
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
  public int extraBytes() {
    return spans.remaining()
        + (loose == null ? 0 : loose.stream().mapToInt(WholeTick::bytesOfLoose).sum());
  }

  /**
   * Begins a pass through the records, with a batch that looks for no phrases itself.
   *
   * @param own is seldom asked for the reader's keywords before the tick, which gain the tick's
   */
  public Slices slices(RecordBatch batch, Supplier<Phrases> own) {
    if (loose != null) {
      var listed = new Phrases();
      loose.forEach(listed::add);
      return new Slices(batch, listed);
    }
    Phrases all = own.get();
    tick.forEach(
        (_, data, at, _) -> {
          if (Records.bringsKeywords(data, at)) {
            all.addKeywordsOf(data, at);
          }
        });
    return new Slices(batch, all);
  }

  /** Which records a walk through the tick takes. */
  private enum Pass {
    ALL,
    CHANGES,
    REMOVES,
    POSTS;

    static Pass of(RecordKind kind) {
      return kind == RecordKind.POST ? POSTS : kind == RecordKind.REMOVE ? REMOVES : CHANGES;
    }
  }

  /**
   * Fills a batch again and again. A post with many terms {@link RecordBatch#resumes}. A tick with
   * removes, revisions or matchers' records comes in the order in which an engine must apply it:
   * the removes after all else but the posts, and the posts last.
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

    private final TermFinder looseFinder;

    /** The last post's loose terms that are still to come. They go before its spans. */
    private final ArrayDeque<byte[]> looseTerms = new ArrayDeque<>();

    private Slices(RecordBatch batch, Phrases sought) {
      this.batch = batch;
      looseFinder = new TermFinder(batch, sought);
      seen.defaultReturnValue(-1);
      tick.forEach(
          (_, data, at, _) -> {
            if (needsPasses(RecordKind.of(data, at))) {
              pass = Pass.CHANGES;
            }
          });
    }

    /** Whether it matters that such a record is applied before the posts of its tick. */
    private static boolean needsPasses(RecordKind kind) {
      return switch (kind) {
        case REMOVE, REVISE, WIDEN, FILL, SLEEP, KEEP -> true;
        case POST, SUBSCRIBE, UNSUBSCRIBE, RESPELL, NOTE, PLAN, EDIT, CLAIM, REPOST -> false;
      };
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
        if (!looseTerms.isEmpty()) {
          addLoose(looseTerms.removeFirst());
        } else if (spanFrom >= 0) {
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
      if ((pass != Pass.ALL && pass != Pass.of(RecordKind.of(tick.data(), at)))
          || PostFacts.isOverdue(tick.data(), at)) {
        while (hasSpans && rest.varint() > 0) {
          rest.varint();
        }
        return;
      }
      batch.add(position, tick.data(), at, length);
      if (hasSpans) {
        spanFrom = Records.wordsFrom(tick.data(), at);
        forgetSeen();
        looseFinder.findLoose(tick.data(), at, looseTerms::add);
      }
    }

    private void addLoose(byte[] term) {
      int index = batch.firstTerm(batch.size());
      batch.addLooseTerm(term);
      seen.putIfAbsent(batch.term(index), index);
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
      if (other < 0 || !batch.spells(batch.size() - 1, other, data, spanFrom, to)) {
        batch.addTerm(term, spanFrom, to);
      }
    }
  }
}

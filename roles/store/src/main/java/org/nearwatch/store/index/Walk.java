package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.TermPostings.Postings;

/**
 * One search of some segments, nearest box first across all of them. So it reads few records beyond
 * those that it finds.
 */
final class Walk implements Run.Probe {
  /*
   * Its time goes into missing the processor's cache. So it goes down a tree without a look at the
   * postings, to a box that would have two of them if they were spread evenly, and jumps to those.
   * Where that guess has failed a few times, it counts the postings of each box.
   *
   * A lead is what may hold a match, in one number that sorts nearest first:
   *
   *   no more than its rank:19  ground:16  kind:2  node or doc:26
   */

  private static final int EXPECTED_POSTINGS = 2;
  private static final int GUESSES = 8;

  /** So few postings are looked at one by one, and more once the search has proved long. */
  private static final int POSTINGS_A_SCAN = 16;

  private static final int LONGEST_SCAN = 128;

  /** Past so many leads, docs are judged at once, since a crowd of posts may share one place. */
  private static final int MOST_LEADS = 1024;

  private static final int KIND_SHIFT = 26;
  private static final int GROUND_SHIFT = 28;
  private static final int RANK_SHIFT = 44;

  /** The kinds of lead: a doc by its own rank, a doc by its leaf's, and a box. */
  private static final int PLACED = 0;

  private static final int POSTED = 1;
  private static final int BOX = 2;

  private final NearestSearch search;
  private final List<Ground> grounds = new ArrayList<>();
  private final LongHeapPriorityQueue leads = new LongHeapPriorityQueue(64);

  Walk(NearestSearch search, List<IndexSegment> segments) throws IOException {
    this.search = search;
    for (IndexSegment segment : segments) {
      if (search.wants(search.leastRank(segment.boxes, 1))) {
        grounds.add(new Ground(grounds.size(), segment));
        grounds.getLast().begin();
      }
    }
  }

  @Override
  public boolean advance() throws IOException {
    while (!leads.isEmpty() && search.wants(leastRank(leads.firstLong()))) {
      if (!search.mayLookAtAnother()) {
        return false;
      }
      long lead = leads.dequeueLong();
      Ground ground = grounds.get(field(lead, GROUND_SHIFT, RANK_SHIFT));
      int item = field(lead, 0, KIND_SHIFT);
      switch (field(lead, KIND_SHIFT, GROUND_SHIFT)) {
        case BOX -> ground.open(item);
        case POSTED -> ground.place(item);
        default -> ground.read(item, /* mayWait= */ false);
      }
    }
    return true;
  }

  private static int field(long lead, int from, int to) {
    return (int) (lead >>> from) & ((1 << (to - from)) - 1);
  }

  private static double leastRank(long lead) {
    return Float.intBitsToFloat((int) (lead >>> RANK_SHIFT << (RANK_SHIFT - Integer.SIZE)));
  }

  /** One segment's part in the search. */
  private final class Ground {
    private final int number;
    private final IndexSegment segment;
    private final BlockInput in;
    private final Int2ObjectOpenHashMap<Postings> known = new Int2ObjectOpenHashMap<>(4);

    /** Every match is in one of these. */
    private final List<Postings> tracks = new ArrayList<>(4);

    private CodeColumns.@Nullable Sieve sieve;
    private @Nullable WordSieve words;

    /** A box with room for more docs is taken to have too many postings for a scan. */
    private long guessedSpan;

    private int guesses;

    Ground(int number, IndexSegment segment) {
      this.number = Objects.checkIndex(number, 1 << (RANK_SHIFT - GROUND_SHIFT));
      Objects.checkIndex(segment.size(), 1 << KIND_SHIFT);
      this.segment = segment;
      in = segment.cursor();
    }

    void begin() throws IOException {
      sieve = segment.columns.sieve(search.conditions(), in);
      noteDoubted();
      if (sieve == null) {
        return;
      }
      words = search.sieve(each -> postings(each).size());
      long count = words.takesAnyDoc() ? segment.size() : 0;
      for (int term : words.rarestTerms()) {
        Postings postings = postings(term);
        if (postings.size() > 0) {
          tracks.add(postings);
          count += postings.size();
        }
      }
      if (count > 0) {
        guessedSpan =
            Math.max(BoxTree.LEAF_DOCS, (long) EXPECTED_POSTINGS * segment.size() / count);
        note(0, BOX, 1);
      }
    }

    /** The postings and the columns may not lead to a hole that matches. */
    private void noteDoubted() throws IOException {
      Doubt ofTerms = segment.doubts.ofTerms();
      IntSet uncoded = segment.doubts.ofCodes().docs();
      if (ofTerms.docs().isEmpty() && uncoded.isEmpty()) {
        return;
      }
      for (int doc : IntStream.concat(ofTerms.docs().intStream(), uncoded.intStream()).toArray()) {
        double rank = search.leastRank(segment.boxes, segment.boxes.leafOf(doc));
        if (search.wants(rank)
            && search.wants(segment.states, doc)
            && (uncoded.contains(doc) || (sieve != null && sieve.mayPass(doc)))) {
          boolean isDoubted = ofTerms.docs().contains(doc);
          WordSieve own =
              search.sieve(
                  term ->
                      (isDoubted && ofTerms.meets(term, term)) || postings(term).has(doc) ? 1 : 0);
          if (own.takesAnyDoc() || own.rarestTerms().length > 0) {
            note(rank, PLACED, doc);
          }
        }
      }
    }

    private Postings postings(int term) throws IOException {
      Postings postings = known.get(term);
      if (postings == null) {
        // With a cursor of its own, it mostly finds the next doc in the block that it has.
        postings = segment.words.of(term, segment.cursor());
        known.put(term, postings);
      }
      return postings;
    }

    private void note(double rank, int kind, int item) {
      if (search.wants(rank)) {
        // The float before the nearest is no more than the rank, nor are its first bits.
        long bits = Math.max(0, Float.floatToRawIntBits((float) rank) - 1);
        long rest = (long) number << GROUND_SHIFT | (long) kind << KIND_SHIFT | item;
        leads.enqueue(bits >>> (RANK_SHIFT - Integer.SIZE) << RANK_SHIFT | rest);
      }
    }

    void open(int box) throws IOException {
      BoxTree boxes = segment.boxes;
      for (int node = box; (guesses < GUESSES && boxes.span(node) > guessedSpan) || !scan(node); ) {
        double left = search.leastRank(boxes, 2 * node);
        double right = search.leastRank(boxes, 2 * node + 1);
        if (left != 0 && right != 0) {
          note(left, BOX, 2 * node);
          note(right, BOX, 2 * node + 1);
          return;
        }
        node = left == 0 ? 2 * node : 2 * node + 1;
        note(left == 0 ? right : left, BOX, node ^ 1);
      }
    }

    /** Looks at a box's postings, unless they are many. */
    private boolean scan(int node) throws IOException {
      guesses++;
      int firstDoc = segment.boxes.firstDoc(node);
      int span = segment.boxes.span(node);
      if (Objects.requireNonNull(words).takesAnyDoc()) {
        return scanAll(firstDoc, span);
      }
      int[] ends = new int[2 * tracks.size()];
      for (int i = 0, count = 0; i < tracks.size(); i++) {
        var _ = search.mayLookAtAnother();
        ends[2 * i] = tracks.get(i).first(firstDoc);
        ends[2 * i + 1] = tracks.get(i).first(firstDoc + span);
        count += ends[2 * i + 1] - ends[2 * i];
        if (count > Math.clamp(guesses, POSTINGS_A_SCAN, LONGEST_SCAN)
            && span > BoxTree.LEAF_DOCS) {
          return false;
        }
      }
      IntArraySet docs = new IntArraySet();
      for (int i = 0; i < tracks.size(); i++) {
        for (int posting = ends[2 * i]; posting < ends[2 * i + 1]; posting++) {
          docs.add(tracks.get(i).doc(posting));
        }
      }
      for (int doc : docs.toIntArray()) {
        consider(doc);
      }
      return true;
    }

    /** For a search with no words, which goes by the columns alone. */
    private boolean scanAll(int firstDoc, int span) throws IOException {
      if (span > Math.clamp(guesses, BoxTree.LEAF_DOCS, LONGEST_SCAN)) {
        return false;
      }
      for (int doc = firstDoc; doc < Math.min(firstDoc + span, segment.size()); doc++) {
        if (segment.kind(doc) == Records.POST) {
          consider(doc);
        }
      }
      return true;
    }

    private void consider(int doc) throws IOException {
      var _ = search.mayLookAtAnother();
      double rank = search.leastRank(segment.boxes, segment.boxes.leafOf(doc));
      if (!search.wants(rank)
          || !search.wants(segment.states, doc)
          || !Objects.requireNonNull(sieve).mayPass(doc)) {
        return;
      }
      if (leads.size() < MOST_LEADS) {
        note(rank, POSTED, doc);
      } else {
        place(doc);
      }
    }

    void place(int doc) throws IOException {
      WordSieve.Presence has =
          term -> {
            var _ = search.mayLookAtAnother();
            return postings(term).has(doc);
          };
      if (Objects.requireNonNull(words).mayMatch(has)) {
        read(doc, leads.size() < MOST_LEADS);
      }
    }

    /** Judges a doc, unless it may wait, and some lead is nearer. */
    void read(int doc, boolean mayWait) throws IOException {
      Stored graft = segment.grafts.of(doc);
      int latE7 =
          graft == null ? segment.place(in, doc).readInt() : Records.latE7(graft.record(), 0);
      int lonE7 = graft == null ? in.readInt() : Records.lonE7(graft.record(), 0);
      long position = graft == null ? in.readLong() : graft.position();
      if (latE7 == SpoiltDoc.NOWHERE) {
        // It fails, like any read of a hole.
        var _ = segment.record(in, in, doc);
      }
      double rank = position > search.after() ? search.rank(latE7, lonE7) : Double.NaN;
      boolean isLive = segment.states.isLive(doc);
      if (mayWait && !leads.isEmpty() && rank > leastRank(leads.firstLong())) {
        note(rank, PLACED, doc);
      } else if (search.wants(rank, position, isLive)) {
        search.judge(
            rank, position, isLive, segment.record(in, in, doc), NearestSearch.FILE_RECORD_EFFORT);
      }
    }
  }
}

package org.nearwatch.lab.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Removal;

/**
 * Lucene as the index: a subscription is a document, with a term for each pair of a keyword and a
 * cell that its circle touches, on the finest of six grids that needs only a few cells.
 *
 * <p>A batch's terms are sought in sorted order, once for each segment, and only on the grids where
 * the word has been filed. A subscription is filed again when its radius has halved. The index lies
 * in memory, and merges run on the caller's thread so that they are counted.
 *
 * <p>Where posts leave, a result that loses one asks the {@link LucenePosts}, once in a batch.
 */
final class LuceneGrid extends Rival {
  private static final String CELL = "cell";
  private static final String SLOT = "slot";

  /** For each grid, the bits that it drops from a {@link Box}'s rows and columns. */
  private static final int[] SHIFTS = {16, 12, 10, 8, 6, 4};

  /** A box goes in the finest grid in which three cells by three could cover it. */
  private static final int MAX_CELLS = 9;

  /** A result that has lost a post looks within so many of its radii first. */
  private static final double GUESS = 2;

  private record Filed(int latE7, int lonE7, int[] words) {}

  private final IndexWriter writer;
  private DirectoryReader reader;
  private Map<Object, int[]> slotsBySegment = new HashMap<>();

  private final Long2IntOpenHashMap wordNumbers = new Long2IntOpenHashMap();
  private final IntArrayList gridsOfWord = new IntArrayList();
  private final Filed[] filed;
  private final double[] filedBound;

  /** For each slot x, y, z and bound, to turn most candidates away in one cache line. */
  private final float[] filters;

  private final IntLinkedOpenHashSet halved = new IntLinkedOpenHashSet();
  private final IntLinkedOpenHashSet losers = new IntLinkedOpenHashSet();
  private final @Nullable LucenePosts stock;

  LuceneGrid(int capacity, boolean postsLeave) {
    super(capacity);
    filed = new Filed[capacity];
    filedBound = new double[capacity];
    filters = new float[4 * capacity];
    wordNumbers.defaultReturnValue(-1);
    try {
      writer = newWriter();
      reader = DirectoryReader.open(writer);
      stock = postsLeave ? new LucenePosts(newWriter()) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static IndexWriter newWriter() throws IOException {
    var merges = new LogDocMergePolicy();
    merges.setMergeFactor(2);
    merges.setMinMergeDocs(1000);
    var config =
        new IndexWriterConfig()
            .setMergePolicy(merges)
            .setMergeScheduler(new SerialMergeScheduler())
            .setUseCompoundFile(false)
            .setRAMBufferSizeMB(512);
    return new IndexWriter(new ByteBuffersDirectory(), config);
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void inMemory(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  void file(int slot, RecordBatch batch, int i) {
    int[] words = new int[batch.firstTerm(i + 1) - batch.firstTerm(i)];
    for (int w = 0; w < words.length; w++) {
      long word = word(batch, i, batch.firstTerm(i) + w);
      if (wordNumbers.putIfAbsent(word, gridsOfWord.size()) < 0) {
        gridsOfWord.add(0);
      }
      words[w] = wordNumbers.get(word);
    }
    filed[slot] = new Filed(batch.latE7(i), batch.lonE7(i), words);
    for (int axis = 0; axis < 3; axis++) {
      filters[4 * slot + axis] = (float) batch.vectors()[3 * i + axis];
    }
    filters[4 * slot + 3] = filterBound(slot);
    inMemory(() -> writer.addDocument(document(slot)));
  }

  @Override
  void unfile(int slot) {
    inMemory(() -> writer.deleteDocuments(id(slot)));
  }

  @Override
  void settle() {
    inMemory(() -> writer.forceMerge(1));
  }

  private List<Field> document(int slot) {
    Filed subscription = filed[slot];
    filedBound[slot] = bound(slot);
    long box = Box.ofCircle(subscription.latE7, subscription.lonE7, bound(slot));
    int grid = SHIFTS.length - 1;
    while (grid > 0
        && span(Box.south(box), Box.height(box), grid) * span(Box.west(box), Box.width(box), grid)
            > MAX_CELLS) {
      grid--;
    }
    List<Field> fields = new ArrayList<>();
    fields.add(new StringField(SLOT, id(slot).bytes(), Field.Store.NO));
    fields.add(new NumericDocValuesField(SLOT, slot));
    for (int word : subscription.words) {
      gridsOfWord.set(word, gridsOfWord.getInt(word) | 1 << grid);
      for (int r = 0; r < span(Box.south(box), Box.height(box), grid); r++) {
        for (int c = 0; c < span(Box.west(box), Box.width(box), grid); c++) {
          int row = Box.south(box) + (r << SHIFTS[grid]);
          int column = Box.west(box) + (c << SHIFTS[grid]);
          fields.add(new StringField(CELL, bytes(term(word, grid, row, column)), Field.Store.NO));
        }
      }
    }
    return fields;
  }

  private static int span(int first, int length, int grid) {
    return ((first + length) >> SHIFTS[grid]) - (first >> SHIFTS[grid]) + 1;
  }

  private static long term(int word, int grid, int row, int column) {
    int cell = (row >> SHIFTS[grid]) << 12 | (column & 0xffff) >> SHIFTS[grid];
    return (long) word << 32 | grid << 24 | cell;
  }

  private static BytesRef bytes(long value) {
    return new BytesRef(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  private static Term id(int slot) {
    return new Term(SLOT, bytes(slot));
  }

  @Override
  void match(RecordBatch batch) {
    LongArrayList terms = new LongArrayList();
    LongArrayList posts = new LongArrayList();
    for (int post = 0; post < batch.size(); post++) {
      if (!batch.isPostOrRemove(post)) {
        continue;
      }
      int row = Box.row(batch.latE7(post));
      int column = Box.column(batch.lonE7(post));
      for (int t = batch.firstTerm(post); t < batch.firstTerm(post + 1); t++) {
        int word = wordNumbers.get(word(batch, post, t));
        for (int grids = word < 0 ? 0 : gridsOfWord.getInt(word); grids != 0; grids &= grids - 1) {
          terms.add(term(word, Integer.numberOfTrailingZeros(grids), row, column));
          posts.add(post);
        }
      }
    }
    long[] sortedTerms = terms.toLongArray();
    long[] sortedPosts = posts.toLongArray();
    LongArrays.radixSort(sortedTerms, sortedPosts);
    inMemory(
        () -> {
          refresh();
          for (LeafReaderContext segment : reader.leaves()) {
            search(segment.reader(), sortedTerms, sortedPosts, batch);
          }
          stockUp(batch);
          askAgain();
          while (!halved.isEmpty()) {
            int slot = halved.removeFirstInt();
            writer.updateDocument(id(slot), document(slot));
          }
        });
  }

  /** Keeps a batch's posts, by the words that anyone wants, and drops those of its removes. */
  void stockUp(RecordBatch batch) {
    inMemory(
        () -> {
          for (int i = 0; stock != null && i < batch.size(); i++) {
            int post = i;
            if (batch.kind(i) == RecordKind.POST) {
              int[] words =
                  IntStream.range(batch.firstTerm(i), batch.firstTerm(i + 1))
                      .map(term -> wordNumbers.get(word(batch, post, term)))
                      .filter(word -> word >= 0)
                      .toArray();
              stock.add(batch.position(i), batch.latE7(i), batch.lonE7(i), words);
            } else if (batch.kind(i) == RecordKind.REMOVE) {
              stock.remove(Removal.post(batch.array(i), batch.offset(i)));
            }
          }
        });
  }

  private void askAgain() throws IOException {
    if (stock == null) {
      return;
    }
    stock.refresh();
    while (!losers.isEmpty()) {
      int slot = losers.removeFirstInt();
      Filed own = filed[slot];
      double guess =
          1 + GUESS * Math.sqrt(filters[4 * slot + 3]) * GeoUtils.EARTH_MEAN_RADIUS_METERS;
      empty(slot);
      for (var found : stock.nearest(own.latE7, own.lonE7, own.words, k(slot), guess)) {
        offer(slot, found.vector(), 0, found.position());
      }
      filters[4 * slot + 3] = filterBound(slot);
      if (bound(slot) > filedBound[slot]) {
        writer.updateDocument(id(slot), document(slot));
      }
    }
  }

  private void refresh() throws IOException {
    DirectoryReader newer = DirectoryReader.openIfChanged(reader);
    if (newer == null) {
      return;
    }
    reader.close();
    reader = newer;
    Map<Object, int[]> known = slotsBySegment;
    slotsBySegment = new HashMap<>();
    for (LeafReaderContext context : reader.leaves()) {
      LeafReader segment = context.reader();
      int[] slots = known.get(segment.getCoreCacheHelper().getKey());
      if (slots == null) {
        slots = new int[segment.maxDoc()];
        NumericDocValues values = segment.getNumericDocValues(SLOT);
        while (values.nextDoc() != NumericDocValues.NO_MORE_DOCS) {
          slots[values.docID()] = (int) values.longValue();
        }
      }
      slotsBySegment.put(segment.getCoreCacheHelper().getKey(), slots);
    }
  }

  private void search(LeafReader segment, long[] terms, long[] posts, RecordBatch batch)
      throws IOException {
    int[] slots = slotsBySegment.getOrDefault(segment.getCoreCacheHelper().getKey(), new int[0]);
    Bits live = segment.getLiveDocs();
    TermsEnum dictionary = Terms.getTerms(segment, CELL).iterator();
    PostingsEnum docs = null;
    for (int from = 0, to = 0; from < terms.length; from = to) {
      while (to < terms.length && terms[to] == terms[from]) {
        to++;
      }
      if (!dictionary.seekExact(bytes(terms[from]))) {
        continue;
      }
      docs = dictionary.postings(docs, PostingsEnum.NONE);
      for (int doc = docs.nextDoc(); doc != PostingsEnum.NO_MORE_DOCS; doc = docs.nextDoc()) {
        if (live == null || live.get(doc)) {
          for (int i = from; i < to; i++) {
            consider(slots[doc], batch, (int) posts[i]);
          }
        }
      }
    }
  }

  private void consider(int slot, RecordBatch batch, int post) {
    double[] vector = batch.vectors();
    float dx = filters[4 * slot] - (float) vector[3 * post];
    float dy = filters[4 * slot + 1] - (float) vector[3 * post + 1];
    float dz = filters[4 * slot + 2] - (float) vector[3 * post + 2];
    if (dx * dx + dy * dy + dz * dz > filters[4 * slot + 3]) {
      return;
    }
    if (batch.kind(post) == RecordKind.REMOVE) {
      if (holds(slot, Removal.post(batch.array(post), batch.offset(post)))) {
        losers.add(slot);
      }
    } else {
      offer(slot, vector, 3 * post, batch.position(post));
      filters[4 * slot + 3] = filterBound(slot);
      if (4 * bound(slot) < filedBound[slot]) {
        halved.add(slot);
      }
    }
  }
}

package org.nearwatch.lab.engine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TermQuery;
import org.nearwatch.core.geo.Sphere;

/** The live posts in Lucene, for a rival that has no spares and asks again after each loss. */
final class LucenePosts {
  private static final String WORD = "word";
  private static final String PLACE = "place";
  private static final String POSITION = "position";

  /** Lucene rounds places to a centimetre, so its order may differ in the last few. */
  private static final int EXTRA_HITS = 2;

  private static final double EVERYWHERE_METERS = 2.1e7;

  record Found(long position, double[] vector) {}

  private final IndexWriter writer;
  private final SearcherManager searchers;
  private final Map<Long, Found> live = new HashMap<>();

  LucenePosts(IndexWriter writer) throws IOException {
    this.writer = writer;
    searchers = new SearcherManager(writer, null);
  }

  void add(long position, int latE7, int lonE7, int[] words) throws IOException {
    List<Field> fields = new ArrayList<>();
    fields.add(new StringField(POSITION, Long.toString(position), Field.Store.NO));
    fields.add(new NumericDocValuesField(POSITION, position));
    fields.add(new LatLonPoint(PLACE, latE7 / 1e7, lonE7 / 1e7));
    fields.add(new LatLonDocValuesField(PLACE, latE7 / 1e7, lonE7 / 1e7));
    for (int word : words) {
      fields.add(new StringField(WORD, Integer.toString(word), Field.Store.NO));
    }
    writer.addDocument(fields);
    Found found = new Found(position, new double[3]);
    Sphere.unitVector(latE7, lonE7, found.vector, 0);
    live.put(position, found);
  }

  void remove(long position) throws IOException {
    writer.deleteDocuments(new Term(POSITION, Long.toString(position)));
    live.remove(position);
  }

  /** Makes the changes so far visible. */
  void refresh() throws IOException {
    searchers.maybeRefreshBlocking();
  }

  /** At least the k nearest with any of the words. It looks within a guess first. */
  List<Found> nearest(int latE7, int lonE7, int[] words, int k, double guessMeters)
      throws IOException {
    double lat = latE7 / 1e7;
    double lon = lonE7 / 1e7;
    var any = new BooleanQuery.Builder();
    for (int word : words) {
      any.add(new TermQuery(new Term(WORD, Integer.toString(word))), Occur.SHOULD);
    }
    var query = new BooleanQuery.Builder().add(any.build(), Occur.FILTER);
    if (guessMeters < EVERYWHERE_METERS) {
      query.add(
          new IndexOrDocValuesQuery(
              LatLonPoint.newDistanceQuery(PLACE, lat, lon, guessMeters),
              LatLonDocValuesField.newSlowDistanceQuery(PLACE, lat, lon, guessMeters)),
          Occur.FILTER);
    }
    Sort order =
        new Sort(
            LatLonDocValuesField.newDistanceSort(PLACE, lat, lon),
            new SortField(POSITION, SortField.Type.LONG));
    IndexSearcher searcher = searchers.acquire();
    ScoreDoc[] hits = searcher.search(query.build(), k + EXTRA_HITS, order).scoreDocs;
    searchers.release(searcher);
    if (hits.length < k + EXTRA_HITS && guessMeters < EVERYWHERE_METERS) {
      return nearest(latE7, lonE7, words, k, 4 * guessMeters);
    }
    List<Found> found = new ArrayList<>();
    for (ScoreDoc hit : hits) {
      found.add(Objects.requireNonNull(live.get((Long) ((FieldDoc) hit).fields[1])));
    }
    return found;
  }
}

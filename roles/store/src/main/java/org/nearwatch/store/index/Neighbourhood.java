package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.store.index.TermPostings.Postings;

/**
 * The postings of one term and segment that are nearest to one place, on the heap, for a crowd that
 * asks there. It says nothing of which docs are live, so it holds for as long as the segment does.
 * They are in <em>rings</em> of {@link TermTree#LEAF}, from the middle outward.
 *
 * @param middle a unit vector
 * @param postings for each, its age and doc, and then its {@link Spots spot}
 * @param chords for each ring, and then for the rest of the segment, no more than the distance of
 *     any post in it or beyond it; infinite if there is none
 */
record Neighbourhood(double[] middle, int[] postings, double[] chords) {
  static final int STRIDE = Spots.STRIDE;

  /** It has all posts this near, which is 1 km, and one ring more. */
  private static final double CHORD = 1000 / Sphere.RADIUS_METERS;

  private static final int MOST_RINGS = 32;

  /** Far more than a chord is rounded by. */
  private static final double MARGIN = 1e-9;

  /** The segment has {@link TermTree}s. It gives null if the place of a post there is lost. */
  static @Nullable Neighbourhood of(IndexSegment segment, int term, int latE7, int lonE7)
      throws IOException {
    double[] middle = new double[3];
    Sphere.unitVector(latE7, lonE7, middle, 0);
    var viewpoint = new Viewpoint(middle, null);
    Queue<Fan> fans = new PriorityQueue<>(Comparator.comparingDouble(Fan::leastRank));
    Postings all = segment.words.of(term, segment.cursor());
    offer(Fan.of(all, Objects.requireNonNull(segment.words.bounds()), viewpoint, -1), fans);
    BlockInput rows = segment.cursor();
    IntArrayList postings = new IntArrayList();
    DoubleArrayList chords = new DoubleArrayList();
    double[] vector = new double[3];
    while (!fans.isEmpty()) {
      Fan fan = fans.remove();
      if (!fan.isLeaf()) {
        offer(fan.takeBox(viewpoint, -1), fans);
      } else {
        if (postings.size() % (STRIDE * TermTree.LEAF) == 0) {
          boolean isEnough = !chords.isEmpty() && chords.topDouble() > CHORD;
          chords.add(Math.sqrt(fan.leastRank()));
          if (isEnough || chords.size() > MOST_RINGS) {
            return new Neighbourhood(middle, postings.toIntArray(), chords.toDoubleArray());
          }
        }
        int posting = fan.takePosting();
        int ownLatE7 = segment.place(rows, posting & TermTree.DOC_MASK).readInt();
        if (ownLatE7 == SpoiltDoc.NOWHERE) {
          return null;
        }
        Sphere.unitVector(ownLatE7, rows.readInt(), vector, 0);
        postings.add(posting);
        for (double coordinate : vector) {
          postings.add(Spots.of(coordinate));
        }
      }
      offer(fan, fans);
    }
    chords.add(Double.POSITIVE_INFINITY);
    return new Neighbourhood(middle, postings.toIntArray(), chords.toDoubleArray());
  }

  private static void offer(Fan fan, Queue<Fan> fans) {
    if (!Double.isNaN(fan.leastRank())) {
      fans.add(fan);
    }
  }

  int size() {
    return postings.length / STRIDE;
  }

  int rings() {
    return chords.length - 1;
  }

  /** No more than the rank of any post in a ring or beyond it, and NaN if there is none. */
  double leastRank(int ring, double[] pin) {
    double offset =
        Math.sqrt(Sphere.rank(pin[0] - middle[0], pin[1] - middle[1], pin[2] - middle[2]));
    double chord = Math.max(0, chords[ring] - offset - MARGIN);
    return Double.isInfinite(chord) ? Double.NaN : chord * chord;
  }
}

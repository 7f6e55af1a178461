package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.nearwatch.store.index.Words.Postings;

/**
 * One search of some segments, nearest box first across all of them and all the terms. So it reads
 * few records beyond those that it finds.
 */
final class Walk implements Run.Probe {
  /** So few postings are looked at one by one. */
  private static final int POSTINGS_A_SCAN = 8;

  /** Past so many leads, docs are judged at once, since a crowd of posts may share one place. */
  private static final int MOST_LEADS = 1024;

  /** One segment, and the postings that have been looked up in it. */
  private record Ground(Segment segment, BlockInput in, Int2ObjectOpenHashMap<Postings> known) {
    Postings postings(int term) throws IOException {
      Postings postings = known.get(term);
      if (postings == null) {
        postings = segment.words.of(term, segment.cursor());
        known.put(term, postings);
      }
      return postings;
    }
  }

  /** One term in one segment. It is enough if a doc that has it needs no other word. */
  private record Track(Ground ground, Postings postings, Columns.Sieve sieve, boolean isEnough) {}

  /** What may hold a match: some postings, of no less than this rank, or one doc, of this rank. */
  private record Lead(double rank, Track track, int from, int to, int doc, long position)
      implements Comparable<Lead> {
    @Override
    public int compareTo(Lead other) {
      return rank != other.rank
          ? (rank < other.rank ? -1 : 1)
          : Integer.compare(to - from, other.to - other.from);
    }
  }

  private final Search search;
  private final PriorityQueue<Lead> leads = new PriorityQueue<>(64);

  Walk(Search search, List<Segment> segments) throws IOException {
    this.search = search;
    for (Segment segment : segments) {
      Columns.Sieve sieve =
          search.wants(search.leastRank(segment.boxes, 1))
              ? segment.columns.sieve(search.conditions())
              : null;
      if (sieve == null) {
        continue;
      }
      Ground ground = new Ground(segment, segment.cursor(), new Int2ObjectOpenHashMap<>(4));
      for (int term : search.rarestTerms(each -> ground.postings(each).size())) {
        Postings postings = ground.postings(term);
        boolean isEnough = search.mayMatch(other -> other == term);
        note(new Track(ground, postings, sieve, isEnough), postings.from(), postings.to());
      }
    }
  }

  @Override
  public boolean advance() throws IOException {
    while (!leads.isEmpty() && search.wants(leads.element().rank())) {
      if (!search.mayLookAtAnother()) {
        return false;
      }
      Lead lead = leads.remove();
      if (lead.doc() >= 0) {
        judge(lead);
      } else {
        divide(lead.track(), lead.from(), lead.to());
      }
    }
    return true;
  }

  private void note(Track track, int from, int to) throws IOException {
    BoxTree boxes = track.ground().segment().boxes;
    int node = boxes.over(track.postings().doc(from), track.postings().doc(to - 1));
    double rank = search.leastRank(boxes, node);
    if (search.wants(rank)) {
      leads.add(new Lead(rank, track, from, to, -1, 0));
    }
  }

  private void divide(Track track, int from, int to) throws IOException {
    Postings postings = track.postings();
    int border =
        to - from <= POSTINGS_A_SCAN ? 0 : BoxTree.border(postings.doc(from), postings.doc(to - 1));
    if (border > 0) {
      int middle = postings.first(border, from, to);
      note(track, from, middle);
      note(track, middle, to);
      return;
    }
    BoxTree boxes = track.ground().segment().boxes;
    for (int posting = from; posting < to; posting++) {
      int doc = postings.doc(posting);
      var _ = search.mayLookAtAnother();
      double rank = search.leastRank(boxes, boxes.leafOf(doc));
      if (!search.wants(rank) || !mayPass(track, doc)) {
        continue;
      }
      if (to - from > 1 && leads.size() < MOST_LEADS) {
        leads.add(new Lead(rank, track, posting, posting + 1, -1, 0));
      } else if (track.isEnough() || hasAllWords(track.ground(), doc)) {
        place(track, doc);
      }
    }
  }

  private static boolean mayPass(Track track, int doc) throws IOException {
    return track.ground().segment().states[doc] == Run.LIVE && track.sieve().mayPass(doc);
  }

  private boolean hasAllWords(Ground ground, int doc) throws IOException {
    return search.mayMatch(
        term -> {
          var _ = search.mayLookAtAnother();
          return ground.postings(term).has(doc);
        });
  }

  private void place(Track track, int doc) throws IOException {
    BlockInput row = track.ground().segment().row(track.ground().in(), doc, 0);
    int latE7 = row.readInt();
    int lonE7 = row.readInt();
    long position = row.readLong();
    double rank = position > search.after() ? search.rank(latE7, lonE7) : Double.NaN;
    if (!search.wants(rank)) {
      return;
    }
    Lead lead = new Lead(rank, track, 0, 0, doc, position);
    if (leads.size() < MOST_LEADS) {
      leads.add(lead);
    } else {
      judge(lead);
    }
  }

  private void judge(Lead lead) throws IOException {
    if (search.wants(lead.rank(), lead.position())) {
      Ground ground = lead.track().ground();
      byte[] post = ground.segment().record(ground.in(), lead.doc());
      search.judge(lead.rank(), lead.position(), post, Search.FILE_RECORD_EFFORT);
    }
  }
}

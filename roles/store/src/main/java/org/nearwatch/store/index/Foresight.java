package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.io.ReadAhead;

/**
 * Hears of what the loop is about to ask of one shard's contents, and brings that into the
 * processor's cache all at once. One by one, those misses are most of the cost of a remove or a
 * lookup. It changes no outcome. Call {@link #fetch} before the contents change.
 */
public final class Foresight {
  /** Of a record. The processor itself reads ahead in a longer one. */
  private static final int FIRST_BYTES = 512;

  /** Something of a segment: an id's hash, or a doc. */
  private record Spot(IndexSegment segment, long item) {}

  private final List<IndexSegment> segments;
  private final Tail tail;
  private final ReadAhead ahead;
  private final LongArrayList added = new LongArrayList();
  private final LongArrayList sought = new LongArrayList();

  Foresight(List<IndexSegment> segments, Tail tail) {
    this.segments = segments;
    this.tail = tail;
    ahead = segments.isEmpty() ? ReadAhead.NONE : segments.getFirst().in().readAhead();
  }

  /** A post with this {@code Records.idHash} will be added. */
  public void add(long idHash) {
    added.add(Key.ofIdHash(idHash));
  }

  public void lookUp(byte[] id) {
    sought.add(Key.hash(id));
  }

  public void remove(long post) {
    for (IndexSegment segment : segments) {
      if (post >= segment.firstPosition && post <= segment.lastPosition()) {
        segment.table(Key.POSITION).warm(segment.in(), post, ahead);
      }
    }
  }

  /** Each stage finds what the next will read. */
  public void fetch() {
    var _ = warmIds(added);
    List<Spot> ids = warmIds(sought);
    ahead.fetch();
    try {
      List<Spot> docs = warmRows(ids);
      ahead.fetch();
      for (Spot doc : docs) {
        doc.segment().warmRecord((int) doc.item(), FIRST_BYTES, ahead);
      }
    } catch (IOException _) {
      // The lookup itself will meet it, unless it ends before.
    }
    ahead.fetch();
  }

  private List<Spot> warmIds(LongArrayList hashes) {
    tail.warmIds(hashes);
    List<Spot> likely = new ArrayList<>();
    long[] lacks = new long[hashes.size()];
    for (IndexSegment segment : segments) {
      for (int i = 0; i < lacks.length; i++) {
        lacks[i] = segment.lacksOfId(hashes.getLong(i));
      }
      for (int i = 0; i < lacks.length; i++) {
        if (lacks[i] == 0) {
          segment.table(Key.ID).warm(segment.in(), hashes.getLong(i), ahead);
          likely.add(new Spot(segment, hashes.getLong(i)));
        }
      }
    }
    return likely;
  }

  private List<Spot> warmRows(List<Spot> ids) throws IOException {
    List<Spot> docs = new ArrayList<>();
    for (Spot id : ids) {
      IndexSegment segment = id.segment();
      segment.visit(
          Key.ID,
          id.item(),
          0,
          id.item(),
          (_, doc) -> {
            if (segment.states.isLive(doc)) {
              segment.warmRow(segment.in(), doc, ahead);
              docs.add(new Spot(segment, doc));
            }
            return false;
          });
    }
    return docs;
  }
}

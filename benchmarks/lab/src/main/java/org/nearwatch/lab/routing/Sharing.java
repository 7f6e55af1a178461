package org.nearwatch.lab.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;

/** How several routers divide the work. journal/routing-posts-or-words.md compares the two. */
enum Sharing {
  /** As shipped: each router has every box, and routes every n-th tick. One stands for all. */
  POSTS {
    @Override
    List<Part> parts(int routers) {
      return List.of(new Part(_ -> true, routers));
    }
  },

  /** The rival: each router has the boxes of some terms, and routes every tick for those. */
  WORDS {
    @Override
    List<Part> parts(int routers) {
      List<Part> parts = new ArrayList<>();
      for (int router = 0; router < routers; router++) {
        int own = router;
        parts.add(new Part(term -> Math.floorMod(term, routers) == own, 1));
      }
      return parts;
    }
  };

  abstract List<Part> parts(int routers);

  /** The terms of one table, and how many routers with such a table take turns at the ticks. */
  record Part(IntPredicate owns, int turns) {
    /** The tick's outline, with only the keywords that it owns. */
    Tick outline(Tick tick) {
      return rewrite(
              tick,
              (data, at, length, out) -> {
                if (RecordKind.SUBSCRIBE.isAt(data, at)) {
                  out.bytes(withOwnKeywords(data, at));
                } else {
                  out.bytes(data, at, length);
                }
              })
          .outline();
    }

    private byte[] withOwnKeywords(byte[] data, int at) {
      WireWriter keywords = new WireWriter();
      int last = Records.wordsTo(data, at);
      for (int from = Records.wordsFrom(data, at), to; from < last; from = to + 1) {
        to = Terms.fieldEnd(data, from, last);
        if (owns.test(Terms.of(data, from, to))) {
          keywords.raw(data, from, to - from).u8(Terms.FIELD_GAP);
        }
      }
      byte[] words = keywords.truncate(Math.max(0, keywords.size() - 1)).toBytes();
      byte[] record = Records.subscribe(0, 0, 1, words, new byte[0]);
      Records.stamp(record, 0, 0, 0, words.length == 0 ? 0 : Records.group(data, at));
      return record;
    }

    /**
     * A fresh copy of the tick, in which the changes that another router forwards have no group.
     */
    Tick whole(Tick tick) {
      return rewrite(
          tick,
          (data, at, length, out) -> {
            out.bytes(data, at, length);
            if (!RecordKind.POST.isAt(data, at) && !owns.test(Records.group(data, at))) {
              Records.stamp(out.array(), out.size() - length, 0, 0, 0);
            }
          });
    }
  }

  private interface Rewriter {
    void write(byte[] data, int at, int length, WireWriter out);
  }

  private static Tick rewrite(Tick tick, Rewriter rewriter) {
    WireWriter out = new WireWriter(tick.length());
    tick.forEach((_, data, at, length) -> rewriter.write(data, at, length, out));
    return new Tick(tick.number(), tick.endPosition(), 0, tick.count(), out.array(), 0, out.size());
  }
}

package org.nearwatch.alerts.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SplitWords;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireReader;

/**
 * A post, or the remove of a replaced one, made ready for many searches to test. It takes one
 * record after another.
 */
final class JudgedPost {
  private final SplitWords words = new SplitWords();
  private final double[] vector = new double[3];
  private final IntArrayList terms = new IntArrayList();
  private byte[] record = {};
  private int attributesFrom;
  private int attributesTo;

  JudgedPost take(byte[] next) {
    record = next;
    words.take(next);
    if (RecordKind.REMOVE.isAt(next, 0)) {
      WireReader attributes = Removal.attributes(next, 0);
      attributesFrom = attributes.offset();
      attributesTo = attributesFrom + attributes.remaining();
    } else {
      attributesFrom = PostFacts.attributesFrom(next, 0);
      attributesTo = Records.bodyFrom(next, 0);
    }
    Sphere.unitVector(Records.latE7(next, 0), Records.lonE7(next, 0), vector, 0);
    return this;
  }

  /** Whether it is the remove of a post that no node can read. */
  boolean isBlind() {
    return StandIn.isBlindRemove(record, 0);
  }

  /** The distinct terms under which searches may wait for a post. Valid until the next call. */
  IntList termsOf(byte[] post) {
    terms.clear();
    IndexTerms.ofPost(post, terms::add);
    ImpliedKeywords.forEachTerm(post, 0, terms::add);
    int[] all = terms.elements();
    Arrays.sort(all, 0, terms.size());
    int distinct = 1;
    for (int i = 1; i < terms.size(); i++) {
      all[distinct] = all[i];
      distinct += all[i] == all[distinct - 1] ? 0 : 1;
    }
    terms.size(distinct);
    return terms;
  }

  WireReader attributes() {
    return new WireReader(record, attributesFrom, attributesTo - attributesFrom);
  }

  double rankFrom(double x, double y, double z) {
    return Sphere.rank(x - vector[0], y - vector[1], z - vector[2]);
  }

  /** The filter is the array's start. */
  boolean passes(byte[] where, int to) {
    return Where.passes(
        where,
        0,
        to,
        Records.latE7(record, 0),
        Records.lonE7(record, 0),
        record,
        attributesFrom,
        attributesTo);
  }

  boolean mentions(byte[] keyword, int from, int to) {
    return words.mention(keyword, from, to);
  }
}

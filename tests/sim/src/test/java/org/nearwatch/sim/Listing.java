package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;

/** A post in the feed, as the brute force sees it. */
final class Listing {
  final long position;
  final byte[] record;
  final double[] vector;

  /** Or {@link Traffic#NO_PRICE}. */
  final int price;

  final long expiresAtMillis;

  /** A keyword is in it if {@code " keyword "} is. */
  private final String words;

  long removedAt = Long.MAX_VALUE;

  /** The version that its sender wrote: itself, unless it is reworded. */
  Listing sent = this;

  Listing(long position, byte[] record) {
    this.position = position;
    this.record = record;
    vector = vectorOf(record);
    words = " " + wordsOf(record).replace("\n", " \n ") + " ";
    PostFacts facts = PostFacts.of(record, 0);
    expiresAtMillis = facts.expiresAtMillis();
    price =
        facts.attributes().isEmpty()
            ? Traffic.NO_PRICE
            : Integer.parseInt(facts.attributes().getFirst().value().json());
  }

  /** Only in a cluster with a store do the posts have ids. */
  String id() {
    return new String(Records.id(record, 0, record.length), UTF_8);
  }

  boolean mentions(String spacedKeyword) {
    return words.contains(spacedKeyword);
  }

  boolean isLiveAt(long at) {
    return position <= at && at < removedAt;
  }

  static double[] vectorOf(byte[] record) {
    double[] vector = new double[3];
    Sphere.unitVector(Records.latE7(record, 0), Records.lonE7(record, 0), vector, 0);
    return vector;
  }

  static String wordsOf(byte[] record) {
    int from = Records.wordsFrom(record, 0);
    return new String(record, from, Records.wordsTo(record, 0) - from, UTF_8);
  }
}

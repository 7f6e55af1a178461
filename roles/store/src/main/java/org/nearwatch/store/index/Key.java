package org.nearwatch.store.index;

import java.util.List;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;

/** What records can be found by, other than their words. The order is part of the format. */
enum Key {
  POSITION,
  /** The hash of a post's id, or of the position that a note names; or {@link #ALERTING}. */
  ID,
  /** The time of day at which a post, a renewal, a subscribe or a revision expires. */
  EXPIRY,
  /** The hash of a subscribe's owner; or {@link #ALERTING}. */
  OWNER,
  /** The position of a subscribe. */
  SUBSCRIBE,
  /** The lane and the pin of a subscribe: see {@link PinScan}. */
  PIN;

  static final List<Key> ALL = List.of(values());

  /** Stands for the key of a record that has none. */
  static final long NONE = PostFacts.NEVER;

  /**
   * The {@link #ID} of every subscribe that alerts, and the {@link #OWNER} of every such revision.
   * It is odd, so it is no hash.
   */
  static final long ALERTING = NONE - 2;

  long of(long position, byte[] record) {
    if (Run.kindOf(record, 0) == RecordKind.NOTE) {
      return ofNote(position, record);
    }
    boolean isPost = RecordKind.POST.isAt(record, 0);
    return switch (this) {
      case POSITION -> position;
      case ID ->
          isPost
              ? hash(Records.id(record, 0, record.length))
              : SubscribeFacts.alerts(record, 0) ? ALERTING : NONE;
      case EXPIRY ->
          isPost ? PostFacts.expiresAtMillis(record, 0) : SubscribeFacts.expiresAtMillis(record, 0);
      case OWNER -> isPost ? NONE : hash(SubscribeFacts.of(record, 0).owner());
      case SUBSCRIBE -> isPost ? NONE : position;
      case PIN -> isPost ? NONE : PinScan.keyOf(Records.key(record, 0, position));
    };
  }

  private long ofNote(long position, byte[] note) {
    boolean revises = RecordKind.REVISE.isAt(note, 0);
    return switch (this) {
      case POSITION -> position;
      case ID -> hash(revises ? Records.target(note, 0) : Renewal.post(note, 0));
      case EXPIRY ->
          revises
              ? SubscribeFacts.expiresAtMillis(note, Revision.searchAt(note, 0))
              : Renewal.expiresAtMillis(note, 0);
      case OWNER -> revises && Revision.alerts(note) ? ALERTING : NONE;
      case SUBSCRIBE, PIN -> NONE;
    };
  }

  /** Whether a record of this kind can have it. A subscribe's expiry is known otherwise. */
  boolean fits(RecordKind kind) {
    return switch (this) {
      case POSITION, ID -> true;
      case EXPIRY -> kind != RecordKind.SUBSCRIBE;
      case OWNER -> kind != RecordKind.POST;
      case SUBSCRIBE, PIN -> kind == RecordKind.SUBSCRIBE;
    };
  }

  static long hash(long position) {
    return Terms.mix(position) & ~1L;
  }

  /** The two numbers that have this {@link #hash(long)}. */
  static long[] positionsWith(long hash) {
    return new long[] {unmix(hash), unmix(hash | 1)};
  }

  /** Undoes each step of {@link Terms#mix}, by the inverses of its factors. */
  private static long unmix(long mixed) {
    long bits = (mixed ^ (mixed >>> 31) ^ (mixed >>> 62)) * 0x319642b2d24d8ec3L;
    bits = (bits ^ (bits >>> 27) ^ (bits >>> 54)) * 0x96de1b173f119089L;
    return bits ^ (bits >>> 30) ^ (bits >>> 60);
  }

  /** It is never {@link #NONE}. */
  static long hash(byte[] name) {
    return ofIdHash(Records.idHash(name));
  }

  static long ofIdHash(long idHash) {
    return idHash & ~1L;
  }
}

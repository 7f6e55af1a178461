package org.nearwatch.engine;

import static org.nearwatch.engine.EngineSnapshot.require;

import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What a {@link EngineSnapshot} has of a subscription beyond its k, words and entries. Without
 * spares, filters, an owner or a cap that is one byte. Numbers with no size are varints.
 *
 * <pre>
 * before the entries:  parts:1  [filters]  [which condition is rare]  [owner]  [spares:1  cap:8]
 * after them:          [reach: key:8  position]
 *                      [lost at  [used at]  widen  [sure: key:8  position]
 *                       for each entry, 1 + its shard:1    for each match, its stamp or 0]
 * </pre>
 *
 * <p>A stamp of 0 is the post's own position. What is shown, and whether that is short, follow from
 * the rest.
 */
record SnapshotExtras(int parts, byte[] filters, byte[] owner, int spares, long cap, long gate) {
  /** Those of a version before 4. */
  static final SnapshotExtras NONE =
      new SnapshotExtras(0, Filters.NONE, Filters.NONE, 0, ResultSlots.EVERYWHERE, Gates.NONE);

  private static final int FILTERS = 1;
  private static final int SPARES = 2;
  private static final int EXISTING = 4;

  /** The list is not full, and does not reach everywhere. */
  private static final int REACH = 8;

  private static final int OWNER = 16;
  private static final int RARE = 32;
  private static final int USED = 64;

  /** In place of a length, which follows. Filters are never so long below format level 3. */
  private static final int WIDE = 0xffff;

  static void writeHead(byte[] page, int at, WireWriter out) {
    int filters = Subscriptions.filtersLength(page, at);
    boolean spared = Subscriptions.has(page, at, Subscriptions.SPARED);
    byte[] owner = Subscriptions.owner(page, at);
    out.u8(
        (filters > 0 ? FILTERS : 0)
            | (Picky.isRare(page, at) ? RARE : 0)
            | (owner.length > 0 ? OWNER : 0)
            | (spared ? SPARES : 0)
            | (spared && Spares.usedAt(page, at) != 0 ? USED : 0)
            | (Subscriptions.has(page, at, Subscriptions.EXISTING) ? EXISTING : 0)
            | (hasReach(page, at) ? REACH : 0));
    if (filters > 0) {
      writeSection(page, Subscriptions.filtersFrom(page, at), filters, out);
    }
    if (Picky.isRare(page, at)) {
      List<Long> gates =
          AttributeCodes.conditions(Filters.where(page, at)).stream().map(Gates::ofRare).toList();
      out.varint(gates.indexOf(Picky.gate(page, at)));
    }
    if (owner.length > 0) {
      writeSection(owner, 0, owner.length, out);
    }
    if (spared) {
      out.u8(Subscriptions.places(page, at) - Spares.k(page, at)).i64(Spares.cap(page, at));
    }
  }

  private static boolean hasReach(byte[] page, int at) {
    return Subscriptions.filled(page, at) < Subscriptions.places(page, at)
        && !ResultSlots.isBoundless(Subscriptions.worstMark(page, at));
  }

  static void writeTail(byte[] page, int at, WireWriter out) {
    if (hasReach(page, at)) {
      out.i64(Subscriptions.reachKey(page, at)).varint(Subscriptions.reachPosition(page, at));
    }
    if (!Subscriptions.has(page, at, Subscriptions.SPARED)) {
      return;
    }
    out.varint(Spares.lostAt(page, at));
    if (Spares.usedAt(page, at) != 0) {
      out.varint(Spares.usedAt(page, at));
    }
    out.varint(Spares.widen(page, at));
    if (Spares.widen(page, at) != 0) {
      out.i64(Spares.sureKey(page, at)).varint(Spares.surePosition(page, at));
    }
    for (int i = 0; i < Subscriptions.filled(page, at); i++) {
      out.u8(Spares.shard(page, at, i) + 1);
    }
    for (int i = 0; i < Spares.shown(page, at); i++) {
      long stamp = Spares.stamp(page, at, i);
      out.varint(stamp == Subscriptions.post(page, at, i) ? 0 : stamp);
    }
  }

  static SnapshotExtras readHead(WireReader in, long position, int k, int fields) {
    int parts = in.u8();
    if (parts == 0) {
      return NONE;
    }
    byte[] filters = (parts & FILTERS) == 0 ? Filters.NONE : readSection(in);
    require(filters.length == 0 || Filters.isSound(filters, fields), position, "bad filters");
    long gate = Gates.NONE;
    if ((parts & RARE) != 0) {
      var conditions = AttributeCodes.conditions(Filters.where(filters));
      int rare = in.varint();
      require(
          fields > 0 && rare < conditions.size() && Gates.listsValues(conditions.get(rare)),
          position,
          "a bad gate");
      gate = Gates.ofRare(conditions.get(rare));
    }
    byte[] owner = (parts & OWNER) == 0 ? Filters.NONE : readSection(in);
    int spares = (parts & SPARES) == 0 ? 0 : in.u8();
    long cap = (parts & SPARES) == 0 ? ResultSlots.EVERYWHERE : readKey(in, position);
    require(
        parts < 2 * USED
            && k + spares <= SubscribeFacts.MAX_PLACES
            && (spares > 0 || (parts & (SPARES | EXISTING | USED)) == 0),
        position,
        "bad spares");
    return new SnapshotExtras(parts, filters, owner, spares, cap, gate);
  }

  private static void writeSection(byte[] data, int from, int length, WireWriter out) {
    out.u16(Math.min(length, WIDE));
    if (length >= WIDE) {
      out.varint(length);
    }
    out.raw(data, from, length);
  }

  private static byte[] readSection(WireReader in) {
    int narrow = in.u16();
    int length = narrow == WIDE ? in.varint() : narrow;
    int from = in.skip(length);
    return Arrays.copyOfRange(in.array(), from, from + length);
  }

  boolean existing() {
    return (parts & EXISTING) != 0;
  }

  /** Completes a record that has its entries. */
  void readTail(WireReader in, Subscriptions into, byte[] page, int at, long lastPosition) {
    long position = Subscriptions.position(page, at);
    int filled = Subscriptions.filled(page, at);
    if (gate != Gates.NONE) {
      Picky.setGate(page, at, gate);
    }
    if ((parts & REACH) != 0) {
      long key = readKey(in, position);
      long past = readPosition(in, ResultSlots.ANY_POSITION, position);
      require(
          Subscriptions.nearer(page, at, key, past) == filled && key != ResultSlots.EVERYWHERE,
          position,
          "an entry past its reach");
      Subscriptions.cut(page, at, filled, key, past);
    }
    if (spares > 0) {
      require(
          Subscriptions.reachKey(page, at) <= cap
              && (filled == 0 || Subscriptions.keyOf(page, at, filled - 1) <= cap),
          position,
          "a reach past its cap");
      Spares.setLostAt(page, at, readPosition(in, lastPosition, position));
      into.setUsedAt(page, at, (parts & USED) == 0 ? 0 : readPosition(in, lastPosition, position));
      readSpares(in, page, at, lastPosition);
    }
  }

  private static void readSpares(WireReader in, byte[] page, int at, long lastPosition) {
    long position = Subscriptions.position(page, at);
    int filled = Subscriptions.filled(page, at);
    long widen = readPosition(in, lastPosition, position);
    if (widen != 0) {
      Spares.setWiden(
          page,
          at,
          widen,
          readKey(in, position),
          readPosition(in, ResultSlots.ANY_POSITION, position));
    }
    for (int i = 0; i < filled; i++) {
      Spares.setShard(page, at, i, in.u8() - 1);
    }
    for (int i = 0; i < Math.min(filled, Spares.k(page, at)); i++) {
      long post = Subscriptions.post(page, at, i);
      if (!Spares.isSure(page, at, Subscriptions.keyOf(page, at, i), post)) {
        break;
      }
      long stamp = in.varlong();
      long entered = stamp & ~Spares.WAITED;
      require(stamp == 0 || (entered >= post && entered <= lastPosition), position, "a bad stamp");
      Spares.show(page, at, i, stamp == 0 ? post : stamp);
    }
    Subscriptions.set(page, at, Subscriptions.SHORT, Spares.lacksMatches(page, at));
  }

  private static long readKey(WireReader in, long subscription) {
    long key = in.i64();
    require(
        key == ResultSlots.EVERYWHERE
            || (key >= 0 && key < ResultSlots.key(ResultSlots.PAST_ANTIPODE)),
        subscription,
        "a bound that is no rank");
    return key;
  }

  private static long readPosition(WireReader in, long most, long subscription) {
    long position = in.varlong();
    require(position >= 0 && position <= most, subscription, "a position out of range");
    return position;
  }
}

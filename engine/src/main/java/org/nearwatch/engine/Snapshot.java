package org.nearwatch.engine;

import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * An engine's content as bytes. The index is left out and built anew, so it can change between
 * releases, and no bytes can corrupt it.
 *
 * <pre>
 * format    last position: varint    count: varint    then for each subscription:
 * {@link SubscriptionKey}    k: u8    keywords, after their length as a u16
 * filled: u8    that many {@link Results} entries, the worst first
 * </pre>
 *
 * @param lastPosition that of the last record applied
 */
record Snapshot(Store store, long lastPosition) {
  private static final Format FORMAT = new Format("engine snapshot", 1);

  /** A key, k, a one-letter keyword and an empty result. */
  private static final int MIN_SUBSCRIPTION_BYTES = 15 + 1 + 3 + 1;

  void write(WireWriter out) {
    FORMAT.write(out).varint(lastPosition).varint(store.size());
    store.subscriptions.forEach(record -> write(record, out));
  }

  private void write(int record, WireWriter out) {
    byte[] page = store.subscriptions.arena.page(record);
    int at = Arena.at(record);
    Subscriptions.key(page, at).write(out);
    int length = out.u8(Subscriptions.k(page, at)).reserve(2);
    store.writeKeywords(record, out);
    Bytes.setU16(out.array(), length, out.size() - length - 2);
    int filled = Subscriptions.filled(page, at);
    int bytes = filled * Results.ENTRY_BYTES;
    out.u8(filled).raw(page, Subscriptions.resultsEnd(page, at) - bytes, bytes);
  }

  static Snapshot read(WireReader in, Scan scan) {
    FORMAT.expect(in);
    long lastPosition = in.varlong();
    require(lastPosition >= 0 && lastPosition < Results.POSITION_LIMIT, 0, "a bad last position");
    int count = in.count(MIN_SUBSCRIPTION_BYTES);
    Snapshot snapshot = new Snapshot(new Store(scan, count), lastPosition);
    double[] vector = new double[3];
    for (int i = 0; i < count; i++) {
      snapshot.readSubscription(in, vector);
    }
    return snapshot;
  }

  private void readSubscription(WireReader in, double[] vector) {
    SubscriptionKey key = SubscriptionKey.read(in);
    long position = key.position();
    int k = in.u8();
    int length = in.u16();
    int from = in.skip(length);
    int filled = in.u8();
    int bytes = filled * Results.ENTRY_BYTES;
    int entries = in.skip(bytes);
    byte[] data = in.array();

    require(position > 0 && position <= lastPosition, position, "a position out of range");
    require(store.subscriptions.find(position) == Arena.NONE, position, "a position twice");
    require(Sphere.isPlace(key.latE7(), key.lonE7()), position, "a place off the globe");
    require(k >= 1 && k <= Records.MAX_K && filled <= k, position, "a bad k or count of posts");
    require(Records.areKeywords(data, from, from + length), position, "bad keywords");
    require(
        Results.areSound(data, entries, entries + bytes, position, lastPosition),
        position,
        "a result out of order or range");

    Sphere.unitVector(key.latE7(), key.lonE7(), vector, 0);
    int record = store.create(key, k, data, from, from + length, vector, 0);
    byte[] page = store.subscriptions.arena.page(record);
    int at = Arena.at(record);
    System.arraycopy(data, entries, page, Subscriptions.resultsEnd(page, at) - bytes, bytes);
    Subscriptions.setFilled(page, at, filled);
    store.file(record);
  }

  private static void require(boolean sound, long position, String fault) {
    if (!sound) {
      throw new MalformedException("an engine snapshot has " + fault + " at position " + position);
    }
  }
}

package org.nearwatch.engine;

import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * An engine's content as bytes. The index is left out and built anew, so it can change between
 * releases, and no bytes can corrupt it.
 *
 * <pre>
 * format    last position: varint    {@link Dictionary}    count: varint    then for each:
 * {@link SubscriptionKey}    k: u8    term count: u8    terms: ints
 * its keywords after their length as a u16, or none if they are its terms' words
 * filled: u8    that many {@link SnapshotEntries}, with {@link SnapshotExtras} round them
 * and then the {@link EndedSubscriptions}
 * from version 5: the {@link Versions}. The keys above have the present pins
 * from version 6: the subscriptions that have just expired
 * </pre>
 *
 * @param lastPosition that of the last record applied
 */
record EngineSnapshot(Store store, long lastPosition, EndedSubscriptions ended) {
  private static final int EXPIRIES_LEVEL = 4;

  /**
   * Versions before 3 end before the fates, and those before 4 have no extras. Only an engine that
   * has met revisions or sleep writes version 5, and only one that has met expiries version 6.
   */
  private static final Format FORMAT =
      new Format("engine snapshot", 4).raisedAt(Records.SEARCH_LEVEL).raisedAt(EXPIRIES_LEVEL);

  /** A key, k, no terms, no keywords and an empty result. */
  private static final int MIN_SUBSCRIPTION_BYTES = 15 + 1 + 1 + 2 + 1;

  /** Returns what {@link Engine#referencedPositions} would, from the same pass. */
  long[] write(WireWriter out, int formatLevel) {
    int level =
        formatLevel >= EXPIRIES_LEVEL && ended.knowsOfExpiries()
            ? EXPIRIES_LEVEL
            : store.subscriptions.suitFormerReleases() ? FormatLevel.FIRST : Records.SEARCH_LEVEL;
    FORMAT.at(level).write(out).varint(lastPosition);
    Dictionary.write(out, store.index);
    out.varint(store.size());
    Arena arena = store.subscriptions.arena;
    long[] positions = new long[store.size() + store.subscriptions.awakePlaces()];
    int[] count = {0};
    store.subscriptions.forEachWithTail(
        record -> {
          byte[] page = arena.page(record);
          int at = Arena.at(record);
          writeHead(page, at, out);
          positions[count[0]] = store.subscriptions.version(page, at);
          count[0] = SnapshotEntries.write(page, at, out, positions, count[0] + 1);
          SnapshotExtras.writeTail(page, at, out);
        });
    ended.write(out);
    if (level >= Records.SEARCH_LEVEL) {
      store.subscriptions.versions.write(out);
    }
    if (level >= EXPIRIES_LEVEL) {
      ended.writeExpiries(out);
    }
    return count[0] == positions.length ? positions : Arrays.copyOf(positions, count[0]);
  }

  private static void writeHead(byte[] page, int at, WireWriter out) {
    Subscriptions.placedKey(page, at).write(out);
    out.u8(Subscriptions.k(page, at)).u8(Subscriptions.termCount(page, at));
    for (int i = 0; i < Subscriptions.termCount(page, at); i++) {
      out.i32(Subscriptions.term(page, at, i));
    }
    int length = Subscriptions.keywordsLength(page, at);
    out.u16(length).raw(page, Subscriptions.keywordsFrom(page, at), length);
    SnapshotExtras.writeHead(page, at, out);
    out.u8(Subscriptions.filled(page, at));
  }

  static EngineSnapshot read(WireReader in, Scan scan) {
    int version = FORMAT.expectSince(1, in);
    return readContent(version == 1 ? FirstSnapshot.upgrade(in) : in, scan, version);
  }

  private static EngineSnapshot readContent(WireReader in, Scan scan, int version) {
    long lastPosition = in.varlong();
    require(lastPosition >= 0 && lastPosition < ResultSlots.ANY_POSITION, lastPosition, "its end");
    Dictionary dictionary = new Dictionary(in);
    require(dictionary.disputed.isEmpty(), lastPosition, "two words for one term");
    int count = in.count(MIN_SUBSCRIPTION_BYTES);
    Loader loader = new Loader(dictionary, count);
    for (int i = 0; i < count; i++) {
      loader.file(readSubscription(in, loader.subscriptions, lastPosition, version));
    }
    EndedSubscriptions ended =
        version >= 3 ? EndedSubscriptions.read(in) : new EndedSubscriptions();
    if (version >= 5) {
      loader.subscriptions.versions.read(
          in, each -> loader.subscriptions.find(each) != Blocks.NONE);
    }
    if (version >= 6) {
      ended.readExpiries(in);
    }
    return new EngineSnapshot(loader.finish(scan), lastPosition, ended);
  }

  private static int readSubscription(
      WireReader in, Subscriptions into, long lastPosition, int version) {
    SubscriptionKey key = SubscriptionKey.read(in);
    long position = key.position();
    require(position > 0 && position <= lastPosition, position, "a subscription out of range");
    require(into.find(position) == Blocks.NONE, position, "two subscriptions");
    require(Sphere.isPlace(key.latE7(), key.lonE7()), position, "a place off the globe");
    int k = in.u8();
    require(k >= 1 && k <= Records.MAX_K, position, "a k out of range");
    int[] terms = new int[in.u8()];
    require(terms.length <= Records.MAX_SPELLINGS, position, "a bad term count");
    for (int i = 0; i < terms.length; i++) {
      terms[i] = in.i32();
      require(!Store.isRepeat(terms, i), position, "a term twice");
    }
    byte[] data = in.array();
    int length = in.u16();
    int words = in.skip(length);
    int fields = length == 0 ? 0 : Records.countFields(data, words, words + length);
    SnapshotExtras extras =
        version < 4 ? SnapshotExtras.NONE : SnapshotExtras.readHead(in, position, k, fields);
    int most = Filters.dividesWords(extras.filters()) ? Records.MAX_TERMS : Records.MAX_SPELLINGS;
    require(fields <= most, position, "bad keywords");
    require(
        terms.length > 0 || extras.spares() == 0 || fields > 0,
        position,
        "a sleeper with no words");
    long after = extras.existing() ? 0 : position;
    int filled = in.u8();
    int entries = in.skip(filled * SnapshotEntries.BYTES);
    require(
        filled <= k + extras.spares()
            && SnapshotEntries.areSound(data, entries, filled, after, lastPosition),
        position,
        "a result out of order or range");

    double[] vector = new double[3];
    Sphere.unitVector(key.latE7(), key.lonE7(), vector, 0);
    var shape =
        new Subscriptions.Shape(
            key,
            k,
            extras.spares(),
            extras.existing(),
            extras.cap(),
            extras.filters(),
            extras.owner());
    int record = into.add(shape, vector, 0, terms.length, length);
    byte[] page = into.arena.page(record);
    int at = Arena.at(record);
    for (int i = 0; i < terms.length; i++) {
      Subscriptions.setTerm(page, at, i, terms[i]);
    }
    Subscriptions.spell(page, at, data, words, length);
    SnapshotEntries.read(data, entries, filled, page, at);
    extras.readTail(in, into, page, at, lastPosition);
    return record;
  }

  static void require(boolean sound, long position, String fault) {
    if (!sound) {
      throw new MalformedException("an engine snapshot has " + fault + " at position " + position);
    }
  }
}

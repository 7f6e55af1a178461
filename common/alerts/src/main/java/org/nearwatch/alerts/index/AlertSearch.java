package org.nearwatch.alerts.index;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.core.geo.Bounds;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One search that alerts, and the exact test of a post against it. Only its end is set later. Its
 * bytes are in the order in which a test reads them:
 *
 * <pre>
 *   a {@link Where}  count:1  each demand  none  the name of drop  its {@link Alert#addressee}
 * </pre>
 *
 * <p>A match mentions one spelling of each <em>demand</em>: the keywords, and then each keyword of
 * {@code all}. Those, {@code none} and the name each follow their length.
 */
final class AlertSearch {
  static final Comparator<AlertSearch> BY_SERIAL =
      (one, other) -> Long.compare(one.serial, other.serial);

  /** This object, and its array's head. */
  static final int HEAD_BYTES = 112 + 20;

  private static final long LIVE = Long.MAX_VALUE;

  private static final Comparator<AlertSearch> BY_POSITION =
      (one, other) ->
          one.position == other.position
              ? Long.compare(one.serial, other.serial)
              : Long.compare(one.position, other.position);

  /** Its subscription's. */
  final long position;

  /** Only later posts alert it. */
  private final long after;

  /** Where it was changed or ended. Only earlier posts alert it. */
  volatile long until = LIVE;

  private final long expiresAtMillis;

  /** Rises in the order in which an index files its searches. */
  final long serial;

  final long box;
  private final double x;
  private final double y;
  private final double z;
  private final double cap;
  private final byte[] bytes;
  private final int wordsAt;
  private final int dropAt;
  private final int addresseeAt;

  /**
   * Takes the subscribe or the revision at a position.
   *
   * @param standsAlone whether the version before it is lost, so that it must judge in its place
   */
  AlertSearch(long serial, long version, byte[] record, boolean standsAlone) {
    this.serial = serial;
    var key = Records.key(record, 0, version);
    position = key.position();
    after = standsAlone ? Revision.alertsAfter(version, record) : version;
    byte[] subscribe = Revision.searchOf(record);
    SubscribeFacts facts = SubscribeFacts.of(subscribe, 0);
    expiresAtMillis = SubscribeFacts.expiresAtMillis(subscribe, 0);
    int latE7 = Records.latE7(subscribe, 0);
    int lonE7 = Records.lonE7(subscribe, 0);
    double[] pin = new double[3];
    Sphere.unitVector(latE7, lonE7, pin, 0);
    x = pin[0];
    y = pin[1];
    z = pin[2];
    cap = facts.cap();
    long circle = Box.ofCircle(latE7, lonE7, cap);
    Bounds area = Where.bounds(facts.where());
    box = area != null && Box.cells(area.box()) < Box.cells(circle) ? area.box() : circle;

    WireWriter out = new WireWriter().raw(facts.where(), 0, facts.where().length);
    wordsAt = out.size();
    writeWords(subscribe, facts, out);
    dropAt = out.size();
    addresseeAt = out.bytes(Objects.requireNonNull(facts.tags().get(Tags.Tag.ALERT))).size();
    byte[] data = Objects.requireNonNullElse(facts.tags().get(Tags.Tag.DATA), new byte[0]);
    byte[] addressee = Alert.addressee(key, facts.owner(), data);
    bytes = out.raw(addressee, 0, addressee.length).toBytes();
  }

  private static void writeWords(byte[] subscribe, SubscribeFacts facts, WireWriter out) {
    int from = Records.wordsFrom(subscribe, 0);
    int last = Records.wordsTo(subscribe, 0);
    out.u8(1 + facts.all().length);
    for (int demand = 0; demand <= facts.all().length; demand++) {
      int to = from - 1;
      for (int left = demand == 0 ? facts.keywords() : facts.all()[demand - 1]; left > 0; left--) {
        to = Terms.fieldEnd(subscribe, to + 1, last);
      }
      out.bytes(subscribe, from, to - from);
      from = Math.min(to + 1, last);
    }
    out.bytes(subscribe, from, last - from);
  }

  /** Every match has one of these among its {@link JudgedPost#termsOf terms}. */
  IntSet terms() {
    IntSet terms = new IntArraySet();
    WireReader keywords = new WireReader(bytes, wordsAt + 1, dropAt - wordsAt - 1).section();
    int last = keywords.offset() + keywords.remaining();
    for (int from = keywords.offset(), to; from < last; from = to + 1) {
      to = Terms.fieldEnd(bytes, from, last);
      if (ImpliedKeywords.is(bytes, from, to)) {
        terms.add(Terms.of(bytes, from, to));
      } else {
        int word = Terms.longestWord(bytes, from, to);
        terms.addAll(IntList.of(IndexTerms.ofWord(bytes, word, Terms.wordEnd(bytes, word, to))));
      }
    }
    return terms;
  }

  /** Brings some searches into the processor's cache together. The value means nothing. */
  static long touch(List<AlertSearch> searches) {
    long sum = 0;
    for (AlertSearch search : searches) {
      sum += search.after + search.wordsAt;
    }
    for (AlertSearch search : searches) {
      sum += search.bytes[0] + search.bytes[search.dropAt];
    }
    return sum;
  }

  int heapBytes() {
    return HEAD_BYTES + bytes.length;
  }

  /** Puts searches in the order of their alerts, and leaves each once. */
  static void sortAndDropRepeats(List<AlertSearch> searches) {
    searches.sort(BY_POSITION);
    int kept = 0;
    for (int i = 0; i < searches.size(); i++) {
      if (kept == 0 || searches.get(i).serial != searches.get(kept - 1).serial) {
        searches.set(kept++, searches.get(i));
      }
    }
    searches.subList(kept, searches.size()).clear();
  }

  boolean isLive() {
    return until == LIVE;
  }

  /** Whether this was its subscription when a post came. One that was overdue counts as swept. */
  boolean wasInForceAt(long post, long overdueMillis) {
    return after < post && post < until && overdueMillis <= expiresAtMillis;
  }

  /** Why a post that matches alerts it, or null. {@code previous} is the one that it replaced. */
  Alert.@Nullable Reason reasonOfMatch(JudgedPost post, @Nullable JudgedPost previous) {
    if (previous == null) {
      return Alert.Reason.NEW;
    } else if (previous.isBlind()) {
      return Alert.Reason.UNKNOWN;
    } else if (!matches(previous)) {
      return Alert.Reason.ENTERED;
    }
    return Where.isLower(bytes, dropAt, post.attributes(), previous.attributes())
        ? Alert.Reason.DROP
        : null;
  }

  void addTo(AlertFrame.Builder frame, Alert.Reason reason, JudgedPost post) {
    frame.add(bytes, addresseeAt, reason, post.rankFrom(x, y, z));
  }

  boolean matches(JudgedPost post) {
    if (!(post.rankFrom(x, y, z) <= cap) || !post.passes(bytes, wordsAt)) {
      return false;
    }
    WireReader in = new WireReader(bytes, wordsAt, dropAt - wordsAt);
    for (int left = in.u8(); left > 0; left--) {
      if (!mentionsAny(post, in)) {
        return false;
      }
    }
    return !mentionsAny(post, in);
  }

  private boolean mentionsAny(JudgedPost post, WireReader in) {
    for (int from = in.skip(in.varint()), to; from < in.offset(); from = to + 1) {
      to = Terms.fieldEnd(bytes, from, in.offset());
      if (post.mentions(bytes, from, to)) {
        return true;
      }
    }
    return false;
  }
}

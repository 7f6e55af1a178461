package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Records that favour trouble: few words, phrases and near misses of them, now and then a long
 * post, places on a coarse grid so that distances tie, the poles and both sides of the date line.
 * Newcomers gather at a hotspot that wanders, so groups fill and empty. Each body starts with a
 * serial number, by which the record is known in the feed. With a store, a post's body has the
 * shape that a gateway gives it, and the number is in its data.
 */
final class Traffic {
  /** Of a post that has none, and the limit of a subscription that asks for none. */
  static final int NO_PRICE = -1;

  /** The first byte of a post's body that has an id and data. */
  private static final int ID_AND_DATA = 0x31;

  private record Place(int latE7, int lonE7) {}

  private static final int DEGREE = 10_000_000;
  private static final List<String> WORDS =
      List.of("bike", "bike", "bike", "lamp", "lamp", "coffee", "table", "sofa", "desk", "自転車");
  private static final List<String> RARE_KEYWORDS =
      List.of("unheard", "bikes", "desk sofa desk sofa");
  private static final List<String> PHRASES =
      List.of("coffee table", "coffee table", "bike lamp", "bike bike lamp", "lamp for the desk");

  /** With the last two, a phrase has a false start before it matches. */
  private static final List<String> NEAR_MISSES =
      List.of(
          "table coffee",
          "coffee the table",
          "coffee\ntable",
          "coffee tables",
          "lamp for the sofa",
          "coffee coffee table",
          "bike bike bike lamp");

  /** More than fit in any mask of a post's words. */
  private static final int FILLERS = 300;

  private static final List<Place> TOWNS =
      List.of(
          new Place(90 * DEGREE, 0),
          new Place(-90 * DEGREE, 70 * DEGREE),
          new Place(-17 * DEGREE, 180 * DEGREE),
          new Place(-17 * DEGREE, -180 * DEGREE),
          new Place(0, 0),
          new Place(52 * DEGREE, 13 * DEGREE),
          new Place(40 * DEGREE, -74 * DEGREE));

  private final Dice dice;
  private final Offering offering;
  private final LongSupplier wallMillis;
  private Place hotspot;
  private boolean hasAlerts;

  Traffic(Dice dice, Offering offering, LongSupplier wallMillis) {
    this.dice = dice;
    this.offering = offering;
    this.wallMillis = wallMillis;
    hotspot = dice.any(TOWNS);
  }

  /** From now on half of the subscribes may alert, or have no keyword. It needs a store. */
  void beginAlerts() {
    hasAlerts = true;
  }

  boolean hasAlerts() {
    return hasAlerts;
  }

  void moveHotspot() {
    hotspot = dice.any(TOWNS);
  }

  byte[] post(int serial, String id) {
    Place place = near(dice.oneIn(2) ? hotspot : dice.any(TOWNS));
    boolean isLong = dice.oneIn(20);
    StringBuilder words = new StringBuilder(piece());
    for (int more = dice.below(isLong ? 150 : 4); more > 0; more--) {
      words.append(dice.oneIn(4) ? '\n' : ' ');
      words.append(isLong && !dice.oneIn(30) ? filler() : piece());
    }
    byte[] body = body(serial, dice.anyScale(400));
    if (offering == Offering.STORE) {
      body = bodyWithId(id, body);
    }
    return Records.post(
        place.latE7(), place.lonE7(), words.toString().getBytes(UTF_8), postFacts(), body);
  }

  /** Plays a release by whose rules a post gains one word, and has another in place of a third. */
  static byte[] respell(byte[] post, int level) {
    String old = Listing.wordsOf(post);
    String words = old.replace("desk", "table");
    words += old.contains("sofa") && !old.contains("lamp") ? "\nlamp" : "";
    return level < PostFacts.ORIGIN_LEVEL || words.equals(old)
        ? post
        : Records.post(
            Records.latE7(post, 0),
            Records.lonE7(post, 0),
            words.getBytes(UTF_8),
            PostFacts.of(post, 0),
            Arrays.copyOfRange(post, Records.bodyFrom(post, 0), post.length));
  }

  static byte[] bodyWithId(String id, byte[] data) {
    return new WireWriter().u8(ID_AND_DATA).string(id).bytes(data).toBytes();
  }

  private PostFacts postFacts() {
    if (offering == Offering.PLAIN) {
      return PostFacts.NONE;
    }
    var price = new PostFacts.Attribute("price", new Value(Integer.toString(dice.below(10))));
    boolean expires = offering == Offering.STORE && dice.oneIn(2);
    return new PostFacts(
        false,
        expires ? wallMillis.getAsLong() + dice.anyScale(16_000) - 50 : PostFacts.NEVER,
        "",
        dice.oneIn(4) ? List.of() : List.of(price));
  }

  byte[] subscribe(int serial) {
    return subscribe(near(dice.oneIn(5) ? dice.any(TOWNS) : hotspot), serial);
  }

  /** What a user may make of a search: quite another, or the same elsewhere, paused or resumed. */
  byte[] edit(byte[] old) {
    Place here = new Place(Records.latE7(old, 0), Records.lonE7(old, 0));
    Place place = dice.oneIn(2) ? here : near(dice.any(TOWNS));
    if (dice.oneIn(2)) {
      return subscribe(place, 0);
    }
    SubscribeFacts facts = SubscribeFacts.of(old, 0);
    byte[] drop = facts.tags().get(Tags.Tag.ALERT);
    Tags tags = drop == null ? Tags.NONE : Tags.NONE.with(Tags.Tag.ALERT, drop);
    return Records.subscribe(
        place.latE7(),
        place.lonE7(),
        Records.k(old, 0),
        Listing.wordsOf(old).getBytes(UTF_8),
        new SubscribeFacts(
            facts.spares(),
            facts.spares() > 0 && existing(),
            cap(),
            facts.keywords(),
            facts.all(),
            facts.owner(),
            facts.where(),
            drop != null && dice.oneIn(3) ? tags.with(Tags.Tag.PAUSED, new byte[0]) : tags),
        Arrays.copyOfRange(old, Records.bodyFrom(old, 0), old.length));
  }

  private byte[] subscribe(Place place, int serial) {
    StringJoiner keywords = new StringJoiner("\n");
    for (int left = dice.of(1, 1, 1, 2, 2, 5); left > 0; left--) {
      keywords.add(keyword());
    }
    int k = dice.of(1, 1, 2, 3, 5, 20);
    if (hasAlerts && dice.oneIn(2)) {
      return search(place, dice.oneIn(2) ? 0 : k, keywords.toString(), serial);
    }
    return offering != Offering.PLAIN && dice.oneIn(3)
        ? filtered(place, k, keywords, serial)
        : subscribe(place, k, keywords.toString(), serial);
  }

  private byte[] filtered(Place place, int k, StringJoiner words, int serial) {
    int keywords = (int) words.toString().lines().count();
    int[] all = dice.oneIn(3) ? new int[] {dice.between(1, 2)} : new int[0];
    for (int left = Arrays.stream(all).sum() + dice.of(0, 0, 1, 2); left > 0; left--) {
      words.add(keyword());
    }
    int mostPrice = dice.oneIn(2) ? dice.below(10) : NO_PRICE;
    Where where = new Where();
    if (mostPrice != NO_PRICE) {
      where.between("price", null, new Value(Integer.toString(mostPrice)));
    }
    double cap = cap();
    var facts =
        new SubscribeFacts(spares(k), existing(), cap, keywords, all, new byte[0], where.toBytes());
    byte[] body = new WireWriter().i32(serial).i32(mostPrice).toBytes();
    return Records.subscribe(
        place.latE7(), place.lonE7(), k, words.toString().getBytes(UTF_8), facts, body);
  }

  private byte[] search(Place place, int k, String keywords, int serial) {
    int least = dice.below(10);
    int most = dice.oneIn(2) ? least + dice.below(4) : NO_PRICE;
    Where where = new Where();
    if (most != NO_PRICE) {
      where.anyOf(
          "price",
          IntStream.rangeClosed(least, most).mapToObj(price -> new Value(price + ".0")).toList());
    }
    byte[] words = dice.oneIn(2) ? ImpliedKeywords.of(where.toBytes()) : keywords.getBytes(UTF_8);
    int fields = Records.countFields(words, 0, words.length);
    if (dice.oneIn(4)) {
      words = (new String(words, UTF_8) + "\n" + keyword()).getBytes(UTF_8);
    }
    Tags tags = Tags.NONE;
    if (k == 0 || dice.oneIn(2)) {
      tags = tags.with(Tags.Tag.ALERT, (dice.oneIn(3) ? "" : "price").getBytes(UTF_8));
      tags = dice.oneIn(10) ? tags.with(Tags.Tag.PAUSED, new byte[0]) : tags;
    }
    var facts =
        new SubscribeFacts(
            k == 0 ? 0 : spares(k),
            k > 0 && existing(),
            cap(),
            fields,
            new int[0],
            new byte[0],
            where.toBytes(),
            tags);
    byte[] body = new WireWriter().i32(serial).i32(most).i32(least).toBytes();
    return Records.subscribe(place.latE7(), place.lonE7(), k, words, facts, body);
  }

  private double cap() {
    return dice.oneIn(2)
        ? Sphere.largestRankWithin(dice.of(1, 2500, 250_000, 5_000_000))
        : Double.POSITIVE_INFINITY;
  }

  /**
   * Mostly fewer than a gateway gives, so that they run out in the short life of a subscription.
   */
  private int spares(int k) {
    return offering == Offering.STORE ? dice.of(1, 1, 2, 3, SubscribeFacts.sparesFor(k)) : 0;
  }

  private boolean existing() {
    return offering == Offering.STORE && dice.oneIn(2);
  }

  /** The limit of a subscribe that has a {@code where}, as its body repeats it. */
  static int mostPriceOf(byte[] subscribe) {
    return Bytes.getInt(subscribe, Records.bodyFrom(subscribe, 0) + Integer.BYTES);
  }

  /** Its lower limit, which is 0 unless the body goes on with one. */
  static int leastPriceOf(byte[] subscribe) {
    int at = Records.bodyFrom(subscribe, 0) + 2 * Integer.BYTES;
    return at < subscribe.length ? Bytes.getInt(subscribe, at) : 0;
  }

  /** One of a crowd on one pin with one word. */
  byte[] surgeSubscribe(int serial) {
    return subscribe(hotspot, dice.between(1, 2), "lamp", serial);
  }

  private String piece() {
    return switch (dice.below(10)) {
      case 0 -> dice.any(PHRASES);
      case 1 -> dice.any(NEAR_MISSES);
      case 2 -> "the";
      default -> dice.any(WORDS);
    };
  }

  private String keyword() {
    return switch (dice.below(12)) {
      case 0 -> dice.any(RARE_KEYWORDS);
      case 1 -> filler();
      case 2, 3, 4 -> dice.any(PHRASES);
      default -> dice.any(WORDS);
    };
  }

  private String filler() {
    return "f" + dice.below(FILLERS);
  }

  int serialOf(byte[] record) {
    int body = Records.bodyFrom(record, 0);
    WireReader in = new WireReader(record, body, record.length - body);
    if (offering == Offering.STORE && RecordKind.POST.isAt(record, 0)) {
      in.u8();
      in.skip(in.varint());
      in.varint();
    }
    return in.i32();
  }

  private byte[] subscribe(Place place, int k, String keywords, int serial) {
    return subscribe(place.latE7(), place.lonE7(), k, keywords, body(serial, 0));
  }

  /** A subscribe with no filter, of the kind that the cluster takes. */
  byte[] subscribe(int latE7, int lonE7, int k, String keywords, byte[] body) {
    byte[] words = keywords.getBytes(UTF_8);
    if (offering != Offering.STORE) {
      return Records.subscribe(latE7, lonE7, k, words, body);
    }
    var facts = SubscribeFacts.plain(spares(k), existing(), (int) keywords.lines().count());
    return Records.subscribe(latE7, lonE7, k, words, facts, body);
  }

  private static byte[] body(int serial, int padding) {
    byte[] body = new byte[Integer.BYTES + padding];
    Arrays.fill(body, (byte) serial);
    Bytes.setInt(body, 0, serial);
    return body;
  }

  private Place near(Place town) {
    long grid = dice.of(0, 1, DEGREE / 100, DEGREE, DEGREE, 10 * DEGREE);
    long lat = town.latE7() + grid * dice.between(-3, 3);
    long lon = town.lonE7() + grid * dice.between(-3, 3);
    if (Math.abs(lon) > Sphere.MAX_LON_E7) {
      lon -= 2L * Sphere.MAX_LON_E7 * Long.signum(lon);
    }
    return new Place(Math.clamp(lat, -Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7), (int) lon);
  }
}

package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.Bytes;

/**
 * Records that favour trouble: few words, places on a coarse grid so that distances tie, the poles
 * and both sides of the date line. Newcomers gather at a hotspot that wanders, so groups fill and
 * empty. Each body starts with a serial number, by which the record is known in the feed.
 */
final class Traffic {
  private record Place(int latE7, int lonE7) {}

  private static final int DEGREE = 10_000_000;
  private static final List<String> WORDS =
      List.of("bike", "bike", "bike", "lamp", "lamp", "coffee", "table", "sofa", "desk", "自転車");
  private static final List<String> RARE_KEYWORDS = List.of("coffee table", "unheard", "bikes");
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
  private Place hotspot;

  Traffic(Dice dice) {
    this.dice = dice;
    hotspot = dice.any(TOWNS);
  }

  void moveHotspot() {
    hotspot = dice.any(TOWNS);
  }

  byte[] post(int serial) {
    Place place = near(dice.oneIn(2) ? hotspot : dice.any(TOWNS));
    StringBuilder words = new StringBuilder(dice.any(WORDS));
    for (int more = dice.below(4); more > 0; more--) {
      words.append(dice.oneIn(4) ? '\n' : ' ').append(dice.any(WORDS));
    }
    byte[] body = body(serial, dice.anyScale(400));
    return Records.post(place.latE7(), place.lonE7(), words.toString().getBytes(UTF_8), body);
  }

  byte[] subscribe(int serial) {
    Place place = near(dice.oneIn(5) ? dice.any(TOWNS) : hotspot);
    StringJoiner keywords = new StringJoiner("\n");
    for (int left = dice.of(1, 1, 1, 2, 2, 5); left > 0; left--) {
      keywords.add(dice.any(dice.oneIn(6) ? RARE_KEYWORDS : WORDS));
    }
    return subscribe(place, dice.of(1, 1, 2, 3, 5, 20), keywords.toString(), serial);
  }

  /** One of a crowd on one pin with one word. */
  byte[] surgeSubscribe(int serial) {
    return subscribe(hotspot, dice.between(1, 2), "lamp", serial);
  }

  static int serialOf(byte[] record) {
    return Bytes.getInt(record, Records.wordsTo(record, 0));
  }

  private static byte[] subscribe(Place place, int k, String keywords, int serial) {
    byte[] words = keywords.getBytes(UTF_8);
    return Records.subscribe(place.latE7(), place.lonE7(), k, words, body(serial, 0));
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

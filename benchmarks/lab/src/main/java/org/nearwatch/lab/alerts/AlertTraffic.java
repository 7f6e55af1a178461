package org.nearwatch.lab.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.SplittableRandom;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Tidewell;

/**
 * The workload's places and words, as searches that alert and as listings with a category and a
 * price. A third of the searches have no keyword, four in five have a {@code where}, and a tenth
 * have {@code drop}.
 */
final class AlertTraffic {
  private static final int ANY = -1;
  private static final int CATEGORIES = 1000;
  private static final int MOST_PRICE = 10_000;

  record Search(
      GeneratedSubscription pin,
      List<String> keywords,
      double meters,
      int category,
      int least,
      int most,
      boolean drop) {
    boolean matches(Item item) {
      GeneratedPost post = item.post();
      return (category == ANY || category == item.category())
          && item.price() >= least
          && item.price() <= most
          && Math.abs(pin.latE7() - post.latE7()) * Sphere.RADIANS_PER_E7 * Sphere.RADIUS_METERS
              <= meters + 1
          && Sphere.meters(Sphere.rank(pin.latE7(), pin.lonE7(), post.latE7(), post.lonE7()))
              <= meters
          && (keywords.isEmpty()
              || List.of(post.text().split(" ")).stream().anyMatch(keywords::contains));
    }
  }

  record Item(GeneratedPost post, int category, int price) {}

  final Seal seal = new Seal(new byte[32]);
  private final SplittableRandom random = new SplittableRandom(1);
  private final WriteParser parser = new WriteParser(random, () -> seal, () -> Keeping.STORE);
  private final Tidewell tidewell;
  private final double meters;

  /** The radii are from a half to twice so many meters. */
  AlertTraffic(Tidewell tidewell, double meters) {
    this.tidewell = tidewell;
    this.meters = meters;
  }

  Search search(long number) {
    GeneratedSubscription pin = tidewell.subscription(number);
    int kind = random.nextInt(15);
    int least = kind < 12 ? random.nextInt(MOST_PRICE) : 0;
    return new Search(
        pin,
        kind < 5 ? List.of() : pin.keywords(),
        Math.rint(meters * Math.pow(2, random.nextDouble(-1, 1))),
        kind < 8 ? category() : ANY,
        least,
        kind < 12 ? least + MOST_PRICE / 3 : Integer.MAX_VALUE,
        random.nextInt(10) == 0);
  }

  Item item(long number) {
    return new Item(tidewell.post(number, 0), category(), random.nextInt(MOST_PRICE));
  }

  Item repriced(Item item) {
    return new Item(item.post(), item.category(), random.nextInt(MOST_PRICE));
  }

  /** Category i has about the weight 1 / (i + 10). */
  private int category() {
    return (int) (10 * Math.pow(1 + CATEGORIES / 10.0, random.nextDouble())) - 10;
  }

  byte[] record(Search search) {
    var json =
        new StringBuilder(
            "\"within_m\":" + search.meters + ",\"owner\":\"u" + search.pin.number() + "\"");
    json.append(search.drop ? ",\"alert\":{\"drop\":\"price\"}" : ",\"alert\":{}");
    if (!search.keywords.isEmpty()) {
      json.append(search.keywords.stream().collect(joining("\",\"", ",\"keywords\":[\"", "\"]")));
    }
    if (search.most < Integer.MAX_VALUE) {
      String category = search.category == ANY ? "null" : "\"c" + search.category + "\"";
      json.append(
          ",\"where\":{\"category\":%s,\"price\":{\"min\":%d,\"max\":%d}}"
              .formatted(category, search.least, search.most));
    }
    return parse(Op.SUBSCRIBE, search.pin.latE7(), search.pin.lonE7(), json.toString());
  }

  byte[] record(Item item) {
    GeneratedPost post = item.post;
    return parse(
        Op.POST,
        post.latE7(),
        post.lonE7(),
        "\"id\":\"p%d\",\"text\":\"%s\",\"attributes\":{\"category\":\"c%d\",\"price\":%d}"
            .formatted(post.number(), post.text(), item.category, item.price));
  }

  private byte[] parse(Op op, int latE7, int lonE7, String fields) {
    byte[] json =
        ("{\"lat\":" + latE7 + "e-7,\"lon\":" + lonE7 + "e-7," + fields + "}").getBytes(UTF_8);
    return parser.parse(op, json, 0, json.length).write().record();
  }
}

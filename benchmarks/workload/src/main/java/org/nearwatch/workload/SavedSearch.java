package org.nearwatch.workload;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;

/**
 * One version of a search that alerts. A number is {@link #ANY} if it is not asked.
 *
 * @param words a post must have one of them, if there are any
 * @param area the corners of a polygon, or none
 */
public record SavedSearch(
    long number,
    Location pin,
    int[] words,
    int withinMeters,
    List<Location> area,
    int category,
    int leastPrice,
    int mostPrice,
    boolean drop,
    int k) {
  public static final int ANY = -1;

  /** Tells whether an offer has the words and attributes that it asks for, wherever it is. */
  public boolean accepts(Offer offer) {
    int price = offer.attributes().price();
    if ((category != ANY && category != offer.category())
        || (mostPrice != ANY && (price < leastPrice || price > mostPrice))) {
      return false;
    }
    for (int word : words) {
      for (int posted : offer.post().words()) {
        if (word == posted) {
          return true;
        }
      }
    }
    return words.length == 0;
  }

  /** Returns its fields as JSON, without braces. Its {@code data} has its number as {@code row}. */
  public String fields() {
    var json = new StringBuilder(pin.fields());
    json.append(",\"owner\":\"").append(owner()).append("\",\"data\":{\"row\":").append(number);
    json.append(drop ? "},\"alert\":{\"drop\":\"price\"}" : "},\"alert\":{}");
    if (words.length > 0) {
      String each = Arrays.stream(words).mapToObj(Spelling::of).collect(joining("\",\""));
      json.append(",\"keywords\":[\"").append(each).append("\"]");
    }
    if (mostPrice != ANY) {
      json.append(",\"where\":{")
          .append(category == ANY ? "" : "\"category\":\"c" + category + "\",");
      json.append("\"price\":{\"min\":").append(leastPrice);
      json.append(",\"max\":").append(mostPrice).append("}}");
    }
    if (!area.isEmpty()) {
      String ring = area.stream().map(Location::pair).collect(joining(","));
      json.append(",\"area\":{\"type\":\"Polygon\",\"coordinates\":[[").append(ring).append("]]}");
    }
    json.append(withinMeters == ANY ? "" : ",\"within_m\":" + withinMeters);
    return json.append(k == ANY ? "" : ",\"k\":" + k).toString();
  }

  public String owner() {
    return "u" + number / 3;
  }
}

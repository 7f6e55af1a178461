package org.nearwatch.workload;

/**
 * One version of a listing in an {@link AlertLoad}.
 *
 * @param number that of its put. The post has the number of the listing
 */
public record Offer(long number, GeneratedPost post, int category, Attributes attributes) {
  /** Returns its fields as JSON, without an id or braces. */
  public String fields() {
    String others = BatchLines.jsonOf(attributes).substring(1);
    return new Location(post.latE7(), post.lonE7()).fields()
        + (",\"text\":\"" + post.text() + "\",\"data\":" + BatchLines.dataOf(number))
        + (",\"attributes\":{\"category\":\"c" + category + "\"," + others);
  }
}

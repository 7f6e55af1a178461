package org.nearwatch.workload;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;

/**
 * A growing buffer of NDJSON lines as {@code POST /v1/batch} takes them.
 *
 * <p>Post {@code n} has the id {@code <prefix>p<n>}, and subscription {@code n} the key {@code
 * <prefix>s<n>}, so that a retry is safe. An edit or a withdrawal has its listing's id, and a key
 * of its own. Only the newlines of a text need escaping, which is why no JSON library stands in
 * this hot path.
 */
public final class BatchLines {
  /** The longest line, but for a post's text. */
  private static final int LONGEST_LINE = 1024;

  private final String prefix;
  private byte[] bytes;
  private int size;

  /** The last expiry's whole second, and its spelling, which most posts of a batch share. */
  private long spelledSecond = -1;

  private String secondSpelling = "";

  /**
   * Makes an empty buffer for about {@code lines} lines, whose ids and keys start with a prefix.
   */
  public BatchLines(String prefix, int lines) {
    if (prefix.length() > 64 || !isPlain(prefix)) {
      throw new IllegalArgumentException(
          "an id prefix must be at most 64 letters, digits, '-' or '_', got " + prefix);
    }
    this.prefix = prefix;
    bytes = new byte[LONGEST_LINE + lines * 210];
  }

  /** Adds a post, with its words as {@code text} and some {@code data}. */
  public BatchLines post(GeneratedPost post) {
    return begin("post").content(post, post.number()).ascii("}\n");
  }

  /**
   * Adds a post or an edit with all that the workload gives it.
   *
   * @param expiresAt in milliseconds since 1970, or {@link Lives#NEVER}
   */
  public BatchLines post(Tidewell tidewell, long number, long expiresAt) {
    GeneratedPost post = tidewell.post(number);
    if (tidewell.lives().isEdit(number)) {
      begin("put").name("key", "e", number);
    } else {
      begin("post");
    }
    content(post, tidewell.lives().versionOf(number));
    Attributes attributes = tidewell.attributes(number);
    if (attributes != null) {
      ascii(",\"attributes\":").attributes(attributes);
    }
    return (expiresAt == Lives.NEVER ? this : expiry(expiresAt)).ascii("}\n");
  }

  private BatchLines content(GeneratedPost post, long version) {
    name("id", "p", post.number()).location(post.latE7(), post.lonE7()).text(post);
    return ascii(",\"data\":").data(version);
  }

  /** Adds a withdrawal. */
  public BatchLines withdraw(Lives lives, long number) {
    begin("withdraw").name("id", "p", lives.withdrawnBy(number));
    return name("key", "w", number).ascii("}\n");
  }

  /** Adds a subscribe. */
  public BatchLines subscribe(GeneratedSubscription subscription) {
    return subscribe("key", subscription);
  }

  private BatchLines subscribe(String nameField, GeneratedSubscription subscription) {
    begin("subscribe").name(nameField, "s", subscription.number());
    location(subscription.latE7(), subscription.lonE7()).ascii(",\"keywords\":[");
    int[][] phrases = subscription.phrases();
    for (int i = 0; i < phrases.length; i++) {
      ascii(i == 0 ? "\"" : ",\"").words(phrases[i], " ").ascii("\"");
    }
    return ascii("],\"k\":").digits(subscription.k(), 1).filter(subscription.filter()).ascii("}\n");
  }

  private BatchLines filter(Filter filter) {
    if (filter.hasWhere()) {
      ascii(",\"where\":{");
      if (filter.maxPrice() != Filter.ANY) {
        ascii("\"price\":{\"max\":").digits(filter.maxPrice(), 1).ascii("},");
      }
      if (filter.worstCondition() != Filter.ANY) {
        ascii("\"condition\":[\"");
        ascii(String.join("\",\"", Attributes.CONDITIONS.subList(0, filter.worstCondition() + 1)));
        ascii("\"],");
      }
      if (filter.brand() != Filter.ANY) {
        ascii("\"brand\":\"b").digits(filter.brand(), 1).ascii("\",");
      }
      bytes[size - 1] = '}'; // In place of the last comma.
    }
    if (filter.withinMeters() != Filter.ANY) {
      ascii(",\"within_m\":").digits(filter.withinMeters(), 1);
    }
    return ascii(filter.existing() ? ",\"existing\":true" : "");
  }

  private BatchLines attributes(Attributes attributes) {
    ascii("{\"price\":").digits(attributes.price(), 1);
    ascii(",\"condition\":\"").ascii(Attributes.CONDITIONS.get(attributes.condition()));
    return ascii("\",\"brand\":\"b").digits(attributes.brand(), 1).ascii("\"}");
  }

  private BatchLines expiry(long epochMillis) {
    if (epochMillis / 1000 != spelledSecond) {
      spelledSecond = epochMillis / 1000;
      secondSpelling = Instant.ofEpochSecond(spelledSecond).toString().replace('Z', '.');
    }
    return ascii(",\"expires_at\":\"")
        .ascii(secondSpelling)
        .digits(epochMillis % 1000, 3)
        .ascii("Z\"");
  }

  /** Adds an unsubscribe of an id that the server issued. */
  public BatchLines unsubscribe(String id) {
    return begin("unsubscribe").ascii(",\"id\":\"").ascii(id).ascii("\"}\n");
  }

  BatchLines postWithKeywords(GeneratedPost post) {
    begin("post").name("id", "p", post.number());
    location(post.latE7(), post.lonE7());
    return (post.isPlain() ? keywords(post.words()) : text(post)).ascii("}\n");
  }

  BatchLines subscribeAsRef(GeneratedSubscription subscription) {
    return subscribe("ref", subscription);
  }

  BatchLines unsubscribeRef(long number) {
    return begin("unsubscribe").name("ref", "s", number).ascii("}\n");
  }

  BatchLines mark(String name) {
    return begin("mark").ascii(",\"name\":\"").ascii(name).ascii("\"}\n");
  }

  /** Returns the {@code data} of a post, as JSON. */
  public static String dataOf(long number) {
    return new BatchLines("", 0).data(number).toString();
  }

  /** Returns attributes as JSON. */
  public static String jsonOf(Attributes attributes) {
    return new BatchLines("", 0).attributes(attributes).toString();
  }

  /** Returns the buffer itself, of which the first {@link #size} bytes are filled. */
  public byte[] array() {
    return bytes;
  }

  /** Returns the number of bytes written. */
  public int size() {
    return size;
  }

  /** Empties the buffer. */
  public void clear() {
    size = 0;
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, StandardCharsets.UTF_8);
  }

  private static boolean isPlain(String text) {
    return text.chars()
        .allMatch(c -> c < 128 && (Character.isLetterOrDigit(c) || c == '-' || c == '_'));
  }

  private BatchLines begin(String op) {
    reserve(LONGEST_LINE);
    return ascii("{\"op\":\"").ascii(op).ascii("\"");
  }

  private void reserve(int room) {
    if (bytes.length - size < room) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + room));
    }
  }

  private BatchLines text(GeneratedPost post) {
    reserve(LONGEST_LINE + post.words().length * Typesetter.MAX_BYTES);
    ascii(",\"text\":\"");
    size = Typesetter.write(post, true, bytes, size);
    return ascii("\"");
  }

  private BatchLines name(String field, String letter, long number) {
    ascii(",\"").ascii(field).ascii("\":\"").ascii(prefix).ascii(letter);
    return digits(number, 1).ascii("\"");
  }

  private BatchLines data(long number) {
    var dice = new Dice(0, Dice.Purpose.DATA, number);
    ascii("{\"price\":").digits(dice.between(1, Attributes.MAX_PRICE), 1);
    ascii(",\"seller\":\"u").digits(dice.below(40_000_000), 8);
    return ascii("\",\"photo\":\"/i/").digits(dice.bits() >>> 12, 16).ascii(".jpg\"}");
  }

  private BatchLines location(int latE7, int lonE7) {
    return ascii(",\"lat\":").degrees(latE7).ascii(",\"lon\":").degrees(lonE7);
  }

  private BatchLines degrees(int e7) {
    int magnitude = Math.abs(e7);
    ascii(e7 < 0 ? "-" : "").digits(magnitude / 10_000_000, 1);
    return ascii(".").digits(magnitude % 10_000_000, 7);
  }

  private BatchLines keywords(int[] words) {
    return ascii(",\"keywords\":[\"").words(words, "\",\"").ascii("\"]");
  }

  private BatchLines words(int[] words, String separator) {
    for (int i = 0; i < words.length; i++) {
      ascii(i == 0 ? "" : separator);
      size = Spelling.write(words[i], bytes, size);
    }
    return this;
  }

  private BatchLines digits(long value, int atLeast) {
    int length = 1;
    for (long rest = value / 10; rest > 0; rest /= 10) {
      length++;
    }
    int start = size;
    size += Math.max(length, atLeast);
    long rest = value;
    for (int i = size - 1; i >= start; i--, rest /= 10) {
      bytes[i] = (byte) ('0' + rest % 10);
    }
    return this;
  }

  private BatchLines ascii(String text) {
    for (int i = 0; i < text.length(); i++) {
      bytes[size++] = (byte) text.charAt(i);
    }
    return this;
  }
}

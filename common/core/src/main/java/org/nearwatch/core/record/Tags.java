package org.nearwatch.core.record;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The optional fields of a subscribe, from {@link Records#SEARCH_LEVEL}. Immutable.
 *
 * <pre>
 *   count  each, by rising number:  number:1  length  bytes
 * </pre>
 *
 * <p>A field changes what a search means, so a reader refuses a number that it does not know. It
 * never passes over one.
 */
public final class Tags {
  /** A tag's number is its ordinal plus one, so add new ones at the end. */
  public enum Tag {
    /** It alerts. The bytes name the attribute whose drop alerts too, escaped as for JSON. */
    ALERT,
    /** Its alerts are off. There are no bytes. */
    PAUSED,
    /** The caller's own JSON. */
    DATA,
    /** The time of day from which it may be ended, in milliseconds: eight bytes. */
    EXPIRY
  }

  public static final Tags NONE = new Tags(new EnumMap<>(Tag.class));

  private static final Tag[] KNOWN = Tag.values();

  private final Map<Tag, byte[]> fields;

  private Tags(EnumMap<Tag, byte[]> fields) {
    this.fields = Collections.unmodifiableMap(fields);
  }

  /** These fields, and one more or in place of its own. The array is kept. */
  public Tags with(Tag tag, byte[] bytes) {
    var more = new EnumMap<Tag, byte[]>(Tag.class);
    more.putAll(fields);
    more.put(tag, bytes);
    return new Tags(more);
  }

  public Tags expiring(long millis) {
    return with(Tag.EXPIRY, new WireWriter().i64(millis).toBytes());
  }

  public boolean isEmpty() {
    return fields.isEmpty();
  }

  public boolean has(Tag tag) {
    return fields.containsKey(tag);
  }

  public byte @Nullable [] get(Tag tag) {
    return fields.get(tag);
  }

  void write(WireWriter out) {
    out.list(
        fields.entrySet(), (each, _) -> out.u8(each.getKey().ordinal() + 1).bytes(each.getValue()));
  }

  static Tags read(WireReader in) {
    var fields = new EnumMap<Tag, byte[]>(Tag.class);
    int last = 0;
    for (int left = in.count(2); left > 0; left--) {
      int number = in.u8();
      if (number <= last || number > KNOWN.length) {
        throw new MalformedException("the tag " + number + " is unknown, or out of order");
      }
      fields.put(KNOWN[number - 1], in.bytes());
      last = number;
    }
    if (fields.containsKey(Tag.EXPIRY) && fields.get(Tag.EXPIRY).length != Long.BYTES) {
      throw new MalformedException("an expiry has another length than a time's");
    }
    return new Tags(fields);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tags tags
        && Arrays.stream(KNOWN).allMatch(tag -> Arrays.equals(get(tag), tags.get(tag)));
  }

  @Override
  public int hashCode() {
    return fields.keySet().stream().mapToInt(Tag::ordinal).map(bit -> 1 << bit).sum();
  }
}

package org.nearwatch.changes.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The whole results that pages left out, for a match that was overdue or whose body the store did
 * not give. No engine knows of that, so the next question names them.
 *
 * @param hashes of their subscriptions, in order; empty if they are too many
 * @param areTooMany any result may be one, so the next question asks for all that is owed again
 */
public record Withheld(List<Long> hashes, boolean areTooMany) {
  public static final Withheld NONE = new Withheld(List.of(), false);

  private static final Withheld TOO_MANY = new Withheld(List.of(), true);

  /** For one stream and group. A question that names them all has 5 KiB. */
  private static final int MOST = 1024;

  public static Withheld of(Stream<Long> hashes) {
    List<Long> sorted = hashes.distinct().sorted().toList();
    return sorted.size() > MOST ? TOO_MANY : new Withheld(sorted, false);
  }

  public boolean areAny() {
    return areTooMany || !hashes.isEmpty();
  }

  Withheld and(Withheld other) {
    if (areTooMany || !other.areAny()) {
      return this;
    }
    return other.areTooMany ? other : of(Stream.concat(hashes.stream(), other.hashes.stream()));
  }

  void write(WireWriter out) {
    out.bool(areTooMany).list(hashes, (hash, to) -> to.varint(hash));
  }

  static Withheld read(WireReader in) {
    boolean areTooMany = in.bool();
    List<Long> hashes = in.list(WireReader::varlong);
    if (hashes.stream().anyMatch(hash -> hash < 0 || hash >= Part.HASHES)) {
      throw new MalformedException("a withheld result has no hash");
    }
    return areTooMany ? TOO_MANY : of(hashes.stream());
  }
}

package org.nearwatch.core.wire;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * The name and version that open a file or a link. One that has changed since the first {@link
 * FormatLevel level} is declared with {@link #raisedAt}. Its writers then choose a version with
 * {@link #at}, and its links take the newest version that both ends have.
 *
 * @param version the newest
 * @param raises the level that brought each version after that of the first level
 */
public record Format(String name, int version, List<Integer> raises) {
  /** Well-formed bytes of a version that this release cannot read. Never treat it as damage. */
  public static final class UnknownVersionException extends RuntimeException {
    UnknownVersionException(String message) {
      super(message);
    }
  }

  /** A format that has this version at every level. */
  public Format(String name, int version) {
    this(name, version, List.of());
  }

  /** This format with one more version, which is written from that level on. */
  public Format raisedAt(int level) {
    return new Format(name, version + 1, Stream.concat(raises.stream(), Stream.of(level)).toList());
  }

  /** Just the version that is written at a level. */
  public Format at(int level) {
    return only(version - (int) raises.stream().filter(raise -> raise > level).count());
  }

  /** Just one of its versions. */
  public Format only(int one) {
    return new Format(name, one);
  }

  /** The oldest version in which a link is served. */
  public int oldest() {
    return version - raises.size();
  }

  /** The newest version that this has in common with another release's range. */
  public OptionalInt agree(int theirOldest, int theirNewest) {
    int common = Math.min(version, theirNewest);
    return common < Math.max(oldest(), theirOldest) ? OptionalInt.empty() : OptionalInt.of(common);
  }

  public WireWriter write(WireWriter out) {
    if (!raises.isEmpty()) {
      throw new IllegalStateException(name + " must be written at the cluster's format level");
    }
    return out.string(name).varint(version);
  }

  /**
   * Reads the header. Verify a file's checksum first, so that damage is not taken for a version.
   *
   * @throws MalformedException if the bytes are something else
   * @throws UnknownVersionException if they are of another version
   */
  public void expect(WireReader in) {
    var _ = expectSince(version, in);
  }

  /** Like {@link #expect}, but takes any version from {@code oldest} on, and says which it is. */
  public int expectSince(int oldest, WireReader in) {
    if (!in.string().equals(name)) {
      throw new MalformedException("not a " + name);
    }
    int found = in.varint();
    if (found < oldest || found > version) {
      throw refusal(found);
    }
    return found;
  }

  /** What to throw on meeting another version. */
  public UnknownVersionException refusal(int found) {
    return new UnknownVersionException(unknownVersion(found));
  }

  /** The words in which another version is refused. */
  public String unknownVersion(int found) {
    String known = raises.isEmpty() ? "version " : "versions " + oldest() + " to ";
    return "%s version %d is unknown: this release reads %s%d"
        .formatted(name, found, known, version);
  }
}

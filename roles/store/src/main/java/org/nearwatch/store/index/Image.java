package org.nearwatch.store.index;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.ExpiredSearch;

/**
 * Contents as a checkpoint has them.
 *
 * @param superseded the live posts whose id a later post has taken
 * @param parts the segments, oldest first
 * @param digest see {@link Contents#digest}. It comes last, where 0.4.0 neither reads nor writes
 *     it, and is 0 if it has to be worked out
 * @param blanks an image that has some is never sent, so only a checkpoint's file has them, after
 *     the grafts
 * @param formerSearches they follow the blanks, wherever all of a checkpoint is written
 * @param expired they follow the former searches, which are kept from the first expiry on
 */
public record Image(
    long posts,
    long subscribes,
    long[] superseded,
    List<Part> parts,
    long digest,
    Blanks blanks,
    FormerSearches.Saved formerSearches,
    List<ExpiredSearch> expired) {
  public static final Image EMPTY = new Image(0, 0, new long[0], List.of(), 0);

  public Image(long posts, long subscribes, long[] superseded, List<Part> parts, long digest) {
    this(
        posts,
        subscribes,
        superseded,
        parts,
        digest,
        Blanks.NONE,
        FormerSearches.Saved.NONE,
        List.of());
  }

  /**
   * A segment, and the states of its docs at two bits each.
   *
   * @param renewed see {@link States#renewed}. Those of all parts follow the digest
   * @param grafts those of all parts come after that, if any has some
   */
  public record Part(SegmentFile file, byte[] packedStates, BitSet renewed, Grafts grafts) {
    Part(IndexSegment segment, States states) {
      this(segment.file, states.packed(), states.renewed, segment.grafts);
    }

    Part named(String name) {
      return new Part(file.named(name), packedStates, renewed, grafts);
    }

    Part with(Grafts others) {
      return new Part(file, packedStates, renewed, others);
    }
  }

  public List<SegmentFile> files() {
    return parts.stream().map(Part::file).toList();
  }

  /** The same in files of other names. */
  public Image renamed(Supplier<String> names) {
    return withEach(part -> part.named(names.get()));
  }

  private Image withEach(UnaryOperator<Part> change) {
    return new Image(
        posts,
        subscribes,
        superseded,
        parts.stream().map(change).toList(),
        digest,
        blanks,
        formerSearches,
        expired);
  }

  public Image with(Blanks others) {
    return new Image(posts, subscribes, superseded, parts, digest, others, formerSearches, expired);
  }

  public Image with(FormerSearches.Saved others) {
    return new Image(posts, subscribes, superseded, parts, digest, blanks, others, expired);
  }

  private Image withExpired(List<ExpiredSearch> others) {
    return new Image(posts, subscribes, superseded, parts, digest, blanks, formerSearches, others);
  }

  /** Writes what may follow it, where nothing else does. */
  public void writeRest(WireWriter out) {
    if (hasRest()) {
      blanks.write(out);
    }
    if (formerSearches.isAny()) {
      formerSearches.write(out);
      out.list(expired, ExpiredSearch::write);
    }
  }

  private boolean hasRest() {
    return blanks.areAny() || formerSearches.isAny();
  }

  public Image withRest(WireReader in) {
    Image image = in.hasMore() ? with(Blanks.read(in)) : this;
    return in.hasMore()
        ? image.with(FormerSearches.Saved.read(in)).withExpired(in.list(ExpiredSearch::read))
        : image;
  }

  public void write(WireWriter out) {
    out.varint(posts).varint(subscribes).longs(superseded, superseded.length).varint(parts.size());
    for (Part part : parts) {
      out.string(part.file.name()).i64(part.file.salt()).varint(part.file.length());
      out.bytes(part.packedStates);
    }
    out.i64(digest);
    for (Part part : parts) {
      long[] renewed = part.renewed.toLongArray();
      out.longs(renewed, renewed.length);
    }
    if (hasRest() || parts.stream().anyMatch(part -> part.grafts.size() > 0)) {
      parts.forEach(part -> part.grafts.write(out));
    }
  }

  public static Image read(WireReader in) {
    Image image =
        new Image(
            in.varlong(),
            in.varlong(),
            in.longs(),
            in.list(
                _ ->
                    new Part(
                        new SegmentFile(in.string(), in.i64(), in.varlong()),
                        in.bytes(),
                        new BitSet(),
                        Grafts.NONE)),
            in.hasMore() ? in.i64() : 0);
    if (in.hasMore()) {
      image.parts.forEach(part -> part.renewed.or(BitSet.valueOf(in.longs())));
    }
    return in.hasMore() ? image.withEach(part -> part.with(Grafts.read(in))) : image;
  }
}

package org.nearwatch.feed;

import java.util.OptionalLong;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A write that ends a source's earlier writers. The log stores it as a note, whose position is the
 * source's <em>epoch</em>, and from then on refuses whatever has a {@link WriteFence} below that.
 *
 * <pre>
 *   kind  source:16  whether it has a position:1  [since]  age  began by
 * </pre>
 *
 * @param since the position of the claim's own fence, if it has one
 * @param ageMillis the claimant's job began at least so long ago
 * @param beganByMillis a time of day by which it had begun, or 0 if it names none
 */
public record SourceClaim(SourceId source, OptionalLong since, long ageMillis, long beganByMillis) {
  /** About 31 years. It is also the age of a source that nobody has claimed. */
  public static final long MOST_AGE_MILLIS = 1_000_000_000_000L;

  public SourceClaim(SourceId source, OptionalLong since) {
    this(source, since, 0);
  }

  public SourceClaim(SourceId source, OptionalLong since, long ageMillis) {
    this(source, since, ageMillis, 0);
  }

  /** A claim that is always refused, and so only learns the epoch. */
  public static SourceClaim lookAt(SourceId source) {
    return new SourceClaim(source, OptionalLong.of(Edit.UNREAD));
  }

  public byte[] toRecord() {
    WireWriter out =
        source.write(new WireWriter().u8(RecordKind.CLAIM.code())).bool(since.isPresent());
    since.ifPresent(out::varint);
    return out.varint(ageMillis).varint(beganByMillis).toBytes();
  }

  /** Throws {@link MalformedException} unless the bytes are a claim. */
  public static SourceClaim read(byte[] data, int at, int length) {
    WireReader in = new WireReader(data, at + 1, length - 1);
    var claim =
        new SourceClaim(
            SourceId.read(in),
            in.bool() ? OptionalLong.of(in.varlong()) : OptionalLong.empty(),
            in.varlong(),
            in.varlong());
    if (in.hasMore()) {
      throw new MalformedException("a claim goes on past its end");
    }
    return claim;
  }
}

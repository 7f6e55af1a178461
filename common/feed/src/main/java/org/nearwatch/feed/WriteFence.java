package org.nearwatch.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A condition on a write: that its source has had no {@link SourceClaim} after a position. */
public record WriteFence(SourceId source, long position) {
  /** The writes of a request from {@code from} up to {@code to}, which have one fence. */
  public record Span(int from, int to, WriteFence fence) {
    static List<Span> allOf(List<Write> writes) {
      List<Span> spans = new ArrayList<>();
      for (int from = 0, to = 0; from < writes.size(); from = to) {
        WriteFence fence = writes.get(from).fence();
        while (to < writes.size() && Objects.equals(fence, writes.get(to).fence())) {
          to++;
        }
        if (fence != null) {
          spans.add(new Span(from, to, fence));
        }
      }
      return spans;
    }

    public static Span read(WireReader in) {
      return new Span(in.varint(), in.varint(), new WriteFence(SourceId.read(in), in.varlong()));
    }

    public void write(WireWriter out) {
      fence.source.write(out.varint(from).varint(to)).varint(fence.position);
    }
  }
}

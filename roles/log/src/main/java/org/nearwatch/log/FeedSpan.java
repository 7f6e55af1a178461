package org.nearwatch.log;

import java.io.IOException;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.plan.Losses.Gap;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;

/**
 * Which positions a feed has given out, whether or not it has trimmed them since.
 *
 * @param applied the last entry that went into it
 * @param gaps what it has leapt over, oldest first
 */
public record FeedSpan(LogPoint applied, Runs runs, List<Gap> gaps, long end) {
  public static final FeedSpan NONE = new FeedSpan(LogPoint.NONE, Runs.NONE, List.of(), 0);

  /** That of the checkpoint on a node's disk, if it can be read. Blocks. */
  public static FeedSpan checkpointed(Disk disk) {
    FeedState state = LogCheckpoint.ownState(disk);
    return state == null ? NONE : state.span();
  }

  /** That of a feed which the node has given up, and not yet replaced. Blocks. */
  public static FeedSpan givenUp(Disk disk) throws IOException {
    return FormerSegments.oldSpan(disk);
  }

  /** Makes that feed a stopped node's own again. Blocks. */
  public static void takeBack(Disk disk) throws IOException {
    FormerSegments.takeBack(disk);
  }

  /** The position at which either feed ends, or leaps or begins a run as the other does not. */
  public long sharedWith(FeedSpan other) {
    int common = 0;
    while (common < Math.min(gaps.size(), other.gaps.size())
        && gaps.get(common).equals(other.gaps.get(common))) {
      common++;
    }
    long byGaps = Math.min(endAfterGaps(common), other.endAfterGaps(common));
    return Math.min(byGaps, runs.sharedWith(other.runs));
  }

  private long endAfterGaps(int count) {
    return count < gaps.size() ? gaps.get(count).after() : end;
  }

  public void write(WireWriter out) {
    applied.write(out);
    runs.write(out);
    out.list(gaps, Gap::write).varint(end);
  }

  public static FeedSpan read(WireReader in) {
    return new FeedSpan(LogPoint.read(in), Runs.read(in), in.list(Gap::read), in.varlong());
  }
}

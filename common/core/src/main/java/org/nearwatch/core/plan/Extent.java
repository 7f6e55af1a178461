package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A box round some keys of one lane. */
public record Extent(int lane, Range latE7, Range lonE7, Range positions) {
  private static final Range ANY_INT = new Range(Integer.MIN_VALUE, Integer.MAX_VALUE);

  /** Both ends belong to it. */
  public record Range(long least, long most) {
    public boolean has(long value) {
      return value >= least && value <= most;
    }

    private Range side(long from, boolean high) {
      return high
          ? new Range(Math.max(least, from), most)
          : new Range(least, Math.min(most, from - 1));
    }

    private Range around(Range other) {
      return new Range(Math.min(least, other.least), Math.max(most, other.most));
    }

    private static Range read(WireReader in) {
      return new Range(in.i64(), in.i64());
    }
  }

  /**
   * At most one for each lane, which together have all of a group's keys through a position. Where
   * a split goes by keyword or by hash, they have other groups' keys too.
   */
  public static List<Extent> of(Plan plan, Group group, long through) {
    List<Branch> lanes = plan.wholeLanes();
    List<Extent> extents = new ArrayList<>();
    for (int lane = 0; lane < lanes.size(); lane++) {
      Extent all = new Extent(lane, ANY_INT, ANY_INT, new Range(0, through));
      Extent found = all.narrowedTo(group.id(), lanes.get(lane));
      if (found != null) {
        extents.add(found);
      }
    }
    return extents;
  }

  private @Nullable Extent narrowedTo(int group, Branch branch) {
    if (!(branch instanceof Branch.Fork(Split split, Branch low, Branch high))) {
      return branch.equals(new Branch.Leaf(group)) ? this : null;
    }
    if (split instanceof Split.Lane(int from)) {
      return narrowedTo(group, lane >= from ? high : low);
    }
    Extent below = side(split, /* high= */ false).narrowedTo(group, low);
    Extent above = side(split, /* high= */ true).narrowedTo(group, high);
    if (below == null || above == null) {
      return below == null ? above : below;
    }
    return new Extent(
        lane,
        below.latE7.around(above.latE7),
        below.lonE7.around(above.lonE7),
        below.positions.around(above.positions));
  }

  private Extent side(Split split, boolean high) {
    return switch (split) {
      case Split.Latitude(int from) -> new Extent(lane, latE7.side(from, high), lonE7, positions);
      case Split.Longitude(int from) -> new Extent(lane, latE7, lonE7.side(from, high), positions);
      case Split.Since(long from) -> new Extent(lane, latE7, lonE7, positions.side(from, high));
      default -> this;
    };
  }

  public void write(WireWriter out) {
    out.u16(lane);
    List.of(latE7, lonE7, positions).forEach(range -> out.i64(range.least).i64(range.most));
  }

  public static Extent read(WireReader in) {
    return new Extent(in.u16(), Range.read(in), Range.read(in), Range.read(in));
  }
}

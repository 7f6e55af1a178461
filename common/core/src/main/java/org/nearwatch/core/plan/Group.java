package org.nearwatch.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A leaf of the plan: the unit of matching, copying and moving.
 *
 * @param id from 1, and never used again
 * @param bornAt the position of the plan record that made it
 * @param parents the one group that was split or pruned, or the two that were merged; none if it
 *     began empty, or took the place of a lost one
 * @param rebuilt whether a {@link Step.Rebuild} made it
 */
public record Group(
    int id, long bornAt, List<Integer> parents, List<Holder> holders, boolean rebuilt) {
  public Group(int id, long bornAt, List<Integer> parents, List<Holder> holders) {
    this(id, bornAt, parents, holders, false);
  }

  /** A matcher that is to have a copy, and the position of the plan record that said so. */
  public record Holder(String matcher, long since) {}

  public @Nullable Holder holder(String matcher) {
    return holders.stream().filter(each -> each.matcher().equals(matcher)).findAny().orElse(null);
  }

  public List<String> matchers() {
    return holders.stream().map(Holder::matcher).toList();
  }

  Group withHolders(List<Holder> changed) {
    return new Group(id, bornAt, parents, List.copyOf(changed), rebuilt);
  }

  Group asRebuilt() {
    return new Group(id, bornAt, parents, holders, true);
  }

  void write(WireWriter out) {
    out.varint(id).varint(bornAt).list(parents, (parent, to) -> to.varint(parent));
    out.list(holders, (holder, to) -> to.string(holder.matcher()).varint(holder.since()));
  }

  static Group read(WireReader in) {
    return new Group(
        in.varint(),
        in.varlong(),
        in.list(WireReader::varint),
        in.list(from -> new Holder(from.string(), from.varlong())));
  }
}

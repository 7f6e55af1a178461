package org.nearwatch.core.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What a node says of itself.
 *
 * @param version the release that it runs; empty if that is not known
 * @param newestLevel the highest {@link FormatLevel} that this release knows
 * @param ready it is caught up and can do its job
 * @param leader it leads the log, or is the acting planner
 * @param position how far it has followed the feed
 * @param durablePosition a matcher needs no feed at or before this position to restart any state
 *     that it has; the greatest long if it has none
 * @param liveGroups the groups of which a matcher has a caught-up copy
 * @param liveBytes the part of its heap that each of those needs, rounded up to KiB when sent
 * @param liveDiskBytes the same for its disk
 * @param comingGroups the groups of which a matcher has state that is not live, but may become so
 * @param comingPositions where each of those stands; the greatest long if that is not known
 * @param damagedGroups those of its live groups that name a body which it can get from nowhere
 * @param missingBodies the first of those that it lacks, once every other matcher has said that it
 *     lacks them too
 * @param remnants what a matcher has of groups that it cannot bring back whole
 * @param shards the copies that a store node has, or is to have
 * @param unanswered the addresses that it has been calling in vain for some seconds
 * @param troubles what it knows to be wrong with itself; any makes the cluster unhealthy
 * @param bills the last two of a router, a matcher or a store node, the newer last, after any
 *     {@link #arrears}
 * @param writer the one caller who has lately written through a gateway, {@link #NO_WRITER} or
 *     {@link #SEVERAL_WRITERS}
 * @param figures numbers for operators; the names of running totals end in {@code _total}
 */
public record NodeStatus(
    NodeSpec node,
    String version,
    int newestLevel,
    boolean ready,
    boolean leader,
    long position,
    long durablePosition,
    int[] liveGroups,
    int[] liveBytes,
    int[] liveDiskBytes,
    int[] comingGroups,
    long[] comingPositions,
    int[] damagedGroups,
    List<Long> missingBodies,
    List<Remnant> remnants,
    List<ShardState> shards,
    List<Address> unanswered,
    List<Trouble> troubles,
    List<Bill> bills,
    long writer,
    Figures figures) {

  public static final long NO_WRITER = 0;
  public static final long SEVERAL_WRITERS = Long.MAX_VALUE;

  private static final int KIB = 1024;

  /** Whether it could do another's work. One that only refuses subscribes still does the rest. */
  public boolean canStandIn() {
    return ready && troubles.stream().allMatch(each -> each.harm() == Trouble.Harm.NO_SUBSCRIBES);
  }

  /**
   * A sample of the results that wait for the store, while a matcher needs more fills than it gets.
   * Each is the position of the subscribe that needs its first one, or 0 for any other cause.
   */
  public long[] arrears() {
    return !bills.isEmpty() && bills.getFirst().isOfArrears()
        ? bills.getFirst().positions()
        : new long[0];
  }

  public boolean says(Signal signal) {
    return figures.get(signal.label()) != null;
  }

  /** 0 if the node does not say. */
  public double get(Signal signal) {
    return get(signal, 0);
  }

  public double get(Signal signal, double otherwise) {
    Double said = figures.get(signal.label());
    return said == null ? otherwise : said;
  }

  /** See {@link Settings#reportedIn}. */
  @Nullable Double setting(Setting setting) {
    return figures.get(Settings.FIGURE + setting.label());
  }

  /** Its copy of a shard, if it knows that it has held that since this plan record. */
  public @Nullable ShardState shard(int number, long since) {
    return shards.stream()
        .filter(each -> each.shard() == number && each.since() == since)
        .findAny()
        .orElse(null);
  }

  public void write(WireWriter out) {
    writeWithoutFigures(out);
    out.varint(figures.size());
    figures.forEach((name, value) -> out.string(name).f64(value));
  }

  public static NodeStatus read(WireReader in) {
    Builder status = readWithoutFigures(in);
    for (int left = in.count(9); left > 0; left--) {
      status.figure(in.string(), in.f64());
    }
    return status.build();
  }

  void writeWithoutFigures(WireWriter out) {
    node.write(out);
    out.string(version).varint(newestLevel);
    out.bool(ready).bool(leader).varint(position).varint(durablePosition);
    // The live groups are most of what the log's leader sends in a roster.
    out.varint(liveGroups.length);
    for (int i = 0; i < liveGroups.length; i++) {
      out.varint(liveGroups[i]).varint(Math.ceilDiv(liveBytes[i], KIB));
      out.varint(Math.ceilDiv(liveDiskBytes[i], KIB));
    }
    out.ints(comingGroups, comingGroups.length);
    Arrays.stream(comingPositions).forEach(out::varint);
    out.ints(damagedGroups, damagedGroups.length);
    out.list(missingBodies, (body, _) -> out.varint(body));
    out.list(remnants, Remnant::write)
        .list(shards, ShardState::write)
        .list(unanswered, Address::write)
        .list(troubles, Trouble::write)
        .list(bills, Bill::write)
        .varint(writer);
  }

  static Builder readWithoutFigures(WireReader in) {
    Builder status = new Builder(NodeSpec.read(in)).version(in.string());
    status.newestLevel(in.varint()).ready(in.bool()).leader(in.bool());
    status.position(in.varlong()).durablePosition(in.varlong());
    int[] groups = new int[in.count(3)];
    int[] bytes = new int[groups.length];
    int[] diskBytes = new int[groups.length];
    for (int i = 0; i < groups.length; i++) {
      groups[i] = in.varint();
      bytes[i] = readKib(in);
      diskBytes[i] = readKib(in);
    }
    int[] coming = in.ints();
    long[] positions = new long[coming.length];
    Arrays.setAll(positions, _ -> in.varlong());
    status.liveGroups(groups, bytes, diskBytes).comingGroups(coming, positions);
    status.damagedGroups(in.ints());
    status.missingBodies(in.list(WireReader::varlong)).remnants(in.list(Remnant::read));
    status.shards(in.list(ShardState::read)).unanswered(in.list(Address::read));
    status.troubles.addAll(in.list(Trouble::read));
    return status.bills(in.list(Bill::read)).writer(in.varlong());
  }

  private static int readKib(WireReader in) {
    return Math.clamp((long) in.varint() * KIB, 0, Integer.MAX_VALUE);
  }

  NodeStatus with(Figures others) {
    return new NodeStatus(
        node,
        version,
        newestLevel,
        ready,
        leader,
        position,
        durablePosition,
        liveGroups,
        liveBytes,
        liveDiskBytes,
        comingGroups,
        comingPositions,
        damagedGroups,
        missingBodies,
        remnants,
        shards,
        unanswered,
        troubles,
        bills,
        writer,
        others);
  }

  /** Gathers a status from a node's parts. */
  public static final class Builder {
    private final NodeSpec node;
    private final SortedMap<String, Double> figures = new TreeMap<>();
    private final List<Trouble> troubles = new ArrayList<>();
    private String version = "";
    private int newestLevel = FormatLevel.FIRST;
    private List<Address> unanswered = List.of();
    private boolean ready;
    private boolean leader;
    private long position;
    private long durablePosition;
    private int[] liveGroups = new int[0];
    private int[] liveBytes = new int[0];
    private int[] liveDiskBytes = new int[0];
    private int[] comingGroups = new int[0];
    private long[] comingPositions = new long[0];
    private int[] damagedGroups = new int[0];
    private List<Long> missingBodies = List.of();
    private List<Remnant> remnants = List.of();
    private List<ShardState> shards = List.of();
    private List<Bill> bills = List.of();
    private long writer = NO_WRITER;

    public Builder(NodeSpec node) {
      this.node = node;
    }

    public Builder version(String value) {
      version = value;
      return this;
    }

    public Builder newestLevel(int value) {
      newestLevel = value;
      return this;
    }

    public Builder unanswered(List<Address> value) {
      unanswered = value;
      return this;
    }

    public Builder ready(boolean value) {
      ready = value;
      return this;
    }

    public Builder leader(boolean value) {
      leader = value;
      return this;
    }

    public Builder position(long value) {
      position = value;
      return this;
    }

    public Builder durablePosition(long value) {
      durablePosition = value;
      return this;
    }

    /** Groups that need no heap or disk to speak of. */
    public Builder liveGroups(int[] groups) {
      return liveGroups(groups, new int[groups.length], new int[groups.length]);
    }

    public Builder liveGroups(int[] groups, int[] bytes, int[] diskBytes) {
      liveGroups = groups;
      liveBytes = bytes;
      liveDiskBytes = diskBytes;
      return this;
    }

    public Builder comingGroups(int[] groups, long[] positions) {
      comingGroups = groups;
      comingPositions = positions;
      return this;
    }

    public Builder damagedGroups(int[] value) {
      damagedGroups = value;
      return this;
    }

    public Builder missingBodies(List<Long> value) {
      missingBodies = value;
      return this;
    }

    public Builder shards(List<ShardState> value) {
      shards = value;
      return this;
    }

    public Builder bills(List<Bill> value) {
      bills = value;
      return this;
    }

    /** See {@link NodeStatus#arrears}. They must be sorted, and be given after the bills. */
    public Builder arrears(long[] positions) {
      bills = Stream.concat(Stream.of(Bill.ofArrears(positions)), bills.stream()).toList();
      return this;
    }

    public Builder writer(long value) {
      writer = value;
      return this;
    }

    public Builder remnants(List<Remnant> value) {
      remnants = value;
      return this;
    }

    /**
     * Adds a line to the cluster's problems, after this node's name and a colon. Nodes that say the
     * same words share a line.
     */
    public Builder trouble(Trouble.Harm harm, String words) {
      troubles.add(new Trouble(harm, words));
      return this;
    }

    public Builder figure(Signal signal, double value) {
      return figure(signal.label(), value);
    }

    public Builder figure(Signal signal, long value) {
      return figure(signal.label(), value);
    }

    public Builder figure(String name, double value) {
      figures.put(name, value);
      return this;
    }

    public Builder figure(String name, long value) {
      return figure(name, (double) value);
    }

    public NodeStatus build() {
      Figures fixed = figures.isEmpty() ? Figures.NONE : Figures.of(figures);
      return new NodeStatus(
          node,
          version,
          newestLevel,
          ready,
          leader,
          position,
          durablePosition,
          liveGroups,
          liveBytes,
          liveDiskBytes,
          comingGroups,
          comingPositions,
          damagedGroups,
          missingBodies,
          remnants,
          shards,
          unanswered,
          List.copyOf(troubles),
          bills,
          writer,
          fixed);
    }
  }
}

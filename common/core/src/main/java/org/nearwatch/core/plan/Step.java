package org.nearwatch.core.plan;

import java.util.List;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** One edit of the plan. New groups take ids from {@link Plan#nextGroupId} up, in order. */
public sealed interface Step {
  /** Adds a member, or replaces the one of that name. */
  record PutMember(Member member) implements Step {}

  /** Forgets a member that holds no copy. */
  record RemoveMember(String name) implements Step {}

  /** Adds the next lane, of empty groups. The lists of holders follow the leaves, low to high. */
  record AddLane(Branch root, List<List<String>> holders) implements Step {}

  /** Retires a group, and makes the leaves of {@code into}, two or more, on the same matchers. */
  record SplitGroup(int group, Branch into, String reason) implements Step {}

  /**
   * Retires two groups that have the same holders, and makes one there. They are sibling leaves, or
   * both in the {@link Annex}.
   */
  record MergeGroups(int low, int high, int merged, String reason) implements Step {}

  /**
   * Retires a lost group, ends for good the subscriptions that cannot be rescued, and puts a group
   * of the others in its place, on the same matchers.
   */
  record GiveUp(int group, int fresh, Rescue rescue) implements Step {}

  /**
   * Retires a group of a cluster with a store, and puts one in its place that begins here with the
   * store's live subscribes, and with nothing sure.
   */
  record Rebuild(int group, int fresh, List<String> matchers, String reason) implements Step {}

  /** Says that the feed has leapt to here from a position, and lost whatever followed that. */
  record Leapt(long from) implements Step {}

  /** Sets {@link Plan#lostHistory}. */
  record SetLostHistory(long position) implements Step {}

  /** Enters a leap that 0.1.0 made, whose mark did not say where it began. */
  record LeaptEarlier(long from, long to) implements Step {}

  /**
   * Moves into the {@link Annex} all that was dealt into lanes before a position. No key changes
   * its group, so the lanes' groups must have been split at that position, in this change or
   * before.
   */
  record CloseLanes(long before) implements Step {}

  record AddCopy(int group, String matcher, String reason) implements Step {}

  /** Drops a copy, but never the last. It counts as a finished migration if {@code endsMove}. */
  record DropCopy(int group, String matcher, boolean endsMove) implements Step {}

  /** Makes the store's shards, each with its holders. Only the first plan can. */
  record FoundStore(List<List<String>> holders) implements Step {}

  record AddShardCopy(int shard, String store, String reason) implements Step {}

  /** Drops a copy of a shard, but never the last. */
  record DropShardCopy(int shard, String store) implements Step {}

  /** Makes a shard's {@link Shard.Choice}. */
  record ChooseShard(int shard, long trail, boolean settled, long lostWrites) implements Step {}

  /** While paused the planner repairs, but does not tune. */
  record SetPaused(boolean paused) implements Step {}

  /** How many copies each group can have with the matchers that there are. */
  record SetCopies(int copies) implements Step {}

  /** Names the acting planner. */
  record SetPlanner(String name) implements Step {}

  /** Raises the {@link FormatLevel}, or leaves it as it is. */
  record SetLevel(int level) implements Step {}

  /** Ends {@link Plan#oldSpellings}. */
  record Respelled() implements Step {}

  /** Sets {@link Plan#awakeUntilMillis}. */
  record KeepAwake(long untilMillis) implements Step {}

  /** To be called before any record after this step is used, since that may be of a new level. */
  default void raise(FormatLevel own) {
    if (this instanceof SetLevel(int level)) {
      own.reach(level);
    }
  }

  /** Whether this step ends the life of a group. */
  default boolean retires(int group) {
    return (this instanceof SplitGroup split && split.group() == group)
        || (this instanceof GiveUp lost && lost.group() == group)
        || (this instanceof Rebuild rebuild && rebuild.group() == group)
        || (this instanceof MergeGroups merge && (merge.low() == group || merge.high() == group));
  }

  default void write(WireWriter out) {
    switch (this) {
      case PutMember(Member member) -> member.write(out.u8(0));
      case RemoveMember(String name) -> out.u8(1).string(name);
      case AddLane(Branch root, List<List<String>> holders) -> {
        root.write(out.u8(2));
        writeHolders(holders, out);
      }
      case SplitGroup(int group, Branch into, String reason) -> {
        into.write(out.u8(3).varint(group));
        out.string(reason);
      }
      case MergeGroups(int low, int high, int merged, String reason) ->
          out.u8(4).varint(low).varint(high).varint(merged).string(reason);
      case AddCopy(int group, String matcher, String reason) ->
          out.u8(5).varint(group).string(matcher).string(reason);
      case DropCopy(int group, String matcher, boolean endsMove) ->
          out.u8(6).varint(group).string(matcher).bool(endsMove);
      case SetPaused(boolean paused) -> out.u8(7).bool(paused);
      case SetCopies(int copies) -> out.u8(8).varint(copies);
      case SetLevel(int level) -> out.u8(15).varint(level);
      case SetPlanner(String name) -> out.u8(9).string(name);
      case GiveUp(int group, int fresh, Rescue rescue) when rescue.equals(Rescue.NONE) ->
          out.u8(10).varint(group).varint(fresh);
      case GiveUp(int group, int fresh, Rescue rescue) ->
          rescue.write(out.u8(14).varint(group).varint(fresh));
      case Rebuild(int group, int fresh, List<String> matchers, String reason) -> {
        out.u8(30).varint(group).varint(fresh);
        out.list(matchers, (name, _) -> out.string(name)).string(reason);
      }
      case Leapt(long from) -> out.u8(11).varint(from);
      case LeaptEarlier(long from, long to) -> out.u8(13).varint(from).varint(to);
      case Respelled() -> out.u8(45);
      case KeepAwake(long untilMillis) -> out.u8(46).i64(untilMillis);
      case SetLostHistory(long position) -> out.u8(40).varint(position);
      case CloseLanes(long before) -> out.u8(12).varint(before);
      case FoundStore(List<List<String>> holders) -> writeHolders(holders, out.u8(20));
      case AddShardCopy(int shard, String store, String reason) ->
          out.u8(21).varint(shard).string(store).string(reason);
      case DropShardCopy(int shard, String store) -> out.u8(22).varint(shard).string(store);
      case ChooseShard(int shard, long trail, boolean settled, long lostWrites) ->
          out.u8(23).varint(shard).i64(trail).bool(settled).varint(lostWrites);
    }
  }

  private static void writeHolders(List<List<String>> holders, WireWriter out) {
    out.list(holders, (names, _) -> out.list(names, (name, _) -> out.string(name)));
  }

  static Step read(WireReader in) {
    return switch (in.u8()) {
      case 0 -> new PutMember(Member.read(in));
      case 1 -> new RemoveMember(in.string());
      case 2 -> new AddLane(Branch.read(in), in.list(_ -> in.list(WireReader::string)));
      case 3 -> new SplitGroup(in.varint(), Branch.read(in), in.string());
      case 4 -> new MergeGroups(in.varint(), in.varint(), in.varint(), in.string());
      case 5 -> new AddCopy(in.varint(), in.string(), in.string());
      case 6 -> new DropCopy(in.varint(), in.string(), in.bool());
      case 7 -> new SetPaused(in.bool());
      case 8 -> new SetCopies(in.varint());
      case 9 -> new SetPlanner(in.string());
      case 10 -> new GiveUp(in.varint(), in.varint(), Rescue.NONE);
      case 11 -> new Leapt(in.varlong());
      case 12 -> new CloseLanes(in.varlong());
      case 13 -> new LeaptEarlier(in.varlong(), in.varlong());
      case 14 -> new GiveUp(in.varint(), in.varint(), Rescue.read(in));
      case 15 -> new SetLevel(in.varint());
      case 20 -> new FoundStore(in.list(_ -> in.list(WireReader::string)));
      case 21 -> new AddShardCopy(in.varint(), in.string(), in.string());
      case 22 -> new DropShardCopy(in.varint(), in.string());
      case 23 -> new ChooseShard(in.varint(), in.i64(), in.bool(), in.varlong());
      case 30 -> new Rebuild(in.varint(), in.varint(), in.list(WireReader::string), in.string());
      case 45 -> new Respelled();
      case 46 -> new KeepAwake(in.i64());
      case 40 -> new SetLostHistory(in.varlong());
      default -> throw new MalformedException("unknown kind of plan step");
    };
  }
}

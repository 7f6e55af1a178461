package org.nearwatch.delivery.server;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectFunction;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Edition;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.EndedSubscriptions;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.engine.SubscriptionView;

/** Builds the frames of one channel to a gateway, as {@link DeliveryProtocol} lays them out. */
final class FrameWriter {
  /** What came of an attempt to write a request's present result. */
  enum Outcome {
    WRITTEN,
    GONE,
    /** An earlier result was written, with a HOLD. The present one is still owed. */
    RECALLED,
    /** It is a read, and the store is to be asked. */
    DORMANT,
    /** The result waits for the store. Whoever needs to know that has been sent a HOLD. */
    SHORT,
    /**
     * Nothing was written, for want of the bodies in {@link #missing}, or as it {@link
     * #metOverdue}, or as a change {@link Recalls#lacksDates}.
     */
    COLD
  }

  /**
   * Bodies have a limit of their own, well above the largest result. If they counted towards the
   * frame's, a crowd that gained a few large posts would get them again for each of its members.
   */
  private static final int BODY_BYTES = 1 << 20;

  private static final int FIRST_BYTES = 1024;

  /** There is a writer for each thread of each gateway, so none keeps the room for large bodies. */
  private static final int KEPT_BYTES = 4 * DeliveryProtocol.FRAME_BYTES;

  private final Loop loop;
  private final Consumer<WireWriter> channel;
  private final Bodies bodies;
  private final OverdueMatches overdue;
  private final Credit credit;
  private final ServerTally tally;
  private final WireWriter behind = new WireWriter();
  private final Long2IntOpenHashMap bodyNumbers = new Long2IntOpenHashMap();

  /** Each body in the frame, by its number less one. */
  private final List<byte[]> framed = new ArrayList<>();

  private final long[] order = new long[Records.MAX_K];
  private final long[] stamps = new long[Records.MAX_K];
  private final int[] shards = new int[Records.MAX_K];
  private final byte[] @Nullable [] records = new byte[Records.MAX_K][];
  private final int[] numbers = new int[Records.MAX_K];
  private final LongArrayList missing = new LongArrayList();
  private final IntArrayList missingShards = new IntArrayList();
  private WireWriter out = new WireWriter(FIRST_BYTES);
  private long cutPosition = -1;
  private long cutBefore;
  private int bodyBytes;
  private boolean metOverdue;

  // With the arrays above, the result that was last loaded.
  private int count;
  private boolean isDated;
  private long lostAt;
  private @Nullable Edition edition;

  FrameWriter(
      Loop loop,
      Consumer<WireWriter> channel,
      Bodies bodies,
      OverdueMatches overdue,
      Credit credit,
      ServerTally tally) {
    this.loop = loop;
    this.channel = channel;
    this.bodies = bodies;
    this.overdue = overdue;
    this.credit = credit;
    this.tally = tally;
  }

  boolean isEmpty() {
    return out.size() == 0;
  }

  /** The positions whose bodies the last answer lacked. */
  long[] missing() {
    return missing.toLongArray();
  }

  /** The {@link RankedMatch#shard} of each. */
  int[] missingShards() {
    return missingShards.toIntArray();
  }

  /** Whether the last answer would have brought one of the {@link OverdueMatches}. */
  boolean metOverdue() {
    return metOverdue;
  }

  /** Those of some records that the last answer's result, or its subscription, still needs. */
  Long2ObjectMap<byte[]> stillNeeded(Request request, Long2ObjectFunction<byte[]> fetched) {
    Long2ObjectMap<byte[]> needed = new Long2ObjectArrayMap<>();
    for (int rank = 0; rank <= count; rank++) {
      long position = rank < count ? order[rank] : version(request);
      byte[] record = fetched.get(position);
      if (record != null) {
        needed.put(position, record);
      }
    }
    return needed;
  }

  /**
   * Writes a request's result at its copy's position.
   *
   * @param before the position through which the last one that was sent held
   * @param fetched bodies that have just been read from the disk
   */
  Outcome answer(Request request, long before, Long2ObjectFunction<byte[]> fetched) {
    SubscriptionView view = request.copy.engine.view(request.subscription);
    if (view == null) {
      gone(request, before);
      return Outcome.GONE;
    }
    boolean isChange = request.state == Request.State.DIRTY;
    if (!isChange && view.key().check() != request.check) {
      mark(DeliveryProtocol.OTHER, request, before);
      return Outcome.GONE;
    }
    if (isChange && request.has(DeliveryProtocol.UNSEEN)) {
      // The store's past is short, so it is asked for no more of it than is needed.
      request.known = Math.max(request.known, before);
      if (Recalls.lacksDates(request, view)) {
        return Outcome.COLD;
      }
    } else if (!isChange) {
      request.copy.recalls.dateIfUnseen(request, view);
      Recalls.Recall recall = request.copy.recalls.next(request);
      if (recall != null) {
        return writeRecall(request, recall, fetched);
      }
    }
    if (request.isRead && request.copy.engine.isReadFromStore(request.subscription)) {
      Recalls.Recall recall = request.recalled;
      if (recall == null) {
        return Outcome.DORMANT;
      } else if (recall.result != null) {
        load(recall.result, recall.edition);
        return writeLoaded(request, recall.tick, recall.position, recall.position, fetched);
      }
      // The store cannot tell its past, so the read wakes the result as a watch would.
    }
    if (view.isShort()) {
      request.wasShort = true;
      if (isChange || request.isRead) {
        hold(request, before);
      }
      return Outcome.SHORT;
    }
    load(view);
    return writeLoaded(request, request.copy.tick, request.copy.position, before, fetched);
  }

  private Outcome writeLoaded(
      Request request, long tick, long position, long before, Long2ObjectFunction<byte[]> fetched) {
    if (!write(request, tick, position, before, fetched)) {
      return Outcome.COLD;
    }
    sendIfFull();
    return Outcome.WRITTEN;
  }

  private Outcome writeRecall(
      Request watch, Recalls.Recall recall, Long2ObjectFunction<byte[]> fetched) {
    if (recall.result == null) {
      return Outcome.SHORT;
    }
    load(recall.result, recall.edition);
    if (!write(watch, recall.tick, recall.position, recall.position, fetched)) {
      return Outcome.COLD;
    }
    // In the same frame, or the gateway would take that result for the present one.
    out.u8(DeliveryProtocol.HOLD).varint(watch.id);
    sendIfFull();
    watch.known = recall.position;
    watch.copy.recalls.end(watch, recall);
    return Outcome.RECALLED;
  }

  private void load(SubscriptionView view) {
    count = view.result(order);
    isDated = view.isDated();
    edition = view.edition();
    lostAt = view.lostAt();
    for (int rank = 0; isDated && rank < count; rank++) {
      stamps[rank] = view.entered(rank);
      shards[rank] = view.shard(rank);
    }
  }

  /** The position of the record that has the search of the result that was last loaded. */
  private long version(Request request) {
    return edition == null ? request.subscription : edition.version();
  }

  private void load(DatedResult result, @Nullable Edition then) {
    edition = then;
    count = result.matches().size();
    isDated = true;
    lostAt = result.lostAt();
    for (int rank = 0; rank < count; rank++) {
      RankedMatch match = result.matches().get(rank);
      order[rank] = match.post();
      stamps[rank] = match.entered();
      shards[rank] = match.shard();
    }
  }

  /** Writes the result that was last loaded, at a cut, unless bodies are {@link #missing}. */
  private boolean write(
      Request request, long tick, long position, long before, Long2ObjectFunction<byte[]> fetched) {
    long[] entered = isDated ? stamps : order;
    long changedAt = lostAt;
    for (int rank = 0; rank < count; rank++) {
      changedAt = Math.max(changedAt, entered[rank]);
    }
    if (!request.isRead && changedAt <= request.known) {
      cut(tick, position, before);
      out.u8(DeliveryProtocol.SAME).varint(request.id);
      return true;
    }
    missing.clear();
    missingShards.clear();
    metOverdue = false;
    byte[] subscribe =
        request.isRead ? find(request, version(request), RankedMatch.NO_SHARD, fetched) : null;
    int mask = request.neededBodies(order, entered, count, lostAt);
    for (int rank = 0; rank < count; rank++) {
      if ((mask & 1 << rank) != 0) {
        numbers[rank] = bodyNumbers.get(order[rank]);
        int shard = isDated ? shards[rank] : RankedMatch.NO_SHARD;
        records[rank] = numbers[rank] > 0 ? null : find(request, order[rank], shard, fetched);
        metOverdue |= isDated && !request.isRead && isOverdue(rank, position);
      }
    }
    if (metOverdue || !missing.isEmpty()) {
      return false;
    }
    int start = out.size();
    cut(tick, position, before);
    boolean onlyGained = !isDated && request.hasOrder && !request.has(DeliveryProtocol.ALL_BODIES);
    out.u8(
        request.isRead
            ? DeliveryProtocol.FOUND
            : onlyGained ? DeliveryProtocol.GAINED : DeliveryProtocol.RESULT);
    out.varint(request.id);
    if (subscribe != null) {
      out.bytes(Revision.searchOf(subscribe));
    }
    if (edition != null) {
      out.u8(count | DeliveryProtocol.DATED | DeliveryProtocol.REVISED);
      edition.write(out.varint(cutPosition - changedAt), cutPosition);
    } else if (isDated) {
      out.u8(count | DeliveryProtocol.DATED).varint(cutPosition - changedAt);
    } else {
      out.u8(count);
    }
    for (int rank = 0; rank < count && !onlyGained; rank++) {
      out.varint(cutPosition - order[rank]);
    }
    writeBodies(mask);
    credit.spendOnResult(
        out.size() - start, Integer.bitCount(mask), request.state == Request.State.DIRTY);
    request.sent(changedAt);
    request.sentOrder(order, isDated ? count : 0);
    tally.results++;
    return true;
  }

  private boolean isOverdue(int rank, long position) {
    byte[] record = numbers[rank] > 0 ? framed.get(numbers[rank] - 1) : records[rank];
    return record != null && overdue.includes(record, order[rank], stamps[rank], position);
  }

  private void gone(Request request, long before) {
    EndedSubscriptions.Fate fate = request.copy.engine.ended().of(request.subscription);
    if (request.copy.engine.ended().hasJustExpired(request.subscription)) {
      mark(DeliveryProtocol.EXPIRED, request, before);
    } else if (fate == null || fate.key().check() != request.check) {
      mark(DeliveryProtocol.GONE, request, before);
    } else {
      cut(request.copy, before);
      out.u8(DeliveryProtocol.ENDED).varint(request.id).varint(fate.lost() ? fate.position() : 0);
      sendIfFull();
    }
  }

  void hold(Request watch, long before) {
    tally.holds++;
    mark(DeliveryProtocol.HOLD, watch, before);
  }

  void full(long id) {
    out.u8(DeliveryProtocol.FULL).varint(id);
    sendIfFull();
  }

  void leapt(long position) {
    if (position > 0) {
      out.u8(DeliveryProtocol.LEAPT).varint(position);
    }
  }

  void store(boolean isReached) {
    out.u8(DeliveryProtocol.STORE).bool(isReached);
  }

  void copies(Collection<ServedCopy> copies) {
    out.u8(DeliveryProtocol.COPIES)
        .list(copies, (copy, to) -> to.varint(copy.serial).varint(copy.group));
  }

  void positions(
      long takenUp, Collection<ServedCopy> copies, ToLongFunction<ServedCopy> sentThrough) {
    long highest = 0;
    long tick = 0;
    for (ServedCopy copy : copies) {
      highest = Math.max(highest, copy.position);
      tick = Math.max(tick, copy.tick);
    }
    behind.clear();
    int late = 0;
    int index = 0;
    for (ServedCopy copy : copies) {
      long sent = sentThrough.applyAsLong(copy);
      if (sent < highest) {
        behind.varint(index).varint(highest - copy.position).varint(copy.position - sent);
        late++;
      }
      index++;
    }
    out.u8(DeliveryProtocol.POSITIONS).varint(takenUp).varint(tick).varint(highest).varint(late);
    out.raw(behind.array(), 0, behind.size());
  }

  void send() {
    if (credit.spendOnFrame(out.size(), loop.nowMillis())) {
      out.u8(DeliveryProtocol.MARK);
    }
    channel.accept(out);
    tally.frames++;
    tally.bytes += out.size();
    out = out.array().length > KEPT_BYTES ? new WireWriter(FIRST_BYTES) : out.clear();
    Arrays.fill(records, null);
    bodyNumbers.clear();
    framed.clear();
    bodyBytes = 0;
    cutPosition = -1;
  }

  private byte @Nullable [] find(
      Request request, long position, int shard, Long2ObjectFunction<byte[]> fetched) {
    byte[] record = fetched.get(position);
    record = record == null ? bodies.readAtOnce(request.copy.group, position) : record;
    if (record == null) {
      missing.add(position);
      missingShards.add(shard);
    }
    return record;
  }

  private void writeBodies(int mask) {
    out.varint(mask);
    for (int left = mask; left != 0; left &= left - 1) {
      int rank = Integer.numberOfTrailingZeros(left);
      byte[] record = records[rank];
      if (record == null) {
        out.varint(numbers[rank]);
      } else {
        out.varint(0).varint(cutPosition - order[rank]).bytes(record);
        bodyNumbers.put(order[rank], bodyNumbers.size() + 1);
        framed.add(record);
        bodyBytes += record.length;
        tally.bodies++;
      }
    }
  }

  private void cut(ServedCopy copy, long before) {
    cut(copy.tick, copy.position, before);
  }

  private void cut(long tick, long position, long before) {
    if (position != cutPosition || before != cutBefore) {
      cutPosition = position;
      cutBefore = before;
      out.u8(DeliveryProtocol.CUT).varint(tick).varint(cutPosition).varint(cutPosition - before);
    }
  }

  private void mark(int kind, Request request, long before) {
    cut(request.copy, before);
    out.u8(kind).varint(request.id);
    sendIfFull();
  }

  private void sendIfFull() {
    if (out.size() - bodyBytes >= DeliveryProtocol.FRAME_BYTES || bodyBytes >= BODY_BYTES) {
      send();
    }
  }
}

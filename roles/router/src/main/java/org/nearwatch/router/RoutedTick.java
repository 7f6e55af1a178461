package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Picks;

/**
 * A tick, and what each group needs of it. It never changes, so it can serve any copy at any time.
 *
 * <p>An <em>item</em> is one term of a post or a remove, or a record of one group. Items are
 * numbered in the order of the tick, and only those that some group needs are kept.
 */
public final class RoutedTick {

  /** The rising items from {@code items[from]} up to {@code to}, and the summary's exactAt. */
  record Share(int[] items, int from, int to, long stamp) {
    static final Share NOTHING = new Share(new int[0], 0, 0, 0);

    /** The share of a tick that goes whole. */
    static Share whole(long stamp) {
      return new Share(NOTHING.items, 0, 0, stamp);
    }
  }

  final Tick tick;
  final List<Step> steps;
  final int posts;

  /** What every group gets in place of items, if there would have been too many. */
  final @Nullable WholeTick whole;

  /** For each record: its offset in the tick's array, and its length. */
  private final int[] records;

  /**
   * For each item: its record, and where its term starts and ends in the tick's array. A loose term
   * has 0 and the complement of its place in {@link #loose}.
   */
  private final int[] items;

  private final List<byte[]> loose;

  private final Int2ObjectMap<Share> shares;

  RoutedTick(
      Tick tick,
      List<Step> steps,
      int posts,
      int[] records,
      int[] items,
      List<byte[]> loose,
      Int2ObjectMap<Share> shares) {
    this(tick, steps, posts, records, items, loose, shares, null);
  }

  RoutedTick(WholeTick whole, int posts, Int2ObjectMap<Share> shares) {
    this(whole.tick(), List.of(), posts, new int[0], new int[0], List.of(), shares, whole);
  }

  private RoutedTick(
      Tick tick,
      List<Step> steps,
      int posts,
      int[] records,
      int[] items,
      List<byte[]> loose,
      Int2ObjectMap<Share> shares,
      @Nullable WholeTick whole) {
    this.whole = whole;
    this.tick = tick;
    this.steps = steps;
    this.posts = posts;
    this.records = records;
    this.items = items;
    this.loose = loose;
    this.shares = shares;
  }

  /** Whether the tick was routed for the group. */
  public boolean serves(int group) {
    return shares.containsKey(group);
  }

  /**
   * The position from which a copy that takes this share is exact again. It is past the tick's end
   * only if the group's summary was from the future.
   */
  public long exactAt(int group) {
    return share(group).stamp();
  }

  /**
   * Adds a group's share to the picks, for a batch that holds the whole tick and knows its phrases.
   */
  public void addPicksTo(Picks picks, int group, RecordBatch batch) {
    if (whole != null) {
      picks.addAll(batch, group);
    }
    Share share = share(group);
    for (int i = share.from(); i < share.to(); i++) {
      int item = share.items()[i];
      int record = record(item);
      if (!batch.isPostOrRemove(record)) {
        picks.add(record);
        continue;
      }
      boolean isLoose = spanLength(item) == 0;
      byte[] array = isLoose ? looseTerm(item) : tick.data();
      int to = isLoose ? array.length : termFrom(item) + spanLength(item);
      int term = batch.firstTerm(record);
      while (!batch.spells(record, term, array, termFrom(item), to)) {
        term++;
      }
      picks.addTerm(record, term);
    }
  }

  /** Nothing, for a group that it does not serve. */
  Share share(int group) {
    return shares.getOrDefault(group, Share.NOTHING);
  }

  int itemCount() {
    return items.length / 3;
  }

  int record(int item) {
    return items[3 * item];
  }

  int termFrom(int item) {
    return items[3 * item + 1];
  }

  /** How many bytes of the tick's array are its term: none if that is loose. */
  int spanLength(int item) {
    return Math.max(0, items[3 * item + 2] - termFrom(item));
  }

  byte[] looseTerm(int item) {
    return loose.get(~items[3 * item + 2]);
  }

  int offset(int record) {
    return records[2 * record];
  }

  int length(int record) {
    return records[2 * record + 1];
  }

  /** Packs it for {@link KeptTicks}. The bytes never leave this process. */
  void write(WireWriter out) {
    out.varint(posts).varint(shares.size());
    for (Int2ObjectMap.Entry<Share> entry : Int2ObjectMaps.fastIterable(shares)) {
      Share share = entry.getValue();
      writeInts(out.varint(entry.getIntKey()), share.items, share.from, share.to);
      out.varint(share.stamp);
    }
    out.bool(whole != null);
    if (whole != null) {
      whole.write(out);
      return;
    }
    tick.write(out);
    out.varint(tick.from());
    writeInts(out, records, 0, records.length);
    writeInts(out, items, 0, items.length);
    out.list(loose, (term, to) -> to.bytes(term)).list(steps, Step::write);
  }

  /** It shares the reader's array. */
  static RoutedTick read(WireReader in) {
    int posts = in.varint();
    int groups = in.varint();
    Int2ObjectMap<Share> shares = new Int2ObjectOpenHashMap<>(groups);
    for (int i = 0; i < groups; i++) {
      int group = in.varint();
      int[] picked = in.ints();
      shares.put(group, new Share(picked, 0, picked.length, in.varlong()));
    }
    if (in.bool()) {
      return new RoutedTick(WholeTick.read(in), posts, shares);
    }
    Tick tick = Tick.read(in);
    int moved = tick.from() - in.varint();
    int[] records = in.ints();
    int[] items = in.ints();
    for (int at = 0; at < records.length; at += 2) {
      records[at] += moved;
    }
    for (int at = 0; at < items.length; at += 3) {
      if (items[at + 2] > 0) {
        items[at + 1] += moved;
        items[at + 2] += moved;
      }
    }
    List<byte[]> loose = in.list(WireReader::bytes);
    return new RoutedTick(tick, in.list(Step::read), posts, records, items, loose, shares);
  }

  private static void writeInts(WireWriter out, int[] values, int from, int to) {
    out.varint(to - from)
        .view(Integer.BYTES * (to - from))
        .asIntBuffer()
        .put(values, from, to - from);
  }
}

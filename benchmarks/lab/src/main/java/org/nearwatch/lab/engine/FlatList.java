package org.nearwatch.lab.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;

/**
 * A list for each keyword, with place and bound inline as floats, scanned with the Vector API.
 *
 * <p>A bound is refreshed when a post passes it, and an entry is removed in constant time. In its
 * usual form it takes one post after another. <em>By word</em>, it sorts a batch's posts into their
 * lists first, so that a list is fetched from memory once for the batch.
 */
final class FlatList extends Rival {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final int LANES = FLOATS.length();
  private static final int BLOCK = 4 * LANES;

  /** Blocks of x's, y's, z's and bounds. A vacant lane's bound is negative. */
  private static final class Entries {
    float[] blocks = vacant(1);

    /** For each entry, its subscription's slot times five plus the index of the keyword. */
    int[] owners = new int[LANES];

    int size;
    int lastWaiting = -1;
  }

  private final boolean byWord;
  private final Long2ObjectOpenHashMap<Entries> lists = new Long2ObjectOpenHashMap<>();
  private final @Nullable Entries[] listOfOwner;
  private final int[] indexOfOwner;
  private final int[] hits;

  /** Pairs of a post and the pair before it for the same list. */
  private final IntArrayList waiting = new IntArrayList();

  private final List<Entries> listsWithPosts = new ArrayList<>();

  FlatList(int capacity, boolean byWord) {
    super(capacity);
    this.byWord = byWord;
    listOfOwner = new Entries[capacity * Records.MAX_KEYWORDS];
    indexOfOwner = new int[listOfOwner.length];
    hits = new int[capacity];
  }

  @Override
  void file(int slot, RecordBatch batch, int i) {
    int owner = slot * Records.MAX_KEYWORDS;
    for (int term = batch.firstTerm(i); term < batch.firstTerm(i + 1); term++, owner++) {
      Entries list = lists.computeIfAbsent(word(batch, i, term), (long _) -> new Entries());
      if (list.size == list.owners.length) {
        float[] grown = vacant(2 * list.size / LANES);
        System.arraycopy(list.blocks, 0, grown, 0, list.blocks.length);
        list.blocks = grown;
        list.owners = Arrays.copyOf(list.owners, 2 * list.size);
      }
      for (int axis = 0; axis < 3; axis++) {
        list.blocks[cell(list.size, axis)] = (float) batch.vectors()[3 * i + axis];
      }
      list.blocks[cell(list.size, 3)] = filterBound(slot);
      list.owners[list.size] = owner;
      listOfOwner[owner] = list;
      indexOfOwner[owner] = list.size++;
    }
  }

  @Override
  void unfile(int slot) {
    for (int keyword = 0; keyword < Records.MAX_KEYWORDS; keyword++) {
      int owner = slot * Records.MAX_KEYWORDS + keyword;
      Entries list = listOfOwner[owner];
      if (list != null) {
        int index = indexOfOwner[owner];
        int last = --list.size;
        for (int column = 0; column < 4; column++) {
          list.blocks[cell(index, column)] = list.blocks[cell(last, column)];
        }
        list.blocks[cell(last, 3)] = -1;
        list.owners[index] = list.owners[last];
        indexOfOwner[list.owners[index]] = index;
        listOfOwner[owner] = null;
      }
    }
  }

  @Override
  void match(RecordBatch batch) {
    for (int post = 0; post < batch.size(); post++) {
      if (batch.kind(post) != RecordKind.POST) {
        continue;
      }
      for (int term = batch.firstTerm(post); term < batch.firstTerm(post + 1); term++) {
        Entries list = lists.get(word(batch, post, term));
        if (list != null && byWord) {
          defer(list, post);
        } else if (list != null) {
          match(list, batch, post);
        }
      }
    }
    for (Entries list : listsWithPosts) {
      for (int pair = list.lastWaiting; pair >= 0; pair = waiting.getInt(pair + 1)) {
        match(list, batch, waiting.getInt(pair));
      }
      list.lastWaiting = -1;
    }
    listsWithPosts.clear();
    waiting.clear();
  }

  private void defer(Entries list, int post) {
    if (list.lastWaiting < 0) {
      listsWithPosts.add(list);
    }
    waiting.add(post);
    waiting.add(list.lastWaiting);
    list.lastWaiting = waiting.size() - 2;
  }

  private void match(Entries list, RecordBatch batch, int post) {
    double[] vector = batch.vectors();
    int at = 3 * post;
    int count = scan(list, (float) vector[at], (float) vector[at + 1], (float) vector[at + 2]);
    for (int i = 0; i < count; i++) {
      int slot = list.owners[hits[i]] / Records.MAX_KEYWORDS;
      offer(slot, vector, at, batch.position(post));
      list.blocks[cell(hits[i], 3)] = filterBound(slot);
    }
  }

  private int scan(Entries list, float x, float y, float z) {
    float[] blocks = list.blocks;
    int end = Math.ceilDiv(list.size, LANES) * BLOCK;
    int count = 0;
    for (int at = 0; at < end; at += BLOCK) {
      FloatVector dx = FloatVector.fromArray(FLOATS, blocks, at).sub(x);
      FloatVector dy = FloatVector.fromArray(FLOATS, blocks, at + LANES).sub(y);
      FloatVector dz = FloatVector.fromArray(FLOATS, blocks, at + 2 * LANES).sub(z);
      FloatVector bound = FloatVector.fromArray(FLOATS, blocks, at + 3 * LANES);
      long inside = dx.fma(dx, dy.fma(dy, dz.mul(dz))).compare(VectorOperators.LE, bound).toLong();
      for (; inside != 0; inside &= inside - 1) {
        hits[count++] = at / 4 + Long.numberOfTrailingZeros(inside);
      }
    }
    return count;
  }

  private static int cell(int index, int column) {
    return index / LANES * BLOCK + column * LANES + index % LANES;
  }

  private static float[] vacant(int blocks) {
    float[] floats = new float[blocks * BLOCK];
    Arrays.fill(floats, -1);
    return floats;
  }
}

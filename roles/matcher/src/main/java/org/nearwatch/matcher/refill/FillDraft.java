package org.nearwatch.matcher.refill;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.Fill;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.StoredMatch;

/** Gathers one group's fill, which names each post once. */
final class FillDraft {
  /** With a round's wants, it keeps the fill within the longest record. */
  private static final int MOST_POSTS = 8192;

  final List<Want> wants = new ArrayList<>();
  private final List<Fill.Post> posts = new ArrayList<>();
  private final List<Fill.Entry> entries = new ArrayList<>();
  private final Long2IntMap indexes = new Long2IntOpenHashMap();

  boolean isFull() {
    return posts.size() >= MOST_POSTS;
  }

  void add(Want want, SharedQuestion.Share share) {
    int[] picked = share.matches().stream().mapToInt(this::indexOf).toArray();
    wants.add(want);
    entries.add(new Fill.Entry(want.subscription(), want.widen(), share.bound(), picked));
  }

  private int indexOf(StoredMatch match) {
    if (!indexes.containsKey(match.position())) {
      indexes.put(match.position(), posts.size());
      posts.add(new Fill.Post(match.position(), match.latE7(), match.lonE7(), match.shard()));
    }
    return indexes.get(match.position());
  }

  byte[] toRecord(int group, long readAt) {
    return new Fill(group, readAt, posts, entries).toRecord();
  }
}

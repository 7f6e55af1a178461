package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.storage.Stored;

/** The live docs of a damaged segment, while they are gathered. One thread has it at a time. */
public final class Patch {
  private static final int MOST_ASKED = 10_000;

  private final Long2ObjectSortedMap<byte[]> records = new Long2ObjectAVLTreeMap<>();

  /** Removed docs that are still {@link FormerSearches needed}. */
  private final Long2ObjectSortedMap<byte[]> removed = new Long2ObjectAVLTreeMap<>();

  /** Those that cannot be read. The feed may have them, but the patch is whole without them. */
  private final LongSortedSet unreadRemoved = new LongAVLTreeSet();

  /** Where there may be a live doc whose record it lacks. */
  private final Stretches wanted = new Stretches();

  /** Those of them at which there is one. */
  private final LongSortedSet unread = new LongAVLTreeSet();

  /** The numbers of the docs that the segment itself cannot read, by their positions. */
  private final SortedMap<Long, Integer> spoilt = new TreeMap<>();

  private final long last;

  /** Nobody has what it lacks through this position. */
  private long passedOver;

  Patch(long last) {
    this.last = last;
  }

  /** The position through which it takes the segment's place. */
  public long last() {
    return last;
  }

  /** There may be live docs of which it knows nothing, from this position on. */
  void doubt(long first) {
    wanted.add(first, last);
  }

  /** Takes over the blanks that lie in its stretch of the feed, before it has any doc. */
  void inherit(Blanks blanks) {
    Stretches doubted = blanks.doubted().within(1, last);
    doubted.removeAll(wanted);
    wanted.addAll(doubted);
    blanks.named().stream().forEach(position -> add(new Stored(position, new byte[0])));
  }

  /** What it lacks, as it would be left out. */
  public Blanks blanks() {
    Stretches named = new Stretches();
    unread.forEach(position -> named.add(position, position));
    Stretches doubted = wanted.within(1, last);
    doubted.removeAll(named);
    return new Blanks(named, doubted);
  }

  /** The renewals and revisions that it has at some positions. */
  public List<Stored> notesAt(Blanks positions) {
    return records.long2ObjectEntrySet().stream()
        .filter(each -> positions.meet(each.getLongKey(), each.getLongKey()))
        .filter(each -> Run.kindOf(each.getValue(), 0) == RecordKind.NOTE)
        .map(each -> new Stored(each.getLongKey(), each.getValue()))
        .toList();
  }

  /** The doc is live. Its record is wanted if it is empty. */
  void add(Stored doc) {
    if (doc.record().length > 0) {
      records.putIfAbsent(doc.position(), doc.record());
    } else if (!records.containsKey(doc.position()) && !wanted.has(doc.position())) {
      wanted.add(doc.position(), doc.position());
      unread.add(doc.position());
    }
  }

  /** The same for one of the segment's own. */
  void addOwn(int number, Stored doc) {
    if (doc.record().length == 0) {
      spoilt.put(doc.position(), number);
    }
    add(doc);
  }

  /** Keeps a removed doc, or notes it if its record is empty. */
  void addRemoved(Stored doc) {
    if (doc.record().length > 0) {
      removed.put(doc.position(), doc.record());
    } else {
      unreadRemoved.add(doc.position());
    }
  }

  /** Some grafts, and the docs that it has and the segment cannot read. */
  Grafts borrowedBeside(Grafts old) {
    SortedMap<Integer, Stored> all = new TreeMap<>(old.byDoc());
    spoilt.forEach(
        (position, number) -> {
          if (records.containsKey((long) position)) {
            all.put(number, new Stored(position, records.get((long) position)));
          }
        });
    return new Grafts(all);
  }

  /** It is empty once the patch is whole. */
  public Stretches lacking() {
    return wanted;
  }

  /** What to ask another copy for next. */
  public Stretches wanted() {
    return wanted.firstAfter(passedOver, MOST_ASKED);
  }

  /** Gives up what is wanted now. It may lack more than that. */
  public void passOver() {
    passedOver = wanted().last();
  }

  /** The next position of a doc whose record it lacks, or 0. */
  public long unreadAfter(long position) {
    return Stream.of(unread.iterator(position), unreadRemoved.iterator(position))
        .filter(LongIterator::hasNext)
        .mapToLong(LongIterator::nextLong)
        .min()
        .orElse(0);
  }

  /** Whether it knows the position of every live doc. */
  public boolean namesAll() {
    return wanted.size() == unread.size();
  }

  /**
   * Takes the records of docs that are known to be live, and says whether there were any.
   *
   * @param isShared where they are of the same feed
   */
  public boolean takeRecords(List<Stored> docs, LongPredicate isShared) {
    int before = unread.size();
    for (Stored doc : docs) {
      boolean isOfUse = doc.record().length > 0 && isShared.test(doc.position());
      if (isOfUse && unread.remove(doc.position())) {
        wanted.remove(doc.position(), doc.position());
        add(doc);
      } else if (isOfUse && unreadRemoved.remove(doc.position())) {
        addRemoved(doc);
      }
    }
    return unread.size() < before;
  }

  /**
   * Takes the word of a later checkpoint on which docs are live, and says whether that was news.
   * The patch then lacks those that were removed in between.
   */
  public boolean takeWord(Excerpt later) {
    long before = wanted.size() - unread.size();
    int unreadBefore = unread.size();
    wanted.removeAll(later.complete());
    unread.removeIf((long position) -> later.complete().has(position));
    later.live().stream().filter(doc -> later.complete().has(doc.position())).forEach(this::add);
    return wanted.size() - unread.size() < before || unread.size() < unreadBefore;
  }

  /** Lets go of some docs that it has, which it then lacks. */
  void giveUp(Predicate<Stored> test) {
    for (long position : records.keySet().toLongArray()) {
      if (test.test(new Stored(position, records.get(position)))) {
        records.remove(position);
        add(new Stored(position, new byte[0]));
      }
    }
  }

  boolean has(long position) {
    return records.containsKey(position);
  }

  /** Whether any doc has yet to be written. */
  public boolean hasMore() {
    return !records.isEmpty() || !removed.isEmpty();
  }

  private static long firstOf(Long2ObjectSortedMap<byte[]> docs) {
    return docs.isEmpty() ? Long.MAX_VALUE : docs.firstLongKey();
  }

  /** Makes a segment of its first docs, in about so much heap, and lets go of them. It blocks. */
  public Image.Part writeSome(
      Disk disk, String name, long salt, long wallMillis, long heapBytes, int formatLevel)
      throws IOException {
    Contents some = Contents.empty(0);
    some.writeAt(() -> formatLevel);
    do {
      long position = Math.min(firstOf(records), firstOf(removed));
      byte[] former = removed.remove(position);
      if (records.containsKey(position)) {
        some.addBeside(position, records.remove(position));
      } else {
        some.addRemoved(position, former);
      }
    } while (hasMore() && some.unwrittenBytes() < heapBytes);
    Contents.Snapshot snapshot = some.snapshot();
    snapshot.rewrite().write(disk, name, salt, wallMillis);
    snapshot.rewrite().abandon();
    return snapshot.image().parts().getFirst();
  }
}

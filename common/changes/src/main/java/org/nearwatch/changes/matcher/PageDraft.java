package org.nearwatch.changes.matcher;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.changes.protocol.Waits;
import org.nearwatch.changes.protocol.Withheld;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.server.OverdueMatches;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.engine.Trail;

/** The results of a page, while their new matches' records are gathered. */
final class PageDraft {

  private final PageQuestion question;
  private final PageSearch.Found found;

  /** Each new post's index in {@link #records}. */
  private final Long2IntOpenHashMap indexes;

  private final List<byte @Nullable []> records = new ArrayList<>();
  private final long[] missing;

  /** The shard of each missing post that came by a fill. */
  private final Long2IntOpenHashMap shards = new Long2IntOpenHashMap(0);

  private int changes;
  private int matches;
  private long eventBytes;

  /**
   * Takes the records that are in memory. It leaves out the results that come once those fill a
   * page, or once {@code mostMissing} others are needed, or {@code mostBorrowed} from the store.
   */
  PageDraft(
      PageQuestion question,
      PageSearch.Found all,
      LongFunction<byte @Nullable []> memory,
      int mostMissing,
      int mostBorrowed) {
    this.question = question;
    indexes = new Long2IntOpenHashMap(2 * all.changes().size());
    indexes.defaultReturnValue(-1);
    shards.defaultReturnValue(RankedMatch.NO_SHARD);
    LongArrayList absent = new LongArrayList();
    PageSearch.Found taken = all;
    long bytes = 0;
    long lastHash = -1;
    for (int i = 0; i < all.changes().size(); i++) {
      ChangedResult change = all.changes().get(i);
      boolean isFull =
          bytes >= Page.EVENT_BYTES
              || absent.size() >= mostMissing
              || shards.size() >= mostBorrowed;
      if (isFull && change.hash() > lastHash) {
        taken = new PageSearch.Found(all.changes().subList(0, i), change.hash(), all.waits());
        break;
      }
      lastHash = change.hash();
      for (int rank = 0; rank < change.order().length; rank++) {
        long post = change.order()[rank];
        if (change.isAdded(rank) && indexes.putIfAbsent(post, records.size()) < 0) {
          byte[] record = memory.apply(post);
          records.add(record);
          if (record == null) {
            absent.add(post);
            noteShard(post, change.shard(rank));
          } else {
            bytes += record.length;
          }
        }
      }
    }
    found = taken;
    missing = absent.toLongArray();
    Arrays.sort(missing);
  }

  private void noteShard(long post, int shard) {
    if (shard != RankedMatch.NO_SHARD) {
      shards.put(post, shard);
    }
  }

  /** The positions of the other records, in the order of the files. */
  long[] missing() {
    return missing;
  }

  /** Those of them that only the store has, or else those that the matcher has kept. */
  long[] missing(boolean borrowed) {
    return Arrays.stream(missing).filter(post -> shards.containsKey(post) == borrowed).toArray();
  }

  int[] shardsOf(long[] posts) {
    return Arrays.stream(posts).mapToInt(shards::get).toArray();
  }

  void supply(long[] posts, byte[] @Nullable [] fetched) {
    for (int i = 0; i < posts.length; i++) {
      records.set(indexes.get(posts[i]), fetched[i]);
    }
  }

  /** Appends as many results as fit in a page. False if the matcher lacks a record of its own. */
  boolean write(WireWriter out, OverdueMatches overdue) {
    LongSet withheld = new LongOpenHashSet(0);
    long owedAfter = Waits.NONE.owedAfter();
    for (ChangedResult change : found.changes()) {
      if (mustWait(change, overdue)) {
        Waits its = Waits.of(change.key().position(), question.owedAfter());
        owedAfter = Math.min(owedAfter, its.owedAfter());
        withheld.add(change.key().position());
      }
    }
    Waits waits =
        new Waits(
            owedAfter,
            Withheld.of(withheld.longStream().mapToObj(each -> Trail.hash(Trail.tag(each)))));
    Page.Writer page = new Page.Writer(out, question, found.waits().and(waits));
    int[] numbers = new int[records.size()];
    long lastHash = -1;
    for (ChangedResult change : found.changes()) {
      if (eventBytes >= Page.EVENT_BYTES && change.hash() > lastHash) {
        page.finish(change.hash());
        return true;
      }
      lastHash = change.hash();
      if (withheld.contains(change.key().position())) {
        continue;
      }
      changes++;
      eventBytes += Page.OVERHEAD_BYTES + change.owner().length;
      matches += change.added() == 0 ? 1 : 0;
      page.result(change.key(), change.owner(), change.order().length, change.isRevised());
      for (int rank = 0; rank < change.order().length; rank++) {
        long post = change.order()[rank];
        page.match(post, change.isAdded(rank), change.hasMovedUp(rank));
        if (change.isAdded(rank)) {
          int index = indexes.get(post);
          byte[] record = records.get(index);
          if (record == null) {
            return false;
          }
          writeRecord(page, record, index, numbers);
          if (change.isRevised()) {
            page.rank(change.distance(rank));
          }
        }
      }
    }
    page.finish(found.nextHash());
    return true;
  }

  /** Whether it has a new match that is overdue, or whose record the store has not given. */
  private boolean mustWait(ChangedResult change, OverdueMatches overdue) {
    for (int rank = 0; change.matches() != null && rank < change.order().length; rank++) {
      if (change.isAdded(rank)) {
        long post = change.order()[rank];
        byte[] record = records.get(indexes.get(post));
        if (record == null
            ? change.shard(rank) != RankedMatch.NO_SHARD
            : overdue.includes(record, post, change.entered(rank), question.at())) {
          return true;
        }
      }
    }
    return false;
  }

  private void writeRecord(Page.Writer page, byte[] record, int index, int[] numbers) {
    matches++;
    eventBytes += Page.OVERHEAD_BYTES + record.length;
    if (numbers[index] == 0) {
      numbers[index] = page.record(record);
    } else {
      page.repeat(numbers[index]);
    }
  }

  /** How many results it has written. */
  int changes() {
    return changes;
  }

  /** How many matches like those written would fill a page, or {@code otherwise} if none was. */
  int matchesAPage(int otherwise) {
    return matches == 0 ? otherwise : (int) (1 + (long) Page.EVENT_BYTES * matches / eventBytes);
  }
}

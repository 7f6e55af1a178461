package org.nearwatch.changes.protocol;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.SharedPost;

/**
 * The answer to a {@link PageQuestion}. It stays bytes until it is visited, which any thread may
 * do.
 *
 * <pre>
 *   nextHash  {@link Waits}, then to the end of the message, for each result:
 *   key  owner  count  then for each match, nearest first:
 *        how far it is before `at`, and under that a bit if it moved up and one if it is added
 *        if it is added: 0 and its record, or n for the nth record of this page
 *        and then its rank:8, if the count has REVISED: the key's pin may not be the search's
 * </pre>
 *
 * @param nextHash the first that it does not cover
 * @param cold whether the matcher had to read records from files
 */
public record Page(
    PageQuestion question,
    long nextHash,
    Waits waits,
    boolean cold,
    byte[] data,
    int from,
    int length) {
  /** A page ends once its events come to about this, which takes a millisecond to render. */
  public static final int EVENT_BYTES = 192 << 10;

  /** What an event, and a match in it, take besides the record. */
  public static final int OVERHEAD_BYTES = 160;

  private static final int ADDED = 1;
  private static final int MOVED_UP = 2;
  private static final int FLAG_BITS = 2;
  private static final int REVISED = 0x40;

  /**
   * A result that is exact as of the page's position. Its lists are valid only during the visit.
   *
   * @param owner escaped as for JSON, without quotes; empty if it has none
   * @param order the posts' positions, nearest first
   * @param added those of them that have entered, in that order
   * @param causes one for each that has
   * @param ranks likewise, of their distances, if the search has been revised; otherwise empty
   */
  @SuppressWarnings("ArrayRecordComponent") // Handed over once, and never compared.
  public record Change(
      SubscriptionKey key,
      byte[] owner,
      long[] order,
      List<SharedPost> added,
      List<Cause> causes,
      DoubleList ranks) {}

  public static Page read(PageQuestion question, boolean cold, WireReader in) {
    long nextHash = in.i64();
    if (nextHash <= question.fromHash() || nextHash > question.toHash()) {
      throw new MalformedException("a page that ends at " + nextHash + " answers " + question);
    }
    Waits waits = Waits.read(in);
    if (waits.owedAfter() < question.owedAfter()) {
      throw new MalformedException("a page with " + waits + " answers " + question);
    }
    return new Page(question, nextHash, waits, cold, in.array(), in.offset(), in.remaining());
  }

  public long position() {
    return question.at();
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public void forEach(Consumer<Change> visitor) {
    WireReader in = new WireReader(data, from, length);
    List<SharedPost> posts = new ArrayList<>();
    List<SharedPost> added = new ArrayList<>();
    List<Cause> causes = new ArrayList<>();
    DoubleList ranks = new DoubleArrayList();
    while (in.hasMore()) {
      SubscriptionKey key = SubscriptionKey.read(in);
      byte[] owner = in.bytes();
      int head = in.u8();
      long[] order = new long[head & ~REVISED];
      ranks.clear();
      added.clear();
      causes.clear();
      for (int i = 0; i < order.length; i++) {
        long match = in.varlong();
        order[i] = position() - (match >>> FLAG_BITS);
        if ((match & ADDED) != 0) {
          added.add(readPost(in, order[i], posts));
          causes.add(
              (match & MOVED_UP) != 0 ? Cause.MOVED_UP : causeOfPosting(added.getLast(), key));
          if ((head & REVISED) != 0) {
            ranks.add(in.f64());
          }
        }
      }
      visitor.accept(new Change(key, owner, order, added, causes, ranks));
    }
  }

  /** A new expiry is no news, unless the reader may have missed the post that had the old one. */
  private Cause causeOfPosting(SharedPost post, SubscriptionKey key) {
    PostFacts.Origin origin = PostFacts.origin(post.record());
    if (origin != null && origin.position() <= Math.max(key.position(), question.owedAfter())) {
      return Cause.MOVED_UP;
    }
    boolean replaced = origin == null ? PostFacts.replaces(post.record(), 0) : origin.replaced();
    return replaced ? Cause.EDITED : Cause.NEW;
  }

  private static SharedPost readPost(WireReader in, long position, List<SharedPost> posts) {
    int number = in.varint();
    if (number > posts.size()) {
      throw new MalformedException("a page has no record " + number);
    }
    if (number > 0) {
      return posts.get(number - 1);
    }
    byte[] record = in.bytes();
    Records.check(RecordKind.POST, record, 0, record.length);
    posts.add(new SharedPost(position, record));
    return posts.getLast();
  }

  /** Writes a page, one result after another. */
  public static final class Writer {
    private final WireWriter out;
    private final PageQuestion question;
    private final int nextHashAt;
    private int records;

    public Writer(WireWriter out, PageQuestion question, Waits waits) {
      this.out = out;
      this.question = question;
      nextHashAt = out.reserve(Long.BYTES);
      waits.write(out);
    }

    public void result(SubscriptionKey key, byte[] owner, int matches, boolean isRevised) {
      key.write(out);
      out.bytes(owner).u8(matches | (isRevised ? REVISED : 0));
    }

    /** Follows each record and repeat of a result that is revised. */
    public void rank(double rank) {
      out.f64(rank);
    }

    /** One that is added must be followed by its record, or repeat one. */
    public void match(long position, boolean added, boolean movedUp) {
      int flags = (added ? ADDED : 0) | (movedUp ? MOVED_UP : 0);
      out.varint((question.at() - position) << FLAG_BITS | flags);
    }

    /** Returns the record's number. */
    public int record(byte[] record) {
      out.varint(0).bytes(record);
      return ++records;
    }

    public void repeat(int number) {
      out.varint(number);
    }

    public void finish(long nextHash) {
      Bytes.setLong(out.array(), nextHashAt, nextHash);
    }
  }
}

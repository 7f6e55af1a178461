package org.nearwatch.feed;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A write that rests on what the store said. The log takes it only if that is still true, and then
 * puts its removes, its post and a note into one tick.
 *
 * <p>A <em>repost</em> is the same for a {@code POST}, whose id may be live. Its post comes first,
 * holds the retry key, and is answered for like any other.
 *
 * <p>From {@link Records#SEARCH_LEVEL} an edit may be of a subscription instead. It then has that
 * one's {@link #nameOfSearch name}, no removes, and a revision or an expiry in the post's place.
 *
 * <pre>
 *   kind  leads:1  readAt  how many of the next two follow:1  [idKey:8 idCheck:8]  [content:8]
 *   kept  count  remove ...  post  [renewal]
 * </pre>
 *
 * @param readAt the position at which the store's answer was true
 * @param id whose live posts were exactly those that are removed or kept. Without one this is a
 *     <em>sweep</em>, which removes whichever of its posts are still due, and is never stale for
 *     another write
 * @param leads whether the later writes of its request must not overtake it. If it is stale, the
 *     new ones among them are too
 * @param kept the position of the live post, if the edit leaves that as it is; otherwise 0
 * @param removes oldest first
 * @param renewal a {@link Renewal} of the kept post
 * @param content if its sender gave no key, a hash of the id and fields, by which the log withholds
 *     a late repeat; otherwise 0
 */
public record Edit(
    long readAt,
    @Nullable Name id,
    boolean leads,
    long kept,
    List<byte[]> removes,
    byte @Nullable [] post,
    byte @Nullable [] renewal,
    long content) {
  /** The format level from which an edit may have a {@code content}. */
  public static final int CONTENT_LEVEL = 3;

  /** The format level from which there are renewals and reposts. */
  public static final int LEVEL = 2;

  /** The format level from which an edit may {@link #followsLapsed follow overdue posts}. */
  public static final int LAPSE_LEVEL = 4;

  private static final long SEARCH = 0x7365617263685f5fL;

  /** A position that no feed reaches. */
  static final long UNREAD = Long.MAX_VALUE;

  /** The retry key under which the log has each post that was sent with an id and no lookup. */
  public record Name(long key, long check) {}

  /**
   * What the log did, which it tells every retry too. A post stands just before the outcome's
   * position.
   *
   * @param changed whether it stored a post or a remove
   * @param old the position of the newest post that it removed, or of the one that it kept; or 0,
   *     also for an overdue one that a put has removed as expired
   */
  public record Effect(boolean changed, long old) {}

  public Edit(
      long readAt,
      @Nullable Name id,
      boolean leads,
      long kept,
      List<byte[]> removes,
      byte @Nullable [] post) {
    this(readAt, id, leads, kept, removes, post, null, 0);
  }

  public Edit renewing(byte @Nullable [] keptPost) {
    return new Edit(readAt, id, leads, kept, removes, post, keptPost, content);
  }

  public Edit knownBy(long hash) {
    return new Edit(readAt, id, leads, kept, removes, post, renewal, hash);
  }

  /** Whether it asks for a post or a remove. */
  public boolean changesAnything() {
    return post != null || !removes.isEmpty();
  }

  /** Whether the log has only noted an edit, since it could be a late repeat. */
  static boolean wasWithheld(byte[] record, Effect effect) {
    if (effect.changed()) {
      return false;
    }
    Edit edit = read(record, 0, record.length);
    return edit.content != 0 && edit.changesAnything();
  }

  /** Removes posts that have expired, or whose id has a newer one. */
  public static Edit sweep(long readAt, List<byte[]> removes) {
    return new Edit(readAt, null, false, 0, removes, null);
  }

  /**
   * Puts a {@link PostFacts.Reworded} post in the place of a live one, or gives null if that has
   * the words of a format level.
   *
   * @param putAt where a sender last put or renewed it
   */
  public static @Nullable Edit rewording(
      long readAt, long position, long putAt, byte[] old, PostSpeller speller, int level)
      throws IOException {
    byte[] today = speller.respell(old, level);
    if (Arrays.equals(today, old)) {
      return null;
    }
    byte[] post = PostFacts.rewording(today, position, old, putAt);
    Name id = Write.nameOf(RecordKind.POST, Records.id(old, 0, old.length));
    return new Edit(readAt, id, false, 0, List.of(Removal.replaced(position, old)), post);
  }

  /** The name under which the log has each revision and the end of a subscription. */
  public static Name nameOfSearch(long subscription) {
    return new Name(Terms.mix(subscription ^ SEARCH), 0);
  }

  /** A revision or an expiry, which holds unless its subscription has changed or ended since. */
  public static Edit ofSearch(long readAt, boolean leads, byte[] record) {
    return new Edit(readAt, nameOfSearch(Records.target(record, 0)), leads, 0, List.of(), record);
  }

  public boolean isOfSearch() {
    return post != null && !RecordKind.POST.isAt(post, 0);
  }

  /** Whether it is a {@link #rewording}, which is no sender's write. */
  public boolean rewords() {
    return post != null && !isOfSearch() && PostFacts.reworded(post) != null;
  }

  /** The position of the newest post that it names, or 0. */
  public long old() {
    return removes.isEmpty() ? kept : Removal.post(removes.getLast(), 0);
  }

  /** Whether its post is new though the id had live ones, since those were overdue. */
  public boolean followsLapsed() {
    return post != null
        && !removes.isEmpty()
        && Removal.reason(removes.getLast(), 0) == Removal.Reason.EXPIRED;
  }

  /** Whether a record is an edit that leads. */
  public static boolean leads(byte[] data, int at) {
    return is(data, at) && data[at + 1] != 0;
  }

  /** Whether a record is an edit or a repost. */
  public static boolean is(byte[] data, int at) {
    return RecordKind.EDIT.isAt(data, at) || RecordKind.REPOST.isAt(data, at);
  }

  public byte[] toRecord() {
    return toRecord(RecordKind.EDIT);
  }

  byte[] toRecord(RecordKind kind) {
    int bytes = 64 + (post == null ? 0 : post.length);
    for (byte[] remove : removes) {
      bytes += remove.length;
    }
    WireWriter out = new WireWriter(bytes);
    out.u8(kind.code()).bool(leads).varint(readAt).u8(id == null ? 0 : content == 0 ? 1 : 2);
    if (id != null) {
      out.i64(id.key).i64(id.check);
    }
    if (content != 0) {
      out.i64(content);
    }
    out.varint(kept).list(removes, (remove, _) -> out.bytes(remove));
    out.bytes(post == null ? new byte[0] : post);
    return (renewal == null ? out : out.bytes(renewal)).toBytes();
  }

  /** Throws {@link MalformedException} unless the bytes are an edit that a log can apply. */
  public static Edit read(byte[] data, int at, int length) {
    Edit edit = readSound(data, at, length);
    if (!edit.isSound(RecordKind.EDIT.isAt(data, at))) {
      throw contradiction();
    }
    return edit;
  }

  /** The same for bytes that have been {@link #read} before, as those of an entry have. */
  public static Edit readSound(byte[] data, int at, int length) {
    WireReader in = new WireReader(data, at + 1, length - 1);
    boolean leads = in.bool();
    long readAt = in.varlong();
    int names = in.u8();
    Name id = names > 0 ? new Name(in.i64(), in.i64()) : null;
    long content = names > 1 ? in.i64() : 0;
    long kept = in.varlong();
    List<byte[]> removes = in.list(WireReader::bytes);
    byte[] post = in.bytes();
    byte[] renewal = in.hasMore() ? in.bytes() : null;
    if (in.hasMore() || names > 2 || (names == 2 && content == 0)) {
      throw contradiction();
    }
    return new Edit(
        readAt, id, leads, kept, removes, post.length == 0 ? null : post, renewal, content);
  }

  /** {@code isEdit} is false for a repost. */
  private boolean isSound(boolean isEdit) {
    boolean sound = kept >= 0 && kept <= readAt;
    sound &=
        renewal == null
            || (Renewal.is(renewal, 0, renewal.length) && Renewal.post(renewal, 0) == kept);
    sound &= isEdit || (post != null && kept == 0 && content == 0);
    long last = 0;
    for (byte[] remove : removes) {
      Records.check(RecordKind.REMOVE, remove, 0, remove.length);
      long target = Removal.post(remove, 0);
      sound &= target > last && target <= readAt;
      last = target;
    }
    if (post != null && (RecordKind.REVISE.isAt(post, 0) || RecordKind.UNSUBSCRIBE.isAt(post, 0))) {
      Records.check(post, 0, post.length);
      sound &= isEdit && kept == 0 && removes.isEmpty();
      sound &= nameOfSearch(Records.target(post, 0)).equals(id);
    } else if (post != null) {
      Records.check(RecordKind.POST, post, 0, post.length);
    }
    return sound && (id != null || (kept == 0 && post == null));
  }

  private static MalformedException contradiction() {
    return new MalformedException("an edit contradicts itself");
  }

  /** Throws {@link MalformedException} unless the bytes are a write that a log may be sent. */
  public static void checkWrite(byte[] data, int at, int length) {
    if (length == 0) {
      throw new MalformedException("a write is empty");
    }
    switch (RecordKind.of(data, at)) {
      case EDIT, REPOST -> read(data, at, length);
      case CLAIM -> SourceClaim.read(data, at, length);
      case REMOVE, NOTE, REVISE ->
          throw new MalformedException("only an edit can make a remove, a note or a revision");
      case POST, SUBSCRIBE, UNSUBSCRIBE, RESPELL, WIDEN, FILL, SLEEP, KEEP, PLAN ->
          Records.check(data, at, length);
    }
  }
}

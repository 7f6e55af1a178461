package org.nearwatch.feed;

import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * A record to append, and what makes a retry of it known. Any thread may make one, which keeps the
 * hashing off the loop.
 */
public final class Write {
  /** The longest record. */
  public static final int MAX_RECORD_BYTES = 512 << 10;

  /** The longest {@link Edit}. With a request that is nearly closed, it still fits into one. */
  public static final int MAX_EDIT_BYTES = 2 << 20;

  /** The {@link #level} of a write that means the same at every one. */
  public static final int ANY_LEVEL = 0;

  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Bytes::sha256);

  /**
   * What a {@code PUT} or a {@code DELETE} asks for.
   *
   * @param id what the store is asked for
   * @param post or a revision
   * @param content see {@link Edit#content}
   */
  public record Draft(byte[] id, Edit.Name name, byte @Nullable [] post, long content) {}

  private final byte[] record;
  private boolean keyed;
  private long key;
  private final long check;
  private long digest;
  private @Nullable Write secondAsk;
  private @Nullable Draft draft;
  private @Nullable WriteFence fence;
  private boolean hasNewId;
  private int level = ANY_LEVEL;
  private Outcome.@Nullable Stray stray;

  /**
   * @param record a post, subscribe, unsubscribe, respell, widen, fill, {@link Edit} or {@link
   *     SourceClaim}; it is not copied
   * @param retryKey a post's id, or a subscribe's or an edit's key, which are separate name spaces.
   *     A second write with this key is a duplicate if its record is the same, and otherwise a
   *     conflict.
   */
  public Write(byte[] record, byte @Nullable [] retryKey) {
    this(record, retryKey, record, record);
  }

  /**
   * The same, but it is {@code content}, and not the record, that a duplicate has in common.
   *
   * @param plainRecord what it has in common with a write that was stored without a digest
   */
  public Write(byte[] record, byte @Nullable [] retryKey, byte[] content, byte[] plainRecord) {
    this.record = checked(record);
    keyed = retryKey != null;
    if (retryKey == null) {
      key = 0;
      check = 0;
      digest = 0;
      return;
    }
    MessageDigest sha = SHA_256.get();
    Edit.Name name = nameOf(RecordKind.of(record, 0), retryKey);
    key = name.key();
    check = name.check() | Fingerprint.check(0, Bytes.getInt(sha.digest(plainRecord), 0));
    digest = Bytes.getLong(sha.digest(content), 0) | 1;
  }

  private static byte[] checked(byte[] record) {
    Edit.checkWrite(record, 0, record.length);
    int most = Edit.is(record, 0) ? MAX_EDIT_BYTES : MAX_RECORD_BYTES;
    if (record.length > most) {
      throw new IllegalArgumentException(
          "a record may have %d bytes, got %d".formatted(most, record.length));
    }
    return record;
  }

  static Edit.Name nameOf(RecordKind kind, byte[] retryKey) {
    MessageDigest sha = SHA_256.get();
    sha.update(kind.code());
    byte[] named = sha.digest(retryKey);
    return new Edit.Name(Bytes.getLong(named, 0), Fingerprint.check(Bytes.getU16(named, 8), 0));
  }

  Write(byte[] planRecord) {
    record = planRecord;
    keyed = false;
    key = 0;
    check = 0;
    digest = 0;
  }

  private Write(Write write, byte[] record, long otherCheck) {
    this.record = record;
    keyed = write.keyed;
    key = write.key;
    check = otherCheck;
    digest = write.digest;
    fence = write.fence;
    hasNewId = write.hasNewId;
    stray = write.stray;
    level = write.level;
  }

  /**
   * Notes the format level by whose rules this write was just made, and gives it back. The log then
   * takes it at no other.
   */
  public Write preparedFor(int formatLevel) {
    level = formatLevel;
    if (secondAsk != null) {
      secondAsk.level = formatLevel;
    }
    return this;
  }

  public int level() {
    return level;
  }

  /** The lowest that any of them was prepared for, or {@link #ANY_LEVEL}. */
  static int lowestLevel(List<Write> writes) {
    int lowest = ANY_LEVEL;
    for (Write write : writes) {
      if (write.level != ANY_LEVEL && (lowest == ANY_LEVEL || write.level < lowest)) {
        lowest = write.level;
      }
    }
    return lowest;
  }

  /**
   * This write, to be sent again after it was stale. It keeps the name that it has in a stray
   * sending, so that the log takes the two for one request, and only one of them stores anything.
   */
  public Write after(Outcome stale) {
    if (stale.stray() == null) {
      return this;
    }
    var again = new Write(this, record, check);
    again.draft = draft;
    again.stray = stale.stray();
    return again;
  }

  /** Null unless an earlier sending of it may yet reach the log. */
  public Outcome.@Nullable Stray stray() {
    return stray;
  }

  /** This write under a fence, if one is given and it has none of its own. */
  public Write under(@Nullable WriteFence given) {
    if (given == null || fence != null) {
      return this;
    }
    var fenced = new Write(this, record, check);
    fenced.fence = given;
    fenced.draft = draft;
    fenced.secondAsk = secondAsk == null ? null : secondAsk.under(given);
    return fenced;
  }

  public @Nullable WriteFence fence() {
    return fence;
  }

  /** This write, which an earlier release may also have stored with the other's plain record. */
  public Write orKnownAs(Write other) {
    var both = new Write(this, record, check);
    both.secondAsk = other.check == check ? null : new Write(this, record, other.check);
    return both;
  }

  /**
   * A write that rests on a lookup, before that is made. A retry of it is known by its key and
   * content, whatever the lookup finds.
   *
   * @param post what is to be live under the id, or null for nothing
   */
  public static Write draft(
      byte[] id, byte @Nullable [] post, byte @Nullable [] retryKey, byte[] content) {
    return of(new Draft(id, nameOf(RecordKind.POST, id), post, 0), retryKey, content);
  }

  private static Write of(Draft draft, byte @Nullable [] retryKey, byte[] content) {
    byte[] never = new Edit(Edit.UNREAD, draft.name, false, 0, List.of(), null).toRecord();
    var write = new Write(never, retryKey, content, never);
    write.draft = draft;
    return write;
  }

  /** The same for a write with no key, which may be a proxy's repeat. */
  public static Write keylessDraft(byte[] id, byte @Nullable [] post, byte[] content) {
    return of(new Draft(id, nameOf(RecordKind.POST, id), post, hashOf(content)), null, content);
  }

  /** The same for a revision, with a key or without. */
  public static Write draftOfSearch(byte[] revision, byte @Nullable [] retryKey, byte[] content) {
    SubscriptionKey key = Records.key(revision, 0, 0);
    var draft =
        new Draft(
            key.asId(),
            Edit.nameOfSearch(key.position()),
            revision,
            retryKey == null ? hashOf(content) : 0);
    // No key of a put begins so.
    return of(
        draft, retryKey == null ? null : new WireWriter().u8(0).bytes(retryKey).toBytes(), content);
  }

  private static long hashOf(byte[] content) {
    return Bytes.getLong(SHA_256.get().digest(content), 0) | 1;
  }

  /** Null unless this write still needs its lookup. The log would only call it stale. */
  public @Nullable Draft draft() {
    return draft;
  }

  /** This post, whose id was made just now, so that no other can have it. */
  public Write withNewId() {
    var made = new Write(this, record, check);
    made.hasNewId = true;
    return made;
  }

  /** What a post asks for if its id may be live, and otherwise null. It needs no lookup. */
  public @Nullable Draft draftOfPost() {
    if (hasNewId || !RecordKind.POST.isAt(record, 0)) {
      return null;
    }
    byte[] id = Records.id(record, 0, record.length);
    return id.length == 0
        ? null
        : new Draft(id, keyed ? new Edit.Name(key, check) : nameOf(RecordKind.POST, id), record, 0);
  }

  /** The record that it would add to the feed: a draft's post if it has one, or else its own. */
  public byte[] subject() {
    return (draft == null || draft.post == null) ? record : draft.post;
  }

  /** How many of them have a subject of one kind. */
  public static int count(List<Write> writes, RecordKind kind) {
    int count = 0;
    for (Write write : writes) {
      count += kind.isAt(write.subject(), 0) ? 1 : 0;
    }
    return count;
  }

  /** How many of them subscribe, or change a subscription. */
  public static int countSearches(List<Write> writes) {
    int count = 0;
    for (Write write : writes) {
      count += Revision.hasSearch(write.subject()) ? 1 : 0;
    }
    return count;
  }

  /** The same write, and so a retry of this one, with another {@link #subject}. */
  public Write withSubject(byte[] subject) {
    var other = new Write(this, draft == null ? subject : record, check);
    other.draft = draft == null ? null : new Draft(draft.id, draft.name, subject, draft.content);
    other.secondAsk = secondAsk == null ? null : secondAsk.withSubject(subject);
    return other;
  }

  /** This draft or post, as the edit that its lookup gave. */
  public Write as(Edit edit) {
    RecordKind kind = RecordKind.POST.isAt(record, 0) ? RecordKind.REPOST : RecordKind.EDIT;
    return new Write(this, checked(edit.toRecord(kind)), check);
  }

  /** This edit, of which any other with this name is a duplicate. */
  public Write knownAs(Edit.Name name) {
    var named = new Write(this, record, name.check());
    named.key = name.key();
    named.digest = -1;
    named.keyed = true;
    return named;
  }

  /** What to send after a conflict before believing it, if anything. */
  public @Nullable Write secondAsk() {
    return secondAsk;
  }

  public byte[] record() {
    return record;
  }

  /** Whether its sender gave it a retry key, so that it may be in the feed already. */
  public boolean isKeyed() {
    return keyed;
  }

  public long key() {
    return key;
  }

  public long check() {
    return check;
  }

  public long digest() {
    return digest;
  }
}

package org.nearwatch.core.record;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireWriter;

/**
 * What the store gives for a post that no node can read, so that a {@link Removal} can be made of
 * it. Its only word is one that nobody can type. Such a remove is <em>blind</em>: it goes to every
 * group and shard, and through every subscription. It needs {@link #LEVEL}.
 */
public final class StandIn {
  public static final int LEVEL = 2;

  public static final int LIKENESS_BYTES = 16;

  private static final byte[] WORDS = {'@', '*'};

  /** A gateway reads it as a body of the first version, with no text. */
  private static final int BODY_HEAD = 1 << 5;

  private StandIn() {}

  /** The id is empty if it is not known. */
  public static byte[] of(byte[] id) {
    return of(id, new byte[0]);
  }

  /** One that ends with the post's {@link #likeness}. */
  public static byte[] of(byte[] id, byte[] likeness) {
    WireWriter body = new WireWriter();
    if (id.length == 0) {
      body.u8(BODY_HEAD);
    } else {
      body.u8(BODY_HEAD | Records.BODY_HAS_ID).bytes(id);
    }
    return Records.post(0, 0, WORDS, body.raw(likeness, 0, likeness.length).toBytes());
  }

  /**
   * A digest of all that a search or a remove has to do with: a post's place, words and attributes.
   *
   * @param sha a SHA-256 that has taken nothing yet
   */
  public static byte[] likeness(byte[] post, MessageDigest sha) {
    int words = Records.wordsFrom(post, 0);
    int wordBytes = Records.wordsTo(post, 0) - words;
    int attributes = PostFacts.attributesFrom(post, 0);
    var head = new WireWriter(3 * Integer.BYTES);
    head.i32(Records.latE7(post, 0)).i32(Records.lonE7(post, 0)).i32(wordBytes);
    sha.update(head.array(), 0, head.size());
    sha.update(post, words, wordBytes);
    sha.update(post, attributes, Records.bodyFrom(post, 0) - attributes);
    return Arrays.copyOf(sha.digest(), LIKENESS_BYTES);
  }

  public static boolean is(byte[] post) {
    return hasWords(post, 0);
  }

  /** Whether the post that it stands for has the same remove as this one. */
  public static boolean isLike(byte[] standIn, byte[] post) {
    byte[] id = Records.id(post, 0, post.length);
    return Arrays.equals(standIn, of(id, likeness(post, Bytes.sha256())));
  }

  /**
   * A post like the one that it stands for, if that is this one as some level up to the present has
   * spelled it; or null. No node can reword a post that it cannot read.
   */
  public static byte @Nullable [] recover(
      byte[] standIn, byte[] post, PostSpeller speller, int presentLevel) {
    if (isLike(standIn, post)) {
      return post;
    }
    try {
      for (int level = FormatLevel.FIRST; level < presentLevel; level++) {
        byte[] earlier = speller.respell(post, level);
        if (isLike(standIn, earlier)) {
          return earlier;
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("a post that has just been parsed cannot be split again", e);
    }
    return null;
  }

  public static boolean isBlindRemove(byte[] data, int at) {
    return RecordKind.REMOVE.isAt(data, at) && hasWords(data, at);
  }

  private static boolean hasWords(byte[] data, int at) {
    return Arrays.equals(
        data, Records.wordsFrom(data, at), Records.wordsTo(data, at), WORDS, 0, WORDS.length);
  }
}

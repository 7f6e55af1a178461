package org.nearwatch.gateway.json;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteFence;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;

/** One write after parsing: a request's body, or a line of a batch. */
public sealed interface Line {
  /**
   * Ready for the log.
   *
   * @param id a post's, or that of the subscription to change or end; empty for a subscribe
   * @param key empty if it has none
   * @param json a batch's line as it came, while a finalize could call for parsing it again
   */
  record Good(Op op, String id, String key, Write write, byte @Nullable [] json) implements Line {
    Good(Op op, String id, String key, Write write) {
      this(op, id, key, write, null);
    }

    public Good withJson(byte[] line) {
      return new Good(op, id, key, write, line);
    }

    Good under(@Nullable WriteFence fence) {
      return fence == null ? this : new Good(op, id, key, write.under(fence), json);
    }

    /**
     * By how much the record outgrows twice its JSON, which is room for a text and its words.
     * Spelling out ligatures can make it twelve times as long.
     */
    public int excessBytes(int jsonBytes) {
      return Math.max(0, write.subject().length - 2 * jsonBytes);
    }
  }

  /** A good line whose record is far longer than its JSON, kept as JSON until its turn comes. */
  record Swollen(byte[] json) implements Line {}

  /** A put that breaks no rule, and was only to be checked. */
  record Checked(String id) implements Line {}

  record Bad(Problem problem) implements Line {}

  static Good unsubscribe(String id, Seal seal) {
    SubscriptionKey key = seal.open(id);
    if (key == null) {
      throw Problem.neverIssued(id);
    }
    return new Good(Op.UNSUBSCRIBE, id, "", new Write(Records.unsubscribe(key), null));
  }
}

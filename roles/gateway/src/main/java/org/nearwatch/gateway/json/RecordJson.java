package org.nearwatch.gateway.json;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.nearwatch.core.record.BlindExpiry;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.Seal;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.Stored;

/** Turns the feed's records back into the fields that were written. */
public final class RecordJson {
  private RecordJson() {}

  /** Whether {@link #feed} shows a record. The others are the cluster's own. */
  public static boolean isShown(byte[] record, int at, int length) {
    return switch (RecordKind.of(record, at)) {
      case POST, REMOVE, SUBSCRIBE -> true;
      case REVISE -> Revision.isSent(record, at);
      case UNSUBSCRIBE -> !BlindExpiry.isRepeat(record, at, length);
      case RESPELL, WIDEN, FILL, SLEEP, KEEP, NOTE, PLAN, EDIT, CLAIM, REPOST -> false;
    };
  }

  /** A line for each of the first {@code limit} records after a position that are shown. */
  public static byte[] feed(List<Tick> ticks, long after, int limit, Seal seal) {
    var out = new JsonOut();
    int[] left = {limit};
    for (Tick tick : ticks) {
      tick.forEach(
          (position, record, at, length) -> {
            if (position > after && isShown(record, at, length) && left[0]-- > 0) {
              feedLine(out, seal, position, record, at, length);
            }
          });
    }
    return out.toBytes();
  }

  private static void feedLine(
      JsonOut out, Seal seal, long position, byte[] record, int at, int length) {
    RecordKind kind = RecordKind.of(record, at);
    if (kind == RecordKind.POST) {
      post(out.raw("{\"op\":\"post\","), position, record, at, length);
    } else if (kind == RecordKind.REMOVE) {
      out.raw("{\"op\":\"remove\",\"id\":\"").raw(Records.id(record, at, length));
      out.raw("\",\"position\":")
          .number(position)
          .raw(",\"post\":")
          .number(Removal.post(record, at));
      out.raw(",\"reason\":").string(Removal.reason(record, at).name().toLowerCase(Locale.ROOT));
    } else if (BlindExpiry.is(record, at, length)) {
      out.raw("{\"op\":\"unsubscribe\",\"id\":\"\",\"position\":").number(position);
      out.raw(",\"subscribe\":").number(Records.target(record, at));
    } else {
      out.raw("{\"op\":")
          .string(
              kind == RecordKind.SUBSCRIBE
                  ? "subscribe"
                  : kind == RecordKind.REVISE ? "resubscribe" : "unsubscribe");
      out.raw(",\"id\":\"").raw(seal.idOf(Records.key(record, at, position)));
      out.raw("\",\"position\":").number(position);
    }
    if (kind == RecordKind.UNSUBSCRIBE && Records.isExpiry(record, at, length)) {
      out.raw(",\"reason\":\"expired\"");
    } else if (kind == RecordKind.SUBSCRIBE || kind == RecordKind.REVISE) {
      int search = Revision.searchAt(record, at);
      var body = new RecordBody(record, search, at + length - search);
      if (!body.name.isEmpty()) {
        body.name.appendTo(out.raw(",\"key\":\"")).raw('"');
      }
      subscription(out, record, search, body);
    }
    out.raw("}\n");
  }

  /** A page of subscriptions, each as a read shows it but for its position and matches. */
  public static byte[] listing(Listing page, Seal seal) {
    var out = new JsonOut().raw("{\"subscriptions\":[");
    String gap = "";
    for (Stored each : page.subscribes()) {
      byte[] record = Revision.searchOf(each.record());
      SubscriptionKey key = Records.key(each.record(), 0, each.position());

      out.raw(gap).raw("{\"id\":\"").raw(seal.idOf(key));
      out.raw("\",\"since\":").number(each.position());
      subscription(out, record, 0, new RecordBody(record, 0, record.length));
      out.raw('}');
      gap = ",";
    }
    out.raw(']');
    if (page.more()) {
      out.raw(",\"cursor\":\"").number(page.subscribes().getLast().position()).raw('"');
    }
    return out.raw("}\n").toBytes();
  }

  /** A subscribe that has no owner, as if it had been sent with this one. */
  public static byte[] owned(byte[] subscribe, byte[] owner) {
    byte[] member = new JsonOut().raw("\"owner\":\"").raw(owner).raw('"').toBytes();
    return SubscribeFacts.owned(subscribe, owner, RecordBody.withField(subscribe, member));
  }

  /** A live post, as a match shows it but for its distance, and with the end of its lifetime. */
  public static byte[] post(Stored post) {
    var out = new JsonOut().raw('{');
    byte[] record = post.record();
    post(out, post.position(), record, 0, record.length);
    if (post.renewedAt() > 0) {
      out.raw(",\"renewed_position\":").number(post.renewedAt());
    }
    PostFields.showLifeEnd(PostFacts.lifeEndMillis(record), out);
    return out.raw("}\n").toBytes();
  }

  /**
   * Whether two posts were sent with the same fields. Their words may still differ, if two releases
   * split them, and so may an expiry that came from the cluster's setting.
   */
  public static boolean haveSameFields(byte[] post, byte[] other) {
    return Arrays.equals(post, other)
        || (mayDifferInExpiryAlone(post, other)
            && Arrays.equals(sentFields(post), sentFields(other)));
  }

  /** A quick test that most edits fail, since they change the place or the data. */
  public static boolean mayDifferInExpiryAlone(byte[] post, byte[] other) {
    RecordBody.Piece data = new RecordBody(post, 0, post.length).data;
    RecordBody.Piece others = new RecordBody(other, 0, other.length).data;
    return Records.latE7(post, 0) == Records.latE7(other, 0)
        && Records.lonE7(post, 0) == Records.lonE7(other, 0)
        && Arrays.equals(post, data.from(), data.to(), other, others.from(), others.to());
  }

  private static byte[] sentFields(byte[] post) {
    var json = new JsonOut();
    plainFields(json, 0, post, 0, post.length);
    WireWriter out = new WireWriter().bytes(json.array(), 0, json.size());
    PostFields.writeSent(PostFacts.of(post, 0), out);
    return out.toBytes();
  }

  /** A post's fields, without braces. */
  static void post(JsonOut out, long position, byte[] record, int at, int length) {
    plainFields(out, position, record, at, length);
    PostFields.show(record, at, out);
  }

  private static void plainFields(JsonOut out, long position, byte[] record, int at, int length) {
    var body = new RecordBody(record, at, length);
    body.name.appendTo(out.raw("\"id\":\"")).raw("\",\"position\":").number(position);
    place(out, record, at);
    body.appendText(out.raw(",\"text\":\""));
    body.keywords.appendTo(out.raw("\",\"keywords\":[")).raw(']');
    if (!body.data.isEmpty()) {
      body.data.appendTo(out.raw(",\"data\":"));
    }
  }

  /** What a subscription asks for, each field after a comma. */
  static void subscription(JsonOut out, byte[] record, int at, RecordBody body) {
    place(out, record, at);
    if (!body.keywords.isEmpty()) {
      body.keywords.appendTo(out.raw(",\"keywords\":[")).raw(']');
    }
    if (Records.k(record, at) > 0) {
      out.raw(",\"k\":").number(Records.k(record, at));
    }
    byte[] data = SubscribeFacts.of(record, at).tags().get(Tags.Tag.DATA);
    if (data != null) {
      out.raw(",\"data\":").raw(data);
    }
    if (!body.data.isEmpty()) {
      body.data.appendTo(out.raw(','));
    }
  }

  private static void place(JsonOut out, byte[] record, int at) {
    out.raw(",\"lat\":").degrees(Records.latE7(record, at));
    out.raw(",\"lon\":").degrees(Records.lonE7(record, at));
  }
}

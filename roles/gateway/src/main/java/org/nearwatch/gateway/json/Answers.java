package org.nearwatch.gateway.json;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;

/** Renders what became of a write, and problem documents. */
public final class Answers {
  private Answers() {}

  /** Why a write is not in the feed, or null if it is. */
  public static @Nullable Problem problem(Line.Good line, Outcome outcome) {
    if (outcome.isInFeed()) {
      return null;
    }
    return failure(
        outcome,
        line.op() == Op.POST
            ? "id " + Problem.quote(line.id())
            : "key " + Problem.quote(line.key()));
  }

  /** Why a write is not in the feed, given in words what a retry of it is known by. */
  public static Problem failure(Outcome outcome, String name) {
    return switch (outcome.status()) {
      case ENDED -> ended();
      case OTHER_OWNER ->
          new Problem(
              409,
              "owner must be the one that the subscription was made with, or be left out; nothing"
                  + " was stored");
      case STORED, DUPLICATE -> throw new IllegalArgumentException("no failure: " + outcome);
      case CONFLICT ->
          new Problem(
              409, name + " was used before with other content; a retry must repeat it unchanged");
      case FENCED -> fenced(outcome.position());
      case WITHHELD -> withheld(outcome.position());
      case EXPIRED ->
          Problem.invalid("expires_at of a subscription must be a time that has not passed");
      case REJECTED ->
          Problem.unavailable("no matcher takes subscriptions yet; nothing was stored");
      case REFUSED -> Problem.busy(outcome.reason());
      case UNSERVED -> Problem.unavailable(outcome.reason());
      case DISK_FULL -> Problem.unavailable(outcome.reason() + "; nothing was stored");
      case NO_STORE -> Problem.unavailable(outcome.reason() + "; nothing was stored");
      case OVER_SHARE -> Problem.busy(outcome.reason());
      case OUTDATED ->
          Problem.unavailable(
              "the cluster's format level changed while this write was on its way; nothing was"
                  + " stored");
      case STALE ->
          Problem.unavailable(
              "the time ran out while this write waited for others to the same id, or for the store"
                  + " to catch up; nothing was stored");
      case UNKNOWN ->
          Problem.unavailable(
              "the log did not answer in time, so the write may or may not be stored; a retry is"
                  + " safe with the same id or key");
    };
  }

  static Problem ended() {
    return new Problem(
        410, "the subscription has ended, and cannot be changed; nothing was stored");
  }

  private static Problem withheld(long position) {
    String detail =
        "an equal write came before, and another to this id since, so this could be a proxy's late"
            + " repeat; nothing was changed. If you mean it, send it with a new random `key` (in a"
            + " DELETE, as ?key=) and the header `Nearwatch-Seen: "
            + position
            + "`";
    return new Problem(428, detail, position);
  }

  public static Problem fenced(long feedEnd) {
    String detail =
        "the source may have another writer: it was claimed after the position given, or the log"
            + " cannot rule that out, as after a restore; nothing was stored";
    return new Problem(409, detail, feedEnd).marked("fenced");
  }

  /** The id of a write that is in the feed. */
  public static String id(Line.Good line, Outcome outcome, Seal seal) {
    return line.op() == Op.SUBSCRIBE ? seal.idOf(Objects.requireNonNull(outcome.key())) : line.id();
  }

  /** Whether the write has made something that was not there. */
  public static boolean creates(Op op, Outcome outcome) {
    Edit.Effect effect = outcome.effect();
    return outcome.status() == Outcome.Status.STORED
        && (op == Op.PUT
            ? Objects.requireNonNull(effect).old() == 0
            : op == Op.POST || op == Op.SUBSCRIBE);
  }

  public static JsonOut receipt(JsonOut out, Op op, String id, Outcome outcome) {
    Edit.Effect effect = outcome.effect();
    boolean duplicate = outcome.status() == Outcome.Status.DUPLICATE;
    out.raw("{\"id\":").string(id).raw(",\"position\":");
    if (effect == null) {
      out.number(outcome.position());
    } else if (op == Op.WITHDRAW) {
      out.number(outcome.position()).raw(",\"removed\":" + effect.changed());
    } else if (effect.changed()) {
      out.number(outcome.position() - 1)
          .raw(effect.old() > 0 ? ",\"replaced\":" + effect.old() : "");
    } else {
      out.number(effect.old());
      duplicate = true;
    }
    PostFields.showLifeEnd(outcome.lifeEndMillis(), out);
    return out.raw(duplicate ? ",\"duplicate\":true}\n" : "}\n");
  }

  /**
   * The field that tells a client which other writes may pass one that was refused, if any may.
   *
   * @param wasPassed whether a later line was stored. The log has then turned this one away for a
   *     cause of its own, which a lost answer had
   */
  public static @Nullable String mark(Outcome outcome, boolean wasPassed) {
    return switch (outcome.status()) {
      case REFUSED, UNSERVED -> "singly";
      case DISK_FULL -> "full";
      case REJECTED -> wasPassed ? "singly" : null;
      default -> wasPassed && outcome.stopsLaterWrites() ? "singly" : null;
    };
  }

  /** A batch's answer to a line that failed. */
  public static JsonOut failedLine(JsonOut out, Problem problem, @Nullable String mark) {
    members(out.raw("{\"error\":"), problem);
    return mark == null ? out.raw("}}\n") : out.raw(",\"").raw(mark).raw("\":true}}\n");
  }

  /** An RFC 9457 document. Its type is the default, so its title is the status's own phrase. */
  public static JsonOut document(JsonOut out, Problem problem) {
    return members(out, problem).raw('}');
  }

  private static JsonOut members(JsonOut out, Problem problem) {
    out.raw("{\"type\":\"about:blank\",\"title\":");
    out.string(HttpResponseStatus.valueOf(problem.status()).reasonPhrase());
    out.raw(",\"status\":").number(problem.status());
    if (problem.position() > 0) {
      out.raw(",\"position\":").number(problem.position());
    }
    if (problem.oldest() >= 0) {
      out.raw(",\"oldest\":").number(problem.oldest());
    }
    if (!problem.mark().isEmpty()) {
      out.raw(",\"").raw(problem.mark()).raw("\":true");
    }
    return out.raw(",\"detail\":").string(problem.detail());
  }

  public static void checked(JsonOut out, Line.Checked line) {
    out.raw("{\"id\":").string(line.id()).raw(",\"position\":0,\"checked\":true}\n");
  }
}

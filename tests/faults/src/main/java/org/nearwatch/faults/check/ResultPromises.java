package org.nearwatch.faults.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.nearwatch.faults.check.TrueResults.Known;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.Event.Match;
import org.nearwatch.faults.history.RunHistory;

/** The validators of what reads and streams show. */
final class ResultPromises {
  /** Distances are shown to a decimetre, and the chord loses some more next to the antipode. */
  private static final double SHOWN_METERS = 0.0501;

  private static final double ANTIPODE_METERS = 20_015_000;

  private ResultPromises() {}

  static void exact(Truth truth, Verdict verdict) {
    for (RunHistory.Read read : truth.history.reads) {
      Event.Result result = read.result();
      ClientWrite.Subscribe made = truth.subscribe(read.id());
      verdict.expect(
          result.id().equals(read.id())
              && read.since() == truth.since(read.id())
              && read.echo()
                  .equals(
                      new ClientWrite.Subscribe(
                          "", made.location(), made.keywords(), made.k(), made.existing())),
          "not the subscription that was made",
          made,
          read);
      compare(truth, verdict, result.id(), result.position(), result.matches());
    }
    for (RunHistory.Stream stream : truth.history.streams) {
      Map<String, List<Match>> shown = new HashMap<>();
      for (Event event : stream.events()) {
        if (event instanceof Event.Result result) {
          compare(truth, verdict, result.id(), result.position(), result.matches());
        } else if (event instanceof Event.Delta delta
            && (stream.knownAt() == 0 || truth.knows(delta.id()))) {
          // Where posts leave, a resume may repeat one that has been out of the result meanwhile.
          boolean mayRepeat = !shown.containsKey(delta.id()) && !truth.history.removals.isEmpty();
          List<Match> before = shown.computeIfAbsent(delta.id(), id -> held(truth, stream, id));
          List<Match> matches = apply(before, delta, mayRepeat, verdict);
          shown.put(delta.id(), matches);
          compare(truth, verdict, delta.id(), delta.position(), matches);
        }
      }
    }
  }

  private static boolean isHeld(Truth truth, RunHistory.Stream stream, String id) {
    return stream.knownAt() > 0 && truth.since(id) <= stream.knownAt();
  }

  /** What a stream's client said that it holds. */
  private static List<Match> held(Truth truth, RunHistory.Stream stream, String id) {
    return isHeld(truth, stream, id) ? truth.matches(id, stream.knownAt()) : List.of();
  }

  /**
   * A resume must leave out the subscriptions that have gained no match since its known position,
   * unless a rebuild of their group, or a wait for the store, has hidden that.
   */
  static void resumesSendOnlyNews(Truth truth, Verdict verdict) {
    for (RunHistory.Stream stream : truth.history.streams) {
      for (Event event : stream.events()) {
        String id =
            switch (event) {
              case Event.Result result -> result.id();
              case Event.Delta delta -> delta.id();
              default -> null;
            };
        if (id != null && isHeld(truth, stream, id) && truth.knows(id)) {
          verdict.expect(
              truth.nextChange(id, stream.knownAt()) <= event.position()
                  || truth.mayWaitAt(id, stream.knownAt())
                  || truth.history.rebuilds.stream()
                      .filter(rebuild -> mayHold(truth, rebuild, id))
                      .map(RunHistory.Rebuild::position)
                      .anyMatch(at -> at >= stream.knownAt() && at <= event.position()),
              "sent again, though unchanged since",
              stream.knownAt(),
              event);
        }
      }
    }
  }

  /**
   * The API tells only a group's area, which groups split by keyword, hash or lane share. It tells
   * nothing of one that came and went between two looks at the plan.
   */
  private static boolean mayHold(Truth truth, RunHistory.Rebuild rebuild, String id) {
    Map<Integer, RunHistory.Area> areas = truth.history.areas;
    RunHistory.Area area =
        areas.get(areas.containsKey(rebuild.fresh()) ? rebuild.fresh() : rebuild.group());
    return area == null || area.contains(truth.subscribe(id).location());
  }

  private static List<Match> apply(
      List<Match> before, Event.Delta delta, boolean mayRepeat, Verdict verdict) {
    Map<Long, Match> known = new HashMap<>();
    before.forEach(match -> known.put(match.position(), match));
    List<Long> lacking = delta.order().stream().filter(at -> !known.containsKey(at)).toList();
    delta.added().forEach(match -> known.put(match.position(), match));
    List<Match> after = new ArrayList<>();
    for (long position : delta.order()) {
      Match match = known.get(position);
      if (match != null) {
        after.add(match);
      }
    }
    verdict.expect(
        (mayRepeat || lacking.size() == delta.added().size())
            && after.size() == delta.order().size(),
        "a delta added other posts than its client lacked (lacked, got)",
        lacking,
        delta);
    return after;
  }

  static void compare(Truth truth, Verdict verdict, String id, long position, List<Match> shown) {
    if (position < truth.since(id)) {
      verdict.expect(false, "a result from before its subscribe", id, position);
    }
    if (!truth.knows(id)) {
      return;
    }
    List<Known> expected = truth.result(id, position);
    Geometry pin = Geometry.of(truth.subscribe(id).location());
    boolean same = expected.size() == shown.size();
    for (int i = 0; same && i < shown.size(); i++) {
      Known known = expected.get(i);
      Match match = shown.get(i);
      double meters = pin.meters(known.at());
      same =
          known.position() == match.position()
              && known.post().equals(match.post())
              && Math.abs(meters - match.meters()) <= (meters > ANTIPODE_METERS ? 1 : SHOWN_METERS);
    }
    verdict.expect(
        same,
        "a wrong result (subscription, since, position, expected, shown)",
        truth.subscribe(id),
        truth.since(id),
        position,
        same ? "" : expected.stream().map(Known::position).toList(),
        shown);
  }

  /** Each result that the client holds is the one as of the {@code progress}. */
  static void progressIsTrue(Truth truth, Verdict verdict) {
    for (RunHistory.Stream stream : truth.history.streams) {
      Map<String, Long> heldAsOf = new HashMap<>();
      Map<String, Long> staleFrom = new HashMap<>();
      BiConsumer<String, Long> hold =
          (id, at) -> {
            heldAsOf.put(id, at);
            staleFrom.put(id, truth.nextChange(id, at));
          };
      for (String id : stream.ids()) {
        staleFrom.put(id, Long.MIN_VALUE);
        if (isHeld(truth, stream, id)) {
          hold.accept(id, stream.knownAt());
          // The client may hold any result up to the floor, so a change by then is owed.
          if (truth.nextChangeToShow(id, stream.knownAt())
              <= floor(truth, stream.floor(), stream.sentNanos())) {
            heldAsOf.remove(id);
          }
        }
      }
      for (Event event : stream.events()) {
        switch (event) {
          case Event.Result(_, long at, String id, _) -> hold.accept(id, at);
          case Event.Delta(_, long at, String id, _, _) -> hold.accept(id, at);
          case Event.End end -> staleFrom.put(end.id(), Long.MAX_VALUE);
          case Event.Progress(_, long at) -> {
            // A post may have come and gone, which leaves the result as it was.
            for (String id : stream.ids()) {
              Long held = heldAsOf.get(id);
              if (held != null
                  && staleFrom.getOrDefault(id, Long.MAX_VALUE) <= at
                  && at < truth.endedBy(id)
                  && truth.result(id, held).equals(truth.result(id, at))) {
                hold.accept(id, at);
              }
            }
            var first = Collections.min(staleFrom.entrySet(), Map.Entry.comparingByValue());
            verdict.expect(
                at < first.getValue() || !truth.knows(first.getKey()),
                "progress passed a change that was not sent",
                event,
                first);
          }
        }
      }
    }
  }

  static void neverGoBack(Truth truth, Verdict verdict) {
    for (RunHistory.Read read : truth.history.reads) {
      long floor = floor(truth, read.floor(), read.sentNanos());
      verdict.expect(read.result().position() >= floor, "a read fell short of", floor, read);
    }
    for (RunHistory.Stream stream : truth.history.streams) {
      long floor = floor(truth, stream.floor(), stream.sentNanos());
      for (Event event : stream.events()) {
        verdict.expect(event.position() >= floor, "an event fell short of", floor, event);
        floor = Math.max(floor, event.position());
      }
    }
  }

  private static long floor(Truth truth, long asked, long sentNanos) {
    return asked == RunHistory.DEFAULT_FLOOR ? truth.seenBefore(sentNanos) : asked;
  }

  /** A subscription ends when it is unsubscribed, and not otherwise. */
  static void endWhenAsked(Truth truth, Verdict verdict) {
    for (RunHistory.Gone gone : truth.history.gone) {
      verdict.expect(wasAsked(truth, gone.id(), gone.atNanos()), "gone unasked", gone);
    }
    for (RunHistory.Read read : truth.history.reads) {
      Event.Result result = read.result();
      verdict.expect(result.position() < truth.endedBy(result.id()), "read past its end", read);
    }
    for (RunHistory.Stream stream : truth.history.streams) {
      Set<String> open = new HashSet<>(stream.ids());
      for (Event event : stream.events()) {
        switch (event) {
          case Event.Result(_, long at, String id, _) ->
              verdict.expect(open.contains(id) && at < truth.endedBy(id), "past its end", event);
          case Event.Delta(_, long at, String id, _, _) ->
              verdict.expect(open.contains(id) && at < truth.endedBy(id), "past its end", event);
          case Event.End(long atNanos, long at, String id, String reason) ->
              verdict.expect(
                  open.remove(id)
                      && reason.equals("unsubscribed")
                      && wasAsked(truth, id, atNanos)
                      && at
                          > truth.seenBefore(truth.unsubscribeSentNanos.getOrDefault(id, atNanos)),
                  "ended unasked, twice, or at a position before its unsubscribe",
                  event);
          case Event.Progress _ -> {}
        }
      }
    }
  }

  private static boolean wasAsked(Truth truth, String id, long nanos) {
    return truth.unsubscribeSentNanos.getOrDefault(id, Long.MAX_VALUE) < nanos;
  }
}

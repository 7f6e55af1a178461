package org.nearwatch.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.bench.http.EventSplitter;
import org.nearwatch.bench.report.Report.Break;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Report.StreamTrace;
import org.nearwatch.bench.report.Report.View;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Tidewell;

/**
 * What one stream has said, over all its connections. Every event is held to the order of
 * positions; only those of checked subscriptions are decoded and kept. Confined to the stream's
 * loop.
 */
final class StreamRecord implements EventSplitter.Listener {
  private static final class Member {
    final Issued issued;
    final List<Shown> events = new ArrayList<>(0);
    long[] order = AnswerParser.NO_MATCHES;

    /** What the gateway may take it to hold, and so must leave out of the next delta. */
    long[] notOwed = AnswerParser.NO_MATCHES;

    boolean greeted;
    boolean ended;

    Member(Issued issued) {
      this.issued = issued;
    }
  }

  private static final String NOT_WATCHED =
      "an event is for a subscription that has ended or was not asked for";

  private final Observations seen;
  private final RunClock clock;
  private final Tidewell tidewell;
  private final AnswerParser answers;
  private final RunOptions options;
  private final boolean slow;
  private final Map<String, Member> live = new LinkedHashMap<>();
  private final List<Member> checked = new ArrayList<>();
  private final LongArrayList progressSteps = new LongArrayList();
  private final IntArrayList progressWaits = new IntArrayList();
  private final List<Break> breaks = new ArrayList<>();
  private volatile long progressPosition;
  private int progressMillis;
  private List<Member> asked = List.of();
  private long knownAt;
  private int ungreeted;
  private boolean broken;
  private long floor;
  private long position;

  StreamRecord(Context context, Observations seen, List<Issued> members, boolean slow) {
    this.seen = seen;
    this.slow = slow;
    clock = context.clock();
    options = context.options();
    answers = new AnswerParser(context, seen);
    tidewell = context.tidewell();
    for (Issued issued : members) {
      var member = new Member(issued);
      live.put(issued.id, member);
      if (issued.checked) {
        checked.add(member);
      }
    }
  }

  /** Prepares for a new connection, and returns the body of its request. */
  byte[] begin() throws IOException {
    asked = List.copyOf(live.values());
    knownAt = options.resumeInFull ? 0 : progressPosition;
    ungreeted = live.size();
    for (Member member : live.values()) {
      member.greeted = false;
      member.notOwed = Arrays.stream(member.order).filter(post -> post <= knownAt).toArray();
    }
    Map<String, Object> request = new LinkedHashMap<>();
    request.put("subscriptions", live.keySet());
    request.put(options.plainDeltas ? "delta" : "compact", true);
    if (knownAt > 0) {
      request.put("known_at", knownAt);
    }
    if (position > 0) {
      request.put("min_position", position);
    }
    floor = position > 0 ? position : seen.highestPosition();
    return AnswerParser.JSON.writeValueAsBytes(request);
  }

  /** Notes that the connection was lost, having last been heard from at a time. */
  void lost(int heardMillis) {
    if (!broken) {
      broken = true;
      breaks.add(new Break(heardMillis, Integer.MAX_VALUE));
    }
  }

  @Override
  public void onEvent(String type, long id, byte[] bytes, int offset, int length)
      throws IOException {
    if (id < 0) {
      throw new IOException("an event has no id: " + AnswerParser.text(bytes, offset, length));
    }
    if (id < floor) {
      seen.violations.add(
          Promise.ORDER, "a stream's %s at %d came after %d".formatted(type, id, floor));
    }
    floor = id;
    position = id;
    switch (type) {
      case "progress" -> onProgress(id);
      case "result" -> onResult(id, bytes, offset, length);
      case "results" -> onResults(id, bytes, offset, length);
      case "end" -> onEnd(id, AnswerParser.JSON.readTree(bytes, offset, length));
      default -> throw new IOException("an event has the unknown type " + type);
    }
  }

  private void onProgress(long at) {
    seen.count(Counter.PROGRESS_EVENTS, 1);
    seen.saw(at);
    if (ungreeted > 0 && knownAt > 0) {
      // Those that had no event are unchanged, which the brute force holds this progress to.
      asked.forEach(this::greet);
    } else if (ungreeted > 0) {
      seen.violations.add(
          Promise.PROGRESS,
          "a progress at %d came before the first event of %d subscriptions"
              .formatted(at, ungreeted));
    }
    if (!checked.isEmpty()) {
      int nowMillis = clock.millis();
      progressSteps.add(at - progressPosition);
      progressWaits.add(nowMillis - progressMillis);
      progressMillis = nowMillis;
    }
    progressPosition = at;
  }

  private void onResult(long at, byte[] bytes, int offset, int length) throws IOException {
    seen.count(Counter.RESULT_EVENTS, 1);
    if (ungreeted == 0 && checked.isEmpty()) {
      return;
    }
    Member member = named(AnswerParser.field("id", bytes, offset, length));
    noteResult(member);
    if (member.issued.checked) {
      keep(member, at, AnswerParser.JSON.readTree(bytes, offset, length));
    }
  }

  private void onResults(long at, byte[] bytes, int offset, int length) throws IOException {
    IntArrayList indexes = CompactEvent.subscriptions(bytes, offset, length);
    seen.count(Counter.RESULT_EVENTS, indexes.size());
    JsonNode event = null;
    for (int i = 0; i < indexes.size(); i++) {
      int index = indexes.getInt(i);
      if (index < 0 || index >= asked.size() || asked.get(index).ended) {
        throw new IOException(NOT_WATCHED);
      }
      Member member = asked.get(index);
      noteResult(member);
      if (member.issued.checked) {
        event = event == null ? AnswerParser.JSON.readTree(bytes, offset, length) : event;
        keep(member, at, CompactEvent.asDelta(event, i, member.order));
      }
    }
  }

  private void noteResult(Member member) {
    greet(member);
    if (!member.issued.hadFirstResult) {
      member.issued.hadFirstResult = true;
      if (member.issued.lateWatchMillis > 0) {
        seen.waited(seen.lateWatches, member.issued.lateWatchMillis);
      } else if (!slow) {
        boolean existing = tidewell.filter(member.issued.number).existing();
        seen.waited(
            existing ? seen.firstResultsWithExisting : seen.firstResults, member.issued.dueMillis);
      }
    }
  }

  private void keep(Member member, long at, JsonNode result) throws IOException {
    Shown shown = answers.shown(member.issued, result, member.notOwed, progressSteps.size());
    if (shown.position() != at) {
      throw new IOException("a result at %d has the id %d".formatted(shown.position(), at));
    }
    member.order = shown.order();
    member.notOwed = shown.order();
    member.events.add(shown);
  }

  private void onEnd(long at, JsonNode end) throws IOException {
    Member member = named(end.path("id").asText());
    greet(member);
    if (!member.issued.dropSent || !end.path("reason").asText().equals("unsubscribed")) {
      seen.violations.add(
          Promise.ENDS,
          "the subscription made at %d got %s".formatted(member.issued.position, end));
    }
    live.remove(member.issued.id);
    member.ended = true;
    member.events.add(
        new Shown(
            at,
            clock.millis(),
            progressSteps.size(),
            AnswerParser.NO_MATCHES,
            AnswerParser.NO_MATCHES));
  }

  private Member named(String id) throws IOException {
    Member member = live.get(id);
    if (member == null) {
      throw new IOException(NOT_WATCHED);
    }
    return member;
  }

  private void greet(Member member) {
    if (!member.greeted) {
      member.greeted = true;
      if (--ungreeted == 0 && broken) {
        broken = false;
        breaks.add(new Break(breaks.removeLast().fromMillis(), clock.millis()));
      }
    }
  }

  /**
   * Tells whether every subscription has had an event, or a progress, on the present connection.
   */
  boolean isCurrent() {
    return ungreeted == 0;
  }

  boolean allEnded() {
    return live.isEmpty();
  }

  /** Returns the position of the latest progress event, or 0. Any thread may ask. */
  long progress() {
    return progressPosition;
  }

  StreamTrace trace() {
    List<View> views =
        checked.stream()
            .map(m -> new View(m.issued.number, List.copyOf(m.events), m.ended))
            .toList();
    return new StreamTrace(
        slow, progressSteps.toLongArray(), progressWaits.toIntArray(), List.copyOf(breaks), views);
  }
}

package org.nearwatch.bench.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.alerts.AlertFollower.Heard;
import org.nearwatch.bench.check.Point;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.Offer;
import org.nearwatch.workload.SavedSearch;

/** Tries every put of a run on each checked search, and holds readers to what that calls for. */
final class AlertGate {
  /** Allows for a distance that is rounded to a tenth of a metre. */
  private static final double DISTANCE_SLACK_METERS = 0.051;

  /**
   * What one reader got on all its connections.
   *
   * @param progressMillis of each connection, when each progress came
   */
  record Reading(String name, List<Heard> heard, List<NavigableMap<Long, Integer>> progressMillis) {
    /** By when all its connections had passed a position, or the greatest value. */
    int passedMillis(long position) {
      return progressMillis.stream()
          .map(each -> each.ceilingEntry(position))
          .mapToInt(entry -> entry == null ? Integer.MAX_VALUE : entry.getValue())
          .max()
          .orElseThrow();
    }
  }

  /** The causes that a put has for a search's two versions, of which at least one is not null. */
  private record Call(
      AcknowledgedWrites.Put put, @Nullable String first, @Nullable String edited) {}

  private final AlertLoad load;
  private final AcknowledgedWrites writes;
  private final Violations violations;
  private final Long2LongMap numbers = new Long2LongOpenHashMap();
  private final List<AcknowledgedWrites.Put> puts;
  private final int[] lats;
  private final int[] lons;
  private final Map<Long, List<Call>> calls;

  /** The readers began after a position. */
  AlertGate(
      AlertLoad load,
      SearchCast cast,
      AcknowledgedWrites writes,
      long after,
      Violations violations) {
    this.load = load;
    this.writes = writes;
    this.violations = violations;
    writes.puts.forEach(put -> numbers.put(put.position(), put.number()));
    puts = writes.puts.stream().filter(put -> put.position() > after).toList();
    lats = puts.parallelStream().mapToInt(put -> load.offer(put.number()).post().latE7()).toArray();
    lons = puts.parallelStream().mapToInt(put -> load.offer(put.number()).post().lonE7()).toArray();
    calls =
        writes
            .searches
            .keySet()
            .longStream()
            .filter(cast::isChecked)
            .boxed()
            .toList()
            .parallelStream()
            .collect(Collectors.toConcurrentMap(search -> search, this::callsFor));
  }

  int checkedSearches() {
    return calls.size();
  }

  private List<Call> callsFor(long search) {
    AcknowledgedWrites.Life life = writes.searches.get(search);
    var first = new SearchJudge(load.search(search, 0));
    var edited = life.editedAt == Long.MAX_VALUE ? null : new SearchJudge(load.search(search, 1));
    List<Call> found = new ArrayList<>();
    for (int i = 0; i < lats.length; i++) {
      if (first.mayReach(lats[i], lons[i])
          || (edited != null && edited.mayReach(lats[i], lons[i]))) {
        AcknowledgedWrites.Put put = puts.get(i);
        if (put.position() > life.position && put.position() < life.endedAt) {
          Offer offer = load.offer(put.number());
          Offer old = put.replaced() == 0 ? null : load.offer(numbers.get(put.replaced()));
          String cause = put.position() < life.editedAt ? first.causeFor(offer, old) : null;
          String laterCause = edited == null ? null : edited.causeFor(offer, old);
          if (cause != null || laterCause != null) {
            found.add(new Call(put, cause, laterCause));
          }
        }
      }
    }
    return found;
  }

  /** Returns how many alerts the reader was owed. */
  long check(Reading reading) {
    Map<List<Long>, Heard> unexplained = new HashMap<>();
    for (Heard heard : reading.heard()) {
      if (unexplained.put(List.of(heard.search(), heard.position()), heard) != null) {
        violations.add(Promise.ALERTS, reading.name() + " got twice: " + heard);
      }
    }
    long owed = 0;
    for (var entry : calls.entrySet()) {
      long search = entry.getKey();
      for (Call call : entry.getValue()) {
        Heard heard = unexplained.remove(List.of(search, call.put().position()));
        boolean isOwed = isOwed(writes.searches.get(search), call, reading);
        owed += isOwed ? 1 : 0;
        if (heard != null) {
          checkContent(heard, call);
        } else if (isOwed) {
          violations.add(
              Promise.ALERTS, "%s missed search %d's %s".formatted(reading.name(), search, call));
        }
      }
    }
    unexplained
        .values()
        .forEach(each -> violations.add(Promise.ALERTS, reading.name() + " got a false " + each));
    return owed;
  }

  /** A change excuses an alert only if it was sent before the reader had passed the post. */
  private static boolean isOwed(AcknowledgedWrites.Life life, Call call, Reading reading) {
    long position = call.put().position();
    if (call.put().mayBeOverdue()) {
      return false;
    } else if (position > life.editedAt) {
      return true;
    }
    return call.first() != null
        && (call.edited() != null || life.changeSentMillis > reading.passedMillis(position));
  }

  private void checkContent(Heard heard, Call call) {
    JsonNode alert = heard.alert();
    JsonNode event = heard.event();
    Offer offer = load.offer(call.put().number());
    SavedSearch search = load.search(heard.search(), 0);
    long replaced = call.put().replaced();
    int oldPrice = replaced == 0 ? 0 : load.offer(numbers.get(replaced)).attributes().price();
    double meters =
        Point.at(search.pin().latE7(), search.pin().lonE7())
            .metersTo(Point.at(offer.post().latE7(), offer.post().lonE7()));
    String cause = alert.path("cause").asText();
    if (!(Objects.equals(cause, call.first()) || Objects.equals(cause, call.edited()))
        || !alert.path("id").asText().equals(writes.searches.get(heard.search()).id)
        || !alert.path("owner").asText().equals(search.owner())
        || Math.abs(alert.path("distance_m").asDouble(-1) - meters) > DISTANCE_SLACK_METERS
        || !event.at("/post/text").asText().equals(offer.post().text())
        || event.at("/post/attributes/price").asInt() != offer.attributes().price()
        || event.at("/previous/position").asLong() != replaced
        || event.at("/previous/attributes/price").asInt() != oldPrice) {
      violations.add(Promise.CONTENT, "%s is not %s, %.1f m away".formatted(heard, call, meters));
    }
  }
}

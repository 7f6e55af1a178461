package org.nearwatch.bench.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.nearwatch.bench.alerts.AlertFollower.Heard;
import org.nearwatch.bench.check.Point;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.AlertOptions;
import org.nearwatch.workload.Offer;
import org.nearwatch.workload.SavedSearch;

/** The gate passes a reading of just the alerts that are called for, and catches planted faults. */
class AlertGateTest {
  private static final int SEARCHES = 2000;
  private static final int PUTS = 160;
  private static final int PASSED_MILLIS = 1000;
  private static final AlertLoad LOAD = new AlertLoad(options(), 0, 1);

  private final AcknowledgedWrites writes = new AcknowledgedWrites();
  private final List<Heard> heard = new ArrayList<>();

  private static AlertOptions options() {
    var options = new AlertOptions();
    options.searches = SEARCHES;
    options.changes = 0;
    options.alertsPerPut = 1;
    options.areaShare = 0.2;
    return options;
  }

  AlertGateTest() {
    for (long search = 0; search < SEARCHES; search++) {
      writes.searches.put(search, new AcknowledgedWrites.Life("s" + search, 1 + search));
    }
    for (long put = 0; put < PUTS; put++) {
      writes.puts.add(new AcknowledgedWrites.Put(put, SEARCHES + 1 + put, 0, 0, false));
    }
    for (long number = 0; number < SEARCHES; number++) {
      SavedSearch search = LOAD.search(number, 0);
      var matching = new SearchJudge(search);
      writes.puts.stream()
          .filter(put -> matching.causeFor(LOAD.offer(put.number()), null) != null)
          .forEach(put -> heard.add(alert(search, put)));
    }
  }

  private static Heard alert(SavedSearch search, AcknowledgedWrites.Put put) {
    Offer offer = LOAD.offer(put.number());
    ObjectNode event = AlertStage.JSON.createObjectNode();
    ObjectNode post = event.putObject("post").put("position", put.position());
    post.put("text", offer.post().text())
        .putObject("attributes")
        .put("price", offer.attributes().price());
    Point pin = Point.at(search.pin().latE7(), search.pin().lonE7());
    ObjectNode alert = AlertStage.JSON.createObjectNode().put("id", "s" + search.number());
    alert.put("distance_m", pin.metersTo(Point.at(offer.post().latE7(), offer.post().lonE7())));
    return new Heard(
        search.number(), event, alert.put("cause", "new").put("owner", search.owner()));
  }

  @Test
  void aWholeReadingPasses() {
    assertThat(heard)
        .hasSizeGreaterThan(PUTS / 2)
        .anyMatch(each -> !LOAD.search(each.search(), 0).area().isEmpty());
    assertThat(broken()).isEmpty();
  }

  @Test
  void aMissedAlertIsExcusedOnlyByAChangeThatWasSentInTime() {
    AcknowledgedWrites.Life life = writes.searches.get(heard.removeLast().search());
    assertThat(broken()).containsExactly(Promise.ALERTS);
    life.changeSentMillis = PASSED_MILLIS + 1;
    assertThat(broken()).containsExactly(Promise.ALERTS);
    life.changeSentMillis = PASSED_MILLIS;
    assertThat(broken()).isEmpty();
  }

  @Test
  void aRepeatIsCaught() {
    heard.add(heard.getFirst());
    assertThat(broken()).containsExactly(Promise.ALERTS);
  }

  @Test
  void anAlertAfterTheEndIsCaught() {
    writes.searches.get(heard.getFirst().search()).endedAt = SEARCHES;
    assertThat(broken()).containsExactly(Promise.ALERTS);
  }

  @Test
  void aWrongCauseIsCaught() {
    ((ObjectNode) heard.getFirst().alert()).put("cause", "entered");
    assertThat(broken()).containsExactly(Promise.CONTENT);
  }

  private Set<Promise> broken() {
    var violations = new Violations();
    var progress = new TreeMap<>(Map.of(Long.MAX_VALUE, PASSED_MILLIS));
    var _ =
        new AlertGate(LOAD, new SearchCast(LOAD.options(), 1), writes, SEARCHES, violations)
            .check(new AlertGate.Reading("the reader", heard, List.of(progress)));
    return violations.byPromise().keySet();
  }
}

package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.store.AlertDesk.Reader;
import org.nearwatch.testkit.KnownBug;

/** Damage to the searches that alert may hold a reader up, but never hides an alert from it. */
class DamagedSearchesTest {
  /** Longer than any reader here waits. */
  private static final int RETENTION_SECONDS = 60;

  private final Rig rig =
      new Rig(
          1, Rig.SETTINGS.with(Setting.ALERT_RETENTION_SECONDS, RETENTION_SECONDS), _ -> {}, "a");
  private final SortedMap<Long, SubscriptionKey> searches = new TreeMap<>();
  private final AlertDesk desk = new AlertDesk(rig);

  DamagedSearchesTest() {
    rig.awaitWhole();
  }

  /** The greater number takes each shard several pages to read. */
  @ParameterizedTest
  @ValueSource(ints = {40, 4000})
  void withNoDamageEverySearchAlertsAfterARestart(int count) {
    subscribe(count);
    restart();

    assertThat(postAndRead().alerted()).containsExactlyInAnyOrderElementsOf(searches.keySet());
  }

  @Test
  @KnownBug(
      value = "a shard alerts for all of its searches or for none",
      failsWith = "[the other searches that alerted]")
  void aSearchThatNoNodeCanReadKeepsNoOtherFromAlerting() {
    long lost = damageOneSearch();

    assertThat(postAndRead().alerted())
        .as("the other searches that alerted")
        .containsAll(searches.keySet().stream().filter(each -> each != lost).toList());
  }

  @Test
  void aSearchThatNoNodeCanReadStillExpires() {
    long expiry = rig.wallMillis() + 120_000;
    long lost = damageOneSearch(search -> SubscribeFacts.expiring(search, expiry));
    assertThat(rig.wallMillis()).isLessThan(expiry);

    rig.world.runFor(expiry + 10_000 - rig.wallMillis());

    assertThat(rig.expiredSearches)
        .containsAll(searches.keySet().stream().filter(each -> each != lost).toList());
    assertThat(rig.expiredSearches).as("the expiries, with the unreadable one's").contains(lost);
  }

  @Test
  void soDoesOneWhoseRevisionNoNodeCanRead() {
    subscribe(40);
    long expiry = rig.wallMillis() + 150_000;
    List<Write> revisions = new ArrayList<>();
    for (SubscriptionKey key : searches.values()) {
      byte[] revision = Revision.of(key, SubscribeFacts.expiring(search(0), expiry));
      revisions.add(new Write(Edit.ofSearch(rig.committed, false, revision).toRecord(), null));
    }
    List<Outcome> stored = rig.log.append(revisions);
    assertThat(stored).allMatch(Outcome::isInFeed);
    forgetFeedThrough(stored.getLast().position());

    assertThat(damage(0.7)).as("a revision's position").anyMatch(each -> each > searches.lastKey());
    assertThat(rig.expiredSearches).isEmpty();
    rig.world.runFor(expiry + 10_000 - rig.wallMillis());

    assertThat(rig.expiredSearches).containsAll(searches.keySet());
  }

  /** The further damage is in the table of expiries, or in another part of the index. */
  @ParameterizedTest
  @ValueSource(doubles = {0.87, 0.88, 0.89, 0.9, 0.91, 0.92, 0.93, 0.94})
  void soDoAllIfTheIndexIsDamagedToo(double where) {
    long expiry = rig.wallMillis() + 150_000;
    subscribe(400, search -> SubscribeFacts.expiring(search, expiry + Records.latE7(search, 0)));
    rig.machine("s0").kill();
    rig.damage("s0", 0, 0);
    rig.damage("s0", 0, where);
    restart();
    rig.world.runFor(expiry - 100 - rig.wallMillis());
    assertThat(rig.expiredSearches).isEmpty();

    rig.world.runFor(10_000);

    assertThat(rig.expiredSearches).containsAll(searches.keySet());
  }

  @Test
  void meanwhileNoProgressComesAndOnceItIsUnsubscribedNoAlertIsMissing() {
    long lost = damageOneSearch();
    Reader reader = postAndRead();
    assertThat(reader.progress).isLessThanOrEqualTo(reader.after);
    rig.awaitProblem("it cannot read a search that alerts");

    unsubscribe(List.of(lost));

    rig.await("the progress", () -> reader.progress > reader.after);
    assertThat(reader.alerted()).containsExactlyInAnyOrderElementsOf(searches.keySet());
  }

  @Test
  void neitherARewriteOfItsSegmentNorANewNodeHidesIt() {
    long lost = damageOneSearch();
    List<String> before = rig.segments("s0");
    unsubscribe(searches.keySet().stream().filter(each -> each != lost).toList());
    forgetFeedThrough(rig.committed);
    rig.world.runFor(2 * Rig.SMALL.keepRemovedMillis() + 10_000);
    assertThat(rig.segments("s0")).doesNotContainAnyElementsOf(before);
    restart();
    rig.join("s1", "b");
    rig.awaitWhole();

    Reader reader = postAndRead();
    assertThat(reader.progress).isLessThanOrEqualTo(reader.after);

    unsubscribe(List.of(lost));
    rig.await("the progress", () -> reader.progress > reader.after);
  }

  @Test
  void aNodeThatHoldsItCanBeDrained() {
    long lost = damageOneSearch();
    rig.join("s1", "b");
    rig.awaitWhole();
    rig.join("s2", "a");

    rig.drain("s0");

    rig.await("the drain", () -> rig.drainObstacles("s0").isEmpty());
    rig.machine("s0").kill();
    Reader reader = postAndRead();
    unsubscribe(List.of(lost));
    rig.await("the progress", () -> reader.progress > reader.after);
    assertThat(reader.alerted()).containsExactlyInAnyOrderElementsOf(searches.keySet());
  }

  /** From the records, through the rows and the tables, to the last line. */
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.85, 0.9, 0.93, 1})
  void damageAnywhereLosesNoAlertByAProgress(double where) {
    subscribe(400);
    rig.machine("s0").kill();
    rig.damage("s0", 0, where);
    restart();

    Reader reader = postAndRead();

    assertThat(reader.progress <= reader.after || reader.alerted().containsAll(searches.keySet()))
        .isTrue();
  }

  private long damageOneSearch() {
    return damageOneSearch(UnaryOperator.identity());
  }

  /** Gives the position that the store says it cannot read. */
  private long damageOneSearch(UnaryOperator<byte[]> changed) {
    subscribe(40, changed);
    return damage(0).getFirst();
  }

  private List<Long> damage(double where) {
    rig.machine("s0").kill();
    rig.damage("s0", 0, where);
    restart();
    String words = "no node can read the records at positions ";
    rig.awaitProblem(words);
    Matcher named =
        Pattern.compile(words + "(\\d+(?:(?:, |-| to )\\d+)*)").matcher(rig.problems().toString());
    assertThat(named.find()).isTrue();
    return Pattern.compile("\\D+").splitAsStream(named.group(1)).map(Long::valueOf).toList();
  }

  private void subscribe(int count) {
    subscribe(count, UnaryOperator.identity());
  }

  private void subscribe(int count, UnaryOperator<byte[]> changed) {
    for (int first = 0; first < count; first += 40) {
      List<Write> writes =
          IntStream.range(first, first + 40)
              .mapToObj(each -> new Write(changed.apply(search(each)), null))
              .toList();
      rig.log.append(writes).forEach(each -> searches.put(each.position(), each.key()));
    }
    assertThat(searches).hasSize(count);
    forgetFeedThrough(searches.lastKey());
  }

  /** Damage would otherwise be mended from the feed. */
  private void forgetFeedThrough(long position) {
    IntStream.range(0, 20).forEach(_ -> rig.pad());
    rig.world.runFor(5000);
    rig.pad();
    rig.world.runFor(1000 * RETENTION_SECONDS);
    rig.trimPast(position);
  }

  private static byte[] search(int number) {
    return AlertDesk.search(number, "red", AlertDesk.ALERTING, 600);
  }

  private void unsubscribe(List<Long> positions) {
    List<Write> writes =
        positions.stream()
            .map(each -> new Write(Records.unsubscribe(searches.remove(each)), null))
            .toList();
    assertThat(rig.log.append(writes)).allMatch(Outcome::isInFeed);
  }

  private void restart() {
    rig.restartOn("s0", rig.machine("s0").disk());
    rig.world.runFor(10_000);
  }

  private Reader postAndRead() {
    Reader reader = desk.readAfter(desk.post("red") - 1);
    rig.world.runFor(30_000);
    assertThat(reader.oldest).isZero();
    return reader;
  }
}

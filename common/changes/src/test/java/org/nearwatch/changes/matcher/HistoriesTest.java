package org.nearwatch.changes.matcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Engine;
import org.nearwatch.testkit.SimWorld;

/** Posts that come ever nearer, so that each enters every result. */
class HistoriesTest {
  private static final byte[] WORD = "bike".getBytes(UTF_8);
  private static final int SUBSCRIPTIONS = 100;
  private static final int K = 5;

  /** What it takes to undo a step that replaces all of a group's results. */
  private static final int RESULTS_BYTES = 16 * K * SUBSCRIPTIONS;

  private static final int ROOM = 4 * RESULTS_BYTES + 1000;

  private final Histories histories =
      new Histories(
          new SimWorld(1).node(new Address("matcher", 1)).boot().loop(), ROOM, () -> this.spare);
  private final List<Engine> engines = new ArrayList<>();
  private long position;
  private long tick;
  private long spare;

  @Test
  void aStepKeepsOnlyWhatItTookOutOfTheEarlierResults() {
    start(1);
    long before = step(K);

    step(2000);

    assertThat(histories.bytes()).isLessThan(3 * RESULTS_BYTES);
    assertResultsAt(0, before);
  }

  @Test
  void aStepThatOutgrowsTheRoomOfAllCopiesIsNotKeptAndTheNextIs() {
    start(40);
    long before = step(K);

    long after = step(K);

    assertThat(histories.bytes()).isLessThanOrEqualTo(ROOM);
    assertThat(histories.search(question(39, before), 1, PageSearch.Recalling.NONE)).isNull();
    assertResultsAt(39, after);

    apply(39, post());
    histories.advanced(39, ++tick, position);
    assertResultsAt(39, after);
  }

  @Test
  void manyStepsInOneTurnOfTheLoopStayWithinTwiceTheRoom() {
    start(2);

    for (int i = 0; i < 50; i++) {
      step(K);
      assertThat(histories.bytes()).isLessThan(2 * ROOM + 2 * RESULTS_BYTES);
    }
  }

  @Test
  void anAimThatOutgrowsTheRoomBorrowsSpareHeapAndGivesItBack() {
    start(20);
    long aim = step(K);
    spare = 21 * RESULTS_BYTES;

    for (int i = 0; i < 2 * K; i++) {
      histories.trim(Set.of(aim));
      step(1);
    }
    histories.trim(Set.of(aim));
    assertResultsAt(0, aim);
    assertResultsAt(19, aim);
    assertThat(histories.bytes()).isLessThanOrEqualTo(ROOM + spare);

    spare = 0;
    histories.trim(Set.of(aim));
    assertThat(histories.bytes()).isLessThanOrEqualTo(ROOM);
  }

  @Test
  void anAimOutlastsAMerge() {
    start(2);
    spare = ROOM;
    long aim = step(K);
    for (int i = 0; i < 2 * K; i++) {
      histories.trim(Set.of(aim));
      step(1);
    }
    long later = position;
    step(1);

    merge(0, 1, 2, Engine.merge(engines.get(0), engines.get(1)));

    assertResultsAt(2, aim, 2 * SUBSCRIPTIONS);
    assertResultsAt(2, later, 2 * SUBSCRIPTIONS);
  }

  /** Both halves have their parent's steps, which must not be undone twice. */
  @Test
  void trapHalvesThatMergeAgainKnowNothingFromBeforeTheirSplit() {
    start(1);
    spare = ROOM;
    long aim = step(K);
    histories.trim(Set.of(aim));
    step(1);
    var halves = new Branch.Fork(new Split.Hash(1), new Branch.Leaf(1), new Branch.Leaf(2));
    histories.retires(0, new Step.SplitGroup(0, halves, "test"));
    histories.remove(0);
    Engine.Halves parts = engines.getFirst().split(key -> halves.locate(key) == 1);
    histories.add(1, parts.matching(), position);
    histories.add(2, parts.rest(), position);

    merge(1, 2, 3, engines.getFirst());

    assertThat(histories.search(question(3, aim), 1, PageSearch.Recalling.NONE)).isNull();
    assertResultsAt(3, position);
  }

  private void merge(int low, int high, int merged, Engine engine) {
    for (int parent : List.of(low, high)) {
      histories.retires(parent, new Step.MergeGroups(low, high, merged, "test"));
      histories.remove(parent);
    }
    histories.add(merged, engine, position);
  }

  private void start(int groups) {
    histories.keep(true);
    for (int group = 0; group < groups; group++) {
      engines.add(new Engine());
      for (int i = 0; i < SUBSCRIPTIONS; i++) {
        apply(group, batch(Records.subscribe(0, i, K, WORD, new byte[0])));
      }
    }
    for (int group = 0; group < groups; group++) {
      histories.add(group, engines.get(group), position);
    }
  }

  /** Returns its end. */
  private long step(int posts) {
    for (int i = 0; i < posts; i++) {
      RecordBatch post = post();
      engines.forEach(engine -> engine.apply(post));
    }
    tick++;
    for (int group = 0; group < engines.size(); group++) {
      histories.advanced(group, tick, position);
    }
    return position;
  }

  private RecordBatch post() {
    return batch(Records.post(100_000_000 - 1000 * (int) position, 0, WORD, new byte[0]));
  }

  private RecordBatch batch(byte[] record) {
    var batch = new RecordBatch();
    batch.add(++position, record, 0, record.length);
    return batch;
  }

  private void apply(int group, RecordBatch batch) {
    engines.get(group).apply(batch);
  }

  private static PageQuestion question(int group, long at) {
    return new PageQuestion(group, 0, 0, at, 0, Part.HASHES);
  }

  private void assertResultsAt(int group, long at) {
    assertResultsAt(group, at, SUBSCRIPTIONS);
  }

  private void assertResultsAt(int group, long at, int count) {
    PageSearch.Found found =
        histories.search(question(group, at), Integer.MAX_VALUE, PageSearch.Recalling.NONE);
    assertThat(found).isNotNull();
    long[] nearest = LongStream.range(0, K).map(i -> at - i).toArray();
    assertThat(found.changes())
        .hasSize(count)
        .allSatisfy(change -> assertThat(change.order()).isEqualTo(nearest));
  }
}

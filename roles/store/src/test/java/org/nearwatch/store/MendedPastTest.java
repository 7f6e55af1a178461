package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.StoreProtocol.Pace;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.testkit.SimDisk;

/** A copy that never had a post which has been removed must not say that its past is whole. */
class MendedPastTest {
  private Rig rig;
  private long from;
  private List<Truth.Asked> questions;
  private List<List<StoredMatch>> before;

  @Test
  void afterItMadeALostSegmentFromALaterCheckpoint() {
    stop("a", "b");
    SimDisk disk = rig.machine("s0").disk();
    rig.segments("s0").stream().filter(name -> ShardDraft.owns(0, name)).forEach(disk::delete);
    rig.start("s1");
    withdrawAll();
    rig.await("a later checkpoint", () -> rig.status("s1").durablePosition() >= rig.end);
    rig.machine("s1").kill();
    rig.damage("s1", 0, 1);

    rig.stores.keySet().forEach(rig::start);

    checkPastOnceMended();
  }

  @Test
  void afterItsBlanksWereRemoved() {
    stop("a");
    rig.damage("s0", 0, 0.1);
    rig.damage("s0", 0, 1);
    rig.start("s0");
    rig.awaitProblem("or tell enough of them to answer");

    withdrawAll();

    checkPastOnceMended();
  }

  private void stop(String... hosts) {
    rig = Rig.trimmed(hosts);
    rig.world.runFor(5000);
    rig.stores.keySet().forEach(store -> rig.machine(store).kill());
    from = rig.committed;
    questions = Stream.generate(rig.truth::question).limit(100).toList();
    before = questions.stream().map(each -> rig.truth.nearest(each, Rig.SHARDS)).toList();
  }

  private void withdrawAll() {
    rig.end = rig.committed;
    rig.remove(List.copyOf(rig.truth.live.keySet()));
  }

  private void checkPastOnceMended() {
    rig.await(
        "a mend",
        () ->
            rig.answers()
                && rig.figure("s0", "shard_mends_total") > 0
                && rig.figure("s0", "shards_live") == Rig.SHARDS);
    rig.stores.keySet().forEach(store -> rig.machine(store).setPaused(!store.equals("s0")));
    for (int i = 0; i < questions.size(); i++) {
      var asked = new PastQuestion(questions.get(i).question(), from, rig.end);
      Rig.Heard<List<Optional<PastAnswer>>> heard =
          rig.call(reply -> rig.client.past(List.of(asked), Pace.AT_ANY_COST, reply));
      PastAnswer past = heard.answer.getFirst().orElseThrow();
      assertThat(past.memory()).as("it knows the present").isNotEqualTo(PastAnswer.Memory.NONE);
      if (past.memory() == PastAnswer.Memory.WHOLE) {
        assertThat(past.removed())
            .map(each -> each.match().position())
            .as("the removed posts of a whole past")
            .containsAll(before.get(i).stream().map(StoredMatch::position).toList());
      }
    }
  }
}

package org.nearwatch.matcher.saving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.matcher.copy.Copy;

class TurnsTest {
  private static final List<String> HOLDERS = List.of("a", "b");

  @ParameterizedTest(
      name = "{0} positions a millisecond make a period of {1} ms on {2} matchers of {3} bytes")
  @CsvSource({
    "40, 90000, 2, 600000000",
    "200, 40000, 2, 600000000",
    "650, 90000, 600, 20000000",
    "16, 16384, 3, 10000000",
    "16, 8192, 3, 1000",
    "1, 90000, 3, 1000"
  })
  void oneCopyIsAlwaysWithinHalfAPeriodOfItsCheckpoint(
      long rate, long period, int matchers, long bytes) throws Exception {
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < matchers; i++) {
      String name = i < HOLDERS.size() ? HOLDERS.get(i) : "m" + i;
      NodeSpec node = new NodeSpec(name, Role.MATCHER, name, new Address(name, 1), 0);
      steps.add(new Step.PutMember(new Member(node, false)));
    }
    steps.add(new Step.SetCopies(2));
    steps.add(new Step.AddLane(new Branch.Leaf(1), List.of(HOLDERS)));
    Plan plan = Plan.EMPTY.apply(new PlanChange(0, steps), 1);
    List<Turns> turns = HOLDERS.stream().map(name -> new Turns(name, 90_000, () -> bytes)).toList();
    List<Copy> copies = HOLDERS.stream().map(_ -> Copy.newborn(1, 0, 0, null)).toList();

    int saved = 0;
    for (long now = 100; now <= 10 * period; now += 100) {
      for (int i = 0; i < 2; i++) {
        Copy copy = copies.get(i);
        copy.position = rate * now;
        if (turns.get(i).next(List.of(copy), plan, now, 0, 1) != null) {
          copy.durablePosition = copy.position;
          saved++;
        }
      }
      long newest = Math.max(copies.get(0).durablePosition, copies.get(1).durablePosition);
      assertThat(now - newest / rate).isLessThanOrEqualTo(period / 2);
    }
    assertThat(saved).isEqualTo(20);
  }
}

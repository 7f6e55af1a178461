package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.log.Samples;
import org.nearwatch.testkit.SimDisk;

/** m1 and m2 hold every group, and the log's disks fill with the feed that m2 needs. */
class HeldFeedTest extends FourMatchers {
  private SubscriptionKey second;

  @BeforeEach
  void leaveNoSpare() {
    beginWithATrimmedFeed();
    second = subscribe("sofa");
    for (String spare : List.of("m3", "m4")) {
      Step drain = new Step.PutMember(new Member(plan().members().get(spare).node(), true));
      gateway.changePlan(_ -> List.of(drain), _ -> {}, _ -> {});
      world.await("the drain", LIMIT_MILLIS, () -> !holds(spare));
      machine(spare).kill();
    }
    world.await(
        "health",
        LIMIT_MILLIS,
        () -> plan().members().get("m4") == null && problems().equals("[]"));
  }

  @Test
  void postsAreRefusedWithTheCauseAndTheAbsentDiskStillSavesItsGroups() {
    machine("m2").kill();
    fillLogDisks();
    world.runFor(60_000);

    Outcome refused = write(Samples.post("refused"));
    assertThat(refused.status()).isEqualTo(Outcome.Status.DISK_FULL);
    assertThat(refused.reason()).contains("m2, which is down", "`nearwatch release m2`");
    assertThat(problems()).contains("m2, which is down", "`nearwatch release m2`");
    assertThat(write(new Write(Records.unsubscribe(second), null)).isInFeed()).isTrue();

    loseDiskOf("m1");
    start("m2");
    awaitService();
    assertThat(read(second)).isInstanceOf(ReadOutcome.Gone.class);
  }

  @Test
  void operatorsAreToldBeforeAnyPostIsRefused() {
    machine("m2").kill();
    log.append(Samples.posts("held", 1000));
    log.append(Samples.posts("later", 1));
    long reserve = cluster.settings().get(Setting.DISK_RESERVE_BYTES);
    log.addresses().forEach(each -> world.node(each).disk().setCapacityBytes(2 * reserve));

    assertThat(takesPosts()).isTrue();
    assertThat(problems()).contains("its disk is filling", "`nearwatch release m2`");
  }

  @Test
  void aSpareThatJoinsEndsTheRefusal() {
    machine("m2").kill();
    fillLogDisks();
    start("m3");
    world.await("the repair", LIMIT_MILLIS, () -> !holds("m2"));
    world.runFor(5000);
    assertThat(takesPosts()).isTrue();

    loseDiskOf("m1");
    world.runFor(10_000);
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void soDoesARelease() {
    machine("m2").kill();
    fillLogDisks();
    assertThat(release("m2")).isEmpty();
    world.runFor(5000);
    assertThat(takesPosts()).isTrue();
    assertThat(problems()).contains("fewer than 2 live copies").doesNotContain("release");
    assertThat(release("m2")).as("a second order").isEmpty();

    start("m2");
    awaitService();
    loseDiskOf("m1");
    awaitService();
  }

  @Test
  void aMatcherIsNotReleasedWhileItIsUpOrAGroupMayNeedItsDisk() {
    assertThat(release("m2")).contains("m2 is still up");
    machine("m1").kill();
    machine("m2").kill();
    world.runFor(10_000);
    assertThat(release("m2")).contains("has no live copy, and may need the disk of m2");
    assertThat(holds("m2")).isTrue();
  }

  private void awaitService() {
    world.runFor(5000);
    world.await("health", LIMIT_MILLIS, () -> problems().equals("[]"));
    assertThat(takesPosts()).isTrue();
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
  }

  private boolean holds(String matcher) {
    return plan().groups().values().stream().anyMatch(group -> group.holder(matcher) != null);
  }

  private void loseDiskOf(String matcher) {
    machine(matcher).kill();
    machine(matcher).replaceDisk(new SimDisk());
    start(matcher);
  }

  private void start(String name) {
    others.stream().filter(node -> node.name().equals(name)).forEach(this::start);
  }

  private Outcome write(Write write) {
    List<Outcome> outcomes = new ArrayList<>();
    assertThat(gateway.write(List.of(write), outcomes::addAll)).isNull();
    world.await("an answer", LIMIT_MILLIS, () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  /** Why the order was refused; empty if it was carried out. */
  private String release(String matcher) {
    List<String> answers = new ArrayList<>();
    gateway.changePlan(
        plan -> gateway.view().release(plan.members().get(matcher)),
        _ -> answers.add(""),
        problem -> answers.add(problem.getMessage()));
    world.await("an answer", LIMIT_MILLIS, () -> !answers.isEmpty());
    return answers.getFirst();
  }
}

package org.nearwatch.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.RoomGate.Price;

/** Each matcher holds one copy, and each group has two. */
class RoomGateTest {
  private static final long MB = 1_000_000;
  private static final long AMPLE = 1_000_000 * MB;
  private static final Write SUBSCRIBE =
      new Write(Records.subscribe(0, 0, 10, "bike\nlamp".getBytes(UTF_8), new byte[0]), null);
  private static final Price ONE = Price.of(List.of(SUBSCRIBE));
  private static final Price THOUSAND = Price.of(Collections.nCopies(1000, SUBSCRIBE));
  private static final NodeSpec ROUTER = node("router-1", Role.ROUTER, "r");
  private static final NodeSpec STORE = node("store-0", Role.STORE, "s");

  private final RoomGate gate = new RoomGate();
  private final Roster roster = Roster.empty();
  private final List<Step> steps = new ArrayList<>();
  private final List<NodeSpec> matchers = new ArrayList<>();
  private final List<Integer> closed = new ArrayList<>();
  private Plan plan = Plan.EMPTY;
  private IntFunction<String> zone = _ -> "";

  @Test
  void theRoomToLoseAHostWithAllItsMatchersIsKept() {
    cluster(6, i -> "host-" + i / 2, 1);
    report(100, 63 * MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(ONE)).isNull();

    report(100, 64 * MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(ONE)).contains("heaps are full");
    assertThat(whyRefuse(Price.NOTHING)).isNull();
    assertThat(status().troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.NO_SUBSCRIBES);
    assertThat(status().figures().get("room_used")).isGreaterThan(1);

    report(100, 50 * MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(ONE)).isNull();
    assertThat(status().troubles()).isEmpty();
  }

  @Test
  void theRoomToLoseAZoneWithAllItsHostsIsKept() {
    zone = i -> "zone-" + i % 3;
    cluster(6, i -> "host-" + i, 1);

    report(100, 63 * MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(ONE)).isNull();
    silence(0);
    silence(3);
    assertThat(whyRefuse(ONE)).as("while a zone is down").isNull();

    report(100, 64 * MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(ONE)).contains("heaps are full, but for the room to lose a zone");
  }

  @Test
  void aLoneHostKeepsTheRoomToLoseAMatcherAndDisksCountToo() {
    cluster(6, _ -> "host", 1);
    report(100, MB, AMPLE, 79 * MB, 100 * MB);
    assertThat(whyRefuse(ONE)).isNull();

    report(100, MB, AMPLE, 80 * MB, 100 * MB);
    assertThat(whyRefuse(ONE)).contains("disks are full");
  }

  @Test
  void aMatcherThatIsDownIsTheMachineThatMayBeLostAndItsCopiesStillCount() {
    cluster(6, i -> "host-" + i, 1);
    report(100, 79 * MB, 100 * MB, 0, AMPLE);
    silence(0);
    assertThat(whyRefuse(ONE)).isNull();

    silence(2);
    assertThat(whyRefuse(ONE)).contains("heaps are full");
  }

  @Test
  void aFullRouterStopsSubscribesAndIsNamedAsTheCause() {
    cluster(6, i -> "host-" + i, 1);
    hearRouter(100, -1, /* ready= */ true);
    report(100, MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(ONE)).contains("the heap of router-1 is full");
    assertThat(status().troubles().toString())
        .contains("give every router more heap")
        .doesNotContain("matchers");
  }

  @Test
  void aRouterThatIsDownOrRefillingKeepsItsLimit() {
    cluster(6, i -> "host-" + i, 1);
    hearRouter(100, -1, /* ready= */ true);
    report(100, MB, 100 * MB, 0, AMPLE);
    roster.sightings().remove(ROUTER.name());
    review();
    assertThat(whyRefuse(ONE)).contains("the heap of router-1 is full");
    hearRouter(100, AMPLE, /* ready= */ false);
    review();
    assertThat(whyRefuse(ONE)).contains("the heap of router-1 is full");
  }

  @Test
  void longKeywordsAreChargedUntilTheRoutersHaveCountedThem() {
    cluster(2, i -> "host-" + i, 1);
    hearRouter(100, 10 * MB, /* ready= */ true);
    report(200, MB, AMPLE, 0, AMPLE);
    byte[] phrase = "a ".repeat(60).concat("b").getBytes(UTF_8);
    Price price =
        Price.of(List.of(new Write(Records.subscribe(0, 0, 1, phrase, new byte[0]), null)));
    int taken = 0;
    for (; taken < 100_000 && whyRefuse(price) == null; taken++) {
      gate.charge(price, () -> 200, _ -> {}).accept("answered");
    }
    assertThat(taken).isBetween(6300, 8700);
    review();
    assertThat(whyRefuse(price)).contains("too fast for the heap that the routers have left");
    hearRouter(200, MB, /* ready= */ true);
    review();
    assertThat(whyRefuse(price)).isNull();
  }

  @Test
  void aGroupThatIsTooLargeToSplitStopsSubscribes() {
    cluster(2, i -> "host-" + i, 1);
    report(100, MB, AMPLE, 0, AMPLE);
    hear(holding(0, MB, AMPLE).figure(Signal.GROUP_ROOM_LEFT_BYTES, -1), 0);
    review();
    assertThat(whyRefuse(ONE)).contains("matcher-0", "largest group");
    assertThat(status().troubles().toString()).contains("planner");
  }

  @Test
  void aNewGatewayIsStartingUntilItIsInformedUnlessNobodyCanInformIt() {
    assertThat(gate.isStarting()).isTrue();
    cluster(2, i -> "host-" + i, 1);
    review();
    assertThat(gate.isStarting()).as("with no matcher up").isFalse();
    report(99, 0, AMPLE, 0, AMPLE);
    assertThat(gate.isStarting()).isTrue();
    report(100, 0, AMPLE, 0, AMPLE);
    assertThat(gate.isStarting()).isFalse();
  }

  @Test
  void aFullMatcherStopsOnlySubscribesToItsGroupsAndToThoseThatMayBeTheirHeirs() {
    cluster(6, i -> "host-" + i, 1);
    report(100, MB, AMPLE, 0, AMPLE);
    hear(holding(2, MB, AMPLE).figure(Signal.ROOM_LEFT_BYTES, -1), 0);
    review();

    RoomGate.Refusal refusal = gate.refusal(ONE);
    assertThat(refusal.reason()).contains("the heap of matcher-2 is full");
    assertThat(refusal.groups()).contains(2, plan.nextGroupId()).doesNotContain(1, 3);
    assertThat(status().troubles().toString()).contains("Subscribes to its groups are refused");

    List.of(0, 4).forEach(i -> hear(holding(i, MB, AMPLE).figure(Signal.ROOM_LEFT_BYTES, -1), 0));
    review();
    assertThat(gate.refusal(ONE).groups()).as("for all").isNull();
  }

  @Test
  void aMatcherThatIsNearlyFullIsSentOnlyWhatFitsAndSlowsNoOther() {
    cluster(6, i -> "host-" + i, 1);
    report(100, MB, AMPLE, 0, AMPLE);
    hear(holding(2, MB, AMPLE).figure(Signal.ROOM_LEFT_BYTES, THOUSAND.heap()), 0);
    review();
    assertThat(gate.refusal(THOUSAND)).isNull();
    gate.charge(THOUSAND, () -> 200, _ -> {}).accept("answered");

    assertThat(gate.refusal(ONE).groups()).contains(2).doesNotContain(1, 3);
  }

  @Test
  void aBatchThatCostsMoreThanARouterHasLeftIsCutAndDoesNotMakeTheClusterFull() {
    cluster(6, i -> "host-" + i, 1);
    hearRouter(100, 300 * ONE.router(), /* ready= */ true);
    report(100, MB, 100 * MB, 0, AMPLE);
    List<Write> batch = Collections.nCopies(1000, SUBSCRIBE);

    int taken = gate.fitting(batch, THOUSAND);

    assertThat(taken).isBetween(150, 300);
    assertThat(whyRefuse(Price.of(batch.subList(0, taken)))).isNull();
    assertThat(status().troubles()).isEmpty();

    hearRouter(100, -1, /* ready= */ true);
    report(100, MB, 100 * MB, 0, AMPLE);
    assertThat(gate.fitting(batch, THOUSAND)).as("to be refused whole").isEqualTo(1000);
  }

  private String whyRefuse(Price price) {
    RoomGate.Refusal refusal = gate.refusal(price);
    return refusal == null ? null : refusal.reason();
  }

  private void hearRouter(long position, long leftBytes, boolean ready) {
    NodeStatus.Builder status = new NodeStatus.Builder(ROUTER).ready(ready).position(position);
    hear(status.figure(Signal.ROOM_LEFT_BYTES, leftBytes), 0);
  }

  @Test
  void aGatewaySpendsOnlyItsShareUntilTheMatchersHaveCountedIt() {
    cluster(2, i -> "host-" + i, 4);
    report(100, 55 * MB, 100 * MB, 0, AMPLE);
    long spent = 0;
    for (; whyRefuse(THOUSAND) == null; spent += THOUSAND.heap()) {
      gate.charge(THOUSAND, () -> 200, _ -> {}).accept("answered");
    }
    assertThat(spent).isBetween(9 * MB, 10 * MB);
    assertThat(status().troubles()).isEmpty();

    report(199, 55 * MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(THOUSAND)).contains("too fast for the heap");
    report(200, 65 * MB, 100 * MB, 0, AMPLE);
    assertThat(whyRefuse(THOUSAND)).isNull();
  }

  @Test
  void aNewGatewayWaitsForFiguresThatIncludeAllEarlierSubscribes() {
    cluster(2, i -> "host-" + i, 1);
    report(99, 0, AMPLE, 0, AMPLE);
    assertThat(whyRefuse(ONE)).contains("yet to hear");

    report(100, 0, AMPLE, 0, AMPLE);
    assertThat(whyRefuse(ONE)).isNull();
  }

  @Test
  void aCopyThatIsCatchingUpCountsAsWhatItsGroupHasGrownTo() {
    cluster(2, i -> "host-" + i, 1);
    report(100, 96 * MB, 100 * MB, 0, AMPLE);
    restart(0, 100 * MB, 0);

    assertThat(whyRefuse(ONE)).contains("heaps are full");
  }

  @Test
  void aMatcherThatIsDownMustHaveRoomToComeBack() {
    cluster(6, i -> "host-" + i, 1);
    report(100, 40 * MB, 100 * MB, 0, AMPLE);
    restart(0, 41 * MB, Roster.DOWN_AFTER_MILLIS);
    assertThat(whyRefuse(ONE)).isNull();

    restart(0, 40 * MB, Roster.DOWN_AFTER_MILLIS);
    assertThat(whyRefuse(ONE)).contains("the heap of matcher-0 is full");
  }

  /** All groups take the same heap, and the cluster as a whole has room. */
  @ParameterizedTest
  @ValueSource(longs = {0, Roster.DOWN_AFTER_MILLIS})
  void aMatcherThatIsBehindOrDownMustHaveDiskForWhatItsGroupsHaveGrownTo(long ageMillis) {
    cluster(6, i -> "host-" + i, 1);
    report(100, MB, AMPLE, MB, 100 * MB);
    hear(holding(1, 99 * MB, 200 * MB), 0);
    hear(holding(0, MB, 100 * MB), ageMillis);
    review();
    assertThat(whyRefuse(ONE)).isNull();

    hear(holding(1, 100 * MB, 200 * MB), 0);
    review();
    assertThat(whyRefuse(ONE)).contains("the disk of matcher-0 is full");
  }

  @Test
  void subscribesStayChargedWhileAGroupThatTakesThemHasNoLiveCopy() {
    cluster(6, i -> "host-" + i, 1);
    report(100, 40 * MB, 100 * MB, 0, AMPLE);
    restart(0, 100 * MB, 0);
    restart(1, 100 * MB, 0);
    while (whyRefuse(THOUSAND) == null) {
      gate.charge(THOUSAND, () -> 100, _ -> {}).accept("answered");
    }
    review();
    assertThat(whyRefuse(THOUSAND)).contains("too fast");

    closed.add(1);
    review();
    assertThat(whyRefuse(THOUSAND)).isNull();
  }

  @Test
  void aStoreNodesFullHeapStopsOnlyTheSearchesThatAlert() {
    clusterWithStore();
    hearStore(100, 1000, 0);
    var small = new RoomGate.Price(1, 1, 1, 600);

    assertThat(gate.refusal(small)).isNull();
    gate.charge(small, () -> 100, _ -> {});
    gate.charge(small, () -> 100, _ -> {});
    assertThat(gate.refusal(small).reason()).contains("too fast");
    assertThat(gate.refusal(new RoomGate.Price(1, 1, 1, 2000)).reason())
        .contains("the heap of store-0 is full");
    assertThat(whyRefuse(ONE)).isNull();
  }

  @Test
  void theStoresRoomIsGivenOutOnlyOnceWhileItIsDownLoadingOrBehind() {
    clusterWithStore();
    var small = new RoomGate.Price(1, 1, 1, 600);
    hearStore(99, 1000, 60_000);
    assertThat(whyRefuse(small)).contains("yet to hear from the store nodes");
    hearStore(100, 1000, 0);
    gate.charge(small, () -> 150, _ -> {}).accept("answered");
    report(200, MB, AMPLE, 0, AMPLE);
    assertThat(whyRefuse(small)).as("behind").contains("too fast");

    hearStore(100, 1000, 60_000);
    assertThat(whyRefuse(small)).contains("the store nodes are down");
    hear(new NodeStatus.Builder(STORE).ready(true).position(200), 0);
    review();
    assertThat(whyRefuse(small)).as("loading").contains("too fast");

    hearStore(200, 700, 0);
    assertThat(whyRefuse(small)).isNull();
  }

  private void clusterWithStore() {
    steps.add(new Step.PutMember(new Member(STORE, false)));
    steps.add(new Step.FoundStore(List.of(List.of(STORE.name()))));
    cluster(6, i -> "host-" + i, 1);
    report(100, MB, AMPLE, 0, AMPLE);
  }

  private void hearStore(long position, long leftBytes, int ageMillis) {
    var status = new NodeStatus.Builder(STORE).ready(true).position(position);
    hear(status.figure(Signal.SHARDS, 1).figure(Signal.ROOM_LEFT_BYTES, leftBytes), ageMillis);
    review();
  }

  private void cluster(int count, IntFunction<String> host, int gateways) {
    IntStream.range(0, count)
        .forEach(
            i ->
                matchers.add(
                    node("matcher-" + i, Role.MATCHER, host.apply(i)).inZone(zone.apply(i))));
    List<NodeSpec> nodes = new ArrayList<>(matchers);
    nodes.add(ROUTER);
    hearRouter(Long.MAX_VALUE, AMPLE, /* ready= */ true);
    IntStream.range(0, gateways).forEach(i -> nodes.add(node("gateway-" + i, Role.GATEWAY, "g")));
    steps.add(new Step.SetCopies(2));
    nodes.forEach(node -> steps.add(new Step.PutMember(new Member(node, false))));
    for (int i = 0; i < count; i += 2) {
      List<String> holders = List.of(matchers.get(i).name(), matchers.get(i + 1).name());
      steps.add(new Step.AddLane(new Branch.Leaf(1 + i / 2), List.of(holders)));
    }
    try {
      plan = plan.apply(new PlanChange(0, steps), 1);
    } catch (Plan.RejectedException e) {
      throw new AssertionError(e);
    }
  }

  private void report(long position, long heapNeed, long heapRoom, long diskNeed, long diskRoom) {
    for (int i = 0; i < matchers.size(); i++) {
      NodeStatus.Builder status = new NodeStatus.Builder(matchers.get(i)).position(position);
      status.liveGroups(
          new int[] {1 + i / 2}, new int[] {(int) heapNeed}, new int[] {(int) diskNeed});
      status.figure(Room.HEAP.needFigure(), heapNeed).figure(Room.HEAP.roomFigure(), heapRoom);
      status.figure(Room.DISK.needFigure(), diskNeed).figure(Room.DISK.roomFigure(), diskRoom);
      status.figure(Signal.ROOM_LEFT_BYTES, heapRoom - heapNeed);
      hear(status, 0);
    }
    review();
  }

  private NodeStatus.Builder holding(int matcher, long diskNeed, long diskRoom) {
    return new NodeStatus.Builder(matchers.get(matcher))
        .position(100)
        .liveGroups(new int[] {1 + matcher / 2}, new int[] {(int) MB}, new int[] {(int) diskNeed})
        .figure(Room.HEAP.needFigure(), MB)
        .figure(Room.HEAP.roomFigure(), AMPLE)
        .figure(Room.DISK.needFigure(), diskNeed)
        .figure(Room.DISK.roomFigure(), diskRoom)
        .figure(Signal.ROOM_LEFT_BYTES, AMPLE - MB);
  }

  /** It has loaded an old checkpoint of a small group, and is yet to catch up. */
  private void restart(int matcher, long heapRoom, long ageMillis) {
    NodeStatus.Builder status = new NodeStatus.Builder(matchers.get(matcher));
    status.figure(Room.HEAP.needFigure(), MB).figure(Room.HEAP.roomFigure(), heapRoom);
    status.figure(Room.DISK.roomFigure(), AMPLE).figure(Signal.ROOM_LEFT_BYTES, heapRoom - MB);
    hear(status, ageMillis);
    review();
  }

  private void hear(NodeStatus.Builder builder, long ageMillis) {
    NodeStatus status = builder.build();
    roster.sightings().put(status.node().name(), new Roster.Sighting(status, ageMillis));
  }

  private void silence(int matcher) {
    roster.sightings().remove(matchers.get(matcher).name());
    review();
  }

  private void review() {
    gate.review(plan, roster, closed, 100, 0);
  }

  private NodeStatus status() {
    NodeStatus.Builder status = new NodeStatus.Builder(node("gateway-0", Role.GATEWAY, "g"));
    gate.report(status);
    return status.build();
  }

  private static NodeSpec node(String name, Role role, String host) {
    return new NodeSpec(name, role, host, new Address(name, 7000), 0);
  }
}

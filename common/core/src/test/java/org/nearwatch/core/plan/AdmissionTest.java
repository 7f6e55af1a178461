package org.nearwatch.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** The plan is as young as can be: all of lane 0 is one group. */
class AdmissionTest {
  private static final int LANES = 65;
  private static final int DEGREE = 10_000_000;

  private final Plan plan = youngPlan();
  private final SplittableRandom random = new SplittableRandom(1);
  private Admission admission = new Admission();
  private long wallMillis = 1_800_000_000_000L;
  private long position;

  AdmissionTest() {
    admission.liftAllowance();
  }

  private static Plan youngPlan() {
    NodeSpec matcher = new NodeSpec("m", Role.MATCHER, "h", new Address("m", 1), 0);
    List<Step> steps = new ArrayList<>(List.of(new Step.PutMember(new Member(matcher, false))));
    for (int lane = 0; lane < LANES; lane++) {
      steps.add(new Step.AddLane(new Branch.Leaf(lane + 1), List.of(List.of("m"))));
    }
    try {
      return Plan.EMPTY.apply(new PlanChange(0, steps), 1);
    } catch (Plan.RejectedException e) {
      throw new AssertionError(e);
    }
  }

  private static byte[] at(int latE7, int lonE7) {
    return Records.subscribe(latE7, lonE7, 5, "rare\nbusy".getBytes(UTF_8), new byte[0]);
  }

  private byte[] around(int latE7, int lonE7, double sigmaDegrees) {
    return at(
        latE7 + (int) (random.nextGaussian() * sigmaDegrees * DEGREE),
        lonE7 + (int) (random.nextGaussian() * sigmaDegrees * DEGREE));
  }

  /** One of 500 cities of a continent, with weights like 1/i: the first has a ninth. */
  private byte[] anywhere() {
    SplittableRandom city = new SplittableRandom((int) Math.pow(500, random.nextDouble()));
    return around(city.nextInt(25 * DEGREE, 49 * DEGREE), city.nextInt(0, 57 * DEGREE), 0.1);
  }

  /** Returns how many went to each lane. */
  private int[] arrive(int seconds, int rate, Supplier<byte[]> subscribes) {
    int[] lanes = new int[LANES];
    for (int tick = 0; tick < 100 * seconds; tick++) {
      wallMillis += 10;
      admission.beginTick(wallMillis);
      for (int i = 0; i < rate / 100; i++) {
        lanes[admission.admit(plan, ++position, subscribes.get(), 0).lane()]++;
      }
    }
    return lanes;
  }

  private static void assertSpread(int[] lanes) {
    int total = Arrays.stream(lanes).sum();
    assertThat(lanes[0]).isLessThan(total / 12);
    assertThat(Arrays.stream(lanes).skip(1).max().orElseThrow()).isLessThan(total * 5 / 4 / LANES);
  }

  @Test
  void aCrowdOnOneExactPinIsSpread() {
    assertSpread(arrive(10, 30_000, () -> at(40 * DEGREE, 7)));
  }

  @Test
  void twoCrowdsOnTheCornersOfCellsAreBothSpread() {
    assertSpread(arrive(5, 60_000, () -> around(random.nextInt(2) << 28, 0, 0.002)));
  }

  @Test
  void aWholeTownSubscribingAtOnceIsSpread() {
    assertSpread(arrive(5, 30_000, () -> around(40 * DEGREE, 10 * DEGREE, 0.15)));
  }

  @Test
  void trapABulkLoadIsNotASurge() {
    assertThat(arrive(5, 200_000, this::anywhere)[0]).isEqualTo(1_000_000);
  }

  @Test
  void aCrowdIsPickedOutOfABulkLoad() {
    int[] lanes = arrive(5, 200_000, () -> position % 8 == 0 ? at(10 * DEGREE, 7) : anywhere());

    assertThat(1_000_000 - lanes[0]).isBetween(120_000, 128_000);
  }

  @Test
  void aSurgeRightAfterAnImportSortedByPlaceIsSpread() {
    arrive(15, 200_000, () -> around((int) (position / 50_000) * DEGREE, 0, 0.01));

    assertSpread(arrive(10, 30_000, () -> at(-40 * DEGREE, 7)));
  }

  @Test
  void surgesWithNoPauseBetweenThemAreAllSpreadAlsoAfterARestart() {
    for (int surge = 0; surge < 6; surge++) {
      int latE7 = 10 * surge * DEGREE;
      assertSpread(arrive(10, 30_000, () -> at(latE7, 7)));
      WireWriter saved = new WireWriter();
      admission.write(saved);
      admission = Admission.read(new WireReader(saved.toBytes()));
    }
  }

  @Test
  void underVersion5AnImportSortedByPlaceSpillsOnlyItsAllowance() {
    admission = new Admission();
    admission.renewAllowances();
    int[] lanes = arrive(15, 200_000, () -> around((int) (position / 50_000) * DEGREE, 0, 0.01));

    assertThat(3_000_000 - lanes[0]).isLessThan(1_020_000);
  }

  @Test
  void underVersion5APauseRestoresTheAllowance() {
    admission = new Admission();
    admission.renewAllowances();
    for (int surge = 0; surge < 8; surge++) {
      assertSpread(arrive(10, 30_000, () -> at(40 * DEGREE, 7)));
      arrive(10, 2_500, this::anywhere);
    }
  }

  @Test
  void underOlderRulesAllSurgesShareOneAllowance() {
    admission = new Admission();
    arrive(10, 110_000, () -> at(40 * DEGREE, 7));
    arrive(10, 2_500, this::anywhere);

    assertThat(arrive(10, 30_000, () -> at(40 * DEGREE, 7))[0]).isGreaterThan(285_000);
  }

  @Test
  void aTrickleAtOnePinStaysAtHomeThoughTheClockJumps() {
    for (long jump : new long[] {0, -86_400_000, 86_400_000}) {
      wallMillis += jump;
      assertThat(arrive(10, 200, () -> at(0, 0))[0]).isEqualTo(2_000);
    }
  }

  @Test
  void aRestoredStateGivesTheSameAnswers() {
    arrive(1, 30_000, () -> at(0, 0));
    WireWriter saved = new WireWriter();
    admission.write(saved);
    int[] expected = arrive(1, 30_000, () -> at(0, 0));

    admission = Admission.read(new WireReader(saved.toBytes()));
    wallMillis -= 1000;
    position -= 30_000;

    assertThat(arrive(1, 30_000, () -> at(0, 0))).isEqualTo(expected);
  }

  @Test
  void theAnchorIsTheBusiestKeyword() {
    while (position < 1000) {
      admission.observePost(++position, Records.post(0, 0, "busy".getBytes(UTF_8), new byte[0]), 0);
    }

    assertThat(admission.admit(plan, 1001, at(0, 0), 0).anchor()).isEqualTo(Terms.of("busy"));
  }
}

package org.nearwatch.faults.aim;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.nearwatch.faults.aim.Scene.Group;
import org.nearwatch.faults.history.GridPoint;
import org.nearwatch.faults.record.Influx;
import org.nearwatch.faults.record.Recorder;

/**
 * Sends a crowd to one spot. The log has taken it for a surge once the holder of a lane gains many
 * subscriptions although it does not hold the spot's own group. The crowd goes on arriving for a
 * second after the kill.
 */
record SurgeAim(Aim.Victim victim, Scene calm, Group home, MachineProcesses machine, Influx crowd)
    implements Occasion {
  /** Half of what a lane is dealt in a row. */
  private static final int GAINED = 256;

  static Optional<Occasion> provoke(
      Aim.Victim victim, Scene calm, MachineProcesses machine, Recorder recorder, int perSecond) {
    return calm.groups().stream()
        .filter(group -> group.lane() == 0 && group.whole())
        .filter(home -> targets(victim, calm, home, machine).findAny().isPresent())
        .max(Comparator.comparingDouble(Group::narrowerSide))
        .map(
            home ->
                new SurgeAim(victim, calm, home, machine, recorder.crowd(middle(home), perSecond)));
  }

  private static Stream<String> targets(
      Aim.Victim victim, Scene scene, Group home, MachineProcesses machine) {
    return scene.groups().stream()
        .filter(group -> group.lane() > 0)
        .map(Group::holders)
        .flatMap(List::stream)
        .filter(holder -> !home.holders().contains(holder))
        .filter(holder -> machine.has(scene.cast(victim, home.holders().getFirst(), holder)));
  }

  private static GridPoint middle(Group group) {
    return GridPoint.ofDegrees(
        (group.southWest().lat() + group.northEast().lat()) / 2,
        (group.southWest().lon() + group.northEast().lon()) / 2);
  }

  /** The spot's group has been split or moved, so a gain elsewhere would prove nothing. */
  @Override
  public boolean hasPassed(Scene scene) {
    return !scene.groups().contains(home);
  }

  @Override
  public Optional<Chance> spot(Scene scene) {
    return targets(victim, scene, home, machine)
        .filter(target -> gain(scene, target) >= GAINED && crowd.acknowledged() >= 2 * GAINED)
        // A move would bring subscriptions too.
        .filter(target -> gain(scene, target) <= crowd.sent())
        .filter(target -> calm.heldBy(target).equals(scene.heldBy(target)))
        .findFirst()
        .map(
            target ->
                new Chance(
                    scene.cast(victim, home.holders().getFirst(), target),
                    "%d have crowded into the area of group %d on %s, and %s, with a lane, gained %d"
                        .formatted(
                            crowd.acknowledged(),
                            home.id(),
                            home.holders(),
                            target,
                            gain(scene, target)),
                    this::prove));
  }

  private long gain(Scene scene, String matcher) {
    return scene.subscriptions(matcher) - calm.subscriptions(matcher);
  }

  private Optional<String> prove() throws InterruptedException {
    int before = crowd.sent();
    Thread.sleep(1000);
    crowd.stop();
    int more = crowd.sent() - before;
    return more == 0 ? Optional.empty() : Optional.of(more + " more came in the next second");
  }

  @Override
  public void end() throws InterruptedException {
    crowd.leave();
  }
}

package org.nearwatch.faults.aim;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nearwatch.faults.aim.Scene.Group;
import org.nearwatch.faults.record.Influx;
import org.nearwatch.faults.record.Recorder;

/**
 * Fills one group's area with subscribers until the planner splits it. A split lasts from its plan
 * record until the holders have checkpoints of the children, so a holder on this machine is needed
 * as a witness.
 */
final class SplitAim implements Occasion {
  private static final Pattern ACTION = Pattern.compile("split group \\d+ into \\[(.*)]");

  /** A node to kill, and the holder whose disk will tell whether that came in time. */
  private record Cast(String victim, String witness) {}

  private final Aim.Victim victim;
  private final MachineProcesses machine;
  private final Influx settlers;
  private long seenThrough;

  private SplitAim(Aim.Victim victim, MachineProcesses machine, Influx settlers, long seenThrough) {
    this.victim = victim;
    this.machine = machine;
    this.settlers = settlers;
    this.seenThrough = seenThrough;
  }

  /** Takes the widest group, since newcomers who stand close together are dealt into lanes. */
  static Optional<Occasion> provoke(
      Aim.Victim victim, Scene calm, MachineProcesses machine, Recorder recorder, int perSecond) {
    return calm.groups().stream()
        .filter(group -> group.lane() == 0 && cast(victim, calm, group, machine).isPresent())
        .max(Comparator.comparing(Group::whole).thenComparingDouble(Group::narrowerSide))
        .map(group -> recorder.settle(group.southWest(), group.northEast(), perSecond))
        .map(settlers -> new SplitAim(victim, machine, settlers, calm.planPosition()));
  }

  private static Optional<Cast> cast(
      Aim.Victim victim, Scene scene, Group group, MachineProcesses machine) {
    List<String> holders = group.holders();
    List<String> targets = victim == Aim.Victim.ROUTER ? holders : List.of(holders.getLast());
    return targets.stream()
        .map(target -> scene.cast(victim, holders.getFirst(), target))
        .filter(machine::has)
        .flatMap(
            name ->
                (holders.contains(name) ? Stream.of(name) : holders.stream().filter(machine::has))
                    .map(witness -> new Cast(name, witness)))
        .findFirst();
  }

  /** Only a split that the last look did not show is taken, so its children have not yet moved. */
  @Override
  public Optional<Chance> spot(Scene scene) throws IOException {
    long after = seenThrough;
    seenThrough = Math.max(seenThrough, scene.planPosition());
    for (JsonNode event : scene.plan().required("events")) {
      long position = event.required("position").longValue();
      Matcher action = ACTION.matcher(event.required("action").asText());
      if (position <= after || !action.matches()) {
        continue;
      }
      List<Integer> children =
          Stream.of(action.group(1).split(", ", -1)).map(Integer::valueOf).toList();
      for (Group child : scene.groups()) {
        Cast cast =
            child.id() == children.getLast()
                ? cast(victim, scene, child, machine).orElse(null)
                : null;
        if (cast != null && !machine.unsaved(cast.witness(), children).isEmpty()) {
          String seen =
              "%s at position %d on %s, as %s"
                  .formatted(
                      action.group(), position, child.holders(), event.path("reason").asText());
          return Optional.of(
              new Chance(cast.victim(), seen, () -> prove(cast.witness(), children)));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> prove(String witness, List<Integer> children) throws IOException {
    List<Integer> unsaved = machine.unsaved(witness, children);
    settlers.stop();
    return unsaved.isEmpty()
        ? Optional.empty()
        : Optional.of("%s has no checkpoint of %s".formatted(witness, unsaved));
  }

  @Override
  public void end() {
    settlers.stop();
  }
}

package org.nearwatch.faults.aim;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.nearwatch.faults.aim.Scene.Group;

/**
 * Drains a matcher. A group is on its way from the plan record that adds the target until the one
 * that drops the source. If the target is on this machine, it must also lack a checkpoint.
 */
record MoveAim(Aim.Victim victim, String source, MachineProcesses machine, Operator operator)
    implements Occasion {

  static Optional<Occasion> provoke(
      Aim.Victim victim, Scene calm, MachineProcesses machine, Operator operator, int attempt)
      throws IOException, InterruptedException {
    List<String> sources =
        calm.withRole("matcher").stream()
            .filter(name -> calm.subscriptions(name) > 0)
            .filter(name -> victim != Aim.Victim.SOURCE || machine.has(name))
            .toList();
    if (sources.isEmpty()) {
      return Optional.empty();
    }
    String source = sources.get(attempt % sources.size());
    operator.drain(source);
    return Optional.of(new MoveAim(victim, source, machine, operator));
  }

  @Override
  public Optional<Chance> spot(Scene scene) throws IOException {
    for (String target : scene.withRole("matcher")) {
      String name = scene.cast(victim, source, target);
      List<Integer> groups = machine.has(name) ? onTheirWay(scene, target) : List.of();
      if (!groups.isEmpty()) {
        String seen =
            "groups %s move from %s (%d subscriptions) to %s"
                .formatted(groups, source, scene.subscriptions(source), target);
        return Optional.of(new Chance(name, seen, () -> prove(scene, target, groups)));
      }
    }
    return Optional.empty();
  }

  private Optional<String> prove(Scene before, String target, List<Integer> groups)
      throws IOException, InterruptedException {
    Scene after = new Scene(before.status(), operator.plan());
    List<Integer> still = onTheirWay(after, target).stream().filter(groups::contains).toList();
    String disk = machine.has(target) ? ", and %s has no checkpoint of them".formatted(target) : "";
    return still.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the plan of position %d gives %s to both%s"
                .formatted(after.planPosition(), still, disk));
  }

  private List<Integer> onTheirWay(Scene scene, String target) throws IOException {
    List<Integer> groups =
        scene.moving().stream()
            .filter(group -> group.holders().contains(source) && !target.equals(source))
            .filter(group -> group.holders().getLast().equals(target))
            .map(Group::id)
            .toList();
    return machine.has(target) && !groups.isEmpty() ? machine.unsaved(target, groups) : groups;
  }

  @Override
  public void end() throws IOException, InterruptedException {
    operator.undrain(source);
  }
}

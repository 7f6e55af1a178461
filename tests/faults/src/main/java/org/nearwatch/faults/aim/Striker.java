package org.nearwatch.faults.aim;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.nearwatch.faults.aim.Occasion.Chance;
import org.nearwatch.faults.record.RandomGateways;
import org.nearwatch.faults.record.Recorder;

/**
 * Carries out one aim at a time: waits for calm, brings the occasion about, kills, and starts the
 * node again. It kills only while all nodes are up, and repeats a kill that came too late.
 */
public final class Striker {
  /**
   * How hard to try.
   *
   * @param window no attempt begins after this long, and no single wait lasts longer
   * @param down how long the victim stays away once the cluster has missed it
   * @param arrivalsPerSecond of the subscribers who cause a split or a surge
   */
  public record Pace(Duration window, Duration down, int arrivalsPerSecond) {}

  private static final Duration ATTEMPT = Duration.ofSeconds(20);

  private final MachineProcesses machine;
  private final Operator operator;
  private final Recorder recorder;
  private final Pace pace;
  private final Consumer<String> log;
  private int attempts;

  /**
   * The recorder's clients must be running. The subscribers that it is asked for are judged too.
   */
  public Striker(
      MachineProcesses machine,
      RandomGateways gateways,
      Recorder recorder,
      Pace pace,
      Consumer<String> log) {
    this.machine = machine;
    this.operator = new Operator(gateways, pace.window());
    this.recorder = recorder;
    this.pace = pace;
    this.log = log;
  }

  /** Whether a kill was shown to have come in mid-flight. The cluster is calm again afterwards. */
  public boolean strike(Aim aim) throws IOException, InterruptedException {
    if (!machine.hasRole(aim.victim().role)) {
      note(aim, "this machine has no " + aim.victim().role);
      return false;
    }
    long start = System.nanoTime();
    boolean hit;
    do {
      hit = attempt(aim);
      operator.await("calm, with a checkpoint of every copy here", this::hasSettled);
    } while (!hit && System.nanoTime() - start < pace.window().toNanos());
    note(aim, hit ? "the cluster is calm again" : "the window has closed without a hit");
    return hit;
  }

  /**
   * This also shows that the checkpoints whose lack is taken for proof are seen when they exist.
   */
  private boolean hasSettled(Scene scene) throws IOException {
    for (String matcher : scene.withRole("matcher")) {
      if (machine.has(matcher) && !machine.unsaved(matcher, scene.heldBy(matcher)).isEmpty()) {
        return false;
      }
    }
    return scene.isCalm();
  }

  private boolean attempt(Aim aim) throws IOException, InterruptedException {
    if (aim.victim() == Aim.Victim.PLANNER) {
      bringTheLeadHere();
    }
    Occasion occasion = provoke(aim, awaitSteadyFigures()).orElse(null);
    if (occasion == null) {
      note(aim, "no node of this machine would have that part, so some groups are dealt anew");
      dealAnew();
      return false;
    }
    try {
      long start = System.nanoTime();
      while (System.nanoTime() - start < ATTEMPT.toNanos()) {
        Scene scene = operator.look();
        if (occasion.hasPassed(scene)) {
          break;
        }
        Optional<Chance> chance = scene.allAreUp() ? occasion.spot(scene) : Optional.empty();
        if (chance.isPresent()) {
          return kill(aim, chance.get());
        }
        Thread.sleep(5);
      }
      note(aim, "no chance came");
      return false;
    } finally {
      occasion.end();
    }
  }

  /**
   * The figures of a calm cluster may still be those from before its last move, or from before the
   * last crowd left.
   */
  private Scene awaitSteadyFigures() throws IOException, InterruptedException {
    long end = operator.look().position();
    return operator.await(
        "calm",
        now ->
            now.isCalm()
                && now.withRole("matcher").stream()
                    .allMatch(
                        matcher ->
                            now.liveGroups(matcher) == now.heldBy(matcher).size()
                                && (now.heldBy(matcher).isEmpty()
                                    || now.position(matcher) >= end)));
  }

  private Optional<Occasion> provoke(Aim aim, Scene calm) throws IOException, InterruptedException {
    return switch (aim.during()) {
      case MOVE -> MoveAim.provoke(aim.victim(), calm, machine, operator, attempts++);
      case SPLIT ->
          SplitAim.provoke(aim.victim(), calm, machine, recorder, pace.arrivalsPerSecond());
      case SURGE ->
          SurgeAim.provoke(aim.victim(), calm, machine, recorder, pace.arrivalsPerSecond());
    };
  }

  /**
   * Empties the next matcher in turn, which changes who holds what, and who has held it longest.
   */
  private void dealAnew() throws IOException, InterruptedException {
    List<String> matchers = operator.look().withRole("matcher");
    String matcher = matchers.get(attempts++ % matchers.size());
    operator.drain(matcher);
    try {
      operator.await(matcher + " to be empty", now -> now.heldBy(matcher).isEmpty());
    } finally {
      operator.undrain(matcher);
    }
  }

  /** A drained planner hands over, and does not take the lead back when it is undrained. */
  private void bringTheLeadHere() throws IOException, InterruptedException {
    Scene scene = operator.await("calm", Scene::isCalm);
    if (!machine.has(scene.planner())) {
      List<String> others =
          scene.withRole("planner").stream().filter(name -> !machine.has(name)).toList();
      for (String other : others) {
        operator.drain(other);
      }
      operator.await("this machine's planner to lead", now -> machine.has(now.planner()));
      for (String other : others) {
        operator.undrain(other);
      }
    }
  }

  private boolean kill(Aim aim, Chance chance) throws IOException, InterruptedException {
    LocalNode node = machine.node(chance.victim());
    node.strike();
    Instant killedAt = Instant.now();
    try {
      Optional<String> proof = chance.proof().seek();
      log.accept(
          "%s %s: %s %s, pid %d. Before the kill: %s. After it: %s."
              .formatted(
                  killedAt,
                  aim,
                  proof.isPresent() ? "HIT" : "too late for",
                  node,
                  node.pid(),
                  chance.seen(),
                  proof.orElse("that had ended")));
      operator.await(node + " to be missed", now -> !now.isUp(node.name) && !node.isAlive());
      Thread.sleep(pace.down());
      return proof.isPresent();
    } finally {
      machine.restart(node);
      note(aim, "started %s again, pid %d".formatted(node, node.pid()));
      operator.await(node + " to return", now -> now.isUp(node.name));
    }
  }

  private void note(Aim aim, String text) {
    log.accept("%s %s: %s".formatted(Instant.now(), aim, text));
  }
}

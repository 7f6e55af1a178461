package org.nearwatch.fuzz;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/**
 * One whole node, and all that it hears on all its links. The seeds are recorded in a working
 * cluster, so a changed message meets the node in a state where it matters.
 */
final class LinksTarget implements Target {
  /**
   * These stop the node on purpose when well-formed messages contradict each other, since then a
   * peer has broken a promise and results could be wrong.
   */
  private static final List<String> TRUSTING =
      List.of(
          "org.nearwatch.feed.FeedReader",
          "org.nearwatch.feed.PlanFollower",
          "org.nearwatch.feed.FeedCheck");

  /**
   * A replay keeps whole milliseconds, and its timers drift from the recording's. Questions are
   * recorded with this delay, so that no answer is replayed before its question is asked.
   */
  private static final int SLACK_MILLIS = 4;

  private final List<NodeSpec> nodes;
  private final List<NodeSpec> cast;

  LinksTarget(Role role) {
    this(Stage.NODES, role);
  }

  LinksTarget(List<NodeSpec> nodes, Role role) {
    this.nodes = nodes;
    cast = nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** The first part of an input says which node of the role it is for. */
  @Override
  public List<byte[]> seeds() {
    Stage stage = new Stage(nodes);
    List<Recorder> recorders = new ArrayList<>();
    for (NodeSpec node : nodes) {
      stage.start(
          node,
          env -> {
            if (!cast.contains(node)) {
              return env;
            }
            recorders.add(new Recorder(env));
            return env.with(recorders.getLast());
          });
    }
    for (NodeSpec asker : cast) {
      for (NodeSpec peer : nodes) {
        stage.world.network().delayOneWay(asker.address(), peer.address(), SLACK_MILLIS);
      }
    }
    List<byte[]> seeds = new ArrayList<>();
    for (int half = 0; half < 2; half++) {
      stage.world.runFor(Stage.STORY_MILLIS / 2);
      for (int i = 0; i < cast.size(); i++) {
        seeds.add(Parts.join(List.of(new byte[] {(byte) i}, recorders.get(i).script())));
      }
    }
    return seeds;
  }

  @Override
  public void run(byte[] input) {
    var _ = tally(input);
  }

  Tally tally(byte[] input) {
    Stage stage = new Stage(nodes);
    try {
      play(input, stage);
    } catch (IllegalStateException e) {
      if (TRUSTING.stream().noneMatch(e.getStackTrace()[0].getClassName()::startsWith)) {
        throw e;
      }
      stage.tally.refusals().add("stop: " + e.getMessage());
    }
    return stage.tally;
  }

  private void play(byte[] input, Stage stage) {
    List<Puppets> puppets = new ArrayList<>();
    stage.start(
        cast.get(input.length == 0 ? 0 : Math.floorMod(input[0], cast.size())),
        env -> {
          puppets.add(new Puppets(env.loop(), stage.tally));
          return env.with(puppets.getFirst());
        });
    List<byte[]> parts = Parts.split(input, 1);
    for (byte[] part : parts.subList(1, parts.size())) {
      Cue cue = Cue.read(part);
      stage.world.runFor(stage.world.nowMillis() < 2 * Stage.STORY_MILLIS ? cue.waitMillis() : 0);
      puppets.getFirst().play(cue);
    }
    stage.world.runFor(600);
  }
}

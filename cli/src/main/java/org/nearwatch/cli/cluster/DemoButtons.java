package org.nearwatch.cli.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.nearwatch.cli.cluster.Marketplace.City;
import org.nearwatch.client.Json;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.http.DemoControls;

/** What the demo's buttons do. There is one surge and one dead matcher at a time. */
final class DemoButtons implements DemoControls {
  /** Long enough for a viewer to see the dead matcher's copies replaced before it returns. */
  private static final int DEAD_SECONDS = 25;

  /** A subscription may have no more keywords. */
  private static final int SUGGESTED_WORDS = 5;

  /** A post's id follows. */
  private static final String TAKE_DOWN = "take-down/";

  private record State(
      List<City> cities,
      List<String> words,
      City hotspot,
      @Nullable City stadium,
      int fans,
      @Nullable String killed) {}

  private final DemoTraffic traffic;
  private final NodeProcesses processes;
  private final List<NodeSpec> matchers;
  private volatile @Nullable String killed;

  DemoButtons(DemoTraffic traffic, NodeProcesses processes, List<NodeSpec> matchers) {
    this.traffic = traffic;
    this.processes = processes;
    this.matchers = matchers;
  }

  @Override
  public String describe() {
    var state =
        new State(
            Marketplace.CITIES,
            Marketplace.THINGS.subList(0, SUGGESTED_WORDS),
            traffic.hotspot(),
            traffic.stadium(),
            DemoTraffic.FANS,
            killed);
    return Json.MAPPER.valueToTree(state) + "\n";
  }

  @Override
  public void press(String button) {
    switch (button) {
      case "surge" -> surge();
      case "hotspot" -> traffic.moveHotspot(anotherCity());
      case "kill" -> kill();
      case String path when path.startsWith(TAKE_DOWN) ->
          traffic.takeDown(path.substring(TAKE_DOWN.length()));
      default ->
          throw new Problem(
              404,
              "the buttons are surge, hotspot, kill and take-down/ID, got "
                  + Problem.quote(button));
    }
  }

  private void surge() {
    if (traffic.stadium() != null) {
      throw new Problem(409, "the last surge has not ended yet");
    }
    traffic.startSurge(anotherCity());
  }

  private void kill() {
    if (killed != null) {
      throw new Problem(409, killed + " has not come back yet");
    }
    NodeSpec victim = any(matchers);
    killed = victim.name();
    processes.kill(victim.name());
    CompletableFuture.delayedExecutor(DEAD_SECONDS, SECONDS).execute(() -> revive(victim));
  }

  private void revive(NodeSpec victim) {
    try {
      processes.start(List.of(victim));
      killed = null;
    } catch (IOException e) {
      System.err.println(victim.name() + " could not start again: " + e.getMessage());
    }
  }

  private City anotherCity() {
    return any(Marketplace.CITIES.stream().filter(c -> !c.equals(traffic.hotspot())).toList());
  }

  private static <T> T any(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }
}

package org.nearwatch.fuzz;

import java.util.List;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.log.LogFilesTarget;
import org.nearwatch.raft.PeerFileTarget;
import org.nearwatch.raft.StandingTarget;
import org.nearwatch.runtime.FramesTarget;

/** The targets by name. */
final class Targets {
  static final List<String> NAMES =
      List.of(
          "log",
          "router",
          "matcher",
          "gateway",
          "planner",
          "store",
          "store-log",
          "store-gateway",
          "frames",
          "detour",
          "standing",
          "peer-file",
          "plan",
          "bodies",
          "engine",
          "log-files",
          "matcher-files",
          "json",
          "credentials");

  private Targets() {}

  static Target named(String name) {
    return switch (name) {
      case "log" -> new LinksTarget(Role.LOG);
      case "router" -> new LinksTarget(Role.ROUTER);
      case "matcher" -> new LinksTarget(Role.MATCHER);
      case "gateway" -> new LinksTarget(Role.GATEWAY);
      case "planner" -> new LinksTarget(Role.PLANNER);
      case "store" -> new LinksTarget(Stage.WITH_STORE, Role.STORE);
      case "store-log" -> new LinksTarget(Stage.WITH_STORE, Role.LOG);
      case "store-gateway" -> new LinksTarget(Stage.WITH_STORE, Role.GATEWAY);
      case "frames" -> new FramesTarget();
      case "standing" -> new StandingTarget();
      case "detour" -> new DetourTarget();
      case "peer-file" -> new PeerFileTarget();
      case "plan" -> new PlanTarget();
      case "bodies" -> new BodiesTarget();
      case "engine" -> new EngineTarget();
      case "log-files" -> new LogFilesTarget();
      case "matcher-files" -> new MatcherFilesTarget();
      case "json" -> new JsonTarget();
      case "credentials" -> new CredentialsTarget();
      default -> throw new IllegalArgumentException("the targets are " + NAMES + ", got " + name);
    };
  }
}

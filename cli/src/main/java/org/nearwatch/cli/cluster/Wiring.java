package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.LogAddresses;
import org.nearwatch.core.cluster.NameClaim;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Readiness;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.engine.EngineRehearsal;
import org.nearwatch.engine.WarmUp;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.access.Certificates;
import org.nearwatch.gateway.http.DemoControls;
import org.nearwatch.gateway.http.HttpFront;
import org.nearwatch.gateway.json.Resplitter;
import org.nearwatch.log.LogNode;
import org.nearwatch.log.SoleConsensus;
import org.nearwatch.matcher.MatcherNode;
import org.nearwatch.matcher.room.HeapShares;
import org.nearwatch.planner.PlannerNode;
import org.nearwatch.raft.RaftLogNode;
import org.nearwatch.router.RouterNode;
import org.nearwatch.router.RouterWarmUp;
import org.nearwatch.runtime.FolderSockets;
import org.nearwatch.runtime.Niceness;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.runtime.OwnerOnly;
import org.nearwatch.runtime.ProcessFigures;
import org.nearwatch.store.StoreNode;
import org.nearwatch.upgrade.TodaysWords;
import org.slf4j.LoggerFactory;

/**
 * Joins one role's logic to the real clock, network and disk. Stopping needs no steps, since every
 * node must survive a crash; a gateway only answers what it owes first.
 *
 * @param isTrial whether it is of a cluster that was started with no cluster file and no keys
 * @param home null unless it is one of a {@link SingleServer}'s nodes
 */
record Wiring(
    ClusterSpec cluster,
    NodeSpec self,
    Path dir,
    @Nullable Keys keys,
    List<String> origins,
    boolean isTrial,
    @Nullable Home home) {

  /** Where a single server's nodes find each other, and where it serves the API. */
  record Home(FolderSockets sockets, String apiHost) {}

  /** Starts the node on a thread of its own. */
  CompletableFuture<Void> startAside(Consumer<Throwable> fatal) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            start(fatal, null);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform()::start);
  }

  void start(Consumer<Throwable> fatal, @Nullable DemoControls demo) throws IOException {
    RestoreCommand.requireFinished(dir);
    NodeRuntime runtime =
        home == null
            ? new NodeRuntime(dir, keys, fatal)
            : NodeRuntime.inServer(dir, home.sockets(), fatal);
    boolean usesRaft = self.role() == Role.LOG && home == null;
    runtime.expectLogNodes(cluster.logAddresses().size());
    if (usesRaft) {
      RaftLogNode.requireReplayable(runtime.start(Env::disk), dir);
    }
    Instant certifiedUntil = keys == null ? null : Certificates.firstEnd(keys, self.role());
    if (home == null) {
      warmUp();
    }
    LogAddresses logs = new LogAddresses(cluster);
    NameClaim claim = claimName(runtime, logs, fatal);
    boolean isNew = FolderOwner.claim(dir, self.name());
    if (usesRaft) {
      RaftLogNode.unpackLibrariesIn(OwnerOnly.folder(RaftLogNode.ratisFolder(dir)));
    }
    Node node = runtime.start(env -> boot(logs.followedIn(env)));
    runtime.listen(self);
    if (node instanceof GatewayNode gateway) {
      HttpFront.Warmth warmth =
          demo != null || home != null
              ? HttpFront.Warmth.NONE
              : isNew && keys != null ? HttpFront.Warmth.FULL : HttpFront.Warmth.BY_NEED;
      HttpFront front =
          new HttpFront(gateway, runtime::envOn, atApi(), keys, origins, demo, warmth);
      yieldCompiler();
      Runtime.getRuntime().addShutdownHook(new Thread(front::close));
    }
    Node probed =
        node instanceof GatewayNode || self.httpPort() == 0
            ? node
            : withProbes(node, runtime, logs);
    // Last, so that the cluster never counts as healthy with a gateway that does not listen yet.
    runtime.start(env -> announce(probed, runtime, env, claim, logs, certifiedUntil));
    if (home == null) {
      LoggerFactory.getLogger(Wiring.class).info("{} listens on {}", self.name(), self.address());
    }
  }

  private NodeSpec atApi() {
    Address api =
        new Address(home == null ? self.address().host() : home.apiHost(), self.httpPort());
    return new NodeSpec(self.name(), self.role(), self.host(), api, api.port());
  }

  private Node withProbes(Node node, NodeRuntime runtime, LogAddresses logs) throws IOException {
    Readiness readiness = runtime.start(env -> new Readiness(logs.followedIn(env), cluster));
    ProbePort.open(self, runtime.start(Env::loop), readiness);
    return status -> {
      node.report(status);
      readiness.observe(status.build());
    };
  }

  private void warmUp() throws IOException {
    switch (self.role()) {
      case MATCHER -> {
        WarmUp.run(new ThisThread());
        yieldCompiler();
        EngineRehearsal.run(!cluster.withRole(Role.STORE).isEmpty());
      }
      case ROUTER -> {
        RouterWarmUp.run(new ThisThread());
        yieldCompiler();
      }
      case LOG, PLANNER, STORE -> yieldCompiler();
      case GATEWAY -> {}
    }
  }

  private static void yieldCompiler() throws IOException {
    if (System.getProperty(ProcessFigures.MACHINE_CORES) != null) {
      Niceness.lowerCompiler();
    }
  }

  private static final class ThisThread implements WarmUp.Runner {
    @Override
    public long cpuNanos() {
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public void rest(long nanos) {
      LockSupport.parkNanos(nanos);
    }
  }

  /** Waits for the name, or throws if it is taken. To lose it later is fatal. */
  private NameClaim claimName(NodeRuntime runtime, LogAddresses logs, Consumer<Throwable> fatal) {
    var granted = new CompletableFuture<Boolean>();
    Consumer<NameClaim.TakenException> taken =
        cause -> {
          if (!granted.completeExceptionally(cause)) {
            fatal.accept(cause);
          }
        };
    NameClaim claim =
        runtime.start(
            env ->
                new NameClaim(
                    logs.followedIn(env), cluster, self, () -> granted.complete(true), taken));
    granted.join();
    return claim;
  }

  private Node boot(Env env) {
    return switch (self.role()) {
      case LOG ->
          home == null
              ? RaftLogNode.start(env, cluster, self, dir, keys)
              : new LogNode(env, cluster, self, replica -> new SoleConsensus(env, replica));
      case GATEWAY -> {
        GatewayNode gateway = new GatewayNode(env, cluster, self, new TodaysWords());
        if (isTrial) {
          gateway.lateWrites().allowTrial();
        }
        yield gateway;
      }
      case ROUTER -> new RouterNode(env, cluster, self);
      case MATCHER ->
          new MatcherNode(
              env, cluster, self, HeapShares.of(RoleHeap.bytes(Role.MATCHER)), new Resplitter());
      case PLANNER -> new PlannerNode(env, cluster, self);
      case STORE -> new StoreNode(env, cluster, self, new TodaysWords());
    };
  }

  private Node announce(
      Node node,
      NodeRuntime runtime,
      Env env,
      NameClaim claim,
      LogAddresses logs,
      @Nullable Instant certifiedUntil) {
    Node measured =
        new ProcessFigures(node, env.loop(), dir, home == null || self.role() == Role.GATEWAY);
    String version =
        Objects.requireNonNullElse(Wiring.class.getPackage().getImplementationVersion(), "");
    claim.announce(
        status -> {
          measured.report(status);
          runtime.reportFolder(status);
          if (self.role() == Role.LOG) {
            cluster.settings().report(status);
          }
          status.version(version).unanswered(runtime.unanswered());
          if (certifiedUntil != null) {
            status.figure("certificate_end_seconds", (double) certifiedUntil.getEpochSecond());
          }
        },
        logs);
    return node;
  }
}

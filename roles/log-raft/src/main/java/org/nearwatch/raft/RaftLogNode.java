package org.nearwatch.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.LogNode;
import org.nearwatch.log.OldTail;

/** A {@link LogNode} on Ratis. */
public final class RaftLogNode implements Node, Closeable {
  private final LogNode node;
  private final RaftConsensus consensus;

  private RaftLogNode(LogNode node, RaftConsensus consensus) {
    this.node = node;
    this.consensus = consensus;
  }

  /**
   * Starts the node. Call it on the loop.
   *
   * @param folder the node's; Ratis keeps a folder of its own in it
   * @param keys if given, Ratis's port is mutual TLS
   */
  public static RaftLogNode start(
      Env env, ClusterSpec spec, NodeSpec self, Path folder, @Nullable Keys keys) {
    List<RaftConsensus> started = new ArrayList<>();
    LogNode node =
        new LogNode(
            env,
            spec,
            self,
            replica -> {
              started.add(new RaftConsensus(env, spec, self, folder, keys, replica));
              return started.getFirst();
            });
    return new RaftLogNode(node, started.getFirst());
  }

  /** The folder that Ratis keeps in a node's. If it is missing, it is made when first needed. */
  public static Path ratisFolder(Path folder) {
    return folder.resolve("raft");
  }

  /** For the whole process, before any node starts. The system's folder may be read-only. */
  public static void unpackLibrariesIn(Path folder) {
    System.setProperty("org.apache.ratis.thirdparty.io.netty.native.workdir", folder.toString());
  }

  /**
   * Throws if this release cannot replay what 0.1.0 left in a node's folder. Call it before
   * anything changes the folder. It only reads, and blocks.
   */
  public static void requireReplayable(Disk disk, Path folder) throws IOException {
    OldTail.requireReplayable(disk, new RatisFiles(ratisFolder(folder))::dataAfter);
  }

  @Override
  public void report(NodeStatus.Builder status) {
    node.report(status);
  }

  /** Stops Ratis, which can take seconds. A process may as well just exit. Not for the loop. */
  @Override
  public void close() throws IOException {
    consensus.close();
  }
}

package org.nearwatch.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Disk;
import org.nearwatch.log.LogPoint;

/**
 * An operator's word, put into a stopped log node's folder, that other log nodes are gone for good.
 * The node's next start uses it up: it goes on as the log's only member, unless the {@link
 * StartGate} hears that there is no need, or that another node has more.
 */
public final class ForcedRecovery {
  /**
   * How far the folder has come.
   *
   * @param end of its Raft log, by which folders of one log compare
   * @param position of its feed's checkpoint, which is up to a second behind that
   */
  public record Extent(LogPoint end, long position) {}

  private ForcedRecovery() {}

  /** Blocks. One rename makes the change, and a second call replaces the first's. */
  public static Extent order(
      ClusterSpec spec, NodeSpec self, Disk disk, Path folder, Set<String> without)
      throws IOException {
    List<NodeSpec> logs = spec.withRole(Role.LOG);
    List<String> others =
        logs.stream().map(NodeSpec::name).filter(name -> !name.equals(self.name())).toList();
    if (without.isEmpty() || !others.containsAll(without)) {
      throw new IllegalArgumentException(
          "%s can go on only without other log nodes, %s; got %s"
              .formatted(self.name(), others, without));
    }
    RaftLogNode.requireReplayable(disk, folder);
    PeerStore store =
        new PeerStore(self.name(), disk, folder, logs.stream().map(Peer::founder).toList());
    try {
      LogPoint end = store.order(without).end();
      return new Extent(end, store.holdings().feed().end());
    } catch (PeerStore.ForeignDiskException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Why this node should not go on alone, by what it has heard so far. */
  static @Nullable String objection(
      String self,
      Standing own,
      @Nullable Descent prevailing,
      Map<String, Answer> answers,
      Set<String> gone) {
    if (!own.descent().equals(prevailing)) {
      return "another log node has been recovered, and still runs: stop that one first";
    }
    Map<String, Answer> kin = own.descent().among(answers);
    if (kin.values().stream().anyMatch(Answer::leading)) {
      return "the log has a leader: stop all log nodes first";
    }
    if (gone.stream()
        .map(kin::get)
        .allMatch(each -> each != null && !each.standing().countedEnd().equals(LogPoint.NONE))) {
      return "the nodes that it names are not gone";
    }
    for (var other : new TreeMap<>(answers).entrySet()) {
      Standing standing = other.getValue().standing();
      if (standing.descent().startsWith(own.descent()) && own.end().isBefore(standing.end())) {
        return other.getKey()
            + " has more of the log: run `nearwatch recover` on that one's folder";
      }
      if (other.getValue().ordered()
          && standing.end().equals(own.end())
          && other.getKey().compareTo(self) < 0) {
        return other.getKey() + " has the same log, and goes on in its place";
      }
    }
    return null;
  }
}

package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Files rot or are cut short, under load. */
class BadDiskIT {
  private enum Harm {
    FLIP,
    CUT
  }

  @Test
  void damagedFilesAreMendedFromAnotherNode() throws Exception {
    try (var cluster = Cluster.start("damage", Cluster.RESTLESS);
        var load = new Load(cluster)) {
      load.awaitService();
      NodeProcess log = cluster.busiest("log");
      NodeProcess matcher = cluster.busiest("matcher");
      record Round(Harm harm, List<String> ofLog, List<String> ofMatcher) {}
      for (Round round :
          List.of(
              new Round(Harm.FLIP, List.of("feed.checkpoint"), List.of("checkpoint-")),
              new Round(Harm.FLIP, List.of("log_"), List.of("bodies-")),
              new Round(Harm.CUT, List.of("log_", "raft-meta"), List.of("checkpoint-")),
              new Round(Harm.FLIP, List.of("raft.peer"), List.of("bodies-", "checkpoint-")),
              new Round(Harm.FLIP, List.of("ticks-"), List.of()),
              new Round(Harm.CUT, List.of("ticks-", "keys-"), List.of("bodies-")))) {
        System.out.println("damaging " + round.ofLog() + " and " + round.ofMatcher());
        killOnceItHas(matcher, round.ofMatcher());
        killOnceItHas(log, round.ofLog());
        damage(log, round.ofLog(), round.harm());
        damage(matcher, round.ofMatcher(), round.harm());
        cluster.awaitDown(log);
        cluster.awaitDown(matcher);
        long reported = damageReports(log);
        log.start();
        matcher.start();
        cluster.awaitHealthy();
        assertThat(damageReports(log)).as("%s noticed", round).isGreaterThan(reported);
        load.awaitService();
      }
      assertThat(damageReports(matcher)).isPositive();
      // With another of each gone, the mended two must carry their share of the final reading.
      for (NodeProcess mended : List.of(log, matcher)) {
        List<NodeProcess> peers = cluster.withRole(mended.role);
        peers.get((peers.indexOf(mended) + 1) % peers.size()).kill();
      }
      load.assertPromisesKept();
    }
  }

  /** Files come and go, so the node is frozen while they are looked for. */
  private static void killOnceItHas(NodeProcess node, List<String> prefixes) throws Exception {
    await(
        node + " to have " + prefixes,
        () -> {
          node.pause();
          for (String prefix : prefixes) {
            if (node.files(prefix).isEmpty()) {
              node.resume();
              return false;
            }
          }
          return true;
        });
    node.kill();
  }

  private static long damageReports(NodeProcess node) throws Exception {
    return Files.readAllLines(node.log).stream()
        .filter(line -> line.matches(".*(damaged|lacks entries).*"))
        .count();
  }

  private static void damage(NodeProcess node, List<String> prefixes, Harm harm) throws Exception {
    for (String prefix : prefixes) {
      for (Path file : node.files(prefix)) {
        byte[] bytes = Files.readAllBytes(file);
        int middle = bytes.length / 2;
        bytes[middle] ^= 0x10;
        Files.write(file, harm == Harm.CUT ? Arrays.copyOf(bytes, middle) : bytes);
      }
    }
  }
}

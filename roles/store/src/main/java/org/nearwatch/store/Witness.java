package org.nearwatch.store;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SortedMap;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Testimony;
import org.slf4j.LoggerFactory;

/**
 * Gives a store node's {@link Testimony}. It needs no log, since there is none when it is asked. It
 * stays silent while it cannot read some checkpoint, which may be the one that knows most.
 */
record Witness(Env env, SortedMap<Integer, ShardCopy> copies) implements LinkHandler {
  @Override
  public void onOpen(Link link) {
    if (copies.isEmpty()) {
      env.loop()
          .offload(
              this::readCheckpoints,
              seen -> link.send(Testimony.of(seen)),
              cause ->
                  LoggerFactory.getLogger(Witness.class)
                      .warn("a forced recovery waits for this node: {}", cause.getMessage()));
    } else if (copies.values().stream().noneMatch(copy -> copy.shelf.isUnread())) {
      link.send(
          Testimony.of(copies.values().stream().flatMap(ShardCopy::histories).distinct().toList()));
    }
  }

  @Override
  public void onMessage(Link link, WireReader in) {}

  /** It blocks. */
  private Set<History> readCheckpoints() throws IOException {
    Set<History> seen = new LinkedHashSet<>();
    for (int shard : Shelf.checkpointed(env.disk().list())) {
      String name = Shelf.checkpointName(shard);
      try {
        seen.add(ShardCheckpoint.load(shard, env.disk(), name).history());
      } catch (IOException e) {
        throw new IOException("cannot read " + name + ": " + e.getMessage(), e);
      }
    }
    return seen;
  }
}

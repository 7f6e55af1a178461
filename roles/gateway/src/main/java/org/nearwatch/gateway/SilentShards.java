package org.nearwatch.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.nearwatch.storage.Lookup;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;

/** The shards that have left a lookup unanswered, and for which no post need wait again. */
final class SilentShards {
  private final Editor.Store store;
  private final ToIntFunction<byte[]> shardOf;
  private final BitSet silent = new BitSet();

  SilentShards(Editor.Store store, ToIntFunction<byte[]> shardOf) {
    this.shardOf = shardOf;
    this.store = store;
  }

  boolean has(int shard) {
    return silent.get(shard);
  }

  /** It has answered a lookup, though perhaps not yet the probe. */
  void remove(int shard) {
    silent.clear(shard);
  }

  /** It is asked again until it answers. */
  void add(int shard) {
    if (!has(shard)) {
      silent.set(shard);
      ask(shard, new Lookup(List.of(unusedId(shard)), 0, /* needsFirst= */ false));
    }
  }

  /** No post's id has a bare quote, so this one meets no damaged record. */
  private byte[] unusedId(int shard) {
    return Stream.iterate(0, number -> number + 1)
        .map(number -> ("\"" + number).getBytes(UTF_8))
        .filter(id -> shardOf.applyAsInt(id) == shard)
        .findFirst()
        .orElseThrow();
  }

  private void ask(int shard, Lookup probe) {
    store.lookUp(
        probe,
        0,
        new StoreClient.Reply<>() {
          @Override
          public void onAnswer(List<List<Stored>> found, long readAt) {
            silent.clear(shard);
          }

          @Override
          public void onUnavailable(int same) {
            ask(shard, probe);
          }
        });
  }
}

package org.nearwatch.gateway;

import java.util.BitSet;
import java.util.List;
import org.nearwatch.storage.Lookup;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;

/** The shards that have left a lookup unanswered, and for which no post need wait again. */
final class SilentShards {
  private final Editor.Store store;
  private final BitSet silent = new BitSet();

  SilentShards(Editor.Store store) {
    this.store = store;
  }

  boolean has(int shard) {
    return silent.get(shard);
  }

  /** It is asked for one of its ids until it answers. */
  void add(int shard, byte[] id) {
    if (!has(shard)) {
      silent.set(shard);
      ask(shard, new Lookup(List.of(id), 0, /* needsFirst= */ false));
    }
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

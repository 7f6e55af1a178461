package org.nearwatch.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.replica.Download;
import org.nearwatch.replica.KeptFolders;

/**
 * The store's part of a backup. It fetches shards as a store node does, onto a disk that begins
 * empty, so the files of any shards make such a node's disk. Confined to its loop.
 */
public final class ShardBackup {
  /** A shard's checkpoint at a position, and its segments, which may have a {@code Scar}. */
  public record Taken(long position, List<String> files, boolean isScarred) {}

  private final Map<Integer, Shelf> shelves = new HashMap<>();
  private final SortedMap<Integer, ShardDownload> downloads = new TreeMap<>();

  /** Null until the disk has been read. */
  private @Nullable Workshop workshop;

  public ShardBackup(Env env) {
    Settings settings = Settings.DEFAULTS.with(Setting.DISK_RESERVE_BYTES, 0);
    KeptFolders.open(
        env,
        List.of(),
        _ -> false,
        folders -> workshop = new Workshop(folders, settings, new StoreSizes(0, 0, 0)));
  }

  /**
   * Tries once to take a shard, at or past {@code leastPosition}, in place of any that was taken
   * before.
   *
   * @param done gets null if the try gave none. If this disk fails, the loop stops
   */
  public void take(
      Plan plan, int shard, Address source, long leastPosition, Consumer<@Nullable Taken> done) {
    Workshop shop = workshop;
    if (shop == null) {
      done.accept(null);
      return;
    }
    Shelf shelf =
        shelves.computeIfAbsent(shard, _ -> new Shelf(shop.env, shop.work, shard, List.of()));
    // The copy never begins, so it follows no feed.
    var copy =
        new ShardCopy(
            shard, plan, shop, shelf, new FeedFollowers(shop.env, List.of(), () -> 0, () -> {}));
    downloads.put(
        shard,
        new ShardDownload(
            shop,
            copy,
            source,
            leastPosition,
            /* wouldTakeScars= */ true,
            outcome -> done.accept(taken(shard, outcome))));
  }

  /** Whether some shard's segments are coming in. A large one takes many minutes. */
  public boolean isReceiving() {
    return downloads.values().stream().anyMatch(ShardDownload::hasCheckpoint);
  }

  private @Nullable Taken taken(int shard, Download.Outcome outcome) {
    downloads.remove(shard);
    if (outcome == Download.Failure.OWN_DISK) {
      throw new UncheckedIOException(new IOException("the backup's disk takes no more"));
    }
    if (!(outcome instanceof ShardDownload.Fetched fetched)) {
      return null;
    }
    fetched.contents().close();
    List<String> files = new ArrayList<>(List.of(Shelf.checkpointName(shard)));
    fetched.checkpoint().image().files().forEach(file -> files.add(file.name()));
    return new Taken(fetched.checkpoint().position(), files, fetched.isScarred());
  }
}

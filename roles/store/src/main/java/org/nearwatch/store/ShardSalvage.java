package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.store.index.DamagedSegments;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Patch;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.SplitSearches;
import org.nearwatch.store.index.Stretches;

/**
 * Makes a backup's shard sound, without the records that it lacks. A restored cluster is another
 * one, so no old folder could ever bring those back. The same backup gives the same bytes. All
 * methods block.
 */
public final class ShardSalvage {
  private static final long SEGMENT_HEAP_BYTES = 16 << 20;

  /** All files of the shard, some of which are still the backup's, and the records left out. */
  public record Result(List<String> files, Stretches leftOut) {}

  private final ShardCheckpoint checkpoint;
  private final DamagedSegments wreck;

  /** The segments that have a bad block. */
  private final BitSet remade = new BitSet();

  public ShardSalvage(Disk backup, int shard) throws IOException {
    checkpoint = ShardCheckpoint.load(shard, backup, Shelf.checkpointName(shard));
    wreck = checkpoint.wreck(backup);
    List<Image.Part> parts = checkpoint.image().parts();
    for (int part = 0; part < parts.size(); part++) {
      remade.set(part, wreck.endIfSound(part, 0).isEmpty());
    }
  }

  public boolean isNeeded() {
    return !remade.isEmpty();
  }

  /** Writes the checkpoint, and segments that bear this time of day for those that change. */
  public Result write(Disk disk, long wallMillis) throws IOException {
    List<Image.Part> parts = new ArrayList<>();
    List<Stretches> leftOut = new ArrayList<>();
    var searches = new SplitSearches(wreck);
    // A renewed post has left its table of expiries, and a revised subscribe goes with its
    // revision.
    int remadeBefore = 0;
    for (int part = 0; part < checkpoint.image().parts().size(); part++) {
      remadeBefore = wreck.lacksARenewal(part) ? part : remadeBefore;
    }
    for (int part = 0; part < checkpoint.image().parts().size(); part++) {
      Image.Part old = checkpoint.image().parts().get(part);
      if (part >= remadeBefore && !remade.get(part)) {
        parts.add(old);
        continue;
      }
      Patch patch = wreck.patch(part, 0);
      if (!wreck.lacksAll(patch.lacking())) {
        throw new IOException("cannot read " + old.file().name() + " in the backup");
      }
      searches.mend(patch);
      leftOut.add(patch.lacking());
      for (long salt = old.file().salt(); patch.hasMore(); ) {
        salt = Terms.mix(salt + 1);
        String name = Shelf.segmentName(checkpoint.shard(), salt);
        // Any release that can open the backup reads these. Its nodes bring them to their level.
        parts.add(
            patch.writeSome(disk, name, salt, wallMillis, SEGMENT_HEAP_BYTES, FormatLevel.FIRST));
      }
    }
    Image image = new Image(0, 0, checkpoint.image().superseded(), List.copyOf(parts), 0);
    List<String> files = new ArrayList<>(List.of(Shelf.checkpointName(checkpoint.shard())));
    checkpoint.with(image).save(disk, files.getFirst());
    image.files().stream().map(SegmentFile::name).forEach(files::add);
    return new Result(files, Stretches.union(leftOut));
  }
}

package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.runtime.FolderDisk;
import org.nearwatch.store.ShardDraft;
import org.nearwatch.store.ShardSalvage;

/** The files that a restore copies: where each is, and their checksums. */
record RestoreStock(Function<String, Path> paths, SortedMap<String, Long> checksums) {
  /** The shards of a backup. Those that lack records are made anew in the workshop's folder. */
  static RestoreStock ofShards(
      Path backup, BackupManifest manifest, Plan old, long wallMillis, Path workshop)
      throws IOException {
    Path files = backup.resolve(BackupManifest.FILES);
    Path made = workshop.resolve(BackupManifest.FILES);
    var checksums = new TreeMap<>(manifest.checksums());
    try (var disk = new FolderDisk(workshop)) {
      for (String file : disk.list()) {
        disk.delete(file);
      }
      for (int number = 0; number < old.shards().size(); number++) {
        int shard = number;
        List<String> own =
            checksums.keySet().stream().filter(file -> ShardDraft.owns(shard, file)).toList();
        // What has gone bad since the backup was taken must not pass for what it always lacked.
        manifest.verify(files, own);
        ShardSalvage salvage = new ShardSalvage(FolderDisk.reading(backup), shard);
        if (salvage.isNeeded()) {
          ShardSalvage.Result result = salvage.write(disk, wallMillis);
          own.stream().filter(file -> !result.files().contains(file)).forEach(checksums::remove);
          tellOfLeftOut(result.leftOut().size(), result.leftOut().toString());
        }
      }
      Map<String, Long> written = BackupManifest.checksums(made, disk.list());
      checksums.putAll(written);
      return new RestoreStock(
          file -> (written.containsKey(file) ? made : files).resolve(file), checksums);
    }
  }

  static void tellOfLeftOut(long count, String firstPositions) {
    if (count > 0) {
      System.out.printf(
          "left out %d writes that the backup lacks, the first at positions %s; reconcile the"
              + " cluster with your database%n",
          count, firstPositions);
    }
  }
}

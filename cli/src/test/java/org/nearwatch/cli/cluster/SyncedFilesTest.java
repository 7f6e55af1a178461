package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.runtime.KeyMaker;

/** The files that a later start needs, as the JVM's flight recorder sees them being synced. */
class SyncedFilesTest {
  @TempDir Path dir;

  @Test
  void aDescriptionIsSyncedBeforeItReplacesTheOldOne() throws Throwable {
    assertThat(syncedBy(() -> ClusterFile.writeJson(dir.resolve("description.json"), List.of())))
        .containsExactly(dir.resolve("description.json.tmp"), dir);
  }

  @Test
  void keysAreSyncedWithTheFoldersThatLeadToThem() throws Throwable {
    Path keys = dir.resolve("new/keys");
    List<Path> synced = syncedBy(() -> KeyMaker.make(keys, List.of("localhost")));
    try (Stream<Path> files = Files.list(keys)) {
      assertThat(files).hasSize(11).isSubsetOf(synced);
    }
    assertThat(synced).contains(dir).endsWith(keys, dir.resolve("new"));
  }

  private List<Path> syncedBy(Executable work) throws Throwable {
    Path dump = dir.resolve("recording.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.execute();
      recording.stop();
      recording.dump(dump);
    }
    return RecordingFile.readAllEvents(dump).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(dir))
        .toList();
  }
}

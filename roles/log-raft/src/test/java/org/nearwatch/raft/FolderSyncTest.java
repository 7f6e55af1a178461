package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.log.LogPoint;

/** A name in Ratis's folder lasts through a power cut only once the folder has been synced. */
class FolderSyncTest {
  @TempDir Path root;

  @Test
  void everyNewSegmentAndEveryVoteIsFollowedByASyncOfTheFolder() throws IOException {
    List<String> threads;
    try (RealLog log = new RealLog(root, 1 << 20, 1, null);
        Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      log.start(0, 1, 2);
      log.await("more segments", () -> log.write(1000) > 0 && log.segments(0).size() > 3);
      log.stop(0, 1, 2);
      recording.dump(root.resolve("syncs.jfr"));
      threads = syncsByThread(root.resolve("syncs.jfr"), log.ratisFolder(0));
    }

    // A segment is synced once for its header, and then for its first entries.
    assertThat(threads)
        .filteredOn(syncs -> syncs.contains("open"))
        .singleElement()
        .asString()
        .startsWith("new open folder ")
        .contains("new open closed folder ")
        .doesNotContainPattern("new open (open|new) ");
    assertThat(threads)
        .filteredOn(syncs -> syncs.contains("vote"))
        .as("the start's thread, and one of Ratis's")
        .hasSizeGreaterThan(1)
        .noneMatch(syncs -> syncs.replace("vote folder", "").contains("vote"));
  }

  @Test
  void segmentsThatAPowerCutBringsBackCostNoLaterEntries() throws IOException {
    try (RealLog log = new RealLog(root, 1 << 20, 1, null)) {
      log.start(0, 1, 2);
      log.await("more segments", () -> log.write(1000) > 0 && log.segments(0).size() > 3);
      log.stop(0, 1, 2);
      RatisFiles files = new RatisFiles(log.folder(0).resolve("raft"));
      List<Path> segments = log.segments(0);
      long released = RealLog.firstIndex(segments.get(2)) - 1;
      LogPoint end =
          files.mend(new LogPoint(0, RealLog.firstIndex(segments.getFirst()) - 1), false).end();
      Files.delete(segments.get(1));

      assertThat(end.index()).isGreaterThan(released);
      assertThat(files.mend(new LogPoint(end.term(), released), false).end()).isEqualTo(end);
    }
  }

  /** For each thread, the kinds of file that it synced in a folder, in order. */
  private static List<String> syncsByThread(Path recording, Path folder) throws IOException {
    List<RecordedEvent> events = new ArrayList<>(RecordingFile.readAllEvents(recording));
    events.sort(Comparator.comparing(RecordedEvent::getStartTime));
    Map<Long, String> threads = new TreeMap<>();
    String newest = "";
    for (RecordedEvent event : events) {
      String path = event.hasField("path") ? event.getString("path") : null;
      if (path == null || !path.startsWith(folder.toString())) {
        continue;
      }
      String name = path.substring(folder.toString().length());
      String kind = kindOf(name);
      if (kind.equals("open") && !name.equals(newest)) {
        newest = name;
        kind = "new";
      }
      threads.merge(event.getThread().getJavaThreadId(), kind + " ", String::concat);
    }
    return List.copyOf(threads.values());
  }

  private static String kindOf(String name) {
    if (name.startsWith("/log_")) {
      return name.contains("inprogress") ? "open" : "closed";
    }
    return name.isEmpty() ? "folder" : name.equals("/raft-meta.tmp") ? "vote" : "other";
  }
}

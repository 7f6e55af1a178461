package org.nearwatch.runtime;

import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.nearwatch.core.wire.FormatLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a release out of a node's folder or a backup that may hold formats which it lacks. The
 * level is in the name of an empty file, which cannot be torn. The first level has none.
 */
public final class LevelMark {
  private static final Logger LOG = LoggerFactory.getLogger(LevelMark.class);
  private static final String PREFIX = "format-level-";

  private final Path folder;
  private volatile boolean warned;

  private LevelMark(Path folder) {
    this.folder = folder;
  }

  /** The level of a process that uses this folder. Throws if this release lacks the folder's. */
  public static FormatLevel open(Path folder) throws IOException {
    FormatLevel release = FormatLevel.ofThisRelease();
    int marked = read(folder);
    release.require(marked, folder.toString());
    return new FormatLevel(release.newest(), marked, new LevelMark(folder)::tryToWrite);
  }

  public static void write(Path folder, int level) throws IOException {
    if (level > FormatLevel.FIRST) {
      Files.write(folder.resolve(PREFIX + level), new byte[0], CREATE);
      Durably.sync(folder);
    }
  }

  public static boolean isMark(Path file) {
    return file.getFileName().toString().matches(PREFIX + "\\d{1,9}");
  }

  private static int read(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(LevelMark::isMark)
          .mapToInt(
              mark -> Integer.parseInt(mark.getFileName().toString().substring(PREFIX.length())))
          .reduce(FormatLevel.FIRST, Math::max);
    } catch (NoSuchFileException _) {
      return FormatLevel.FIRST;
    }
  }

  private boolean tryToWrite(int level) {
    try {
      write(folder, level);
      LOG.debug("{} is now at format level {}", folder, level);
      return true;
    } catch (IOException e) {
      if (!warned) {
        warned = true;
        LOG.warn("cannot mark {} with format level {}: {}", folder, level, e.toString());
      }
      return false;
    }
  }
}

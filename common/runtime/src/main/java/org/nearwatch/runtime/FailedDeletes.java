package org.nearwatch.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The files that a disk has failed to delete. Their owners have mostly forgotten them, and they may
 * hold removed posts, so each is tried again until it goes. Any thread may call.
 */
final class FailedDeletes {
  private record Failure(String cause, boolean repeated) {}

  private final Map<Path, Failure> failures = new ConcurrentHashMap<>();

  void note(Path file, IOException cause) {
    failures.merge(
        file, new Failure(cause.toString(), false), (_, next) -> new Failure(next.cause(), true));
  }

  /** The name is in use again. Once this returns, no try is under way for it. */
  void cancel(Path file) {
    failures.remove(file);
  }

  boolean isEmpty() {
    return failures.isEmpty();
  }

  /** Blocks. */
  void retry() {
    failures.keySet().forEach(file -> failures.computeIfPresent(file, (_, _) -> tryToDelete(file)));
  }

  private static @Nullable Failure tryToDelete(Path file) {
    try {
      Files.deleteIfExists(file);
      return null;
    } catch (IOException e) {
      return new Failure(e.toString(), true);
    }
  }

  /** Why some file has outlasted a second try, or null. */
  @Nullable String lastingCause() {
    return failures.values().stream()
        .filter(Failure::repeated)
        .map(Failure::cause)
        .findFirst()
        .orElse(null);
  }
}

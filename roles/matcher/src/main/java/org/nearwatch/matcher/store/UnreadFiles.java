package org.nearwatch.matcher.store;

import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of bodies of which no index could be read at the start. Their bodies are missing like
 * any others, so each file is tried again until it opens, or nothing is missing and it can go.
 */
final class UnreadFiles {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadFiles.class);
  private static final long RETRY_MILLIS = 1000;

  private final Env env;
  private final BodyStore store;
  private final BooleanSupplier needsUnknown;

  /** {@code needsUnknown} is true while a body may be needed without being known as missing. */
  UnreadFiles(Env env, BodyStore store, BooleanSupplier needsUnknown) {
    this.needsUnknown = needsUnknown;
    this.env = env;
    this.store = store;
  }

  void retry(String name) {
    env.loop().schedule(RETRY_MILLIS, () -> open(name));
  }

  private void open(String name) {
    env.loop()
        .offloadChore(
            () -> {
              try {
                return Segment.open(env.disk(), name);
              } catch (MalformedException e) {
                throw new IOException(e.getMessage(), e);
              }
            },
            file -> store.addFound(List.of(file)),
            _ -> deleteIfReplaced(name));
  }

  private void deleteIfReplaced(String name) {
    if (!store.missing().isEmpty() || store.hasShedAfter(0) || needsUnknown.getAsBoolean()) {
      retry(name);
      return;
    }
    store.whenSynced(
        () ->
            env.loop()
                .offload(
                    () -> {
                      env.disk().delete(name);
                      return name;
                    },
                    _ -> LOG.info("{} has been replaced, and is deleted", name),
                    _ -> retry(name)),
        () -> retry(name));
  }
}

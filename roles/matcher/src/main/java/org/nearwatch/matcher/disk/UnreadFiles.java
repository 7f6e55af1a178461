package org.nearwatch.matcher.disk;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of bodies of which no index could be read at the start. Their bodies are missing like
 * any others, so each file is tried again until it opens, or other files have all that the
 * checkpoints name.
 */
final class UnreadFiles {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadFiles.class);
  private static final long RETRY_MILLIS = 1000;

  private final Env env;
  private final BodyStore store;
  private final Supplier<List<GroupCheckpoint>> checkpoints;

  UnreadFiles(Env env, BodyStore store, Supplier<List<GroupCheckpoint>> checkpoints) {
    this.checkpoints = checkpoints;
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
                return BodySegment.open(env.disk(), name);
              } catch (MalformedException e) {
                throw new IOException(e.getMessage(), e);
              }
            },
            file -> store.addFound(List.of(file)),
            _ -> deleteIfReplaced(name));
  }

  private void deleteIfReplaced(String name) {
    if (!store.missing().isEmpty()
        || store.hasShedAfter(0)
        || checkpoints.get().stream().anyMatch(GroupCheckpoint::isUnknown)) {
      retry(name);
    } else {
      store.whenSynced(() -> count(name), () -> retry(name));
    }
  }

  /** Nobody has yet missed the bodies of a checkpoint that could not be read at the start. */
  private void count(String name) {
    List<BodySegment> files = store.segments();
    List<GroupCheckpoint> naming = checkpoints.get();
    env.loop()
        .offloadChore(
            () -> Census.take(files, naming, Claims.NONE).absent(),
            absent -> {
              store.missing().addAll(absent);
              if (store.missing().isEmpty()) {
                delete(name);
              } else {
                retry(name);
              }
            },
            _ -> retry(name));
  }

  private void delete(String name) {
    env.loop()
        .offload(
            () -> {
              env.disk().delete(name);
              return name;
            },
            _ -> LOG.info("{} has been replaced, and is deleted", name),
            _ -> retry(name));
  }
}

package org.nearwatch.store;

import java.io.IOException;
import java.util.List;
import org.nearwatch.core.io.Env;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says in which history a copy was last known to have nothing that the other copies lack. It is for
 * the day when the checkpoint cannot be read, and so is the name of an empty file, {@code
 * label-SHARD-HISTORY}. With no such file it is the first history.
 */
final class CopyLabel {
  private static final Logger LOG = LoggerFactory.getLogger(CopyLabel.class);

  /** In place of a history: the copy has been put on {@link Hold}. */
  static final long HELD = -1;

  private static final long RETRY_MILLIS = 5000;

  private final Env env;
  private final String prefix;
  private long history;
  private boolean writing;

  CopyLabel(Env env, int shard, List<String> files) {
    this.env = env;
    prefix = "label-" + shard + "-";
    history =
        among(files).stream()
            .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
            .min()
            .orElse(0);
  }

  /** Where that history's leap landed. */
  long history() {
    return history;
  }

  void set(long changed) {
    if (changed != history) {
      history = changed;
      if (!writing) {
        write();
      }
    }
  }

  private void write() {
    long written = history;
    writing = true;
    env.loop()
        .offload(
            () -> replaceBy(written),
            _ -> {
              writing = false;
              if (written != history) {
                write();
              }
            },
            cause -> {
              LOG.warn("cannot make {}{}: {}", prefix, written, cause.toString());
              env.loop().schedule(RETRY_MILLIS, this::write);
            });
  }

  /** It blocks. */
  private String replaceBy(long written) throws IOException {
    String name = prefix + written;
    if (written != 0) {
      env.disk().open(name).close();
    }
    for (String other : among(env.disk().list())) {
      if (!other.equals(name)) {
        env.disk().delete(other);
      }
    }
    env.disk().syncNames();
    return name;
  }

  private List<String> among(List<String> files) {
    return files.stream()
        .filter(name -> name.startsWith(prefix) && name.matches(prefix + "-?\\d{1,18}"))
        .toList();
  }
}

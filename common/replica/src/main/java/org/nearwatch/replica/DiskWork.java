package org.nearwatch.replica;

import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;

/** The work of one kind that is at the disk, so that a disk which hangs or fails is noticed. */
public final class DiskWork {
  private final Loop loop;

  /** When each piece began, by its number. */
  private final SortedMap<Long, Long> beganAtMillis = new TreeMap<>();

  private long begun;
  private @Nullable Long failedAtMillis;

  public DiskWork(Loop loop) {
    this.loop = loop;
  }

  /** Returns what to run when the work has ended. */
  public Runnable begin() {
    long number = begun++;
    beganAtMillis.put(number, loop.nowMillis());
    return () -> beganAtMillis.remove(number);
  }

  /** {@link Loop#offloadChore}, counted here. */
  public <T> void chore(Loop.Work<T> work, Consumer<T> done, Consumer<IOException> failed) {
    Runnable end = begin();
    loop.offloadChore(
        work,
        result -> {
          end.run();
          failedAtMillis = null;
          done.accept(result);
        },
        e -> {
          end.run();
          if (!(e instanceof Space.PutOffException)) {
            failedAtMillis = loop.nowMillis();
          }
          failed.accept(e);
        });
  }

  /** Whether the last chore failed, and less than this long ago. */
  public boolean hasFailedWithin(long millis) {
    return failedAtMillis != null && loop.nowMillis() - failedAtMillis < millis;
  }

  /** How long the oldest piece has taken so far, or 0 if there is none. */
  public long longestMillis() {
    return beganAtMillis.isEmpty() ? 0 : loop.nowMillis() - beganAtMillis.firstEntry().getValue();
  }
}

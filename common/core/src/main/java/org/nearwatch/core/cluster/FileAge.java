package org.nearwatch.core.cluster;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Loop;

/**
 * Counts for how long a node has run with some files, so that neither a restart nor a wrong clock
 * moves their {@link Erasure}. The count is the name of an empty file, {@code PREFIXage-MILLIS},
 * which needs no space and changes in one step.
 */
public final class FileAge {
  /** The most that a restart loses of a count. */
  private static final long LONGEST_PERIOD_MILLIS = 60_000;

  private static final String AGE = "age-";

  private final Loop loop;
  private final long periodMillis;
  private long countedAtMillis;

  public FileAge(Loop loop, Erasure erasure) {
    this.loop = loop;
    periodMillis = Math.min(LONGEST_PERIOD_MILLIS, erasure.stepMillis() / 4);
    countedAtMillis = loop.nowMillis();
  }

  /** The time to {@link #add} now, or 0 if it is too little. Call it often, on the loop. */
  public long takeDueMillis() {
    long passed = loop.nowMillis() - countedAtMillis;
    if (passed < periodMillis) {
      return 0;
    }
    countedAtMillis += passed;
    return passed;
  }

  /** Gives the new count, which is 0 the first time. Blocks. */
  public static long add(Disk disk, String prefix, long millis) throws IOException {
    String stem = prefix + AGE;
    List<String> counts = counts(disk, prefix);
    if (counts.isEmpty()) {
      disk.open(stem + 0).close();
      return 0;
    }
    long age = Long.parseLong(counts.getFirst().substring(stem.length())) + millis;
    disk.rename(counts.getFirst(), stem + age);
    return age;
  }

  /** Begins the count anew. Blocks. */
  public static void forget(Disk disk, String prefix) throws IOException {
    for (String count : counts(disk, prefix)) {
      disk.delete(count);
    }
  }

  /** Each {@code NAME} for which {@code PREFIXNAME-} has a count. Blocks. */
  static List<String> counted(Disk disk, String prefix) throws IOException {
    Pattern count = Pattern.compile(Pattern.quote(prefix) + "(.+)-" + AGE + "\\d+");
    return disk.list().stream()
        .map(count::matcher)
        .filter(Matcher::matches)
        .map(each -> each.group(1))
        .toList();
  }

  private static List<String> counts(Disk disk, String prefix) throws IOException {
    Pattern count = Pattern.compile(Pattern.quote(prefix + AGE) + "\\d{1,18}");
    return disk.list().stream().filter(count.asMatchPredicate()).toList();
  }
}

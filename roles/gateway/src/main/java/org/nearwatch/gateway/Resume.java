package org.nearwatch.gateway;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a client says that it has been.
 *
 * @param position the last that it has seen, or {@link GatewayNode#NEWEST} if it does not say
 * @param knownAt it holds every result as of this position or a later one; 0 if it holds none
 * @param run what {@link HistoryGuard#run} gave it, if it says
 */
public record Resume(long position, long knownAt, @Nullable String run) {
  /** Names this version of a run, and keeps it from looking like a command's option. */
  public static final String PREFIX = "r";

  private static final Pattern RUN = Pattern.compile(PREFIX + "[\\w-]{" + Wrap.CHARS + "}");

  public Resume {
    if (run != null && !RUN.matcher(run).matches()) {
      throw Problem.invalid("run", "one that a gateway gave", Problem.quote(run));
    }
  }
}

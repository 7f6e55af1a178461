package org.nearwatch.core.cluster;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nearwatch.core.io.Env;

/**
 * Knows for how long a node has run with each of some states unbroken, across its restarts. Each
 * has a {@link FileAge}. If the disk fails, the time since this start still counts. Confined to the
 * loop.
 */
public final class LastingStates {
  private final Env env;
  private final String prefix;
  private final FileAge running;
  private final Map<String, Long> sinceMillis = new TreeMap<>();

  /** The states that have ended since their counts were last written. */
  private final Set<String> broken = new TreeSet<>();

  private boolean mayHaveFiles = true;
  private boolean writing;

  /** No other counts on the disk may begin with the prefix. */
  public LastingStates(Env env, Erasure erasure, String prefix) {
    this.env = env;
    this.prefix = prefix;
    running = new FileAge(env.loop(), erasure);
  }

  /** Takes the states that hold now, whose names must suit a file. Call it often. */
  public void review(Set<String> states) {
    sinceMillis.keySet().stream()
        .filter(each -> !states.contains(each))
        .toList()
        .forEach(this::end);
    states.forEach(each -> sinceMillis.putIfAbsent(each, env.loop().nowMillis()));
    long millis = writing ? 0 : running.takeDueMillis();
    if (millis > 0 && (mayHaveFiles || !states.isEmpty())) {
      write(millis);
    }
  }

  /** The state's time begins anew, if it holds at the next review. */
  public void end(String state) {
    sinceMillis.remove(state);
    broken.add(state);
  }

  /** It is 0 for a state that does not hold. */
  public long millis(String state) {
    long now = env.loop().nowMillis();
    return now - sinceMillis.getOrDefault(state, now);
  }

  private void write(long millis) {
    Set<String> states = new TreeSet<>(sinceMillis.keySet());
    Set<String> ended = Set.copyOf(broken);
    broken.clear();
    writing = true;
    mayHaveFiles = true;
    long now = env.loop().nowMillis();
    env.loop()
        .offload(
            () -> add(millis, states, ended),
            ages -> {
              writing = false;
              mayHaveFiles = !ages.isEmpty();
              ages.keySet().removeAll(broken);
              ages.forEach((state, age) -> sinceMillis.merge(state, now - age, Math::min));
            },
            _ -> {
              writing = false;
              broken.addAll(ended);
            });
  }

  private Map<String, Long> add(long millis, Set<String> states, Set<String> ended)
      throws IOException {
    for (String counted : FileAge.counted(env.disk(), prefix)) {
      if (!states.contains(counted) || ended.contains(counted)) {
        FileAge.forget(env.disk(), prefix + counted + "-");
      }
    }
    Map<String, Long> ages = new TreeMap<>();
    for (String state : states) {
      ages.put(state, FileAge.add(env.disk(), prefix + state + "-", millis));
    }
    return ages;
  }
}

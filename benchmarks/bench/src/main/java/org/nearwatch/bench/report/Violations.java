package org.nearwatch.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The promises that a run broke, each with a count and a few examples. Safe for many threads. */
public final class Violations {
  /** A broken cluster has violations by the million, and the first few show their kind. */
  private static final int EXAMPLES = 3;

  /** A whole result can be hundreds of kilobytes, and would bury the summary. */
  private static final int EXAMPLE_CHARS = 700;

  /** What the gate holds a cluster to. */
  public enum Promise {
    /** A result equals brute force as of its position. */
    EXACT,
    /** At a progress event, each subscription's latest result is still exact. */
    PROGRESS,
    /** A match is sent once, with its post's fields and distance. */
    CONTENT,
    /** Positions never go back, and a write lands after all that came before it. */
    ORDER,
    /** An acknowledged write is stored once, where its acknowledgement said. */
    STORED_ONCE,
    /** A subscription ends when it is unsubscribed, and only then. */
    ENDS,
    /** Every write is acknowledged, and every change shown, in the end. */
    COMPLETES,
    /** With no fault, every change is shown in the promised time. */
    FRESH,
    /** No alert is missed, false or repeated. */
    ALERTS,
    /** A post whose time is up leaves. */
    EXPIRES,
    /** A healthy cluster refuses nothing and closes no stream. */
    ACCEPTS,
    /** Answers have the documented form. */
    SHAPE,
    /** The run checked enough to mean something. */
    ENOUGH_CHECKED
  }

  /** How one promise was broken. */
  public record Broken(long count, List<String> examples) {
    private Broken plus(Broken other) {
      return new Broken(
          count + other.count,
          Stream.concat(examples.stream(), other.examples.stream()).limit(EXAMPLES).toList());
    }
  }

  private final Map<Promise, Broken> broken = new EnumMap<>(Promise.class);

  /** Makes an empty one. */
  public Violations() {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Violations(Map<Promise, Broken> broken) {
    this.broken.putAll(broken);
  }

  /** Notes one violation. */
  public void add(Promise promise, String example) {
    String shortened = example.substring(0, Math.min(example.length(), EXAMPLE_CHARS));
    add(promise, new Broken(1, List.of(shortened.replaceAll("\\p{Cntrl}", " "))));
  }

  private synchronized void add(Promise promise, Broken more) {
    broken.merge(promise, more, Broken::plus);
  }

  /** Notes all those of another. */
  public void addAll(Violations other) {
    other.byPromise().forEach(this::add);
  }

  /** Returns a copy of what was noted; empty if every promise held. */
  @JsonValue
  public synchronized Map<Promise, Broken> byPromise() {
    return new EnumMap<>(broken);
  }
}

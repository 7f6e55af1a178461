package org.nearwatch.core.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The last word from each node, by name, as the log nodes heard it.
 *
 * @param clocks as of the moment when a {@link RosterClient} gave the roster; they are not sent
 */
public record Roster(SortedMap<String, Sighting> sightings, Clocks clocks) {
  /** A node that has been silent for this long counts as down. */
  public static final long DOWN_AFTER_MILLIS = 2000;

  /** A status, and how old it was when the roster was made. */
  public record Sighting(NodeStatus status, long ageMillis) {
    public boolean up() {
      return ageMillis < DOWN_AFTER_MILLIS;
    }

    /** The node's clock, so long after the roster was made, if it says. */
    Optional<Clocks.Reading> clock(long laterMillis) {
      long millis = (long) status.get(Signal.CLOCK_MILLIS) + ageMillis + laterMillis;
      return status.says(Signal.CLOCK_MILLIS)
          ? Optional.of(new Clocks.Reading(status.node(), millis))
          : Optional.empty();
    }
  }

  public Roster(SortedMap<String, Sighting> sightings) {
    this(sightings, Clocks.NONE);
  }

  public static Roster empty() {
    return new Roster(new TreeMap<>());
  }

  public @Nullable Sighting get(String name) {
    return sightings.get(name);
  }

  /** The least position after which a log node that is up and ready says that it has the feed. */
  public OptionalLong oldestPosition() {
    return least(Signal.FEED_OLDEST_POSITION);
  }

  /** The same, if holes in the feed are left out of account. */
  public OptionalLong trimmedPosition() {
    return least(Signal.FEED_TRIMMED_POSITION);
  }

  /**
   * The same, unless most of so many log nodes cannot say. One with a short disk may have trimmed
   * what the others keep.
   */
  public OptionalLong trimmedByMostOf(int logs) {
    return 2 * saidByReady(Signal.FEED_TRIMMED_POSITION).count() > logs
        ? trimmedPosition()
        : OptionalLong.empty();
  }

  private OptionalLong least(Signal figure) {
    return saidByReady(figure).min();
  }

  private LongStream saidByReady(Signal figure) {
    return sightings.values().stream()
        .filter(each -> each.up() && each.status().ready())
        .filter(each -> each.status().says(figure))
        .mapToLong(each -> (long) each.status().get(figure));
  }

  public boolean isUp(String name) {
    Sighting sighting = get(name);
    return sighting != null && sighting.up();
  }

  /** Whether some node of that role is up and ready. */
  public boolean hasReady(Role role) {
    return sightings.values().stream()
        .anyMatch(
            each -> each.up() && each.status().node().role() == role && each.status().ready());
  }

  /** For each node that is up but that others cannot reach, the names of those others. */
  public SortedMap<String, List<String>> unreached() {
    List<NodeStatus> up =
        sightings.values().stream().filter(Sighting::up).map(Sighting::status).toList();
    Map<Address, String> names = new HashMap<>();
    up.forEach(status -> names.put(status.node().address(), status.node().name()));
    SortedMap<String, List<String>> callers = new TreeMap<>();
    for (NodeStatus caller : up) {
      for (Address address : caller.unanswered()) {
        String name = names.get(address);
        if (name != null) {
          callers.computeIfAbsent(name, _ -> new ArrayList<>()).add(caller.node().name());
        }
      }
    }
    return callers;
  }

  /** Each distinct list of figures' names is written once, where it is first needed. */
  void write(WireWriter out, boolean withFigures) {
    Map<List<String>, Integer> lists = new HashMap<>();
    out.varint(sightings.size());
    for (Sighting each : sightings.values()) {
      each.status().writeWithoutFigures(out.varint(each.ageMillis()));
      Figures figures = withFigures ? each.status().figures() : Figures.NONE;
      int known = lists.size();
      int list = lists.computeIfAbsent(figures.names(), _ -> known);
      out.varint(list);
      if (list == known) {
        Figures.writeNames(figures.names(), out);
      }
      figures.writeValues(out);
    }
  }

  static Roster read(WireReader in) {
    Roster roster = empty();
    List<List<String>> lists = new ArrayList<>();
    for (int left = in.count(1); left > 0; left--) {
      long ageMillis = in.varlong();
      NodeStatus status = NodeStatus.readWithoutFigures(in).build();
      int list = in.varint();
      if (list > lists.size()) {
        throw new MalformedException("a roster skips a list of figures");
      } else if (list == lists.size()) {
        lists.add(Figures.readNames(in));
      }
      Figures figures = Figures.readValues(lists.get(list), in);
      roster.sightings.put(status.node().name(), new Sighting(status.with(figures), ageMillis));
    }
    return roster;
  }
}

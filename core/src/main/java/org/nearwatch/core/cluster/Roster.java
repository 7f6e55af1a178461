package org.nearwatch.core.cluster;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** The last word from each node, by name, as the log nodes heard it. */
public record Roster(SortedMap<String, Sighting> sightings) {
  /** A node that has been silent for this long counts as down. */
  public static final long DOWN_AFTER_MILLIS = 2000;

  /** A status, and how old it was when the roster was made. */
  public record Sighting(NodeStatus status, long ageMillis) {
    public boolean up() {
      return ageMillis < DOWN_AFTER_MILLIS;
    }
  }

  public static Roster empty() {
    return new Roster(new TreeMap<>());
  }

  public @Nullable Sighting get(String name) {
    return sightings.get(name);
  }

  public boolean isUp(String name) {
    Sighting sighting = get(name);
    return sighting != null && sighting.up();
  }

  void write(WireWriter out) {
    out.list(sightings.values(), (each, to) -> each.status().write(to.varint(each.ageMillis())));
  }

  static Roster read(WireReader in) {
    Roster roster = empty();
    for (int left = in.count(1); left > 0; left--) {
      long ageMillis = in.varlong();
      NodeStatus status = NodeStatus.read(in);
      roster.sightings.put(status.node().name(), new Sighting(status, ageMillis));
    }
    return roster;
  }
}

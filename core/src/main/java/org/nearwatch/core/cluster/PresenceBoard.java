package org.nearwatch.core.cluster;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;

/** On each log node: keeps the last status of every node, and serves the roster. */
public final class PresenceBoard {
  static final Format REPORTS = new Format("presence", 1);
  static final Format ROSTER = new Format("roster", 1);

  private static final long FORGET_AFTER_MILLIS = 3_600_000;
  private static final long REUSE_MILLIS = 50;

  private record Heard(NodeStatus status, long atMillis) {}

  private final Loop loop;
  private final SortedMap<String, Heard> heard = new TreeMap<>();
  private final WireWriter encoded = new WireWriter();
  private long encodedAtMillis;

  public PresenceBoard(Env env) {
    loop = env.loop();
    env.network().serve(REPORTS, _ -> (_, message) -> hear(NodeStatus.read(message)));
    env.network().serve(ROSTER, _ -> (link, message) -> answer(link, message.varlong()));
  }

  /** The node's last status, however old, if it has reported since this board started. */
  public @Nullable NodeStatus last(String name) {
    Heard last = heard.get(name);
    return last == null ? null : last.status();
  }

  public Roster roster() {
    long now = loop.nowMillis();
    heard.values().removeIf(each -> now - each.atMillis() > FORGET_AFTER_MILLIS);
    Roster roster = Roster.empty();
    heard.forEach(
        (name, each) ->
            roster
                .sightings()
                .put(name, new Roster.Sighting(each.status(), now - each.atMillis())));
    return roster;
  }

  private void hear(NodeStatus status) {
    heard.put(status.node().name(), new Heard(status, loop.nowMillis()));
  }

  private void answer(Link link, long askedAtMillis) {
    if (!link.isWritable()) {
      return;
    }
    if (encoded.size() == 0 || loop.nowMillis() - encodedAtMillis > REUSE_MILLIS) {
      roster().write(encoded.clear());
      encodedAtMillis = loop.nowMillis();
    }
    link.send(
        new WireWriter(encoded.size() + 16)
            .varint(askedAtMillis)
            .raw(encoded.array(), 0, encoded.size()));
  }
}

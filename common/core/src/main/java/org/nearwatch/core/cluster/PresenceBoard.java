package org.nearwatch.core.cluster;

import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * On each log node: keeps the last status of every node, and serves the roster.
 *
 * <pre>
 *   presence report     a status
 *            answer     the log nodes that are up, whenever that list has changed
 *   roster   question   the asker's time, whether it wants the figures
 *            answer     the same two, the roster
 *   names    question   a name
 *            answer     whether it was heard; if so, its last status's age, and that status
 * </pre>
 */
public final class PresenceBoard {
  static final Format REPORTS = new Format("presence", 7);
  static final Format ROSTER = new Format("roster", 8);
  static final Format NAMES = new Format("names", 5);

  /** A dead node stays in view for an operator, but retired names do not gather for ever. */
  private static final long FORGET_AFTER_MILLIS = 3_600_000;

  /** Those who ask together share one encoding, which ages by a tenth of a report's period. */
  private static final long REUSE_MILLIS = 50;

  private record Heard(NodeStatus status, long atMillis, Link link) {}

  private final Loop loop;
  private final SortedMap<String, Heard> heard = new TreeMap<>();
  private final SortedSet<String> logNames = new TreeSet<>();
  private final Encoding brief = new Encoding(false);
  private final Encoding full = new Encoding(true);
  private long bytesSent;

  public PresenceBoard(Env env) {
    loop = env.loop();
    env.network().serve(REPORTS, _ -> new Reporter());
    env.network().serve(NAMES, _ -> this::lookUp);
    env.network().serve(ROSTER, _ -> this::answer);
  }

  /** The node's last status, however old, if it has reported since this board started. */
  public @Nullable NodeStatus last(String name) {
    Heard last = heard.get(name);
    return last == null ? null : last.status();
  }

  /** The node's status, if it is up. */
  public @Nullable NodeStatus current(String name) {
    Heard last = heard.get(name);
    boolean up = last != null && loop.nowMillis() - last.atMillis() < Roster.DOWN_AFTER_MILLIS;
    return up ? last(name) : null;
  }

  /** Of the nodes that are up, other than log nodes, the one that has seen the most of the feed. */
  public @Nullable NodeStatus furthest() {
    NodeStatus furthest = null;
    for (Heard each : heard.values()) {
      NodeStatus status = each.status();
      if (status.node().role() != Role.LOG
          && loop.nowMillis() - each.atMillis() < Roster.DOWN_AFTER_MILLIS
          && (furthest == null || status.position() > furthest.position())) {
        furthest = status;
      }
    }
    return furthest;
  }

  public long bytesSent() {
    return bytesSent;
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

  public Clocks clocks() {
    return new Clocks(
        roster().sightings().values().stream()
            .filter(Roster.Sighting::up)
            .flatMap(each -> each.clock(0).stream())
            .toList());
  }

  private List<NodeSpec> logsUp() {
    return logNames.stream()
        .map(this::current)
        .filter(Objects::nonNull)
        .map(NodeStatus::node)
        .toList();
  }

  private void lookUp(Link link, WireReader question) {
    Heard last = heard.get(question.string());
    WireWriter out = new WireWriter().bool(last != null);
    if (last != null) {
      last.status().write(out.varint(loop.nowMillis() - last.atMillis()));
    }
    link.send(out);
    link.close();
  }

  private void answer(Link link, WireReader question) {
    long askedAtMillis = question.varlong();
    boolean withFigures = question.bool();
    if (link.isWritable()) {
      WireWriter roster = (withFigures ? full : brief).recent();
      WireWriter out = new WireWriter(roster.size() + 16).varint(askedAtMillis).bool(withFigures);
      link.send(out.raw(roster.array(), 0, roster.size()));
      bytesSent += out.size();
    }
  }

  private final class Reporter implements LinkHandler {
    private List<NodeSpec> told = List.of();

    /** Of two live processes with one name, it hangs up on the one that {@link NameClaim} stops. */
    @Override
    public void onMessage(Link link, WireReader report) {
      NodeStatus status = NodeStatus.read(report);
      if (isDisplaced(status)) {
        link.close();
        return;
      }
      heard.put(status.node().name(), new Heard(status, loop.nowMillis(), link));
      if (status.node().role() == Role.LOG) {
        logNames.add(status.node().name());
      }
      List<NodeSpec> logs = logsUp();
      if (!logs.equals(told) && link.isWritable()) {
        told = logs;
        link.send(new WireWriter().list(logs, NodeSpec::write));
      }
    }

    /** A process that has hung up makes way at once for its own restart. */
    private boolean isDisplaced(NodeStatus status) {
      Heard holder = heard.get(status.node().name());
      return holder != null
          && current(status.node().name()) != null
          && NameRank.of(holder.status()).displaces(NameRank.of(status))
          && (holder.link().isOpen()
              || !holder.status().node().address().equals(status.node().address()));
    }
  }

  private final class Encoding {
    private final boolean withFigures;
    private final WireWriter bytes = new WireWriter();
    private long madeAtMillis;

    Encoding(boolean withFigures) {
      this.withFigures = withFigures;
    }

    WireWriter recent() {
      if (bytes.size() == 0 || loop.nowMillis() - madeAtMillis > REUSE_MILLIS) {
        roster().write(bytes.clear(), withFigures);
        madeAtMillis = loop.nowMillis();
      }
      return bytes;
    }
  }
}

package org.nearwatch.core.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Asks every log node for its roster, and keeps the newest word of each node, so that one log node
 * that is cut off or newly started makes no one look dead.
 *
 * <p>The figures are most of a roster. In a large cluster they are asked of one log node at a time,
 * and not of the leader, so they may be half a second older than the rest of a status.
 */
public final class RosterClient {
  /** As often as nodes report. Asking more often would show nothing new. */
  private static final long PERIOD_MILLIS = 500;

  /**
   * The figures of 1,000 nodes from every log node took over 40 MB/s; see journal/log-headroom.md.
   */
  private static final int LARGE_NODES = 100;

  private static final BinaryOperator<Clocks.Reading> LATER =
      BinaryOperator.maxBy(Comparator.comparingLong(Clocks.Reading::millis));

  /** Its ages are as of the moment of asking, so a late answer cannot make old news look new. */
  private record Answer(Roster roster, long askedAtMillis, long heardAtMillis) {}

  private final Loop loop;
  private final List<Board> boards = new ArrayList<>();
  private final Loop.Timer asking;
  private int turn;

  public RosterClient(Env env, ClusterSpec cluster) {
    loop = env.loop();
    for (NodeSpec log : cluster.withRole(Role.LOG)) {
      boards.add(new Board(env, log));
    }
    asking = loop.every(PERIOD_MILLIS, this::ask);
  }

  void close() {
    asking.cancel();
    boards.forEach(board -> board.link.close());
  }

  /** The roster as of now. While this node hears no log node, every node in it ages. */
  public Roster roster() {
    Roster merged = merge(board -> board.latest);
    Roster figures = merge(board -> board.withFigures);
    merged
        .sightings()
        .replaceAll(
            (name, each) -> {
              Roster.Sighting full = figures.get(name);
              return full == null
                  ? each
                  : new Roster.Sighting(
                      each.status().with(full.status().figures()), each.ageMillis());
            });
    return new Roster(merged.sightings(), clocks());
  }

  /**
   * Ages count from the answer here, so that a delay can only make a clock seem slow. The log node
   * that gives the latest time has then had the least delay.
   */
  private Clocks clocks() {
    long now = loop.nowMillis();
    SortedMap<String, Clocks.Reading> latest = new TreeMap<>();
    for (Board board : boards) {
      Answer answer = board.withFigures;
      for (Roster.Sighting each : answer.roster().sightings().values()) {
        if (each.ageMillis() + now - answer.askedAtMillis() < Roster.DOWN_AFTER_MILLIS) {
          each.clock(now - answer.heardAtMillis())
              .ifPresent(clock -> latest.merge(clock.node().name(), clock, LATER));
        }
      }
    }
    return new Clocks(List.copyOf(latest.values()));
  }

  /**
   * Whether a majority of log nodes answered lately. If not, a node's silence means little. A
   * leader that commits hears a majority of the log's members, which after a forced recovery are
   * fewer than the cluster file lists. So most of those that it hears will do.
   */
  public boolean isCurrent() {
    List<Board> answered = boards.stream().filter(Board::answeredLately).toList();
    return answered.stream().anyMatch(board -> 2L * answered.size() > board.logNodesThatCount());
  }

  /** Whether no log node has answered for as long as makes a node count as down. */
  public boolean isCutOff() {
    return boards.stream()
        .allMatch(
            board -> loop.nowMillis() - board.latest.askedAtMillis() > Roster.DOWN_AFTER_MILLIS);
  }

  private Roster merge(Function<Board, Answer> which) {
    Roster merged = Roster.empty();
    for (Board board : boards) {
      Answer answer = which.apply(board);
      long sinceMillis = loop.nowMillis() - answer.askedAtMillis();
      for (Roster.Sighting each : answer.roster().sightings().values()) {
        merged
            .sightings()
            .merge(
                each.status().node().name(),
                new Roster.Sighting(each.status(), each.ageMillis() + sinceMillis),
                (a, b) -> a.ageMillis() <= b.ageMillis() ? a : b);
      }
    }
    return merged;
  }

  private void ask() {
    List<Board> followers = boards.stream().filter(Board::isLargeFollower).toList();
    turn = followers.isEmpty() ? 0 : (turn + 1) % followers.size();
    for (Board board : boards) {
      if (board.link.isWritable()) {
        boolean withFigures = followers.isEmpty() || board.equals(followers.get(turn));
        board.link.send(new WireWriter().varint(loop.nowMillis()).bool(withFigures));
      }
    }
  }

  private final class Board {
    final String name;
    final Redial link;
    Answer latest = new Answer(Roster.empty(), loop.nowMillis() - Roster.DOWN_AFTER_MILLIS, 0);
    Answer withFigures = latest;

    Board(Env env, NodeSpec log) {
      name = log.name();
      link = new Redial(env, log::address, PresenceBoard.ROSTER, (_, answer) -> take(answer));
    }

    boolean answeredLately() {
      return loop.nowMillis() - latest.askedAtMillis() <= 2 * PERIOD_MILLIS;
    }

    long logNodesThatCount() {
      Roster.Sighting own = latest.roster().get(name);
      boolean commits = own != null && own.up() && own.status().leader() && own.status().ready();
      return boards.stream().filter(each -> !commits || latest.roster().isUp(each.name)).count();
    }

    boolean isLargeFollower() {
      Roster.Sighting own = latest.roster().get(name);
      return answeredLately()
          && latest.roster().sightings().size() > LARGE_NODES
          && (own == null || !own.status().leader());
    }

    private void take(WireReader in) {
      long askedAtMillis = in.varlong();
      boolean full = in.bool();
      latest = new Answer(Roster.read(in), askedAtMillis, loop.nowMillis());
      withFigures = full ? latest : withFigures;
    }
  }
}

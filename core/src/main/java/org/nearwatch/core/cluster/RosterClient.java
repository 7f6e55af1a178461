package org.nearwatch.core.cluster;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Asks every log node for its roster, and keeps the newest word of each node, so that one log node
 * that is cut off or newly started makes no one look dead.
 */
public final class RosterClient {
  private static final long PERIOD_MILLIS = 500;

  /** Its ages are as of the moment of asking, so a late answer cannot make old news look new. */
  private record Answer(Roster roster, long askedAtMillis) {}

  private final Loop loop;
  private final List<Redial> boards = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();

  public RosterClient(Env env, ClusterSpec cluster) {
    loop = env.loop();
    for (Address address : cluster.logAddresses()) {
      int board = boards.size();
      answers.add(new Answer(Roster.empty(), loop.nowMillis() - Roster.DOWN_AFTER_MILLIS));
      boards.add(
          new Redial(env, () -> address, PresenceBoard.ROSTER, (_, answer) -> take(board, answer)));
    }
    loop.every(PERIOD_MILLIS, this::ask);
  }

  /** The roster as of now. While this node hears no log node, every node in it ages. */
  public Roster roster() {
    Roster merged = Roster.empty();
    for (Answer answer : answers) {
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

  /** Whether a majority of log nodes answered lately. If not, a node's silence means little. */
  public boolean isCurrent() {
    long since = loop.nowMillis() - 2 * PERIOD_MILLIS;
    return 2 * answers.stream().filter(each -> each.askedAtMillis() >= since).count()
        > answers.size();
  }

  private void ask() {
    WireWriter question = new WireWriter().varint(loop.nowMillis());
    boards.stream().filter(Redial::isWritable).forEach(board -> board.send(question));
  }

  private void take(int board, WireReader answer) {
    long askedAtMillis = answer.varlong();
    answers.set(board, new Answer(Roster.read(answer), askedAtMillis));
  }
}

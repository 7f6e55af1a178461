package org.nearwatch.core.cluster;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Text;

/**
 * Keeps a name to one process. Before a node does anything, it asks the log nodes who has its name,
 * and gives up if a node at another address is alive under it.
 *
 * <p>Log nodes that are down or newly started cannot tell, and a node that counts as down may come
 * back. Nor does a restart wait for its own last report to age. So two may run under one name after
 * all. A log node then hangs up on the one of lower {@link NameRank}, which asks why, and gives up.
 */
public final class NameClaim {
  /** Half the time between a node's reports, so that a living rival's next one is soon seen. */
  private static final long ASK_AGAIN_MILLIS = 250;

  /** This process must stop. */
  public static final class TakenException extends RuntimeException {
    TakenException(NodeSpec self, Address other) {
      super(
          ("the name %s is taken by a node that is running at %s; give this one, at %s, a name"
                  + " of its own, or stop that one first")
              .formatted(self.name(), Text.printable(other.toString()), self.address()));
    }
  }

  private final Env env;
  private final ClusterSpec cluster;
  private final NodeSpec self;
  private final Runnable granted;
  private final Consumer<TakenException> taken;
  private @Nullable NameRank rank;
  private @Nullable NameRank stored;
  private boolean asking;

  /**
   * Starts to ask.
   *
   * @param granted runs once, if the node may start
   * @param taken runs at most once, instead of {@code granted} or at any time after it
   */
  public NameClaim(
      Env env,
      ClusterSpec cluster,
      NodeSpec self,
      Runnable granted,
      Consumer<TakenException> taken) {
    this.env = env;
    this.cluster = cluster;
    this.self = self;
    this.granted = granted;
    this.taken = taken;
    RankFile.read(
        env,
        self,
        found -> {
          stored = found;
          investigate(cluster.logAddresses());
        });
  }

  /** Reports the node's presence from now on. The name must have been granted. */
  public void announce(Node node, LogAddresses logs) {
    NameRank own = Objects.requireNonNull(rank);
    if (own.value() > (stored == null ? 0 : stored.value())) {
      RankFile.write(env, self, own);
    }
    PresenceReporter.start(
        env,
        cluster,
        self,
        status -> node.report(own.addTo(status)),
        logs::learn,
        log -> investigate(List.of(log)));
  }

  private void investigate(List<Address> logs) {
    if (!asking) {
      asking = true;
      ask(logs, Long.MAX_VALUE);
    }
  }

  private void ask(List<Address> logs, long suspectedAtMillis) {
    NameInquiry.start(env, logs, self, findings -> judge(logs, findings, suspectedAtMillis));
  }

  /**
   * A rival that counts as up may have just been stopped. Only a report that it has made since
   * {@code suspectedAtMillis} shows that it is alive.
   */
  private void judge(List<Address> logs, NameInquiry.Findings findings, long suspectedAtMillis) {
    List<Roster.Sighting> rivals = findings.sightings().stream().filter(this::isRival).toList();
    for (Roster.Sighting rival : rivals) {
      if (findings.askedAtMillis() - rival.ageMillis() > suspectedAtMillis) {
        taken.accept(new TakenException(self, rival.status().node().address()));
        return;
      }
    }
    if (!rivals.isEmpty()) {
      long since = Math.min(suspectedAtMillis, env.loop().nowMillis());
      env.loop().schedule(ASK_AGAIN_MILLIS, () -> ask(logs, since));
      return;
    }
    asking = false;
    if (rank == null) {
      NameRank heard = rankAfter(findings);
      rank = stored != null && stored.value() > heard.value() ? stored : heard;
      granted.run();
    }
  }

  private boolean isRival(Roster.Sighting sighting) {
    NameRank other = NameRank.of(sighting.status());
    return sighting.up()
        && (rank == null ? !other.address().equals(self.address()) : other.displaces(rank));
  }

  /** One log node's word that the holder is down is not enough: it may be the one cut off. */
  private NameRank rankAfter(NameInquiry.Findings findings) {
    NameRank last =
        findings.sightings().stream()
            .map(each -> NameRank.of(each.status()))
            .max(NameRank.ORDER)
            .orElse(null);
    if (last != null && last.address().equals(self.address())) {
      boolean seenDown =
          findings.byMajority() && findings.sightings().stream().noneMatch(Roster.Sighting::up);
      return last.restarted(seenDown, env.loop().wallMillis());
    }
    return last != null && findings.byMajority()
        ? last.takenOverAt(self.address())
        : new NameRank(-env.loop().wallMillis(), self.address(), 0);
  }
}

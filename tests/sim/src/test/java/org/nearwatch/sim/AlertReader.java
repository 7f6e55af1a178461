package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.NO_ALERT_COMES_TWICE;
import static org.nearwatch.sim.Promise.NO_ALERT_IS_FALSE;
import static org.nearwatch.sim.Promise.NO_ALERT_IS_MISSED;
import static org.nearwatch.sim.Promise.POSITIONS_NEVER_GO_BACK;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.alerts.client.AlertSink;
import org.nearwatch.alerts.client.AlertStream;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.store.index.FormerSearches;

/**
 * A backend that follows one part of the alerts, and holds each event to the brute force. It
 * resumes on any gateway. While it is fickle it also stalls, stays away, and goes back in time.
 */
final class AlertReader {
  private static final int LOOK_MILLIS = 100;

  private record Identity(long subscription, long post) {}

  private final Cluster cluster;
  private final Feed feed;
  private final Trace trace;
  private final Dice dice;
  private final Part part;
  private final List<Subscription> own = new ArrayList<>();
  private final Map<Long, Long> storedAtMillis = new HashMap<>();
  private Connection connection;
  private boolean fickle = true;
  private long stored;

  /** It must be made before the first subscription. */
  AlertReader(Simulation simulation, Dice dice, Part part) {
    cluster = simulation.cluster;
    feed = simulation.feed;
    trace = simulation.trace;
    this.dice = dice;
    this.part = part;
    feed.onWrite(
        (record, position) -> {
          if (RecordKind.SUBSCRIBE.isAt(record, 0) && part.has(position)) {
            own.add(feed.subscription(position));
          }
          storedAtMillis.put(position, feed.wallMillis());
        });
    connection = new Connection();
    cluster.world.after(LOOK_MILLIS, this::look);
  }

  void setFickle(boolean value) {
    fickle = value;
  }

  /** Its last progress. */
  long progress() {
    return stored;
  }

  /** Hangs up, and goes on after a position. */
  void goBackTo(long position) {
    connection.close();
    stored = position;
  }

  private void look() {
    if (!fickle || dice.oneIn(10)) {
      connection.setStalled(fickle && dice.oneIn(5));
    }
    int awayMillis = 0;
    if (connection.isLost()) {
      connection.close();
      connection = new Connection();
    } else if (fickle && dice.oneIn(60)) {
      goBackTo(dice.oneIn(3) ? feed.end() - dice.anyScale((int) feed.end()) : stored);
      awayMillis = dice.anyScale(3000);
    }
    cluster.world.after(LOOK_MILLIS + awayMillis, this::look);
  }

  private final class Connection implements AlertSink {
    private final NodeSpec node = dice.any(cluster.all(Role.GATEWAY));
    private final GatewayNode gateway = cluster.gateway(node);
    private final Set<Identity> sent = new HashSet<>();
    private final List<Runnable> unread = new ArrayList<>();
    private AlertStream stream;
    private long position = stored;
    private boolean closed;
    private boolean stalled;

    Connection() {
      cluster.alerts(node, position, part, this);
    }

    boolean isLost() {
      return closed || !cluster.isRunning(node, gateway);
    }

    void close() {
      closed = true;
      if (stream != null) {
        gateway.loop().execute(stream::close);
      }
    }

    void setStalled(boolean value) {
      stalled = value;
      if (!stalled) {
        unread.forEach(gateway.loop()::execute);
        unread.clear();
      }
    }

    @Override
    public void started(AlertStream started) {
      stream = started;
      if (closed) {
        close();
      }
    }

    @Override
    public void alerts(List<AlertFrame.Event> events, Runnable taken) {
      for (AlertFrame.Event event : events) {
        feed.checkBodies(List.of(new SharedPost(event.position(), event.post())));
        Listing previous = feed.replacedBy(feed.post(event.position()));
        NO_ALERT_IS_FALSE.require(
            previous == null
                ? event.previous() == 0
                : event.previous() == previous.position
                    && PostFacts.readAttributes(new WireReader(event.previousAttributes()))
                        .equals(PostFacts.of(previous.record, 0).attributes()),
            () ->
                "post "
                    + event.position()
                    + " replaced "
                    + (previous == null ? "none" : previous.position + " at " + previous.removedAt)
                    + ", not "
                    + event.previous());
        event.alerts().forEach(alert -> check(alert, event.position()));
      }
      read(taken);
    }

    private void check(Alert alert, long post) {
      trace.count("alert: " + alert.reason());
      Subscription search = feed.subscription(alert.key().position());
      if (search.versionAt(post) > search.key.position()) {
        trace.count("alert: of a revised search");
      }
      NO_ALERT_IS_FALSE.require(
          own.contains(search)
              && search.key.equals(alert.key())
              && search.searchAt(post).alerts()
              && judgesOf(search, post).stream()
                  .anyMatch(
                      each ->
                          alert.reason() == callFor(search, each, post)
                              && alert.rank() == each.rank(feed.post(post))),
          () -> "%s got %s for post %d".formatted(search, alert.reason(), post));
      NO_ALERT_COMES_TWICE.require(
          post > position && sent.add(new Identity(search.key.position(), post)),
          () -> "%s got post %d again, after %d".formatted(search, post, position));
    }

    @Override
    public void progress(long at, Runnable taken) {
      POSITIONS_NEVER_GO_BACK.require(
          at >= position && at <= feed.end(), () -> at + " came after " + position);
      for (Subscription search : own) {
        for (long post = position + 1;
            post <= at && (isExact() || !search.hasEndedBy(feed.end()));
            post++) {
          var owed = new Identity(search.key.position(), post);
          NO_ALERT_IS_MISSED.require(
              sent.contains(owed)
                  || judgesOf(search, post).stream()
                      .anyMatch(each -> callFor(search, each, owed.post()) == null)
                  || storedAtMillis.get(post) - PostFacts.OVERDUE_MILLIS
                      > SubscribeFacts.expiresAtMillis(search.searchAt(post).record, 0),
              () -> owed + " was not sent by " + at);
        }
      }
      position = at;
      stored = closed ? stored : at;
      read(taken);
    }

    /** Whether each post is judged by the search of its time, and not by any later one. */
    private boolean isExact() {
      return feed.plan().level() >= FormerSearches.LEVEL;
    }

    private Collection<Search> judgesOf(Subscription search, long post) {
      return isExact() ? List.of(search.searchAt(post)) : search.searchesFrom(post);
    }

    private Alert.Reason callFor(Subscription search, Search version, long at) {
      Listing post = feed.post(at);
      if (post == null
          || post.sent.position != at
          || PostFacts.isOverdue(feed.stored(at), 0)
          || at < search.key.position()
          || search.hasEndedBy(at)
          || !version.alerts()
          || !version.matches(post)) {
        return null;
      }
      Listing previous = feed.replacedBy(post);
      if (previous == null || !version.matches(previous)) {
        return previous == null ? Alert.Reason.NEW : Alert.Reason.ENTERED;
      }
      boolean dropped = post.price != Traffic.NO_PRICE && post.price < previous.price;
      return dropped && version.watchesPrice() ? Alert.Reason.DROP : null;
    }

    private void read(Runnable taken) {
      unread.add(taken);
      setStalled(stalled);
    }

    @Override
    public void refused(String reason) {
      closed = true;
    }

    @Override
    public void busy(String reason) {
      closed = true;
    }

    @Override
    public void gone(long oldest) {
      trace.count("alerts: gone");
      NO_ALERT_IS_MISSED.require(
          oldest > position && oldest <= feed.end(), () -> position + " is not before " + oldest);
      stored = closed ? stored : oldest;
      closed = true;
    }
  }
}

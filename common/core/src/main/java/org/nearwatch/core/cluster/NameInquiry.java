package org.nearwatch.core.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Asks some log nodes, once each, what they last heard under this node's name. */
final class NameInquiry implements LinkHandler {
  /** A log node that is cut off closes no link, and must not hold up a node's start for long. */
  private static final long PATIENCE_MILLIS = 2000;

  /**
   * The wait is counted in steps, so a stall of this process, as at a cold start, takes only one.
   */
  private static final long STEP_MILLIS = 100;

  /**
   * @param sightings their ages count from {@code askedAtMillis} or later
   * @param byMajority whether most of those who were asked have answered
   */
  record Findings(List<Roster.Sighting> sightings, boolean byMajority, long askedAtMillis) {}

  private final NodeSpec self;
  private final Consumer<Findings> done;
  private final List<Link> links = new ArrayList<>();
  private final List<Roster.Sighting> sightings = new ArrayList<>();
  private final long askedAtMillis;
  private final Loop loop;
  private Loop.Timer step;
  private long waitedMillis;
  private int answers;
  private int failures;

  private NameInquiry(Env env, NodeSpec self, Consumer<Findings> done) {
    this.self = self;
    this.done = done;
    askedAtMillis = env.loop().nowMillis();
    loop = env.loop();
    step = loop.schedule(STEP_MILLIS, this::waitOn);
  }

  private void waitOn() {
    waitedMillis += STEP_MILLIS;
    if (waitedMillis < PATIENCE_MILLIS) {
      step = loop.schedule(STEP_MILLIS, this::waitOn);
    } else {
      finish();
    }
  }

  static void start(Env env, List<Address> logs, NodeSpec self, Consumer<Findings> done) {
    NameInquiry inquiry = new NameInquiry(env, self, done);
    for (Address log : logs) {
      inquiry.links.add(env.network().connect(log, PresenceBoard.NAMES, inquiry));
    }
  }

  @Override
  public void onOpen(Link link) {
    link.send(new WireWriter().string(self.name()));
  }

  @Override
  public void onMessage(Link link, WireReader answer) {
    if (answer.bool()) {
      long ageMillis = answer.varlong();
      sightings.add(new Roster.Sighting(NodeStatus.read(answer), ageMillis));
    }
    link.close();
    answers++;
    finishIfClear();
  }

  @Override
  public void onClosed(Link link) {
    failures++;
    finishIfClear();
  }

  /** A plain restart does not wait for a log node that is frozen or cut off. */
  private void finishIfClear() {
    long own =
        sightings.stream()
            .filter(each -> each.status().node().address().equals(self.address()))
            .count();
    if (answers + failures == links.size() || isMajority(own)) {
      finish();
    }
  }

  private boolean isMajority(long count) {
    return 2 * count > links.size();
  }

  private void finish() {
    step.cancel();
    links.forEach(Link::close);
    done.accept(new Findings(sightings, isMajority(answers), askedAtMillis));
  }
}

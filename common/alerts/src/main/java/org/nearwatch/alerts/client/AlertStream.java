package org.nearwatch.alerts.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.alerts.protocol.AlertProtocol;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;

/**
 * One reader's alerts: a line to each shard, whose frames go on as they come. Its progress is the
 * position that all lines have completed, so a shard that is down holds up only that and its own
 * alerts. Confined to its loop.
 */
public final class AlertStream {
  /** What all of a stream's lines together may have unread. */
  static final int WINDOW_BYTES = 1 << 20;

  private static final long REVIEW_MILLIS = 25;

  /** As long as a read waits, less the time to say why it failed. */
  private static final long START_MILLIS = 4000;

  /** A reader saves its place at each progress, and one that resumes repeats what came after it. */
  private static final long PROGRESS_MILLIS = 100;

  private static final long REPEAT_MILLIS = 1000;

  /** A reader that has stopped is sent no more than so many. */
  private static final int MOST_UNREAD_PROGRESS = 64;

  /** It asks the log about a hole after standing for so long, and waits as long for the answer. */
  private static final long HOLE_MILLIS = 1000;

  private final AlertClient client;
  private final Env env;
  private final Loop loop;
  private final AlertSink sink;
  private final List<AlertLine> lines = new ArrayList<>();
  private final Loop.Timer timer;
  private final long openedAtMillis;

  private final UnparsedFrames backlog = new UnparsedFrames();

  private @Nullable HoleProbe probe;
  private long known;
  private long progressAtMillis = Long.MIN_VALUE / 2;
  private int unreadProgress;
  private boolean isStarted;
  private boolean isClosed;

  AlertStream(AlertClient client, Env env, long after, Part part, AlertSink sink) {
    this.client = client;
    this.sink = sink;
    this.env = env;
    loop = env.loop();
    known = after;
    openedAtMillis = loop.nowMillis();
    int shards = client.plan().shards().size();
    for (int shard = 0; shard < shards; shard++) {
      var order = new AlertProtocol.Order(shard, AlertPlace.after(after), part);
      lines.add(new AlertLine(env, this, order, WINDOW_BYTES / shards));
    }
    timer = loop.every(REVIEW_MILLIS, this::review);
  }

  /** The position of its last progress, or the one that it began after. */
  public long known() {
    return known;
  }

  AlertLine mostStalled() {
    return Collections.max(lines, Comparator.comparingLong(AlertLine::stalledMillis));
  }

  void review() {
    Plan plan = client.plan();
    if (known < plan.losses().leaptTo()) {
      gone(plan.losses().leaptTo());
      return;
    } else if (isOvertaken(client.trimmed())) {
      gone(client.trimmed());
      return;
    } else if (probe != null && probe.after == known && probe.foundHole()) {
      gone(probe.holeEnd(Math.max(known + 1, client.holesThrough())));
      return;
    }
    lines.forEach(line -> line.review(plan, client.feedEnd()));
    probeIfStuck(plan);
    startIfAnswered();
    if (isStarted) {
      tellProgress();
    } else if (loop.nowMillis() - openedAtMillis > START_MILLIS) {
      int silent =
          lines.stream().filter(line -> !line.isAnswered()).findFirst().orElseThrow().shard();
      refuse("no copy of the store's shard " + silent + " could begin its alerts in time");
    }
  }

  boolean hasRoomFor(int frameBytes) {
    return backlog.hasRoomFor(frameBytes);
  }

  /** Takes a frame's events as they came. */
  void take(WireReader events, Runnable taken) {
    if (events.hasMore()) {
      backlog.add(events.remaining(), next -> hand(events, taken, next));
    } else {
      taken.run();
    }
    startIfAnswered();
  }

  /** A reader is first given all that precedes a hole. Its resume is then refused at the start. */
  private void probeIfStuck(Plan plan) {
    boolean stands =
        !isStarted
            || (unreadProgress == 0
                && mostStalled().complete() == known
                && mostStalled().stalledMillis() > HOLE_MILLIS);
    if (known < client.holesThrough()
        && stands
        && (probe == null || probe.after != known)
        && !plan.withRole(Role.LOG).isEmpty()) {
      closeProbe();
      probe = new HoleProbe(env, plan, known);
    }
  }

  private void closeProbe() {
    if (probe != null) {
      probe.close();
    }
  }

  private void startIfAnswered() {
    boolean mayMeetHole =
        probe != null
            && (probe.foundHole() || !probe.isAnswered())
            && loop.nowMillis() - openedAtMillis < HOLE_MILLIS;
    if (!isStarted && !mayMeetHole && lines.stream().allMatch(AlertLine::isAnswered)) {
      isStarted = true;
      sink.started(this);
      progressAtMillis = loop.nowMillis();
      sink.progress(known, () -> {});
      backlog.open();
    }
  }

  private void hand(WireReader bytes, Runnable taken, Runnable next) {
    List<AlertFrame.Event> events = new ArrayList<>();
    try {
      AlertFrame.readEvents(bytes, events);
    } catch (MalformedException e) {
      refuse("a store node sent alerts that cannot be read: " + e.getMessage());
      return;
    }
    sink.alerts(
        events,
        () -> {
          next.run();
          taken.run();
        });
  }

  /** Whether the log has trimmed what it is owed, while it waits for its reader. */
  private boolean isOvertaken(long trimmed) {
    return (unreadProgress >= MOST_UNREAD_PROGRESS && known < trimmed)
        || lines.stream().anyMatch(line -> line.waitsForReader() && line.complete() < trimmed);
  }

  /** It stays within what the log has told this gateway, whose run is then known without asking. */
  private void tellProgress() {
    long reached =
        lines.stream().mapToLong(AlertLine::complete).reduce(client.feedEnd(), Math::min);
    long millis = loop.nowMillis() - progressAtMillis;
    boolean isDue =
        reached > known
            ? millis >= PROGRESS_MILLIS
            : millis >= REPEAT_MILLIS && client.feedRestsAt(known);
    if (isDue && unreadProgress < MOST_UNREAD_PROGRESS) {
      known = Math.max(known, reached);
      sendProgress();
    }
  }

  private void sendProgress() {
    progressAtMillis = loop.nowMillis();
    unreadProgress++;
    long position = known;
    backlog.add(0, _ -> sink.progress(position, () -> unreadProgress--));
  }

  /** A copy could not get the feed after a position. Unless that is gone, its line asks again. */
  void endIfTrimmedPast(long position) {
    long oldest = client.oldest();
    if (position < oldest) {
      gone(oldest);
    }
  }

  private void gone(long oldest) {
    close();
    sink.gone(oldest);
  }

  void refuse(String reason) {
    close();
    sink.refused(reason);
  }

  /** The sink hears nothing more. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      timer.cancel();
      closeProbe();
      backlog.close();
      lines.forEach(AlertLine::close);
      client.closed(this);
    }
  }
}

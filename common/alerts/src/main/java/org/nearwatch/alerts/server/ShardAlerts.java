package org.nearwatch.alerts.server;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireWriter;

/**
 * Serves the alerts of one copy of a shard. Each reader takes its frames from the furthest {@link
 * AlertPass} that covers its place, or else begins one. So all live readers share a pass, and one
 * that catches up joins them when it gets there.
 */
public final class ShardAlerts {
  /** A pass ends when nobody has used it for so long. It may be ended for another at this age. */
  private static final long PASS_MILLIS = 1000;

  /** A pass that is two of these behind has no live reader, since those are promised 2 s. */
  private static final long MARK_MILLIS = 1000;

  private static final Comparator<AlertPass> BY_END = Comparator.comparing(AlertPass::end);

  private final AlertIndex index = new AlertIndex();
  private final Env env;
  private final List<Address> logs;
  private final int mostPasses;
  private final WireWriter scratch = new WireWriter();

  /** Oldest first. */
  private final List<AlertPass> passes = new ArrayList<>();

  /** The one that last began a pass is last, so that they take turns if there are too few. */
  private final SequencedSet<AlertCursor> cursors = new LinkedHashSet<>();

  private long position;

  /** Where the index stood one to two seconds ago, and up to one. */
  private long lately;

  private long marked;
  private long markedAtMillis = Long.MIN_VALUE / 2;
  private boolean serves;
  private boolean isSettling;

  ShardAlerts(Env env, List<Address> logs, int mostPasses) {
    this.env = env;
    this.logs = logs;
    this.mostPasses = mostPasses;
  }

  public AlertIndex index() {
    return index;
  }

  /**
   * Call it after each tick, and several times a second.
   *
   * @param indexed the index has been told of the feed through here
   * @param isLive whether it has been told of all its searches, and the copy may answer
   */
  public void review(long indexed, boolean isLive) {
    position = indexed;
    serves = isLive;
    if (!serves) {
      close();
    }
    long now = env.loop().nowMillis();
    if (now - markedAtMillis >= MARK_MILLIS) {
      lately = marked;
      marked = indexed;
      markedAtMillis = now;
    }
    serveAll();
    passes.stream()
        .filter(pass -> now - pass.usedAtMillis > PASS_MILLIS)
        .toList()
        .forEach(this::end);
    settle();
  }

  private void settle() {
    if (!isSettling && index.unsettled() > 0) {
      isSettling = true;
      env.loop()
          .compute(
              Loop.Haste.AWAITED,
              () -> {
                index.settle();
                return index;
              },
              _ -> isSettling = false);
    }
  }

  /** Sends its readers to other copies. */
  void close() {
    cursors.forEach(AlertCursor::close);
    cursors.clear();
    List.copyOf(passes).forEach(this::end);
  }

  int passes() {
    return passes.size();
  }

  void add(AlertCursor cursor) {
    if (serves) {
      cursors.add(cursor);
    } else {
      cursor.close();
    }
  }

  void remove(AlertCursor cursor) {
    cursors.remove(cursor);
  }

  private void serveAll() {
    List.copyOf(cursors).forEach(this::serve);
  }

  void serve(AlertCursor cursor) {
    for (AlertPass pass = passFor(cursor); pass != null; pass = passFor(cursor)) {
      pass.usedAtMillis = env.loop().nowMillis();
      if (cursor.takeFrom(pass, scratch)) {
        continue;
      } else if (!pass.isCutOff()) {
        pass.advance(position, lately);
      } else {
        cursor.sayGone();
        remove(cursor);
        end(pass);
      }
      return;
    }
    AlertPass ahead = furthestOver(cursor.place());
    if (ahead != null && ahead.endsNear(cursor.place())) {
      ahead.advance(position, lately);
    }
  }

  private @Nullable AlertPass furthestOver(AlertPlace place) {
    AlertPass best = null;
    for (AlertPass pass : passes) {
      if (pass.covers(place) && (best == null || BY_END.compare(pass, best) > 0)) {
        best = pass;
      }
    }
    return best;
  }

  /** Null if the cursor wants nothing, or must wait its turn. */
  private @Nullable AlertPass passFor(AlertCursor cursor) {
    if (!cursor.wantsMore()) {
      return null;
    }
    AlertPass best = furthestOver(cursor.place());
    if (best != null || !makeRoom()) {
      return best;
    }
    cursors.addLast(cursor);
    List<Address> sources = new ArrayList<>(logs);
    Collections.rotate(sources, env.loop().random().nextInt(sources.size()));
    passes.add(new AlertPass(env, sources, index, cursor.place(), this::serveAll));
    return passes.getLast();
  }

  /** The furthest pass is that of the live readers, and never gives way. */
  private boolean makeRoom() {
    if (passes.size() == mostPasses) {
      AlertPass oldest =
          passes.get(passes.getFirst().equals(Collections.max(passes, BY_END)) ? 1 : 0);
      if (env.loop().nowMillis() - oldest.openedAtMillis >= PASS_MILLIS) {
        end(oldest);
      }
    }
    return passes.size() < mostPasses;
  }

  private void end(AlertPass pass) {
    pass.close();
    passes.remove(pass);
  }
}

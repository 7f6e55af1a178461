package org.nearwatch.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.ReadProtocol;
import org.nearwatch.feed.ReadProtocol.Reply;
import org.nearwatch.feed.Slice;

/**
 * Serves {@link FeedReader}s from a {@link TickSource}. A reader that keeps up is handed each tick
 * as it is published; one that does not is a cursor into the source, and costs no queue.
 */
public final class FeedServer {
  /** Enough to pay for a trip to the disk's thread, and half of what a link queues. */
  private static final int READ_BYTES = 512 << 10;

  /** Longer than a reader that has another source waits for an answer. */
  private static final long RELUCTANCE_MILLIS = FeedReader.SILENCE_MILLIS + 100;

  private final Loop loop;
  private final TickSource source;
  private final List<Cursor> cursors = new ArrayList<>();
  private final View whole = new View(UnaryOperator.identity());
  private final View outlines = new View(Tick::outline);
  private final View searches = new View(Tick::searches);
  private final TickSlicer slicer = new TickSlicer();

  /** The message of each slice in turn, since few readers have the same. */
  private final WireWriter sliced = new WireWriter();

  private final TickServer singleTicks;
  private long bytesSent;
  private boolean reluctant;

  public FeedServer(Env env, TickSource source) {
    this.loop = env.loop();
    this.source = source;
    env.network().serve(ReadProtocol.SERVICE, link -> new Cursor(link, whole));
    env.network().serve(ReadProtocol.OUTLINES, link -> new Cursor(link, outlines));
    env.network().serve(ReadProtocol.SEARCHES, link -> new Cursor(link, searches));
    singleTicks = new TickServer(env, source);
  }

  /**
   * Announces a tick that the source now holds, or passes on a heartbeat. A source that is cut off
   * must publish nothing, so that its readers turn elsewhere.
   */
  public void publish(Tick tick) {
    singleTicks.remember(tick);
    whole.newest.clear();
    outlines.newest.clear();
    searches.newest.clear();
    for (Cursor cursor : List.copyOf(cursors)) {
      if (cursor.after == FeedReader.NEWEST) {
        cursor.after = tick.startPosition();
      }
      if (cursor.after != tick.startPosition() || !cursor.hasRoom()) {
        cursor.catchUp();
        continue;
      }
      WireWriter message = cursor.view.newest;
      if (message.size() == 0) {
        cursor.write(tick, message.u8(Reply.TICKS.ordinal()));
      }
      cursor.send(message, tick.endPosition());
      sliced.clear();
    }
  }

  /** Sends every reader to its next source. */
  public void dismissReaders() {
    singleTicks.forget();
    List.copyOf(cursors).forEach(cursor -> cursor.refuse(Reply.ELSEWHERE));
  }

  /**
   * A reluctant server is its readers' last resort. It dismisses those that it has, and keeps a new
   * one waiting until that would have found any other source.
   */
  void setReluctant(boolean value) {
    if (value && !reluctant) {
      dismissReaders();
    }
    reluctant = value;
  }

  public int readers() {
    return cursors.size();
  }

  public long bytesSent() {
    return bytesSent + singleTicks.bytesSent();
  }

  /** What some readers are sent of each tick, and their message of the one being published. */
  private record View(UnaryOperator<Tick> cut, WireWriter newest) {
    View(UnaryOperator<Tick> cut) {
      this(cut, new WireWriter());
    }
  }

  private final class Cursor implements LinkHandler {
    View view;
    private final Link link;
    private boolean started;
    private boolean reading;
    private long after;
    private long untakenBytes;

    Cursor(Link link, View view) {
      this.link = link;
      this.view = view;
    }

    void write(Tick tick, WireWriter out) {
      view.cut.apply(tick).write(out);
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      if (started) {
        untakenBytes -= in.varint();
        catchUp();
        return;
      }
      after = in.varlong() - 1;
      if (in.hasMore()) {
        view = new View(slicer.to(Slice.read(in)), sliced);
      }
      if (reluctant) {
        loop.schedule(RELUCTANCE_MILLIS, this::start);
      } else {
        start();
      }
    }

    private void start() {
      if (!started && link.isOpen()) {
        started = true;
        cursors.add(this);
        catchUp();
      }
    }

    @Override
    public void onWritable(Link drained) {
      catchUp();
    }

    @Override
    public void onClosed(Link closed) {
      cursors.remove(this);
    }

    boolean hasRoom() {
      return !reading && link.isWritable() && untakenBytes < ReadProtocol.WINDOW_BYTES;
    }

    void send(WireWriter ticks, long end) {
      link.send(ticks);
      after = end;
      untakenBytes += ticks.size();
      bytesSent += ticks.size();
    }

    void catchUp() {
      if (!started || after == FeedReader.NEWEST || after >= source.position() || !hasRoom()) {
        return;
      }
      if (!source.holds(after)) {
        refuse(Reply.TRIMMED);
        return;
      }
      reading = true;
      source.read(after, READ_BYTES, this::sendRead);
    }

    private void sendRead(List<Tick> ticks) {
      reading = false;
      if (ticks.isEmpty()) {
        refuse(source.holeEndAfter(after) > 0 ? Reply.HOLE : Reply.ELSEWHERE);
        return;
      }
      boolean isWhole = view.equals(whole);
      int bytes =
          ticks.stream().mapToInt(tick -> (isWhole ? tick.length() : tick.count()) + 56).sum();
      WireWriter out = new WireWriter(bytes);
      out.u8(Reply.TICKS.ordinal());
      ticks.forEach(tick -> write(tick, out));
      send(out, ticks.getLast().endPosition());
      catchUp();
    }

    void refuse(Reply reply) {
      long next = reply == Reply.HOLE ? source.holeEndAfter(after) : source.oldestPosition();
      link.send(new WireWriter().u8(reply.ordinal()).varint(Math.max(0, next)));
      link.close();
      cursors.remove(this);
    }
  }
}

package org.nearwatch.feed;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ReadProtocol.Reply;

/**
 * Tails the feed from a list of log nodes. It prefers the first, tries the others in turn when its
 * source fails or falls silent, and goes back to the first when that serves again. It takes no tick
 * whose checksum does not continue the last one's. Confined to its loop.
 */
public final class FeedReader {
  /*
   * A silent source is kept while a candidate is tried, and the candidate takes over only when it
   * speaks. An election silences every source at once, so it moves no reader for long, and trying a
   * frozen node costs a reader that has a good source nothing.
   */

  /** In place of a position: begin with the next tick or heartbeat, wherever the feed stands. */
  public static final long NEWEST = -1;

  /** Four of an idle log's heartbeats, and as long as a follower waits for its leader. */
  public static final long SILENCE_MILLIS = 300;

  /**
   * The most that fruitless rounds add up to, so that a source that is merely slow gets its chance.
   */
  private static final long PATIENCE_MILLIS = 3000;

  /** Rare enough that a first source which is still away costs little to try. */
  private static final long RETURN_MILLIS = 3000;

  /** Adds under a tenth to the silence that it looks for. */
  private static final long WATCH_MILLIS = 25;

  /** Early enough that the source's window stays open, with few messages. */
  private static final int REPORT_BYTES = ReadProtocol.WINDOW_BYTES / 8;

  private static final Reply[] REPLIES = Reply.values();

  /** Hears the feed. It may pause or close the reader. */
  public interface Listener {
    /**
     * Each tick once and in order, and heartbeats while the source hears a leader. The first tick
     * is whole, so it may begin before the position asked for. The bytes are the listener's to
     * keep. Positions are dense, but for one leap after an operator has forced the log on.
     */
    void onTick(Tick tick);

    /**
     * No source has what follows the reader's position, and a log node said so. The reader is
     * closed. One that starts after {@code oldestPosition} could be served just now.
     */
    void onTrimmed(long oldestPosition);

    /** Every source has a hole just after the reader's position. The reader goes on asking. */
    default void onHole() {}
  }

  private final Env env;
  private final Loop loop;
  private final Listener listener;
  private final Format service;
  private final Loop.Timer watch;
  private final Dissent dissent = new Dissent();

  /** The sources whose last answer, since the last tick, was of a hole, and the end of each. */
  private final Map<Address, Long> holed = new HashMap<>();

  private List<Address> sources;
  private @Nullable Slice slice;
  private @Nullable Stream current;
  private @Nullable Stream candidate;
  private long position;
  private long number = -1;
  private int checksum;
  private int turn;
  private int failures;
  private long trimmedTo = -1;
  private long triedAtMillis;
  private long watchedAtMillis;
  private boolean paused;
  private boolean closed;

  /** Starts to read what follows {@code after}, which may be {@link #NEWEST}. */
  public FeedReader(Env env, List<Address> sources, long after, Listener listener) {
    this(env, sources, after, listener, ReadProtocol.SERVICE);
  }

  /** Like the constructor, but the listener is given each tick's {@link Tick#outline outline}. */
  public static FeedReader ofOutlines(
      Env env, List<Address> sources, long after, Listener listener) {
    return new FeedReader(env, sources, after, listener, ReadProtocol.OUTLINES);
  }

  /** The same for each tick's {@link Tick#searches searches}. */
  public static FeedReader ofSearches(
      Env env, List<Address> sources, long after, Listener listener) {
    return new FeedReader(env, sources, after, listener, ReadProtocol.SEARCHES);
  }

  private FeedReader(
      Env env, List<Address> sources, long after, Listener listener, Format service) {
    this.service = service;
    this.env = env;
    this.loop = env.loop();
    this.listener = listener;
    this.sources = checked(sources);
    position = after;
    watchedAtMillis = loop.nowMillis();
    watch = loop.every(WATCH_MILLIS, this::watch);
    tryNext();
  }

  /** The end of the last tick delivered, or the position asked for. */
  public long position() {
    return position;
  }

  /** In {@link Listener#onHole}, the first position after which some source has the feed again. */
  public long holeEnd() {
    return holed.values().stream().mapToLong(end -> end).min().orElse(0);
  }

  /** Whence it reads just now, if from anywhere. */
  public @Nullable Address source() {
    return current == null ? null : current.address;
  }

  /** Changes the sources. It reads on from the old one until the new first one serves. */
  public void setSources(List<Address> changed) {
    if (closed || changed.equals(sources)) {
      return;
    }
    sources = checked(changed);
    dropCandidate();
    turn = 0;
    failures = 0;
    if (current == null || !current.address.equals(sources.getFirst())) {
      tryNext();
    }
  }

  /**
   * From the next tick on, the records outside a slice may be empty, and those within it are not.
   * It must have been made to read whole ticks. A change costs a new link.
   */
  public void setSlice(Slice changed) {
    Slice part = changed.isWhole() ? null : changed;
    if (closed || Objects.equals(part, slice)) {
      return;
    }
    slice = part;
    Stream stale = current == null ? candidate : current;
    if (stale != null && stale.hasAsked) {
      stale.link.close();
      current = null;
      dropCandidate();
      turn = Math.max(0, sources.indexOf(stale.address));
      tryNext();
    }
  }

  /** Holds back ticks until {@link #resume}. A few megabytes wait here, the rest at the source. */
  public void pause() {
    paused = true;
  }

  /** Ticks follow in a later turn of the loop. */
  public void resume() {
    if (paused) {
      paused = false;
      loop.execute(this::deliver);
    }
  }

  public void close() {
    closed = true;
    watch.cancel();
    dropCandidate();
    if (current != null) {
      current.link.close();
      current = null;
    }
  }

  private static List<Address> checked(List<Address> sources) {
    if (sources.isEmpty()) {
      throw new IllegalArgumentException("a reader needs a source");
    }
    return List.copyOf(sources);
  }

  private void watch() {
    long now = loop.nowMillis();
    boolean stalledHere = now - watchedAtMillis > SILENCE_MILLIS / 2;
    watchedAtMillis = now;
    if (current != null && (paused || stalledHere)) {
      current.heardAtMillis = now;
    }
    if (paused || stalledHere) {
      return;
    }
    boolean served = current != null && now - current.heardAtMillis < SILENCE_MILLIS;
    if (candidate != null) {
      // Each fruitless round waits longer, so that a source that is merely slow gets its chance.
      long patience = Math.min(SILENCE_MILLIS * (1 + failures / sources.size()), PATIENCE_MILLIS);
      if (now - triedAtMillis >= patience) {
        fail(candidate);
      }
    } else if (!served) {
      tryNext();
    } else if (!sources.getFirst().equals(source()) && now - triedAtMillis >= RETURN_MILLIS) {
      turn = 0;
      tryNext();
    }
  }

  private void tryNext() {
    if (sources.size() > 1 && sources.get(turn % sources.size()).equals(source())) {
      turn++;
    }
    triedAtMillis = loop.nowMillis();
    candidate = new Stream(sources.get(turn % sources.size()));
    turn = (turn + 1) % sources.size();
  }

  private void dropCandidate() {
    if (candidate != null) {
      candidate.link.close();
      candidate = null;
    }
  }

  private void fail(Stream stream) {
    stream.link.close();
    if (stream.equals(current)) {
      current = null;
      return;
    }
    candidate = null;
    failures++;
    if (current == null && trimmedTo >= 0 && failures >= sources.size()) {
      close();
      listener.onTrimmed(trimmedTo);
    }
  }

  private void promote(Stream stream) {
    if (current != null) {
      current.link.close();
    }
    current = stream;
    candidate = null;
  }

  private void deliver() {
    while (!paused && !closed && current != null && !current.waiting.isEmpty()) {
      Stream stream = current;
      WireReader message = stream.waiting.getFirst();
      int before = message.remaining();
      Tick tick = Tick.read(message);
      stream.take(before - message.remaining());
      if (!message.hasMore()) {
        stream.waiting.removeFirst();
        stream.take(1);
      }
      accept(stream, tick);
    }
  }

  private void accept(Stream stream, Tick tick) {
    if (tick.endPosition() < position || (tick.endPosition() == position && !tick.isHeartbeat())) {
      return;
    }
    boolean follows =
        tick.number() == number + (tick.isHeartbeat() ? 0 : 1)
            && tick.startPosition() >= position
            && tick.checksumBefore() == checksum;
    if (number >= 0 && !follows) {
      String how =
          "tick %d ending at %d, after checksum %08x, follows tick %d ending at %d, with %08x"
              .formatted(
                  tick.number(),
                  tick.endPosition(),
                  tick.checksumBefore(),
                  number,
                  position,
                  checksum);
      if (dissent.outvotes(stream.address, sources.size(), how)) {
        throw new IllegalStateException(dissent.verdict(how));
      }
      fail(stream);
      return;
    }
    dissent.clear();
    if (tick.isPlan()) {
      PlanChange.of(tick).steps().forEach(step -> step.raise(env.level()));
    }
    checksum = tick.checksumAfter();
    number = tick.number();
    position = tick.endPosition();
    listener.onTick(tick);
  }

  /** One link to one source. Whatever it sends is consecutive from where the reader stood. */
  private final class Stream implements LinkHandler {
    final Address address;
    final Link link;
    final ArrayDeque<WireReader> waiting = new ArrayDeque<>();
    long heardAtMillis;
    boolean hasAsked;
    private int takenBytes;
    private boolean askedForNewest;

    Stream(Address address) {
      this.address = address;
      link = env.network().connect(address, service, this);
    }

    @Override
    public void onOpen(Link opened) {
      askedForNewest = position == NEWEST;
      hasAsked = true;
      WireWriter ask = new WireWriter().varint(position + 1);
      if (slice != null && opened.version() >= ReadProtocol.SLICES_VERSION) {
        slice.write(ask);
      }
      opened.send(ask);
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      Reply reply = in.oneOf(REPLIES);
      if (reply == Reply.TRIMMED) {
        long oldest = in.varlong();
        trimmedTo = trimmedTo < 0 ? oldest : Math.min(trimmedTo, oldest);
      }
      var _ = reply == Reply.HOLE ? holed.put(address, in.varlong()) : holed.remove(address);
      if (reply != Reply.TICKS || (equals(candidate) && askedForNewest && position != NEWEST)) {
        fail(this);
        if (!closed && current == null && holed.keySet().containsAll(sources)) {
          listener.onHole();
        }
        return;
      }
      checkTicks(new WireReader(in.array(), in.offset(), in.remaining()));
      if (equals(candidate)) {
        promote(this);
      } else if (candidate != null && !candidate.address.equals(sources.getFirst())) {
        dropCandidate();
      }
      heardAtMillis = loop.nowMillis();
      failures = 0;
      trimmedTo = -1;
      holed.clear();
      waiting.addLast(in);
      deliver();
    }

    @Override
    public void onClosed(Link gone) {
      fail(this);
    }

    /** Malformed bytes must surface here, where they close the link and not the node. */
    private void checkTicks(WireReader in) {
      do {
        ReadProtocol.check(Tick.read(in), slice != null || !service.equals(ReadProtocol.SERVICE));
      } while (in.hasMore());
    }

    void take(int bytes) {
      takenBytes += bytes;
      if (takenBytes >= REPORT_BYTES) {
        link.send(new WireWriter().varint(takenBytes));
        takenBytes = 0;
      }
    }
  }
}

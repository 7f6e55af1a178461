package org.nearwatch.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Starts one stream's watches, within its own {@link Window} and as the {@link Turnstile} lets it.
 *
 * <p>A watch holds a {@link Place} only while the gateway can work on its first result. It takes
 * one when its copy can answer, and waits in the {@link Lobby} until then. It gives the place back
 * when its event is sent, or when it turns out to wait for someone else: for another group, for a
 * reader that has stalled, or for a matcher that does not answer.
 *
 * <p>A subscription that its copy has yet to hear of has no first result to fetch. Its answer is
 * all but empty and comes at the pace of the feed, as a change does, so it needs no place.
 */
final class Starter {
  /** The places that a stream may hold at first, and again once its reader has stalled. */
  private static final int FIRST_SHARE = 32;

  private static final int WORTH_A_WRITE = 128;

  /** How long a place waits for a matcher, and for a reader while the turnstile is patient. */
  private static final int MATCHER_PASSES = 250 / Pump.PASS_MILLIS;

  private static final int READER_PASSES = 50 / Pump.PASS_MILLIS;

  final long number;

  /** The stream dropped its results while it waited for a group, and there is no room yet. */
  boolean awaitsRoom;

  private final WatchStream stream;
  private final Window window;
  private final EventSink sink;
  private final Directory directory;
  private final Turnstile turnstile;
  private final Lobby lobby;

  /** Those that it holds, and some that it has given back. It empties with the last one held. */
  private final List<Place> places = new ArrayList<>(0);

  private int held;
  private int answers;
  private int share = FIRST_SHARE;

  Starter(
      WatchStream stream, Window window, EventSink sink, Directory directory, ClientTally tally) {
    this.stream = stream;
    this.window = window;
    this.sink = sink;
    this.directory = directory;
    turnstile = tally.turnstile;
    lobby = tally.lobby;
    number = turnstile.nextNumber();
  }

  boolean canStart() {
    return hasRoom()
        && !awaitsRoom
        && !stream.isClosed()
        && stream.backlog.position() <= directory.feedEnd()
        && sink.isWritable();
  }

  int unstarted() {
    return window.unstarted();
  }

  /** Starts up to {@code most} watches, or sends them to the lobby, and says how many. */
  int startSome(int most, Turnstile.Lane lane) {
    int started = 0;
    if (canStart()) {
      for (; started < most && hasRoom(); started++) {
        start(stream.watch(window.next()), lane);
      }
    }
    return started;
  }

  /** A watch that is in neither the window nor the lobby is to start again. */
  void retry(Watch watch) {
    window.rewind(watch.index);
  }

  /** A watch that is held back has left its source. */
  void left(Watch watch, Source source) {
    lobby.dismiss(watch, source);
  }

  boolean holdsPlaces() {
    return held > 0;
  }

  /** Whether some place is held for an answer that has come. */
  boolean hasAnswers() {
    return answers > 0;
  }

  /**
   * Notes an answer, and says whether to send now: no place waits for another, or many have one.
   */
  boolean answered(Place place) {
    if (place.state != Place.State.ASKED) {
      return false;
    }
    turnstile.answered(place);
    return ++answers == held || answers >= WORTH_A_WRITE;
  }

  /** A watch has had its event, or needs none. */
  void started(Watch watch) {
    if (watch.starting) {
      watch.starting = false;
      window.free();
      if (watch.place != null) {
        giveBackAndEarn(watch.place);
      }
    }
  }

  /** The stream has sent all that it may, so the answers that are left wait for other groups. */
  void sentAllItCould() {
    for (int i = 0; i < places.size(); i++) {
      Place place = places.get(i);
      if (place.hasAnswer()) {
        giveBackAndEarn(place);
      }
    }
  }

  /** The reader has no room for the answers. Says whether the stream gave up waiting for it. */
  boolean readerHasNoRoom() {
    int before = held;
    for (int i = 0; i < places.size(); i++) {
      Place place = places.get(i);
      if (place.state == Place.State.STALLED) {
        if (turnstile.passes() - place.since >= READER_PASSES) {
          turnstile.waitedInVain();
          giveBack(place);
        }
      } else if (place.state == Place.State.ANSWERED) {
        if (turnstile.isPatient()) {
          turnstile.stalled(place);
        } else {
          giveBack(place);
        }
      }
    }
    if (held == before) {
      return false;
    }
    narrow();
    return true;
  }

  /** To be called every {@link Pump#PASS_MILLIS} while it holds places. */
  void pass() {
    places.removeIf(place -> place.state == Place.State.GIVEN_BACK);
    for (int i = 0; i < places.size(); i++) {
      Place place = places.get(i);
      if (place.state == Place.State.ASKED && turnstile.passes() - place.since >= MATCHER_PASSES) {
        giveBack(place);
      }
    }
  }

  /** Starts in small steps again. */
  void narrow() {
    share = FIRST_SHARE;
    window.narrow();
  }

  void close() {
    turnstile.remove(this);
    for (int i = 0; i < places.size(); i++) {
      Place place = places.get(i);
      if (place.state != Place.State.GIVEN_BACK) {
        giveBack(place);
      }
    }
  }

  private boolean hasRoom() {
    return window.canStart() && held < share;
  }

  private void start(Watch watch, Turnstile.Lane lane) {
    if (watch.isUnknown()) {
      enter(watch);
      watch.end(new Step(0, 0, stream.backlog.position()), EventSink.Ending.UNKNOWN);
      return;
    }
    if (watch.source == null) {
      watch.holdBack();
      directory.attach(watch);
    }
    Source source = Objects.requireNonNull(watch.source);
    RemoteCopy copy = source.copy();
    if (watch.isWithinReachOf(copy)) {
      watch.place = turnstile.take(lane, watch);
      places.add(watch.place);
      held++;
    } else if (!watch.isNewTo(copy)) {
      lobby.add(watch, source);
      return;
    }
    enter(watch);
    watch.letIn(Objects.requireNonNull(copy));
  }

  private void enter(Watch watch) {
    watch.starting = true;
    window.take();
  }

  private void giveBackAndEarn(Place place) {
    giveBack(place);
    share = Math.min(Window.WIDEST, share + 2);
  }

  private void giveBack(Place place) {
    answers -= place.hasAnswer() ? 1 : 0;
    held--;
    place.watch.place = null;
    turnstile.giveBack(place);
    if (held == 0) {
      places.clear();
    }
  }
}

package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a subscription with {@link Spares}. Its list has every live match within its
 * <em>reach</em>, which is its last entry while it is full. A removal frees a place and leaves the
 * reach alone. A widen moves the reach out, and until its fill only the old part is <em>sure</em>.
 * The result is the k nearest of the sure part.
 *
 * <p>A tick's posts come last, and a post only pushes others down. So whatever moves up has done so
 * before them, and each change can be dated as it is made. Only {@link Returns} need a pass at the
 * end.
 */
final class Reaches {
  final Wants wants;

  /** But for the sleepers, which may be nearly all. */
  final ShortSubscriptions shorts = new ShortSubscriptions();

  /** The end of the tick that is being applied. */
  long tickEnd;

  /** Pairs of a post that has entered a result after its own tick, and its shard. */
  final LongArrayList borrowed = new LongArrayList(0);

  private final Judge judge;

  /** Null until a list loses a post in this tick. */
  private @Nullable Returns returns;

  Reaches(Judge judge) {
    this.judge = judge;
    wants = new Wants(judge.usage);
  }

  /** A tick may come in several batches, and is begun with each. */
  void beginTick(long end) {
    returns = end == tickEnd ? returns : null;
    tickEnd = end;
  }

  /** Dates the {@link Returns} anew, once a batch's part of the tick has been applied. */
  void dateReturns(Subscriptions all) {
    Returns found = returns;
    if (found == null) {
      return;
    }
    for (long subscription : found.suspects) {
      int record = all.find(subscription);
      if (record != Blocks.NONE) {
        dateReturns(found, all.arena.page(record), Arena.at(record));
      }
    }
  }

  /** One that had entered when it was posted stays news to whoever has not been told of it. */
  private void dateReturns(Returns found, byte[] page, int at) {
    for (int nearer = found.safe(page, at); nearer < Spares.shown(page, at); nearer++) {
      if (found.hasReturned(page, at, nearer)) {
        long stamp = Spares.stamp(page, at, nearer);
        boolean asPosted = stamp == Subscriptions.post(page, at, nearer);
        hide(page, at, nearer);
        show(page, at, nearer, tickEnd | (asPosted ? Spares.WAITED : stamp & Spares.WAITED));
      }
    }
  }

  void forgetBorrowed() {
    borrowed.clear();
    borrowed.trim();
  }

  /** Takes note of what a record waits for, as when it has been loaded. */
  void enrol(byte[] page, int at) {
    wants.note(page, at);
    if (Subscriptions.has(page, at, Subscriptions.SHORT) && !Subscriptions.isAsleep(page, at)) {
      shorts.set(Subscriptions.position(page, at), true);
    }
  }

  void forget(long subscription) {
    wants.forget(subscription);
    shorts.set(subscription, false);
  }

  /** Makes the record at a position a newcomer's widen, with nothing sure. */
  void awaitFill(byte[] page, int at, long position) {
    Spares.setWiden(page, at, position, 0, 0);
    Spares.setLostAt(page, at, position);
    Subscriptions.set(page, at, Subscriptions.SHORT, true);
    shorts.set(Subscriptions.position(page, at), true);
    wants.note(page, at);
  }

  /** Tells watchers and the trail that a result has gone, since its list is about to. */
  void vacate(Subscriptions all, byte[] page, int at) {
    if (Subscriptions.has(page, at, Subscriptions.SPARED)) {
      while (Spares.shown(page, at) > 0) {
        hide(page, at, Spares.shown(page, at) - 1);
      }
      noteLoss(page, at);
    } else if (judge.trail != null) {
      judge.trail.loses(page, at, all.lostAt(page, at), tickEnd);
    }
    judge.noteChange(page, at, 0);
  }

  /** Inserts a match that lies within the reach, and returns false if the list has it already. */
  boolean insert(byte[] page, int at, long key, long position, int shard, long stamp) {
    int nearer = Subscriptions.insert(page, at, key, position);
    if (nearer < 0) {
      return false;
    }
    Spares.setShard(page, at, nearer, shard);
    int k = Spares.k(page, at);
    if (nearer < k && Spares.isSure(page, at, key, position)) {
      if (Spares.shown(page, at) == k) {
        noteLeaver(page, at, k, k - 1);
      }
      show(page, at, nearer, stamp);
      if (returns != null) {
        returns.gains(Subscriptions.position(page, at));
      }
      if (Subscriptions.has(page, at, Subscriptions.SHORT)) {
        reviewShort(page, at);
      }
    }
    return true;
  }

  /** Takes out a post, if the list has it. {@code removedAt} is the position of its remove. */
  void remove(byte[] page, int at, long key, long position, long removedAt) {
    int nearer = Subscriptions.nearer(page, at, key, position);
    if (nearer < Subscriptions.filled(page, at)
        && Subscriptions.post(page, at, nearer) == position) {
      removeEntry(page, at, nearer, removedAt);
    }
  }

  /** Takes out whichever of these posts the list has. Each comes with its remove's position. */
  void removeAll(byte[] page, int at, Long2LongMap posts) {
    for (int nearer = Subscriptions.filled(page, at) - 1; nearer >= 0; nearer--) {
      long removedAt = posts.get(Subscriptions.post(page, at, nearer));
      if (removedAt != 0) {
        removeEntry(page, at, nearer, removedAt);
      }
    }
  }

  private void removeEntry(byte[] page, int at, int nearer, long removedAt) {
    judge.removals++;
    returns = returns == null ? new Returns() : returns;
    returns.loses(page, at, nearer, removedAt);
    if (nearer < Spares.shown(page, at)) {
      hide(page, at, nearer);
      if (!Subscriptions.has(page, at, Subscriptions.SHORT)) {
        noteLoss(page, at);
      }
    }
    Subscriptions.removeEntry(page, at, nearer);
    settle(page, at, tickEnd);
  }

  /**
   * Returns false if another widen is open. The new reach does not depend on the old one, even
   * where that was wider: copies that were fed from a summary from the future then come to agree.
   */
  boolean widen(byte[] page, int at, long position, long key) {
    if (Spares.widen(page, at) != 0) {
      return false;
    }
    Spares.setWiden(
        page,
        at,
        position,
        Subscriptions.reachKey(page, at),
        Subscriptions.reachPosition(page, at));
    setReach(page, at, Math.min(key, Spares.cap(page, at)), ResultSlots.ANY_POSITION);
    settle(page, at, tickEnd);
    return true;
  }

  /** Ends the open widen, once the list has been offered every live match within this bound. */
  void close(byte[] page, int at, long key, long position) {
    long reach = Subscriptions.reachKey(page, at);
    if (key < reach || (key == reach && position < Subscriptions.reachPosition(page, at))) {
      setReach(page, at, key, position);
    }
    Spares.setWiden(page, at, 0, 0, 0);
    settle(page, at, tickEnd | Spares.WAITED);
  }

  /** Drops the entries past a bound. If the list is still full, its reach stays its last entry. */
  private void setReach(byte[] page, int at, long key, long position) {
    int within = Subscriptions.nearer(page, at, key, position);
    while (Spares.shown(page, at) > within) {
      hide(page, at, Spares.shown(page, at) - 1);
    }
    Subscriptions.cut(page, at, within, key, position);
  }

  /** Moves sure spares up into the vacant places of the result. */
  private void settle(byte[] page, int at, long stamp) {
    int most = Math.min(Spares.k(page, at), Subscriptions.filled(page, at));
    for (int next = Spares.shown(page, at); next < most; next++) {
      long key = Subscriptions.keyOf(page, at, next);
      if (!Spares.isSure(page, at, key, Subscriptions.post(page, at, next))) {
        break;
      }
      show(page, at, next, stamp);
    }
    reviewShort(page, at);
    wants.note(page, at);
  }

  private void reviewShort(byte[] page, int at) {
    boolean isShort = Spares.lacksMatches(page, at);
    if (isShort != Subscriptions.has(page, at, Subscriptions.SHORT)) {
      noteLoss(page, at);
      Subscriptions.set(page, at, Subscriptions.SHORT, isShort);
      shorts.set(Subscriptions.position(page, at), isShort);
      judge.noteChange(page, at, 0);
    }
  }

  private void show(byte[] page, int at, int nearer, long stamp) {
    Spares.show(page, at, nearer, stamp);
    int shard = Spares.shard(page, at, nearer);
    if (shard != RankedMatch.NO_SHARD && stamp != Subscriptions.post(page, at, nearer)) {
      borrowed.add(Subscriptions.post(page, at, nearer));
      borrowed.add(shard);
    }
    judge.noteChange(page, at, 0);
  }

  private void hide(byte[] page, int at, int nearer) {
    noteLeaver(page, at, nearer, nearer);
    Spares.hide(page, at, nearer);
    judge.noteChange(page, at, 0);
  }

  private void noteLeaver(byte[] page, int at, int entry, int stamp) {
    if (judge.trail != null) {
      judge.trail.leaves(page, at, entry, Spares.stamp(page, at, stamp), tickEnd);
    }
  }

  private void noteLoss(byte[] page, int at) {
    if (judge.trail != null) {
      judge.trail.loses(page, at, Spares.lostAt(page, at), tickEnd);
    }
    Spares.setLostAt(page, at, tickEnd);
  }
}

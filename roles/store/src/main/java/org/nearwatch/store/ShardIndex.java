package org.nearwatch.store;

import java.io.IOException;
import java.util.function.Predicate;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.server.ShardAlerts;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.FirstSearches;
import org.nearwatch.store.index.FormerSearches;

/**
 * Keeps an index of the searches that alert beside one copy's contents. It reads them a page at a
 * time, and from then on hears of each change.
 */
final class ShardIndex implements Contents.SubscribeWatcher {
  /** A page takes the loop a few milliseconds. */
  private static final int PAGE_BYTES = 256 << 10;

  /** Loading waits while the index is so far behind. */
  private static final int MOST_UNSETTLED_BYTES = 2 * PAGE_BYTES;

  /** A page that met damage is read again after this, since the damage may have passed. */
  private static final long RETRY_MILLIS = 5000;

  /** An index that did not fit is tried again after this, since searches may have ended. */
  private static final long CROWDED_MILLIS = 30_000;

  enum State {
    READING_SUBSCRIBES,
    READING_REVISIONS,
    READING_FORMER,
    LOADED,
    /** The heap had no room for it, and it is empty. */
    CROWDED_OUT
  }

  final ShardCopy copy;
  final AlertIndex index;

  private final Loop loop;
  private final Contents contents;
  private final FormerSearches formers;
  private final ShardAlerts alerts;
  private final long beganAtMillis;

  /** A leap takes subscribes away, some of them only when the copy gets round to it. */
  private final long leaptTo;

  private State state;
  private long loadedThrough;
  private boolean hasMetDamage;
  private boolean isClosed;

  /** It begins in its first state or in its last. */
  ShardIndex(Loop loop, ShardCopy copy, Contents contents, ShardAlerts alerts, State state) {
    this.loop = loop;
    this.copy = copy;
    this.contents = contents;
    this.alerts = alerts;
    this.state = state;
    formers = contents.formerSearches();
    index = alerts.index();
    leaptTo = copy.losses().leaptTo();
    beganAtMillis = loop.nowMillis();
    contents.tellOfSubscribes(isCrowdedOut() ? new Contents.SubscribeWatcher() {} : this);
    contents.hideLostSubscribes(copy.losses());
    load();
  }

  boolean isLoaded() {
    return state == State.LOADED;
  }

  boolean isCrowdedOut() {
    return state == State.CROWDED_OUT;
  }

  boolean hasMetDamage() {
    return hasMetDamage;
  }

  /** Otherwise the copy needs a new one. */
  boolean isCurrent() {
    return !isClosed
        && copy.has(contents::equals)
        && leaptTo == copy.losses().leaptTo()
        && !(isCrowdedOut() && loop.nowMillis() - beganAtMillis >= CROWDED_MILLIS);
  }

  void close() {
    isClosed = true;
  }

  /** It cannot judge the posts up to here. */
  long horizon() {
    return formers.horizon();
  }

  /** Where its last reader stands, or the largest long. */
  long hindmost() {
    return alerts.hindmost();
  }

  /** Forgets the former searches that ended by a position. */
  void forgetThrough(long position) {
    formers.forgetThrough(position);
    alerts.forgetThrough(formers.horizon());
  }

  void review() {
    forgetThrough(isCrowdedOut() ? copy.position() : 0);
    var _ = copy.read(_ -> formers.release());
    alerts.review(copy.position(), isLoaded() && copy.isLive());
  }

  private void load() {
    if (!isCurrent() || isCrowdedOut()) {
      return;
    } else if (index.unsettledBytes() > MOST_UNSETTLED_BYTES) {
      review();
      loop.schedule(1, this::load);
      return;
    }
    hasMetDamage = !copy.read(_ -> loadPage());
    if (hasMetDamage && state == State.READING_FORMER && !copy.scars().isEmpty()) {
      // Nothing mends a record that has been removed.
      formers.forgetNextAfter(loadedThrough);
      hasMetDamage = false;
    }
    review();
    if (!isLoaded()) {
      loop.schedule(hasMetDamage ? RETRY_MILLIS : 0, this::load);
    }
  }

  /** A page has each search as it is just then. */
  private void loadPage() throws IOException {
    int[] bytes = {0};
    Predicate<Stored> add =
        each -> {
          index.add(each.position(), each.record(), standsAlone(each.position()));
          loadedThrough = each.position();
          bytes[0] += each.record().length;
          return bytes[0] < PAGE_BYTES;
        };
    if (state == State.READING_SUBSCRIBES && contents.visitAlerting(loadedThrough, add)) {
      goOnTo(State.READING_REVISIONS);
    }
    if (state == State.READING_REVISIONS && contents.visitAlertingRevisions(loadedThrough, add)) {
      goOnTo(State.READING_FORMER);
    }
    while (state == State.READING_FORMER && bytes[0] < PAGE_BYTES) {
      FormerSearches.Former next = formers.after(loadedThrough);
      if (next == null) {
        goOnTo(State.LOADED);
        return;
      }
      Stored version = next.version();
      if (FirstSearches.isStub(version.record())) {
        // A mend has borrowed it from a copy that no longer kept it for readers.
        formers.forgetThrough(next.until());
      } else if (Revision.alerts(version.record())) {
        long position = version.position();
        index.addFormer(position, version.record(), standsAlone(position), next.until());
      }
      loadedThrough = next.until();
      bytes[0] += version.record().length;
    }
  }

  private void goOnTo(State next) {
    state = next;
    loadedThrough = 0;
  }

  private boolean standsAlone(long version) {
    return version < formers.since();
  }

  @Override
  public void added(long position, byte[] record) {
    if (Revision.alerts(record)) {
      index.add(position, record, standsAlone(position));
    } else if (RecordKind.REVISE.isAt(record, 0)) {
      removed(Records.target(record, 0));
    }
  }

  @Override
  public void retired(long position, long until) {
    index.retire(position, until);
  }

  @Override
  public void removed(long position) {
    if (index.hasAny()) {
      index.remove(position);
    }
  }
}

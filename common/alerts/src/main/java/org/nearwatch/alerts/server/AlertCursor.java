package org.nearwatch.alerts.server;

import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.alerts.protocol.AlertProtocol;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.WireWriter;

/** Where one reader stands in one shard's alerts, and how much it may be sent. */
final class AlertCursor {
  private final Link link;
  private final Part part;
  private AlertPlace place;
  private long credit;
  private boolean isAnswered;

  AlertCursor(Link link, AlertProtocol.Order order) {
    this.link = link;
    part = order.part();
    place = order.after();
  }

  AlertPlace place() {
    return place;
  }

  void grant(int bytes) {
    credit += bytes;
  }

  boolean wantsMore() {
    return credit > 0 && link.isOpen();
  }

  /** Sends the next frame of a pass that covers its place, and says whether there was one. */
  boolean takeFrom(AlertPass pass, WireWriter scratch) {
    AlertFrame frame = isAnswered || !pass.hasHeard() ? pass.after(place) : AlertFrame.empty(place);
    if (frame != null) {
      AlertPlace end = frame.endWithin(place, credit);
      link.send(frame.write(scratch.clear(), place, end, part));
      credit -= scratch.size();
      place = end;
      isAnswered = true;
    }
    return frame != null;
  }

  void sayGone() {
    link.send(new WireWriter().u8(AlertProtocol.Kind.GONE.ordinal()));
    close();
  }

  void close() {
    link.close();
  }
}

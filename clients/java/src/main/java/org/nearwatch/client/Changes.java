package org.nearwatch.client;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream of all changes. It resumes from the id of its last event. */
public final class Changes extends FeedStream {
  private record Event(
      String id,
      long position,
      List<Long> order,
      List<Match> added,
      @Nullable String owner,
      @Nullable String run) {}

  private final ChangeListener listener;

  Changes(Gateways gateways, Duration silence, ChangeQuery query, ChangeListener listener) {
    super(gateways, silence, query.every(), query.after(), query.run(), listener);
    this.listener = listener;
    start(
        "changes",
        "part=" + query.part() + "/" + query.parts() + "&every_ms=" + query.every().toMillis(),
        this::take);
  }

  private void take(String event, String id, String json) {
    if (event.equals("change")) {
      Event data = Json.answer(json, Event.class);
      var change = new Change(data.id(), data.position(), data.order(), data.added(), data.owner());
      tell(() -> listener.onChange(change));
      if (id.matches("\\d{1,18}")) {
        resumeFrom(Long.parseLong(id), data.run());
      }
    }
  }
}

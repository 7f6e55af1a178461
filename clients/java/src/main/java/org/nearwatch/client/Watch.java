package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A stream of results that outlives its connections. It reconnects until it is closed. */
public final class Watch implements AutoCloseable {
  private static final Set<String> EVENTS = Set.of("result", "results", "progress", "end");

  /** The data of any of these events. Each leaves out the fields that it has no use for. */
  private record Event(
      String id,
      long position,
      List<Match> matches,
      List<double[]> changes,
      List<Match> posts,
      String reason,
      @Nullable String run) {}

  private final EventReader reader;
  private final Pulse pulse;
  private final WatchListener listener;
  private final Set<String> live;
  private final Map<String, List<Match>> latest = new HashMap<>();
  private long position;

  /** As of here the listener has every result; 0 before the first progress. */
  private long knownAt;

  /** Says which history the two positions are of. */
  private @Nullable String run;

  /** The ids of the present connection, which its events name by their index. */
  private List<String> asked = List.of();

  Watch(
      Gateways gateways,
      Duration silence,
      Collection<String> ids,
      Known known,
      WatchListener listener) {
    pulse = new Pulse(silence);
    this.listener = listener;
    live = new LinkedHashSet<>(ids);
    knownAt = known.position();
    for (Result kept : known.results()) {
      if (live.contains(kept.id())) {
        latest.put(kept.id(), List.copyOf(kept.matches()));
      }
    }
    run = known.run();
    if (run != null && latest.keySet().containsAll(live)) {
      // With it, the gateway can tell that the results are sound though the log has a new leader.
      position = known.results().stream().mapToLong(Result::position).reduce(knownAt, Math::max);
    }
    reader = new EventReader(gateways, silence, pulse, new Source());
    reader.start("nearwatch-watch");
  }

  /**
   * Completes when every subscription has ended or the watch is closed. It fails if a gateway
   * refuses the watch for good, or if the listener throws.
   */
  public CompletableFuture<Void> done() {
    return reader.done();
  }

  @Override
  public void close() {
    reader.close();
  }

  private final class Source implements EventReader.Source {
    @Override
    public EventReader.Request request() {
      return new EventReader.Request("POST", "/v1/watch", body());
    }

    @Override
    public void begin(boolean afresh, @Nullable String named) {
      if (afresh) {
        position = 0;
        knownAt = 0;
      }
      run = afresh || run == null ? named : run;
    }

    @Override
    public void take(String event, String id, String json) {
      takeEvent(event, json);
    }

    @Override
    public boolean wantsMore() {
      return !live.isEmpty();
    }

    @Override
    public void onHeldUp() {
      listener.onHeldUp(pulse.progress());
    }

    @Override
    public void onInterruption(NearwatchException cause) {
      listener.onInterruption(cause);
    }
  }

  /** Changes can be asked for only if this holds the matches that the gateway will leave out. */
  private byte[] body() {
    asked = List.copyOf(live);
    ObjectNode request = Json.MAPPER.createObjectNode();
    asked.forEach(request.putArray("subscriptions")::add);
    request.put("compact", knownAt == 0 || latest.keySet().containsAll(live));
    if (position > 0) {
      request.put("min_position", position);
    }
    if (knownAt > 0) {
      request.put("known_at", knownAt);
    }
    if (run != null) {
      request.put("run", run);
    }
    return request.toString().getBytes(UTF_8);
  }

  private void takeEvent(String event, String json) {
    if (!EVENTS.contains(event)) {
      return;
    }
    Event data = Json.answer(json, Event.class);
    long at = data.position();
    if (at < position) {
      throw new NearwatchException(0, "the stream went back from " + position + " to " + at);
    }
    position = at;
    String id = data.id();
    switch (event) {
      case "result" -> show(id, List.copyOf(data.matches()));
      case "results" -> data.changes().forEach(change -> takeChange(change, data.posts()));
      case "progress" -> {
        knownAt = at;
        run = data.run();
        if (pulse.progressed(at)) {
          reader.tell(() -> listener.onProgress(at, data.run()));
        }
      }
      case "end" -> {
        live.remove(id);
        latest.remove(id);
        reader.tell(() -> listener.onEnd(id, data.reason()));
      }
      default -> {}
    }
  }

  private void takeChange(double[] change, List<Match> posts) {
    String id;
    List<Match> result;
    try {
      id = asked.get((int) change[0]);
      result = Insertions.apply(latest.getOrDefault(id, List.of()), change, posts);
    } catch (IndexOutOfBoundsException e) {
      knownAt = 0;
      throw new NearwatchException(0, "a change did not fit the result that is held");
    }
    show(id, result);
  }

  private void show(String id, List<Match> result) {
    if (knownAt == 0 && !latest.containsKey(id)) {
      pulse.madeHeadway();
    }
    if (!result.equals(latest.put(id, result))) {
      reader.tell(() -> listener.onResult(new Result(id, position, result)));
    }
  }
}

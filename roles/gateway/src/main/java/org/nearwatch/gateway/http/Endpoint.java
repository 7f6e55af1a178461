package org.nearwatch.gateway.http;

import static org.nearwatch.gateway.access.Right.OPERATE;
import static org.nearwatch.gateway.access.Right.READ;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.access.Right;

/** The calls of the API: method, path, the rights of which a caller needs one, and query names. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are never changed.
enum Endpoint {
  POST("POST /v1/posts", Right.POST),
  PUT_POST("PUT /v1/posts/{id}", Right.POST),
  WITHDRAW("DELETE /v1/posts/{id}?key", Right.POST),
  LIVE_POST("GET /v1/posts/{id}?min_position&id", Right.POST, Right.SUBSCRIBE),
  SUBSCRIBE("POST /v1/subscriptions", Right.SUBSCRIBE),
  LIST("GET /v1/subscriptions?owner&limit&cursor", Right.LIST),
  UNSUBSCRIBE("DELETE /v1/subscriptions/{id}", Right.SUBSCRIBE),
  RESUBSCRIBE("PUT /v1/subscriptions/{id}", Right.SUBSCRIBE),
  BATCH("POST /v1/batch", Right.POST, Right.SUBSCRIBE),
  SOURCE("GET /v1/sources/{name}?run", Right.POST),
  CLAIM("POST /v1/sources/{name}/claim", Right.POST, Right.SUBSCRIBE),
  RESULT("GET /v1/subscriptions/{id}?min_position&run&token", Right.SUBSCRIBE, READ),
  EVENTS(
      "GET /v1/subscriptions/{id}/events?min_position&lastEventId&run&progress_ms&token",
      Right.SUBSCRIBE,
      READ),
  WATCH("POST /v1/watch?lastEventId&progress_ms&upload&piece&pieces", Right.SUBSCRIBE),
  READ_TOKEN("POST /v1/subscriptions/{id}/token?ttl_s", Right.SUBSCRIBE),
  SHARED_TOKEN("POST /v1/tokens", Right.SUBSCRIBE),
  SHARED_EVENTS(
      "GET /v1/events?min_position&lastEventId&run&progress_ms&token", Right.SUBSCRIBE, READ),
  EXPLAIN("GET /v1/subscriptions/{id}/explain?post", Right.SUBSCRIBE),
  CHANGES("GET /v1/changes?after&part&every_ms&lastEventId&run", Right.CHANGES),
  ALERTS("GET /v1/alerts?after&part&lastEventId&run", Right.CHANGES),
  FEED("GET /v1/feed?after&limit&run", OPERATE),
  CLUSTER("GET /v1/cluster", OPERATE),
  FINALIZE("POST /v1/cluster/finalize", OPERATE),
  DISMISS_LOSS("POST /v1/cluster/dismiss-loss", OPERATE),
  PLAN("GET /v1/plan", OPERATE),
  PAUSE("POST /v1/planner/pause", OPERATE),
  RESUME("POST /v1/planner/resume", OPERATE),
  DRAIN("POST /v1/nodes/{name}/drain", OPERATE),
  UNDRAIN("POST /v1/nodes/{name}/undrain", OPERATE),
  RELEASE("POST /v1/nodes/{name}/release", OPERATE),
  FORGET("DELETE /v1/nodes/{name}", OPERATE),
  GIVE_UP("POST /v1/groups/{groups}/give-up", OPERATE),
  METRICS("GET /metrics", Right.SCRAPE),
  HEALTH("GET /healthz"),
  READY("GET /readyz");

  static final List<Endpoint> ALL = List.of(values());

  final String method;
  final String template;
  final List<String> parameters;

  /** Empty if the endpoint is open to all. */
  final List<Right> rights;

  private final String prefix;
  private final @Nullable String suffix;

  Endpoint(String call, Right... rights) {
    List<String> parts = List.of(Pattern.compile("[ ?&]").split(call, -1));
    this.rights = List.of(rights);
    method = parts.get(0);
    template = parts.get(1);
    parameters = parts.subList(2, parts.size());
    int brace = template.indexOf('{');
    prefix = brace < 0 ? template : template.substring(0, brace);
    suffix = brace < 0 ? null : template.substring(template.indexOf('}') + 1);
  }

  /** A body of a {@code GET} is only ignored, since that can neither lose nor store anything. */
  boolean refusesBody() {
    return switch (this) {
      case POST, PUT_POST, SUBSCRIBE, RESUBSCRIBE, BATCH, CLAIM, WATCH, SHARED_TOKEN -> false;
      default -> !method.equals("GET");
    };
  }

  /** Whether a client may come back with a position from its answer. */
  boolean givesPositions() {
    return switch (this) {
      case POST, PUT_POST, WITHDRAW, SUBSCRIBE, RESUBSCRIBE, UNSUBSCRIBE, BATCH -> true;
      case SOURCE, CLAIM, LIVE_POST, RESULT, EVENTS, WATCH, CHANGES, ALERTS, FEED -> true;
      case SHARED_EVENTS, EXPLAIN -> true;
      default -> false;
    };
  }

  /** What stands in the path for the template's variable, empty if none, or null if no match. */
  @Nullable String match(String path) {
    if (suffix == null) {
      return path.equals(prefix) ? "" : null;
    }
    int end = path.length() - suffix.length();
    if (end <= prefix.length() || !path.startsWith(prefix) || !path.endsWith(suffix)) {
      return null;
    }
    String variable = path.substring(prefix.length(), end);
    // A proxy may decode an id's slashes. Writes can go in a batch, but a read has only this way.
    return (this == LIVE_POST || variable.indexOf('/') < 0) ? variable : null;
  }
}

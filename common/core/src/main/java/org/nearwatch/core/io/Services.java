package org.nearwatch.core.io;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Format;

/** What one process serves, by name. */
public final class Services {
  /** The versions of a service that are spoken, and what gives each link its handler. */
  public record Served(Format format, Function<Link, LinkHandler> acceptor) {}

  private final Map<String, Served> byName = new HashMap<>();

  public void add(Format service, Function<Link, LinkHandler> acceptor) {
    byName.put(service.name(), new Served(service, acceptor));
  }

  public @Nullable Served find(String name) {
    return byName.get(name);
  }
}

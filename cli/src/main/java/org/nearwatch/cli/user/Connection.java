package org.nearwatch.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;
import picocli.CommandLine.Option;

/** The options that say which cluster to talk to. */
final class Connection {
  @Option(
      names = "--url",
      split = ",",
      defaultValue = "${env:NEARWATCH_URL:-http://127.0.0.1:7700}",
      description = "Gateways, or set NEARWATCH_URL (${DEFAULT-VALUE}).")
  String[] urls;

  @Option(
      names = "--token",
      defaultValue = "${env:NEARWATCH_TOKEN}",
      description = "A token. NEARWATCH_TOKEN keeps it out of the process list.")
  @Nullable String token;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:NEARWATCH_CA}",
      description = "The cluster's ca.crt, or set NEARWATCH_CA.")
  @Nullable Path authority;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to retry a call (${DEFAULT-VALUE}).")
  int patienceSeconds = 15;

  Nearwatch open() throws IOException {
    Nearwatch.Builder client = Nearwatch.at(urls).patience(Duration.ofSeconds(patienceSeconds));
    if (token != null) {
      client.token(token);
    }
    if (authority != null) {
      client.trust(authority);
    }
    return client.connect();
  }
}

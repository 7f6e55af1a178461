package org.nearwatch.cli.user;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster to talk to. */
final class ConnectionOptions {
  @Option(
      names = "--url",
      split = ",",
      defaultValue = "${env:NEARWATCH_URL:-http://127.0.0.1:7700}",
      description = "Gateways, or set NEARWATCH_URL (${DEFAULT-VALUE}).")
  String[] urls;

  @Mixin Credentials credentials;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to retry a call (15, and 10 more for each gateway past the second).")
  @Nullable Integer patienceSeconds;

  /** A silent gateway takes 10 s, and by default a call gets past all others to the last. */
  Duration patience() {
    return Duration.ofSeconds(
        patienceSeconds != null ? patienceSeconds : 15 + 10L * Math.max(0, urls.length - 2));
  }

  Nearwatch open() throws IOException {
    return open(patience());
  }

  /** With a client that retries no call for longer than this. */
  Nearwatch open(Duration longest) throws IOException {
    Nearwatch.Builder client =
        Nearwatch.at(urls).patience(Collections.min(List.of(patience(), longest)));
    if (credentials.token != null) {
      client.token(credentials.token);
    }
    if (credentials.authority != null) {
      client.trust(credentials.authority);
    } else if (Stream.of(urls).allMatch(url -> url.startsWith("http:"))) {
      client.tls(trustingNobody());
    }
    return client.connect();
  }

  /** Reading the system's authorities would be an eighth of a short command. */
  private static SSLContext trustingNobody() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform has TLS", e);
    }
  }
}

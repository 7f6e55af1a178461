package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_SECURITY_POLICY;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;

/** Serves the live page: the files under {@code web/} on the class path. */
final class PageFiles {
  /** No segment may begin with a dot, so no path leads out of the folder. */
  private static final Pattern PATH = Pattern.compile("(?:/[\\w-][\\w.-]*){1,8}\\.(\\w+)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "mjs", "text/javascript; charset=utf-8",
          "txt", "text/plain; charset=utf-8",
          "json", "application/json",
          "geojson", "application/geo+json",
          "svg", "image/svg+xml",
          "png", "image/png");

  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:;"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  /** Holds only files that exist, so the jar bounds it. */
  private final Map<String, byte[]> loaded = new ConcurrentHashMap<>();

  /** Apart from the API's, since anyone may ask for the page and then not read it. */
  private final Budget unsent = new Budget(16 << 20);

  /** What answers with the file at a path, or null if there is none. */
  @Nullable Consumer<Exchange> find(String requested) {
    String path = requested.equals("/") ? "/index.html" : requested;
    Matcher name = PATH.matcher(path);
    String type = name.matches() ? TYPES.get(name.group(1)) : null;
    URL file = type == null ? null : PageFiles.class.getResource("/web" + path);
    return type == null || file == null ? null : exchange -> serve(exchange, path, type, file);
  }

  private void serve(Exchange exchange, String path, String type, URL file) {
    exchange.headers.set(CONTENT_SECURITY_POLICY, POLICY).set(CACHE_CONTROL, "no-cache");
    exchange.headers.set("referrer-policy", "no-referrer");
    exchange.onWorker(
        () -> {
          if (unsent.isOverdrawn()) {
            throw Problem.busy("too many of the page's files are on their way already");
          }
          exchange.answer(200, type, loaded.computeIfAbsent(path, _ -> read(file)), unsent);
        });
  }

  private static byte[] read(URL file) {
    try (InputStream in = file.openStream()) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

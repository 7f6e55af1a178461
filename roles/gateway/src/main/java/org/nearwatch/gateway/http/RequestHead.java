package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;

/**
 * What a request is for, once it has passed the rules of RFC 9110 and 9112 that Netty's decoder
 * leaves to the server.
 *
 * @param host null if an HTTP/1.0 client named none
 * @param target a path and any query, still encoded, or {@link #WHOLE_SERVER}
 */
record RequestHead(@Nullable String host, String target) {
  static final String WHOLE_SERVER = "*";
  static final int URL_BYTES = 4 << 10;

  private static final Set<String> METHODS =
      Set.of("GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE");

  /** A write that ignored one of these would do what its sender meant to prevent. */
  private static final List<String> RESTRICTIONS =
      List.of("If-Match", "If-None-Match", "Content-Range");

  private static final Pattern AUTHORITY =
      Pattern.compile("(?:\\[[\\w:.%-]+]|[\\w.~!$&'()*+,;=%-]*)(?::\\d*)?");
  private static final Pattern ABSOLUTE = Pattern.compile("(?is)https?://([^/?]+)/?(.*)");

  /** Throws a {@link Problem} if the request breaks a rule. */
  static RequestHead of(HttpRequest request) {
    HttpVersion version = request.protocolVersion();
    if (version.majorVersion() != 1) {
      throw new Problem(505, "the version must be HTTP/1.1 or HTTP/1.0, got " + version);
    }
    String method = request.method().name();
    if (!METHODS.contains(method)) {
      throw new Problem(501, "no call has the method " + Problem.quote(method));
    }
    requireOnly(request, TRANSFER_ENCODING, "chunked", 501);
    if (!isHttp10(request)) {
      requireOnly(request, EXPECT, "100-continue", 417);
    }
    if (!method.equals("GET") && !method.equals("HEAD")) {
      refuseRestrictions(request);
    }
    return locate(request, host(request));
  }

  static Problem longUrl() {
    return new Problem(414, "the URL must be at most 4 KiB");
  }

  static boolean isHttp10(HttpRequest request) {
    return request.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  /** The members of a header that is a list, in lower case, from all its lines. */
  static List<String> members(HttpRequest request, CharSequence name) {
    if (!request.headers().contains(name)) {
      return List.of();
    }
    return request.headers().getAll(name).stream()
        .flatMap(line -> List.of(line.split(",", -1)).stream())
        .map(member -> member.strip().toLowerCase(Locale.ROOT))
        .filter(member -> !member.isEmpty())
        .toList();
  }

  private static void requireOnly(
      HttpRequest request, CharSequence name, String known, int status) {
    for (String member : members(request, name)) {
      if (!member.equals(known)) {
        throw new Problem(status, name + " must be " + known + ", got " + Problem.quote(member));
      }
    }
  }

  private static void refuseRestrictions(HttpRequest request) {
    for (String name : RESTRICTIONS) {
      String value = request.headers().get(name);
      if (value != null) {
        throw Problem.invalid(
            name, "left out, since no write is conditional or partial", Problem.quote(value));
      }
    }
  }

  private static @Nullable String host(HttpRequest request) {
    List<String> hosts = request.headers().getAll(HOST);
    if (hosts.isEmpty() && isHttp10(request)) {
      return null;
    }
    if (hosts.size() != 1) {
      throw Problem.invalid("Host", "given once", hosts.size() + " values");
    }
    return authority("Host", hosts.getFirst());
  }

  /** No refusal quotes the URL, which may hold a token. */
  private static RequestHead locate(HttpRequest request, @Nullable String host) {
    String url = request.uri();
    if (url.length() > URL_BYTES) {
      throw longUrl();
    } else if (url.indexOf('#') >= 0) {
      throw Problem.invalid("a # in the URL must be written as %23");
    }
    if (url.startsWith("/")
        || (url.equals(WHOLE_SERVER) && request.method().equals(HttpMethod.OPTIONS))) {
      return new RequestHead(host, url);
    }
    Matcher absolute = ABSOLUTE.matcher(url);
    if (!absolute.matches()) {
      throw Problem.invalid("the URL must begin with /, http:// or https://");
    }
    return new RequestHead(authority("the URL's host", absolute.group(1)), "/" + absolute.group(2));
  }

  private static String authority(String what, String text) {
    if (!AUTHORITY.matcher(text).matches()) {
      throw Problem.invalid(what + " must be a name or an address, and at most a port");
    }
    return text;
  }
}

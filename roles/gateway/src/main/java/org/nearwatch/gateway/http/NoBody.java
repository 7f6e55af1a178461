package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpUtil;
import java.util.regex.Pattern;
import org.nearwatch.gateway.Problem;

/** Holds back a call that takes no body until its request has ended without one. */
final class NoBody {
  /** What libraries send when they must send something. */
  private static final Pattern EMPTY = Pattern.compile("\\s*(\\{\\s*}|null)?\\s*");

  private static final int MOST_BYTES = 64;

  private NoBody() {}

  static void require(Exchange exchange, Endpoint endpoint, Runnable call) {
    if (HttpUtil.getContentLength(exchange.request, 0L) == 0
        && !HttpUtil.isTransferEncodingChunked(exchange.request)) {
      call.run();
      return;
    }
    String advice =
        endpoint.parameters.isEmpty()
            ? ""
            : "; give its " + endpoint.parameters.getFirst() + " in the query";
    Problem refusal = Problem.invalid("this call takes no body, but got one" + advice);
    exchange.readBody(
        MOST_BYTES,
        _ -> refusal,
        Body.whole(
            body -> {
              if (!EMPTY.matcher(new String(body.array(), 0, body.size(), UTF_8)).matches()) {
                throw refusal;
              }
              call.run();
            }));
  }
}

package org.nearwatch.gateway.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of the {@code Date} header, formatted once a second. Safe on any thread. */
record HttpDate(long second, AsciiString text) {
  private static volatile HttpDate latest = of(0);

  static AsciiString now() {
    long second = System.currentTimeMillis() / 1000;
    HttpDate date = latest;
    if (date.second != second) {
      date = of(second);
      latest = date;
    }
    return date.text;
  }

  private static HttpDate of(long second) {
    String text = DateFormatter.format(Date.from(Instant.ofEpochSecond(second)));
    return new HttpDate(second, AsciiString.of(text));
  }
}

package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.OptionalLong;
import java.util.UUID;

/** The calls by which a writer claims a source. */
final class Claiming {
  static final String SOURCE = "[A-Za-z0-9][A-Za-z0-9._:-]{0,127}";

  private Claiming() {}

  static String fence(String source, long position) {
    return source + "@" + position;
  }

  /**
   * The new epoch, or none if the cluster cannot fence. It names the claim that it replaces, so a
   * try that a proxy holds cannot take the source from a later writer.
   */
  static OptionalLong claim(Gateways gateways, String source) throws InterruptedException {
    if (!source.matches(SOURCE)) {
      throw new IllegalArgumentException(
          "a source is 1 to 128 of A-Z a-z 0-9 . _ : -, and begins with a letter or digit, got "
              + source);
    }
    OptionalLong now =
        gateways.retried(gateway -> ask(gateways, gateway, "GET", source, "", "position"));
    if (now.isEmpty()) {
      return now;
    }
    String body =
        Json.MAPPER
            .createObjectNode()
            .put("since", now.getAsLong())
            .put("key", UUID.randomUUID().toString())
            .toString();
    return gateways.retried(gateway -> tryClaim(gateways, gateway, source, body));
  }

  static OptionalLong tryClaim(Gateways gateways, int gateway, String source, String body)
      throws InterruptedException {
    return ask(gateways, gateway, "POST", source + "/claim", body, "epoch");
  }

  private static OptionalLong ask(
      Gateways gateways, int gateway, String method, String path, String body, String wanted)
      throws InterruptedException {
    try {
      String text = Gateways.bodyOf(gateways.ask(gateway, method, "/v1/sources/" + path, body));
      JsonNode number = Json.orMissing(text).path(wanted);
      if (!number.isIntegralNumber()) {
        throw NearwatchException.foreignAnswer();
      }
      return OptionalLong.of(number.asLong());
    } catch (NearwatchException refusal) {
      if (refusal.saysThatNothingIsFenced()) {
        return OptionalLong.empty();
      }
      throw refusal.isFromGateway() ? refusal : refusal.adding("the call was to /v1/sources/");
    }
  }
}

package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EndpointTest {
  @Test
  void onlyAReadTakesAnIdWhoseSlashAProxyHasDecoded() {
    assertThat(Endpoint.LIVE_POST.match("/v1/posts/2027/014")).isEqualTo("2027/014");
    assertThat(Endpoint.WITHDRAW.match("/v1/posts/2027/014")).isNull();
  }
}

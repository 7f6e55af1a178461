package org.nearwatch.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ConnectionOptionsTest {
  @Test
  void theDefaultPatienceOutlastsTenSecondsAtEachGatewayButTheLast() {
    assertThat(patience("--url=http://a")).hasSeconds(15);
    assertThat(patience("--url=http://a,http://b,http://c")).hasSeconds(25);
    assertThat(patience("--url=http://a,http://b,http://c", "--patience=2")).hasSeconds(2);
  }

  private static Duration patience(String... options) {
    return CommandLine.populateCommand(new ConnectionOptions(), options).patience();
  }
}

package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

class RaftRetentionTest {
  @Test
  void theNewestCheckpointsEntriesAreKeptEvenWithNoRetention() {
    var retention = new RaftRetention(Settings.DEFAULTS.with(Setting.RETENTION_BYTES, 0));
    assertThat(retention.durable(new LogPoint(1, 10), 1000)).isNull();
    assertThat(retention.durable(new LogPoint(1, 20), 2000)).isEqualTo(new LogPoint(1, 10));
  }
}

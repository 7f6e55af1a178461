package org.nearwatch.placement.meter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Picks;

class PostSampleTest {
  @ParameterizedTest
  @CsvSource({"100, 5, 512", "100, 300, 16", "6400, 300, 50", "70000, 300, 512"})
  void aSampleOfLongPostsFollowsTheSizeOfItsGroup(int subscriptions, int words, int kept) {
    String text = IntStream.range(0, words).mapToObj(i -> "w" + i).collect(joining(" "));
    var batch = new RecordBatch();
    for (int i = 1; i <= 600; i++) {
      batch.add(i, Records.post(i, 0, text.getBytes(UTF_8), new byte[0]));
    }
    var sample = new PostSample();

    sample.offer(batch, Picks.of(batch, IntStream.range(0, 600).toArray(), 600), subscriptions);

    assertThat(sample.posts()).hasSize(kept);
    assertThat(sample.posts().getLast().latE7()).isEqualTo(600);
  }
}

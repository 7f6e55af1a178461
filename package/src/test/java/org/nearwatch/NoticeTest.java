package org.nearwatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class NoticeTest {
  @Test
  void everyLicenceTextThatTheNoticeNamesIsShipped() throws IOException {
    List<String> texts =
        Pattern.compile("(META-INF|web)/\\S*LICENSE\\S*")
            .matcher(Files.readString(Path.of("../NOTICE")))
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(texts)
        .isNotEmpty()
        .allSatisfy(text -> assertThat(ClassLoader.getSystemResource(text)).as(text).isNotNull());
  }
}

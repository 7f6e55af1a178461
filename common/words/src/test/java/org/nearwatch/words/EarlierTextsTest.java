package org.nearwatch.words;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.BreakIterator;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.words.released.ReleasedWords;

/** ICU's state is static, so each test loads a copy of its own. */
class EarlierTextsTest {
  private static final String HEADING = "ー自転車ー 美品です";
  private static final String HEADING_WORDS = "ー 自転車 ー 美 品 です";

  @Test
  void theFirstTextOfAProcessIsSplitLikeAnyOther() throws Exception {
    try (var icu = new FreshIcu()) {
      assertThat(icu.split(Words.class, HEADING)).isEqualTo(HEADING_WORDS);
    }
  }

  @Test
  void noCharacterChangesHowLaterTextsAreSplit() throws Exception {
    try (var icu = new FreshIcu()) {
      List<String> probes =
          List.of(HEADING, "จักรยานมือสอง", "ລົດຖີບມືສອງ", "កង់មួយទឹក", "စက်ဘီးအသစ်");
      var before = icu.split(Words.class, "自転車 " + probes);
      var everything = new StringBuilder();
      for (int c = 0x80; c < 0x20000; c++) {
        everything.append("いろ").appendCodePoint(c).append(' ');
      }
      icu.split(Words.class, everything.toString());
      assertThat(icu.split(Words.class, "自転車 " + probes)).isEqualTo(before);
    }
  }

  @Test
  void repeatMarksAreSplitAsTheReleaseSplitThem() throws Exception {
    List<String> sides =
        List.of("", "いろ", "あります", "自転車", "バイク", "bike", "7", "자전거", "มือสอง", "〲", "〳〵", "々", " ");
    try (var now = new FreshIcu();
        var then = new FreshIcu()) {
      for (String left : sides) {
        for (String right : sides) {
          String text = left + "〱" + right;
          assertThat(now.split(Words.class, text)).isEqualTo(then.split(ReleasedWords.class, text));
        }
      }
    }
  }

  @Test
  void theWordsOfAReleaseWhoseIcuHadGivenUpCanBeHadAgain() throws Exception {
    String[] pieces =
        "ー|ー|ｰ|〱|自転車|美品|です|いろ|バイク|テーブル|ﾊﾞ|々|ヽ|ゝ|・|bike|7| |、|자전거|มือ".split("\\|", -1);
    var random = new Random(1);
    try (var then = new FreshIcu()) {
      then.split(ReleasedWords.class, "いろ〱");
      for (int i = 0; i < 20_000; i++) {
        String text = random.ints(6, 0, pieces.length).mapToObj(n -> pieces[n]).collect(joining());
        var now = new Words();
        now.addField(text);
        Words known = now.mightHaveDiffered() ? Words.asEarlierReleasesMight() : new Words();
        known.addField(text);
        assertThat(known.toString()).as(text).isEqualTo(then.split(ReleasedWords.class, text));
      }
    }
  }

  private static final class FreshIcu implements AutoCloseable {
    private final URLClassLoader loader =
        new URLClassLoader(
            Stream.of(Words.class, ReleasedWords.class, BreakIterator.class)
                .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
                .toArray(URL[]::new),
            ClassLoader.getPlatformClassLoader());

    Object split(Class<?> splitter, String text) throws ReflectiveOperationException {
      return loader.loadClass(splitter.getName()).getMethod("of", String.class).invoke(null, text);
    }

    @Override
    public void close() throws IOException {
      loader.close();
    }
  }
}

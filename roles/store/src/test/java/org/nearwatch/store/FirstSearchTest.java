package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** What the files keep of a search that was changed twice, once all that is due has been erased. */
class FirstSearchTest {
  @Test
  void theSecondSearchIsErased() throws IOException {
    assertThat(filesAfterTwoChanges()).contains("piano").doesNotContain("sofa");
  }

  @Test
  @KnownBug(
      value = "the first subscribe stands for its subscription until that ends",
      failsWith = "[the first search]")
  void soIsTheFirst() throws IOException {
    assertThat(filesAfterTwoChanges()).as("the first search").doesNotContain("bike");
  }

  private static String filesAfterTwoChanges() throws IOException {
    SimDisk disk = new SimDisk();
    try (ShardDraft draft = new ShardDraft(0, disk, new StoreSizes(1 << 20, 1 << 20, 0), 0)) {
      Contents contents = draft.contents();
      SubscriptionKey key = Records.key(search("bike"), 0, 1);
      draft.add(1, search("bike"));
      contents.revise(2, Revision.of(key, search("sofa")));
      contents.revise(3, Revision.of(key, search("piano")));
      draft.save(3, 0);
      contents.age();
      contents.age();
      Rewrite due = contents.dueMerge(1 << 20, _ -> true);
      due.write(disk, "rewritten", 1, 0);
      contents.replace(due);

      StringBuilder files = new StringBuilder();
      for (SegmentFile file : contents.files()) {
        files.append(new String(disk.readAll(file.name()), ISO_8859_1));
      }
      return files.toString();
    }
  }

  private static byte[] search(String word) {
    return Records.subscribe(
        0, 0, 1, word.getBytes(ISO_8859_1), SubscribeFacts.plain(4, false, 1), new byte[1]);
  }
}

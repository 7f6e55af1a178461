package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;

/** The nearest lamp is in a result, and then goes bad on every store node. */
class UnreadablePostsTest {
  private static final String SPOILT = "spoilt";
  private static final byte[] ID = "0".getBytes(UTF_8);

  private final Bazaar bazaar =
      new Bazaar(
          settings ->
              settings.with(Setting.RETENTION_BYTES, 0).with(Setting.RETRY_WINDOW_POSITIONS, 1000));
  private final Subscription search = bazaar.subscribe(/* existing= */ false);
  private final long next = bazaar.write(Bazaar.lamp(1));

  @Test
  void itCanBeWithdrawn() throws IOException {
    spoil(lamp());

    bazaar.write(Bazaar.withdrawal(0));

    assertThat(bazaar.result(search)).containsExactly(next);
  }

  @Test
  void itCanBeEdited() throws IOException {
    spoil(lamp());
    byte[] other = Bazaar.lampOf(0, 8).record();

    long answer = bazaar.write(Write.draft(ID, other, null, other));

    assertThat(bazaar.result(search)).containsExactly(answer - 1);
  }

  @Test
  void itExpires() throws IOException {
    long expiry = bazaar.world.wallMillis() + 90_000;
    spoil(PostFacts.expiring(lamp(), expiry));

    bazaar.world.runFor(expiry + PostFacts.OVERDUE_MILLIS - bazaar.world.wallMillis());

    assertThat(bazaar.result(search)).containsExactly(next);
  }

  private static byte[] lamp() {
    return Records.post(
        0, 0, "lamp".getBytes(UTF_8), Traffic.bodyWithId("0", SPOILT.getBytes(UTF_8)));
  }

  private void spoil(byte[] post) throws IOException {
    // So that it has a block to itself, but for other lamps that are far away.
    bazaar.awaitTrimmed(next);
    long position = bazaar.write(new Write(post, ID));
    bazaar.awaitTrimmed(position);
    List<NodeSpec> stores = bazaar.cluster.all(Role.STORE);
    stores.forEach(store -> bazaar.cluster.machine(store).kill());
    for (NodeSpec store : stores) {
      SimDisk disk = bazaar.cluster.machine(store).disk();
      for (String file : disk.list()) {
        int at = new String(disk.readAll(file), ISO_8859_1).indexOf(SPOILT);
        for (int bit = 0; at >= 0 && bit < 4; bit++) {
          disk.flipBit(file, at, bit);
        }
      }
    }
    bazaar.cluster.hasSpoiltStoreFiles = true;
    stores.forEach(bazaar.cluster::start);
    bazaar.await("the scar", () -> bazaar.problems().toString().contains("no node can read"));
    bazaar.world.runFor(10_000);
    assertThat(bazaar.result(search)).containsExactly(position);
  }
}

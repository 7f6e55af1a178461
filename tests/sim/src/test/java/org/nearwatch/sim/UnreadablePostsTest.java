package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.alerts.client.AlertSink;
import org.nearwatch.alerts.client.AlertStream;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.testkit.SimDisk;

/** The nearest lamp is in a result, and then goes bad on every store node. */
class UnreadablePostsTest {
  private static final String SPOILT = "spoilt";
  private static final int BLOCK_BYTES = 256;
  private static final byte[] ID = "0".getBytes(UTF_8);

  private Bazaar bazaar;
  private Subscription search;
  private long next;

  UnreadablePostsTest() {
    begin(0);
  }

  private void begin(int awakeSeconds) {
    bazaar =
        new Bazaar(
            settings ->
                settings
                    .with(Setting.AWAKE_SECONDS, awakeSeconds)
                    .with(Setting.RETENTION_BYTES, 0)
                    .with(Setting.RETRY_WINDOW_POSITIONS, 1000)
                    .with(Setting.ALERT_RETENTION_SECONDS, AlertRun.RETENTION_SECONDS));
    search = bazaar.subscribe(/* existing= */ false);
    next = bazaar.write(Bazaar.lamp(1));
  }

  @Test
  void aSleeperCanBeReadOnceItIsWithdrawn() throws IOException {
    String margin = " ".repeat(BLOCK_BYTES);
    byte[] body = Traffic.bodyWithId("0", (margin + SPOILT + margin).getBytes(UTF_8));
    assertSleeperIsReadAfterWithdrawal(Records.post(0, 0, "lamp".getBytes(UTF_8), body));
  }

  @Test
  void alsoIfFartherLampsShareItsBlock() throws IOException {
    assertSleeperIsReadAfterWithdrawal(lamp());
  }

  private void assertSleeperIsReadAfterWithdrawal(byte[] post) throws IOException {
    begin(600);
    spoilUnread(post);
    var _ = bazaar.read(search, GatewayNode.NEWEST);

    bazaar.write(Bazaar.withdrawal(0));

    ReadOutcome first = bazaar.read(search, GatewayNode.NEWEST);
    bazaar.world.runFor(10_000);
    assertThat(bazaar.result(search)).containsExactly(next);
    assertThat(first)
        .as("the first read after the withdrawal")
        .isInstanceOf(ReadOutcome.Found.class);
  }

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

  @Test
  void soDoesASearchThatNoStoreNodeCanRead() throws IOException {
    long expiry = bazaar.world.wallMillis() + 90_000;
    byte[] record =
        Records.subscribe(
            7,
            7,
            1,
            "lamp".getBytes(UTF_8),
            SubscribeFacts.plain(1, true, 1),
            SPOILT.getBytes(UTF_8));
    bazaar.awaitTrimmed(next);
    Subscription spoilt =
        bazaar.feed.subscription(
            bazaar.write(new Write(SubscribeFacts.expiring(record, expiry), null)));
    spoilInTheStore(SPOILT.getBytes(UTF_8));
    assertThat(bazaar.result(spoilt)).containsExactly(next);
    assertThat(bazaar.feed.plan().groups()).hasSizeGreaterThan(1);

    bazaar.world.runFor(expiry + PostFacts.OVERDUE_MILLIS - bazaar.world.wallMillis());

    assertThat(bazaar.read(spoilt, GatewayNode.NEWEST)).isInstanceOf(ReadOutcome.Gone.class);
    assertThat(bazaar.result(search)).containsExactly(next);
  }

  @Test
  void anEqualPutAlertsNobody() throws IOException {
    subscribeToAlerts();
    spoil(lamp());
    long before = bazaar.feed.end();

    long answer = put(lamp());

    assertThat(causesAfter(before)).isEmpty();
    assertThat(bazaar.result(search)).containsExactly(answer - 1);
  }

  @Test
  void anotherPutAlertsWithNoWordOnWhatMatchedBefore() throws IOException {
    subscribeToAlerts();
    spoil(lamp());
    long before = bazaar.feed.end();

    put(Records.post(0, 0, "red lamp".getBytes(UTF_8), Traffic.bodyWithId("0", new byte[1])));

    assertThat(causesAfter(before)).containsExactly(Alert.Reason.UNKNOWN);
  }

  @Test
  void anEqualPutAlertsNobodyIfOnlyTheRenewalIsLost() throws IOException {
    subscribeToAlerts();
    long expiry = bazaar.world.wallMillis() + 600_000;
    // Just south of the equator, it lies at the other end of a segment from its renewal.
    byte[] lamp = lampAt(-1);
    long position = put(PostFacts.expiring(lamp, expiry)) - 1;
    bazaar.awaitTrimmed(position);
    put(PostFacts.expiring(lamp, expiry + 1000));
    spoilInTheStore(Arrays.copyOfRange(Renewal.of(position, ID, expiry + 1000), 0, 17));
    long before = bazaar.feed.end();

    put(PostFacts.expiring(lamp, expiry + 2000));

    assertThat(causesAfter(before)).isEmpty();
    assertThat(bazaar.result(search)).containsExactly(position);
  }

  @Test
  void soDoesOneThatComesAfterItsFirstExpiry() throws IOException {
    subscribeToAlerts();
    long expiry = bazaar.world.wallMillis() + 60_000;
    byte[] lamp = lampAt(-1);
    long position = put(PostFacts.expiring(lamp, expiry)) - 1;
    bazaar.awaitTrimmed(position);
    put(PostFacts.expiring(lamp, expiry + 600_000));
    spoilInTheStore(Arrays.copyOfRange(Renewal.of(position, ID, expiry + 600_000), 0, 17));
    bazaar.world.runFor(Math.max(0, expiry - bazaar.world.wallMillis()) + 5000);
    long before = bazaar.feed.end();

    put(PostFacts.expiring(lamp, expiry + 700_000));

    assertThat(causesAfter(before)).isEmpty();
  }

  private long put(byte[] post) {
    return bazaar.write(Write.keylessDraft(ID, post, post));
  }

  /** Its pin is beyond the far lamps, or a merge could put it into the block that goes bad. */
  private void subscribeToAlerts() {
    Tags tags = Tags.NONE.with(Tags.Tag.ALERT, new byte[0]);
    byte[] none = {};
    var facts = new SubscribeFacts(1, false, 3, 1, new int[0], none, none, tags);
    byte[] lamp = "lamp".getBytes(UTF_8);
    bazaar.write(new Write(Records.subscribe(0, 900_000_000, 1, lamp, facts, new byte[4]), null));
  }

  private List<Alert.Reason> causesAfter(long position) {
    Causes sink = new Causes();
    bazaar.cluster.alerts(bazaar.gateway, position, Part.WHOLE, sink);
    long end = bazaar.feed.end();
    bazaar.await("the alerts", () -> sink.progress >= end);
    return sink.causes;
  }

  private final class Causes implements AlertSink {
    final List<Alert.Reason> causes = new ArrayList<>();
    long progress;

    @Override
    public void started(AlertStream stream) {}

    @Override
    public void alerts(List<AlertFrame.Event> events, Runnable taken) {
      events.forEach(event -> event.alerts().forEach(alert -> causes.add(alert.reason())));
      bazaar.cluster.gateway(bazaar.gateway).loop().execute(taken);
    }

    @Override
    public void progress(long position, Runnable taken) {
      progress = position;
      bazaar.cluster.gateway(bazaar.gateway).loop().execute(taken);
    }

    @Override
    public void refused(String reason) {
      throw new AssertionError(reason);
    }

    @Override
    public void busy(String reason) {
      refused(reason);
    }

    @Override
    public void gone(long oldest) {
      refused("gone");
    }
  }

  private static byte[] lamp() {
    return lampAt(0);
  }

  private static byte[] lampAt(int latE7) {
    return Records.post(
        latE7, 0, "lamp".getBytes(UTF_8), Traffic.bodyWithId("0", SPOILT.getBytes(UTF_8)));
  }

  private void spoil(byte[] post) throws IOException {
    long position = spoilUnread(post);
    assertThat(bazaar.result(search)).containsExactly(position);
  }

  private long spoilUnread(byte[] post) throws IOException {
    // So that it has a block to itself, but for other lamps that are far away.
    bazaar.awaitTrimmed(next);
    long position = bazaar.write(new Write(post, ID));
    spoilInTheStore(SPOILT.getBytes(UTF_8));
    return position;
  }

  /** In a segment, a checksum follows each block, and may stand amid the bytes. */
  private static int find(byte[] bytes, byte[] file) {
    StringBuilder content = new StringBuilder();
    for (int at = 0; at < file.length; at += BLOCK_BYTES + Integer.BYTES) {
      content.append(new String(file, at, Math.min(BLOCK_BYTES, file.length - at), ISO_8859_1));
    }
    int at = content.indexOf(new String(bytes, ISO_8859_1));
    return at + at / BLOCK_BYTES * Integer.BYTES;
  }

  private void spoilInTheStore(byte[] bytes) throws IOException {
    bazaar.awaitTrimmed(bazaar.feed.end());
    List<NodeSpec> stores = bazaar.cluster.all(Role.STORE);
    stores.forEach(store -> bazaar.cluster.machine(store).kill());
    for (NodeSpec store : stores) {
      SimDisk disk = bazaar.cluster.machine(store).disk();
      for (String file : disk.list()) {
        int at = find(bytes, disk.readAll(file));
        for (int bit = 0; at >= 0 && bit < 4; bit++) {
          disk.flipBit(file, at, bit);
        }
      }
    }
    bazaar.cluster.hasSpoiltStoreFiles = true;
    stores.forEach(bazaar.cluster::start);
    bazaar.await("the scar", () -> bazaar.problems().toString().contains("no node can read"));
    bazaar.world.runFor(10_000);
  }
}

package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.nearwatch.changes.protocol.Cause;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;

/** A put that changes only a post's expiry is no news, and loses none. */
class NewExpiryTest {
  private static final long DAY = 86_400_000;

  private final Bazaar bazaar = new Bazaar(settings -> settings);
  private final Notifier notifier = follow();

  @Test
  void aSearchThatIsYoungerThanTheListingHearsOfNoExpiryButOfAMove() {
    put(1, PostFacts.NEVER);
    Subscription search = bazaar.subscribe(/* existing= */ false);

    for (long days : List.of(2L, 3L, 1L, PostFacts.NEVER)) {
      long before = bazaar.feed.end();
      put(1, days);
      assertThat(bazaar.result(search)).singleElement().matches(post -> post > before);
      assertThat(notifier.lastCause()).isEqualTo(Cause.MOVED_UP);
    }
    put(2, 5);
    assertThat(notifier.lastCause()).isEqualTo(Cause.EDITED);
  }

  @Test
  void aReaderThatWasToldOfTheListingIsNotToldAgain() {
    bazaar.subscribe(/* existing= */ false);
    put(1, 1);
    assertThat(notifier.lastCause()).isEqualTo(Cause.NEW);

    put(1, 2);

    assertThat(notifier.lastCause()).isEqualTo(Cause.MOVED_UP);
  }

  @Test
  void aReaderThatMissedTheListingGetsItAsNew() {
    bazaar.subscribe(/* existing= */ false);
    put(1, 1);
    put(1, 2);
    put(1, 3);

    notifier.startOver();
    bazaar.world.runFor(3000);

    assertThat(notifier.lastCause()).isEqualTo(Cause.NEW);
  }

  private void put(int lonE7, long days) {
    long millis = bazaar.world.wallMillis() + days * DAY;
    PostFacts facts =
        days == PostFacts.NEVER
            ? PostFacts.NONE
            : new PostFacts(false, millis, Instant.ofEpochMilli(millis).toString(), List.of());
    byte[] body = Traffic.bodyWithId("lamp", new byte[4]);
    byte[] id = "lamp".getBytes(UTF_8);
    bazaar.write(Write.draft(id, Records.post(0, lonE7, id, facts, body), null, id));
    bazaar.world.runFor(3000);
  }

  private Notifier follow() {
    var dice = new Dice(new SplittableRandom(1));
    var notifier =
        new Notifier(bazaar.cluster, bazaar.feed, new Trace(bazaar.world), dice, Part.WHOLE);
    notifier.setFickle(false);
    bazaar.world.runFor(3000);
    return notifier;
  }
}

package org.nearwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.gateway.json.Resplitter;
import org.nearwatch.matcher.disk.PositionList;
import org.nearwatch.matcher.disk.SavedGroup;
import org.nearwatch.storage.Stored;

/** Finds the spellings that this release would give saved subscriptions, and that those lack. */
final class LackingSpellings {
  private final Resplitter resplitter = new Resplitter();
  private final SavedGroup.Feed feed;
  private long subscriptions;
  private long incomplete;

  LackingSpellings(SavedGroup.Feed feed) {
    this.feed = feed;
  }

  /** A respell for each of the group's subscriptions that lacks any. */
  List<byte[]> respellsOf(SavedGroup group) throws IOException {
    Engine engine = group.atEndOf(feed);
    subscriptions += engine.size();
    List<byte[]> respells = new ArrayList<>();
    long[] live = Arrays.stream(engine.referencedPositions()).filter(engine::contains).toArray();
    SavedGroup.Bodies saved = group.bodies(PositionList.of(live));
    for (Stored each = saved.next(); each != null; each = saved.next()) {
      compare(engine, each, respells);
    }
    Tick.Visitor later =
        (position, data, at, length) -> {
          if (Records.kind(data, at) == Records.SUBSCRIBE && engine.contains(position)) {
            compare(
                engine, new Stored(position, Arrays.copyOfRange(data, at, at + length)), respells);
          }
        };
    feed.read(group.position(), tick -> tick.forEach(later));
    return respells;
  }

  private void compare(Engine engine, Stored subscribe, List<byte[]> respells) {
    SubscriptionView view = engine.view(subscribe.position());
    if (view == null || subscribe.record().length == 0) {
      incomplete++;
      return;
    }
    Set<Integer> terms = IntStream.range(0, view.termCount()).mapToObj(view::term).collect(toSet());
    List<String> lacking =
        spellingsOf(subscribe).stream().filter(each -> !terms.contains(termOf(each))).toList();
    int room = Records.MAX_SPELLINGS - terms.size();
    incomplete += lacking.size() > room ? 1 : 0;
    if (!lacking.isEmpty() && room > 0) {
      respells.add(Records.respell(view.key(), String.join("\n", lacking).getBytes(UTF_8)));
    }
  }

  private List<String> spellingsOf(Stored subscribe) {
    try {
      return new String(resplitter.spellingsOf(subscribe.record()), UTF_8)
          .lines()
          .distinct()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int termOf(String spelling) {
    byte[] bytes = spelling.getBytes(UTF_8);
    return Terms.of(bytes, 0, bytes.length);
  }

  /** How many it has seen. */
  long subscriptions() {
    return subscriptions;
  }

  /** Those of them whose keywords no node can read, or that have no room for all spellings. */
  long incomplete() {
    return incomplete;
  }
}

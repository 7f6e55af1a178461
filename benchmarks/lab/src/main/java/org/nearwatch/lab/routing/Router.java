package org.nearwatch.lab.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Picks;
import org.nearwatch.lab.CpuClock;
import org.nearwatch.lab.routing.RoutingScript.Narrowing;
import org.nearwatch.lab.routing.RoutingScript.Scene;
import org.nearwatch.lab.routing.Tally.Figure;
import org.nearwatch.router.RoutedTick;
import org.nearwatch.router.SummaryTable;
import org.nearwatch.router.TickMessageWriter;
import org.nearwatch.routing.Boxes;
import org.nearwatch.routing.TickMessage;

/** One router's table and writer, and the matchers' reading of what it writes. */
final class Router {
  /** Written between ticks, so that a core's own caches are as cold as after a real wait. */
  private static final long[] OTHER_WORK = new long[256 << 10];

  private static final int LONGS_IN_A_LINE = 8;

  /** Hears each group's picks from a tick. */
  interface Reader {
    void onPicks(int group, RecordBatch batch, Picks picks);
  }

  final SummaryTable table = new SummaryTable();
  final Sharing.Part part;

  private final Model model;
  private final int[][] matchers;
  private final IntArrayList wanted = new IntArrayList();
  private final TickMessageWriter writer = new TickMessageWriter();
  private final Boxes boxes = new Boxes();
  private final RecordBatch batch = new RecordBatch(new Phrases());
  private final Picks picks = new Picks();

  Router(Model model, int[][] matchers, Sharing.Part part) {
    this.model = model;
    this.matchers = matchers;
    this.part = part;
    for (int[] groups : matchers) {
      wanted.addElements(wanted.size(), groups);
    }
  }

  /** Gives it a group's summary, and returns the nanoseconds that it took. */
  long install(int group) {
    boxes.clear();
    List<byte[]> phrases = new ArrayList<>();
    for (var entry : model.summary(group).int2LongEntrySet()) {
      if (part.owns().test(entry.getIntKey())) {
        boxes.accept(entry.getIntKey(), entry.getLongValue());
        byte[] phrase = model.phrases.get(entry.getIntKey());
        if (phrase != null) {
          phrases.add(phrase);
        }
      }
    }
    long start = CpuClock.nanos();
    SummaryTable.Draft draft = table.draft();
    draft.add(boxes);
    phrases.forEach(draft::addPhrase);
    table.install(group, 0, draft);
    return CpuClock.nanos() - start;
  }

  /** Does what every router does for every tick. */
  void keepUp(Scene scene, Tally tally) {
    Tick outline = part.outline(scene.tick());
    List<Narrowing> narrowings =
        scene.narrowings().stream().map(this::own).filter(n -> !n.terms().isEmpty()).toList();
    for (int i = 0; i < OTHER_WORK.length; i += LONGS_IN_A_LINE) {
      OTHER_WORK[i]++;
    }
    tally.start();
    for (Narrowing narrowing : narrowings) {
      boxes.clear();
      for (int i = 0; i < narrowing.terms().size(); i++) {
        boxes.accept(narrowing.terms().getInt(i), narrowing.boxes().getLong(i));
      }
      table.narrow(narrowing.group(), outline.startPosition(), boxes);
      tally.add(Figure.NARROWINGS, boxes.size());
    }
    // A table may put changes off until it is read, and they are to count here.
    var _ = table.boxes();
    tally.lap(Figure.NARROW_NANOS);
    table.read(outline.startPosition(), outline);
    tally.lap(Figure.OUTLINE_NANOS);
    // One that takes every tick whole needs no outline of it.
    tally.add(Figure.LOG_BYTES, part.turns() > 1 ? outline.length() : 0);
  }

  private Narrowing own(Narrowing all) {
    Narrowing own = new Narrowing(all.group(), all.terms().clone(), all.boxes().clone());
    for (int i = own.terms().size() - 1; i >= 0; i--) {
      if (!part.owns().test(own.terms().getInt(i))) {
        own.terms().removeInt(i);
        own.boxes().removeLong(i);
      }
    }
    return own;
  }

  /** Routes a tick, writes each matcher's delivery, and reads those. */
  void route(Tick shared, Tally tally, Reader reader) {
    Tick tick = part.whole(shared);
    tally.add(Figure.LOG_BYTES, tick.length());
    tally.start();
    RoutedTick routed = table.route(tick, wanted);
    tally.lap(Figure.ROUTE_NANOS);
    List<byte[]> messages = new ArrayList<>();
    for (int[] groups : matchers) {
      WireWriter message = writer.write(routed, 1, tick.number(), groups);
      // As a link copies it.
      messages.add(message.toBytes());
      tally.add(Figure.MATCHER_BYTES, message.size());
      tally.add(Figure.DELIVERIES, writer.posts());
    }
    tally.lap(Figure.WRITE_NANOS);
    for (int matcher = 0; matcher < matchers.length; matcher++) {
      read(messages.get(matcher), matchers[matcher], tally, reader);
    }
    tally.lap(Figure.READ_NANOS);
  }

  /** Routes a tick again for some groups of one matcher, and returns the nanoseconds it took. */
  long replay(Tick tick, int[] groups) {
    long start = CpuClock.nanos();
    writer.write(table.routeOnly(tick, IntArrayList.wrap(groups)), 1, tick.number(), groups);
    return CpuClock.nanos() - start;
  }

  private void read(byte[] message, int[] groups, Tally tally, Reader reader) {
    TickMessage delivery = new TickMessage(new WireReader(message, 1, message.length - 1));
    batch.clear();
    int[] placed = delivery.addRecordsTo(batch);
    for (int share = 0; share < groups.length; share++) {
      picks.clear();
      delivery.addPicksTo(picks, share, placed);
      tally.add(Figure.PICKS, picks.termCount());
      reader.onPicks(groups[share], batch, picks);
    }
  }
}

package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.routing.Boxes;
import org.nearwatch.routing.TickMessage;

/**
 * Real tables and engines with no protocol between them: each move is drawn at random, so ticks are
 * routed late, again and out of order, by routers whose outlines and narrowings lag apart. Whenever
 * a copy counts as exact, all its results are held to the {@link CheckedFeed}'s brute force.
 */
final class PoolModel {
  /** A fault to plant. */
  enum Bug {
    NONE,
    ANSWERS_WHILE_INEXACT,
    IS_COPIED_WHILE_INEXACT,
    STAMPS_A_NARROWING_TOO_LATE,
    LEAVES_PHRASES_OUT_OF_SUMMARIES
  }

  private static final int ROUTERS = 3;

  private static final class Copy {
    final int group;
    final Engine engine;

    /** How many of the feed's ticks it has taken. */
    int taken;

    long exactAt;

    Copy(int group, Engine engine, int taken) {
      this.group = group;
      this.engine = engine;
      this.taken = taken;
    }
  }

  private record Narrowing(long stamp, long exactAt, Boxes boxes) {}

  /** A copy that narrows for a router, and what it has on the way there. */
  private record Source(Copy copy, ArrayDeque<Narrowing> underWay) {}

  private static final class Router {
    final SummaryTable table;
    final List<Source> sources = new ArrayList<>();
    final @Nullable RoutedTick[] kept;
    int read;

    Router(int ticks, SummaryTable table) {
      this.table = table;
      kept = new RoutedTick[ticks];
    }
  }

  int checks;
  int inexactSteps;
  int retirements;
  int withheld;
  int wholeSteps;

  private final CheckedFeed feed;
  private final Bug bug;
  private final int mostPicks;
  private final SplittableRandom random;
  private final List<Router> routers = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private final List<Copy> halves = new ArrayList<>();
  private final TickMessageWriter writer = new TickMessageWriter();
  private int published;

  PoolModel(long seed, Bug bug) {
    this(seed, bug, Integer.MAX_VALUE);
  }

  /** Its routers send a tick whole if it has more than {@code mostPicks}. */
  PoolModel(long seed, Bug bug, int mostPicks) {
    this(seed, bug, mostPicks, new ShiftingFeed(seed));
  }

  PoolModel(long seed, Bug bug, int mostPicks, CheckedFeed feed) {
    this.bug = bug;
    this.mostPicks = mostPicks;
    random = new SplittableRandom(seed);
    this.feed = feed;
    for (int i = 0; i < ROUTERS; i++) {
      routers.add(new Router(feed.ticks().size(), new SummaryTable(mostPicks)));
    }
    copies.add(new Copy(1, new Engine(), 0));
    copies.add(new Copy(1, new Engine(), 0));
  }

  /** Runs until every copy has taken the whole feed. */
  void run() {
    int last = feed.ticks().size();
    for (int moves = 0; copies.stream().anyMatch(copy -> copy.taken < last); moves++) {
      assertThat(moves).as("moves without reaching the end").isLessThan(2_000_000);
      Router router = any(routers);
      // The first copies are picked most, so the others fall far behind them.
      Copy copy = copies.get(random.nextInt(1 + random.nextInt(copies.size())));
      int dice = random.nextInt(1000);
      if (dice < 40) {
        published = Math.min(last, published + 1);
      } else if (dice < 250) {
        readOutline(router);
      } else if (dice < 450) {
        takeNarrowing(router);
      } else if (dice < 452) {
        routers.set(routers.indexOf(router), new Router(last, new SummaryTable(mostPicks)));
      } else if (dice < 457) {
        move(copy);
      } else if (dice < 467 || router.table.readThrough(copy.group) < 0) {
        summarize(router, copy);
      } else if (dice < 480) {
        takeOver(router, copy);
      } else if (dice < 500) {
        router.table.sweep();
      } else {
        step(router, copy);
      }
    }
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private long position(int taken) {
    return taken == 0 ? 0 : feed.ticks().get(taken - 1).endPosition();
  }

  private void readOutline(Router router) {
    if (router.read < published) {
      router.table.read(position(router.read), feed.ticks().get(router.read++).outline());
    }
  }

  /** A summary that is older than what the router has read takes another pass over the outline. */
  private void summarize(Router router, Copy copy) {
    long stamp = position(copy.taken);
    if (stamp < router.table.stamp(copy.group)) {
      return;
    }
    Boxes boxes = new Boxes();
    copy.engine.summarize(boxes);
    SummaryTable.Draft draft = router.table.draft();
    draft.add(boxes);
    if (bug != Bug.LEAVES_PHRASES_OUT_OF_SUMMARIES) {
      copy.engine.forEachPhrase(draft::addPhrase);
    }
    router.table.install(copy.group, stamp, draft);
    router.table.doubtUntil(copy.group, doubt(copy));
    router.sources.removeIf(source -> source.copy().group == copy.group);
    router.sources.add(new Source(copy, new ArrayDeque<>()));
    for (int tick = copy.taken; tick < router.read; tick++) {
      router.table.read(position(tick), feed.ticks().get(tick).outline());
    }
  }

  /** Another copy narrows the summary from now on, and what the last had on its way is lost. */
  private void takeOver(Router router, Copy copy) {
    long stamp = router.table.stamp(copy.group);
    if (router.table.hasOwnSummary(copy.group) && position(copy.taken) >= stamp) {
      copy.engine.resumeSummaries(stamp);
      router.sources.removeIf(source -> source.copy().group == copy.group);
      router.sources.add(new Source(copy, new ArrayDeque<>()));
    }
  }

  private static long doubt(Copy source) {
    return source.engine.mayUndershoot() ? source.exactAt : 0;
  }

  private void takeNarrowing(Router router) {
    Source source = router.sources.isEmpty() ? null : any(router.sources);
    Narrowing next = source == null ? null : source.underWay().poll();
    if (next != null) {
      router.table.narrow(source.copy().group, next.stamp(), next.boxes());
      router.table.doubtUntil(source.copy().group, next.exactAt());
    }
  }

  /** Replaces a copy by a snapshot of itself, as a move or a restart does. */
  private void move(Copy copy) {
    if (position(copy.taken) >= copy.exactAt || bug == Bug.IS_COPIED_WHILE_INEXACT) {
      WireWriter out = new WireWriter();
      copy.engine.write(out);
      Copy moved = new Copy(copy.group, Engine.read(new WireReader(out.toBytes())), copy.taken);
      copies.set(copies.indexOf(copy), moved);
      check(moved);
    }
  }

  private void step(Router router, Copy copy) {
    if (copy.taken >= router.read) {
      return;
    }
    Tick tick = feed.ticks().get(copy.taken);
    RoutedTick routed = router.kept[copy.taken];
    if (routed == null || !routed.serves(copy.group) || random.nextInt(3) > 0) {
      IntList wanted = IntList.of(copy.group);
      routed =
          random.nextBoolean()
              ? router.table.route(tick, wanted)
              : router.table.routeOnly(tick, wanted);
      router.kept[copy.taken] = routed;
    }
    assertThat(routed.serves(copy.group)).as("serves the group that it was routed for").isTrue();
    apply(copy, routed, tick);
    if (tick.endPosition() >= copy.exactAt || bug == Bug.ANSWERS_WHILE_INEXACT) {
      check(copy);
    } else {
      inexactSteps++;
    }
    Step step = tick.isPlan() ? PlanChange.of(tick).steps().getFirst() : null;
    if (step != null && step.retires(copy.group)) {
      retire(copy, step);
    } else {
      narrow(copy);
    }
  }

  /** Takes a routed tick over the wire to an engine, and returns the message. */
  static TickMessage deliver(
      TickMessageWriter writer, RoutedTick routed, int group, Engine engine) {
    WireReader in = new WireReader(writer.write(routed, 1, 1, new int[] {group}).toBytes());
    in.u8();
    TickMessage tickMessage = new TickMessage(in);
    RecordBatch batch = new RecordBatch(new Phrases());
    Picks picks = new Picks();
    tickMessage.addPicksTo(picks, 0, tickMessage.addRecordsTo(batch));
    batch.endTick(routed.tick.endPosition());
    engine.apply(batch, picks);
    if (tickMessage.whole != null) {
      var own = new Phrases();
      engine.forEachKeyword(own::add);
      for (var slices = tickMessage.whole.slices(batch, () -> own); slices.next(); ) {
        picks.clear();
        picks.addAll(batch, group);
        engine.apply(batch, picks);
      }
    }
    return tickMessage;
  }

  private void apply(Copy copy, RoutedTick routed, Tick tick) {
    TickMessage tickMessage = deliver(writer, routed, copy.group, copy.engine);
    wholeSteps += tickMessage.whole == null ? 0 : 1;
    withheld += feed.wantedPosts(copy.group, tick) - writer.posts() > 0 ? 1 : 0;
    copy.exactAt = Math.max(copy.exactAt, tickMessage.exactAt(0));
    copy.taken++;
  }

  private void narrow(Copy copy) {
    Boxes boxes = new Boxes();
    copy.engine.drainNarrowings(boxes);
    int ahead = bug == Bug.STAMPS_A_NARROWING_TOO_LATE ? 1 : 0;
    long stamp = position(Math.min(feed.ticks().size(), copy.taken + ahead));
    for (Router router : routers) {
      router.sources.stream()
          .filter(source -> source.copy().equals(copy) && boxes.size() > 0)
          .forEach(source -> source.underWay().add(new Narrowing(stamp, doubt(copy), boxes)));
    }
  }

  private void retire(Copy copy, Step step) {
    assertThat(copy.exactAt)
        .as("the stamp at a retirement")
        .isLessThanOrEqualTo(position(copy.taken));
    retirements++;
    copies.remove(copy);
    if (step instanceof Step.SplitGroup split) {
      List<Integer> heirs = split.into().groups();
      List<Engine> engines =
          copy.engine.partition(2, key -> heirs.indexOf(split.into().locate(key)));
      copies.add(new Copy(heirs.get(0), engines.get(0), copy.taken));
      copies.add(new Copy(heirs.get(1), engines.get(1), copy.taken));
    } else if (step instanceof Step.MergeGroups merge) {
      Copy other =
          halves.stream()
              .filter(half -> half.taken == copy.taken && half.group != copy.group)
              .findFirst()
              .orElse(null);
      if (other == null) {
        halves.add(copy);
      } else {
        halves.remove(other);
        copies.add(new Copy(merge.merged(), Engine.merge(other.engine, copy.engine), copy.taken));
      }
    }
  }

  private void check(Copy copy) {
    checks += feed.check(copy.group, position(copy.taken), copy.engine);
  }
}

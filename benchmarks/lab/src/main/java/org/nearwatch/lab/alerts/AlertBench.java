package org.nearwatch.lab.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.nearwatch.alerts.index.AlertFinder;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.bench.alerts.SearchJudge;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.AlertEvents;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.lab.CpuClock;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.AlertOptions;
import org.nearwatch.workload.Offer;
import org.nearwatch.workload.SavedSearch;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench alert-index}, on the searches and the puts of an {@link AlertLoad}. */
@Command(
    name = "alert-index",
    description = "Time one shard's alerts on one core, from ticks to events.")
public final class AlertBench implements Callable<Integer> {
  private static final int TICK_POSTS = 500;
  private static final int ROUND_TICKS = 100;

  /** Of each round, the first so many posts' alerts are counted by brute force. */
  private static final int CHECKED_POSTS = 30;

  @Spec CommandSpec spec;
  @Mixin AlertOptions sizes = new AlertOptions();

  @Option(names = "--shards", description = "It has one of so many shards (${DEFAULT-VALUE}).")
  int shards = 4;

  @Option(names = "--rounds", description = "Rounds of 50,000 posts (${DEFAULT-VALUE}).")
  int rounds = 6;

  private final AlertIndex index = new AlertIndex();
  private final List<SearchJudge> searches = new ArrayList<>();
  private final Seal seal = new Seal(new byte[32]);
  private final WriteParser parser =
      new WriteParser(new SplittableRandom(1), () -> seal, () -> Keeping.STORE);
  private long position;
  private long posts;

  @Override
  public Integer call() {
    WorkloadOptions.require("--shards", shards, 1, 255);
    var load = new AlertLoad(sizes, 0, (double) rounds * ROUND_TICKS * TICK_POSTS / sizes.putRate);
    for (long number = 0; number < sizes.searches; number += shards) {
      SavedSearch search = load.search(number, 0);
      searches.add(new SearchJudge(search));
      index.add(++position, parse(Op.SUBSCRIBE, search.fields()));
    }
    long began = CpuClock.nanos();
    index.settle();
    out()
        .printf(
            "%d searches, indexed in %.1f s, at %d bytes each%n",
            index.size(), (CpuClock.nanos() - began) / 1e9, index.bytes() / index.size())
        .flush();
    for (int round = 0; round < rounds; round++) {
      new Round(load).run();
    }
    return 0;
  }

  private byte[] record(Offer offer) {
    return parse(Op.POST, "\"id\":\"p" + offer.post().number() + "\"," + offer.fields());
  }

  private byte[] parse(Op op, String fields) {
    byte[] json = ("{" + fields + "}").getBytes(UTF_8);
    return parser.parse(op, json, 0, json.length).write().record();
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }

  private final class Round {
    private final AlertLoad load;
    private final AlertPlace start = AlertPlace.after(position);
    private final AlertFinder finder = new AlertFinder(index, start);
    private long checkedThrough;
    private long owed;

    Round(AlertLoad load) {
      this.load = load;
      for (int tick = 0; tick < ROUND_TICKS; tick++) {
        WireWriter out = new WireWriter();
        long before = position;
        for (int i = 0; i < TICK_POSTS; i++) {
          put(out, tick == 0 && i < CHECKED_POSTS);
        }
        finder.add(new Tick(1, position, 0, (int) (position - before), out.array(), 0, out.size()));
      }
    }

    private void put(WireWriter out, boolean isChecked) {
      Offer item = load.offer(posts++);
      Offer old = item.post().number() == item.number() ? null : load.offer(item.post().number());
      if (old == null) {
        out.bytes(record(item));
      } else {
        out.bytes(Removal.replaced(1, record(old))).bytes(PostFacts.replacing(record(item)));
      }
      out.bytes(Records.note());
      position += old == null ? 2 : 3;
      if (isChecked) {
        owed += searches.stream().filter(search -> search.causeFor(item, old) != null).count();
        checkedThrough = position;
      }
    }

    void run() {
      long[] nanos = new long[3];
      long alerts = 0;
      long bytes = 0;
      var message = new WireWriter();
      var renderer = new AlertEvents();
      var json = new JsonOut();
      while (!finder.isDone()) {
        long began = CpuClock.nanos();
        AlertFrame frame = finder.next();
        long found = CpuClock.nanos();
        frame.write(message.clear(), start, Part.WHOLE);
        long sent = CpuClock.nanos();
        List<AlertFrame.Event> events = new ArrayList<>();
        var _ = AlertFrame.read(new WireReader(message.array(), 1, message.size() - 1), events);
        renderer.render(json.clear(), events, seal);
        nanos[0] += found - began;
        nanos[1] += sent - found;
        nanos[2] += CpuClock.nanos() - sent;
        bytes += json.size();
        for (AlertFrame.Event event : events) {
          alerts += event.alerts().size();
          owed -= event.position() <= checkedThrough ? event.alerts().size() : 0;
        }
      }
      if (owed != 0) {
        throw new IllegalStateException("brute force finds " + owed + " more alerts");
      }
      double count = ROUND_TICKS * TICK_POSTS;
      out()
          .printf(
              "%.1f alerts a post. Finding: %.1f µs a post. For each alert, sending: %d ns;"
                  + " rendering: %d ns, %d bytes%n",
              alerts / count,
              nanos[0] / 1e3 / count,
              nanos[1] / Math.max(1, alerts),
              nanos[2] / Math.max(1, alerts),
              bytes / Math.max(1, alerts))
          .flush();
    }
  }
}

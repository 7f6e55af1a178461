package org.nearwatch.lab.alerts;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.index.AlertFinder;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.json.AlertEvents;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.lab.CpuClock;
import org.nearwatch.lab.alerts.AlertTraffic.Item;
import org.nearwatch.lab.alerts.AlertTraffic.Search;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench alerts}. A third of its posts are edits of a price. */
@Command(
    name = "alerts",
    description = "Time one shard's alerts on one core, from ticks to events.")
public final class AlertBench implements Callable<Integer> {
  private static final int TICK_POSTS = 500;
  private static final int ROUND_TICKS = 100;

  /** Of each round, the first so many posts' alerts are counted by brute force. */
  private static final int CHECKED_POSTS = 30;

  @Spec CommandSpec spec;
  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--radius",
      description = "The searches' middle radius, in metres (${DEFAULT-VALUE}).")
  double meters = 2000;

  @Option(names = "--rounds", description = "Rounds of 50,000 posts (${DEFAULT-VALUE}).")
  int rounds = 6;

  private final AlertIndex index = new AlertIndex();
  private final List<Search> searches = new ArrayList<>();
  private long position;
  private long posts;

  @Override
  public Integer call() {
    var traffic = new AlertTraffic(new Tidewell(workload), meters);
    for (long number = 0; number < workload.subscriptions; number++) {
      searches.add(traffic.search(number));
      index.add(++position, traffic.record(searches.getLast()));
    }
    long began = CpuClock.nanos();
    index.settle();
    out()
        .printf(
            "%d searches, indexed in %.1f s, at %d bytes each%n",
            index.size(), (CpuClock.nanos() - began) / 1e9, index.bytes() / index.size())
        .flush();
    for (int round = 0; round < rounds; round++) {
      new Round(traffic).run();
    }
    return 0;
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }

  private final class Round {
    private final AlertTraffic traffic;
    private final AlertPlace start = AlertPlace.after(position);
    private final AlertFinder finder = new AlertFinder(index, start);
    private long checkedThrough;
    private long owed;

    Round(AlertTraffic traffic) {
      this.traffic = traffic;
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
      Item item = traffic.item(posts);
      Item old = posts++ % 3 == 0 ? traffic.repriced(item) : null;
      if (old == null) {
        out.bytes(traffic.record(item));
      } else {
        out.bytes(Removal.replaced(1, traffic.record(old)))
            .bytes(PostFacts.replacing(traffic.record(item)));
      }
      out.bytes(Records.note());
      position += old == null ? 2 : 3;
      if (isChecked) {
        owed += searches.stream().filter(search -> callsFor(search, item, old)).count();
        checkedThrough = position;
      }
    }

    private static boolean callsFor(Search search, Item item, @Nullable Item old) {
      return search.matches(item)
          && (old == null || !search.matches(old) || (search.drop() && item.price() < old.price()));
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
        renderer.render(json.clear(), events, traffic.seal);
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

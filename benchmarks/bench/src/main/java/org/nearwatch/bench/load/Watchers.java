package org.nearwatch.bench.load;

import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.StreamTrace;

/**
 * Deals watched subscriptions onto streams. Confined to the driver, but for {@link #open()} and
 * {@link #traces}.
 *
 * <p>A stream's list is fixed when it opens, and newcomers must be watched at once. So each batch
 * of them gets a stream of its own, and {@link #gatherNewcomers} now and then replaces those young
 * streams by one, closing them only when the new one has shown everything.
 */
final class Watchers {
  /** A traced stream adds every progress event to the report, so the checked are kept on few. */
  private static final int TRACED_STREAMS = 400;

  private final Context context;
  private final Observations seen;
  private final EventLoopGroup loops;
  private final Set<ResumingStream> open = ConcurrentHashMap.newKeySet();
  private final Queue<StreamTrace> traces = new ConcurrentLinkedQueue<>();
  private final List<ResumingStream> young = new ArrayList<>();
  private final List<Issued> onYoung = new ArrayList<>();
  private int sharedStreams;

  Watchers(Context context, Observations seen, EventLoopGroup loops) {
    this.context = context;
    this.seen = seen;
    this.loops = loops;
  }

  /** Opens this share's connections for the loaded subscriptions, evenly filled. */
  void watchLoaded(List<Issued> loaded) {
    int count =
        (int)
            Math.min(
                loaded.size(), Math.max(1, context.share().partOf(context.options().connections)));
    if (count == 0) {
      return;
    }
    List<List<Issued>> lists = Stream.<List<Issued>>generate(ArrayList::new).limit(count).toList();
    List<Issued> checked = loaded.stream().filter(issued -> issued.checked).toList();
    int each = loaded.size() / count;
    int traced =
        Math.clamp(
            Math.max(TRACED_STREAMS / context.share().count(), Math.ceilDiv(checked.size(), each)),
            1,
            count);
    for (int i = 0; i < checked.size(); i++) {
      lists.get(i % traced).add(checked.get(i));
    }
    int most = Math.ceilDiv(loaded.size(), count);
    int turn = 0;
    for (Issued issued : loaded) {
      if (!issued.checked) {
        while (lists.get(turn % count).size() >= most) {
          turn++;
        }
        lists.get(turn++ % count).add(issued);
      }
    }
    lists.stream().filter(list -> !list.isEmpty()).forEach(this::openShared);
  }

  void watchSurge(List<Issued> arrivals) {
    int most = context.options().surgePerConnection;
    for (int from = 0; from < arrivals.size(); from += most) {
      openShared(arrivals.subList(from, Math.min(arrivals.size(), from + most)));
    }
  }

  void watchNewcomers(List<Issued> newcomers) {
    if (!newcomers.isEmpty()) {
      young.add(openStream(newcomers, false));
      onYoung.addAll(newcomers);
    }
  }

  void gatherNewcomers() {
    if (young.size() > 1) {
      List<ResumingStream> replaced = List.copyOf(young);
      openStream(onYoung, false).current.thenRun(() -> replaced.forEach(ResumingStream::close));
      young.clear();
      onYoung.clear();
    }
  }

  private void openShared(List<Issued> members) {
    int every = context.options().slowEvery;
    openStream(members, every > 0 && sharedStreams++ % every == 1 % every);
  }

  ResumingStream openStream(List<Issued> members, boolean slow) {
    var stream = new ResumingStream(context, seen, loops.next(), members, slow);
    seen.count(Counter.STREAMS, 1);
    open.add(stream);
    stream.finished.thenAccept(
        trace -> {
          if (!trace.views().isEmpty()) {
            traces.add(trace);
          }
          open.remove(stream);
        });
    stream.open();
    return stream;
  }

  /** Returns a live view of the streams that have not finished. */
  Collection<ResumingStream> open() {
    return open;
  }

  /** Returns the traces of the finished streams that had checked subscriptions. */
  List<StreamTrace> traces() {
    return List.copyOf(traces);
  }
}

package org.nearwatch.store;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.index.OutputSample;
import org.nearwatch.alerts.index.PostSampler;
import org.nearwatch.alerts.server.AlertServer;
import org.nearwatch.alerts.server.ShardAlerts;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;

/**
 * Keeps an index of the searches that alert beside each copy. It reads them from the copy's
 * contents, a page at a time, and from then on hears of each change. New contents get a new index.
 */
final class AlertKeeper {
  /** A page takes the loop a few milliseconds. */
  private static final int PAGE_BYTES = 256 << 10;

  /** Loading waits while the index is so many changes behind. */
  private static final int MOST_UNSETTLED = 20_000;

  /** A page that met damage is read again after this, since the damage may have passed. */
  private static final long RETRY_MILLIS = 5000;

  /** The part of the heap that gateways let the indexes fill. */
  private static final int HEAP_PART = 3;

  /** An estimate of the output takes a thousand posts through each index. */
  private static final long ESTIMATE_MILLIS = 5000;

  /** Well within the time between the sampler's glances. */
  private static final long SAMPLE_MILLIS = 250;

  private final Loop loop;
  private final Map<Integer, ShardCopy> copies;
  private final AlertServer server;
  private final long roomBytes;
  private final Map<Integer, Indexed> indexes = new TreeMap<>();
  private final PostSampler sampler;
  private long estimatedAtMillis = Long.MIN_VALUE / 2;
  private boolean isEstimating;

  /** Negative while it has no whole index to tell it by. */
  private double output = -1;

  AlertKeeper(Env env, ClusterSpec cluster, Map<Integer, ShardCopy> copies, long heapBytes) {
    this.copies = copies;
    loop = env.loop();
    server = new AlertServer(env, cluster.logAddresses(), heapBytes);
    roomBytes = heapBytes / HEAP_PART;
    sampler = new PostSampler(env, cluster.logAddresses());
    loop.every(SAMPLE_MILLIS, this::estimateOutput);
  }

  /** A hash deals searches to shards, so this node's stand for all. */
  private void estimateOutput() {
    List<AlertIndex> whole =
        indexes.values().stream().filter(each -> each.isLoaded).map(each -> each.index).toList();
    if (whole.stream().noneMatch(AlertIndex::hasAny)) {
      output = whole.isEmpty() ? -1 : 0;
      return;
    }
    var _ = sampler.review();
    if (!isEstimating && loop.nowMillis() - estimatedAtMillis >= ESTIMATE_MILLIS) {
      isEstimating = true;
      estimatedAtMillis = loop.nowMillis();
      OutputSample sample = sampler.sample();
      loop.compute(
          Loop.Haste.SPARE,
          () -> whole.stream().mapToDouble(sample::outputOf).average().orElseThrow(),
          mean -> {
            isEstimating = false;
            output = mean * copies.size();
          });
    }
  }

  /** Call it between ticks. */
  void review() {
    for (ShardCopy copy : copies.values()) {
      Indexed old = indexes.get(copy.shard);
      if (old == null || !old.isCurrent()) {
        indexes.remove(copy.shard);
        server.close(copy.shard);
        var _ = copy.read(contents -> indexes.put(copy.shard, new Indexed(copy, contents)));
      }
    }
    indexes.values().forEach(Indexed::review);
  }

  /** While a search may alert, this says so no later than it tells the log what it may trim. */
  void report(NodeStatus.Builder status) {
    review();
    long searches = 0;
    long bytes = 0;
    boolean mayAlert = false;
    for (Indexed each : indexes.values()) {
      mayAlert |= !each.isLoaded || each.index.hasAny();
      searches += each.index.size();
      bytes += each.index.bytes();
    }
    status.figure(Signal.ALERTING, mayAlert ? 1 : 0);
    status.figure("alert_searches", searches).figure("alert_index_bytes", bytes);
    if (output >= 0) {
      status.figure(Signal.ALERT_OUTPUT, Math.rint(output));
    }
    status.figure("alert_passes", server.passes());
    if (indexes.values().stream().allMatch(each -> each.isLoaded)) {
      status.figure(Signal.ROOM_LEFT_BYTES, roomBytes - bytes);
    } else if (indexes.values().stream().anyMatch(each -> each.hasMetDamage)) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "it cannot read a search that alerts, and gives none of that shard's alerts until the"
              + " search is mended or unsubscribed");
    } else {
      status.trouble(Trouble.Harm.PASSING, "it is still reading the searches that alert");
    }
  }

  private final class Indexed implements Contents.SubscribeWatcher {
    private final ShardCopy copy;
    private final Contents contents;
    private final ShardAlerts alerts;
    private final AlertIndex index;

    /** A leap takes subscribes away, some of them only when the copy gets round to it. */
    private final long leaptTo;

    private long loadedThrough;
    private boolean hasSubscribes;
    private boolean isLoaded;
    private boolean hasMetDamage;

    Indexed(ShardCopy copy, Contents contents) {
      this.copy = copy;
      this.contents = contents;
      leaptTo = copy.losses().leaptTo();
      alerts = server.open(copy.shard, copies.size());
      index = alerts.index();
      contents.tellOfSubscribes(this);
      contents.hideLostSubscribes(copy.losses());
      load();
    }

    boolean isCurrent() {
      return copy.has(contents::equals) && leaptTo == copy.losses().leaptTo();
    }

    void review() {
      alerts.review(copy.position(), isLoaded && copy.isLive());
    }

    private void load() {
      if (!isCurrent()) {
        return;
      } else if (index.unsettled() > MOST_UNSETTLED) {
        loop.schedule(1, this::load);
        return;
      }
      boolean wasRead = copy.read(_ -> loadPage());
      hasMetDamage = !wasRead;
      review();
      if (!isLoaded) {
        loop.schedule(wasRead ? 0 : RETRY_MILLIS, this::load);
      }
    }

    /** First the subscribes, and then the revisions. A page has each search as it is just then. */
    private void loadPage() throws IOException {
      int[] bytes = {0};
      Predicate<Stored> add =
          each -> {
            index.add(each.position(), each.record());
            loadedThrough = each.position();
            bytes[0] += each.record().length;
            return bytes[0] < PAGE_BYTES;
          };
      if (!hasSubscribes && contents.visitAlerting(loadedThrough, add)) {
        hasSubscribes = true;
        loadedThrough = 0;
      }
      isLoaded = hasSubscribes && contents.visitAlertingRevisions(loadedThrough, add);
    }

    @Override
    public void added(long position, byte[] record) {
      if (Revision.alerts(record)) {
        index.add(position, record);
      } else if (record[0] == Records.REVISE) {
        removed(Records.target(record, 0));
      }
    }

    @Override
    public void removed(long position) {
      if (index.hasAny()) {
        index.remove(position);
      }
    }
  }
}

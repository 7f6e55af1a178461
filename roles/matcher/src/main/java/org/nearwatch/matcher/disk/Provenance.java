package org.nearwatch.matcher.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;
import org.nearwatch.replica.MarkFile;

/**
 * Which stored bodies are of the log's history. A body is known only by its position, which a log
 * that has forgotten writes gives out again. A {@link FeedMark} settles that only up to its
 * position, and only until the log is trimmed there. The log keeps its {@link Runs} for good.
 *
 * <p>A file that has bodies which nothing vouches for is <i>cut</i>: it counts as ending before
 * them, until compaction has replaced it. See journal/bug-lost-post-is-lent.md.
 */
public final class Provenance {
  static final String FILE = "provenance";
  private static final Format FORMAT = new Format("nearwatch-provenance", 1);

  private final MarkFile file;

  /** The last position that counts, by file. */
  private final SortedMap<String, Long> cuts = new TreeMap<>();

  private final List<Runnable> waiting = new ArrayList<>();
  private Runs runs;

  /** How far the feed of those runs has been seen to go since the start. */
  private long end;

  /** A stretch of the feed has gone on past this end of a run, and the log has yet to vouch. */
  private long doubtedAfter = Long.MAX_VALUE;

  /** Reads the disk, and blocks. No name that the file has is given out again. */
  Provenance(Env env, FileNames names) throws IOException {
    file = new MarkFile(env, FILE, FORMAT);
    runs = Objects.requireNonNullElse(file.read(this::read), Runs.NONE);
    cuts.keySet().forEach(names::claim);
    cuts.keySet().retainAll(env.disk().list());
  }

  private Runs read(WireReader in) {
    for (int left = in.count(2); left > 0; left--) {
      cuts.put(in.string(), in.varlong());
    }
    return Runs.read(in);
  }

  private void write() {
    WireWriter out = new WireWriter().varint(cuts.size());
    cuts.forEach((name, through) -> out.string(name).varint(through));
    vouched().write(out);
    file.write(out);
  }

  /** Those that the folder has followed, or {@link Runs#NONE} if it does not say. */
  public Runs runs() {
    return runs;
  }

  /**
   * Those of them that the folder's bodies are known to be of, as lenders and a start must go by.
   */
  public Runs vouched() {
    return runs.before(doubtedAfter);
  }

  /** Holds until the folder next follows a history. */
  void doubtAfter(long position) {
    if (position < doubtedAfter) {
      doubtedAfter = position;
      write();
    }
  }

  /**
   * The position through which the runs alone show that no body is another than this log's. One in
   * a gap does no harm, since nothing names it.
   */
  public long sharedWith(History log) {
    long shared = runs.sharedWith(log.runs());
    for (Losses.Gap gap : log.gaps()) {
      shared = shared >= gap.after() ? Math.max(shared, gap.before()) : shared;
    }
    return shared;
  }

  /** Notes how far a log has had the folder's runs, before the folder follows it. */
  public void heard(History log) {
    end = Math.min(log.end(), sharedWith(log));
  }

  /** Stops the node if this log has parted from what an earlier one has told. */
  public void requireShared(History log) {
    if (sharedWith(log) < end) {
      throw new IllegalStateException(
          ("the log has lost acknowledged writes, and has given out the positions after %d again."
                  + " Start this node again, on an empty folder if it then serves nothing")
              .formatted(sharedWith(log)));
    }
  }

  /** Call it only once the log has vouched for the folder, and with ends that never fall. */
  public void follow(History log) {
    if (!log.runs().equals(runs) || doubtedAfter != Long.MAX_VALUE) {
      doubtedAfter = Long.MAX_VALUE;
      runs = log.runs();
      write();
    }
    end = log.end();
    List<Runnable> due = List.copyOf(waiting);
    waiting.clear();
    due.forEach(Runnable::run);
  }

  /**
   * Runs a task at once if the folder knows of a run, and else when the log has next been heard. A
   * folder that has slept through a rollback must take in no state of the new history, nor must one
   * that is in doubt, whose next start would take that state's checksum for proof. Only a backup
   * fetches with no runs.
   */
  public void awaitNews(long run, Runnable task) {
    if (runs.equals(Runs.NONE) || vouched().endOf(run) >= 0) {
      task.run();
    } else {
      waiting.add(task);
    }
  }

  /** Calls back, perhaps at once, when the cut is durable or the disk has refused it. */
  void cut(Collection<String> files, long through, Runnable done) {
    if (!files.isEmpty()) {
      files.forEach(name -> cuts.merge(name, through, Math::min));
      write();
    }
    file.afterWriting(done);
  }

  boolean cutsAll(BodySegment bodies) {
    return bodies.firstPosition() > through(bodies.name());
  }

  /** The last position that counts in a file. */
  long through(String name) {
    return cuts.getOrDefault(name, Long.MAX_VALUE);
  }
}

package org.nearwatch.matcher.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.matcher.store.Census.Usage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the body files in proportion to what results name. A round takes a {@link Census}, deletes
 * the files with nothing needed, and rewrites those that are mostly garbage, small, or damaged, one
 * new file at a time. All of the work is off the loop. A round can be spread over some time, so
 * that the matcher's use of the processor and the disk stays even.
 *
 * <p>A round is safe beside anything that starts during it. A copy that replays stores again the
 * bodies that the round may drop, and a fetched one brings its own, in files that the round does
 * not know.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** A file is rewritten once less than this share of it is needed. */
  private static final double LEAST_NEEDED = 0.6;

  /** The same on a disk that is short of space, where a byte freed is worth nine rewritten. */
  private static final double LEAST_NEEDED_WHEN_SHORT = 0.9;

  /** The last new file's victims may not be gone yet, and new bodies need space too. */
  private static final int FREE_PART = 3;

  /** Each round also verifies one file in this many, to find damage while a good copy exists. */
  private static final int SCRUB_ROUNDS = 64;

  private final Env env;
  private final BodyStore bodies;
  private final ArrayDeque<Usage> victims = new ArrayDeque<>();

  /** Null unless a round is under way. */
  private @Nullable Runnable done;

  /** The rest that the round takes after a file, for each byte that went into it. */
  private double restMillisAByte;

  private Loop.@Nullable Timer rest;
  private boolean hurried;
  private long rounds;
  private long rewrittenBytes;

  /** The most that a new file may take. */
  private long spareBytes;

  Compactor(Env env, BodyStore bodies) {
    this.env = env;
    this.bodies = bodies;
  }

  boolean isRunning() {
    return done != null;
  }

  long rewrittenBytes() {
    return rewrittenBytes;
  }

  /** Starts a round, and tells of each checkpoint that names a body which is gone. */
  void start(
      List<Checkpoint> checkpoints,
      Claims claims,
      boolean thorough,
      long spreadMillis,
      Consumer<Checkpoint> incomplete,
      Runnable ended) {
    record Survey(Census census, List<Usage> victims, long freeBytes) {}
    done = ended;
    hurried = spreadMillis == 0;
    bodies.setSpared(claims);
    double leastNeeded = thorough ? LEAST_NEEDED_WHEN_SHORT : LEAST_NEEDED;
    int fileBytes = bodies.fileBytes();
    List<Segment> segments = bodies.segments();
    long round = rounds++;
    env.loop()
        .offloadChore(
            () -> {
              Census census = Census.take(segments, checkpoints, claims);
              return new Survey(
                  census,
                  choose(census, claims, leastNeeded, fileBytes, round),
                  env.disk().freeBytes());
            },
            survey -> {
              bodies.replace(survey.census().unneeded(), List.of());
              spareBytes = survey.freeBytes() / FREE_PART;
              victims.addAll(survey.victims());
              restMillisAByte =
                  (double) spreadMillis / (double) Math.max(1, neededBytes(survey.victims()));
              survey.census().incomplete().forEach(incomplete);
              rewriteNext();
            },
            this::giveUp);
  }

  /** The files to rewrite, by position, so that neighbours end up together. */
  private static List<Usage> choose(
      Census census, Claims claims, double leastNeeded, int fileBytes, long round)
      throws IOException {
    List<Usage> chosen = new ArrayList<>();
    List<Usage> small = new ArrayList<>();
    for (Usage usage : census.segments()) {
      Segment segment = usage.segment();
      if (usage.needed().isEmpty()) {
        continue;
      }
      boolean scrub = Math.floorMod(segment.name().hashCode() + round, SCRUB_ROUNDS) == 0;
      if (usage.neededBytes() < leastNeeded * segment.recordBytes()
          || (scrub && !segment.copy(usage.needed(), (_, _, _, _) -> {}))) {
        chosen.add(usage);
      } else if (segment.fileBytes() < fileBytes / 4 && !claims.spans(segment.lastPosition())) {
        small.add(usage);
      }
    }
    if (chosen.size() + small.size() > 1) {
      chosen.addAll(small);
    }
    chosen.sort(Comparator.comparingLong(usage -> usage.segment().firstPosition()));
    return chosen;
  }

  private void rewriteNext() {
    rest = null;
    List<Usage> batch = new ArrayList<>();
    for (long bytes = 0; bytes < bodies.fileBytes() && !victims.isEmpty(); ) {
      if (bytes + victims.getFirst().neededBytes() <= spareBytes) {
        batch.add(victims.removeFirst());
        bytes += batch.getLast().neededBytes();
      } else if (batch.isEmpty()) {
        victims.removeFirst();
      } else {
        break;
      }
    }
    if (batch.isEmpty()) {
      end();
      return;
    }
    String name = bodies.nextName();
    env.loop()
        .offloadChore(
            () -> rewrite(batch, name),
            written -> {
              rewrittenBytes += written.stream().mapToLong(Segment::fileBytes).sum();
              bodies.replace(batch.stream().map(Usage::segment).toList(), written);
              restAfter(batch);
            },
            this::giveUp);
  }

  private void restAfter(List<Usage> batch) {
    if (hurried || victims.isEmpty()) {
      rewriteNext();
    } else {
      rest =
          env.loop()
              .schedule((long) (restMillisAByte * (double) neededBytes(batch)), this::rewriteNext);
    }
  }

  /** The round that is under way, if any, takes no more rests. */
  void hurry() {
    hurried = true;
    if (rest != null) {
      rest.cancel();
      rewriteNext();
    }
  }

  private static long neededBytes(List<Usage> files) {
    return files.stream().mapToLong(Usage::neededBytes).sum();
  }

  /** A damaged body is left out, so the next census names the checkpoints that needed it. */
  private List<Segment> rewrite(List<Usage> batch, String name) throws IOException {
    BodyBuffer kept = new BodyBuffer((int) neededBytes(batch));
    for (Usage usage : batch) {
      if (!usage.segment().copy(usage.needed(), kept::put)) {
        LOG.warn("{} has damaged bodies", usage.segment().name());
      }
    }
    return kept.isEmpty()
        ? List.of()
        : List.of(
            Segment.writeLeaving(
                Space.Margin.ofOptional(kept.bytes() / 2), env.disk(), name, kept));
  }

  private void end() {
    Runnable ended = requireNonNull(done);
    done = null;
    bodies.setSpared(Claims.ALL);
    ended.run();
  }

  private void giveUp(IOException cause) {
    LOG.warn("compaction is put off: {}", cause.toString());
    victims.clear();
    end();
  }
}

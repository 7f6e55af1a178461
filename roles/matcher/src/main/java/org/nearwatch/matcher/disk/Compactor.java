package org.nearwatch.matcher.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.matcher.disk.Census.Usage;
import org.nearwatch.replica.Space;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the body files in proportion to what results name. A round takes a {@link Census}, deletes
 * the files with nothing needed, and rewrites those that are mostly garbage, small or short of an
 * index, one new file at a time. All of the work is off the loop. A round can be spread over some
 * time, so that the matcher's use of the processor and the disk stays even.
 *
 * <p>A round is safe beside anything that starts during it. A copy that replays stores again the
 * bodies that the round may drop, and a fetched one brings its own, in files that the round does
 * not know.
 *
 * <p>A file from which a needed body cannot be read stays, and the body is noted as missing. Once
 * that is stored again, the newer file's counts, and the old one is like any other.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** The last new file's victims may not be gone yet, and new bodies need space too. */
  private static final int FREE_PART = 3;

  /** Each round also verifies one file in this many, to find damage while a good copy exists. */
  private static final int SCRUB_ROUNDS = 64;

  /** A file of more than so many usual ones, as a fetch can bring, is written anew in pieces. */
  private static final long OUTSIZED = 3;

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

  /** The files that the round has chosen and not rewritten; -1 until it has chosen. */
  private int unrewritten;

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

  boolean wasComplete() {
    return unrewritten == 0;
  }

  long rewrittenBytes() {
    return rewrittenBytes;
  }

  /** Starts a round, which also notes the bodies that it finds missing. */
  void start(
      List<GroupCheckpoint> checkpoints,
      Claims claims,
      Thoroughness thoroughness,
      long spreadMillis,
      Runnable ended) {
    record Survey(Census census, List<PositionList> missed, List<Usage> victims, long freeBytes) {}
    done = ended;
    unrewritten = -1;
    hurried = spreadMillis == 0;
    bodies.setSpared(claims);
    int fileBytes = bodies.fileBytes();
    List<BodySegment> segments = bodies.segments();
    long round = rounds++;
    env.loop()
        .offloadChore(
            () -> {
              Census census = Census.take(segments, checkpoints, claims);
              return new Survey(
                  census,
                  Stream.concat(absent(census, checkpoints), scrub(census, round).stream())
                      .toList(),
                  choose(census, claims, thoroughness, fileBytes),
                  env.disk().freeBytes());
            },
            survey -> {
              bodies.replace(survey.census().unneeded(), List.of());
              spareBytes = survey.freeBytes() / FREE_PART;
              victims.addAll(survey.victims());
              unrewritten = victims.size();
              restMillisAByte =
                  (double) spreadMillis / (double) Math.max(1, neededBytes(survey.victims()));
              bodies.missing().recount();
              survey.missed().forEach(bodies.missing()::addAll);
              rewriteNext();
            },
            this::giveUp);
  }

  /** A checkpoint's bodies must be in files. Those that a rebuild names may still be in memory. */
  private static Stream<PositionList> absent(Census census, List<GroupCheckpoint> checkpoints) {
    return checkpoints.stream().map(each -> each.bodies().within(census.absent()));
  }

  /** Verifies the files whose turn it is, and those that have failed a read. */
  private static List<PositionList> scrub(Census census, long round) {
    return census.segments().stream()
        .filter(usage -> !usage.needed().isEmpty())
        .filter(
            usage ->
                usage.segment().hasFailed()
                    || Math.floorMod(usage.segment().name().hashCode() + round, SCRUB_ROUNDS) == 0)
        .map(
            usage -> {
              usage.segment().verifyIndexes();
              return usage.segment().copy(usage.needed(), (_, _, _, _) -> {});
            })
        .toList();
  }

  /** The files to rewrite, by position, so that neighbours end up together. */
  private static List<Usage> choose(
      Census census, Claims claims, Thoroughness thoroughness, int fileBytes) {
    List<Usage> chosen = new ArrayList<>();
    List<Usage> small = new ArrayList<>();
    for (Usage usage : census.segments()) {
      BodySegment segment = usage.segment();
      if (usage.needed().isEmpty() || segment.hasFailed()) {
        continue;
      }
      // The space that a matcher keeps free goes by its largest file.
      boolean isCutUp =
          thoroughness == Thoroughness.SHORT_OF_SPACE
              && segment.count() > 1
              && segment.recordBytes() > OUTSIZED * fileBytes;
      if (usage.neededBytes() < thoroughness.leastNeeded * segment.recordBytes()
          || segment.lacksAnIndex()
          || isCutUp) {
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
    long bytes = neededBytes(batch);
    long pieceBytes = bytes > OUTSIZED * bodies.fileBytes() ? bodies.fileBytes() : Long.MAX_VALUE;
    // Any two pieces in a row have more than one piece's bytes.
    List<String> names =
        Stream.generate(bodies::nextName).limit(1 + 2 * (bytes / pieceBytes)).toList();
    env.loop()
        .offloadChore(
            () -> rewrite(batch, names, pieceBytes),
            rewrite -> {
              rewrittenBytes += rewrite.written().stream().mapToLong(BodySegment::fileBytes).sum();
              bodies.replace(rewrite.copied(), rewrite.written());
              unrewritten -= rewrite.copied().size();
              rewrite.unread().forEach(bodies.missing()::addAll);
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

  private record Rewrite(
      List<BodySegment> copied, List<BodySegment> written, List<PositionList> unread) {}

  private Rewrite rewrite(List<Usage> batch, List<String> names, long pieceBytes)
      throws IOException {
    List<BodyBuffer> pieces = new ArrayList<>();
    BodySegment.Sink keep =
        (position, data, from, length) -> {
          if (pieces.isEmpty() || pieces.getLast().bytes() > pieceBytes - length) {
            pieces.add(new BodyBuffer((int) Math.min(pieceBytes, neededBytes(batch))));
          }
          pieces.getLast().put(position, data, from, length);
        };
    Rewrite rewrite = new Rewrite(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Usage usage : batch) {
      PositionList unread = usage.segment().copy(usage.needed(), keep);
      if (unread.size() == 0) {
        rewrite.copied().add(usage.segment());
      } else {
        rewrite.unread().add(unread);
      }
    }
    try {
      for (BodyBuffer piece : pieces) {
        Space.Margin margin = Space.Margin.ofOptional(piece.bytes() / 2);
        String name = names.get(rewrite.written().size());
        rewrite.written().add(BodySegment.writeLeaving(margin, env.disk(), name, piece));
      }
    } catch (IOException e) {
      for (BodySegment piece : rewrite.written()) {
        piece.delete(env.disk());
      }
      throw e;
    }
    return rewrite;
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

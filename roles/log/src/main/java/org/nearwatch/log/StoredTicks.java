package org.nearwatch.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.Runs;

/**
 * Reads a log node's ticks back from its files, as far as they are vouched for. It also reads
 * through all the files slowly, again and again, so that rot is found while the other nodes can
 * still mend it.
 */
final class StoredTicks implements TickSource {
  /** With the bytes below, a megabyte a second, which no disk notices. */
  private static final long SCRUB_MILLIS = 500;

  /** One read, of the size that a reader's is. */
  private static final int SCRUB_BYTES = 512 << 10;

  private final Loop loop;
  private final Keeper keeper;
  private final Escrow escrow;
  private final long[] scrubbed = new long[2];

  /** Where each series ended when its round began. A round that followed the end would not end. */
  private final long[] roundEnds = new long[2];

  private final Map<FrameSegment, List<Runnable>> checking = new HashMap<>();
  private int scrubTurn;
  private boolean scrubbing;

  StoredTicks(Loop loop, Keeper keeper, Escrow escrow) {
    this.escrow = escrow;
    this.loop = loop;
    this.keeper = keeper;
    loop.every(SCRUB_MILLIS, this::scrub);
  }

  @Override
  public long position() {
    return escrow.position();
  }

  @Override
  public long oldestPosition() {
    Ledger ledger = keeper.ledger();
    return ledger == null ? 0 : ledger.ticks().start();
  }

  @Override
  public boolean holds(long after) {
    Ledger ledger = keeper.ledger();
    return ledger != null && after >= oldestPosition() && !ledger.state().wasLeaptOver(after);
  }

  @Override
  public long holeEndAfter(long after) {
    Ledger ledger = keeper.ledger();
    Hole hole =
        ledger != null && holds(after) && after < position()
            ? ledger.ticks().segmentAfter(after).holeAfter(after)
            : null;
    return hole == null ? 0 : hole.end();
  }

  @Override
  public void read(long after, int maxBytes, Consumer<List<Tick>> done) {
    Ledger ledger = keeper.ledger();
    if (ledger == null) {
      done.accept(List.of());
      return;
    }
    FrameSegment segment = ledger.ticks().segmentAfter(after);
    if (!segment.isChecked()) {
      check(
          ledger,
          segment,
          () -> {
            if (segment.isChecked() && holds(after) && after < position()) {
              read(after, maxBytes, done);
            } else {
              done.accept(List.of());
            }
          });
      return;
    }
    if (segment.holeAfter(after) != null) {
      done.accept(List.of());
      return;
    }
    long through = position();
    Runs runs = ledger.state().history().runs();
    FrameSegment.Range range = segment.rangeAfter(after, maxBytes);
    loop.offload(
        () -> {
          List<Tick> ticks = new ArrayList<>();
          range.read(
              (_, end, payload) -> {
                if (end > after && end <= through) {
                  ticks.add(Tick.readStored(payload).ofRun(runs.at(end)));
                }
              });
          return ticks;
        },
        done,
        cause -> {
          keeper.readFailed(ledger, range.segment(), cause);
          done.accept(List.of());
        });
  }

  /** Reads through a segment that was taken on trust, once for all who ask meanwhile. */
  private void check(Ledger ledger, FrameSegment segment, Runnable then) {
    List<Runnable> waiting = checking.computeIfAbsent(segment, _ -> new ArrayList<>());
    waiting.add(then);
    if (waiting.size() == 1) {
      Runnable ended =
          () -> {
            checking.remove(segment);
            waiting.forEach(Runnable::run);
          };
      loop.offload(
          segment.check(),
          twin -> {
            segment.checked(twin);
            ended.run();
          },
          cause -> {
            keeper.readFailed(ledger, segment, cause);
            ended.run();
          });
    }
  }

  private void scrub() {
    Ledger ledger = keeper.ledger();
    if (ledger == null || scrubbing) {
      return;
    }
    int turn = scrubTurn;
    scrubTurn ^= 1;
    Series series = turn == 0 ? ledger.ticks() : ledger.keys();
    if (scrubbed[turn] >= Math.min(roundEnds[turn], series.end())) {
      scrubbed[turn] = 0;
      roundEnds[turn] = series.end();
      return;
    }
    scrubbed[turn] = Math.max(scrubbed[turn], series.start());
    FrameSegment segment = series.segmentAfter(scrubbed[turn]);
    Hole hole = segment.holeAfter(scrubbed[turn]);
    if (hole != null) {
      scrubbed[turn] = hole.end();
      return;
    }
    scrubbing = true;
    if (!segment.isChecked()) {
      scrubbed[turn] = segment.end();
      check(ledger, segment, () -> scrubbing = false);
      return;
    }
    FrameSegment.Range range = segment.rangeAfter(scrubbed[turn], SCRUB_BYTES);
    loop.offload(
        () -> {
          long[] reached = {0};
          range.read((_, end, _) -> reached[0] = end);
          return reached[0];
        },
        reached -> {
          scrubbing = false;
          scrubbed[turn] = reached;
        },
        cause -> {
          scrubbing = false;
          keeper.readFailed(ledger, range.segment(), cause);
        });
  }
}

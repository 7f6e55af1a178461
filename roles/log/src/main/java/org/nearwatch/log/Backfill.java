package org.nearwatch.log;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.FrameSearch.Wanted;
import org.nearwatch.log.LogCheckpoint.Listed;

/**
 * Lets the feed grow backwards, a segment at a time, while another node has older ticks that
 * readers of alerts are owed. So a new node can take part before it has them all, and one whose
 * disk was short gets them back. See journal/bug-trimmed-feed-spreads.md.
 */
final class Backfill {
  /** The segment that is being fetched. */
  static final String DRAFT = "older.tmp";

  private final Env env;
  private final Disk disk;
  private final List<Address> peers;
  private final List<String> peerNames;
  private final PresenceBoard board;
  private final Keeper keeper;
  private final Predicate<Ledger> wantsOlder;
  private boolean fetching;

  /** {@code wantsOlder} says whether a ledger has use and room for one more segment. */
  Backfill(
      Env env,
      List<Address> peers,
      List<String> peerNames,
      PresenceBoard board,
      Keeper keeper,
      Predicate<Ledger> wantsOlder) {
    this.env = env;
    this.peers = peers;
    this.peerNames = peerNames;
    this.board = board;
    this.keeper = keeper;
    this.wantsOlder = wantsOlder;
    disk = env.disk();
  }

  /** Call it after each checkpoint, which then lists no file that was trimmed. */
  void review() {
    Ledger ledger = keeper.ledger();
    NodeStatus source = ledger == null || fetching ? null : source(ledger);
    if (ledger != null && source != null) {
      fetching = true;
      new Round(ledger).begin(source.node().address());
    }
  }

  /** The node whose feed begins first, if that is of use. */
  private @Nullable NodeStatus source(Ledger ledger) {
    return peerNames.stream()
        .map(board::current)
        .filter(Objects::nonNull)
        .filter(log -> log.ready() && log.says(Signal.FEED_TRIMMED_POSITION))
        .min(Comparator.comparingDouble(log -> log.get(Signal.FEED_TRIMMED_POSITION)))
        .filter(log -> (long) log.get(Signal.FEED_TRIMMED_POSITION) < ledger.ticks().start())
        .filter(_ -> wantsOlder.test(ledger))
        .orElse(null);
  }

  /** A problem, so that no procedure goes on to the node that has those ticks. */
  void report(NodeStatus.Builder status) {
    Ledger ledger = keeper.ledger();
    NodeStatus source = ledger == null ? null : source(ledger);
    if (ledger != null && source != null) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "it is still fetching the feed through position %d, for readers of alerts, from %s"
              .formatted(ledger.ticks().start(), source.node().name()));
    }
  }

  /** Goes through one node's list of files, until anything fails or changes. */
  private final class Round {
    private final Ledger ledger;
    private final FrameSources sources;
    private List<Listed> offered = List.of();
    private long start;

    Round(Ledger ledger) {
      this.ledger = ledger;
      sources = new FrameSources(env, peers, ledger.state(), /* ownFirst= */ false);
      start = ledger.ticks().start();
    }

    void begin(Address source) {
      FetchLink link = new FetchLink(env, source);
      var any = new FeedFetch.Wish(0, 0, /* evenFromLeader= */ true, /* asWitness= */ false);
      link.ask(
          any.request(),
          in -> {
            offered = LogCheckpoint.decode(in.bytes()).filesOf(LogCheckpoint.TICKS);
            link.close();
            nextFile();
          },
          this::end);
    }

    private boolean stands() {
      return ledger.equals(keeper.ledger()) && ledger.ticks().start() == start;
    }

    private void nextFile() {
      offered = offered.stream().filter(file -> file.start() < start).toList();
      if (offered.isEmpty() || !stands() || !wantsOlder.test(ledger)) {
        end();
      } else {
        Listed file = offered.getLast();
        goOn(new Wanted(file.name(), 0, file.length(), file.start()));
      }
    }

    private void goOn(Wanted wanted) {
      if (wanted.after() == start) {
        keeper.whenIdle(() -> putInPlace(wanted));
        return;
      }
      sources.ask(
          wanted,
          given -> {
            byte[] frames = FrameSegment.framesThrough(given, end -> end <= start);
            if (frames.length == 0 || !stands()) {
              end();
            } else {
              env.loop()
                  .offload(
                      () -> append(wanted.offset(), frames),
                      _ -> goOn(wanted.past(frames)),
                      _ -> end());
            }
          });
    }

    private long append(long offset, byte[] frames) throws IOException {
      try (DiskFile draft = disk.open(DRAFT)) {
        draft.truncate(offset);
        draft.append(frames, 0, frames.length);
        draft.sync();
        return draft.size();
      }
    }

    /** No checkpoint is under way, which would delete a file that it does not list. */
    private void putInPlace(Wanted fetched) {
      if (!stands()) {
        keeper.goOn();
        end();
        return;
      }
      env.loop()
          .offload(
              ledger.takeOlder(DRAFT, fetched.name()),
              older -> {
                ledger.prepend(older);
                start = ledger.ticks().start();
                keeper.goOn();
                nextFile();
              },
              _ -> {
                keeper.goOn();
                end();
              });
    }

    private void end() {
      sources.close();
      env.loop()
          .offload(
              () -> {
                disk.delete(DRAFT);
                return disk;
              },
              _ -> fetching = false,
              _ -> fetching = false);
    }
  }
}

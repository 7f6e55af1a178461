package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.FetchServer.Request;
import org.nearwatch.log.FrameSearch.Wanted;

/**
 * One attempt to get every frame of retry keys that another log node has in some holes. It fails
 * unless each of them has said that it lacks the rest.
 */
final class KeyLoans {
  private final List<NodeSpec> peers;
  private final List<FetchLink> links;
  private final FrameSources sources;
  private final ArrayDeque<Hole> holes;
  private final Consumer<NavigableMap<Long, byte[]>> done;
  private final Consumer<IOException> failed;
  private final NavigableMap<Long, byte[]> borrowed = new TreeMap<>();

  /** {@code done} gets runs of frames, by their starts. */
  KeyLoans(
      Env env,
      List<NodeSpec> peers,
      FeedState state,
      List<Hole> holes,
      Consumer<NavigableMap<Long, byte[]>> done,
      Consumer<IOException> failed) {
    this.peers = peers;
    this.holes = new ArrayDeque<>(holes);
    this.done = done;
    this.failed = failed;
    links = peers.stream().map(peer -> new FetchLink(env, peer.address())).toList();
    sources =
        new FrameSources(
            env, peers.stream().map(NodeSpec::address).toList(), state, /* ownFirst= */ true);
  }

  void nextHole() {
    Hole hole = holes.poll();
    if (hole == null) {
      close();
      done.accept(borrowed);
    } else {
      borrow(hole, hole.start());
    }
  }

  private void borrow(Hole hole, long after) {
    if (after >= hole.end()) {
      nextHole();
      return;
    }
    sources.ask(
        new Wanted(hole.name(), hole.from(), hole.to(), after),
        given -> {
          byte[] frames = FrameSegment.framesThrough(given, end -> end <= hole.end());
          if (frames.length == 0) {
            skip(hole, after, hole.end(), 0);
          } else {
            borrowed.put(after, frames);
            borrow(hole, FrameSegment.endOf(frames));
          }
        });
  }

  /** The peers before this one have nothing from {@code after} until {@code next}. */
  private void skip(Hole hole, long after, long next, int peer) {
    if (peer == peers.size()) {
      borrow(hole, next);
      return;
    }
    links
        .get(peer)
        .ask(
            new WireWriter().u8(Request.NEXT.ordinal()).varint(after),
            in -> {
              long theirs = in.varlong();
              if (theirs > after) {
                skip(hole, after, Math.min(next, theirs), peer + 1);
              } else {
                fail(
                    peer,
                    "has some of these keys, and lends them once all log nodes have been up"
                        + " together");
              }
            },
            () ->
                fail(
                    peer,
                    "may have some of these keys, and does not answer. Start it, with this"
                        + " release"));
  }

  private void fail(int peer, String why) {
    close();
    failed.accept(
        new IOException(
            "%s %s. If it is gone for good, add --without %1$s. Nothing was changed"
                .formatted(peers.get(peer).name(), why)));
  }

  private void close() {
    sources.close();
    links.forEach(FetchLink::close);
  }
}

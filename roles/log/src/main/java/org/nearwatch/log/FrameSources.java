package org.nearwatch.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.FetchServer.Request;
import org.nearwatch.log.FrameSearch.Wanted;

/**
 * Asks the files of all log nodes for frames, one after another, and then their {@link
 * FormerSegments}. A log of one node has {@link SecondCopies} instead.
 */
final class FrameSources {
  private interface Source {
    void frames(Wanted wanted, Consumer<byte[]> given);
  }

  private final Env env;
  private final FeedState state;
  private final List<FetchLink> links;
  private final List<Source> sources = new ArrayList<>();

  /**
   * @param state of the feed whose frames are wanted
   * @param ownFirst whether this node's frames go before those of {@code peers}, or after them
   */
  FrameSources(Env env, List<Address> peers, FeedState state, boolean ownFirst) {
    this.env = env;
    this.state = state;
    links = peers.stream().map(peer -> new FetchLink(env, peer)).toList();
    links.forEach(link -> sources.add((wanted, given) -> askPeer(link, wanted, given)));
    sources.add(ownFirst ? 0 : sources.size(), (wanted, given) -> askOwnDisk("", wanted, given));
    if (peers.isEmpty()) {
      sources.add((wanted, given) -> askOwnDisk(SecondCopies.PREFIX, wanted, given));
    }
    sources.add(this::askOwnSpares);
    links.forEach(link -> sources.add((wanted, given) -> askPeersSpares(link, wanted, given)));
  }

  /** {@code given} gets some whole frames, or no bytes if nobody has the first. */
  void ask(Wanted wanted, Consumer<byte[]> given) {
    ask(0, wanted, given);
  }

  boolean hasPeers() {
    return !links.isEmpty();
  }

  /** For an operator, when no source has given the frame at an offset. */
  static String lack(String name, long offset, boolean hasPeers) {
    return FrameSegment.DamagedException.describe(name, offset)
        + (hasPeers
            ? ", and no other log node has given that part"
            : ", and there is no other copy of that part");
  }

  void close() {
    links.forEach(FetchLink::close);
  }

  private void ask(int source, Wanted wanted, Consumer<byte[]> given) {
    sources
        .get(source)
        .frames(
            wanted,
            offered -> {
              byte[] frames = FrameSegment.framesThrough(offered, _ -> true);
              if (frames.length > 0 || source + 1 == sources.size()) {
                given.accept(frames);
              } else {
                ask(source + 1, wanted, given);
              }
            });
  }

  private static void askPeer(FetchLink link, Wanted wanted, Consumer<byte[]> given) {
    link.ask(
        wanted.write(new WireWriter().u8(Request.FRAMES.ordinal())),
        in -> given.accept(in.bytes()),
        () -> given.accept(new byte[0]));
  }

  private void askOwnDisk(String prefix, Wanted wanted, Consumer<byte[]> given) {
    env.loop()
        .offload(
            () -> FrameSearch.find(env.disk(), prefix, wanted),
            given,
            _ -> given.accept(new byte[0]));
  }

  private void askPeersSpares(FetchLink link, Wanted wanted, Consumer<byte[]> given) {
    link.ask(
        wanted.write(new WireWriter().u8(Request.SPARES.ordinal())),
        in -> given.accept(shared(wanted, FormerSegments.Found.read(in))),
        () -> given.accept(new byte[0]));
  }

  private void askOwnSpares(Wanted wanted, Consumer<byte[]> given) {
    env.loop()
        .offload(
            () -> FormerSegments.find(env.disk(), wanted),
            found -> given.accept(shared(wanted, found)),
            _ -> given.accept(new byte[0]));
  }

  /** Those of the frames that are from before the two feeds may have parted. */
  private byte[] shared(Wanted wanted, FormerSegments.Found found) {
    long last = state.lastSharedWith(found.position());
    return FrameSegment.framesThrough(
        found.frames(), end -> (wanted.isTicks() ? end : state.positionOf(end)) <= last);
  }
}

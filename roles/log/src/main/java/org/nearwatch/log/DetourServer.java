package org.nearwatch.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.Text;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.LogLine;
import org.nearwatch.feed.WriteProtocol;

/**
 * Joins a {@link FeedWriter} to a log node that it cannot reach by itself. The writer's first
 * message is that node's name; all others, both ways, are {@link WriteProtocol}'s and pass unread.
 * A writer leaves only a few megabytes unanswered, which bounds what waits here.
 */
final class DetourServer implements LinkHandler {
  private final Network network;
  private final List<Address> peers;
  private @Nullable Link onward;

  private DetourServer(Network network, List<Address> peers) {
    this.network = network;
    this.peers = peers;
  }

  /** Serves detours to the other log nodes, and to nowhere else. */
  static void start(Network network, List<Address> peers) {
    network.serve(LogLine.DETOUR, _ -> new DetourServer(network, peers));
  }

  @Override
  public void onMessage(Link writer, WireReader in) {
    if (onward != null) {
      onward.send(in.array(), in.offset(), in.remaining());
      return;
    }
    String target = in.string();
    List<String> names = peers.stream().map(network::nameOf).toList();
    if (!names.contains(target)) {
      throw new MalformedException(
          "a detour must lead to one of " + names + ", got " + Text.printable(target));
    }
    onward =
        network.connect(
            peers.get(names.indexOf(target)),
            WriteProtocol.SERVICE.only(writer.version()),
            new Answers(writer));
  }

  @Override
  public void onClosed(Link writer) {
    if (onward != null) {
      onward.close();
    }
  }

  private record Answers(Link writer) implements LinkHandler {
    @Override
    public void onMessage(Link log, WireReader in) {
      writer.send(in.array(), in.offset(), in.remaining());
    }

    @Override
    public void onClosed(Link log) {
      writer.close();
    }
  }
}

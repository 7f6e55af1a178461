package org.nearwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Services;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireWriter;

class TcpLinkTest {
  private static final Format BURST = new Format("burst", 1);

  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void aTurnsFirstMessageLeavesAtOnceAndTheRestTogether() {
    assertThat(sentByEachFlush(100, 10)).containsExactly(1, 99);
  }

  @Test
  void largeMessagesDoNotWaitForTheTurnsEnd() {
    assertThat(sentByEachFlush(6, 10_000)).containsExactly(1, 2, 2, 1);
  }

  private List<Integer> sentByEachFlush(int messages, int bytes) {
    LinkHandler burst =
        (link, _) -> {
          for (int i = 0; i < messages; i++) {
            link.send(new byte[bytes], 0, bytes);
          }
        };
    List<Throwable> fatal = new ArrayList<>();
    var node = new EventLoopAdapter(fatal::add);
    var loop = new EventLoopAdapter(channel.eventLoop(), node);
    var membership = new ClusterMembership(FormatLevel.ofThisRelease());
    var services = new Services();
    services.add(BURST, _ -> burst);
    channel.pipeline().addLast(TcpLink.accepted(loop, new Warnings(loop), membership, services));
    receive(
        membership
            .own()
            .write(BURST.write(new WireWriter()))
            .varint(BURST.oldest())
            .varint(membership.level().newest()));
    channel.releaseOutbound();

    List<Integer> flushes = new ArrayList<>();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                context.flush();
                flushes.add(channel.outboundMessages().size());
                channel.releaseOutbound();
              }
            });
    receive(new WireWriter().u8(1));
    node.close();
    assertThat(fatal).isEmpty();
    return flushes;
  }

  private void receive(WireWriter message) {
    WireWriter frame = new WireWriter().i32(message.size()).raw(message.array(), 0, message.size());
    channel.writeInbound(Unpooled.wrappedBuffer(frame.toBytes()));
  }
}

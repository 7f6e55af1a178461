package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OutletTest {
  /** A socket that takes only what the test says. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel(new ChannelInboundHandlerAdapter()) {
        @Override
        protected void doWrite(ChannelOutboundBuffer unsent) {}
      };

  private final Outlet.Waiting waiting = new Outlet.Waiting();
  private final Outlet outlet = new Outlet(channel, waiting);
  private final Budget budget = new Budget(100);

  @AfterEach
  void close() {
    channel.close();
  }

  @Test
  void withoutRoomOnlyASmallWriteMayWait() {
    write(Outlet.SMALL_BYTES, false);
    write(100_000, true);
    assertThat(channel.isOpen()).isTrue();
    write(Outlet.SMALL_BYTES + 1, false);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aStuckReaderIsCutOffOnlyOnceTheBudgetIsShort() {
    write(100_000, true);
    review(100);
    assertThat(channel.isOpen()).isTrue();
    budget.take(51);
    review(1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aReaderThatTakesPartOfALongWriteEachSecondIsNotStuck() {
    budget.take(200);
    write(100_000, true);
    for (int second = 0; second < 10; second++) {
      review(1000 / Outlet.REVIEW_MILLIS);
      assertThat(channel.isOpen()).isTrue();
      channel.unsafe().outboundBuffer().removeBytes(1000);
    }
    review(2000 / Outlet.REVIEW_MILLIS);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void eachWriteOfEventsIsOneChunkAndOnlyTheEndIsAnEmptyOne() {
    var reader = new EmbeddedChannel();
    var chunks = new Outlet(reader, waiting);
    chunks.beginChunks();
    byte[] events = "x".repeat(70_000).getBytes(UTF_8);
    var expected = new StringBuilder();
    for (int length : new int[] {1, 15, 16, 0, 255, 256, 4096, 65_535, 65_536}) {
      var _ = chunks.writeEvents(events, length, true);
      expected.append(length == 0 ? "" : "%x\r\n%s\r\n".formatted(length, "x".repeat(length)));
    }
    var _ = chunks.endEvents();
    assertThat(chunks.writeEvents(events, 1, true).isSuccess()).isFalse();
    chunks.endEventsNow();

    var sent = new StringBuilder();
    reader.outboundMessages().forEach(each -> sent.append(((ByteBuf) each).toString(UTF_8)));
    reader.finishAndReleaseAll();
    assertThat(sent).hasToString(expected + "0\r\n\r\n");
  }

  private void write(int length, boolean hasRoom) {
    var _ = outlet.write(Unpooled.wrappedBuffer(new byte[length]), length, hasRoom);
  }

  private void review(int times) {
    for (int n = 0; n < times; n++) {
      waiting.review(budget);
    }
  }
}

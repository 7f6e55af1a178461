package org.nearwatch.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Services;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.Text;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a link. An empty frame only keeps it alive. The first frame each way is the same in
 * every release, though a later one may add to its end:
 *
 * <pre>
 *   greeting  service, the dialler's newest version of it, badge, its oldest version
 *   refusal   reason, badge
 *   consent   an empty string, badge, a log node's name, the version to speak, the format level
 * </pre>
 */
final class TcpLink extends SimpleChannelInboundHandler<ByteBuf> implements Link {
  /** Several fit in the silence that closes a link, so one late pulse is harmless. */
  static final int PULSE_MILLIS = 1000;

  /** A name or a refusal fits, and a stranger cannot make this node allocate more. */
  private static final int GREETING_BYTES = 512;

  /** One record of TLS. Beyond it, waiting for more messages saves little. */
  private static final int GATHERED_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(TcpLink.class);
  private static final String STRANGER = "it is of another cluster";
  private static final LinkHandler DEAF = (_, _) -> {};

  private record Call(Address address, Format service) {}

  private final EventLoopAdapter loop;
  private final Warnings warnings;
  private final ClusterMembership membership;
  private final FrameAssembler frames = new FrameAssembler();
  private final Services services;
  private final @Nullable Call wanted;
  private ClusterMembership.@Nullable Badge shown;
  private long peersCluster;
  private int version;
  private String answeredBy = "";
  private LinkHandler handler;
  private @Nullable Channel channel;
  private boolean open;
  private boolean closed;
  private boolean sentSincePulse;
  private boolean gathering;
  private int gatheredBytes;

  /** Silence is counted in pulses, not time, so that this node's own stall closes nothing. */
  private int silentPulses;

  private TcpLink(
      EventLoopAdapter loop,
      Warnings warnings,
      ClusterMembership membership,
      Services services,
      @Nullable Call wanted,
      LinkHandler handler) {
    this.membership = membership;
    this.loop = loop;
    this.warnings = warnings;
    this.services = services;
    this.wanted = wanted;
    this.handler = handler;
  }

  static TcpLink dialled(
      EventLoopAdapter loop,
      Warnings warnings,
      ClusterMembership membership,
      Address address,
      Format service,
      LinkHandler handler) {
    return new TcpLink(
        loop, warnings, membership, new Services(), new Call(address, service), handler);
  }

  static TcpLink accepted(
      EventLoopAdapter loop, Warnings warnings, ClusterMembership membership, Services services) {
    return new TcpLink(loop, warnings, membership, services, null, DEAF);
  }

  @Override
  public void send(byte[] data, int from, int length) {
    if (length < 1 || length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message cannot have " + length + " bytes");
    }
    if (isOpen() && isStillTrusted()) {
      write(data, from, length);
    }
  }

  /**
   * Closes a link that was opened before this node knew what it knows now, unless the other end
   * named this very cluster. The next one is then judged afresh.
   */
  private boolean isStillTrusted() {
    ClusterMembership.Badge own = membership.own();
    if (own.cluster() != peersCluster && !own.equals(shown)) {
      fail();
    }
    return !closed;
  }

  private WireWriter withBadge(WireWriter frame) {
    shown = membership.own();
    return shown.write(frame);
  }

  private void write(WireWriter frame) {
    write(frame.array(), 0, frame.size());
  }

  /**
   * The first message in a turn of the loop leaves at once, since long work may follow it. The rest
   * share a system call at the turn's end.
   */
  private void write(byte[] data, int from, int length) {
    if (channel == null) {
      return;
    }
    ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + length);
    channel.write(frame.writeIntLE(length).writeBytes(data, from, length));
    gatheredBytes += Integer.BYTES + length;
    if (!gathering || gatheredBytes >= GATHERED_BYTES) {
      flush();
    }
    if (!gathering) {
      gathering = true;
      loop.execute(this::endTurn);
    }
    sentSincePulse = true;
    if (channel.isActive() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      LOG.warn("closing the link to {}: too much is unsent", channel.remoteAddress());
      fail();
    }
  }

  private void endTurn() {
    gathering = false;
    flush();
  }

  private void flush() {
    if (channel != null && gatheredBytes > 0) {
      gatheredBytes = 0;
      channel.flush();
    }
  }

  @Override
  public boolean isOpen() {
    return open && !closed;
  }

  @Override
  public int version() {
    return version;
  }

  @Override
  public String answeredBy() {
    return answeredBy;
  }

  /** Whether the other end has answered the greeting, even if the link has closed since. */
  boolean wasAccepted() {
    return open;
  }

  int silentPulses() {
    return silentPulses;
  }

  /**
   * Whether the other end should have been heard by now. An idle one speaks in every second pulse.
   */
  boolean isOverdue() {
    return silentPulses > (open ? 2 : 0);
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public boolean isWritable() {
    return isOpen() && channel != null && channel.isWritable();
  }

  @Override
  public void close() {
    handler = DEAF;
    closed = true;
    if (channel != null && open) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else {
      fail();
    }
  }

  /** Closes at once, and tells the handler in a later task. */
  void fail() {
    if (!closed) {
      closed = true;
      loop.execute(() -> handler.onClosed(this));
    }
    // Closing from the first handler goes past TLS, which would say goodbye. In mid-handshake it
    // does so in clear text, to a peer that already expects ciphertext and reports a broken link.
    ChannelHandlerContext first = channel == null ? null : channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  void pulse() {
    if (++silentPulses > SILENCE_MILLIS / PULSE_MILLIS) {
      fail();
    } else if (isOpen() && isStillTrusted() && !sentSincePulse) {
      write(new WireWriter(0));
    }
    sentSincePulse = false;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (wanted != null) {
      Format service = wanted.service();
      WireWriter greeting = new WireWriter().string(service.name()).varint(service.version());
      write(withBadge(greeting).varint(service.oldest()).varint(membership.level().newest()));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    while (!closed && in.isReadable()) {
      if (open) {
        silentPulses = 0;
      }
      byte[] frame = frames.next(in, open ? MAX_MESSAGE_BYTES : GREETING_BYTES);
      if (frame == null || frame.length == 0) {
        continue;
      }
      if (open) {
        if (isStillTrusted()) {
          handler.onMessage(this, new WireReader(frame));
        }
      } else if (wanted == null) {
        greet(new WireReader(frame));
      } else {
        hearAnswer(wanted, new WireReader(frame));
      }
    }
  }

  private void greet(WireReader greeting) {
    Services.Served served = services.find(greeting.string());
    int newest = greeting.varint();
    if (served == null) {
      refuse("the node does not serve that");
      return;
    }
    if (greeting.remaining() <= ClusterMembership.Badge.BYTES) {
      refuse(
          "%s version %d is unknown from a release before 0.4.0, which cannot run beside later ones"
              .formatted(served.format().name(), newest));
      return;
    }
    ClusterMembership.Badge caller = ClusterMembership.Badge.read(greeting);
    OptionalInt agreed = served.format().agree(greeting.varint(), newest);
    if (agreed.isEmpty()) {
      refuse(served.format().unknownVersion(newest) + ", so the two releases cannot run together");
      return;
    }
    if (isOfEarlierRelease(greeting) && !membership.wasFinalized()) {
      refuse(FormatLevel.NOT_IN_TURN);
      return;
    }
    if (caller.isStrangerTo(membership.own())) {
      refuse(STRANGER);
      return;
    }
    peersCluster = caller.cluster();
    open = true;
    version = agreed.getAsInt();
    WireWriter consent = withBadge(new WireWriter().string("")).string(membership.logName());
    FormatLevel level = membership.level();
    write(consent.varint(version).varint(level.current()).varint(level.newest()));
    LinkHandler accepted = served.acceptor().apply(this);
    if (!closed) {
      handler = accepted;
      handler.onOpen(this);
    }
  }

  /** From 0.6.0 on, a greeting and a consent end with the highest level that the release knows. */
  private static boolean isOfEarlierRelease(WireReader rest) {
    return !rest.hasMore();
  }

  private void refuse(String reason) {
    open = true;
    write(withBadge(new WireWriter().string(reason)));
    close();
  }

  private void hearAnswer(Call call, WireReader answer) {
    String refusal = answer.string();
    if (!refusal.isEmpty()) {
      warn("it refused " + call.service().name() + ": " + Text.printable(refusal));
    }
    ClusterMembership.Badge called = ClusterMembership.Badge.read(answer);
    peersCluster = called.cluster();
    // A log node that answers where a node of another role was called says nothing of our log.
    boolean serves = refusal.isEmpty() || refusal.equals(STRANGER);
    if (serves && membership.meets(call.address(), called) && refusal.isEmpty()) {
      hearConsent(call.service(), called, answer);
    } else {
      fail();
    }
  }

  private void hearConsent(Format service, ClusterMembership.Badge called, WireReader rest) {
    answeredBy = rest.string();
    version = rest.varint();
    if (service.agree(version, version).isEmpty()) {
      throw new MalformedException(service.unknownVersion(version));
    }
    int level = rest.varint();
    boolean isOfTheLog = called.kind() == ClusterMembership.Kind.LOG;
    membership.hearOf(level);
    if (isOfEarlierRelease(rest) && !membership.wasFinalized()) {
      if (isOfTheLog) {
        throw FormatLevel.notInTurn();
      }
      throw new MalformedException(FormatLevel.NOT_IN_TURN);
    }
    // Any other may still have its level from the folder of another cluster.
    if (isOfTheLog) {
      membership.level().expect(level);
    }
    open = true;
    handler.onOpen(this);
  }

  private void warn(String cause) {
    if (warnings.isNews(cause)) {
      LOG.warn("closing the link {}: {}", channel, cause);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (isWritable()) {
      loop.execute(
          () -> {
            if (isWritable()) {
              handler.onWritable(this);
            }
          });
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    switch (cause) {
      case IOException _ -> LOG.debug("the link {} broke", channel, cause);
      case MalformedException _, DecoderException _ -> warn(String.valueOf(cause.getMessage()));
      default -> loop.fail(cause);
    }
    fail();
  }
}

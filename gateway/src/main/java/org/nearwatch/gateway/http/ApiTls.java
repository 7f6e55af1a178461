package org.nearwatch.gateway.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import org.nearwatch.core.cluster.Keys;

/** The API's side of TLS. */
final class ApiTls {
  private ApiTls() {}

  /**
   * Loads the certificate and its key. Nothing but a handshake tells whether they belong together,
   * so it makes one, in memory. Its client checks the signature alone: trust is the callers'
   * affair.
   */
  static SslContext load(Keys keys) throws IOException {
    var certificate = keys.apiCertificate().toFile();
    SslContext context = SslContextBuilder.forServer(certificate, keys.apiKey().toFile()).build();
    SslContext trusting =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(trusting.newHandler(ByteBufAllocator.DEFAULT));
    try {
      for (boolean spoke = true; spoke; ) {
        spoke = relay(client, server) || relay(server, client);
      }
    } catch (DecoderException e) {
      throw new IOException(
          "%s must be the key of %s, but a handshake with them fails: %s"
              .formatted(keys.apiKey(), certificate, e.getMessage()),
          e);
    } finally {
      client.releaseOutbound();
      server.releaseOutbound();
    }
    return context;
  }

  private static boolean relay(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }
}

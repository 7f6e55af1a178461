package org.nearwatch.gateway.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.gateway.access.Certificates;

/**
 * The API's side of TLS. Netty takes BoringSSL where the jar has a build of it, whose handshakes
 * cost a fraction of the JDK's and need no warming up.
 */
final class ApiTls {
  /** Named, since BoringSSL would also allow Netty's defaults that lack forward secrecy. */
  private static final List<String> CIPHERS =
      List.of(
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA",
          "TLS_ECDHE_RSA_WITH_AES_256_CBC_SHA",
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256");

  private ApiTls() {}

  /**
   * Loads the certificate and its key. Nothing but a handshake tells whether they belong together,
   * so it makes one, in memory. Its client checks the signature alone: trust is the callers'
   * affair.
   */
  static SslContext load(Keys keys) throws IOException {
    var certificate = keys.apiCertificate().toFile();
    SslContext context =
        SslContextBuilder.forServer(certificate, keys.apiKey().toFile())
            .sslProvider(providerFor(certificate))
            .protocols("TLSv1.3", "TLSv1.2")
            .ciphers(CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
            // Netty would deflate the certificates anew for each client: a tenth of a handshake.
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build())
            .build();
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      // TLS 1.3 resumes only by tickets. Given no keys for them, BoringSSL rotates its own.
      sessions.setTicketKeys(new OpenSslSessionTicketKey[0]);
    }
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    var client =
        new EmbeddedChannel(trustingClient(SslProvider.JDK).newHandler(ByteBufAllocator.DEFAULT));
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

  /** For calls that never leave this process. It checks the server's signature, not its name. */
  static SslContext trustingClient(SslProvider provider) throws IOException {
    return SslContextBuilder.forClient()
        .sslProvider(provider)
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** Netty cannot give BoringSSL other kinds of key, such as Ed25519 and RSA-PSS. */
  private static SslProvider providerFor(File certificate) throws IOException {
    String algorithm = Certificates.read(certificate.toPath()).getPublicKey().getAlgorithm();
    return algorithm.equals("EC") || algorithm.equals("RSA")
        ? SslContext.defaultServerProvider()
        : SslProvider.JDK;
  }

  private static boolean relay(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }
}

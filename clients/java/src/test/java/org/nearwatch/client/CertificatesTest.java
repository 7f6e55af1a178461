package org.nearwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CertificatesTest {
  private static final String PASSWORD = "unimportant";

  @Test
  void aBadCertificateIsFinalOnlyIfEveryGatewayHasOne(@TempDir Path folder) throws Exception {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpsServer untrusted = HttpsServer.create(anyPort, 0);
    untrusted.setHttpsConfigurator(new HttpsConfigurator(selfSigned(folder.resolve("key.p12"))));
    untrusted.start();
    // Its first answer sends the client on, so the client meets the other wherever it begins.
    HttpServer sound = HttpServer.create(anyPort, 0);
    var asked = new AtomicBoolean();
    sound.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(asked.getAndSet(true) ? 200 : 503, -1);
          exchange.close();
        });
    sound.start();
    String bad = "https://127.0.0.1:" + untrusted.getAddress().getPort();
    String good = "http://127.0.0.1:" + sound.getAddress().getPort();
    try (Nearwatch mixed = Nearwatch.at(bad, good).connect();
        Nearwatch lost = Nearwatch.at(bad, bad + "/b").patience(Duration.ofHours(1)).connect()) {
      assertThat(mixed.call("GET", "/healthz")).isEmpty();
      assertThatThrownBy(() -> lost.call("GET", "/healthz"))
          .isInstanceOfSatisfying(
              NearwatchException.class,
              failure -> {
                assertThat(failure.status()).isEqualTo(495);
                assertThat(failure.isPassing()).isFalse();
              });
    } finally {
      untrusted.stop(0);
      sound.stop(0);
    }
  }

  private static SSLContext selfSigned(Path file) throws Exception {
    var keytool = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin/keytool") + "");
    keytool.command().addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=stranger"));
    keytool.command().addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    assertThat(keytool.start().waitFor()).isZero();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    return tls;
  }
}

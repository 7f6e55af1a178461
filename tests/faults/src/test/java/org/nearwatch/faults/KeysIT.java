package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.nearwatch.faults.record.RandomGateways;

/** A cluster with keys serves its own, and no one else. */
class KeysIT {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String TLS_ALERT = "\u0015";

  private static Path keys;
  private static Path otherKeys;
  private static Cluster cluster;

  @BeforeAll
  static void start() throws Exception {
    Path dir = Programs.freshFolder("keys");
    keys = dir.resolve("keys");
    otherKeys = dir.resolve("other keys");
    for (Path folder : List.of(keys, otherKeys)) {
      Programs.run(Programs.nearwatch(List.of("keys", folder.toString())));
    }
    cluster = new Cluster(dir, Cluster.PORT, Cluster.SMALLEST, 256, keys);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  /** The ports come from the kernel, so that one which no document mentions is tried too. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void everyInternalPortAnswersOnlyTheClustersNodeCertificate() throws Exception {
    for (NodeProcess node : cluster.nodes) {
      List<Integer> ports = listeningPorts(node.pid());
      ports.removeIf(port -> port == cluster.urls.getFirst().getPort());
      assertThat(ports).as("%s's ports", node).hasSize(node.role.equals("log") ? 2 : 1);
      for (int port : ports) {
        String what = node + " on " + port;
        assertThat(greet(port, identity(keys, "node"))).as(what).isNotEmpty();
        assertThat(greet(port, null)).as("%s, with no certificate", what).isEmpty();
        assertThat(greet(port, identity(keys, "api"))).as("%s, with the API's", what).isEmpty();
        assertThat(greet(port, identity(otherKeys, "node"))).as("%s, a stranger", what).isEmpty();
        assertThat(Wire.greet(new Socket(LOOPBACK, port), "feed-read"))
            .as("%s, without TLS", what)
            .matches(heard -> heard.isEmpty() || heard.startsWith(TLS_ALERT));
      }
    }
    cluster.awaitHealthy();
  }

  @Test
  void eachRouteWantsItsKindOfToken() throws Exception {
    record Route(String method, String path, String kind) {}
    List<Route> routes =
        List.of(
            new Route("POST", "/v1/posts", "post"),
            new Route("POST", "/v1/subscriptions", "subscribe"),
            new Route("GET", "/v1/subscriptions/x", "subscribe"),
            new Route("DELETE", "/v1/subscriptions/x", "subscribe"),
            new Route("GET", "/v1/subscriptions/x/events", "subscribe"),
            new Route("POST", "/v1/subscriptions/x/token", "subscribe"),
            new Route("POST", "/v1/watch", "subscribe"),
            new Route("GET", "/v1/alerts?part=x", "changes"),
            new Route("GET", "/v1/feed", "operate"),
            new Route("GET", "/v1/cluster", "operate"),
            new Route("GET", "/v1/plan", "operate"),
            new Route("GET", "/metrics", "operate"),
            new Route("POST", "/v1/planner/resume", "operate"),
            new Route("POST", "/v1/cluster/finalize", "operate"),
            new Route("POST", "/v1/nodes/x/drain", "operate"),
            new Route("DELETE", "/v1/nodes/x", "operate"));
    for (Route route : routes) {
      assertThat(status(route.method(), route.path(), null)).as("%s", route).isEqualTo(401);
      assertThat(status(route.method(), route.path(), Cluster.token(otherKeys, "operate")))
          .as("%s, with a stranger's token", route)
          .isEqualTo(401);
      for (String kind : List.of("post", "subscribe", "changes", "operate")) {
        int status = status(route.method(), route.path(), Cluster.token(keys, kind));
        assertThat(status == 401 || status == 403)
            .as("%s refuses a token to %s", route, kind)
            .isEqualTo(!kind.equals(route.kind()) && !kind.equals("operate"));
      }
    }
  }

  @Test
  void promisesHoldOverTls() throws Exception {
    try (var load = new Load(cluster)) {
      load.awaitService();
      load.awaitService();
      load.assertPromisesKept();
    }
  }

  private static int status(String method, String path, String token) throws Exception {
    try (var caller = new RandomGateways(cluster.urls, token, keys.resolve("ca.crt"))) {
      return caller.call(method, path, "").statusCode();
    }
  }

  private static String greet(int port, KeyManager[] identity) throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(identity, RandomGateways.trusting(keys.resolve("ca.crt")).getTrustManagers(), null);
    var socket = (SSLSocket) tls.getSocketFactory().createSocket(LOOPBACK, port);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    return Wire.greet(socket, "feed-read");
  }

  static KeyManager[] identity(Path folder, String name) throws Exception {
    Certificate certificate;
    try (InputStream pem = Files.newInputStream(folder.resolve(name + ".crt"))) {
      certificate = CertificateFactory.getInstance("X.509").generateCertificate(pem);
    }
    String encoded = Files.readString(folder.resolve(name + ".key")).replaceAll("-----.*-----", "");
    var key =
        KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(encoded)));
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(name, key, new char[0], new Certificate[] {certificate});
    var managers = KeyManagerFactory.getInstance("SunX509");
    managers.init(store, new char[0]);
    return managers.getKeyManagers();
  }

  private static List<Integer> listeningPorts(long pid) throws IOException {
    Path process = Path.of("/proc", Long.toString(pid));
    Set<String> open = new HashSet<>();
    try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          open.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It has been closed since.
        }
      }
    }
    List<Integer> ports = new ArrayList<>();
    for (Path table : List.of(process.resolve("net/tcp"), process.resolve("net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] cell = line.trim().split("\\s+", -1);
        if (cell[3].equals("0A") && open.contains("socket:[" + cell[9] + "]")) {
          ports.add(Integer.parseInt(cell[1].substring(cell[1].indexOf(':') + 1), 16));
        }
      }
    }
    return ports;
  }
}

package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Post;
import org.nearwatch.client.Subscription;
import org.nearwatch.faults.record.ApiJson;

/** {@code nearwatch forward} between a cluster with keys and a webhook that speaks TLS. */
class ForwardWithKeysIT {
  private static final String SECRET = "abcd".repeat(8);

  private final Set<Long> taken = ConcurrentHashMap.newKeySet();
  private final List<Process> forwarders = new ArrayList<>();
  private Path folder;
  private String command;

  @Test
  void itNeedsItsTokenAndTrustsOnlyWhomItWasToldTo() throws Exception {
    folder = Programs.freshFolder("forward-keys");
    Path keys = folder.resolve("keys");
    for (String name : List.of("keys", "site")) {
      Programs.run(Programs.nearwatch(List.of("keys", folder.resolve(name).toString())));
    }
    Files.writeString(folder.resolve("secret"), "whsec_" + SECRET);
    HttpsServer hook = startWebhook();
    try (var cluster = new Cluster(folder, Cluster.PORT, Cluster.SMALLEST, 256, keys)) {
      String[] urls = cluster.urls.stream().map(URI::toString).toArray(String[]::new);
      command =
          "forward --secret-file secret --state state --url %s --webhook https://127.0.0.1:%d/path"
              .formatted(String.join(",", urls), hook.getAddress().getPort());
      String token = Cluster.token(keys, "changes");
      try (Nearwatch client =
          Nearwatch.at(urls)
              .token(Cluster.token(keys, "operate"))
              .trust(keys.resolve("ca.crt"))
              .patience(Programs.PATIENCE)
              .connect()) {
        client.subscribe(Subscription.alerting(10, 10).within(5000)).join();

        assertThat(start(Cluster.token(keys, "post"), "keys", "").waitFor()).isEqualTo(1);
        assertThat(log()).contains("token");
        Process misled = start(token, "site", "");
        await("a word of the cluster's certificate", () -> log().contains("certif"));
        misled.destroyForcibly().waitFor();
        assertThat(folder.resolve("state")).doesNotExist();

        Process wary = start(token, "keys", "");
        await("the first place", () -> Files.exists(folder.resolve("state")));
        long first = client.post(Post.of(10, 10, "House")).join().position();
        await("a word of the webhook's certificate", () -> log().contains("certif"));
        wary.destroyForcibly().waitFor();
        assertThat(taken).isEmpty();
        assertThat(log()).doesNotContain(token, SECRET, "/path");

        start(token, "keys", trustInTheSite());
        await("the alert that was held back", () -> taken.contains(first));
        for (NodeProcess gateway : cluster.withRole("gateway")) {
          gateway.kill();
          gateway.start();
          cluster.awaitHealthy();
        }
        long second = client.post(Post.of(10, 10, "House")).join().position();
        await("an alert after the gateways' return", () -> taken.contains(second));
        assertThat(taken).containsExactlyInAnyOrder(first, second);
      }
    } finally {
      forwarders.forEach(Process::destroyForcibly);
      hook.stop(0);
    }
  }

  private HttpsServer startWebhook() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(KeysIT.identity(folder.resolve("site"), "api"), null, null);
    var hook = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    hook.setHttpsConfigurator(new HttpsConfigurator(tls));
    hook.createContext("/", this::receive);
    hook.start();
    return hook;
  }

  /** Gives the JVM's options, as the manual has them. */
  private String trustInTheSite() throws Exception {
    String keytool = System.getProperty("java.home") + "/bin/keytool";
    String options = " -importcert -noprompt -file site/ca.crt -keystore trust -storepass public";
    Programs.run(new ProcessBuilder((keytool + options).split(" ")).directory(folder.toFile()));
    return "-Djavax.net.ssl.trustStore=trust -Djavax.net.ssl.trustStorePassword=public";
  }

  private Process start(String token, String keys, String javaOptions) throws IOException {
    ProcessBuilder forward = Programs.nearwatch(List.of(command.split(" ")));
    forward.environment().put("NEARWATCH_TOKEN", token);
    forward.environment().put("NEARWATCH_CA", keys + "/ca.crt");
    forward.environment().put("NEARWATCH_JAVA_OPTS", javaOptions);
    forward.directory(folder.toFile()).redirectOutput(folder.resolve("log").toFile());
    forwarders.add(forward.start());
    return forwarders.getLast();
  }

  private String log() throws IOException {
    return Files.readString(folder.resolve("log"));
  }

  private void receive(HttpExchange exchange) throws IOException {
    ApiJson.parse(new String(exchange.getRequestBody().readAllBytes(), UTF_8))
        .path("events")
        .forEach(event -> taken.add(event.at("/post/position").asLong()));
    exchange.sendResponseHeaders(204, -1);
    exchange.close();
  }
}

package org.nearwatch.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.LogAddresses;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** log-1 runs at the address that the caller's cluster file gives for log-3. */
class MovedLogTest {
  private static final Format WHO = new Format("who", 1);

  @TempDir Path folder;
  private final List<NodeRuntime> runtimes = new ArrayList<>();
  private final BlockingQueue<Throwable> fatal = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() throws IOException {
    for (NodeRuntime runtime : runtimes) {
      runtime.close();
    }
    assertThat(fatal).isEmpty();
  }

  @Test
  void aLogNodeIsNotTakenForTheOneWhoseAddressItHas() throws Exception {
    Address reused = serve("log-1").address();
    LogAddresses logs = listing(reused);
    NodeRuntime caller = runtime();

    BlockingQueue<String> third = call(caller, logs, reused);
    assertThat(third.poll(60, SECONDS)).isEqualTo("closed");

    NodeSpec moved = serve("log-3");
    caller.start(
        env -> {
          logs.learn(List.of(moved));
          return env;
        });
    assertThat(firstAnswer(third)).isEqualTo("log-3");
  }

  @Test
  void aLogNodeIsFoundWhereItAnswersForAnother() throws Exception {
    Address reused = serve("log-1").address();
    LogAddresses logs = listing(reused);
    NodeRuntime caller = runtime();

    assertThat(call(caller, logs, reused).poll(60, SECONDS)).isNotNull();

    assertThat(call(caller, logs, Address.NOWHERE).poll(60, SECONDS)).isEqualTo("log-1");
  }

  private static LogAddresses listing(Address third) {
    return new LogAddresses(
        new ClusterSpec(
            List.of(log("log-1", Address.NOWHERE), log("log-3", third)), Settings.DEFAULTS));
  }

  private static NodeSpec log(String name, Address address) {
    return new NodeSpec(name, Role.LOG, name, address, 0);
  }

  private static String firstAnswer(BlockingQueue<String> heard) throws InterruptedException {
    String word = "closed";
    for (int tries = 0; tries < 100 && "closed".equals(word); tries++) {
      word = heard.poll(60, SECONDS);
    }
    return word;
  }

  private static BlockingQueue<String> call(NodeRuntime caller, LogAddresses logs, Address listed) {
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    LinkHandler asking =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            link.send(new WireWriter().bool(true));
          }

          @Override
          public void onMessage(Link link, WireReader answer) {
            heard.add(answer.string());
          }

          @Override
          public void onClosed(Link link) {
            heard.add("closed");
          }
        };
    caller.start(env -> new Redial(logs.followedIn(env), () -> listed, WHO, asking));
    return heard;
  }

  private NodeSpec serve(String name) throws IOException {
    NodeRuntime runtime = runtime();
    runtime.start(
        env -> {
          env.network().serve(WHO, _ -> (link, _) -> link.send(new WireWriter().string(name)));
          return env;
        });
    NodeSpec self;
    try (ServerSocket free = new ServerSocket(0)) {
      self = log(name, new Address("127.0.0.1", free.getLocalPort()));
    }
    runtime.listen(self);
    return self;
  }

  private NodeRuntime runtime() throws IOException {
    runtimes.add(new NodeRuntime(folder.resolve("node-" + runtimes.size()), null, fatal::add));
    return runtimes.getLast();
  }
}

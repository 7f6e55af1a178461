package org.nearwatch.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

class NodeRuntimeTest {
  private static final Format ECHO = new Format("echo", 1);
  private static final String LONG_TEXT = "x".repeat(3_000_000);

  @TempDir Path folder;
  private final List<NodeRuntime> runtimes = new ArrayList<>();
  private final BlockingQueue<Throwable> fatal = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() throws IOException {
    for (NodeRuntime runtime : runtimes) {
      runtime.close();
    }
  }

  @Test
  void aLinkCarriesWholeMessages() throws Exception {
    assertThat(call(echo(null), null, ECHO)).isEqualTo(LONG_TEXT);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aChoreRunsAtALowerPriorityThanOtherWork() throws Exception {
    Loop loop = runtime(null).start(Env::loop);
    BlockingQueue<Integer> heard = new LinkedBlockingQueue<>();
    loop.offloadChore(NodeRuntimeTest::niceness, heard::add, fatal::add);
    assertThat(heard.take()).isGreaterThanOrEqualTo(Math.min(19, niceness() + 1));
    loop.offload(NodeRuntimeTest::niceness, heard::add, fatal::add);
    assertThat(heard.take()).isEqualTo(niceness());
  }

  @Test
  void spareWorkHoldsUpNeitherTheDiskNorWorkThatIsAwaited() throws Exception {
    Loop loop = runtime(null).start(Env::loop);
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    var released = new CompletableFuture<String>();
    try {
      for (int n = 0; n < 100; n++) {
        loop.compute(Loop.Haste.SPARE, released::join, _ -> {});
      }
      loop.compute(Loop.Haste.AWAITED, () -> "computed", heard::add);
      assertThat(heard.poll(60, SECONDS)).isEqualTo("computed");
      for (int n = 0; n < 100; n++) {
        loop.compute(Loop.Haste.AWAITED, released::join, _ -> {});
      }
      loop.offload(() -> "written", heard::add, fatal::add);
      assertThat(heard.poll(60, SECONDS)).isEqualTo("written");
    } finally {
      released.complete("");
    }
  }

  @Test
  void aNameServerThatHangsHoldsUpNeitherTheDiskNorOtherLinks() throws Exception {
    int hosts = 100;
    NodeRuntime runtime = runtime(null);
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    try {
      runtime.start(
          env -> {
            for (int n = 0; n < hosts; n++) {
              env.network()
                  .connect(new Address(n + SilentNameServer.DOMAIN, 1), ECHO, (_, _) -> {});
            }
            env.loop().offload(() -> "written", heard::add, fatal::add);
            return env;
          });
      assertThat(heard.poll(60, SECONDS)).isEqualTo("written");
      assertThat(callFrom(runtime, echo(null), ECHO)).isEqualTo(LONG_TEXT);
    } finally {
      SilentNameServer.ANSWERS.release(hosts);
    }
  }

  private static int niceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }

  @Test
  void anUnknownVersionIsRefused() throws Exception {
    assertThat(call(echo(null), null, new Format("echo", 2))).isEqualTo("closed");
  }

  @Test
  void anUnknownVersionIsRefusedByNameWhateverFollowsIt() throws Exception {
    Address server = echo(null);
    byte[] greeting = new Format("echo", 2).write(new WireWriter()).toBytes();
    try (Socket socket = new Socket(server.host(), server.port())) {
      WireWriter frame = new WireWriter().i32(greeting.length).raw(greeting, 0, greeting.length);
      socket.getOutputStream().write(frame.toBytes());
      assertThat(socket.getInputStream().readAllBytes())
          .asString(StandardCharsets.ISO_8859_1)
          .contains("echo version 2 is unknown");
    }
  }

  @Test
  void bothEndsSeeTheNewestVersionThatTheyShare() throws Exception {
    Format second = ECHO.raisedAt(2);
    Format third = second.raisedAt(3);
    assertThat(versionsSeen(ECHO, third)).containsExactly(1, 1);
    assertThat(versionsSeen(third, second)).containsExactly(2, 2);
    assertThat(versionsSeen(third, third)).containsExactly(3, 3);
    assertThat(versionsSeen(third.at(2), third)).containsExactly(2, 2);
  }

  private List<Integer> versionsSeen(Format dialled, Format served) throws Exception {
    BlockingQueue<Integer> seen = new LinkedBlockingQueue<>();
    NodeRuntime server = runtime(null);
    Address address = serveEcho(server);
    server.start(
        env -> {
          env.network()
              .serve(
                  served,
                  link -> {
                    seen.add(link.version());
                    link.send(new WireWriter().u8(0));
                    return (_, _) -> {};
                  });
          return env;
        });
    runtime(null)
        .start(
            env -> env.network().connect(address, dialled, (link, _) -> seen.add(link.version())));
    return Arrays.asList(seen.poll(60, SECONDS), seen.poll(60, SECONDS));
  }

  @Test
  void aCallerWithNoVersionInCommonIsToldSo() throws Exception {
    Address server = echo(null);
    byte[] greeting = new WireWriter().string("echo").varint(3).i64(0).u8(0).varint(2).toBytes();
    try (Socket socket = new Socket(server.host(), server.port())) {
      WireWriter frame = new WireWriter().i32(greeting.length).raw(greeting, 0, greeting.length);
      socket.getOutputStream().write(frame.toBytes());
      assertThat(socket.getInputStream().readAllBytes())
          .asString(StandardCharsets.ISO_8859_1)
          .contains("echo version 3 is unknown: this release reads version 1, so the two");
    }
  }

  @Test
  void aCallerOfAnEarlierReleaseIsRefusedAtTheFirstLevelOnly() throws Exception {
    NodeRuntime runtime = runtime(null);
    Address server = serveEcho(runtime);
    WireWriter greeting = new WireWriter().string("echo").varint(1).i64(0).u8(0).varint(1);
    assertThat(answerTo(server, greeting)).isEqualTo(FormatLevel.NOT_IN_TURN);

    runtime.start(Env::level).reach(2);

    assertThat(answerTo(server, greeting)).isEmpty();
  }

  @Test
  void aNodeStopsIfItsLogRunsAnEarlierReleaseAtTheFirstLevel() throws Exception {
    try (var log = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = new Address(log.getInetAddress().getHostAddress(), log.getLocalPort());
      runtime(null).start(env -> env.network().connect(address, ECHO, (_, _) -> {}));
      try (Socket socket = log.accept()) {
        var badge = new ClusterMembership.Badge(7, ClusterMembership.Kind.LOG);
        send(socket, badge.write(new WireWriter().string("")).string("log-1").varint(1).varint(1));

        assertThat(fatal.poll(60, SECONDS)).hasMessageContaining(FormatLevel.NOT_IN_TURN);
      }
    }
  }

  /** The reason for a refusal, which is empty in a consent. */
  private static String answerTo(Address server, WireWriter greeting) throws IOException {
    try (Socket socket = new Socket(server.host(), server.port())) {
      send(socket, greeting);
      int length = new WireReader(socket.getInputStream().readNBytes(Integer.BYTES)).i32();
      return new WireReader(socket.getInputStream().readNBytes(length)).string();
    }
  }

  private static void send(Socket socket, WireWriter message) throws IOException {
    WireWriter frame = new WireWriter().i32(message.size()).raw(message.array(), 0, message.size());
    socket.getOutputStream().write(frame.toBytes());
  }

  @Test
  void aFolderOfALaterLevelIsRefusedAndLeftAlone() throws Exception {
    int later = FormatLevel.ofThisRelease().newest() + 1;
    LevelMark.write(folder, later);

    assertThatThrownBy(() -> new NodeRuntime(folder, null, fatal::add))
        .hasMessageContaining(folder + " is at format level " + later);
    assertThat(folder.toFile().list()).containsExactly("format-level-" + later);
  }

  @Test
  void withKeysOnlyThisClustersNodesGetIn() throws Exception {
    Keys keys = KeyMaker.make(folder.resolve("keys"), List.of("localhost"));
    Address server = echo(keys);
    assertThat(call(server, keys, ECHO)).isEqualTo(LONG_TEXT);
    assertThat(call(server, null, ECHO)).isEqualTo("closed");

    Keys other = KeyMaker.make(folder.resolve("other"), List.of("localhost"));
    Files.copy(keys.authority(), other.authority(), StandardCopyOption.REPLACE_EXISTING);
    assertThat(call(server, other, ECHO)).as("another cluster's node").isEqualTo("closed");

    Files.copy(keys.apiCertificate(), other.nodeCertificate(), StandardCopyOption.REPLACE_EXISTING);
    Files.copy(keys.apiKey(), other.nodeKey(), StandardCopyOption.REPLACE_EXISTING);
    assertThat(call(server, other, ECHO)).as("the API's key as a caller").isEqualTo("closed");
    assertThat(call(echo(other), keys, ECHO)).as("the API's key as a server").isEqualTo("closed");
    assertThat(fatal).isEmpty();
  }

  @Test
  void aDiallerThatGivesUpInMidHandshakeSendsNoAlertInClearText() throws Exception {
    NodeRuntime dialler = runtime(KeyMaker.make(folder.resolve("keys"), List.of("localhost")));
    try (ServerSocket slow = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = new Address(slow.getInetAddress().getHostAddress(), slow.getLocalPort());
      Link link = dialler.start(env -> env.network().connect(address, ECHO, (_, _) -> {}));
      try (Socket socket = slow.accept()) {
        var hello = new DataInputStream(socket.getInputStream());
        hello.skipNBytes(3);
        hello.skipNBytes(hello.readUnsignedShort());
        dialler.start(Env::loop).execute(link::close);
        assertThat(hello.readAllBytes()).isEmpty();
      }
    }
  }

  @Test
  void aNodeTakesItsClusterFromALogNodeAndThenHasNoLinkWithAnotherOnes() throws Exception {
    NodeRuntime ours = memberOf(log(1));
    NodeRuntime theirs = memberOf(log(2));

    assertThat(callFrom(ours, serveEcho(memberOf(log(1))), ECHO)).isEqualTo(LONG_TEXT);
    assertThat(callFrom(ours, serveEcho(theirs), ECHO)).isEqualTo("closed");
    assertThat(callFrom(ours, echo(null), ECHO)).as("one that has no log yet").isEqualTo("closed");
    assertThat(callFrom(ours, log(2), ECHO)).isEqualTo("closed");
    assertThat(fatal).isEmpty();
  }

  @Test
  void aNodeStopsOnceTwoLogNodesAreOfAnotherCluster() throws Exception {
    NodeRuntime node = memberOf(log(1));
    for (Address stranger : List.of(log(2), log(2))) {
      node.start(env -> env.network().connect(stranger, ECHO, (_, _) -> {}));
    }

    assertThat(fatal.poll(30, SECONDS)).hasMessageContaining("another cluster's feed");
  }

  @Test
  void strangeLogNodesAtTheAddressesOfOtherRolesStopNobody() throws Exception {
    NodeRuntime node = memberOf(log(1));
    for (Address stranger : List.of(log(2), log(2))) {
      assertThat(callFrom(node, stranger, new Format("a-matchers-service", 1))).isEqualTo("closed");
    }

    assertThat(callFrom(node, log(1), ECHO)).isEqualTo(LONG_TEXT);
    assertThat(fatal).isEmpty();
  }

  @Test
  void aLogNodeWithNoClusterIsHeardOnlyAtTheGateAndOnlyUntilItHasOne() throws Exception {
    NodeRuntime late = runtime(null);
    Address address = serveEcho(late);
    Network network = late.start(Env::network);
    network.keepsLogOf(0, false);
    Format naming = new Format("naming", 1);
    late.start(
        env -> {
          network.serve(
              naming,
              _ ->
                  (link, _) -> {
                    network.keepsLogOf(2, true);
                    link.send(new WireWriter().string("a tick"));
                  });
          return env;
        });

    NodeRuntime atGate = runtime(null);
    atGate.start(Env::network).keepsLogOf(1, false);

    assertThat(callFrom(memberOf(log(1)), address, ECHO)).isEqualTo("closed");
    assertThat(callFrom(atGate, address, ECHO)).isEqualTo(LONG_TEXT);
    assertThat(callFrom(atGate, address, naming)).isEqualTo("closed");
  }

  private Address log(long cluster) throws IOException {
    NodeRuntime runtime = runtime(null);
    runtime.start(Env::network).keepsLogOf(cluster, true);
    return serveEcho(runtime);
  }

  private NodeRuntime memberOf(Address log) throws Exception {
    NodeRuntime runtime = runtime(null);
    assertThat(callFrom(runtime, log, ECHO)).isEqualTo(LONG_TEXT);
    return runtime;
  }

  @Test
  void strayBytesCloseTheLinkAndSpareTheNode() throws Exception {
    Address server = echo(null);
    try (Socket socket = new Socket(server.host(), server.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(call(server, null, ECHO)).isEqualTo(LONG_TEXT);
    assertThat(fatal).isEmpty();
  }

  @Test
  void aBrokenInvariantStopsTheNode() throws Exception {
    runtime(null)
        .start(Env::loop)
        .execute(
            () -> {
              throw new IllegalStateException("broken");
            });
    assertThat(fatal.poll(30, SECONDS)).hasMessage("broken");
  }

  @Test
  void filesAreReplacedWhole() throws Exception {
    Disk disk = runtime(null).start(Env::disk);
    disk.writeAtomically("state", new byte[3_000_000], 3_000_000);
    disk.writeAtomically("state", new byte[] {1, 2, 3}, 2);
    assertThat(disk.list()).containsExactly("state");
    assertThat(disk.readAll("state")).containsExactly(1, 2);
    assertThatThrownBy(() -> disk.open("state").read(1, new byte[2], 0, 2))
        .isInstanceOf(IOException.class);
  }

  private NodeRuntime runtime(Keys keys) throws IOException {
    runtimes.add(new NodeRuntime(folder.resolve("node-" + runtimes.size()), keys, fatal::add));
    return runtimes.getLast();
  }

  private Address echo(Keys keys) throws IOException {
    return serveEcho(runtime(keys));
  }

  private Address serveEcho(NodeRuntime runtime) throws IOException {
    runtime
        .start(Env::network)
        .serve(ECHO, _ -> (link, in) -> link.send(new WireWriter().string(in.string())));
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, loopback)) {
      port = free.getLocalPort();
    }
    runtime.listen(new InetSocketAddress(loopback, port));
    return new Address(loopback.getHostAddress(), port);
  }

  private String call(Address server, Keys keys, Format service) throws Exception {
    return callFrom(runtime(keys), server, service);
  }

  private String callFrom(NodeRuntime runtime, Address server, Format service) throws Exception {
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    LinkHandler caller =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            link.send(new WireWriter().string(LONG_TEXT));
          }

          @Override
          public void onMessage(Link link, WireReader message) {
            heard.add(message.string());
          }

          @Override
          public void onClosed(Link link) {
            heard.add("closed");
          }
        };
    runtime.start(env -> env.network().connect(server, service, caller));
    return heard.poll(30, SECONDS);
  }
}

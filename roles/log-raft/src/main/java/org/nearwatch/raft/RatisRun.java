package org.nearwatch.raft;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpcWithProxy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.netty.util.ResourceLeakDetector;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.log.LogPoint;

/**
 * One run of a Ratis server, in this project's terms. The calls that throw {@link IOException} may
 * block and belong to one thread; the rest only look, and any thread may make them.
 */
final class RatisRun {
  /** Nothing waits for a purge but the next one, so this can be long. */
  private static final long SNAPSHOT_TIMEOUT_MILLIS = 10_000;

  /** Ratis takes no writes meanwhile, and they must resume within a second. */
  private static final long HAND_OVER_MILLIS = 500;

  /** A node that was away for less than this, its own start included, need not copy the feed. */
  private static final Duration KEPT_FOR = Duration.ofMinutes(2);

  /** That long at 60,000 posts a second. */
  private static final long MOST_KEPT_BYTES = 1 << 30;

  /** They are wanted for every entry, and seldom change. */
  private record Names(RaftConfiguration configuration, Set<String> all) {}

  private final long keptBytes;
  private final Peer peer;
  private final Relay relay;
  private final PeerStore store;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Elections elections;
  private final Commits commits;
  private final @Nullable Thread evictor;
  private final ClientId client = ClientId.randomId();
  private volatile @Nullable Names names;
  private long calls;

  RatisRun(
      Peer peer,
      Relay relay,
      PeerStore store,
      Settings settings,
      @Nullable Keys keys,
      PortGuard guard,
      Whereabouts whereabouts)
      throws IOException {
    // Ratis's own copy of Netty would take a stack trace for one buffer in 128. None are ours.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    Packing.load(store.ratisFiles().root());
    keptBytes = Math.min(MOST_KEPT_BYTES, settings.get(Setting.RETENTION_BYTES));
    this.peer = peer;
    this.relay = relay;
    this.store = store;
    Parameters parameters = new Parameters();
    parameters.put(Sender.Transport.SYNCS, relay.data(), Syncs.class);
    commits = new Commits(relay);
    parameters.put(Sender.Transport.COMMITS, commits, Commits.class);
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters, (port, _) -> port.intercept(guard).intercept(new Shortcuts.ReadAhead()));
    if (keys != null) {
      GrpcConfigKeys.TLS.setConf(parameters, NodeTrust.mutualTls(keys));
    }
    List<RaftPeer> members = store.firstMembers(peer).stream().map(Peer::toRaft).toList();
    server =
        RaftServer.newBuilder()
            .setServerId(peer.raftId())
            .setGroup(RaftGroup.valueOf(RatisSettings.GROUP, members))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(
                RatisSettings.of(whereabouts.find(peer), store.ratisFiles().root(), settings))
            .setParameters(parameters)
            .setStateMachine(relay)
            .setThreadGroup(RatisThreads.GROUP)
            .build();
    dialBy(whereabouts);
    start(whereabouts.find(peer).address());
    division = server.getDivision(RatisSettings.GROUP);
    evictor = takeEvictor(division.getRaftLog());
    Shortcuts.answerAfterSync(division, relay.data());
    relay.data().attach(division.getRaftLog());
    commits.attach(division);
    elections = new Elections(division);
    guard.tell(elections);
    elections.start();
  }

  /** Ratis would end the process if it cannot listen, which looks like an operator's signal. */
  private void start(Address address) throws IOException {
    ExitUtils.disableSystemExit();
    try {
      server.start();
    } catch (ExitUtils.ExitException e) {
      server.close();
      throw new IllegalStateException(
          "%s cannot listen on %s (%s); a log node needs the %d ports after its own for Raft"
              .formatted(
                  peer.name(),
                  address,
                  Throwables.getRootCause(e).getMessage(),
                  NodeSpec.LOG_PORTS - 1),
          e);
    }
  }

  /**
   * Ratis would join this thread while it holds the log's lock, for which the thread may be
   * waiting. It is null if the log has closed already. See journal/bug-ratis-close-deadlock.md.
   */
  @SuppressWarnings("unchecked")
  private static @Nullable Thread takeEvictor(RaftLog log) {
    Object eviction = RatisInternals.get(log, "cacheEviction");
    AtomicReference<@Nullable Thread> thread =
        (AtomicReference<@Nullable Thread>) RatisInternals.get(eviction, "daemon");
    return thread.getAndSet(null);
  }

  @SuppressWarnings("unchecked")
  private void dialBy(Whereabouts whereabouts) {
    Object proxies = ((RaftServerRpcWithProxy<?, ?>) server.getServerRpc()).getProxies();
    var dial =
        (CheckedFunction<RaftPeer, ?, IOException>) RatisInternals.get(proxies, "createProxy");
    CheckedFunction<RaftPeer, ?, IOException> followed =
        member ->
            Shortcuts.hearSuccessAtOnce(dial.apply(whereabouts.find(Peer.of(member)).toRaft()));
    RatisInternals.set(proxies, "createProxy", followed);
  }

  Peer peer() {
    return peer;
  }

  Relay relay() {
    return relay;
  }

  Commits commits() {
    return commits;
  }

  /** Why it must be restarted, if it must. Ratis closes itself after a long pause or a failure. */
  @Nullable String failure() {
    boolean alive = division.getInfo().isAlive() && division.getRaftLog().isOpened();
    return alive || relay.failure() != null ? relay.failure() : "it closed itself";
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  boolean isLeading() {
    return division.getInfo().isLeader() && division.getInfo().isLeaderReady();
  }

  /** Null if the server has closed. */
  @Nullable Standing standing() {
    LogPoint end = end();
    if (end == null) {
      return null;
    }
    List<Peer> members = division.getRaftConf().getAllPeers().stream().map(Peer::of).toList();
    return new Standing(peer, term(), end, members, store.descent());
  }

  /** The same, without the entries that a follower has not synced. */
  @Nullable Standing promised() {
    Standing all = standing();
    long index = relay.data().syncedIndex();
    if (all == null || mayCommit() || index >= all.end().index()) {
      return all;
    }
    TermIndex synced;
    try {
      synced = division.getRaftLog().getTermIndex(index);
    } catch (IllegalStateException closed) {
      return null;
    }
    LogPoint end = synced == null ? LogPoint.NONE : new LogPoint(synced.getTerm(), index);
    return new Standing(peer, all.term(), end.max(store.released()), all.members(), all.descent());
  }

  /** Whether it leads, ready or not. */
  boolean mayCommit() {
    return division.getInfo().isLeader();
  }

  /** The last entry, synced or not. Null if the server has closed. */
  @Nullable LogPoint end() {
    TermIndex last;
    try {
      last = division.getRaftLog().getLastEntryTermIndex();
    } catch (IllegalStateException closed) {
      return null;
    }
    LogPoint end = last == null ? LogPoint.NONE : new LogPoint(last.getTerm(), last.getIndex());
    return end.max(store.released());
  }

  boolean hasSynced(long index) {
    return Math.max(relay.data().syncedIndex(), store.released().index()) >= index;
  }

  boolean hasMember(Peer member) {
    return division.getRaftConf().getPeer(member.raftId()) != null;
  }

  /** The nodes that have a peer among the members, in either half of a change. */
  Set<String> memberNames() {
    RaftConfiguration configuration = division.getRaftConf();
    Names known = names;
    if (known == null || !known.configuration().equals(configuration)) {
      var all = configuration.getAllPeers().stream().map(each -> Peer.of(each).name());
      known = new Names(configuration, all.collect(Collectors.toUnmodifiableSet()));
      names = known;
    }
    return known.all();
  }

  /** Whether this peer is the only member, in both halves of a change. */
  boolean isAlone() {
    var members = division.getRaftConf().getAllPeers();
    return members.size() == 1 && hasMember(peer);
  }

  /** Whether a committed configuration that is not changing has this peer in it. */
  boolean isSettledMember() {
    RaftConfiguration configuration = division.getRaftConf();
    return configuration.getPeer(peer.raftId()) != null
        && configuration.getPreviousPeers().isEmpty()
        && configuration.getLogEntryIndex() <= division.getRaftLog().getLastCommittedIndex();
  }

  /** The last index that a follower has acknowledged to this leader, or -1. */
  long acknowledgedBy(Peer follower) {
    List<String> followers = followers();
    long[] indexes = division.getInfo().getFollowerMatchIndices();
    int at = followers.indexOf(follower.id());
    boolean alike =
        indexes != null && indexes.length == followers.size() && followers.equals(followers());
    return alike && at >= 0 ? indexes[at] : -1;
  }

  /**
   * The last index that enough followers have acknowledged to this leader to do without it, or -1.
   */
  long acknowledgedByMost() {
    long[] indexes = division.getInfo().getFollowerMatchIndices();
    if (indexes == null) {
      return -1;
    }
    int spare = Math.max(0, memberNames().size() - 3) / 2;
    return LongStream.of(indexes).sorted().skip(spare).findFirst().orElse(-1);
  }

  /** How far each stage of a write has come, for the node's log. */
  String progress() {
    return "its log ends at %s, it has synced %d, its followers %s have %s, and %d is committed"
        .formatted(
            end(),
            relay.data().syncedIndex(),
            followers(),
            Arrays.toString(division.getInfo().getFollowerMatchIndices()),
            division.getRaftLog().getLastCommittedIndex());
  }

  /** Whether this node leads, and has lately had an answer from that follower. */
  boolean isAnsweredBy(Peer follower) {
    return followerCalls().stream()
        .filter(each -> each.getId().getId().toStringUtf8().equals(follower.id()))
        .anyMatch(each -> each.getLastRpcElapsedTimeMs() < Elections.PATIENCE_MILLIS);
  }

  private List<ServerRpcProto> followerCalls() {
    try {
      return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    } catch (IllegalStateException steppingDown) {
      // Ratis stores a newer term before it changes its role, and asserts here that they agree.
      return List.of();
    }
  }

  private List<String> followers() {
    return followerCalls().stream()
        .map(ServerRpcProto::getId)
        .map(proto -> proto.getId().toStringUtf8())
        .toList();
  }

  /**
   * Straight into the division: Ratis's own client takes seconds to leave a frozen leader, and its
   * server would pass the entry to another thread and wait for that.
   */
  CompletableFuture<RaftClientReply> propose(byte[] entry) throws IOException {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(peer.raftId())
            .setGroupId(RatisSettings.GROUP)
            .setCallId(++calls)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Packing.proposal(entry))
            .build();
    try {
      return ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (RuntimeException e) {
      // As Ratis's server would. The division may lose the lead or close in the middle of the call.
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Puts a peer in the place of any other of its name. Ratis fills it before it counts. */
  CompletableFuture<RaftClientReply> swapIn(Peer fresh) throws IOException {
    List<RaftPeer> before = List.copyOf(division.getRaftConf().getCurrentPeers());
    List<RaftPeer> after = new ArrayList<>(before);
    after.removeIf(member -> Peer.of(member).name().equals(fresh.name()));
    after.add(fresh.toRaft());
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(before)
            .setServersInNewConf(after)
            .build();
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            client, peer.raftId(), RatisSettings.GROUP, ++calls, arguments));
  }

  /** Fails the {@link #swapIn} that is under way, if its peer no longer answers. It may block. */
  void dropSilentNewcomer() {
    elections.dropSilentNewcomer();
  }

  CompletableFuture<RaftClientReply> handOver(Peer heir) throws IOException {
    return server.transferLeadershipAsync(
        new TransferLeadershipRequest(
            client, peer.raftId(), RatisSettings.GROUP, ++calls, heir.raftId(), HAND_OVER_MILLIS));
  }

  /**
   * The first of the entries that a log which ends there lacks, as {@link PeerStore#lend} gives
   * them. None if this log changes meanwhile, since it then has a leader.
   */
  List<LogEntryProto> entriesAfter(LogPoint other) throws IOException {
    RaftLog log = division.getRaftLog();
    LogPoint end = end();
    if (end == null) {
      return List.of();
    }
    List<LogEntryProto> later = new ArrayList<>();
    try {
      long index = end.index();
      LogPoint shared = pointAt(index);
      while (other.isBefore(shared)) {
        shared = pointAt(--index);
      }
      long bytes = 0;
      while (shared.index() == index
          && shared.term() == other.term()
          && index + later.size() < end.index()
          && bytes < RatisSettings.MAX_ENTRY.getSize()) {
        LogEntryProto entry = log.get(index + later.size() + 1);
        if (entry == null) {
          return List.of();
        }
        later.add(entry);
        bytes += entry.getSerializedSize();
      }
    } catch (IllegalStateException closed) {
      return List.of();
    }
    return end.equals(end()) ? later : List.of();
  }

  private LogPoint pointAt(long index) {
    TermIndex entry = index < 0 ? null : division.getRaftLog().getTermIndex(index);
    LogPoint released = store.released();
    return entry != null
        ? new LogPoint(entry.getTerm(), index)
        : released.index() == index ? released : LogPoint.NONE;
  }

  /** The last entry that neither this node nor one that is away needs. It may block. */
  long unneededIndex() throws IOException {
    long old = store.ratisFiles().lastBeyond(keptBytes, Instant.now().minus(KEPT_FOR));
    return Math.min(old, store.released().index());
  }

  /** Deletes what earlier purges have left, and says why if it cannot. It may block. */
  @Nullable String finishPurges() {
    try {
      store.deletePurged(peer, division.getRaftLog().getStartIndex());
      return null;
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** Has Ratis drop the segments that {@link Relay#allowPurge} has named. */
  CompletableFuture<RaftClientReply> purge() throws IOException {
    return server.snapshotManagementAsync(
        SnapshotManagementRequest.newCreate(
            client, peer.raftId(), RatisSettings.GROUP, ++calls, SNAPSHOT_TIMEOUT_MILLIS, 1));
  }

  /**
   * Replaces the channel to a peer that is back. The old one may be waiting out a back-off of
   * minutes, and would fail every vote meanwhile. Or it may lead to an address that the peer has
   * left, where nothing ever ends it.
   */
  void reconnect(Peer other) {

    Thread.ofPlatform().daemon().name("raft-reconnect").start(() -> replaceChannels(other));
  }

  private void replaceChannels(Peer other) {
    try {
      if (hasMember(other)) {
        // Ratis would give the calls on each 3 s to end.
        heartbeatChannel(other).shutdownNow();
        channel(other, "channel").shutdownNow();
      }
    } catch (IOException closed) {
      // They are being replaced already, or the server is stopping.
    }
    server
        .getServerRpc()
        .handleException(other.raftId(), new IOException(other.id() + " is back"), true);
  }

  /**
   * Opens both channels to a peer, the first with a call that its {@link PortGuard} turns away.
   * Ratis would wait for an election and spend it on loading classes and shaking hands, and a new
   * leader that is not answered within 300 ms steps down. It may block.
   *
   * @param answered runs on the loop, if the call was turned away as it should be
   */
  void knock(Peer other, Runnable answered) {
    var request = ReadIndexRequestProto.newBuilder();
    request.getServerRequestBuilder().setReplyId(other.raftId().toByteString());
    try {
      var _ =
          server
              .getServerRpc()
              .async()
              .readIndexAsync(request.build())
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null && PortGuard.turnedAway(failure)) {
                      relay().onLoop(answered);
                    }
                  });
      var _ = heartbeatChannel(other).getState(/* requestConnection= */ true);
    } catch (IOException closed) {
      // The channels are being replaced or the server is stopping. The next knock will do.
    }
  }

  ManagedChannel heartbeatChannel(Peer other) throws IOException {
    return channel(other, "hbChannel");
  }

  /** Ratis gives no other way to it. */
  private ManagedChannel channel(Peer other, String field) throws IOException {
    var transport = (RaftServerRpcWithProxy<?, ?>) server.getServerRpc();
    return (ManagedChannel)
        RatisInternals.get(transport.getProxies().getProxy(other.raftId()), field);
  }

  void close() throws IOException {
    elections.stop();
    server.close();
    if (evictor != null) {
      evictor.interrupt();
    }
  }
}

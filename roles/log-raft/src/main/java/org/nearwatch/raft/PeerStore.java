package org.nearwatch.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Text;
import org.nearwatch.log.FeedRehearsal;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.Restoration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that a peer keeps on disk: Ratis's folder, and a {@link PeerFile}, without which the folder
 * counts for nothing. Every call may block, and any thread may make it.
 */
final class PeerStore {
  private static final Logger LOG = LoggerFactory.getLogger(PeerStore.class);

  /** The least by which a forced recovery raises the term; no log has so many elections. */
  static final long FORCED_TERMS = 1_000_000;

  /** It adds up to this many more at random, so that no two children of a log share a term. */
  private static final long DRAWN_TERMS = 1L << 40;

  /** Emptying such a disk could lose the log, if two nodes' disks were merely swapped. */
  static final class ForeignDiskException extends RuntimeException {
    ForeignDiskException(String owner, String name) {
      super("the folder belongs to %s: give %s its own, or an empty one".formatted(owner, name));
    }
  }

  private final String name;
  private final Disk disk;
  private final RatisFiles ratis;
  private final List<Peer> founders;
  private @Nullable Peer peer;
  private @Nullable LogEntryProto appliedMembers;
  private volatile LogPoint released = LogPoint.NONE;
  private volatile ClusterId cluster = ClusterId.UNKNOWN;
  private volatile Descent descent = Descent.FIRST;
  private volatile List<String> without = List.of();
  private volatile HeldWrites holdings = HeldWrites.NONE;

  PeerStore(String name, Disk disk, Path folder, List<Peer> founders) {
    this.name = name;
    this.disk = disk;
    this.founders = founders;
    ratis = new RatisFiles(RaftLogNode.ratisFolder(folder));
  }

  RatisFiles ratisFiles() {
    return ratis;
  }

  /** The members before the log has named any: a peer that joins later knows of none. */
  List<Peer> firstMembers(Peer of) {
    List<Peer> restored = founders.stream().map(each -> each.restoredIn(cluster)).toList();
    return founders.contains(of) ? founders : restored.contains(of) ? restored : List.of();
  }

  /** The replica is durable through this entry, and the log need not hold it. It never blocks. */
  LogPoint released() {
    return released;
  }

  /** It never blocks. */
  ClusterId cluster() {
    return cluster;
  }

  /** It never blocks. */
  Descent descent() {
    return descent;
  }

  /** The nodes that an {@link #order} names, until it is used up. It never blocks. */
  Set<String> without() {
    return new TreeSet<>(without);
  }

  /** What the last {@link #inspect} found. It never blocks. */
  HeldWrites holdings() {
    return holdings;
  }

  /** Reads the disk, and cuts off whatever is torn or corrupt. A read that fails is thrown. */
  Standing inspect() throws IOException {
    return inspect(/* mayGiveUp= */ false);
  }

  /** With {@code mayGiveUp}, a disk that does not say whose it is counts as empty. */
  synchronized Standing inspect(boolean mayGiveUp) throws IOException {
    appliedMembers = null;
    readPeer(mayGiveUp);
    sprout();
    FeedSpan own = FeedSpan.checkpointed(disk);
    FeedSpan old = FeedSpan.givenUp(disk);
    LogPoint feed = own.applied();
    holdings = new HeldWrites(own, old, LogPoint.NONE);
    if (peer == null) {
      return Standing.EMPTY;
    }
    if (!peer.name().equals(name)) {
      throw new ForeignDiskException("the log node " + Text.printable(peer.name()), name);
    }
    stepOverDamage(peer, feed, mayGiveUp);
    try {
      RatisFiles.Log log = ratis.mend(released, mayGiveUp);
      if (log.end().isBefore(feed)) {
        // The feed has only committed entries, which may be the last of their kind. Nothing else
        // is written yet, since a full disk must answer at the gate too.
        keepMembers(log, feed);
        LOG.warn("the Raft log lacks entries through {}, and now begins after them", feed.index());
        released = feed;
        log = ratis.mend(released, mayGiveUp);
      }
      LogEntryProto configuration = log.configuration();
      List<Peer> members = configuration == null ? firstMembers(peer) : peersOf(configuration);
      appliedMembers = log.applied();
      // Entries that were released may have had writes, and only a checkpoint could tell.
      LogPoint lastWrite = log.lastWrite().max(released);
      holdings = new HeldWrites(own, old, feed.isBefore(lastWrite) ? lastWrite : LogPoint.NONE);
      if (!without.isEmpty() && configuration != null && isOwnRecovery(configuration, members)) {
        LogPoint kept = log.beforeConfiguration().max(released);
        descent = descent.then(new Descent.Recovery(kept, configuration.getTerm()));
        without = List.of();
        write(members.getFirst(), released);
      }
      long term = Math.max(ratis.term(), log.end().term());
      boolean wasAlone = configuration != null && growsFrom(peer, configuration);
      Standing standing = new Standing(peer, term, log.end(), members, descent, wasAlone);
      Peer founder = standing.isJustRestored() ? restoredFounder(cluster) : peer;
      if (founder.id().equals(peer.id()) && !founder.equals(peer)) {
        // It has moved before any log named its members, which then come from the cluster file.
        becomeRestored(cluster);
        return new Standing(founder, term, log.end(), firstMembers(founder), descent);
      }
      return standing;
    } catch (RatisFiles.MembersLostException e) {
      giveUp("the record of the log's members", e, mayGiveUp);
      cluster = ClusterId.UNKNOWN;
      return Standing.EMPTY;
    }
  }

  private static boolean growsFrom(Peer sole, LogEntryProto configuration) {
    var old = configuration.getConfigurationEntry().getOldPeersList();
    return old.size() == 1 && old.getFirst().getId().equals(sole.raftId().toByteString());
  }

  /** Whether {@link #goOnAlone} made this entry, and nothing has followed from it yet. */
  private boolean isOwnRecovery(LogEntryProto configuration, List<Peer> members) {
    return configuration.getTerm() > ratis.term()
        && members.size() == 1
        && members.getFirst().name().equals(name)
        && !members.contains(peer);
  }

  /** The log that is about to go may alone name the members, if their record was lost too. */
  private void keepMembers(RatisFiles.Log log, LogPoint feed) throws IOException {
    LogEntryProto newest = log.configuration();
    if (newest != null && !newest.equals(log.applied()) && newest.getIndex() <= feed.index()) {
      ratis.renewMembers(newest);
    }
  }

  /**
   * Damage to entries that the feed's checkpoint covers costs no later ones, which may be the last
   * of their kind. The log begins after the damage instead.
   */
  private void stepOverDamage(Peer self, LogPoint feed, boolean mayGiveUp) throws IOException {
    List<SoundRuns.Run> runs;
    try {
      runs = ratis.soundRuns(released);
    } catch (IOException e) {
      if (mayGiveUp) {
        return;
      }
      throw e;
    }
    if (runs.size() <= 1 && runs.stream().noneMatch(run -> run.afterDamage() || leavesGap(run))) {
      return;
    }
    LogPoint covered = released.max(feed);
    for (SoundRuns.Run run : runs) {
      if (run.entries().contains(covered) && (run.afterDamage() || leavesGap(run))) {
        LOG.warn(
            "the Raft log is damaged before entry {}, and now begins there",
            run.entries().getFirst().index());
        release(self, covered);
        if (run.afterDamage()) {
          ratis.beginWith(run);
        }
        return;
      }
    }
  }

  private boolean leavesGap(SoundRuns.Run run) {
    return run.entries().getFirst().index() > released.index() + 1;
  }

  /** What another node lacks of this log, or the first part of that. Not while Ratis runs. */
  synchronized List<LogEntryProto> lend(LogPoint end) throws IOException {
    return ratis.entriesAfter(end, released);
  }

  /** The same for a {@link FeedRehearsal}, which takes only the entries that the replica would. */
  synchronized SortedMap<LogPoint, byte[]> dataAfter(LogPoint point) throws IOException {
    Packing.load(ratis.root());
    SortedMap<LogPoint, byte[]> data = new TreeMap<>();
    LogPoint last = point;
    for (LogEntryProto entry : lend(point)) {
      last = new LogPoint(entry.getTerm(), entry.getIndex());
      if (entry.hasStateMachineLogEntry()) {
        data.put(last, Packing.entryOf(entry));
      }
    }
    return data.isEmpty() && !last.equals(point) ? dataAfter(last) : data;
  }

  /** Takes what another node has lent, in place of any entries that the best log lacks. */
  synchronized void adopt(LogPoint end, List<LogEntryProto> entries) throws IOException {
    write(Objects.requireNonNull(peer), released);
    ratis.renewNewestSegment();
    if (entries.getFirst().getIndex() <= end.index()) {
      ratis.cutAfter(entries.getFirst().getIndex() - 1);
    }
    ratis.append(entries);
  }

  /** The first step of giving up a peer. A crash after it finds an empty disk. */
  synchronized void forget() throws IOException {
    appliedMembers = null;
    clear();
    PeerFile.delete(disk);
    ratis.deleteAll();
  }

  synchronized void become(Peer fresh, ClusterId of, Descent line) throws IOException {
    descent = line;
    cluster = of;
    write(fresh, LogPoint.NONE);
  }

  /** The last step before Ratis starts, after which all that it will find is durable. */
  synchronized void enterTerm(Peer self, long term) throws IOException {
    write(self, released);
    ratis.renewNewestSegment();
    ratis.enterTerm(term, self);
    if (appliedMembers != null) {
      ratis.renewMembers(appliedMembers);
    }
  }

  /** Ignored if the peer has been given up meanwhile, or more has been released already. */
  synchronized void release(Peer by, LogPoint point) throws IOException {
    if (by.equals(peer) && point.index() > released.index()) {
      write(by, point);
    }
  }

  /** Deletes what is left before the start of a peer's log, unless that peer has been given up. */
  synchronized void deletePurged(Peer by, long startIndex) throws IOException {
    if (by.equals(peer)) {
      ratis.deleteBefore(Math.min(startIndex, released.index() + 1));
    }
  }

  /**
   * Notes an operator's word that these nodes are gone for good. A feed is enough to go on from, so
   * one that has no peer is given one, in a log of its own. A node that lost its source while it
   * was being filled takes back the feed that it had.
   */
  synchronized Standing order(Set<String> gone) throws IOException {
    LogPoint end = inspect().end();
    if (end.max(FeedSpan.checkpointed(disk).applied()).isBefore(FeedSpan.givenUp(disk).applied())) {
      FeedSpan.takeBack(disk);
    }
    LogPoint feed = FeedSpan.checkpointed(disk).applied();
    if (end.max(feed).index() < 0) {
      throw new IOException("the folder holds no log to go on from; recover another log node's");
    }
    without = List.copyOf(gone);
    if (peer == null) {
      cluster = ClusterId.draw(new SecureRandom());
      write(restoredFounder(cluster), feed);
    } else {
      write(peer, released);
    }
    return inspect();
  }

  synchronized void dropOrder() throws IOException {
    without = List.of();
    write(Objects.requireNonNull(peer), released);
  }

  /**
   * Carries out the order. It ends the log with two entries of a far higher term: one that makes
   * {@code fresh} the only member, and {@code leap}. Ratis then elects that peer, and commits them
   * before anything else. One rename adds both, and from then on any {@link #inspect} does the
   * rest.
   *
   * @param fresh a peer that the nodes which are left behind do not know, and so cannot call
   * @param logEnd the last entry to keep
   * @param feed how far the replica has come. It ignores entries up to there, so a log that ends
   *     sooner, as after damage, is given up for it.
   */
  synchronized Standing goOnAlone(
      Peer fresh, LogPoint logEnd, LogPoint feed, long highestTerm, byte[] leap)
      throws IOException {
    Peer old = Objects.requireNonNull(peer);
    write(old, released);
    if (logEnd.isBefore(inspect().end())) {
      ratis.renewNewestSegment();
      ratis.cutAfter(logEnd.index());
    }
    LogPoint end = logEnd;
    if (feed.index() > logEnd.index()) {
      release(old, feed);
      end = inspect().end();
    }
    long term =
        Math.max(highestTerm, feed.term())
            + FORCED_TERMS
            + new SecureRandom().nextLong(DRAWN_TERMS);
    LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term);
    var alone = RaftConfigurationProto.newBuilder().addPeers(fresh.toRaft().getRaftPeerProto());
    var data =
        StateMachineLogEntryProto.newBuilder()
            .setClientId(ClientId.randomId().toByteString())
            .setLogData(ByteString.copyFrom(leap));
    ratis.renewNewestSegment();
    ratis.append(
        List.of(
            entry.clone().setIndex(end.index() + 1).setConfigurationEntry(alone).build(),
            entry.clone().setIndex(end.index() + 2).setStateMachineLogEntry(data).build()));
    return inspect();
  }

  /** Makes a restored folder a founder's, whose log is to go on from the backup's state. */
  private void sprout() throws IOException {
    ClusterId restored = Seed.read(disk);
    if (restored != null && peer == null) {
      becomeRestored(restored.drawRestored(new SecureRandom()));
    }
    if (restored != null) {
      disk.delete(Seed.FILE);
      disk.syncNames();
    }
  }

  /** Only for a restored folder that has not been part of a log yet. */
  synchronized void becomeRestored(ClusterId of) throws IOException {
    cluster = of;
    write(restoredFounder(of), Restoration.POINT);
  }

  private Peer restoredFounder(ClusterId of) {
    return founders.stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElseThrow()
        .restoredIn(of);
  }

  private void clear() {
    peer = null;
    released = LogPoint.NONE;
    cluster = ClusterId.UNKNOWN;
    descent = Descent.FIRST;
    without = List.of();
  }

  private void readPeer(boolean mayGiveUp) throws IOException {
    clear();
    try {
      PeerFile file = PeerFile.read(disk);
      if (file != null) {
        cluster = file.cluster();
        released = file.released();
        descent = file.descent();
        without = file.without();
        peer = file.peer();
      }
    } catch (IOException e) {
      giveUp(PeerFile.NAME, e, mayGiveUp);
    }
  }

  /** Without that file the disk counts as empty, and three empty disks would found a new log. */
  private static void giveUp(String file, Exception cause, boolean mayGiveUp) throws IOException {
    if (!mayGiveUp) {
      throw new IOException(
          "%s is damaged or cannot be read (%s). This disk is kept as it is until the other nodes have all of the log"
              .formatted(file, cause.getMessage()),
          cause);
    }
    LOG.warn("{} is damaged, so this disk counts as empty: {}", file, cause.getMessage());
  }

  private void write(Peer owner, LogPoint point) throws IOException {
    new PeerFile(owner, point, cluster, descent, without).write(disk);
    peer = owner;
    released = point;
  }

  private static List<Peer> peersOf(LogEntryProto entry) throws IOException {
    RaftConfigurationProto configuration = entry.getConfigurationEntry();
    try {
      return Stream.concat(
              configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
          .map(proto -> Peer.of(ProtoUtils.toRaftPeer(proto)))
          .distinct()
          .toList();
    } catch (IllegalArgumentException e) {
      throw new RatisFiles.MembersLostException(e);
    }
  }
}

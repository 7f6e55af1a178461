package org.nearwatch.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.log.LogHeap;

/** Where Ratis's defaults do not suit the feed, and why. */
final class RatisSettings {
  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("6e656172-7761-7463-682d-666565642d31"));
  static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf("4MB");

  /** The empty entries of an idle leader come to more than this. */
  private static final long IDLE_BYTES_A_SECOND = 500;

  private RatisSettings() {}

  static RaftProperties of(Peer peer, Path folder, Settings settings) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
    RaftConfigKeys.Rpc.setType(properties, new Sender.Transport());
    GrpcConfigKeys.Server.setHost(properties, peer.address().host());
    GrpcConfigKeys.Server.setPort(properties, peer.address().port());
    GrpcConfigKeys.Server.setBossGroupSize(properties, 1);
    GrpcConfigKeys.Server.setWorkerGroupSize(properties, 1);
    GrpcConfigKeys.Client.setWorkerGroupSize(properties, 1);
    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("8MB"));

    // Writes must resume within a second. By default a leader that lost its majority sits out 10 s,
    // and a follower that failed is retried ever more rarely. These time-outs stand behind
    // those of Elections: no pre-vote is granted within the shorter of hearing a leader, and no
    // leader steps down that has been answered within the longer.
    Rpc.setTimeoutMin(properties, millis(200));
    Rpc.setTimeoutMax(properties, millis(300));
    // Ratis also has a leader step down after a pause of this length, even if nobody has stood.
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(Elections.PATIENCE_MILLIS));
    Log.Appender.setRetryPolicy(properties, "1ms,10, 50ms,2000000000");

    // The replica copies its own state, and says how much of the log may go, even past a dead peer.
    Log.Appender.setInstallSnapshotEnabled(properties, false);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    // Only whole segments are purged, so even an idle log must fill one in each step.
    long idleBytes = Erasure.of(settings).stepMillis() / 1000 * IDLE_BYTES_A_SECOND;
    long wantedBytes = Math.min(settings.get(Setting.RETENTION_BYTES) / 8, idleBytes);
    long segmentBytes = Math.clamp(wantedBytes, 16 << 10, LogHeap.RAFT_SEGMENT_BYTES);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    Log.setSegmentCacheNumMax(properties, 1);
    Log.Appender.setBufferByteLimit(properties, MAX_ENTRY);

    // Composing drops a request that begins where a waiting one does, yet acknowledges all of it.
    // The Receiver keeps appends in order instead, and bounds what waits for the disk by its bytes.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.setQueueElementLimit(properties, Integer.MAX_VALUE);

    // A note of each commit in the log would double the syncs. See Commits.
    Log.setLogMetadataEnabled(properties, false);

    // Preallocation writes filler first, so a large step would double the disk's work.
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("4KB"));

    // No proposal is ever sent again, so a minute of replies would only fill the heap.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000));

    // A new peer counts only once it is within 30 ticks of the leader.
    RaftServerConfigKeys.setStagingCatchupGap(properties, 30);
    RaftServerConfigKeys.setStagingTimeout(properties, millis(3000));
    return properties;
  }

  private static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
  }
}

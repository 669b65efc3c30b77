package dev.legate.cluster.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.legate.cluster.ClusterConfig;
import dev.legate.cluster.SiteCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every setting in which Legate departs from Ratis's defaults. */
final class RatisProperties {
  static final SizeInBytes MAX_ENTRY_SIZE =
      SizeInBytes.valueOf(SiteCluster.MAX_COMMAND_BYTES + (64L << 10));

  private static final SizeInBytes SEGMENT_SIZE = SizeInBytes.valueOf(4L << 20);

  private RatisProperties() {}

  static RaftProperties create(Path directory, ClusterConfig config, boolean preferredLeader) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new RatisRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    configureElections(properties, config.electionTimeout(), preferredLeader);
    configureLog(properties, config.raftLogRetentionBytes());
    // Retries are recognized in the state machine, which unlike this cache survives a restart.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
    // A joining member first compares logs, during which it does not answer the leader.
    RaftServerConfigKeys.setStagingTimeout(properties, convert(Duration.ofSeconds(5)));
    RaftServerConfigKeys.setStagingCatchupGap(properties, 100);
    return properties;
  }

  private static void configureElections(
      RaftProperties properties, Duration timeout, boolean preferredLeader) {
    Duration maxTimeout = timeout.plus(timeout.dividedBy(2));
    Rpc.setTimeoutMin(properties, convert(timeout));
    Rpc.setTimeoutMax(properties, convert(maxTimeout));
    // A head start spreads the leaders of a site that starts all at once.
    int firstTimeoutFactor = preferredLeader ? 1 : 3;
    Rpc.setFirstElectionTimeoutMin(properties, convert(timeout.multipliedBy(firstTimeoutFactor)));
    Rpc.setFirstElectionTimeoutMax(
        properties, convert(maxTimeout.multipliedBy(firstTimeoutFactor)));
    // A leader that lost its majority may have the only electable log. The default waits 10 s.
    LeaderElection.setLeaderStepDownWaitTime(properties, convert(maxTimeout.multipliedBy(2)));
  }

  private static void configureLog(RaftProperties properties, long retentionBytes) {
    Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE.getSize() + 8));
    Log.setSegmentSizeMax(
        properties, SizeInBytes.valueOf(Math.min(SEGMENT_SIZE.getSize(), retentionBytes)));
    Log.setPreallocatedSize(properties, SizeInBytes.ONE_MB);
    Log.setSegmentCacheNumMax(properties, 1);
    Log.setPurgeGap(properties, 1);
    // Logging the commit index would double the flushes.
    Log.setLogMetadataEnabled(properties, false);
    // RatisEndpoint serializes appends, without the two thread hand-offs that this costs.
    Log.setAppendEntriesComposeEnabled(properties, false);
  }

  static TimeDuration convert(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), MILLISECONDS);
  }
}

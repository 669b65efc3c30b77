package dev.legate.cluster;

import dev.legate.cluster.witness.SiteWitness;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.RecordParts;
import dev.legate.storage.scheduler.BackgroundWork;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.eclipse.jgit.lib.ObjectId;

/**
 * One site, seen as a durable, linearizable state machine for each project.
 *
 * <p>Methods block. They ride out elections, and throw {@link RefusedException} with the code
 * {@code UNAVAILABLE} if a shard stays without a majority for {@link ClusterConfig#requestTimeout}.
 */
public interface SiteCluster extends SiteLog, SitePlacement, SiteRpc {
  /** The shard that holds the catalog, the topology and the project directory. */
  int METADATA_SHARD_ID = 0;

  /** The size limit of one encoded command. Larger content travels as files. */
  int MAX_COMMAND_BYTES = RecordParts.MAX_COMMAND_BYTES;

  String site();

  String nodeName();

  /** Returns whether this node has caught up since its start, and has a current catalog. */
  boolean isReady();

  /** Returns whether load balancers should prefer other nodes, because this one stalls. */
  boolean isAvoided();

  /** See {@link dev.legate.storage.NodeStore#isDiskBehind}. */
  boolean isDiskBehind();

  BackgroundWork getBackgroundWork();

  SiteWitness witness();

  SiteFormats formats();

  /**
   * Returns whether the bytes of a purged object have left the disks of all nodes. Each call
   * advances their removal, which runs in the background. Needs {@link #isLocal}.
   */
  boolean eraseObject(long projectId, ObjectId id);

  /** Returns a time that one wrong clock cannot advance. */
  Instant getMajorityTime();

  /**
   * Returns the time for deciding what is older than {@code retention}. No clock jump advances it,
   * and it is the epoch while nothing proves such an age.
   */
  Instant getRetentionTime(Duration retention);

  /** Returns whether the node answers pings, even if it is slow. */
  boolean isConnected(String nodeName);

  /** Sets the source of {@link #fetchDeliveredVectors}, before the node starts. */
  void setDeliveredVectorSource(Function<List<Long>, Map<Long, VersionVector>> source);

  /** Returns {@code TrimLog.delivered} by project ID, where another site has supplied it. */
  Map<Long, VersionVector> fetchDeliveredVectors(List<Long> projectIds);

  /** While enabled, the current request's reads of the project refuse a copy that was erased. */
  void setErasureGuard(long projectId, boolean enabled);
}

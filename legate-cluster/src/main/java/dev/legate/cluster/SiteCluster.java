package dev.legate.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.admin.DataLossMarker;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.stream.RecordParts;
import java.util.List;
import java.util.function.Supplier;

/**
 * One site, seen as a durable, linearizable state machine for each project.
 *
 * <p>Methods block. They ride out elections, and throw {@link RefusedException} with the code
 * {@code UNAVAILABLE} if a shard stays without a majority for {@link ClusterConfig#requestTimeout}.
 */
public interface SiteCluster {
  /** The shard that holds the catalog, the topology and the project directory. */
  int METADATA_SHARD_ID = 0;

  /** The size limit of one encoded command. Larger content travels as files. */
  int MAX_COMMAND_BYTES = RecordParts.MAX_COMMAND_BYTES;

  String site();

  String nodeName();

  /**
   * Commits {@code command} from any node. It is evaluated at most once, however often it is
   * retried inside the site.
   *
   * @return the result; a refusal, including {@code OVERLOADED} and {@code UNAVAILABLE}, is final
   * @throws OutcomeUnknownException if the timeout passed while the command could still commit
   */
  CommandResult submit(Command command);

  /**
   * Commits the commands of each shard in order and in as few log entries as possible. Each command
   * is accepted or refused on its own.
   *
   * @throws OutcomeUnknownException if the outcome of any command is unknown
   */
  List<CommandResult> submitAll(List<Command> commands);

  /**
   * Makes the files of {@code payload}, which this node's store holds, durable on a majority of the
   * project's shard. A command may name them only afterwards.
   */
  void replicateFiles(long projectId, ObjectPayload payload);

  /** Returns a snapshot with every write acknowledged before the call. Needs {@link #isLocal}. */
  ProjectHandle read(long projectId);

  /** Returns a snapshot of whatever this node has applied, without contacting another node. */
  ProjectHandle readStale(long projectId);

  /** Like {@link #read}, for all projects of a shard that this node holds. */
  ShardHandle readShard(int shardId);

  /** Like {@link #readStale}, for all projects of a shard that this node holds. */
  ShardHandle readShardStale(int shardId);

  /**
   * Returns this node's live copy of the catalog project, which is at most {@link
   * ClusterConfig#maxCatalogStaleness} old. Successive reads through it may see different commits.
   */
  ProjectView catalog();

  /** Like {@link #catalog}, but of any age, so it needs no other node. */
  ProjectView staleCatalog();

  /** Returns {@link #catalog} once it has every write acknowledged before the call. */
  @CanIgnoreReturnValue
  ProjectView syncCatalog();

  /** Returns whether this node holds a replica of the project that can serve reads. */
  boolean isLocal(long projectId);

  /** Returns the project's shard, which is assigned on first use and never changes. */
  ShardLocation locate(long projectId);

  /** Returns all shards of the site, including the metadata shard. */
  List<ShardLocation> listShards();

  /** Runs {@code query}, which reads several shards, so that it sees each project exactly once. */
  <T> T queryAllShards(Supplier<T> query);

  List<NodeAddress> listNodes();

  /** Returns the names of the nodes that have left the site, whose certificates are revoked. */
  List<String> listRemovedNodes();

  /** Returns whether this node believes that it leads the shard. No safety rule may rely on it. */
  boolean isLeader(int shardId);

  /** Returns whether this node has caught up since its start, and has a current catalog. */
  boolean isReady();

  /** See {@link dev.legate.storage.NodeStore#isDiskBehind}. */
  boolean isDiskBehind();

  DataLossMarker dataLossMarker();

  void addRecordListener(RecordListener listener);

  void addLeadershipListener(LeadershipListener listener);

  RpcServer rpcServer();

  RpcClient rpcClient();

  /** Returns {@link RpcClient#getChannel} for a node of this site. */
  RpcChannel getChannel(String nodeName, String purpose);
}

package dev.legate.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.shard.UploadCopier;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.ProjectObjects;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Commits commands to the shards of a site, and reads their state. */
public interface SiteLog {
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

  /** Returns what does the same for one received pack, and starts while that arrives. */
  UploadCopier newUploadCopier(long projectId);

  /**
   * Returns whether no node has the LFS object {@code file}. Otherwise this node, which must hold
   * the project, has it afterwards. Throws if a node that may have it does not answer.
   */
  boolean isFileLost(long projectId, StoredFile file) throws IOException;

  /**
   * Returns a snapshot with every write acknowledged before the call. Needs {@link
   * SitePlacement#isLocal}.
   */
  ProjectHandle read(long projectId);

  /**
   * Like {@link #read(long)}, for the writes that were acknowledged before the {@link
   * System#nanoTime} {@code sinceNanos}. It reuses the barrier of {@link
   * SitePlacement#confirmLocal}.
   */
  ProjectHandle readSince(long projectId, long sinceNanos);

  /** Returns a snapshot of whatever this node has applied, without contacting another node. */
  ProjectHandle readStale(long projectId);

  /** Applies {@code reader} to the snapshot of {@link #read(long)}. */
  default <T> T read(long projectId, Function<ProjectView, T> reader) {
    try (ProjectHandle project = read(projectId)) {
      return reader.apply(project.view());
    }
  }

  /** Applies {@code reader} to the snapshot of {@link #readStale(long)}. */
  default <T> T readStale(long projectId, Function<ProjectView, T> reader) {
    try (ProjectHandle project = readStale(projectId)) {
      return reader.apply(project.view());
    }
  }

  /** Returns this node's live object store of a project that it holds. */
  default ProjectObjects getObjects(long projectId) {
    try (ProjectHandle project = readStale(projectId)) {
      return project.objects();
    }
  }

  /** Like {@link #read}, for all projects of a shard that this node holds. */
  ShardHandle readShard(int shardId);

  /** Like {@link #readStale}, for all projects of a shard that this node holds. */
  ShardHandle readShardStale(int shardId);

  /**
   * Returns this node's live copy of the catalog project, which is at most {@link
   * ClusterConfig#maxCatalogStaleness} old. Successive reads through it may see different commits.
   */
  ProjectView catalog();

  /** Returns {@link ClusterConfig#maxCatalogStaleness}. */
  Duration getMaxCatalogStaleness();

  /** Like {@link #catalog}, but of any age, so it needs no other node. */
  ProjectView staleCatalog();

  /** Returns {@link #catalog} once it has every write acknowledged before the call. */
  @CanIgnoreReturnValue
  ProjectView syncCatalog();

  /** Runs {@code query}, which reads several shards, so that it sees each project exactly once. */
  <T> T queryAllShards(Supplier<T> query);

  void addRecordListener(RecordListener listener);

  /**
   * Runs {@code listener} after each change of this node's catalog, site-local rows included, and
   * when this node gains or loses its leadership. It must neither block nor throw.
   */
  void addCatalogListener(Runnable listener);
}

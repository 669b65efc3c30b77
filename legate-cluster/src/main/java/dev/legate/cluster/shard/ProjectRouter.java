package dev.legate.cluster.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.ProjectMove;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.topology.ProjectDirectory;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ProjectPlacement;
import dev.legate.core.proto.Refusal.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes reads and commands to their projects' shards, and holds them while a project moves. */
public final class ProjectRouter {
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(10);

  private final NodeContext context;
  private final ShardRegistry shards;
  private final ProjectDirectory directory;
  private final CatalogCopy catalog;

  public ProjectRouter(
      NodeContext context, ShardRegistry shards, ProjectDirectory directory, CatalogCopy catalog) {
    this.context = context;
    this.shards = shards;
    this.directory = directory;
    this.catalog = catalog;
  }

  public Shard getShardOf(long projectId) {
    return shards.get(directory.getAssignment(projectId).shardId());
  }

  public ProjectHandle readProject(long projectId, Function<Shard, ShardHandle> readShard) {
    Deadline deadline = Deadline.after(context.config().requestTimeout());
    while (true) {
      ProjectDirectory.Assignment assignment = directory.getAssignment(projectId);
      ShardHandle shard = readShard.apply(shards.get(assignment.shardId()));
      ProjectPlacement placement = ProjectPlacements.getPlacement(shard.reader(), projectId);
      // A lower epoch means that this copy of the shard has yet to receive the project.
      if (placement.getState() == ProjectPlacement.State.ACTIVE
          && placement.getEpoch() >= assignment.epoch()) {
        return new ProjectHandle(shard, projectId);
      }
      shard.close();
      awaitHandover(deadline);
    }
  }

  /** Repeats {@code query} until it has run while no project was between two shards. */
  public <T> T queryAllShards(Supplier<T> query) {
    Deadline deadline = Deadline.after(context.config().requestTimeout());
    while (true) {
      Topology before = context.topology().get();
      if (before.getMove().getPhase() == ProjectMove.Phase.COPYING) {
        T result = query.get();
        catalog.sync();
        if (context.topology().get().getPlacementEpoch() == before.getPlacementEpoch()) {
          return result;
        }
      }
      awaitHandover(deadline);
    }
  }

  public List<CommandResult> submitAll(List<Command> commands) {
    List<CommandResult> results = submitToShards(commands);
    return results.stream().noneMatch(ProjectRouter::isMoved)
        ? results
        : followMoves(commands, new ArrayList<>(results));
  }

  private List<CommandResult> followMoves(List<Command> commands, List<CommandResult> results) {
    Deadline deadline = Deadline.after(context.config().requestTimeout());
    while (results.stream().anyMatch(ProjectRouter::isMoved)) {
      List<Integer> indexes =
          IntStream.range(0, results.size())
              .filter(index -> isMoved(results.get(index)))
              .boxed()
              .toList();
      List<CommandResult> newResults;
      try {
        awaitHandover(deadline);
        newResults = submitToShards(indexes.stream().map(commands::get).toList());
      } catch (RefusedException e) {
        newResults = context.refuseAll(indexes.size(), e);
      }
      Streams.forEachPair(indexes.stream(), newResults.stream(), results::set);
    }
    return results;
  }

  private List<CommandResult> submitToShards(List<Command> commands) {
    List<Integer> shardIds;
    try {
      shardIds = directory.getShardIds(commands.stream().map(Command::getProjectId).toList());
    } catch (RefusedException e) {
      return context.refuseAll(commands.size(), e);
    }
    if (commands.size() == 1) {
      return submitToShard(shards.get(shardIds.getFirst()), commands);
    }
    ListMultimap<Integer, Command> commandsByShard = ArrayListMultimap.create();
    Streams.forEachPair(shardIds.stream(), commands.stream(), commandsByShard::put);
    Map<Integer, Iterator<CommandResult>> results =
        Parallel.computeAll(
            commandsByShard.keySet(),
            id -> submitToShard(shards.get(id), commandsByShard.get(id)).iterator());
    return shardIds.stream().map(id -> requireNonNull(results.get(id)).next()).toList();
  }

  private List<CommandResult> submitToShard(Shard shard, List<Command> commands) {
    if (commands.stream().allMatch(command -> command.getObjects().getFilesCount() == 0)) {
      return shard.submit(commands);
    }
    Set<String> members = shard.listFileMembers();
    try {
      // An entry that named a file which no copy has would stop the shard.
      commands.forEach(
          command -> shard.replicateFiles(command.getProjectId(), command.getObjects()));
    } catch (RefusedException e) {
      return context.refuseAll(commands.size(), e);
    }
    List<CommandResult> results = shard.submit(commands);
    // A move waits only for the files of the entries that were committed before it.
    if (!shard.listFileMembers().equals(members)) {
      replicateCommittedFiles(shard, commands, results);
    }
    return results;
  }

  private static void replicateCommittedFiles(
      Shard shard, List<Command> commands, List<CommandResult> results) {
    try {
      Streams.forEachPair(
          commands.stream(),
          results.stream(),
          (command, result) -> {
            if (!result.hasRefusal()) {
              shard.replicateFiles(command.getProjectId(), command.getObjects());
            }
          });
    } catch (RefusedException e) {
      throw new OutcomeUnknownException(
          "the members of the shard changed during the write: " + e.getMessage());
    }
  }

  private static boolean isMoved(CommandResult result) {
    return result.getRefusal().getCode() == Code.PROJECT_MOVED;
  }

  private void awaitHandover(Deadline deadline) {
    if (deadline.isExpired()) {
      throw new RefusedException(
          Code.UNAVAILABLE, "a project is moving to another shard; try again");
    }
    Uninterruptibles.sleepUninterruptibly(HANDOVER_POLL_INTERVAL);
    catalog.sync();
  }
}

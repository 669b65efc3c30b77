package dev.legate.federation.stream;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.FormatVersion;
import dev.legate.core.Outcome;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.ShardView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.stream.LogView;
import java.util.List;

/** One shard's state machine over memory. */
final class MemorySite {
  static final String PRIMARY = "frankfurt";
  static final String REPLICA = "bangalore";

  private final String name;
  private final MemoryStore store = new MemoryStore();
  private int fileCount;

  MemorySite(String name) {
    this.name = name;
  }

  /** Writes a record with a new LFS object, after one that creates the project if necessary. */
  @CanIgnoreReturnValue
  StoredFile addFile(long projectId, long size) {
    return commitFile(projectId, size, Command.newBuilder());
  }

  /** Writes a record with {@code pack}, of which {@code sharedBytes} belong to other records. */
  void addPack(long projectId, StoredFile pack, long sharedBytes) {
    Command.Builder command = Command.newBuilder();
    command.getObjectsBuilder().addFiles(pack).setSharedBytes(sharedBytes);
    commitFile(projectId, 0, command);
  }

  /** Writes a record of more than {@code recordBytes}. */
  void addLargeRecord(long projectId, int recordBytes) {
    Command.Builder command = Command.newBuilder();
    command.getActorBuilder().setLogin("a".repeat(recordBytes));
    commitFile(projectId, 0, command);
  }

  @CanIgnoreReturnValue
  private StoredFile commitFile(long projectId, long size, Command.Builder command) {
    StoredFile file =
        StoredFile.newBuilder()
            .setKind(StoredFile.Kind.LFS)
            .setSha256("file" + fileCount++)
            .setSize(size)
            .build();
    commit(
        projectId,
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites(PRIMARY).addSites(REPLICA)));
    command.getObjectsBuilder().addFiles(file);
    commit(projectId, command.setAddLfsObjects(true));
    return file;
  }

  /** Fails unless {@code command} is accepted. */
  @CanIgnoreReturnValue
  CommandResult commit(long projectId, Command.Builder command) {
    WriteBuffer buffer = new WriteBuffer(store);
    Outcome outcome =
        new ShardStateMachine(name, 1)
            .apply(
                buffer,
                command.setProjectId(projectId).setFormatVersion(FormatVersion.CURRENT).build());
    buffer.writeTo(store);
    return requireAccepted(outcome.result());
  }

  ProjectView readProject(long projectId) {
    return new ProjectView(store, name, projectId);
  }

  LogView readLog(long projectId) {
    return readProject(projectId).log();
  }

  List<Long> listPendingProjects() {
    return new ShardView(store).listPendingProjects(REPLICA);
  }
}

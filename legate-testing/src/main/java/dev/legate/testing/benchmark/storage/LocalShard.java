package dev.legate.testing.benchmark.storage;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.legate.cli.local.Polling;
import dev.legate.core.Outcome;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefUpdate;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import dev.legate.storage.Quarantine;
import dev.legate.storage.ShardStore;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.io.Disk;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.eclipse.jgit.lib.ObjectId;

/** One shard in a temporary store, driven through the state machine without Raft. */
final class LocalShard implements Closeable {
  private static final String SITE = "frankfurt";

  final Path directory = Files.createTempDirectory("legate-store-");
  private final MeterRegistry meters = new SimpleMeterRegistry();
  final ShardStore store;
  private final NodeStore node;
  private final ShardStateMachine stateMachine = new ShardStateMachine(SITE, 1);

  LocalShard() throws IOException {
    node =
        NodeStore.open(
            directory.resolve("store"),
            StorageConfig.defaults(),
            new Admission(AdmissionConfig.defaults(), new SimpleMeterRegistry()),
            Scheduler.withSystemClock(),
            meters);
    store = node.openShard(1);
  }

  void createProject(long projectId) {
    commit(
        Command.newBuilder()
            .setProjectId(projectId)
            .setJoinSites(JoinSites.newBuilder().addSites(SITE)));
  }

  ObjectPayload ingestPack(long projectId, InputStream pack, ObjectId tip) throws IOException {
    try (Quarantine quarantine = store.objects(projectId).ingest(pack, List.of(tip))) {
      return quarantine.payload();
    }
  }

  void updateRef(long projectId, String name, String oldId, ObjectId newId, ObjectPayload payload) {
    commit(
        Command.newBuilder()
            .setProjectId(projectId)
            .setObjects(payload)
            .setPush(
                Push.newBuilder()
                    .addUpdates(
                        RefUpdate.newBuilder()
                            .setName(name)
                            .setOldId(oldId)
                            .setNewId(newId.name()))));
  }

  void waitUntilRepacked() {
    Polling.waitUntil(
        Duration.ofHours(1),
        () -> meters.get("legate.storage.maintenance.pending").gauge().value() == 0);
  }

  long sumFileBytes() {
    Path shards = directory.resolve("store", "shards");
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(shards))
        .filter(Files::isRegularFile)
        .mapToLong(path -> path.toFile().length())
        .sum();
  }

  static long readRepackCpuNanos() throws IOException {
    return readCpuNanos("storage-");
  }

  static long readCompactionCpuNanos() throws IOException {
    return readCpuNanos("rocksdb:");
  }

  @Override
  public void close() throws IOException {
    node.close();
    Disk.deleteRecursively(directory);
  }

  /** Unlike {@code ThreadMXBean}, this includes RocksDB's native threads. */
  private static long readCpuNanos(String threadNamePrefix) throws IOException {
    long nanos = 0;
    for (Path thread : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        if (Files.readString(thread.resolve("comm")).startsWith(threadNamePrefix)) {
          nanos += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
        }
      } catch (NoSuchFileException _) {
        // A thread has ended. Those of the store never do.
      }
    }
    return nanos;
  }

  private void commit(Command.Builder builder) {
    Command command = builder.setRequestId(UUID.randomUUID().toString()).build();
    var buffer = new WriteBuffer(store.reader());
    Outcome outcome = stateMachine.apply(buffer, command);
    RefusedException.requireAccepted(outcome.result());
    store.commit(
        buffer,
        outcome.storesObjects() ? List.of(command) : List.of(),
        new LogPosition(1, store.getAppliedPosition().index() + 1));
  }
}

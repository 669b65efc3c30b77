package dev.legate.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PlacementStep;
import dev.legate.storage.db.Database;
import dev.legate.storage.db.DatabaseBatch;
import dev.legate.storage.db.Keyspace;
import dev.legate.storage.io.Disk;
import dev.legate.storage.proto.CopyState;
import dev.legate.storage.proto.SnapshotFrame;
import dev.legate.storage.scheduler.BackgroundWork;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard. Any thread may read; {@link #commit}, {@link #importSnapshot} and {@link
 * #destroy} must not overlap each other.
 */
public final class ShardStore {
  private final int shardId;
  private final Path directory;
  private final NodeResources resources;
  private final Database database;
  private final Maintenance maintenance;
  private final SnapshotFileReceiver fileReceiver = new SnapshotFileReceiver(this);
  private final ObsoletePacks obsoletePacks = new ObsoletePacks(this);
  private final OrphanFiles orphanFiles = new OrphanFiles();
  private final KeyValueReader stateReader = new LatestReader(ShardKeyspaces::state);
  private final KeyValueReader objectReader = new LatestReader(ShardKeyspaces::objects);

  /** Orders commits against manifest updates. Fair, so that a commit waits for only one of them. */
  private final Lock writeLock = new ReentrantLock(/* fair= */ true);

  /** Keeps the durable position from moving back. */
  private final Object flushLock = new Object();

  /** Held shared by snapshot transfers, and exclusively while a file is deleted. */
  private final ReadWriteLock fileDeletionLock = new ReentrantReadWriteLock();

  private final List<ProjectExport> exports = new CopyOnWriteArrayList<>();
  private volatile LongSupplier retainedIndex = () -> Long.MAX_VALUE;
  private volatile ShardKeyspaces keyspaces;
  private volatile LogPosition appliedPosition;
  private volatile LogPosition durablePosition;
  private final AtomicLong replacementCount = new AtomicLong();

  ShardStore(int shardId, Path directory, NodeResources resources, Maintenance maintenance) {
    this.shardId = shardId;
    this.directory = directory;
    this.resources = resources;
    this.database = resources.database();
    this.maintenance = maintenance;
    CopyState state = ShardKeyspaces.readCopyState(database.latest(), shardId);
    keyspaces = new ShardKeyspaces(shardId, state.getKeyspace());
    appliedPosition = new LogPosition(state.getAppliedTerm(), state.getAppliedIndex());
    // RocksDB flushes what it recovers from its write-ahead log.
    durablePosition = appliedPosition;
  }

  /** Reads the latest state. Successive reads may see different commits. */
  public KeyValueReader reader() {
    return stateReader;
  }

  public ShardSnapshot openSnapshot() {
    return new ShardSnapshot(this, database.openSnapshot());
  }

  public ProjectObjects objects(long projectId) {
    return new ProjectObjects(this, projectId);
  }

  /**
   * Atomically writes the mutations, objects and position of one or more log entries, without a
   * sync.
   *
   * @param commands those whose outcome stores objects, in log order. The files that they name must
   *     be present.
   */
  public void commit(WriteBuffer buffer, List<Command> commands, LogPosition position) {
    writeLock.lock();
    try {
      var objectBuffer = new WriteBuffer(objectReader);
      var convertedBytes = new AtomicLong();
      for (Command command : commands) {
        ProjectObjects project = objects(command.getProjectId());
        var mutation = new ObjectMutation(project.getSource(), objectBuffer, convertedBytes);
        mutation.apply(command);
        command.getObjects().getFilesList().forEach(maintenance::recordReceivedFile);
        maintenance.scheduleRepackIfNeeded(project, mutation.finish());
      }
      try (DatabaseBatch batch = database.newBatch()) {
        buffer.writeTo(batch.newWriter(keyspaces.state()));
        objectBuffer.writeTo(batch.newWriter(keyspaces.objects()));
        keyspaces.activate(batch, position);
        batch.write();
      }
      appliedPosition = position;
      exports.forEach(export -> export.recordWrite(buffer, objectBuffer, commands));
      commands.stream()
          .filter(command ->
              command.hasEraseCopy()
                  || command.getPlacementStep().getKind() == PlacementStep.Kind.DROP)
          .forEach(command -> maintenance.scheduleCleanup(objects(command.getProjectId())));
    } finally {
      writeLock.unlock();
    }
  }

  /** Call before storing {@code subject}. Throws if this release cannot read {@code version}. */
  public void raiseFormatVersion(String subject, int version) throws IOException {
    resources.format().raiseVersion(subject, version);
  }

  public BackgroundWork getBackgroundWork() {
    return resources.background();
  }

  public ObsoletePacks obsoletePacks() {
    return obsoletePacks;
  }

  public OrphanFiles getOrphanFiles() {
    return orphanFiles;
  }

  public ProjectExport openExport(long projectId, ShardSnapshot.LossCheck lossCheck) {
    ProjectExport export = new ProjectExport(this, projectId, lossCheck);
    exports.add(export);
    return export;
  }

  public LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  /** Returns the last position that is known to survive a power failure. */
  public LogPosition getDurablePosition() {
    return durablePosition;
  }

  /** Makes every finished commit durable and returns the durable position. */
  @CanIgnoreReturnValue
  public LogPosition flush() throws IOException {
    synchronized (flushLock) {
      LogPosition position = appliedPosition;
      database.sync();
      durablePosition = position;
      return position;
    }
  }

  /**
   * Durably replaces the state with the output of {@link ShardSnapshot#writeTo}. Readers, and a
   * restart after a crash, see either the old state or the new one.
   */
  @CanIgnoreReturnValue
  public LogPosition importSnapshot(InputStream input) throws IOException {
    try (var _ = suspendFileDeletion()) {
      ShardKeyspaces target = clearInactiveSlot();
      LogPosition position = SnapshotCodec.read(input, this, target);
      obsoletePacks.addAllCurrent();
      switchTo(target, position);
      return flush();
    }
  }

  /** Returns the files that interrupted imports have received, each with its offset. */
  public List<SnapshotFrame.File> listImportProgress() throws IOException {
    return fileReceiver.listProgress();
  }

  /** Defers the deletion of files that were still referenced at the log index {@code index}. */
  public void retainFilesFrom(LongSupplier index) {
    retainedIndex = index;
  }

  /** Returns whether the disk is close to refusing uploads. */
  public boolean isShortOfSpace() {
    return resources.disk().getFreeBytes() / 2 < resources.config().minimumFreeBytes();
  }

  /** Deletes the shard's state and files, which leaves it empty. */
  public void destroy() throws IOException {
    switchTo(clearInactiveSlot(), LogPosition.NONE);
    flush();
    Disk.deleteRecursively(directory);
  }

  int getShardId() {
    return shardId;
  }

  Path getDirectory() {
    return directory;
  }

  NodeResources getResources() {
    return resources;
  }

  SnapshotFileReceiver getFileReceiver() {
    return fileReceiver;
  }

  Maintenance getMaintenance() {
    return maintenance;
  }

  KeyValueReader getObjectReader() {
    return objectReader;
  }

  /** Returns how often the whole state has been replaced since the store was opened. */
  long getReplacementCount() {
    return replacementCount.get();
  }

  /**
   * Changes where a project's objects are kept, unless the state was replaced after the caller
   * planned the change or {@code update} returns false. Returns whether it did.
   */
  boolean updateManifest(
      ProjectObjects project, long expectedReplacementCount, Predicate<ObjectMutation> update) {
    writeLock.lock();
    try {
      var buffer = new WriteBuffer(objectReader);
      var mutation = new ObjectMutation(project.getSource(), buffer, new AtomicLong());
      if (replacementCount.get() != expectedReplacementCount || !update.test(mutation)) {
        return false;
      }
      mutation.finish();
      try (DatabaseBatch batch = database.newBatch()) {
        buffer.writeTo(batch.newWriter(keyspaces.objects()));
        batch.write();
      }
      exports.forEach(
          export -> export.recordWrite(new WriteBuffer(stateReader), buffer, List.of()));
      return true;
    } finally {
      writeLock.unlock();
    }
  }

  void removeExport(ProjectExport export) {
    exports.remove(export);
  }

  Closeable lockWrites() {
    writeLock.lock();
    return writeLock::unlock;
  }

  long getRetainedIndex() {
    return retainedIndex.getAsLong();
  }

  public Closeable suspendFileDeletion() {
    Lock lock = fileDeletionLock.readLock();
    lock.lock();
    return lock::unlock;
  }

  /** Returns the lock that a deletion needs. A snapshot transfer can hold it for hours. */
  Lock getFileDeletionLock() {
    return fileDeletionLock.writeLock();
  }

  private ShardKeyspaces clearInactiveSlot() {
    ShardKeyspaces inactive = keyspaces.getOtherSlot();
    inactive.clear(database);
    return inactive;
  }

  private void switchTo(ShardKeyspaces target, LogPosition position) {
    writeLock.lock();
    try {
      try (DatabaseBatch batch = database.newBatch()) {
        target.activate(batch, position);
        batch.write();
      }
      keyspaces = target;
      appliedPosition = position;
      replacementCount.incrementAndGet();
      fileReceiver.clear();
      target.getOtherSlot().clear(database);
    } finally {
      writeLock.unlock();
    }
  }

  /** Never reads from a slot that an import has cleared. */
  private final class LatestReader implements KeyValueReader {
    private final Function<ShardKeyspaces, Keyspace> selector;

    LatestReader(Function<ShardKeyspaces, Keyspace> selector) {
      this.selector = selector;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      long countBefore = replacementCount.get();
      byte[] value = database.latest().get(selector.apply(keyspaces), key);
      return replacementCount.get() == countBefore ? value : get(key);
    }

    @Override
    public void scan(
        byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
      // An iterator reads one moment. Unlike a snapshot, it costs nothing for a cached empty range.
      long countBefore = replacementCount.get();
      var hasStarted = new AtomicBoolean();
      database
          .latest()
          .newReader(selector.apply(keyspaces))
          .scan(
              startKey,
              endKey,
              order,
              (key, value) -> {
                if (replacementCount.get() == countBefore) {
                  hasStarted.setPlain(true);
                }
                return hasStarted.getPlain() && visitor.test(key, value);
              });
      if (!hasStarted.getPlain() && replacementCount.get() != countBefore) {
        scan(startKey, endKey, order, visitor);
      }
    }
  }
}

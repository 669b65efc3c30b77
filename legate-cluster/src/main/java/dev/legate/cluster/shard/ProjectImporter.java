package dev.legate.cluster.shard;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.KeyValueWriter;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.MovedRow;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.ProjectExport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;

/** Writes one round of some projects' exports to the log of their new shard. */
final class ProjectImporter implements ProjectExport.Sink {
  /** Small, because the shard's other writes wait while it applies an entry. */
  private static final int BATCH_BYTES = 512 << 10;

  private static final int FILES_PER_COMMAND = 256;
  private static final int CONCURRENT_FILE_COUNT = 4;

  private final Shard target;
  private final long epoch;
  private final List<Command> queuedCommands = new ArrayList<>();
  private long remainingFileBytes;
  private int queuedBytes;
  private Command.Builder command = Command.newBuilder();

  /** Creates an importer that fails instead of copying more than {@code maxFileBytes}. */
  ProjectImporter(Shard target, long epoch, long maxFileBytes) {
    this.target = target;
    this.epoch = epoch;
    remainingFileBytes = maxFileBytes;
  }

  static Command.Builder createStep(long projectId, long epoch, PlacementStep.Kind kind) {
    return Command.newBuilder()
        .setProjectId(projectId)
        .setTimeMillis(System.currentTimeMillis())
        .setPlacementStep(PlacementStep.newBuilder().setEpoch(epoch).setKind(kind));
  }

  void importRound(Map<Long, ProjectExport> exportsByProjectId, boolean last) throws IOException {
    for (Map.Entry<Long, ProjectExport> export : exportsByProjectId.entrySet()) {
      command = createStep(export.getKey(), epoch, PlacementStep.Kind.IMPORT_ROWS);
      export.getValue().writeRound(this, last);
      queuedCommands.add(command.build());
    }
    submitQueuedCommands();
  }

  @Override
  public void copyFiles(List<StoredFile> files) throws IOException {
    long projectId = command.getProjectId();
    remainingFileBytes -= files.stream().mapToLong(StoredFile::getSize).sum();
    if (remainingFileBytes < 0) {
      throw new IOException(
          "Project %d gained large files just before its handover".formatted(projectId));
    }
    Parallel.forEach(
        files, new Semaphore(CONCURRENT_FILE_COUNT), file -> target.replicateFile(projectId, file));
    requireFiles(files);
  }

  @Override
  public void requireFiles(List<StoredFile> files) {
    for (List<StoredFile> batch : Lists.partition(files, FILES_PER_COMMAND)) {
      // Naming the files makes the node outside the majority fetch them too.
      command.getObjectsBuilder().addAllFiles(batch);
      addQueuedBytes(batch.stream().mapToInt(StoredFile::getSerializedSize).sum());
    }
  }

  @Override
  public KeyValueWriter stateRows() {
    return createWriter(PlacementStep.Builder::addStateRows);
  }

  @Override
  public KeyValueWriter objectRows() {
    return createWriter(PlacementStep.Builder::addObjectRows);
  }

  private KeyValueWriter createWriter(BiConsumer<PlacementStep.Builder, MovedRow> addToStep) {
    return new KeyValueWriter() {
      @Override
      public void put(byte[] key, byte[] value) {
        for (int offset = 0; offset == 0 || offset < value.length; offset += BATCH_BYTES) {
          ByteString part =
              ByteString.copyFrom(value, offset, Math.min(BATCH_BYTES, value.length - offset));
          addRow(key, MovedRow.newBuilder().setValue(part).setContinuation(offset > 0));
        }
      }

      @Override
      public void delete(byte[] key) {
        addRow(key, MovedRow.newBuilder());
      }

      private void addRow(byte[] key, MovedRow.Builder content) {
        MovedRow row = content.setKey(ByteString.copyFrom(key)).build();
        addToStep.accept(command.getPlacementStepBuilder(), row);
        addQueuedBytes(row.getSerializedSize());
      }
    };
  }

  private void addQueuedBytes(int byteCount) {
    queuedBytes += byteCount;
    if (queuedBytes >= BATCH_BYTES) {
      queuedCommands.add(command.build());
      command = createStep(command.getProjectId(), epoch, PlacementStep.Kind.IMPORT_ROWS);
      submitQueuedCommands();
    }
  }

  private void submitQueuedCommands() {
    target.submit(queuedCommands).forEach(RefusedException::requireAccepted);
    queuedCommands.clear();
    queuedBytes = 0;
  }
}

package dev.legate.cluster.shard;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.BatchResult;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.raft.LogApplier;
import dev.legate.core.FormatVersion;
import dev.legate.core.Messages;
import dev.legate.core.Outcome;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ShardStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies log entries to a shard's store, each batch in one atomic write. One thread applies at a
 * time.
 */
public final class ShardApplier implements LogApplier {
  /** Makes a file that a committed command names durable on this node. */
  public interface FileProvider {
    void ensurePresent(long projectId, StoredFile file) throws IOException;
  }

  private record Evaluation(Command command, Outcome outcome) {}

  private static final Logger logger = LoggerFactory.getLogger(ShardApplier.class);

  /** Each retained log entry costs heap whatever its size. */
  private static final int MIN_COUNTED_ENTRY_BYTES = 1 << 10;

  private static final Table<Exclusion> EXCLUSION = Table.ofMessages(0x9b, Exclusion.parser());

  private final int shardId;
  private final ShardStore store;
  private final ShardStateMachine stateMachine;
  private final FileProvider files;
  private final RecordListener listener;
  private final Runnable positionListener;
  private final Runnable defectListener;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition advanced = lock.newCondition();
  private final AtomicLong appliedBytes = new AtomicLong();
  private volatile LogPosition applied;
  private volatile Exclusion exclusion;

  public ShardApplier(
      String site,
      int shardId,
      ShardStore store,
      FileProvider files,
      RecordListener listener,
      Runnable positionListener,
      Runnable defectListener) {
    this.shardId = shardId;
    this.store = store;
    this.files = files;
    this.listener = listener;
    this.positionListener = positionListener;
    this.defectListener = defectListener;
    stateMachine = new ShardStateMachine(site, shardId);
    applied = store.getAppliedPosition();
    exclusion = readExclusion(store);
  }

  /** Returns whether the state at {@code position} has all that {@code leader} had committed. */
  static boolean covers(LogPosition position, MemberStatus leader) {
    // The term matters after a forced recovery, which reuses indexes.
    return position.index() >= leader.getCommitIndex() && position.term() >= leader.getTerm();
  }

  @Override
  public LogPosition getAppliedPosition() {
    return applied;
  }

  @Override
  public Exclusion getExclusion() {
    return exclusion;
  }

  @Override
  public boolean hasEarlierFormat(ByteString content) {
    return Messages.parse(CommandBatch.parser(), content).getCommandsList().stream()
        .anyMatch(command -> command.getFormatVersion() < FormatVersion.CURRENT);
  }

  @Override
  @CanIgnoreReturnValue
  public List<ByteString> applyEntries(List<CommittedEntry> entries) throws IOException {
    WriteBuffer buffer = new WriteBuffer(store.reader());
    List<Evaluation> evaluations = new ArrayList<>();
    List<ByteString> results = new ArrayList<>();
    LogPosition position = applied;
    Exclusion lastExclusion = exclusion;
    long entryBytes = 0;
    for (CommittedEntry entry : entries) {
      checkState(
          entry.getIndex() == position.index() + 1,
          "Non-contiguous log: shardId=%s, index=%s, applied=%s",
          shardId,
          entry.getIndex(),
          position);
      position = new LogPosition(entry.getTerm(), entry.getIndex());
      entryBytes += Math.max(MIN_COUNTED_ENTRY_BYTES, entry.getContent().size());
      CommandBatch batch = CommandBatch.parseFrom(entry.getContent());
      lastExclusion = batch.hasExclusion() ? batch.getExclusion() : lastExclusion;
      results.add(evaluateEntry(batch, entry.getIndex(), buffer, evaluations).toByteString());
    }

    List<Command> storingCommands =
        evaluations.stream()
            .filter(evaluation -> evaluation.outcome().storesObjects())
            .map(Evaluation::command)
            .toList();
    for (Command command : storingCommands) {
      for (StoredFile file : command.getObjects().getFilesList()) {
        files.ensurePresent(command.getProjectId(), file);
      }
    }
    store.commit(buffer, storingCommands, position);
    appliedBytes.addAndGet(entryBytes);
    exclusion = lastExclusion;
    publishPosition(position);
    for (Evaluation evaluation : evaluations) {
      if (!evaluation.outcome().records().isEmpty()
          || evaluation.command().getInstallSnapshot().getLast()
          || evaluation.command().getPlacementStep().getKind() == PlacementStep.Kind.ACTIVATE) {
        listener.onRecordsApplied(
            shardId, evaluation.command().getProjectId(), evaluation.outcome().records());
      }
    }
    return results;
  }

  void importSnapshot(InputStream snapshot) throws IOException {
    try {
      store.importSnapshot(snapshot);
    } finally {
      exclusion = readExclusion(store);
      publishPosition(store.getAppliedPosition());
    }
  }

  /** Returns the size of the entries applied since this node started. */
  long getAppliedBytes() {
    return appliedBytes.get();
  }

  /** Returns false if the deadline or an interrupt came before the applied position matched. */
  @CanIgnoreReturnValue
  boolean waitUntil(Predicate<LogPosition> condition, Deadline deadline) {
    if (condition.test(applied)) {
      return true;
    }
    lock.lock();
    try {
      long remainingNanos = deadline.getRemaining().toNanos();
      while (!condition.test(applied) && remainingNanos > 0) {
        remainingNanos = advanced.awaitNanos(remainingNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      lock.unlock();
    }
    return condition.test(applied);
  }

  private BatchResult evaluateEntry(
      CommandBatch batch, long index, WriteBuffer buffer, List<Evaluation> evaluations) {
    if (batch.hasExclusion()) {
      new MutableTables(buffer, ShardView.SHARD_TABLES_ID)
          .put(EXCLUSION, Key.EMPTY, batch.getExclusion());
    }
    return batch.getCommandsCount() == 0
        ? BatchResult.getDefaultInstance()
        : new ProposerSessions(buffer)
            .applyOnce(batch, index, () -> evaluateBatch(batch, buffer, evaluations));
  }

  private BatchResult evaluateBatch(
      CommandBatch batch, WriteBuffer buffer, List<Evaluation> evaluations) {
    BatchResult.Builder result = BatchResult.newBuilder();
    for (Command command : batch.getCommandsList()) {
      Outcome outcome = stateMachine.apply(buffer, command);
      outcome.defect().ifPresent(defect -> reportDefect(command, defect));
      evaluations.add(new Evaluation(command, outcome));
      result.addResults(outcome.result());
    }
    return result.build();
  }

  private static Exclusion readExclusion(ShardStore store) {
    return new Tables(store.reader(), ShardView.SHARD_TABLES_ID)
        .find(EXCLUSION, Key.EMPTY)
        .orElse(Exclusion.getDefaultInstance());
  }

  private void reportDefect(Command command, RuntimeException defect) {
    logger.error(
        "Shard {}: internal error in the command {} of project {}",
        shardId,
        command.getKindCase(),
        command.getProjectId(),
        defect);
    defectListener.run();
  }

  private void publishPosition(LogPosition position) {
    lock.lock();
    try {
      applied = position;
      advanced.signalAll();
    } finally {
      lock.unlock();
    }
    positionListener.run();
  }
}

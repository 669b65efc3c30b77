package dev.legate.cluster.shard;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.BatchResult;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.GroupMembers;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.PartialEntry;
import dev.legate.cluster.raft.LogApplier;
import dev.legate.core.FormatVersion;
import dev.legate.core.Formats;
import dev.legate.core.Messages;
import dev.legate.core.Outcome;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ShardStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies log entries to a shard's store, in atomic writes of bounded size. One thread applies at a
 * time.
 */
public final class ShardApplier implements LogApplier {
  /** Makes a file that a committed command names durable on this node. */
  public interface FileProvider {
    void ensurePresent(long projectId, StoredFile file) throws IOException;
  }

  private static final Logger logger = LoggerFactory.getLogger(ShardApplier.class);

  /** Each retained log entry costs heap whatever its size. */
  private static final int MIN_COUNTED_ENTRY_BYTES = 1 << 10;

  private static final Table<Exclusion> EXCLUSION = Table.ofMessages(0x9b, Exclusion.parser());
  private static final Table<GroupMembers> MEMBERSHIP =
      Table.ofMessages(0xd0, GroupMembers.parser());
  private static final Table<PartialEntry> PARTIAL_ENTRY =
      Table.ofMessages(0xd1, PartialEntry.parser());

  private final String site;
  private final int shardId;
  private final ShardStore store;
  private final ShardStateMachine stateMachine;
  private final FileProvider files;
  private final RecordListener listener;

  /** Gets the position of an entry that issues numbers or IDs, before anybody can read those. */
  private final Consumer<LogPosition> witness;

  private final Runnable positionListener;
  private final Runnable defectListener;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition advanced = lock.newCondition();
  private final AtomicLong appliedBytes = new AtomicLong();
  private volatile LogPosition applied;
  private volatile Exclusion exclusion;
  private volatile long lineage;

  public ShardApplier(
      String site,
      int shardId,
      ShardStore store,
      FileProvider files,
      RecordListener listener,
      Consumer<LogPosition> witness,
      Runnable positionListener,
      Runnable defectListener) {
    this.site = site;
    this.witness = witness;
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
  boolean covers(LogPosition position, MemberStatus leader) {
    return lineage == leader.getLineage() && position.index() >= leader.getCommitIndex();
  }

  /** Returns the lineage that the state is known to belong to, or 0. */
  long getLineage() {
    return lineage;
  }

  void setLineage(long lineage) {
    if (this.lineage != lineage) {
      this.lineage = lineage;
      publishPosition(applied);
    }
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
  public GroupMembers getMembership() {
    return new Tables(store.reader(), ShardView.SHARD_TABLES_ID)
        .find(MEMBERSHIP, Key.EMPTY)
        .orElse(GroupMembers.getDefaultInstance());
  }

  @Override
  public void initializeMembership(GroupMembers membership) {
    WriteBuffer buffer = new WriteBuffer(store.reader());
    new MutableTables(buffer, ShardView.SHARD_TABLES_ID).put(MEMBERSHIP, Key.EMPTY, membership);
    store.commit(buffer, List.of(), applied);
  }

  @Override
  public boolean hasEarlierFormat(ByteString content) {
    return Messages.parse(CommandBatch.parser(), content).getCommandsList().stream()
        .anyMatch(command -> command.getFormatVersion() < FormatVersion.OLDEST_ACTIVE);
  }

  @Override
  @CanIgnoreReturnValue
  public List<ByteString> applyEntries(List<CommittedEntry> entries) throws IOException {
    List<ByteString> results = new ArrayList<>();
    try (PendingWrite write = new PendingWrite(store.reader())) {
      LogPosition position = applied;
      for (CommittedEntry entry : entries) {
        checkState(
            entry.getIndex() == position.index() + 1,
            "Non-contiguous log: shardId=%s, index=%s, applied=%s",
            shardId,
            entry.getIndex(),
            position);
        results.add(evaluateEntry(entry, position, write).toByteString());
        position = new LogPosition(entry.getTerm(), entry.getIndex());
      }
      commitWrite(write, position, position);
    }
    entries.forEach(entry ->
        appliedBytes.addAndGet(Math.max(MIN_COUNTED_ENTRY_BYTES, entry.getContent().size())));
    return results;
  }

  /**
   * Stores {@code write}, whose last complete entry is at {@code position}, and clears it. Its last
   * command is part of the entry at {@code evaluated}.
   */
  private void commitWrite(PendingWrite write, LogPosition position, LogPosition evaluated)
      throws IOException {
    if (write.needsWitness(site)) {
      witness.accept(evaluated);
    }
    List<Command> storingCommands =
        write.getEvaluations().stream()
            .filter(evaluation -> evaluation.outcome().storesObjects())
            .map(PendingWrite.Evaluation::command)
            .toList();
    for (Command command : storingCommands) {
      for (StoredFile file : command.getObjects().getFilesList()) {
        files.ensurePresent(command.getProjectId(), file);
      }
    }
    store.commit(write.getBuffer(), storingCommands, position);
    exclusion = readExclusion(store);
    publishPosition(position);
    for (PendingWrite.Evaluation evaluation : write.getEvaluations()) {
      if (!evaluation.outcome().records().isEmpty()
          || evaluation.command().getInstallSnapshot().getLast()
          || evaluation.command().getPlacementStep().getKind() == PlacementStep.Kind.ACTIVATE) {
        listener.onRecordsApplied(
            shardId, evaluation.command().getProjectId(), evaluation.outcome().records());
      }
    }
    write.clear();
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

  private BatchResult evaluateEntry(CommittedEntry entry, LogPosition previous, PendingWrite write)
      throws IOException {
    CommandBatch batch = CommandBatch.parseFrom(entry.getContent());
    // Rolled-back disks continue in a new term. A resumed entry has skipped the blocks already.
    if (entry.getTerm() != previous.term()
        && write
            .getShardTables()
            .find(PARTIAL_ENTRY, Key.EMPTY)
            .filter(partial -> partial.getTerm() == entry.getTerm())
            .isEmpty()) {
      UniqueIds.skipBlocks(write.getBuffer());
    }
    if (batch.hasExclusion()) {
      write.getShardTables().put(EXCLUSION, Key.EMPTY, batch.getExclusion());
    }
    if (batch.hasMembership()) {
      write.getShardTables().put(MEMBERSHIP, Key.EMPTY, batch.getMembership());
    }
    return batch.getCommandsCount() == 0
        ? BatchResult.getDefaultInstance()
        : new ProposerSessions(write.getBuffer())
            .applyOnce(batch, entry.getIndex(), () -> evaluateBatch(entry, batch, previous, write));
  }

  /** Continues after the commands whose results an earlier write has stored. */
  private BatchResult evaluateBatch(
      CommittedEntry entry, CommandBatch batch, LogPosition previous, PendingWrite write)
      throws IOException {
    MutableTables tables = write.getShardTables();
    Optional<PartialEntry> partial = tables.find(PARTIAL_ENTRY, Key.EMPTY);
    BatchResult.Builder result =
        partial
            // A restore drops the rest of an entry.
            .filter(
                found -> found.getTerm() == entry.getTerm() && found.getIndex() == entry.getIndex())
            .map(found -> found.getResult().toBuilder())
            .orElseGet(BatchResult::newBuilder);
    for (Command command : Iterables.skip(batch.getCommandsList(), result.getResultsCount())) {
      if (write.isFull()) {
        partial =
            Optional.of(
                PartialEntry.newBuilder()
                    .setTerm(entry.getTerm())
                    .setIndex(entry.getIndex())
                    .setResult(result)
                    .build());
        tables.put(PARTIAL_ENTRY, Key.EMPTY, partial.get());
        commitWrite(write, previous, new LogPosition(entry.getTerm(), entry.getIndex()));
      }
      result.addResults(evaluateCommand(command, write));
    }
    partial.ifPresent(_ -> tables.delete(PARTIAL_ENTRY, Key.EMPTY));
    return result.build();
  }

  private CommandResult evaluateCommand(Command command, PendingWrite write) throws IOException {
    store.raiseFormatVersion("A command of the site", Formats.getAcceptedVersion(command));
    Outcome outcome = stateMachine.apply(write.getBuffer(), command);
    outcome.defect().ifPresent(defect -> reportDefect(command, defect));
    write.addEvaluation(command, outcome);
    if (command.hasActor()) {
      store.getBackgroundWork().recordUserWrite();
    }
    return outcome.result();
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

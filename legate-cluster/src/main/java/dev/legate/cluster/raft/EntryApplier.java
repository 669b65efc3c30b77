package dev.legate.cluster.raft;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Passes committed entries to a group's state machine. */
final class EntryApplier {
  /** Bounds how long the first result of a batch waits for the others. */
  private static final int MAX_BATCH_ENTRY_COUNT = 8;

  private final LogApplier applier;
  private final LongSupplier inheritedIndex;
  private final BiConsumer<LogPosition, ByteString> resultListener;

  EntryApplier(
      LogApplier applier,
      LongSupplier inheritedIndex,
      BiConsumer<LogPosition, ByteString> resultListener) {
    this.applier = applier;
    this.inheritedIndex = inheritedIndex;
    this.resultListener = resultListener;
  }

  void applyEntries(List<RaftEntry> entries) throws IOException {
    for (List<RaftEntry> batch : Lists.partition(entries, MAX_BATCH_ENTRY_COUNT)) {
      List<CommittedEntry> committed = new ArrayList<>();
      for (RaftEntry entry : batch) {
        prepareEntry(entry);
        committed.add(RaftLog.toCommittedEntry(entry));
      }
      List<ByteString> results = applier.applyEntries(committed);
      for (int index = 0; index < batch.size(); index++) {
        resultListener.accept(RaftLog.getPosition(batch.get(index)), results.get(index));
      }
    }
  }

  private void prepareEntry(RaftEntry entry) throws IOException {
    LogPosition position = RaftLog.getPosition(entry);
    ByteString content = entry.getPayload().getContent();
    // This release lacks the rules by which another member may have evaluated the entry.
    if (position.index() <= inheritedIndex.getAsLong() && applier.hasEarlierFormat(content)) {
      throw new SnapshotRequiredException("An earlier release has applied " + position, null);
    }
  }
}

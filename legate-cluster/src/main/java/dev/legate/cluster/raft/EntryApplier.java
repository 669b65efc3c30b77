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
  /** Bounds the memory of one write, and how long its first result waits for the others. */
  private static final int MAX_BATCH_ENTRY_COUNT = 8;

  /** Stores a membership that outlives its entry in the log. */
  interface MembershipWriter {
    void writeMembership(RaftEntry entry) throws IOException;
  }

  private final LogApplier applier;
  private final LongSupplier inheritedIndex;
  private final MembershipWriter membershipWriter;
  private final BiConsumer<LogPosition, ByteString> resultListener;
  private Membership storedMembership;

  EntryApplier(
      LogApplier applier,
      LongSupplier inheritedIndex,
      Membership storedMembership,
      MembershipWriter membershipWriter,
      BiConsumer<LogPosition, ByteString> resultListener) {
    this.applier = applier;
    this.inheritedIndex = inheritedIndex;
    this.storedMembership = storedMembership;
    this.membershipWriter = membershipWriter;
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
    if (entry.hasMembership()
        && !Membership.decode(entry.getMembership()).equals(storedMembership)) {
      membershipWriter.writeMembership(entry);
      storedMembership = Membership.decode(entry.getMembership());
    }
  }
}

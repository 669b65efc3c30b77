package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Passes committed entries to a group's state machine. */
final class EntryApplier {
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
    for (RaftEntry entry : entries) {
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
      resultListener.accept(position, applier.apply(position, content));
    }
  }
}

package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.GroupMembers;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.List;

/** The state machine of a {@link ConsensusGroup}. */
public interface LogApplier {
  LogPosition getAppliedPosition();

  /** Returns the last applied exclusion. It changes before {@link #getAppliedPosition} does. */
  Exclusion getExclusion();

  /** Returns the last applied membership, which has no members until one is stored. */
  GroupMembers getMembership();

  /** Stores the membership of a state that has none: a founder's, or one from before format 5. */
  void initializeMembership(GroupMembers membership);

  /** Returns whether an earlier release proposed the entry with {@code content}. */
  boolean hasEarlierFormat(ByteString content);

  /**
   * Applies the next committed entries, and returns the result of each. An exception stops the
   * member.
   */
  List<ByteString> applyEntries(List<CommittedEntry> entries) throws IOException;
}

package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.List;

/** The state machine of a {@link ConsensusGroup}. */
public interface LogApplier {
  LogPosition getAppliedPosition();

  /** Returns the last applied exclusion. It changes before {@link #getAppliedPosition} does. */
  Exclusion getExclusion();

  /** Returns whether an earlier release proposed the entry with {@code content}. */
  boolean hasEarlierFormat(ByteString content);

  /**
   * Applies the next committed entries atomically, and returns the result of each. An exception
   * stops the member.
   */
  List<ByteString> applyEntries(List<CommittedEntry> entries) throws IOException;
}

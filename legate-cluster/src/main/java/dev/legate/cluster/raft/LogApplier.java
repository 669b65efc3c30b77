package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.storage.LogPosition;
import java.io.IOException;

/** The state machine of a {@link ConsensusGroup}. */
public interface LogApplier {
  LogPosition getAppliedPosition();

  /** Returns the last applied exclusion. It changes before {@link #getAppliedPosition} does. */
  Exclusion getExclusion();

  /** Returns whether an earlier release proposed the entry with {@code content}. */
  boolean hasEarlierFormat(ByteString content);

  /**
   * Applies the next committed entry and returns its result. An exception stops the member.
   *
   * @param content empty for Raft's own entries
   */
  ByteString apply(LogPosition position, ByteString content) throws IOException;
}

package dev.legate.cluster.shard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.storage.ShardStore;

/** What a read needs from this node's copy of a shard, whether or not the copy votes. */
interface LocalCopy {
  ShardStore store();

  ShardApplier applier();

  /** Returns whether the copy has been current since it was opened. */
  boolean hasCaughtUp();

  /** Returns false if the copy lacks entries that {@code leader} had committed at the deadline. */
  @CanIgnoreReturnValue
  boolean waitUntilCaughtUp(MemberStatus leader, Deadline deadline);
}

package dev.legate.cluster.raft;

import dev.legate.cluster.proto.AppendRequest;
import dev.legate.cluster.proto.LeaderNotice;
import dev.legate.cluster.proto.VoteRequest;
import java.util.OptionalLong;

/** A request that a {@link RaftMember} sends. It may be lost or delayed. */
sealed interface RaftMessage {
  String receiver();

  /**
   * The member must be told of the reply, or that there is none.
   *
   * @param lastStoredIndex if present, the request lacks its entries. They must be read from the
   *     disk, up to at most this index, and dropped if the member's term has changed by then.
   */
  record Append(String receiver, AppendRequest request, OptionalLong lastStoredIndex)
      implements RaftMessage {}

  record RequestVote(String receiver, VoteRequest request) implements RaftMessage {}

  record StartElection(String receiver, LeaderNotice notice) implements RaftMessage {}

  record RequireSnapshot(String receiver, LeaderNotice notice) implements RaftMessage {}
}

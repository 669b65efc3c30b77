package dev.legate.cluster.shard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ReadLogResponse;
import dev.legate.cluster.raft.SnapshotRequiredException;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Applies a shard's committed entries on a node that is not one of its voters. */
final class NonVotingFollower {
  private final ShardDownloads downloads;
  private final ShardApplier applier;
  private final Supplier<MemberStatus> sourceFinder;

  NonVotingFollower(
      ShardDownloads downloads, ShardApplier applier, Supplier<MemberStatus> sourceFinder) {
    this.downloads = downloads;
    this.applier = applier;
    this.sourceFinder = sourceFinder;
  }

  /**
   * Finds a source, and applies its next entries, or its snapshot if it lacks those. Returns
   * whether the copy is then known to be current.
   */
  boolean catchUp() throws IOException {
    return catchUpWith(sourceFinder.get());
  }

  /** Like {@link #catchUp}, with a {@code source} that was just found. */
  boolean catchUpWith(MemberStatus source) throws IOException {
    ReadLogResponse response =
        downloads.readLog(source.getNode(), source.getLineage(), applier.getAppliedPosition());
    if (response.getSnapshotRequired()) {
      downloads.downloadSnapshot(source, applier);
    }
    // The source's log has the applied entry, and no two lineages share a term.
    applier.setLineage(source.getLineage());
    try {
      applyEntries(response);
    } catch (SnapshotRequiredException _) {
      // The source has repacked a file that an entry names.
      downloads.downloadSnapshot(source, applier);
    }
    return source.getLeading()
        ? applier.covers(applier.getAppliedPosition(), source)
        : applier.getAppliedPosition().index() >= source.getCommitIndex();
  }

  /**
   * Applies the next entries of {@code voter}, without asking who leads. Returns false if it lacks
   * those entries.
   */
  @CanIgnoreReturnValue
  boolean follow(String voter) throws IOException {
    ReadLogResponse response =
        downloads.readLog(voter, applier.getLineage(), applier.getAppliedPosition());
    applyEntries(response);
    return !response.getSnapshotRequired();
  }

  private void applyEntries(ReadLogResponse response) throws IOException {
    for (CommittedEntry entry : response.getEntriesList()) {
      applier.applyEntries(List.of(entry));
    }
  }
}

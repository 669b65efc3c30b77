package dev.legate.federation.admin;

import dev.legate.core.proto.StreamHead;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.ProjectDigest;
import java.util.Optional;

/** One project as a peer had it, and as this site had it afterwards. */
public record DigestPair(ProjectDigest local, ProjectDigest remote, Optional<String> remoteStall) {
  long getProjectId() {
    return local.getProjectId();
  }

  /** Returns whether this site lacks records that it had acknowledged to the peer. */
  boolean hasLostRecords() {
    return !VersionVectors.covers(local.getApplied(), remote.getAcknowledged());
  }

  /** Returns the record at the peer that proves a rollback of {@code site}, if there is one. */
  Optional<StreamHead> findRollbackEvidence(String site, String peer) {
    if (local.getRolledBack() && !local.getStreamFault().equals(LogRetention.FROZEN_FAULT)) {
      return Optional.of(VersionVectors.getHead(remote.getApplied(), site));
    }
    // The lost writes can be in projects that this site's catalog no longer has.
    return Optional.of(VersionVectors.getHead(remote.getAcknowledged(), peer))
        .filter(head ->
            getStreamFault().isEmpty()
                && head.getSequence() > VersionVectors.getSequence(local.getApplied(), peer));
  }

  /** Unlike {@link #getStreamFault}, ignores a fault that only a third site causes at the peer. */
  boolean hasDiverged() {
    return !local.getStreamFault().isEmpty() || remote.getRolledBack();
  }

  String getStreamFault() {
    return local.getStreamFault().isEmpty() ? remote.getStreamFault() : local.getStreamFault();
  }
}

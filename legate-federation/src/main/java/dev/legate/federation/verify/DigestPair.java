package dev.legate.federation.verify;

import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.ProjectDigest;
import java.util.Optional;

/** One project as a peer had it, and as this site had it afterwards. */
public record DigestPair(ProjectDigest local, ProjectDigest remote, Optional<String> remoteStall) {
  long getProjectId() {
    return local.getProjectId();
  }

  /**
   * Returns whether this site lacks records that it has written, or has acknowledged to the peer.
   */
  boolean provesRollback() {
    return local.getRolledBack()
        || (!remote.getUnadmitted()
            && !local.getWithoutMembership()
            && !VersionVectors.covers(local.getApplied(), remote.getAcknowledged()));
  }

  String getStreamFault() {
    return local.getStreamFault().isEmpty() ? remote.getStreamFault() : local.getStreamFault();
  }
}

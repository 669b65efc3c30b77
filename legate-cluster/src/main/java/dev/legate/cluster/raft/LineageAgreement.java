package dev.legate.cluster.raft;

import dev.legate.cluster.proto.LineageOrigin;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives the members of a restored group a lineage that no other restore has. Nodes restore without
 * contact, so each draws a nonce, and they combine their nonces at the first start.
 */
final class LineageAgreement {
  private LineageAgreement() {}

  /** Assigns this member's lineage, or refuses with the reason for which it must wait. */
  static void assignLineage(ConsensusNode consensus, GroupDirectory directory, LogApplier applier)
      throws IOException {
    LineageOrigin own = directory.readOrigin();
    List<String> members = new ArrayList<>(applier.getMembership().getMembersList());
    members.removeAll(directory.readLostMembers());
    List<Long> nonces = new ArrayList<>();
    Set<String> silent = new TreeSet<>();
    Set<String> unrelated = new TreeSet<>();
    for (String member : members) {
      Optional<MemberStatus> status = consensus.tryFetchStatus(member, directory.groupId());
      if (status.isEmpty()) {
        silent.add(member);
        continue;
      }
      LineageOrigin origin = status.get().getOrigin();
      long lineage = status.get().getLineage();
      if (origin.getAgreedNoncesList().contains(own.getNonce())) {
        directory.assignLineage(origin.getAgreedNoncesList(), applier.getAppliedPosition());
        return;
      }
      if (origin.getBackupId() == own.getBackupId() && lineage == origin.getNonce()) {
        nonces.add(origin.getNonce());
      } else if (lineage != 0) {
        unrelated.add(member);
      }
    }
    if (!unrelated.isEmpty() || !silent.isEmpty()) {
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE,
          unrelated.isEmpty()
              ? "waiting for the first start of the restored nodes " + String.join(", ", silent)
              : RecoveryGuard.describeSeparation(unrelated));
    }
    directory.assignLineage(nonces, applier.getAppliedPosition());
  }
}

package dev.legate.federation.failover;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Rejoins;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinStep;

/** Decides the next step of a rejoin in one project. It does no I/O. */
public final class RejoinSteps {
  private RejoinSteps() {}

  /** Runs at the primary, for the {@code copy} of the site and incarnation in {@code requester}. */
  public static RejoinStep selectStep(ProjectView primary, Term requester, ProjectCopy copy) {
    if (primary.exists() && (!primary.isPrimary() || primary.isFenced())) {
      return RejoinStep.WAIT;
    }
    SiteState member = primary.findSite(requester.getSite()).orElse(SiteState.getDefaultInstance());
    if (Math.max(member.getIncarnation(), member.getJoiningIncarnation())
        < requester.getIncarnation()) {
      return RejoinStep.SEAL;
    }
    if (!copy.getAdopted()) {
      return mayHaveOrphans(primary, copy) ? RejoinStep.RESCUE : RejoinStep.ADOPT;
    }
    return Rejoins.isAdmissionStepDue(primary, member) ? RejoinStep.ADMIT : RejoinStep.WAIT;
  }

  private static boolean mayHaveOrphans(ProjectView primary, ProjectCopy copy) {
    VersionVector applied = copy.getApplied();
    boolean differentRefs =
        applied.equals(primary.log().getApplied())
            && !copy.getSnapshotIncomplete()
            && !copy.getRefChecksum().equals(primary.state().getRefChecksum());
    // A copy that only lacks records is stopped too, once a peer has proved its rollback.
    boolean unexplainedFault =
        copy.getStopped() && !(copy.getRolledBack() && Rejoins.isVerifiable(primary, applied));
    return Rejoins.hasOrphans(primary, applied) || differentRefs || unexplainedFault;
  }
}

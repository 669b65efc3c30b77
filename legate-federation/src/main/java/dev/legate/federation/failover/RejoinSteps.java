package dev.legate.federation.failover;

import dev.legate.core.ProjectView;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Rejoins;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinStep;
import dev.legate.federation.proto.SiteIdentity;

/** Decides the next step of a rejoin in one project. It does no I/O. */
public final class RejoinSteps {
  private RejoinSteps() {}

  /** Runs at the primary, for the {@code copy} of the site and incarnation in {@code requester}. */
  public static RejoinStep selectStep(ProjectView primary, Term requester, ProjectCopy copy) {
    if (primary.exists() && (!primary.isPrimary() || primary.isFenced())) {
      return RejoinStep.WAIT;
    }
    SiteState member = primary.findSite(requester.getSite()).orElse(SiteState.getDefaultInstance());
    if (needsSeal(member, requester.getIncarnation())) {
      return RejoinStep.SEAL;
    }
    if (!copy.getAdopted()) {
      return selectAdoptionStep(primary, copy);
    }
    return Rejoins.isAdmissionStepDue(primary, member) ? RejoinStep.ADMIT : RejoinStep.WAIT;
  }

  static boolean needsSeal(SiteState member, int incarnation) {
    return Math.max(member.getIncarnation(), member.getJoiningIncarnation()) < incarnation;
  }

  /** Returns the next step for a copy that may have orphans. */
  static RejoinStep selectAdoptionStep(ProjectView primary, ProjectCopy copy) {
    if (copy.hasNumberCursor()
        && !ReviewNumbers.isLong(copy.getNumberCursor())
        && ReviewNumbers.isLong(primary.state().getNumberCursor())) {
      return RejoinStep.RESUME_NUMBERS;
    }
    return mayHaveOrphans(primary, copy) ? RejoinStep.RESCUE : RejoinStep.ADOPT;
  }

  /** Returns what the site of {@code identity} tells its primary about {@code copy}. */
  public static ProjectCopy filterCopy(SiteIdentity identity, ProjectCopy copy) {
    return identity.getBeganIntact() ? copy : copy.toBuilder().clearNumberCursor().build();
  }

  /** A gap means that a copy of the disks can have rejoined, and given its numbers to a primary. */
  public static boolean isNextIncarnation(int previous, int taken) {
    return Incarnations.toOrdinal(taken) == Incarnations.toOrdinal(previous) + 1;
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
    return Rejoins.hasOrphans(primary, applied)
        || copy.getHasDeferredOrphans()
        || copy.getLacksPack()
        || differentRefs
        || unexplainedFault;
  }
}

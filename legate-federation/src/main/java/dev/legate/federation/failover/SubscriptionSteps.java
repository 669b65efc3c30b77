package dev.legate.federation.failover;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.EraseCopy;
import dev.legate.core.proto.LogState.Erasure;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.UpdateSubscriber;
import dev.legate.core.site.MembershipIds;
import dev.legate.core.site.Subscribers;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinStep;
import java.util.Optional;

/**
 * Decides the next step of a site with subscription rules in one project, during its rejoin or
 * after a change of its rules. It does no I/O.
 */
public final class SubscriptionSteps {
  private SubscriptionSteps() {}

  /**
   * Runs at the primary.
   *
   * @param subscriber the site as the catalog describes it, with its mode for the project
   */
  public static RejoinStep selectStep(ProjectView primary, SiteState subscriber, ProjectCopy copy) {
    if (!primary.exists()) {
      return RejoinStep.SEAL;
    }
    if (!primary.isPrimary() || primary.isFenced()) {
      return RejoinStep.WAIT;
    }
    if (copy.getErasure() == Erasure.ERASING) {
      return RejoinStep.WAIT;
    }
    SubscriptionMode mode = subscriber.getSubscriptionMode();
    Optional<SiteState> member = primary.findSite(subscriber.getName());
    boolean hasOutbox = primary.log().state().containsOutboxes(subscriber.getName());
    if (mode == SubscriptionMode.UNSUBSCRIBED && !hasOutbox && isEmpty(copy)) {
      return RejoinStep.SKIP;
    }
    if (member
        .filter(known -> RejoinSteps.needsSeal(known, subscriber.getIncarnation()))
        .isPresent()) {
      return RejoinStep.SEAL;
    }
    if (!copy.getAdopted() && copy.getErasure() == Erasure.NOT_ERASED) {
      return RejoinSteps.selectAdoptionStep(primary, copy);
    }
    if (Subscribers.planChange(primary, createUpdate(subscriber, copy)).isPresent()) {
      return RejoinStep.UPDATE_SUBSCRIBER;
    }
    boolean writing = copy.getAdmitted() && !copy.getLeaving();
    if (mode != SubscriptionMode.READ_WRITE && writing) {
      return RejoinStep.LEAVE_PROJECT;
    }
    if (mode == SubscriptionMode.UNSUBSCRIBED) {
      return RejoinStep.ERASE_COPY;
    }
    if (copy.getErasure() == Erasure.ERASED) {
      return RejoinStep.ADOPT;
    }
    // A read-only copy can have yet to receive its admission, and must then leave.
    boolean finished =
        mode == SubscriptionMode.READ_WRITE
            ? writing
            : copy.getServed() && !copy.getAdmitted() && !primary.isCurrent(subscriber.getName());
    return finished ? RejoinStep.SKIP : RejoinStep.WAIT;
  }

  public static UpdateSubscriber createUpdate(SiteState subscriber, ProjectCopy copy) {
    return UpdateSubscriber.newBuilder()
        .setSite(subscriber)
        .setMinMembershipId(copy.getMinMembershipId())
        .setApplied(copy.getApplied())
        .setAdopted(copy.getAdopted())
        .build();
  }

  /** Returns the command of the step {@code ERASE_COPY} for the copy at {@code site}. */
  public static EraseCopy createErasure(ProjectView primary, String site) {
    return EraseCopy.newBuilder()
        .setMinMembershipId(
            primary
                .findSite(site)
                .filter(ProjectView::isStoring)
                .map(member -> MembershipIds.getId(member) + 1)
                .orElse(0L))
        .setTerm(primary.getTerm())
        .build();
  }

  static boolean isEmpty(ProjectCopy copy) {
    return copy.getApplied().getHeadsCount() == 0
        && !copy.getSnapshotIncomplete()
        && !copy.getHasSavedCopy();
  }
}

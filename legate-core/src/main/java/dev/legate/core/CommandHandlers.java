package dev.legate.core;

import dev.legate.core.alias.AliasResolver;
import dev.legate.core.alias.AliasRows;
import dev.legate.core.alias.BranchClaims;
import dev.legate.core.catalog.CatalogStateMachine;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.catalog.SubscriptionRules;
import dev.legate.core.imports.Mirrors;
import dev.legate.core.imports.ReviewImports;
import dev.legate.core.lease.Delegations;
import dev.legate.core.lease.Leases;
import dev.legate.core.lease.Placement;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.PushHandler;
import dev.legate.core.review.ReviewStateMachine;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.site.Handovers;
import dev.legate.core.site.Membership;
import dev.legate.core.site.Rejoins;
import dev.legate.core.site.Subscribers;
import dev.legate.core.stream.EarlyRecords;

/** Dispatches the commands that write a record in the local site's stream. */
final class CommandHandlers {
  private CommandHandlers() {}

  static void handle(CommandContext context) {
    Command command = context.command();
    if (command.hasJoinSites()) {
      Membership.createIfMissing(context, command.getJoinSites());
    } else if (command.hasApplySpec()) {
      ProjectSpecs.createIfMissing(context, command.getApplySpec());
    }
    checkCommand(context);
    Mirrors.checkCommand(context);
    switch (command.getKindCase()) {
      case PUSH -> PushHandler.handle(requireOpen(context), command.getPush());
      case REVIEW ->
          ReviewStateMachine.handle(
              isPurge(command) ? context : requireOpen(context),
              AliasResolver.resolveReviewCommand(context, command.getReview()));
      case CATALOG -> CatalogStateMachine.handle(context, command.getCatalog());
      case PROTECT -> Protection.protect(requireOpen(context), command.getProtect());
      case PROTECT_DEFAULT_BRANCH ->
          Protection.protectDefaultBranch(requireOpen(context), command.getProtectDefaultBranch());
      case UNPROTECT_PATTERN ->
          Protection.unprotect(requireOpen(context), command.getUnprotectPattern());
      case ADD_LFS_OBJECTS -> LfsObjects.addObjects(requireOpen(context));
      case LOCK_LFS_PATH -> LfsLocks.lockPath(requireOpen(context), command.getLockLfsPath());
      case RELEASE_LFS_LOCK_ID ->
          LfsLocks.releaseLock(requireOpen(context), command.getReleaseLfsLockId());
      case APPLY_EARLY -> EarlyRecords.handle(requireOpen(context), command.getApplyEarly());
      case WRITE_DRAFT -> Drafts.writeDraft(requireOpen(context), command.getWriteDraft());
      case WRITE_SETTING -> writeSetting(context, command.getWriteSetting());
      case APPLY_SPEC -> ProjectSpecs.applySpec(context, command.getApplySpec());
      case JOIN_SITES -> {
        Membership.joinSites(context, command.getJoinSites());
        command
            .getJoinSites()
            .getSubscriptionsList()
            .forEach(edit -> SubscriptionRules.edit(context, edit));
      }
      case EDIT_SUBSCRIPTION -> SubscriptionRules.edit(context, command.getEditSubscription());
      case LEAVE_PROJECT -> Subscribers.leave(context);
      case UPDATE_SUBSCRIBER -> Subscribers.update(context, command.getUpdateSubscriber());
      case GRANT_LEASE ->
          Leases.grant(
              context, command.getGrantLease().getScope(), command.getGrantLease().getSite());
      case LEND_LEASE ->
          Leases.lend(context, command.getLendLease().getScope(), command.getLendLease().getSite());
      case RECALL_SCOPES ->
          command.getRecallScopes().getScopesList().forEach(scope -> Leases.recall(context, scope));
      case PLACE_SCOPES ->
          command
              .getPlaceScopes()
              .getScopesList()
              .forEach(scope -> Placement.advanceMove(context, scope));
      case UPDATE_DELEGATIONS ->
          command
              .getUpdateDelegations()
              .getDelegationsList()
              .forEach(next -> Delegations.update(context, next));
      case CLAIM_SCOPES ->
          command
              .getClaimScopes()
              .getDelegationsList()
              .forEach(delegation -> Delegations.claim(context, delegation));
      case CEDE_NAMES -> BranchClaims.cedeNames(requireOpen(context), command.getCedeNames());
      case CLAIM_BRANCH -> BranchClaims.claimBranch(requireOpen(context), command.getClaimBranch());
      case DISMISS_ALIAS -> AliasRows.dismissAlias(requireOpen(context), command.getDismissAlias());
      case RELEASE_SCOPE -> Leases.release(context, command.getReleaseScope());
      case PIN_LEASE -> Leases.pin(context, command.getPinLease());
      case RESERVE_NUMBERS ->
          ReviewNumbers.reserve(
              context,
              command.getReserveNumbers().getSite(),
              command.getReserveNumbers().getCount());
      case IMPORT_REVIEWS -> ReviewImports.handle(requireOpen(context), command.getImportReviews());
      case SET_MIRROR -> Mirrors.setState(requireOpen(context), command.getSetMirror());
      case SKIP_NUMBERS_THROUGH ->
          ReviewNumbers.skipThrough(context, command.getSkipNumbersThrough());
      case RETIRE_SITE ->
          Membership.seal(context, command.getRetireSite(), /* joiningIncarnation= */ 0);
      case HAND_OVER -> Handovers.handOver(context, command.getHandOver());
      case FINISH_SWITCHOVER -> Handovers.finishSwitchover(context, command.getFinishSwitchover());
      case RESUME_NUMBERS -> ReviewNumbers.resumeShortNumbers(context, command.getResumeNumbers());
      case SEAL_SITE -> Rejoins.startRejoin(context, command.getSealSite());
      case ADMIT_SITE -> Rejoins.admit(context, command.getAdmitSite());
      default ->
          throw new RefusedException(
              Code.INVALID, "unsupported command kind " + command.getKindCase());
    }
  }

  /** Refuses a command unless this site may append a record to the project now. */
  static void checkCommand(CommandContext context) {
    requireWriter(context.view(), context.command());
    requireWritable(context.view(), context.command().getIncarnation());
    Delegations.requireCurrentVersion(context);
  }

  /** A leaving or read-only copy forwards the commands that need no data of its own site. */
  private static void requireWriter(ProjectView view, Command command) {
    if (!view.isLeaving() && (view.isAdmitted() || !view.isServed())) {
      return;
    }
    throw command.hasPush() || command.hasReview()
        ? RefusedException.forOtherOwner("the project", view.state().getPrimary())
        : new RefusedException(
            Code.UNAVAILABLE,
            "%s has stopped writing the project; try again".formatted(view.site()));
  }

  private static void requireWritable(ProjectView view, int incarnation) {
    if (!view.exists()) {
      throw new RefusedException(
          Code.PROJECT_UNKNOWN, "the project has not reached %s yet".formatted(view.site()));
    }
    if (!view.isAdmitted(incarnation)) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s cannot write the project until it has rejoined or was promoted"
              .formatted(view.site()));
    }
    if (view.isSuspended()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s cannot write the project until %s has been promoted in it"
              .formatted(view.site(), view.getEffectiveTerm().getSite()));
    }
    LogState log = view.log().state();
    if (log.getRolledBack()) {
      throw new RefusedException(
          Code.STREAM_FAULT,
          "the project is stopped at %s: %s".formatted(view.site(), log.getStreamFault()));
    }
  }

  /** A purge that was accepted before the project's closing must still complete. */
  private static boolean isPurge(Command command) {
    return command.getReview().hasPurgeRevision();
  }

  private static CommandContext requireOpen(CommandContext context) {
    if (context.view().isClosed()) {
      throw new RefusedException(Code.PROJECT_CLOSED, "the project is archived and read-only");
    }
    return context;
  }

  private static void writeSetting(CommandContext context, LocalMutation mutation) {
    LocalView.requireExpectedValue(mutation, new SiteSettings(context.view())::find);
    context.emit(
        Change.newBuilder()
            .setSetting(
                SiteSetting.newBuilder()
                    .setKey(mutation.getKey())
                    .setValue(mutation.getValue())
                    .setLogicalTime(context.logicalTime())));
  }
}

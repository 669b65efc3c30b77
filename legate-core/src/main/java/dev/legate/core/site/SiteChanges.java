package dev.legate.core.site;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ChangeContext;
import dev.legate.core.InvariantViolationException;
import dev.legate.core.ProjectView;
import dev.legate.core.number.NumberSpan;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.LastHandover;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SiteState.CopyState;
import dev.legate.core.proto.Term;
import dev.legate.core.request.RequestTable;
import dev.legate.core.stream.Records;
import dev.legate.core.stream.Streams;

/** Applies the changes of a project's sites. */
public final class SiteChanges {
  private SiteChanges() {}

  public static void apply(ChangeContext context, SiteChange change) {
    String name = change.getSite();
    if (context.view().state().getSitesCount() == 0) {
      context.updateState(state ->
          state
              .setPrimary(context.record().getOrigin())
              .setNumberCursor(
                  ReviewNumbers.restartCursor(state.getNumberCursor(), NumberSpan.ofFounder(0))));
    }
    if (change.hasInitialTerm()) {
      applyInitialTerm(context, change);
    }
    boolean concernsOrigin =
        name.equals(context.record().getOrigin())
            && (change.hasIncarnation()
                || change.getClosed()
                || change.hasPromoted()
                || change.hasLeaving());
    if (!concernsOrigin) {
      context.checkFromPrimary("a change of site " + name);
    }
    int formatVersion = context.record().getFormatVersion();
    if (formatVersion >= 7
        && (change.hasSealed() || change.hasAdmitted() || change.hasPromoted())) {
      ForkTimes.addFork(context);
    }
    switch (change.getKindCase()) {
      case JOINED_WITH_INDEX -> applyJoin(context, change);
      case INCARNATION -> applyFormat5Restore(context, name, change.getIncarnation());
      case CLOSED -> context.updateSite(name, site -> site.setClosed(change.getClosed()));
      case RETIRED, SEALED -> {
        checkStreamEnded(context, name);
        context.updateSite(
            name,
            site ->
                clearBlocks(site)
                    .setRetired(true)
                    .clearCopyState()
                    .setJoiningIncarnation(change.getSealed().getJoiningIncarnation()));
      }
      case ADMITTED -> {
        startIncarnation(context, name, change.getAdmitted(), /* continuous= */ false);
        if (formatVersion >= 7) {
          context.updateSite(
              name, site -> site.setAdmissionSequence(Records.getVersion(context.record())));
        }
      }
      case PROMOTED -> applyPromotion(context, change);
      case HANDED_OVER -> applyHandover(context, change.getHandedOver().getTerm());
      case SWITCHOVER_FINISHED -> context.updateState(state -> state.clearSwitchoverUnfinished());
      case RESCUED_SEQUENCE ->
          context.updateSite(name, site -> site.setRescuedSequence(change.getRescuedSequence()));
      case LEAVING -> {
        // The closing record can cross a handover to its site, which then keeps writing.
        if (!name.equals(context.view().state().getPrimary())) {
          context.updateSite(name, site -> site.setCopyState(CopyState.LEAVING));
        }
      }
      case READ_ONLY -> endWrites(context, name, CopyState.READ_ONLY);
      case UNSUBSCRIBED -> {
        endWrites(context, name, CopyState.REGULAR);
        context.updateSite(name, site -> site.setSubscriptionLogicalTime(Long.MAX_VALUE));
      }
      case SUBSCRIBED -> applySubscription(context, name, change.getSubscribed());
      // The catalog applies it.
      case SUBSCRIPTION_RULE -> {}
      case KIND_NOT_SET -> throw new InvariantViolationException("unknown kind of site change");
    }
  }

  private static void applyJoin(ChangeContext context, SiteChange change) {
    SiteState.Builder member =
        SiteState.newBuilder()
            .setName(change.getSite())
            .setIndex(change.getJoinedWithIndex())
            .setIncarnation(change.getJoinedIncarnation());
    if (context.view().projectId() == ProjectView.CATALOG_ID
        && context.record().getFormatVersion() >= 7
        && context.record().getSequence() > 1) {
      member.setAdmissionSequence(Records.getVersion(context.record()));
    }
    context.updateState(state -> state.addSites(member));
  }

  /** Revokes the leases and numbers of a site that keeps its incarnation. */
  private static void endWrites(ChangeContext context, String name, CopyState next) {
    checkStreamEnded(context, name);
    if (context.view().isPrimary() && context.view().isCurrent(name)) {
      new RequestTable(context.tables(), context.view().site()).inheritPushes(name);
    }
    context.updateSite(
        name,
        site -> {
          String stream = Streams.getNameOfIncarnation(name, site.getIncarnation());
          if (!site.getRetired()) {
            site.setClosingSequence(
                context.record().getDependenciesOrDefault(stream, Streams.getBase(stream)));
          }
          clearBlocks(site).setRetired(true).setCopyState(next).clearJoiningIncarnation();
        });
  }

  private static void applySubscription(ChangeContext context, String name, SiteState joining) {
    if (context.view().findSite(name).isEmpty()) {
      context.updateState(state ->
          state.addSites(
              SiteState.newBuilder()
                  .setName(name)
                  .setIndex(joining.getIndex())
                  .setSubscriptionLogicalTime(Long.MAX_VALUE)));
    }
    context.updateSite(
        name,
        site ->
            site.setRetired(true)
                .setCopyState(CopyState.JOINING)
                .setIncarnation(joining.getIncarnation())
                .setJoinCount(joining.getJoinCount())
                .setSubscriptionLogicalTime(
                    Math.min(site.getSubscriptionLogicalTime(), context.record().getLogicalTime()))
                .clearJoiningIncarnation());
  }

  private static void applyInitialTerm(ChangeContext context, SiteChange change) {
    Term term = change.getInitialTerm();
    context.updateState(state -> {
      state.getHandoverBuilder().setTerm(term);
      if (change.hasSpanSiteIndex()) {
        NumberSpan span =
            NumberSpan.ofPromotion(change.getSpanSiteIndex(), term.getPromotion().getIncarnation());
        state.setNumberCursor(ReviewNumbers.restartCursor(state.getNumberCursor(), span));
      }
    });
  }

  private static void applyHandover(ChangeContext context, Term term) {
    ProjectRecordOrBuilder record = context.record();
    checkInvariant(
        Terms.isLaterHandover(term, context.view().getTerm()),
        "the handover to %s starts no later term",
        term.getSite());
    LastHandover.Builder handover =
        LastHandover.newBuilder().setTerm(term).setSequence(record.getSequence());
    boolean isCatalog = context.view().projectId() == ProjectView.CATALOG_ID;
    if (isCatalog) {
      String stream = Streams.getNameOfIncarnation(term.getSite(), term.getIncarnation());
      handover
          .setVersion(Records.getVersion(record))
          .setVersionOffset(
              Records.getVersion(record)
                  - record.getDependenciesOrDefault(stream, Streams.getBase(stream)));
    }
    context.updateSite(term.getSite(), site -> site.clearCopyState());
    context.updateState(state ->
        state.setPrimary(term.getSite()).setHandover(handover).setSwitchoverUnfinished(isCatalog));
  }

  private static void applyPromotion(ChangeContext context, SiteChange change) {
    String name = change.getSite();
    int incarnation = change.getPromoted();
    checkInvariant(
        Incarnations.isAfter(
                incarnation, Terms.getPromotion(context.view().getTerm()).getIncarnation())
            && Streams.getName(context.record())
                .equals(Streams.getNameOfIncarnation(name, incarnation)),
        "the promotion of %s to incarnation %d starts no later term",
        name,
        incarnation);
    if (context.view().findSite(name).isEmpty()) {
      context.updateState(state ->
          state.addSites(SiteState.newBuilder().setName(name).setIndex(change.getPromotedIndex())));
    }
    startIncarnation(context, name, incarnation, change.getPromotedContinuously());
    NumberSpan span = NumberSpan.ofPromotion(change.getPromotedIndex(), incarnation);
    context.updateState(state -> {
      // Only a primary that has lost no record knows which short numbers are left.
      if (context.record().getFormatVersion() < 7
          || !change.getPromotedContinuously()
          || !state.getPrimary().equals(name)
          || ReviewNumbers.isLong(state.getNumberCursor())) {
        state.setNumberCursor(ReviewNumbers.restartCursor(state.getNumberCursor(), span));
      }
      state.setPrimary(name).clearHandover().clearSwitchoverUnfinished();
    });
  }

  /** Makes {@code incarnation} current. It has nothing to confirm in a project that is closed. */
  private static void startIncarnation(
      ChangeContext context, String name, int incarnation, boolean continuous) {
    checkStreamEnded(context, name);
    boolean closed = context.view().isClosed();
    context.updateSite(
        name,
        site ->
            clearBlocks(site)
                .setIncarnation(incarnation)
                .setFirstIncarnation(continuous ? site.getFirstIncarnation() : incarnation)
                .setClosed(closed)
                .clearRetired()
                .clearCopyState()
                .setSubscriptionLogicalTime(
                    Math.min(site.getSubscriptionLogicalTime(), context.record().getLogicalTime()))
                .clearJoiningIncarnation()
                .clearRescuedSequence());
  }

  /** Keeps a site that has applied orphans from continuing with the history that excludes them. */
  private static void checkStreamEnded(ChangeContext context, String name) {
    String stream =
        Streams.getNameOfIncarnation(
            name, context.view().findSite(name).map(SiteState::getIncarnation).orElse(0));
    long end = context.record().getDependenciesOrDefault(stream, Streams.getBase(stream));
    checkInvariant(
        context.view().log().getAppliedSequence(stream) <= end,
        "the primary has sealed the stream %s at record %d, but this site has applied more; run `legate site rejoin %s --replace` at the primary",
        stream,
        end,
        context.view().site());
  }

  /** The ended incarnation may have used any number in its blocks. */
  @CanIgnoreReturnValue
  private static SiteState.Builder clearBlocks(SiteState.Builder site) {
    return site.clearReservedNumbers().clearOverflowNumbers().clearSuccessors();
  }

  private static void applyFormat5Restore(ChangeContext context, String name, int incarnation) {
    context.updateSite(
        name, site -> ReviewNumbers.activateBlocks(site.setIncarnation(incarnation)));
    if (name.equals(context.view().state().getPrimary())) {
      context.updateState(state ->
          state.setNumberCursor(
              ReviewNumbers.restartCursor(
                  state.getNumberCursor(), NumberSpan.ofFounder(incarnation))));
    }
  }
}

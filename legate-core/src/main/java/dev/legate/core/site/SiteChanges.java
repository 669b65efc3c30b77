package dev.legate.core.site;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ChangeContext;
import dev.legate.core.InvariantViolationException;
import dev.legate.core.number.NumberSpan;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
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
    boolean concernsOrigin =
        name.equals(context.record().getOrigin())
            && (change.hasIncarnation() || change.getClosed() || change.hasPromoted());
    if (!concernsOrigin) {
      context.checkFromPrimary("a change of site " + name);
    }
    switch (change.getKindCase()) {
      case JOINED_WITH_INDEX ->
          context.updateState(state ->
              state.addSites(
                  SiteState.newBuilder()
                      .setName(name)
                      .setIndex(change.getJoinedWithIndex())
                      .setIncarnation(change.getJoinedIncarnation())));
      case INCARNATION -> applyFormat5Restore(context, name, change.getIncarnation());
      case CLOSED -> context.updateSite(name, site -> site.setClosed(change.getClosed()));
      case RETIRED, SEALED -> {
        checkStreamEnded(context, name);
        context.updateSite(
            name,
            site ->
                clearBlocks(site)
                    .setRetired(true)
                    .setJoiningIncarnation(change.getSealed().getJoiningIncarnation()));
      }
      case ADMITTED ->
          startIncarnation(context, name, change.getAdmitted(), /* continuous= */ false);
      case PROMOTED -> applyPromotion(context, change);
      case RESCUED_SEQUENCE ->
          context.updateSite(name, site -> site.setRescuedSequence(change.getRescuedSequence()));
      case KIND_NOT_SET -> throw new InvariantViolationException("unknown kind of site change");
    }
  }

  private static void applyPromotion(ChangeContext context, SiteChange change) {
    String name = change.getSite();
    int incarnation = change.getPromoted();
    checkInvariant(
        Incarnations.isAfter(incarnation, context.view().getTerm().getIncarnation())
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
    context.updateState(state ->
        state
            .setPrimary(name)
            .setNumberCursor(ReviewNumbers.restartCursor(state.getNumberCursor(), span)));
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

package dev.legate.core.site;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.InvariantViolationException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.lease.Leases;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;
import java.util.Optional;

/** The sites of a project: joining, incarnations and closing. */
public final class Membership {
  /** Site-local: the highest {@code lifecycle_version} that has closed or reopened the project. */
  private static final Table<Long> LIFECYCLE_VERSIONS = Table.ofLongs(0xc8);

  private Membership() {}

  /** Returns false if a later change of the lifecycle has overtaken {@code command}. */
  public static boolean admitLifecycleVersion(MutableTables tables, Command command) {
    // A restore can take the catalog back to an earlier version.
    Key key = Key.of(command.getIncarnation());
    if (command.getLifecycleVersion() < tables.find(LIFECYCLE_VERSIONS, key).orElse(0L)) {
      return false;
    }
    tables.put(LIFECYCLE_VERSIONS, key, command.getLifecycleVersion());
    return true;
  }

  /** Writes the project's first change, if this site is the primary and the project is new. */
  public static void createIfMissing(CommandContext context, JoinSites join) {
    if (context.view().state().getSitesCount() > 0 || join.getExistingOnly()) {
      return;
    }
    if (context.view().log().isInstallingSnapshot()) {
      throw new RefusedException(
          Code.CONFLICT, "%s has only a part of the project".formatted(context.site()));
    }
    if (!join.getSites(0).equals(context.site())) {
      throw RefusedException.forOtherOwner("project creation", join.getSites(0));
    }
    join(context, context.site(), /* index= */ 0, /* incarnation= */ 0);
    if (context.view().projectId() != ProjectView.CATALOG_ID) {
      Protection.protect(context, Protection.DEFAULT_RULE);
      if (!join.getDefaultBranch().isEmpty()) {
        Protection.protectDefaultBranch(context, join.getDefaultBranch());
      }
    }
  }

  public static void joinSites(CommandContext context, JoinSites join) {
    context.requirePrimary("the list of sites");
    if (join.getSitesCount() > UniqueIds.MAX_SITE_COUNT) {
      throw new RefusedException(
          Code.INVALID, "an installation has at most %d sites".formatted(UniqueIds.MAX_SITE_COUNT));
    }
    for (int index = 0; index < join.getSitesCount(); index++) {
      String site = join.getSites(index);
      int incarnation = join.getIncarnationsOrDefault(site, 0);
      Optional<SiteState> member = context.view().findSite(site);
      if (!site.isEmpty() && member.isEmpty()) {
        join(context, site, index, incarnation);
      } else if (context.view().projectId() != ProjectView.CATALOG_ID
          && member
              .filter(state -> !state.getRetired() && state.getIncarnation() < incarnation)
              .isPresent()) {
        ReviewNumbers.reserve(context, site, ReviewNumbers.MINIMUM_RESERVE, incarnation);
      }
    }
  }

  /** Records that this site was restored, before the first number or ID that it then issues. */
  public static void adoptIncarnation(CommandContext context) {
    int incarnation = context.command().getIncarnation();
    if (incarnation > context.requireSite(context.site()).getIncarnation()) {
      requireUsableIncarnation(context.site(), incarnation);
      emit(context, context.site(), SiteChange.newBuilder().setIncarnation(incarnation));
    }
  }

  /** Refuses an incarnation for which no review numbers and IDs are left. */
  public static void requireUsableIncarnation(String site, int incarnation) {
    if (incarnation > ReviewNumbers.MAX_INCARNATION) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s cannot write after more than %d restores, because no unused review numbers and IDs are left; replace it as \"Too many restores\" in the runbook describes"
              .formatted(site, ReviewNumbers.MAX_INCARNATION));
    }
  }

  public static void setClosed(CommandContext context, boolean closed) {
    context.requirePrimary("the project's lifecycle");
    if (context.requireSite(context.site()).getClosed() == closed) {
      return;
    }
    if (closed) {
      emit(context, context.site(), SiteChange.newBuilder().setClosed(true));
      return;
    }
    // A confirmation still in flight would arrive after the reopening and close its site again.
    if (!context.view().isClosedEverywhere()) {
      throw new RefusedException(
          Code.CONFLICT,
          "the project cannot be reopened until every site has confirmed that it is closed");
    }
    for (SiteState site : context.view().state().getSitesList()) {
      emit(context, site.getName(), SiteChange.newBuilder().setClosed(false));
    }
  }

  /** Answers the primary's close request, if there is an unanswered one. */
  public static void confirmClosed(CommandContext context) {
    if (context.view().isClosed() && !context.requireSite(context.site()).getClosed()) {
      emit(context, context.site(), SiteChange.newBuilder().setClosed(true));
    }
  }

  public static void apply(ChangeContext context, SiteChange change) {
    String name = change.getSite();
    if (context.view().state().getSitesCount() == 0) {
      context.updateState(state ->
          state
              .setPrimary(context.record().getOrigin())
              .setNumberCursor(ReviewNumbers.restartCursor(state.getNumberCursor(), 0)));
    }
    boolean concernsOrigin =
        name.equals(context.record().getOrigin())
            && (change.hasIncarnation() || change.getClosed());
    if (!concernsOrigin) {
      context.checkFromPrimary("a change of site " + name);
    }
    switch (change.getKindCase()) {
      case JOINED_WITH_INDEX ->
          context.updateState(state ->
              state.addSites(
                  SiteState.newBuilder().setName(name).setIndex(change.getJoinedWithIndex())));
      case INCARNATION -> applyIncarnation(context, name, change.getIncarnation());
      case CLOSED -> context.updateSite(name, site -> site.setClosed(change.getClosed()));
      case RETIRED ->
          context.updateSite(
              name,
              site ->
                  site.setRetired(true)
                      .clearReservedNumbers()
                      .clearOverflowNumbers()
                      .clearSuccessors());
      case RESCUED_SEQUENCE ->
          context.updateSite(name, site -> site.setRescuedSequence(change.getRescuedSequence()));
      case SEALED, ADMITTED, PROMOTED, KIND_NOT_SET ->
          throw new InvariantViolationException("unknown kind of site change");
    }
  }

  static void emit(CommandContext context, String site, SiteChange.Builder change) {
    context.emit(Change.newBuilder().setSite(change.setSite(site)));
  }

  private static void applyIncarnation(ChangeContext context, String name, int incarnation) {
    checkInvariant(
        incarnation <= ReviewNumbers.MAX_INCARNATION,
        "incarnation %d of %s is above the limit of %d",
        incarnation,
        name,
        ReviewNumbers.MAX_INCARNATION);
    context.updateSite(
        name, site -> ReviewNumbers.activateBlocks(site.setIncarnation(incarnation)));
    if (name.equals(context.view().state().getPrimary())) {
      context.updateState(state ->
          state.setNumberCursor(ReviewNumbers.restartCursor(state.getNumberCursor(), incarnation)));
    }
  }

  /** Adds a site with what it needs to work through a cut: its scope and review numbers. */
  private static void join(CommandContext context, String site, int index, int incarnation) {
    emit(context, site, SiteChange.newBuilder().setJoinedWithIndex(index));
    ProjectView view = context.view();
    if (view.projectId() == ProjectView.CATALOG_ID) {
      return;
    }
    // The site may get the project as a snapshot, in which it would find no request to confirm.
    if (view.isClosed()) {
      emit(context, site, SiteChange.newBuilder().setClosed(true));
    }
    ReviewNumbers.reserve(context, site, ReviewNumbers.MINIMUM_RESERVE, incarnation);
    String scope = Scopes.ofSite(site);
    if (ScopeQueries.isSiteScope(view, scope)
        && Protection.findPatternBlockingGrant(view, scope).isEmpty()) {
      Leases.pin(context, LeasePin.newBuilder().setScope(scope).setSite(site).build());
      if (view.leases().getOwner(scope).equals(context.site())) {
        Leases.grant(context, scope, site);
      } else {
        Placement.advanceMove(context, scope);
      }
    }
  }
}

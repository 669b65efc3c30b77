package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Leases;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Seal;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.Term;
import dev.legate.core.ref.Protection;
import dev.legate.core.stream.LogWriter;
import dev.legate.core.stream.Senders;
import dev.legate.core.stream.Streams;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The sites of a project: joining, sealing and closing. */
public final class Membership {
  private Membership() {}

  /** Writes the project's first change, if this site is the primary and the project is new. */
  public static void createIfMissing(CommandContext context, JoinSites join) {
    if (context.view().state().getSitesCount() > 0) {
      return;
    }
    if (context.view().log().isInstallingSnapshot()) {
      throw new RefusedException(
          Code.CONFLICT, "%s has only a part of the project".formatted(context.site()));
    }
    String primary = join.getMembersCount() > 0 ? join.getPrimary() : join.getSites(0);
    if (!primary.equals(context.site())) {
      throw RefusedException.forOtherOwner("project creation", primary);
    }
    SiteState self =
        listMembers(join).stream()
            .filter(member -> member.getName().equals(primary))
            .findFirst()
            .orElseThrow();
    int incarnation = context.command().getIncarnation();
    // Another history of the project can exist only if an earlier primary has issued its ID.
    boolean foreignId = !UniqueIds.isIssuedBy(context.view().projectId(), self);
    Term promotion = join.getTerm().getPromotion();
    boolean inherited =
        foreignId
            && Incarnations.isAfter(
                join.hasTerm() ? promotion.getIncarnation() : self.getIncarnation(), 0);
    if (foreignId && join.getSwitchoverUnfinished()) {
      throw RefusedException.forOtherOwner("project creation", join.getTerm().getFormerSite());
    }
    if (Incarnations.isAfter(incarnation, self.getIncarnation())
        || (inherited && join.getPromoting())) {
      throw new RefusedException(
          Code.UNAVAILABLE, "the promotion of %s has not finished".formatted(primary));
    }
    Senders.requireAdopted(context.tables(), primary, context.command());
    context.appendToStream(Streams.getNameOfIncarnation(primary, self.getIncarnation()));
    SiteChange.Builder first = describeJoin(self);
    if (join.hasTerm()) {
      first.setInitialTerm(join.getTerm());
      listMembers(join).stream()
          .filter(member -> inherited && member.getName().equals(promotion.getSite()))
          .forEach(member -> first.setSpanSiteIndex(member.getIndex()));
    } else if (inherited) {
      first.clear().setPromoted(self.getIncarnation()).setPromotedIndex(self.getIndex());
    }
    emit(context, primary, first);
    equipSite(context, primary);
    if (context.view().projectId() != ProjectView.CATALOG_ID) {
      Protection.protect(context, Protection.DEFAULT_RULE);
    }
  }

  /**
   * Adds the sites that the project lacks, and seals the incarnations that the catalog has ended.
   */
  public static void joinSites(CommandContext context, JoinSites join) {
    joinSites(context, join, /* specVersion= */ Long.MAX_VALUE);
  }

  /** The project was in the catalog at {@code specVersion}. */
  public static void joinSites(CommandContext context, JoinSites join, long specVersion) {
    context.requirePrimary("the list of sites");
    List<SiteState> members = listMembers(join);
    if (members.stream().anyMatch(member -> member.getIndex() >= UniqueIds.MAX_SITE_COUNT)) {
      throw new RefusedException(
          Code.INVALID, "an installation has at most %d sites".formatted(UniqueIds.MAX_SITE_COUNT));
    }
    sealEndedIncarnations(context, members);
    boolean created = context.view().log().getApplied().getHeadsCount() == 0;
    for (SiteState member : members) {
      Optional<SiteState> known = context.view().findSite(member.getName());
      if (known.isEmpty() && !member.getRetired()) {
        // A site that rejoined after the project's creation may have orphans in its copy.
        boolean hasNoCopy = created && member.getAdmissionSequence() <= specVersion;
        if (member.hasSubscriptionMode()) {
          joinSubscriber(context, member, hasNoCopy);
          continue;
        }
        emit(
            context,
            member.getName(),
            hasNoCopy ? describeJoin(member) : describeJoin(member).clearJoinedIncarnation());
        equipSite(context, member.getName());
        if (!hasNoCopy && Incarnations.toOrdinal(member.getIncarnation()) > 0) {
          seal(context, member.getName(), member.getIncarnation());
        }
      } else if (known.filter(Membership::hasOnlySuccessorBlocks).isPresent()) {
        ReviewNumbers.reserve(context, member.getName(), ReviewNumbers.MINIMUM_RESERVE);
      }
    }
  }

  /** A site with subscription rules joins an existing project itself: see Subscribers. */
  private static void joinSubscriber(CommandContext context, SiteState member, boolean hasNoCopy) {
    if (!hasNoCopy || member.getSubscriptionMode() == SubscriptionMode.UNSUBSCRIBED) {
      return;
    }
    emit(context, member.getName(), describeJoin(member));
    if (member.getSubscriptionMode() == SubscriptionMode.READ_ONLY) {
      emit(context, member.getName(), SiteChange.newBuilder().setReadOnly(true));
    } else {
      equipSite(context, member.getName());
    }
  }

  /** {@code members} can come from an outdated catalog, so it never seals a later incarnation. */
  public static void sealEndedIncarnations(CommandContext context, List<SiteState> members) {
    for (SiteState member : members) {
      SiteState known = context.view().findSite(member.getName()).orElse(null);
      if (known == null || member.getName().equals(context.site())) {
        continue;
      }
      int latest = Math.max(known.getIncarnation(), known.getJoiningIncarnation());
      if (member.getRetired()) {
        if (!Incarnations.isAfter(latest, member.getIncarnation())) {
          seal(context, member.getName(), /* joiningIncarnation= */ 0);
        }
      } else if (Incarnations.isAfter(member.getIncarnation(), latest)) {
        seal(context, member.getName(), member.getIncarnation());
      }
    }
  }

  /**
   * Ends the stream of {@code site}, and revokes its leases and number blocks without its consent.
   */
  public static void seal(CommandContext context, String site, int joiningIncarnation) {
    context.requirePrimary("the list of sites");
    if (site.equals(context.site())) {
      throw new RefusedException(Code.INVALID, "the primary cannot be retired");
    }
    requireNoRole(context.view(), site);
    if (context
        .view()
        .findSite(site)
        .filter(known ->
            ProjectView.isStoring(known) || known.getJoiningIncarnation() != joiningIncarnation)
        .isPresent()) {
      emit(
          context,
          site,
          SiteChange.newBuilder()
              .setSealed(Seal.newBuilder().setJoiningIncarnation(joiningIncarnation)));
      // A record that the site wrote after a rollback may have stopped the project.
      new LogWriter(context.tables(), context.site()).resumeStreams();
    }
  }

  /** Refuses while {@code site} may still be the primary of a project, which a seal cannot end. */
  public static void requireNoRole(ProjectView catalog, String site) {
    if (catalog.state().getSwitchoverUnfinished()
        && site.equals(catalog.getTerm().getFormerSite())) {
      throw new RefusedException(
          Code.CONFLICT,
          "%1$s has not finished its switchover; if it is lost, first run `legate site promote --lost %1$s --confirm %2$s` at %2$s"
              .formatted(site, catalog.getTerm().getSite()));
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

  static void emit(CommandContext context, String site, SiteChange.Builder change) {
    context.emit(Change.newBuilder().setSite(change.setSite(site)));
  }

  /** Format 5 gave a restored replica its blocks in a new project only with its first write. */
  private static boolean hasOnlySuccessorBlocks(SiteState site) {
    return site.getSuccessorsCount() > 0 && !ReviewNumbers.hasNumbers(site);
  }

  private static List<SiteState> listMembers(JoinSites join) {
    return join.getMembersCount() > 0
        ? join.getMembersList()
        : IntStream.range(0, join.getSitesCount())
            .filter(index -> !join.getSites(index).isEmpty())
            .mapToObj(index ->
                SiteState.newBuilder().setName(join.getSites(index)).setIndex(index).build())
            .toList();
  }

  private static SiteChange.Builder describeJoin(SiteState member) {
    return SiteChange.newBuilder()
        .setJoinedWithIndex(member.getIndex())
        .setJoinedIncarnation(member.getIncarnation());
  }

  /** Gives a new site what it needs to work through a cut: its scope and review numbers. */
  private static void equipSite(CommandContext context, String site) {
    ProjectView view = context.view();
    if (view.projectId() == ProjectView.CATALOG_ID) {
      return;
    }
    // The site may get the project as a snapshot, in which it would find no request to confirm.
    if (view.isClosed()) {
      emit(context, site, SiteChange.newBuilder().setClosed(true));
    }
    ReviewNumbers.reserve(context, site, ReviewNumbers.MINIMUM_RESERVE);
    grantSiteScope(context, site);
  }

  static void grantSiteScope(CommandContext context, String site) {
    ProjectView view = context.view();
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

package dev.legate.server.auth;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.legate.core.LocalEntries;
import dev.legate.core.LocalView;
import dev.legate.core.Messages;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SignIn;
import dev.legate.core.proto.Team;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.auth.proto.GroupReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes teams follow the groups that the identity provider reported at a user's latest sign-in. A
 * site stores each report until the primary has applied it, so a cut only delays a removal.
 */
public final class TeamMirror {
  private static final Logger logger = LoggerFactory.getLogger(TeamMirror.class);
  private static final SiteMethod<GroupReport, Empty> APPLY =
      new SiteMethod<>("catalog.applyGroups", GroupReport.parser(), Empty.parser());
  private static final String PENDING_PREFIX = "groups/pending/";

  /** An omitted claim ends no grants, so its report must not replace a complete one. */
  private static final String OMITTED_SUFFIX = "/omitted";

  /** At the primary: the time of each user's latest report. */
  private static final String LATEST_PREFIX = "groups/latest/";

  /** At the primary: the time of each user's latest report of a complete claim. */
  private static final String LATEST_COMPLETE_PREFIX = "groups/latest-complete/";

  /** Beside each of those times: the catalog version when the primary received the report. */
  private static final String VERSION_SUFFIX = "/version";

  /** The counters under {@code key}. */
  private record LatestReport(String key, long timeMillis, long version) {
    boolean supersedes(GroupReport report) {
      return isSuperseded(report, timeMillis, version);
    }

    /** A repeat keeps the version, or the next sign-in would not follow its first arrival. */
    List<LocalMutation> planReplacement(GroupReport report, long currentVersion) {
      return report.getTimeMillis() == timeMillis && report.getPrecedingVersion() <= version
          ? List.of()
          : List.of(
              LocalEntries.replaceCounter(key, timeMillis, report.getTimeMillis()),
              LocalEntries.replaceCounter(key + VERSION_SUFFIX, version, currentVersion));
    }

    SignIn describeSignIn(GroupReport report) {
      return SignIn.newBuilder().setCounterKey(key).setTimeMillis(report.getTimeMillis()).build();
    }
  }

  private final Catalog catalog;
  private final Federation federation;

  public TeamMirror(Catalog catalog, Federation federation) {
    this.catalog = catalog;
    this.federation = federation;
    federation.register(APPLY, (_, _, report) -> applyReport(report));
  }

  /** Sends the stored reports to the primary, if it is connected. */
  public void deliverPendingReports() {
    if (federation.isConnected(federation.primary())) {
      catalog
          .local()
          .list(PENDING_PREFIX)
          .values()
          .forEach(value -> deliverReport(Messages.parse(GroupReport.parser(), value), value));
    }
  }

  /** Stores the groups of a sign-in, and waits for the primary only if a team must change. */
  void reportGroups(Principal user, GroupsClaim claim, long timeMillis, long precedingVersion) {
    CatalogView view = catalog.syncView();
    Set<String> mirroredGroups =
        streamMirroredTeams(view).map(Team::getExternalGroup).collect(Collectors.toSet());
    if (mirroredGroups.isEmpty()) {
      return;
    }
    Optional<Set<String>> groups = claim.readGroups(mirroredGroups);
    if (groups.isEmpty()) {
      logger.warn(
          "Teams stay unchanged until the next sign-in: user={}, cause=the ID token's claim {} is not a complete list of groups",
          user.login(),
          claim.name());
      return;
    }
    GroupReport report =
        GroupReport.newBuilder()
            .setUserId(user.id())
            .addAllGroups(groups.get())
            .setClaimOmitted(claim.isOmitted())
            .setTimeMillis(timeMillis)
            .setPrecedingVersion(precedingVersion)
            .setCatalogVersion(view.getVersion())
            .build();
    catalog.writeLocal(
        List.of(
            LocalEntries.deleteKey(PENDING_PREFIX + user.id() + OMITTED_SUFFIX),
            LocalEntries.putMessage(formatPendingKey(report), report).build()));
    if (!listOutdatedTeams(view, report).isEmpty()
        || !listConfirmedDepartures(view, report).stream().allMatch(RetainedGrants::isEmpty)) {
      deliverReport(report, report.toByteString());
    }
  }

  private void deliverReport(GroupReport report, ByteString stored) {
    try {
      federation.call(federation.primary(), CATALOG_ID, APPLY, report);
      catalog.writeLocal(
          List.of(
              LocalMutation.newBuilder()
                  .setKey(formatPendingKey(report))
                  .setExpectedValue(stored)
                  .build()));
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.warn(
          "A change of teams is postponed: userId={}, cause={}",
          report.getUserId(),
          e.getMessage());
    }
  }

  /** A sign-in and the periodic delivery can send one report at once, and both must complete it. */
  private Empty applyReport(GroupReport report) {
    // A restored catalog may lack the membership that this report ends.
    federation.requireReadable();
    while (true) {
      LocalView local = catalog.syncLocal();
      List<LatestReport> counters = readLatestReports(local, report);
      try {
        applyUnlessSuperseded(report, local, counters.getFirst(), counters.getLast());
        return Empty.getDefaultInstance();
      } catch (RefusedException e) {
        if (e.getCode() != Code.CONFLICT
            || counters.equals(readLatestReports(catalog.syncLocal(), report))) {
          throw e;
        }
      }
    }
  }

  private void applyUnlessSuperseded(
      GroupReport report, LocalView local, LatestReport latest, LatestReport latestComplete) {
    GroupReport pending =
        local
            .find(PENDING_PREFIX + report.getUserId())
            .map(value -> Messages.parse(GroupReport.parser(), value))
            .orElse(GroupReport.getDefaultInstance());
    if (isSuperseded(report, pending.getTimeMillis(), pending.getCatalogVersion())) {
      return;
    }
    boolean changesTeams = !latest.supersedes(report);
    boolean endsGrants = !report.getClaimOmitted() && !latestComplete.supersedes(report);
    long version = catalog.syncView().getVersion();
    // Concurrent reports conflict on the counters, so both are written in one command.
    List<LocalMutation> mutations = new ArrayList<>();
    if (changesTeams) {
      mutations.addAll(latest.planReplacement(report, version));
    }
    if (endsGrants) {
      mutations.addAll(latestComplete.planReplacement(report, version));
    }
    if (!mutations.isEmpty()) {
      catalog.writeLocal(mutations);
    }
    if (changesTeams) {
      listOutdatedTeams(catalog.syncView(), report)
          .forEach(team -> updateMembership(team, report, latest.describeSignIn(report)));
    }
    if (endsGrants) {
      listConfirmedDepartures(catalog.syncView(), report)
          .forEach(grants -> grants.removeGrants(latestComplete.describeSignIn(report)));
    }
  }

  private static List<LatestReport> readLatestReports(LocalView local, GroupReport report) {
    return Stream.of(LATEST_PREFIX, LATEST_COMPLETE_PREFIX)
        .map(prefix -> prefix + report.getUserId())
        .map(key ->
            new LatestReport(
                key,
                LocalEntries.readCounter(local, key),
                LocalEntries.readCounter(local, key + VERSION_SUFFIX)))
        .toList();
  }

  private static String formatPendingKey(GroupReport report) {
    return PENDING_PREFIX + report.getUserId() + (report.getClaimOmitted() ? OMITTED_SUFFIX : "");
  }

  /** Covers the organizations that the user has left, and has no group of by a complete claim. */
  private List<RetainedGrants> listConfirmedDepartures(CatalogView view, GroupReport report) {
    if (report.getClaimOmitted()) {
      return List.of();
    }
    Map<Long, Boolean> hasGroupByOrganizationId =
        streamMirroredTeams(view)
            .collect(
                Collectors.toMap(
                    Team::getOrganizationId, team -> isInGroup(team, report), Boolean::logicalOr));
    return view.listRevocationsAfter(report.getUserId(), 0).stream()
        .map(Revocation::getResourceId)
        .distinct()
        .filter(resourceId -> !hasGroupByOrganizationId.getOrDefault(resourceId, true))
        .map(organizationId -> new RetainedGrants(catalog, report.getUserId(), organizationId))
        .toList();
  }

  private void updateMembership(Team team, GroupReport report, SignIn signIn) {
    Membership.Builder membership =
        Membership.newBuilder()
            .setUserId(report.getUserId())
            .setOrganizationId(team.getOrganizationId())
            .setTeamId(team.getId());
    CatalogCommand.Builder command =
        isInGroup(team, report)
            ? CatalogCommand.newBuilder().setPutMembership(membership)
            : describeDeparture(catalog.syncView(), membership)
                .setKeepGrants(report.getClaimOmitted());
    catalog.execute(Actor.getDefaultInstance(), command.setSignIn(signIn), /* requestId= */ "");
  }

  /** Additions come first: a user who changes teams must not leave the organization in between. */
  private List<Team> listOutdatedTeams(CatalogView view, GroupReport report) {
    return streamMirroredTeams(view)
        .filter(team -> isInGroup(team, report) != view.isTeamMember(team, report.getUserId()))
        .filter(team -> !(isInGroup(team, report) && isRemovedSince(view, team, report)))
        .sorted(Comparator.comparing(team -> !isInGroup(team, report)))
        .toList();
  }

  /**
   * Returns whether another sign-in, which had reached the primary by the catalog version {@code
   * otherVersion}, is the later one. A report whose site had a later record certainly follows it.
   * Otherwise the provider's times decide, and no site's clock does.
   */
  private static boolean isSuperseded(GroupReport report, long otherMillis, long otherVersion) {
    boolean followsOther = otherVersion != 0 && report.getPrecedingVersion() > otherVersion;
    return !followsOther && otherMillis > report.getTimeMillis();
  }

  /** A report undoes no removal that its site did not have, except one by an earlier sign-in. */
  private static boolean isRemovedSince(CatalogView view, Team team, GroupReport report) {
    return view.listRevocationsAfter(report.getUserId(), report.getCatalogVersion()).stream()
        .anyMatch(revocation ->
            revocation.getResourceId() == team.getOrganizationId()
                && (revocation.getTeamId() == 0 || revocation.getTeamId() == team.getId())
                && !revocation.getDemotion()
                && (revocation.getSignInMillis() == 0
                    || revocation.getSignInMillis() > report.getTimeMillis()));
  }

  private static Stream<Team> streamMirroredTeams(CatalogView view) {
    return view.streamTeams()
        .filter(team -> !team.getExternalGroup().isEmpty() && !team.hasDirectoryEntry());
  }

  private static boolean isInGroup(Team team, GroupReport report) {
    return report.getGroupsList().contains(team.getExternalGroup());
  }

  /** A member who leaves the last team leaves the organization too, and so loses its base role. */
  private static CatalogCommand.Builder describeDeparture(
      CatalogView view, Membership.Builder team) {
    return CatalogCommand.newBuilder()
        .setDeleteMembership(
            view.isLastReasonForMembership(team.build()) ? team.clearTeamId() : team);
  }
}

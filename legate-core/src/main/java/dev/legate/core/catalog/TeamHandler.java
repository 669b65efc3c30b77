package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SyncTeam;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateTeam;
import java.util.Optional;
import java.util.stream.Stream;

/** Evaluates the commands for teams and memberships. */
final class TeamHandler {
  private final CatalogTransaction transaction;
  private final CatalogView catalog;

  TeamHandler(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.catalog = transaction.catalog();
  }

  void createTeam(Team team) {
    putTeam(startTeam(team.toBuilder()));
  }

  void updateTeam(UpdateTeam update) {
    Team.Builder team = catalog.requireTeam(update.getId()).toBuilder();
    if (update.hasName()) {
      team.setName(update.getName());
    }
    if (update.hasDescription()) {
      team.setDescription(update.getDescription());
    }
    if (update.hasExternalGroup()) {
      team.setExternalGroup(update.getExternalGroup());
    }
    team.setUpdatedAtMillis(transaction.timeMillis());
    putTeam(team);
  }

  void syncTeam(SyncTeam change) {
    Team.Builder team =
        change.getTeamId() == 0
            ? startTeam(Team.newBuilder().setOrganizationId(change.getOrganizationId()))
            : catalog.requireTeam(change.getTeamId()).toBuilder()
                .setUpdatedAtMillis(transaction.timeMillis());
    if (change.hasEntry()) {
      CatalogNames.checkText("externalId", change.getEntry().getExternalId());
      putTeam(team.setName(change.getName()).setDirectoryEntry(change.getEntry()));
    }
    Membership.Builder member =
        Membership.newBuilder().setOrganizationId(team.getOrganizationId()).setTeamId(team.getId());
    change.getAddedUserIdsList().forEach(userId -> putMembership(member.setUserId(userId).build()));
    change.getRemovedUserIdsList().forEach(userId -> leaveTeam(member.setUserId(userId).build()));
  }

  private Team.Builder startTeam(Team.Builder team) {
    catalog.requireAccount(team.getOrganizationId(), Account.Type.ORGANIZATION);
    return team.setId(transaction.allocateId()).setCreatedAtMillis(transaction.timeMillis());
  }

  private void leaveTeam(Membership member) {
    long userId = member.getUserId();
    if (catalog.findMembership(userId, member.getOrganizationId(), member.getTeamId()).isEmpty()) {
      return;
    }
    boolean leavesOrganization = catalog.isLastReasonForMembership(member);
    transaction.remove(CatalogChange.newBuilder().setMembership(member));
    if (leavesOrganization) {
      catalog
          .streamGrantsTo(userId, 0)
          .toList()
          .forEach(grant -> removeIfInOrganization(grant, member.getOrganizationId()));
      transaction.remove(
          CatalogChange.newBuilder().setMembership(member.toBuilder().clearTeamId()));
    }
  }

  private void removeIfInOrganization(Grant grant, long organizationId) {
    if (catalog.requireProject(grant.getProjectId()).getOwnerId() == organizationId) {
      transaction.remove(createRevocation(grant));
    }
  }

  /** The team goes last, so that repeating an interrupted deletion completes it. */
  void deleteTeam(long id) {
    Team team = catalog.requireTeam(id);
    if (removeTeamMemberships(catalog.streamMembers(team.getOrganizationId(), id))
        && transaction.removeInSteps(
            catalog.streamGrantsTo(id, 0).map(TeamHandler::createRevocation))) {
      transaction.remove(CatalogChange.newBuilder().setTeam(team));
    }
  }

  void putMembership(Membership membership) {
    long userId = membership.getUserId();
    long organizationId = membership.getOrganizationId();
    catalog.requireAccount(userId, Account.Type.USER);
    catalog.requireAccount(organizationId, Account.Type.ORGANIZATION);
    if (membership.getTeamId() != 0) {
      if (membership.getAdmin()
          || catalog.requireTeam(membership.getTeamId()).getOrganizationId() != organizationId) {
        throw new RefusedException(
            Code.INVALID, "invalid membership of team " + membership.getTeamId());
      }
      if (catalog.findMembership(userId, organizationId, 0).isEmpty()) {
        putMembership(membership.toBuilder().clearTeamId().build());
      }
    }
    Optional<Membership> previous =
        catalog.findMembership(userId, organizationId, membership.getTeamId());
    if (!previous.equals(Optional.of(membership))) {
      transaction.put(CatalogChange.newBuilder().setMembership(membership));
      previous.ifPresent(this::requireRemainingOwner);
    }
  }

  void deleteMembership(CatalogCommand command) {
    Membership membership = command.getDeleteMembership();
    long userId = membership.getUserId();
    long organizationId = membership.getOrganizationId();
    Optional<Membership> held =
        catalog.findMembership(userId, organizationId, membership.getTeamId());
    // A former member can still have grants, after a deletion with `keep_grants`.
    held.ifPresent(this::requireRemainingOwner);
    if (membership.getTeamId() != 0
        || (removeTeamMemberships(catalog.streamTeamMemberships(userId, organizationId))
            && (command.getKeepGrants()
                || removeDirectGrants(membership, command.getFirstProjectId())))) {
      held.ifPresent(
          member -> transaction.remove(CatalogChange.newBuilder().setMembership(member)));
    }
  }

  private boolean removeTeamMemberships(Stream<Membership> memberships) {
    return transaction.removeInSteps(
        memberships.map(member -> CatalogChange.newBuilder().setMembership(member)));
  }

  /**
   * Returns whether this was the last step. A former member would otherwise still administer every
   * project that they created.
   */
  private boolean removeDirectGrants(Membership membership, long firstProjectId) {
    Optional<Grant> next =
        CatalogTransaction.runStep(
            catalog.streamGrantsTo(membership.getUserId(), firstProjectId),
            grant -> removeIfInOrganization(grant, membership.getOrganizationId()));
    next.map(Grant::getProjectId).ifPresent(transaction::requestNextStep);
    return next.isEmpty();
  }

  private static CatalogChange.Builder createRevocation(Grant grant) {
    return CatalogChange.newBuilder().setGrant(grant.toBuilder().clearRole());
  }

  private void requireRemainingOwner(Membership replaced) {
    if (replaced.getAdmin()
        && catalog
            .streamMembers(replaced.getOrganizationId(), 0)
            .noneMatch(member -> member.getAdmin() && member.getUserId() != replaced.getUserId())) {
      throw new RefusedException(Code.CONFLICT, "an organization needs at least one owner");
    }
  }

  private void putTeam(Team.Builder team) {
    CatalogNames.checkText("name", team.getName());
    CatalogNames.checkText("description", team.getDescription());
    CatalogNames.checkText("external_group", team.getExternalGroup());
    team.setSlug(CatalogNames.createSlug(team.getName()));
    requireAbsent(
        catalog
            .findTeam(team.getOrganizationId(), team.getSlug())
            .filter(other -> other.getId() != team.getId()),
        "team " + team.getSlug());
    transaction.put(CatalogChange.newBuilder().setTeam(team));
  }
}

package dev.legate.server.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CreateOrganization;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.proto.UpdateTeam;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.TokenScope;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Organizations and their teams. Members see them; owners and site administrators change them. */
public final class OrganizationService {
  private final Catalog catalog;

  OrganizationService(Catalog catalog) {
    this.catalog = catalog;
  }

  public Account createOrganization(
      Principal caller, Account organization, String ownerLogin, String requestId) {
    caller.requireSiteAdmin();
    CreateOrganization.Builder create =
        CreateOrganization.newBuilder()
            .setOrganization(organization)
            .setAdminId(catalog.syncView().requireUser(ownerLogin).getId());
    long id =
        catalog.execute(
            caller.toActor(), CatalogCommand.newBuilder().setCreateOrganization(create), requestId);
    return catalog.syncView().requireAccount(id);
  }

  /** A null argument keeps the current value. */
  public Account updateOrganization(
      Principal caller,
      long id,
      @Nullable String displayName,
      @Nullable Permission memberPermission,
      String requestId) {
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setId(id);
    Optional.ofNullable(displayName).ifPresent(update::setDisplayName);
    Optional.ofNullable(memberPermission).map(Permission::toRole).ifPresent(update::setMemberRole);
    executeAsOwner(caller, id, CatalogCommand.newBuilder().setUpdateAccount(update), requestId);
    return catalog.syncView().requireAccount(id);
  }

  /** Streams the members of a team, or of the organization itself if {@code teamId} is 0. */
  public Stream<Membership> streamMembers(Principal caller, long organizationId, long teamId) {
    return readAsMember(caller, organizationId).streamMembers(organizationId, teamId);
  }

  public Optional<Membership> findMembership(
      Principal caller, long userId, long organizationId, long teamId) {
    return readAsMember(caller, organizationId).findMembership(userId, organizationId, teamId);
  }

  public void putMembership(Principal caller, Membership membership, String requestId) {
    executeAsOwner(
        caller,
        membership.getOrganizationId(),
        CatalogCommand.newBuilder().setPutMembership(membership),
        requestId);
  }

  public void deleteMembership(Principal caller, Membership membership, String requestId) {
    executeAsOwner(
        caller,
        membership.getOrganizationId(),
        CatalogCommand.newBuilder().setDeleteMembership(membership),
        requestId);
  }

  public List<Team> listTeams(Principal caller, long organizationId) {
    return readAsMember(caller, organizationId).listTeams(organizationId);
  }

  public Team getTeam(Principal caller, long organizationId, String slug) {
    return readAsMember(caller, organizationId).requireTeam(organizationId, slug);
  }

  public Team createTeam(Principal caller, Team team, String requestId) {
    long id =
        executeAsOwner(
            caller,
            team.getOrganizationId(),
            CatalogCommand.newBuilder().setCreateTeam(team),
            requestId);
    return catalog.syncView().requireTeam(id);
  }

  public Team updateTeam(Principal caller, Team team, UpdateTeam.Builder update, String requestId) {
    executeAsOwner(
        caller,
        team.getOrganizationId(),
        CatalogCommand.newBuilder().setUpdateTeam(update.setId(team.getId())),
        requestId);
    return catalog.syncView().requireTeam(team.getId());
  }

  public void deleteTeam(Principal caller, Team team, String requestId) {
    executeAsOwner(
        caller,
        team.getOrganizationId(),
        CatalogCommand.newBuilder().setDeleteTeam(team.getId()),
        requestId);
  }

  public void requireMember(Principal caller, long organizationId) {
    var _ = readAsMember(caller, organizationId);
  }

  /** Site administrators count as owners of every organization. */
  public static boolean isOwner(CatalogView view, Principal caller, long organizationId) {
    return caller.isSiteAdmin()
        || view.findMembership(caller.id(), organizationId, 0)
            .filter(Membership::getAdmin)
            .isPresent();
  }

  public static void requireOwner(CatalogView view, Principal caller, long organizationId) {
    if (!isOwner(view, caller, organizationId)) {
      throw new RefusedException(
          Code.FORBIDDEN, caller.login() + " is not an owner of the organization");
    }
    caller.requireScope(TokenScope.ADMIN_ORG);
  }

  CatalogView readAsMember(Principal caller, long organizationId) {
    caller.requireScope(TokenScope.READ_ORG);
    CatalogView view = catalog.syncView();
    if (!caller.isSiteAdmin() && view.findMembership(caller.id(), organizationId, 0).isEmpty()) {
      throw new RefusedException(
          Code.FORBIDDEN, caller.login() + " is not a member of the organization");
    }
    return view;
  }

  @CanIgnoreReturnValue
  long executeAsOwner(
      Principal caller, long organizationId, CatalogCommand.Builder command, String requestId) {
    requireOwner(catalog.syncView(), caller, organizationId);
    return catalog.execute(caller.toOwnerActor(organizationId), command, requestId);
  }
}

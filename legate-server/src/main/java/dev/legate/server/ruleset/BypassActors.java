package dev.legate.server.ruleset;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.BypassActor;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Ruleset;
import java.util.Optional;
import java.util.Set;

/** The users whom a ruleset does not bind, with GitHub's types and role IDs. */
public final class BypassActors {
  public static final String OWNER = "OrganizationAdmin";
  public static final String ROLE = "RepositoryRole";
  public static final String TEAM = "Team";
  public static final String USER = "User";
  public static final String DEPLOY_KEY = "DeployKey";
  public static final long WRITE_ROLE_ID = 4;
  public static final long ADMIN_ROLE_ID = 5;

  private BypassActors() {}

  static boolean includes(CatalogView catalog, Ruleset ruleset, Actor actor) {
    long organizationId = ruleset.getOrganizationId();
    long userId = actor.getUserId();
    Authorization used = actor.getAuthorization();
    boolean isDeployKey = used.getProjectId() != 0 && used.getHolderId() == used.getProjectId();
    return ruleset.getDefinition().getBypassActorsList().stream()
        .anyMatch(bypass ->
            switch (bypass.getActorType()) {
              case OWNER ->
                  catalog
                      .findMembership(userId, organizationId, 0)
                      .filter(Membership::getAdmin)
                      .isPresent();
              case ROLE ->
                  actor.getAdmin()
                      || (bypass.getActorId() == WRITE_ROLE_ID
                          && used.getRole() == Grant.Role.WRITE
                          && !isDeployKey);
              case TEAM ->
                  catalog.findMembership(userId, organizationId, bypass.getActorId()).isPresent();
              case USER -> userId == bypass.getActorId();
              case DEPLOY_KEY -> isDeployKey;
              default -> false;
            });
  }

  /** Returns why {@code bypass} names nobody in the organization. */
  static Optional<String> findProblem(
      CatalogView catalog, long organizationId, BypassActor bypass) {
    long id = bypass.getActorId();
    if (!Set.of("always", "exempt").contains(bypass.getBypassMode())) {
      return Optional.of(
          "bypass_mode %s is not supported, because nobody bypasses the conditions of a merge"
              .formatted(Violation.quote(bypass.getBypassMode())));
    }
    return switch (bypass.getActorType()) {
      case OWNER, DEPLOY_KEY -> Optional.empty();
      case ROLE ->
          Optional.of("the actor_id of a RepositoryRole must be 4 (write) or 5 (admin): " + id)
              .filter(_ -> id != WRITE_ROLE_ID && id != ADMIN_ROLE_ID);
      case TEAM ->
          Optional.of("the organization has no team with the actor_id " + id)
              .filter(_ ->
                  catalog.findTeam(id).stream()
                      .noneMatch(team -> team.getOrganizationId() == organizationId));
      case USER ->
          Optional.of("no user has the actor_id " + id)
              .filter(_ ->
                  catalog.findAccount(id).stream()
                      .noneMatch(user -> user.getType() == Account.Type.USER));
      default ->
          Optional.of(
              "actor_type %s is not supported".formatted(Violation.quote(bypass.getActorType())));
    };
  }
}

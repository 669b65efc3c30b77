package dev.legate.server.auth;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;

/** A principal's permission in a project, as {@link Authorizer} found it. At least read. */
public record ProjectAccess(
    Project project, Principal principal, Permission permission, long catalogVersion) {
  public long projectId() {
    return project.getId();
  }

  /** Returns {@code OWNER/NAME}. */
  public String fullName() {
    return CatalogNames.formatFullName(project);
  }

  public boolean has(Permission required) {
    return permission.includes(required);
  }

  public void require(Permission required) {
    if (!has(required)) {
      principal.requireScope(TokenScope.REPO);
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s needs %s permission in %s".formatted(principal.login(), required, fullName()));
    }
  }

  public Actor toActor() {
    return toCatalogActor().toBuilder().setAdmin(has(Permission.ADMIN)).build();
  }

  /** Returns the actor for the catalog's commands that concern this project. */
  public Actor toCatalogActor() {
    Actor.Builder actor = principal.toActor().toBuilder();
    actor
        .getAuthorizationBuilder()
        .setProjectId(projectId())
        .setRole(permission.toRole())
        .setCatalogVersion(catalogVersion);
    return actor.build();
  }

  /** Starts a command to this project on behalf of the principal. */
  public Command.Builder newCommand(String requestId) {
    return Command.newBuilder()
        .setProjectId(projectId())
        .setActor(toActor())
        .setRequestId(requestId);
  }

  /** Returns the caller's aliases in {@code view}, which is a snapshot of this project. */
  public AliasView getAliases(ProjectView view) {
    return new AliasView(view, principal().id());
  }
}

package dev.legate.core.rescue;

import com.google.common.base.Ascii;
import dev.legate.core.CommandContext;
import dev.legate.core.catalog.CatalogStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.FormerNames;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.Team;
import java.util.stream.Stream;

/** Identifies catalog entities across two histories, and resolves their conflicts. */
final class CatalogEntities {
  /** No sign-in yields an external ID with this prefix. */
  private static final String PLACEHOLDER_ID_PREFIX = "placeholder:";

  /** Leaves room for the suffix in a project name of 100 characters. */
  private static final int MAX_NAME_PREFIX_LENGTH = 80;

  private CatalogEntities() {}

  /** Returns the creation time of a project, account or team, or 0 if the ID is unknown. */
  static long getCreationMillis(CatalogView catalog, long entityId) {
    return catalog
        .findProject(entityId)
        .map(Project::getCreatedAtMillis)
        .or(() -> catalog.findAccount(entityId).map(Account::getCreatedAtMillis))
        .or(() -> catalog.findTeam(entityId).map(Team::getCreatedAtMillis))
        .orElse(0L);
  }

  /** Returns the project's last transfer before {@code endVersion}, or the default instance. */
  static Revocation getLastTransfer(CatalogView catalog, long projectId, long endVersion) {
    return catalog.listRevocationsAfter(projectId, 0).reversed().stream()
        .filter(row ->
            row.getReason().equals("project_transferred") && row.getCatalogVersion() < endVersion)
        .findFirst()
        .orElse(Revocation.getDefaultInstance());
  }

  /** Returns the name of {@code project}, with a suffix if it is in use or reserved. */
  static String selectProjectName(CatalogView catalog, Project project, long ownerId) {
    String ownerLogin = catalog.requireAccount(ownerId).getLogin();
    String prefix = Ascii.truncate(project.getName(), MAX_NAME_PREFIX_LENGTH, "") + "-rescued";
    return Stream.concat(Stream.of(project.getName()), streamNumberedNames(prefix))
        .filter(name ->
            FormerNames.findNameHolder(catalog, ownerLogin, name).stream()
                .allMatch(other -> other.getId() == project.getId()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns a user without credentials, who takes over a role of {@code replacedId} that must not
   * be vacant.
   */
  static long findOrCreatePlaceholder(CommandContext context, long replacedId) {
    CatalogView catalog = new CatalogView(context.view());
    String login =
        streamNumberedNames("rescue-placeholder")
            .filter(name ->
                catalog.findAccount(name).stream()
                    .allMatch(account ->
                        account.getId() != replacedId && isPlaceholder(catalog, account)))
            .findFirst()
            .orElseThrow();
    if (catalog.findAccount(login).isEmpty()) {
      Account.Builder user =
          Account.newBuilder().setLogin(login).setExternalId(PLACEHOLDER_ID_PREFIX + login);
      CatalogStateMachine.handle(context, CatalogCommand.newBuilder().setCreateUser(user).build());
    }
    return catalog.requireAccount(login).getId();
  }

  private static boolean isPlaceholder(CatalogView catalog, Account account) {
    return account.getExternalId().startsWith(PLACEHOLDER_ID_PREFIX)
        && !account.getSuspended()
        && catalog.listTokens(account.getId()).isEmpty()
        && catalog.listSshKeys(account.getId()).isEmpty();
  }

  private static Stream<String> streamNumberedNames(String prefix) {
    return Stream.iterate(1, number -> number + 1).map(number -> prefix + "-" + number);
  }
}

package dev.legate.core.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogCommand.KindCase;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SignIn;
import java.util.List;

/** Evaluates catalog commands and applies catalog changes at every site. */
public final class CatalogStateMachine {
  private static final ImmutableSet<KindCase> CREDENTIAL_KINDS =
      Sets.immutableEnumSet(
          KindCase.CREATE_TOKEN,
          KindCase.DELETE_TOKEN,
          KindCase.DELETE_ALL_TOKENS,
          KindCase.ADD_SSH_KEY,
          KindCase.DELETE_SSH_KEY);

  private CatalogStateMachine() {}

  public static void handle(CommandContext context, CatalogCommand command) {
    if (context.view().projectId() != ProjectView.CATALOG_ID) {
      throw new RefusedException(
          Code.INVALID, "catalog command for projectId=" + context.view().projectId());
    }
    CatalogTransaction transaction = new CatalogTransaction(context);
    AccountHandler accounts = new AccountHandler(transaction);
    TeamHandler teams = new TeamHandler(transaction);
    ProjectHandler projects = new ProjectHandler(transaction);
    CredentialHandler credentials = new CredentialHandler(transaction);
    if (!command.getProvisional() || !CREDENTIAL_KINDS.contains(command.getKindCase())) {
      context.requirePrimary("the catalog");
    }
    if (command.hasSignIn()) {
      requireLatestSignIn(context.view(), command.getSignIn());
    }
    List<CatalogChange> storedTargets = ConcurrentEdits.readTargets(transaction.catalog(), command);
    switch (command.getKindCase()) {
      case ADOPT_CREDENTIALS -> new CredentialAdoption(transaction).adoptAll();
      case CREATE_FIRST_ADMIN -> accounts.createFirstAdmin(command.getCreateFirstAdmin());
      case CREATE_USER -> accounts.createUser(command.getCreateUser());
      case CREATE_ORGANIZATION -> accounts.createOrganization(command.getCreateOrganization());
      case UPDATE_ACCOUNT -> accounts.updateAccount(command.getUpdateAccount());
      case CREATE_TOKEN -> credentials.createToken(command.getCreateToken());
      case DELETE_TOKEN -> credentials.deleteToken(command.getDeleteToken());
      case DELETE_ALL_TOKENS -> credentials.deleteAllTokens(command.getDeleteAllTokens());
      case ADD_SSH_KEY -> credentials.addSshKey(command.getAddSshKey());
      case DELETE_SSH_KEY -> credentials.deleteSshKey(command.getDeleteSshKey());
      case PUT_RESCUE_NOTICE -> accounts.putRescueNotice(command.getPutRescueNotice());
      case DISMISS_RESCUE_NOTICES ->
          accounts.dismissRescueNotices(command.getDismissRescueNotices());
      case CREATE_TEAM -> teams.createTeam(command.getCreateTeam());
      case UPDATE_TEAM -> teams.updateTeam(command.getUpdateTeam());
      case SYNC_TEAM -> teams.syncTeam(command.getSyncTeam());
      case DELETE_TEAM -> teams.deleteTeam(command.getDeleteTeam());
      case PUT_MEMBERSHIP -> teams.putMembership(command.getPutMembership());
      case DELETE_MEMBERSHIP -> teams.deleteMembership(command);
      case CREATE_PROJECT -> projects.createProject(command.getCreateProject());
      case UPDATE_PROJECT -> projects.updateProject(command.getUpdateProject());
      case PUT_GRANT -> projects.putGrant(command.getPutGrant());
      case RELEASE_FORMER_NAME ->
          FormerNames.releaseName(transaction, command.getReleaseFormerName());
      case PUT_RULESET -> new RulesetHandler(transaction).putRuleset(command.getPutRuleset());
      case DELETE_RULESET ->
          new RulesetHandler(transaction).deleteRuleset(command.getDeleteRuleset());
      case KIND_NOT_SET -> throw new RefusedException(Code.INVALID, "unknown catalog command");
    }
    ConcurrentEdits.requireExpectedValues(
        command.getExpectedList(),
        storedTargets,
        ConcurrentEdits.readTargets(transaction.catalog(), command));
  }

  private static void requireLatestSignIn(ProjectView view, SignIn signIn) {
    if (LocalEntries.readCounter(view.local(), signIn.getCounterKey()) != signIn.getTimeMillis()) {
      throw new RefusedException(Code.CONFLICT, "a later sign-in has reported the user's groups");
    }
  }

  /** Adds a project that keeps its ID and its creation time. */
  public static void recreateProject(CommandContext context, Project.Builder project) {
    new ProjectHandler(new CatalogTransaction(context))
        .putProject(
            project
                .setSpecVersion(context.catalogVersion())
                .setCreationVersion(context.catalogVersion()));
  }

  public static void apply(ChangeContext context, CatalogChange change) {
    new CatalogWriter(context).apply(change);
  }
}

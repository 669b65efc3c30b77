package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CreateFirstAdmin;
import dev.legate.core.proto.CreateOrganization;
import dev.legate.core.proto.DirectoryEntry;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.rescue.RescueContext;
import java.util.List;
import java.util.Optional;

/** Evaluates the commands for users and organizations. */
final class AccountHandler {
  /** Bounds what each push of one user reads. */
  private static final int MAX_RESCUE_NOTICE_COUNT = 1000;

  private static final int MAX_FORMER_LOGIN_COUNT = 100;

  /** A rename rewrites all projects of the user in one record. */
  private static final int MAX_RENAMED_PROJECT_COUNT = 2000;

  private final CatalogTransaction transaction;
  private final CatalogView catalog;

  AccountHandler(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.catalog = transaction.catalog();
  }

  void createFirstAdmin(CreateFirstAdmin command) {
    if (!catalog.isEmpty()) {
      throw new RefusedException(Code.ALREADY_EXISTS, "the catalog already has accounts");
    }
    long id =
        createUser(Account.newBuilder().setLogin(command.getLogin()).setSiteAdmin(true).build());
    new CredentialHandler(transaction)
        .createToken(command.getToken().toBuilder().setUserId(id).build());
  }

  @CanIgnoreReturnValue
  long createUser(Account user) {
    return createAccount(user.toBuilder().setType(Account.Type.USER));
  }

  void createOrganization(CreateOrganization command) {
    Account owner = catalog.requireAccount(command.getAdminId(), Account.Type.USER);
    long id =
        createAccount(command.getOrganization().toBuilder().setType(Account.Type.ORGANIZATION));
    Membership.Builder ownership =
        Membership.newBuilder().setUserId(owner.getId()).setOrganizationId(id).setAdmin(true);
    transaction.put(CatalogChange.newBuilder().setMembership(ownership));
  }

  void updateAccount(UpdateAccount update) {
    Account previous = catalog.requireAccount(update.getId());
    Account.Builder account = previous.toBuilder();
    if (update.hasDisplayName()) {
      account.setDisplayName(update.getDisplayName());
    }
    if (update.hasEmail()) {
      account.setEmail(update.getEmail());
    }
    if (update.hasSiteAdmin()) {
      account.setSiteAdmin(update.getSiteAdmin());
    }
    if (update.hasExternalId()) {
      account.setExternalId(update.getExternalId());
    }
    if (update.hasHomeSite()) {
      account.setHomeSite(transaction.context().requireSite(update.getHomeSite()).getName());
    } else if (account.getHomeSite().isEmpty()) {
      account.setHomeSite(update.getInitialHomeSite());
    }
    if (update.hasEmailDisabled()) {
      account.setEmailDisabled(update.getEmailDisabled());
    }
    if (update.hasDisconnectedMergesUntilMillis()) {
      account.setDisconnectedMergesUntilMillis(update.getDisconnectedMergesUntilMillis());
    }
    if (update.hasLogin() && !update.getLogin().equals(previous.getLogin())) {
      replaceLogin(account, update.getLogin());
    }
    if (update.hasDirectoryEntry()) {
      account.setDirectoryEntry(update.getDirectoryEntry());
    }
    applySuspension(update, previous, account);
    if (update.getEndsCredentials()) {
      account.setSessionEpoch(previous.getSessionEpoch() + 1);
    }
    if (update.hasMemberRole()) {
      account.setMemberRole(update.getMemberRole());
    }
    if ((account.getSuspended() || !account.getSiteAdmin())
        && catalog.listActiveSiteAdminIds().equals(List.of(account.getId()))) {
      throw new RefusedException(
          Code.CONFLICT, account.getLogin() + " is the last administrator of the installation");
    }
    if (!account.build().equals(previous)) {
      account.setUpdatedAtMillis(transaction.timeMillis());
      putAccount(account);
    }
    if (update.getEndsCredentials()) {
      new CredentialHandler(transaction).deleteAllCredentials(account.getId());
    }
    if (!account.getLogin().equals(previous.getLogin())) {
      moveProjects(previous.getLogin());
      SubscriptionRules.renameOwner(transaction.context(), previous.getLogin(), account.getLogin());
    }
  }

  /** An update with a directory entry is the directory's, and any other an administrator's. */
  private static void applySuspension(
      UpdateAccount update, Account previous, Account.Builder account) {
    DirectoryEntry entry = previous.getDirectoryEntry();
    boolean byAdministrator =
        (update.hasSuspended() && !update.hasDirectoryEntry())
            ? update.getSuspended()
            : previous.getSuspended()
                && (!entry.getDeactivated() || entry.getSuspendedByAdministrator());
    if (update.hasSuspended()) {
      account.setSuspended(update.getSuspended() || byAdministrator);
    }
    if (account.hasDirectoryEntry()) {
      account.getDirectoryEntryBuilder().setSuspendedByAdministrator(byAdministrator);
    }
  }

  private void replaceLogin(Account.Builder user, String login) {
    if (user.getType() != Account.Type.USER) {
      throw new RefusedException(Code.INVALID, "an organization cannot be renamed");
    }
    CatalogNames.checkLogin(transaction.context().view(), login);
    requireUnusedLogin(login, user.getId());
    List<String> formerLogins =
        CatalogNames.listLogins(user).stream().filter(former -> !former.equals(login)).toList();
    if (formerLogins.size() > MAX_FORMER_LOGIN_COUNT) {
      throw new RefusedException(
          Code.INVALID, "a user has at most %d former logins".formatted(MAX_FORMER_LOGIN_COUNT));
    }
    user.setLogin(login).clearFormerLogins().addAllFormerLogins(formerLogins);
  }

  /** The former names of the projects keep their clones working. */
  private void moveProjects(String formerLogin) {
    List<Project> projects =
        catalog.streamProjects(formerLogin).limit(MAX_RENAMED_PROJECT_COUNT + 1).toList();
    if (projects.size() > MAX_RENAMED_PROJECT_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "%s has over %d projects; transfer some to an organization before the rename"
              .formatted(formerLogin, MAX_RENAMED_PROJECT_COUNT));
    }
    projects.forEach(project ->
        new ProjectHandler(transaction)
            .putProject(project.toBuilder().setSpecVersion(catalog.getVersion() + 1)));
  }

  private void requireUnusedLogin(String login, long userId) {
    Optional<Account> holder = catalog.findAccount(login).filter(other -> other.getId() != userId);
    if (holder.filter(other -> !other.getLogin().equalsIgnoreCase(login)).isPresent()) {
      throw new RefusedException(
          Code.ALREADY_EXISTS,
          "%s is a former login of %s, whose projects and branches still use it"
              .formatted(login, holder.get().getLogin()));
    }
    requireAbsent(holder, "account " + login);
  }

  void putRescueNotice(RescueNotice notice) {
    // The administrators' list is the only trace of an edit, so it has no limit.
    if (notice.getUserId() == RescueContext.ADMINISTRATORS_ID
        || (catalog.findAccount(notice.getUserId()).isPresent()
            && catalog.listRescueNotices(notice.getUserId()).size() < MAX_RESCUE_NOTICE_COUNT)) {
      transaction.put(CatalogChange.newBuilder().setRescueNotice(notice));
    }
  }

  void dismissRescueNotices(long userId) {
    transaction.removeInSteps(
        catalog
            .streamRescueNotices(userId)
            .map(notice -> CatalogChange.newBuilder().setRescueNotice(notice)));
  }

  private long createAccount(Account.Builder account) {
    CatalogNames.checkLogin(transaction.context().view(), account.getLogin());
    requireUnusedLogin(account.getLogin(), /* userId= */ 0);
    putAccount(
        account.setId(transaction.allocateId()).setCreatedAtMillis(transaction.timeMillis()));
    return account.getId();
  }

  private void putAccount(Account.Builder account) {
    CatalogNames.checkText("name", account.getDisplayName());
    CatalogNames.checkText("email", account.getEmail());
    CatalogNames.checkText("subject", account.getExternalId());
    requireAbsent(
        catalog
            .findUserByExternalId(account.getExternalId())
            .filter(other -> other.getId() != account.getId()),
        "a user with this external identity");
    DirectoryEntry entry = account.getDirectoryEntry();
    CatalogNames.checkText("userName", entry.getName());
    CatalogNames.checkText("externalId", entry.getExternalId());
    requireAbsent(
        catalog
            .findUserByDirectoryName(entry.getName())
            .filter(other -> other.getId() != account.getId()),
        "a user with the userName " + entry.getName());
    transaction.put(CatalogChange.newBuilder().setAccount(account));
  }
}

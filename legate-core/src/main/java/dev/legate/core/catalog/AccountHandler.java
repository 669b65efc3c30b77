package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CreateFirstAdmin;
import dev.legate.core.proto.CreateOrganization;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.rescue.RescueContext;
import java.util.List;

/** Evaluates the commands for users and organizations. */
final class AccountHandler {
  /** Bounds what each push of one user reads. */
  private static final int MAX_RESCUE_NOTICE_COUNT = 1000;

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
    if (update.hasSuspended()) {
      account.setSuspended(update.getSuspended());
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
    requireAbsent(catalog.findAccount(account.getLogin()), "account " + account.getLogin());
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
    transaction.put(CatalogChange.newBuilder().setAccount(account));
  }
}

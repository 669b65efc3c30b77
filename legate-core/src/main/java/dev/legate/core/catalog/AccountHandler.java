package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CreateFirstAdmin;
import dev.legate.core.proto.CreateOrganization;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.UpdateAccount;
import java.util.List;

/** Evaluates the commands for users, organizations and credentials. */
final class AccountHandler {
  private static final int MAX_CREDENTIAL_COUNT = 1000;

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
    createToken(command.getToken().toBuilder().setUserId(id).build());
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
    if (update.hasMemberRole()) {
      account.setMemberRole(update.getMemberRole());
    }
    if ((account.getSuspended() || !account.getSiteAdmin())
        && catalog.listActiveSiteAdminIds().equals(List.of(account.getId()))) {
      throw new RefusedException(
          Code.CONFLICT, account.getLogin() + " is the last administrator of the installation");
    }
    if (!account.build().equals(previous)) {
      putAccount(account);
    }
  }

  void createToken(AccessToken token) {
    Account user = catalog.requireAccount(token.getUserId(), Account.Type.USER);
    CatalogNames.checkText("note", token.getNote());
    requireAbsent(catalog.findToken(token.getHash()), "the token");
    checkCredentialCount(user, catalog.listTokens(user.getId()).size(), "tokens");
    AccessToken.Builder created =
        token.toBuilder()
            .setId(transaction.allocateId())
            .setCreatedAtMillis(transaction.timeMillis());
    transaction.put(CatalogChange.newBuilder().setToken(created));
  }

  void deleteToken(CredentialId id) {
    transaction.remove(
        CatalogChange.newBuilder().setToken(catalog.requireToken(id.getUserId(), id.getId())));
  }

  void addSshKey(SshKey key) {
    Account user = catalog.requireAccount(key.getUserId(), Account.Type.USER);
    CatalogNames.checkText("title", key.getTitle());
    requireAbsent(catalog.findSshKey(key.getFingerprint()), "key " + key.getFingerprint());
    checkCredentialCount(user, catalog.listSshKeys(user.getId()).size(), "SSH keys");
    SshKey.Builder added =
        key.toBuilder()
            .setId(transaction.allocateId())
            .setCreatedAtMillis(transaction.timeMillis());
    transaction.put(CatalogChange.newBuilder().setSshKey(added));
  }

  void deleteSshKey(CredentialId id) {
    transaction.remove(
        CatalogChange.newBuilder().setSshKey(catalog.requireSshKey(id.getUserId(), id.getId())));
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

  private static void checkCredentialCount(Account user, int count, String kind) {
    if (count >= MAX_CREDENTIAL_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "%s has reached the limit of %d %s"
              .formatted(user.getLogin(), MAX_CREDENTIAL_COUNT, kind));
    }
  }
}

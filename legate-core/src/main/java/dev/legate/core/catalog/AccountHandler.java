package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CreateFirstAdmin;
import dev.legate.core.proto.CreateOrganization;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.rescue.RescueContext;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Evaluates the commands for users, organizations and credentials. */
final class AccountHandler {
  private static final int MAX_CREDENTIAL_COUNT = 1000;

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

  void createToken(AccessToken token) {
    Account user = catalog.requireAccount(token.getUserId(), Account.Type.USER);
    CatalogNames.checkText("note", token.getNote());
    requireIssuer(user.getId(), token.getIssuerId());
    requireAbsent(catalog.findToken(token.getHash()), "the token");
    checkCredentialCount(user.getLogin(), catalog.listTokens(user.getId()).size(), "tokens");
    AccessToken.Builder created =
        token.toBuilder()
            .setId(transaction.allocateId())
            .setCreatedAtMillis(transaction.timeMillis());
    transaction.put(CatalogChange.newBuilder().setToken(created));
  }

  void deleteToken(CredentialId id) {
    removeCredential(id.getUserId(), catalog.requireToken(id.getUserId(), id.getId()).getId());
  }

  void deleteAllTokens(long userId) {
    removeCredentials(userId, Lists.transform(catalog.listTokens(userId), AccessToken::getId));
  }

  void addSshKey(SshKey key) {
    String holder =
        key.getDeployKey()
            ? CatalogNames.formatFullName(catalog.requireProject(key.getUserId()))
            : catalog.requireAccount(key.getUserId(), Account.Type.USER).getLogin();
    CatalogNames.checkText("title", key.getTitle());
    requireIssuer(key.getUserId(), key.getIssuerId());
    Optional<SshKey> previous = catalog.findSshKey(key.getFingerprint());
    if (previous.isPresent() && isRenewal(previous.get(), key)) {
      // The ID stays, because sessions and issued credentials refer to it.
      SshKey.Builder renewed =
          key.toBuilder()
              .setId(previous.get().getId())
              .setCreatedAtMillis(previous.get().getCreatedAtMillis());
      transaction.context().result().getCatalogBuilder().setId(renewed.getId());
      transaction.put(CatalogChange.newBuilder().setSshKey(renewed));
      return;
    }
    previous
        .filter(this::belongsToDeletedProject)
        .ifPresent(unused -> removeCredential(unused.getUserId(), unused.getId()));
    requireAbsent(catalog.findSshKey(key.getFingerprint()), "key " + key.getFingerprint());
    checkCredentialCount(holder, catalog.listSshKeys(key.getUserId()).size(), "SSH keys");
    SshKey.Builder added =
        key.toBuilder()
            .setId(transaction.allocateId())
            .setCreatedAtMillis(transaction.timeMillis());
    transaction.put(CatalogChange.newBuilder().setSshKey(added));
  }

  void deleteSshKey(CredentialId id) {
    removeCredential(id.getUserId(), catalog.requireSshKey(id.getUserId(), id.getId()).getId());
  }

  private boolean belongsToDeletedProject(SshKey key) {
    return key.getDeployKey()
        && catalog.requireProject(key.getUserId()).getLifecycle() == Project.Lifecycle.DELETED;
  }

  /** A later expiry renews one's own key. */
  private static boolean isRenewal(SshKey previous, SshKey key) {
    return previous.getUserId() == key.getUserId()
        && previous.getExpiresAtMillis() != 0
        && (key.getExpiresAtMillis() == 0
            || key.getExpiresAtMillis() > previous.getExpiresAtMillis());
  }

  private void removeCredential(long userId, long id) {
    removeCredentials(userId, List.of(id));
  }

  /** Removes tokens or keys, and all that were created with them, directly or indirectly. */
  private void removeCredentials(long userId, List<Long> ids) {
    List<AccessToken> tokens = catalog.listTokens(userId);
    List<SshKey> keys = catalog.listSshKeys(userId);
    ListMultimap<Long, Long> idsByIssuer = ArrayListMultimap.create();
    tokens.forEach(token -> idsByIssuer.put(token.getIssuerId(), token.getId()));
    keys.forEach(key -> idsByIssuer.put(key.getIssuerId(), key.getId()));
    Set<Long> removedIds =
        ImmutableSet.copyOf(Traverser.<Long>forGraph(idsByIssuer::get).breadthFirst(ids));
    tokens.stream()
        .filter(token -> removedIds.contains(token.getId()))
        .forEach(token -> transaction.remove(CatalogChange.newBuilder().setToken(token)));
    keys.stream()
        .filter(key -> removedIds.contains(key.getId()))
        .forEach(key -> transaction.remove(CatalogChange.newBuilder().setSshKey(key)));
  }

  /** The caller authenticated from a copy of the catalog that may predate the issuer's removal. */
  private void requireIssuer(long userId, long issuerId) {
    if (issuerId != 0 && !catalog.hasCredential(userId, issuerId)) {
      throw new RefusedException(Code.FORBIDDEN, "credential %d was revoked".formatted(issuerId));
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

  private static void checkCredentialCount(String holder, int count, String kind) {
    if (count >= MAX_CREDENTIAL_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "%s has reached the limit of %d %s".formatted(holder, MAX_CREDENTIAL_COUNT, kind));
    }
  }
}

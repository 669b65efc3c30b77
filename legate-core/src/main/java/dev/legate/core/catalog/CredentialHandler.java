package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import com.google.common.collect.Lists;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProvisionalCredential;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SshKey;
import java.util.List;
import java.util.Optional;

/** Evaluates the commands for tokens and SSH keys. A replica's results are provisional. */
final class CredentialHandler {
  private static final int MAX_CREDENTIAL_COUNT = 1000;

  private final CatalogTransaction transaction;
  private final CatalogView catalog;
  private final ProvisionalCredentials provisional;
  private final CredentialAdoption adoption;
  private final boolean isPrimary;

  CredentialHandler(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.catalog = transaction.catalog();
    this.provisional = new ProvisionalCredentials(transaction);
    this.adoption = new CredentialAdoption(transaction);
    this.isPrimary = transaction.context().view().isPrimary();
  }

  void createToken(AccessToken token) {
    Account user = catalog.requireAccount(token.getUserId(), Account.Type.USER);
    CatalogNames.checkText("note", token.getNote());
    requireAdopted(user.getId());
    requireIssuer(user.getId(), token.getIssuerId());
    requireAbsent(catalog.findToken(token.getHash()), "the token");
    checkCredentialCount(user.getLogin(), catalog.listTokens(user.getId()).size(), "tokens");
    AccessToken.Builder created =
        token.toBuilder()
            .setId(transaction.allocateId())
            .setCreatedAtMillis(transaction.timeMillis());
    if (isPrimary) {
      transaction.put(CatalogChange.newBuilder().setToken(created));
    } else {
      provisional.issueCredential(ProvisionalCredential.newBuilder().setToken(created));
    }
  }

  void deleteToken(CredentialId id) {
    adoptForHolder(id.getUserId());
    removeCredential(id.getUserId(), catalog.requireToken(id.getUserId(), id.getId()).getId());
  }

  void deleteAllTokens(long userId) {
    adoptForHolder(userId);
    removeCredentials(userId, Lists.transform(catalog.listTokens(userId), AccessToken::getId));
  }

  void deleteAllCredentials(long userId) {
    deleteAllTokens(userId);
    removeCredentials(userId, Lists.transform(catalog.listSshKeys(userId), SshKey::getId));
  }

  void addSshKey(SshKey key) {
    String holder =
        key.getDeployKey()
            ? CatalogNames.formatFullName(catalog.requireProject(key.getUserId()))
            : catalog.requireAccount(key.getUserId(), Account.Type.USER).getLogin();
    CatalogNames.checkText("title", key.getTitle());
    requireAdopted(key.getUserId());
    // A withdrawn key keeps its fingerprint until the withdrawal is final.
    catalog
        .credentials()
        .findWithdrawnKey(key.getFingerprint())
        .ifPresent(withdrawn -> requireAdopted(withdrawn.getUserId()));
    requireIssuer(key.getUserId(), key.getIssuerId());
    Optional<SshKey> previous = catalog.findSshKey(key.getFingerprint());
    if (previous.isPresent() && isRenewal(previous.get(), key)) {
      transaction.context().requirePrimary("the renewal of a key");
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
    if (isPrimary) {
      transaction.put(CatalogChange.newBuilder().setSshKey(added));
    } else {
      provisional.issueCredential(ProvisionalCredential.newBuilder().setSshKey(added));
    }
  }

  void deleteSshKey(CredentialId id) {
    adoptForHolder(id.getUserId());
    removeCredential(id.getUserId(), catalog.requireSshKey(id.getUserId(), id.getId()).getId());
  }

  /** Other holders' provisional rows concern no command for a credential of {@code holderId}. */
  private void adoptForHolder(long holderId) {
    if (isPrimary) {
      adoption.adoptForHolder(holderId);
    }
  }

  private void requireAdopted(long holderId) {
    adoptForHolder(holderId);
    if (isPrimary && catalog.credentials().hasProvisionalRows(Key.of(holderId))) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "the primary is still adopting the credentials that a replica issued for holderId=%d; try again"
              .formatted(holderId));
    }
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
    if (!isPrimary) {
      provisional.withdrawCredentials(
          userId,
          new CredentialTree(catalog.listTokens(userId), catalog.listSshKeys(userId))
              .addDescendantIds(ids));
      return;
    }
    CredentialView credentials = catalog.credentials();
    // A revocation does not wait for the later steps of an adoption.
    List<Long> provisionalIds =
        ids.stream().filter(id -> !credentials.isAdopted(userId, id)).toList();
    if (!provisionalIds.isEmpty()) {
      provisional.withdrawCredentials(userId, provisionalIds);
      transaction.context().result().getCatalogBuilder().setRevocation(true);
    }
    CredentialTree.ofAdopted(credentials, userId).removeWithDescendants(transaction, ids);
  }

  /** The caller authenticated from a copy of the catalog that may predate the issuer's removal. */
  private void requireIssuer(long userId, long issuerId) {
    if (issuerId != 0 && !catalog.credentials().hasCredential(userId, issuerId)) {
      throw new RefusedException(Code.FORBIDDEN, "credential %d was revoked".formatted(issuerId));
    }
  }

  private static void checkCredentialCount(String holder, int count, String kind) {
    if (count >= MAX_CREDENTIAL_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "%s has reached the limit of %d %s".formatted(holder, MAX_CREDENTIAL_COUNT, kind));
    }
  }
}

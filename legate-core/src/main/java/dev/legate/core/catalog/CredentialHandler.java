package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import dev.legate.core.RefusedException;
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
import java.util.Set;

/** Evaluates the commands for tokens and SSH keys. A replica's results are provisional. */
final class CredentialHandler {
  private static final int MAX_CREDENTIAL_COUNT = 1000;

  private final CatalogTransaction transaction;
  private final CatalogView catalog;
  private final ProvisionalCredentials provisional;
  private final boolean isPrimary;

  CredentialHandler(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.catalog = transaction.catalog();
    this.provisional = new ProvisionalCredentials(transaction);
    this.isPrimary = transaction.context().view().isPrimary();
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
    if (isPrimary) {
      transaction.put(CatalogChange.newBuilder().setToken(created));
    } else {
      provisional.issueCredential(ProvisionalCredential.newBuilder().setToken(created));
    }
  }

  void deleteToken(CredentialId id) {
    removeCredential(id.getUserId(), catalog.requireToken(id.getUserId(), id.getId()).getId());
  }

  void deleteAllTokens(long userId) {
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
    removeCredential(id.getUserId(), catalog.requireSshKey(id.getUserId(), id.getId()).getId());
  }

  /** Makes the replicas' withdrawals final, and then adopts or drops what they have issued. */
  void adoptProvisionalCredentials() {
    for (CredentialId id : provisional.listWithdrawn()) {
      provisional.listIssued(id.getUserId()).stream()
          .filter(credential -> ProvisionalView.getId(credential).equals(id))
          .forEach(provisional::removeIssued);
      provisional.removeWithdrawn(id);
      removeCredential(id.getUserId(), id.getId());
    }
    provisional.adoptIssued();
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
    if (!isPrimary) {
      provisional.withdrawCredentials(userId, removedIds);
      return;
    }
    // A provisional credential ends with its issuer, without a change of its own.
    CredentialView credentials = catalog.credentials();
    tokens.stream()
        .filter(token -> removedIds.contains(token.getId()))
        .filter(token -> credentials.isAdopted(userId, token.getId()))
        .forEach(token -> transaction.remove(CatalogChange.newBuilder().setToken(token)));
    keys.stream()
        .filter(key -> removedIds.contains(key.getId()))
        .filter(key -> credentials.isAdopted(userId, key.getId()))
        .forEach(key -> transaction.remove(CatalogChange.newBuilder().setSshKey(key)));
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

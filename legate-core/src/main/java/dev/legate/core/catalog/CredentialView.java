package dev.legate.core.catalog;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.ProvisionalCredential;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SshKey;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the tokens and SSH keys that are in force: adopted or provisional, and not withdrawn. */
final class CredentialView {
  /** A provisional credential ends once this many revocations follow it, unchecked. */
  private static final int MAX_LATER_REVOCATION_COUNT = 20_000;

  private final Tables tables;
  private final ProvisionalView provisional;

  CredentialView(Tables tables) {
    this.tables = tables;
    this.provisional = new ProvisionalView(tables);
  }

  Optional<AccessToken> findToken(String hash) {
    return tables
        .find(CatalogTables.TOKENS_BY_HASH, Key.of(hash))
        .filter(this::isInForce)
        .or(() -> selectTokens(provisional.streamByDigest(hash)).findFirst());
  }

  List<AccessToken> listTokens(long userId) {
    return Stream.concat(
            streamAdoptedTokens(userId), selectTokens(provisional.streamByUser(userId)))
        .toList();
  }

  Optional<SshKey> findSshKey(String fingerprint) {
    return tables
        .find(CatalogTables.KEYS_BY_FINGERPRINT, Key.of(fingerprint))
        .filter(this::isInForce)
        .or(() -> selectKeys(provisional.streamByDigest(fingerprint)).findFirst());
  }

  List<SshKey> listSshKeys(long userId) {
    return Stream.concat(streamAdoptedKeys(userId), selectKeys(provisional.streamByUser(userId)))
        .toList();
  }

  Stream<AccessToken> streamAdoptedTokens(long userId) {
    return tables.stream(CatalogTables.TOKENS_BY_USER, Key.of(userId)).filter(this::isInForce);
  }

  Stream<SshKey> streamAdoptedKeys(long userId) {
    return tables.stream(CatalogTables.KEYS_BY_USER, Key.of(userId)).filter(this::isInForce);
  }

  /** Finds an adopted key whose withdrawal is not final yet. */
  Optional<SshKey> findWithdrawnKey(String fingerprint) {
    return tables
        .find(CatalogTables.KEYS_BY_FINGERPRINT, Key.of(fingerprint))
        .filter(key -> !isInForce(key));
  }

  /** Returns whether the user or project {@code holderId} has a token or a key with {@code id}. */
  boolean hasCredential(long holderId, long id) {
    return isAdopted(holderId, id)
        ? !provisional.isWithdrawn(holderId, id)
        : provisional.findIssued(holderId, id).filter(this::isInForce).isPresent();
  }

  boolean isAdopted(long holderId, long id) {
    Key key = Key.of(holderId).add(id);
    return tables.find(CatalogTables.TOKENS_BY_USER, key).isPresent()
        || tables.find(CatalogTables.KEYS_BY_USER, key).isPresent();
  }

  boolean hasProvisionalRows() {
    return hasProvisionalRows(Key.EMPTY);
  }

  /** {@code prefix} is empty, or the ID of a holder. */
  boolean hasProvisionalRows(Key prefix) {
    return tables.findFirst(ProvisionalView.ISSUED, prefix, ScanOrder.ASCENDING).isPresent()
        || tables.findFirst(ProvisionalView.WITHDRAWN, prefix, ScanOrder.ASCENDING).isPresent();
  }

  /**
   * Returns whether {@code actor} has lost its account, credential or site administrator's role.
   */
  boolean isIdentityRevoked(Actor actor) {
    Authorization used = actor.getAuthorization();
    var user = tables.find(CatalogTables.ACCOUNTS, Key.of(actor.getUserId()));
    return user.filter(account -> account.getSuspended()).isPresent()
        || (used.getSiteAdmin() && user.filter(account -> account.getSiteAdmin()).isEmpty())
        || (used.getCredentialId() != 0
            && !hasCredential(used.getHolderId(), used.getCredentialId()));
  }

  boolean isInForce(ProvisionalCredential credential) {
    var id = ProvisionalView.getId(credential);
    return !provisional.isWithdrawn(id.getUserId(), id.getId())
        && !isIdentityRevoked(credential.getIssuer())
        && !hasLaterRevocation(credential, id.getUserId(), "user_suspended")
        && !hasLaterRevocation(credential, credential.getIssuer().getUserId(), "user_suspended")
        // A revocation does not name its key, which may be this one.
        && !(credential.hasSshKey()
            && hasLaterRevocation(credential, id.getUserId(), "key_removed"));
  }

  private boolean isInForce(AccessToken token) {
    return !provisional.isWithdrawn(token.getUserId(), token.getId());
  }

  private boolean isInForce(SshKey key) {
    return !provisional.isWithdrawn(key.getUserId(), key.getId());
  }

  /** Returns how many revocations {@link #isInForce} examines for {@code credential}. */
  int countLaterRevocations(ProvisionalCredential credential) {
    return listLaterRevocations(credential, ProvisionalView.getId(credential).getUserId()).size()
        + listLaterRevocations(credential, credential.getIssuer().getUserId()).size();
  }

  private boolean hasLaterRevocation(ProvisionalCredential credential, long userId, String reason) {
    List<Revocation> revocations = listLaterRevocations(credential, userId);
    return revocations.size() == MAX_LATER_REVOCATION_COUNT
        || revocations.stream().anyMatch(revocation -> revocation.getReason().equals(reason));
  }

  private List<Revocation> listLaterRevocations(ProvisionalCredential credential, long userId) {
    Key prefix = Key.of(userId);
    return tables.listRange(
        CatalogTables.REVOCATIONS,
        prefix.add(credential.getCatalogVersion() + 1),
        prefix,
        ScanOrder.ASCENDING,
        MAX_LATER_REVOCATION_COUNT);
  }

  private Stream<AccessToken> selectTokens(Stream<ProvisionalCredential> credentials) {
    return credentials.filter(this::isInForce).flatMap(provisional::toToken);
  }

  private Stream<SshKey> selectKeys(Stream<ProvisionalCredential> credentials) {
    return credentials.filter(this::isInForce).flatMap(provisional::toSshKey);
  }
}

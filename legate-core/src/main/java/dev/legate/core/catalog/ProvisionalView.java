package dev.legate.core.catalog;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.ProvisionalCredential;
import dev.legate.core.proto.SshKey;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads the credentials that replicas have issued or withdrawn, and that the primary has yet to
 * adopt. Any site adds these rows and only the primary removes them, so concurrent changes commute.
 */
record ProvisionalView(Tables tables) {
  /** Bounds how long a credential works that the primary has never seen. */
  static final Duration MAX_LIFETIME = Duration.ofDays(7);

  /** Keyed by (user ID, credential ID). */
  static final Table<ProvisionalCredential> ISSUED =
      Table.ofMessages(0x7c, ProvisionalCredential.parser());

  /** Keyed by (hash or fingerprint, credential ID), because two sites can add one SSH key. */
  static final Table<ProvisionalCredential> ISSUED_BY_DIGEST =
      Table.ofMessages(0x7d, ProvisionalCredential.parser());

  /** Keyed by (user ID, credential ID). A row also hides a credential that was just adopted. */
  static final Table<CredentialId> WITHDRAWN = Table.ofMessages(0x7e, CredentialId.parser());

  static CredentialId getId(ProvisionalCredential credential) {
    return credential.hasToken()
        ? createId(credential.getToken().getUserId(), credential.getToken().getId())
        : createId(credential.getSshKey().getUserId(), credential.getSshKey().getId());
  }

  static CredentialId createId(long userId, long id) {
    return CredentialId.newBuilder().setUserId(userId).setId(id).build();
  }

  static Key toKey(CredentialId id) {
    return Key.of(id.getUserId()).add(id.getId());
  }

  boolean isWithdrawn(long userId, long id) {
    return tables.find(WITHDRAWN, Key.of(userId).add(id)).isPresent();
  }

  Optional<ProvisionalCredential> findIssued(long userId, long id) {
    return tables.find(ISSUED, Key.of(userId).add(id));
  }

  Stream<ProvisionalCredential> streamByUser(long userId) {
    return tables.stream(ISSUED, Key.of(userId));
  }

  Stream<ProvisionalCredential> streamByDigest(String hashOrFingerprint) {
    return tables.stream(ISSUED_BY_DIGEST, Key.of(hashOrFingerprint));
  }

  /** Returns the token as it is valid until its adoption. */
  Stream<AccessToken> toToken(ProvisionalCredential credential) {
    AccessToken token = credential.getToken();
    long expiry = limitExpiry(credential, token.getExpiresAtMillis());
    return Stream.of(token.toBuilder().setExpiresAtMillis(expiry).build())
        .filter(_ -> credential.hasToken());
  }

  /** Returns the key as it is valid until its adoption. */
  Stream<SshKey> toSshKey(ProvisionalCredential credential) {
    SshKey key = credential.getSshKey();
    long expiry = limitExpiry(credential, key.getExpiresAtMillis());
    return Stream.of(key.toBuilder().setExpiresAtMillis(expiry).build())
        .filter(_ -> credential.hasSshKey());
  }

  /** Counts from the first provisional issuer, so that a chain does not extend the limit. */
  private long limitExpiry(ProvisionalCredential credential, long expiresAtMillis) {
    ProvisionalCredential first = credential;
    for (var issuer = findIssuer(first); issuer.isPresent(); issuer = findIssuer(first)) {
      first = issuer.get();
    }
    long createdAtMillis =
        first.hasToken()
            ? first.getToken().getCreatedAtMillis()
            : first.getSshKey().getCreatedAtMillis();
    long limitMillis = createdAtMillis + MAX_LIFETIME.toMillis();
    return expiresAtMillis == 0 ? limitMillis : Math.min(expiresAtMillis, limitMillis);
  }

  private Optional<ProvisionalCredential> findIssuer(ProvisionalCredential credential) {
    Authorization used = credential.getIssuer().getAuthorization();
    return findIssued(used.getHolderId(), used.getCredentialId());
  }
}

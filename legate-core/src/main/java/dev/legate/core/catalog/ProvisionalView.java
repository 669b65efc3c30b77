package dev.legate.core.catalog;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.AccessToken;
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
  static Stream<AccessToken> toToken(ProvisionalCredential credential) {
    AccessToken token = credential.getToken();
    long expiry = limitExpiry(token.getCreatedAtMillis(), token.getExpiresAtMillis());
    return Stream.of(token.toBuilder().setExpiresAtMillis(expiry).build())
        .filter(_ -> credential.hasToken());
  }

  /** Returns the key as it is valid until its adoption. */
  static Stream<SshKey> toSshKey(ProvisionalCredential credential) {
    SshKey key = credential.getSshKey();
    long expiry = limitExpiry(key.getCreatedAtMillis(), key.getExpiresAtMillis());
    return Stream.of(key.toBuilder().setExpiresAtMillis(expiry).build())
        .filter(_ -> credential.hasSshKey());
  }

  private static long limitExpiry(long createdAtMillis, long expiresAtMillis) {
    long limitMillis = createdAtMillis + MAX_LIFETIME.toMillis();
    return expiresAtMillis == 0 ? limitMillis : Math.min(expiresAtMillis, limitMillis);
  }
}

package dev.legate.core.catalog;

import dev.legate.core.ChangeContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CredentialExpiry;
import dev.legate.core.proto.ProvisionalChange;
import dev.legate.core.proto.ProvisionalCredential;
import dev.legate.core.proto.SshKey;

/**
 * Ends all credentials after a restore that may lack revocations. They expire instead of being
 * revoked, because a revocation would flag their users' writes and deactivate their hooks.
 */
public final class CredentialExpirer {
  private CredentialExpirer() {}

  public static void apply(ChangeContext context, CredentialExpiry expiry) {
    MutableTables tables = context.tables();
    CatalogWriter writer = new CatalogWriter(context);
    for (AccessToken token : tables.list(CatalogTables.TOKENS_BY_USER, Key.EMPTY)) {
      if (token.getId() != expiry.getExemptId()) {
        writer.apply(CatalogChange.newBuilder().setToken(expireToken(token)).build());
      }
    }
    for (SshKey key : tables.list(CatalogTables.KEYS_BY_USER, Key.EMPTY)) {
      writer.apply(CatalogChange.newBuilder().setSshKey(expireKey(key)).build());
    }
    for (ProvisionalCredential issued : tables.list(ProvisionalView.ISSUED, Key.EMPTY)) {
      if (ProvisionalView.getId(issued).getId() != expiry.getExemptId()) {
        ProvisionalCredential.Builder expired =
            issued.hasToken()
                ? issued.toBuilder().setToken(expireToken(issued.getToken()))
                : issued.toBuilder().setSshKey(expireKey(issued.getSshKey()));
        ProvisionalCredentials.apply(
            context, ProvisionalChange.newBuilder().setIssued(expired).build());
      }
    }
  }

  private static AccessToken.Builder expireToken(AccessToken token) {
    return token.toBuilder().setExpiresAtMillis(computeExpiry(token.getCreatedAtMillis()));
  }

  private static SshKey.Builder expireKey(SshKey key) {
    return key.toBuilder().setExpiresAtMillis(computeExpiry(key.getCreatedAtMillis()));
  }

  /** The present time could be in the future of a node whose clock is behind. 0 means never. */
  private static long computeExpiry(long createdAtMillis) {
    return Math.max(1, createdAtMillis);
  }
}

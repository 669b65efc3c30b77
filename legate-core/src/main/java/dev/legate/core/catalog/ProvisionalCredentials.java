package dev.legate.core.catalog;

import dev.legate.core.ChangeContext;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.ProvisionalChange;
import dev.legate.core.proto.ProvisionalCredential;
import java.util.Collection;
import java.util.List;

/** Emits and applies the changes of the rows that {@link ProvisionalView} reads. */
public final class ProvisionalCredentials {
  private final CatalogTransaction transaction;
  private final CredentialView credentials;

  ProvisionalCredentials(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.credentials = transaction.catalog().credentials();
  }

  public static CredentialId getId(ProvisionalCredential credential) {
    return ProvisionalView.getId(credential);
  }

  public static List<CredentialId> listWithdrawn(ProjectView catalog) {
    return catalog.tables().list(ProvisionalView.WITHDRAWN, Key.EMPTY);
  }

  public static void apply(ChangeContext context, ProvisionalChange change) {
    boolean present = !change.getRemoved();
    if (!present) {
      context.checkFromPrimary("the end of a provisional credential");
    }
    if (change.hasWithdrawn()) {
      CredentialId id = change.getWithdrawn();
      context
          .tables()
          .putOrDelete(ProvisionalView.WITHDRAWN, ProvisionalView.toKey(id), id, present);
      return;
    }
    ProvisionalCredential credential = change.getIssued();
    CredentialId id = ProvisionalView.getId(credential);
    String digest =
        credential.hasToken()
            ? credential.getToken().getHash()
            : credential.getSshKey().getFingerprint();
    context
        .tables()
        .putOrDelete(ProvisionalView.ISSUED, ProvisionalView.toKey(id), credential, present);
    context
        .tables()
        .putOrDelete(
            ProvisionalView.ISSUED_BY_DIGEST, Key.of(digest).add(id.getId()), credential, present);
  }

  void issueCredential(ProvisionalCredential.Builder credential) {
    credential
        .setIssuer(transaction.context().command().getActor())
        .setCatalogVersion(transaction.catalog().getVersion());
    emitChange(ProvisionalChange.newBuilder().setIssued(credential));
  }

  /** Refuses an adopted credential, whose deletion must end its use at every site. */
  void withdrawCredentials(long userId, Collection<Long> ids) {
    if (ids.stream().anyMatch(id -> credentials.isAdopted(userId, id))) {
      transaction.context().requirePrimary("the catalog");
    }
    for (long id : ids) {
      emitChange(ProvisionalChange.newBuilder().setWithdrawn(ProvisionalView.createId(userId, id)));
    }
  }

  void removeWithdrawn(CredentialId id) {
    emitChange(ProvisionalChange.newBuilder().setWithdrawn(id).setRemoved(true));
  }

  void removeIssued(ProvisionalCredential credential) {
    emitChange(ProvisionalChange.newBuilder().setIssued(credential).setRemoved(true));
  }

  private void emitChange(ProvisionalChange.Builder change) {
    transaction.context().emit(Change.newBuilder().setProvisionalCredential(change));
  }
}

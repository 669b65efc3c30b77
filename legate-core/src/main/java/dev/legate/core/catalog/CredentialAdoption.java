package dev.legate.core.catalog;

import com.google.common.collect.Lists;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.ProvisionalCredential;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * One command's step of the adoption at the primary: it makes the replicas' withdrawals final, and
 * then adopts or drops what they have issued. No credential is adopted before its issuer.
 */
final class CredentialAdoption {
  private static final int STEP_ROW_COUNT = 1000;

  private final CatalogTransaction transaction;
  private final Tables tables;
  private final CredentialView credentials;
  private final ProvisionalView view;
  private final ProvisionalCredentials provisional;

  /** The step ends at 0. The last credential or holder can take it below that. */
  private int remainingRowCount = STEP_ROW_COUNT;

  CredentialAdoption(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.tables = transaction.context().view().tables();
    this.credentials = transaction.catalog().credentials();
    this.view = new ProvisionalView(tables);
    this.provisional = new ProvisionalCredentials(transaction);
  }

  /** Requests another step if provisional rows remain. */
  void adoptAll() {
    while (remainingRowCount > 0 && credentials.hasProvisionalRows()) {
      adoptForHolder(
          findFirstRow(ProvisionalView.WITHDRAWN)
              .or(() -> findFirstRow(ProvisionalView.ISSUED).map(ProvisionalView::getId))
              .orElseThrow()
              .getUserId());
    }
    if (credentials.hasProvisionalRows()) {
      transaction.requestNextStep(/* firstProjectId= */ 0);
    }
  }

  /** Handles the rows of one user or project, as far as the step reaches. */
  void adoptForHolder(long holderId) {
    List<CredentialId> withdrawnIds = listRows(ProvisionalView.WITHDRAWN, holderId);
    if (!withdrawnIds.isEmpty()) {
      for (CredentialId id : withdrawnIds) {
        view.findIssued(holderId, id.getId()).ifPresent(provisional::removeIssued);
        provisional.removeWithdrawn(id);
      }
      CredentialTree adopted = CredentialTree.ofAdopted(credentials, holderId);
      adopted.removeWithDescendants(
          transaction, Lists.transform(withdrawnIds, CredentialId::getId));
      remainingRowCount -= withdrawnIds.size() + adopted.countCredentials();
    }
    listRows(ProvisionalView.ISSUED, holderId).forEach(this::adoptWithIssuers);
  }

  private void adoptWithIssuers(ProvisionalCredential listed) {
    CredentialId id = ProvisionalView.getId(listed);
    Deque<ProvisionalCredential> chain = new ArrayDeque<>();
    Optional<ProvisionalCredential> next = view.findIssued(id.getUserId(), id.getId());
    while (remainingRowCount > 0 && next.isPresent()) {
      chain.push(next.get());
      Authorization issuer = next.get().getIssuer().getAuthorization();
      next = view.findIssued(issuer.getHolderId(), issuer.getCredentialId());
    }
    while (remainingRowCount > 0 && !chain.isEmpty()) {
      adoptOrDrop(chain.pop());
    }
  }

  private void adoptOrDrop(ProvisionalCredential credential) {
    boolean isAdoptable =
        credential.hasToken()
            ? credentials.isInForce(credential)
            // Another credential can have the same SSH key.
            : credentials
                .findSshKey(credential.getSshKey().getFingerprint())
                .filter(key -> key.getId() == credential.getSshKey().getId())
                .isPresent();
    remainingRowCount -= 1 + credentials.countLaterRevocations(credential);
    provisional.removeIssued(credential);
    if (isAdoptable) {
      transaction.put(
          credential.hasToken()
              ? CatalogChange.newBuilder().setToken(credential.getToken())
              : CatalogChange.newBuilder().setSshKey(credential.getSshKey()));
    }
  }

  private <V> Optional<V> findFirstRow(Table<V> table) {
    return tables.findFirst(table, Key.EMPTY, ScanOrder.ASCENDING);
  }

  private <V> List<V> listRows(Table<V> table, long holderId) {
    Key prefix = Key.of(holderId);
    return tables.listRange(table, prefix, prefix, ScanOrder.ASCENDING, remainingRowCount);
  }
}

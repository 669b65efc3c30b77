package dev.legate.core.lease;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Lease;
import dev.legate.core.ref.Protection;
import java.util.List;

/**
 * Deletes the rows that exist only because of a loan, so that their names follow the enclosing
 * scope again. Only a site that owns both scopes does so, and the deletion thus changes no owner.
 */
public final class TemporaryRows {
  private TemporaryRows() {}

  /** Returns the scopes for which this site must call {@link #deleteRows}. */
  public static List<String> listReturnedScopes(ProjectView view) {
    LeaseView leases = view.leases();
    return leases.listScopesOnLoan().stream()
        .flatMap(scope -> leases.findRow(scope).stream())
        .filter(row -> row.getTemporary() && row.getSite().equals(view.site()))
        .map(Lease::getScope)
        .filter(scope -> leases.getEnclosingOwner(scope).equals(view.site()))
        .filter(scope -> leases.findExactPin(scope).isEmpty())
        .filter(scope -> Protection.findPatternBlockingGrant(view, scope).isEmpty())
        .toList();
  }

  public static void deleteRows(CommandContext context, List<String> scopes) {
    for (String scope : scopes) {
      LeaseRows.setRow(
          context, Lease.newBuilder().setScope(scope).setSite(context.site()).setDeleted(true));
    }
  }
}

package dev.legate.server.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.legate.core.ProjectView;
import dev.legate.core.alias.NameAvailability;
import dev.legate.core.alias.StoredNames;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.lease.Scopes;
import dev.legate.core.lease.SiteScopes;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.server.http.Json;
import java.time.Instant;
import java.util.TreeSet;

/** Describes which site owns a name, and why. */
public final class LeaseJson {
  private LeaseJson() {}

  static ObjectNode describe(ProjectView view, String scope) {
    Lease row = view.leases().findLongestMatch(scope);
    boolean hasRow = !row.getScope().isEmpty();
    return Json.object()
        .put("scope", scope)
        .put("site", row.getSite())
        .put("matchedScope", hasRow ? row.getScope() : null)
        .put("epoch", row.getEpoch())
        .put("since", hasRow ? Instant.ofEpochMilli(row.getSinceMillis()).toString() : null)
        .put("pinnedTo", view.leases().findPin(scope).map(LeasePin::getSite).orElse(null))
        .put("returnsTo", Strings.emptyToNull(row.getHomeSite()))
        .put("reason", explainOwner(view, scope));
  }

  /** Returns whether {@code scope} names a branch that this site can create provisionally. */
  static boolean canBeProvisional(ProjectView view, String scope) {
    return RefNames.isBranch(scope)
        && !scope.endsWith("*")
        && !SiteScopes.isUnderSiteName(view, scope)
        && NameAvailability.isAvailable(view, scope, view.site())
        && StoredNames.selectName(view, scope, new TreeSet<>()).isPresent();
  }

  /** Returns the reason for the owner of {@code scope}, as a lowercase clause. */
  public static String explainOwner(ProjectView view, String scope) {
    Lease row = view.leases().findLongestMatch(scope);
    if (!row.getHomeSite().isEmpty() && !view.isProtected(scope)) {
      return "%s is on loan from %s for %s"
          .formatted(
              row.getScope(),
              row.getHomeSite(),
              Protection.findPatternBlockingGrant(view, row.getScope())
                  .map(pattern -> "the protection rule " + pattern.pattern())
                  .orElse(Scopes.isReview(scope) ? "a merge or an upload" : "one request"));
    }
    if (Scopes.isReview(scope)) {
      return row.getScope().isEmpty()
          ? "no such scope; a review with a source branch follows that branch's lease"
          : "the review has its own lease";
    }
    if (!Scopes.isTreeScope(scope)) {
      return "refs other than branches and tags always belong to the primary";
    }
    if (view.isProtected(scope)) {
      return "protected branches and tags always belong to the primary";
    }
    if (row.getScope().isEmpty()) {
      return "no lease covers the name, so it belongs to the primary";
    }
    if (!Scopes.isBranchScope(scope)) {
      return "the lease of %s covers all %s in it"
          .formatted(row.getScope(), Scopes.isTagScope(scope) ? "tags" : "locks");
    }
    if (ScopeQueries.isSiteScope(view, row.getScope())) {
      return "new names under %s/ are reserved for that site"
          .formatted(RefNames.shortenBranch(row.getScope()));
    }
    if (view.leases()
        .findPin(scope)
        .filter(pin -> pin.getAutomatic() && pin.getSite().equals(row.getSite()))
        .isPresent()) {
      return "personal names belong to the site where their user works";
    }
    if (!row.getScope().equals(scope)) {
      return "the lease of %s confers the right to create it".formatted(row.getScope());
    }
    RefState ref = view.refs().getState(scope);
    if (ref.getVersion() == 0) {
      return "the lease confers the right to create branches in the scope";
    }
    return ref.getObjectId().isEmpty()
        ? "the lease outlives the deleted branch"
        : "the branch has its own lease";
  }
}

package dev.legate.core.alias;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.LeaseView;
import dev.legate.core.proto.Lease;
import dev.legate.core.ref.Protection;
import java.util.List;
import java.util.stream.Stream;

/** What a site needs to create a branch, by the local site's records. */
public final class NameAvailability {
  private NameAvailability() {}

  /** Returns whether {@code site} could create {@code name} if it were given the leases. */
  public static boolean isAvailable(ProjectView view, String name, String site) {
    return view.refs().findOverlappingRef(name).isEmpty()
        && !view.isProtected(name)
        && !Protection.isQueueRef(view, name)
        && (site.equals(view.state().getPrimary())
            || listMissingScopes(view, name, site).stream()
                .allMatch(scope -> Protection.findPatternBlockingGrant(view, scope).isEmpty()));
  }

  /** Returns the scopes of other sites that {@code site} needs to create {@code name}. */
  public static List<String> listMissingScopes(ProjectView view, String name, String site) {
    LeaseView leases = view.leases();
    return Stream.concat(Stream.of(name), leases.listRowsBelow(name).stream().map(Lease::getScope))
        .filter(scope -> !leases.getOwner(scope).equals(site))
        .toList();
  }
}

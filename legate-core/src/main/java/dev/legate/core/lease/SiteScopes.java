package dev.legate.core.lease;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;
import java.util.List;
import java.util.Optional;

/**
 * The prefix under which a site can always create branches: its name, or {@code SITE-provisional}
 * in a project with a branch that had that name before the site joined.
 */
public final class SiteScopes {

  private SiteScopes() {}

  /** Returns this site's prefix, unless an administrator has moved it away. */
  public static Optional<String> findOwnScope(ProjectView view) {
    return listScopes(view.site()).stream()
        .filter(scope -> view.refs().find(scope).isEmpty())
        .filter(scope -> view.leases().getOwner(scope).equals(view.site()))
        .findFirst();
  }

  /** Returns whether {@code name} starts with the name of a site that is not retired. */
  public static boolean isUnderSiteName(ProjectView view, String name) {
    return view.state().getSitesList().stream()
        .anyMatch(
            site -> !site.getRetired() && name.startsWith(Scopes.ofSite(site.getName()) + "/"));
  }

  /** Returns the pins that give a fallback prefix to each site that needs one. */
  public static List<LeasePin> planFallbackPins(ProjectView view) {
    return view.state().getSitesList().stream()
        .filter(site -> !site.getRetired() && view.exists() && !view.isClosed())
        .map(SiteState::getName)
        .filter(site -> view.refs().find(Scopes.ofSite(site)).isPresent())
        .map(site ->
            LeasePin.newBuilder().setScope(listScopes(site).getLast()).setSite(site).build())
        .filter(pin ->
            view.leases().findExactPin(pin.getScope()).isEmpty()
                && view.refs().find(pin.getScope()).isEmpty()
                && Protection.findPatternBlockingGrant(view, pin.getScope()).isEmpty())
        .toList();
  }

  private static List<String> listScopes(String site) {
    return List.of(Scopes.ofSite(site), Scopes.ofSiteFallback(site));
  }
}

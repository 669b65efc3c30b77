package dev.legate.federation;

import dev.legate.federation.proto.SiteReport;
import java.util.Locale;
import java.util.Optional;

/**
 * One site of the installation, as this site sees it.
 *
 * @param role "primary", "replica", "rejoining" or "retired"
 * @param report from the site's last heartbeat; absent while it is unreachable
 */
public record SiteSummary(String name, String role, int incarnation, Optional<SiteReport> report) {
  public static String formatState(SiteReport.State state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}

package dev.legate.federation;

import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.SubscriptionRule;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.proto.SubscriptionProgress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * One site of the installation, as this site sees it.
 *
 * @param role "primary", "replica", "rejoining" or "retired"
 * @param report from the site's last heartbeat; absent while it is unreachable
 */
public record SiteSummary(
    String name,
    String role,
    int incarnation,
    Optional<SiteReport> report,
    List<SubscriptionRule> rules) {
  /** Returns whether the site's rules exclude any project from its writes. */
  public boolean hasPartialSubscription() {
    return !role.equals("primary")
        && rules.stream().anyMatch(rule -> rule.getMode() != SubscriptionMode.READ_WRITE);
  }

  /**
   * Returns how many projects the site has yet to join or leave, or empty until it reports that for
   * its current rules.
   */
  public Optional<Long> countPendingProjects() {
    long version = rules.getFirst().getVersion();
    return version == 0 || role.equals("primary")
        ? Optional.of(0L)
        : report
            .filter(current -> current.getState() == SiteReport.State.SERVING)
            .map(SiteReport::getSubscriptionProgress)
            .filter(progress -> progress.getRulesVersion() >= version)
            .map(SubscriptionProgress::getPendingProjects);
  }

  public static String formatState(SiteReport.State state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}

package dev.legate.federation;

import dev.legate.federation.proto.SiteReport;
import java.util.List;

/**
 * A site's part in the installation.
 *
 * @param reason why the site is detached, or what its rejoin or promotion waits for, or empty
 * @param conflictingSites sites that this site has sealed, and that have sealed it in turn
 */
public record SiteRole(
    SiteReport.State state,
    String primary,
    int incarnation,
    String reason,
    long completedProjects,
    long totalProjects,
    List<String> conflictingSites) {}

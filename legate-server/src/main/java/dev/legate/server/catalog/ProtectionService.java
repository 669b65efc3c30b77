package dev.legate.server.catalog;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import java.util.List;

/** Branch protection rules, which live in each project's own state. */
public final class ProtectionService {
  private static final int MAX_REQUIRED_APPROVALS = 10;
  private static final int MAX_RULE_BYTES = 8 << 10;

  private final SiteCluster cluster;
  private final Federation federation;

  ProtectionService(SiteCluster cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
  }

  /** Must run on a node that holds the project. */
  public List<ProtectionRule> listRules(ProjectAccess access) {
    try (ProjectHandle handle = cluster.read(access.projectId())) {
      return handle.view().state().getProtectionRulesList();
    }
  }

  /** Adds {@code rule}, or replaces the rule with the same pattern. */
  public void putRule(ProjectAccess access, ProtectionRule rule, String requestId) {
    access.require(Permission.ADMIN);
    if (rule.getRequiredApprovals() < 0 || rule.getRequiredApprovals() > MAX_REQUIRED_APPROVALS) {
      throw new RefusedException(
          Code.INVALID,
          "the count of required approvals must be 0 to %d: %d"
              .formatted(MAX_REQUIRED_APPROVALS, rule.getRequiredApprovals()));
    }
    if (rule.getSerializedSize() > MAX_RULE_BYTES) {
      throw new RefusedException(
          Code.INVALID,
          "a rule with its required statuses is limited to %d bytes".formatted(MAX_RULE_BYTES));
    }
    // A pattern that starts with refs/heads/ would otherwise protect nothing, without notice.
    ProtectionRule.Builder normalized =
        rule.toBuilder().setPattern(RefNames.shortenBranch(rule.getPattern().strip()));
    requireAccepted(
        federation.execute(access.newCommand(requestId).setProtect(normalized).build()));
  }

  public void deleteRule(ProjectAccess access, String pattern, String requestId) {
    access.require(Permission.ADMIN);
    requireAccepted(
        federation.execute(access.newCommand(requestId).setUnprotectPattern(pattern).build()));
  }
}

package dev.legate.server.catalog;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StatusReporter;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.git.RefFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The protection rules of branches and tags, which live in each project's own state. */
public final class ProtectionService {
  private static final int MAX_REQUIRED_APPROVALS = 10;
  private static final int MAX_RULE_BYTES = 8 << 10;
  private static final int MAX_LISTED_MATCH_COUNT = 20;
  private static final Pattern WILDCARD = Pattern.compile("[*?]|\\[[!^]?+[^]/\\[\\\\]+]");

  /** Git allows these in a name, but in a pattern they mean a list or a regular expression. */
  private static final Pattern OTHER_SYNTAX = Pattern.compile("^!|[,|(){}$]|(?<=\\?)\\+");

  /**
   * The existing refs that a pattern matches.
   *
   * @param names the first names, without {@code refs/heads/}
   */
  public record Matches(List<String> names, boolean truncated) {}

  private final Catalog catalog;
  private final SiteLog cluster;
  private final Federation federation;

  ProtectionService(Catalog catalog, SiteLog cluster, Federation federation) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.federation = federation;
  }

  /** Must run on a node that holds the project. */
  public List<ProtectionRule> listRules(ProjectAccess access) {
    try (ProjectHandle handle = cluster.read(access.projectId())) {
      return Protection.listOwnRules(handle.view());
    }
  }

  /** Must run on a node that holds the project. */
  public Matches listMatches(ProjectAccess access, ProtectionRule rule) {
    BranchPattern pattern = new BranchPattern(rule.getPattern());
    try (ProjectHandle handle = cluster.read(access.projectId())) {
      List<String> names =
          handle
              .view()
              .refs()
              .listNames(pattern.getLiteralPrefix(), pattern::matches, MAX_LISTED_MATCH_COUNT + 1);
      return new Matches(
          names.stream().limit(MAX_LISTED_MATCH_COUNT).map(RefNames::shortenBranch).toList(),
          names.size() > MAX_LISTED_MATCH_COUNT);
    }
  }

  /** Must run on a node that holds the project. */
  public Optional<ProtectionRule> findRule(ProjectAccess access, String pattern) {
    return listRules(access).stream()
        .filter(rule -> rule.getPattern().equals(normalizePattern(pattern)))
        .findFirst();
  }

  /**
   * Adds {@code rule}, or replaces the rule with the same pattern.
   *
   * @param expectedRule the only rule that may be replaced, or the default instance for none. If it
   *     is empty, a replica expects the rule that it has.
   */
  public void putRule(
      ProjectAccess access,
      ProtectionRule rule,
      Optional<ProtectionRule> expectedRule,
      String requestId) {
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
    ProtectionRule.Builder normalized =
        rule.toBuilder().setPattern(normalizePattern(rule.getPattern()));
    checkSyntax(normalized.getPattern());
    for (StatusReporter.Builder reporter : normalized.getStatusReportersBuilderList()) {
      if (rule.getRequiredStatusesList().stream()
          .noneMatch(reporter.getContext()::equalsIgnoreCase)) {
        throw new RefusedException(
            Code.INVALID,
            "the status \"%s\" has a reporter but is not required"
                .formatted(reporter.getContext()));
      }
      reporter.setLogin(
          catalog
              .findInSite(view -> view.findUser(reporter.getLogin()))
              .orElseThrow(() ->
                  new RefusedException(
                      Code.INVALID, "the reporter %s is not a user".formatted(reporter.getLogin())))
              .getLogin());
    }
    Command.Builder command = access.newCommand(requestId).setProtect(normalized);
    expectedRule
        .or(() -> findReplicaRule(access, rule.getPattern()))
        .ifPresent(command::setExpectedRule);
    requireAccepted(federation.execute(command.build()));
  }

  public void deleteRule(ProjectAccess access, String pattern, String requestId) {
    access.require(Permission.ADMIN);
    Command.Builder command =
        access.newCommand(requestId).setUnprotectPattern(normalizePattern(pattern));
    // A caller who deletes a rule that this site lacks has seen it at another site.
    findReplicaRule(access, pattern)
        .filter(rule -> !rule.getPattern().isEmpty())
        .ifPresent(command::setExpectedRule);
    requireAccepted(federation.execute(command.build()));
  }

  /** Returns the rule that a user of this site can have seen, if the site lags the primary. */
  private Optional<ProtectionRule> findReplicaRule(ProjectAccess access, String pattern) {
    return cluster.read(access.projectId(), view -> view.exists() && !view.isPrimary())
        ? Optional.of(findRule(access, pattern).orElse(ProtectionRule.getDefaultInstance()))
        : Optional.empty();
  }

  private static String normalizePattern(String pattern) {
    return RefNames.shortenBranch(pattern.strip());
  }

  /** Refuses a pattern that would not protect what its author means. */
  public static void checkSyntax(String text) {
    BranchPattern pattern = new BranchPattern(text);
    String masked = WILDCARD.matcher(text).replaceAll("?");
    if (text.startsWith("refs/") && !pattern.isForTags()) {
      throw new RefusedException(
          Code.INVALID,
          "the pattern \"%s\" is outside refs/heads/ and refs/tags/, which are all that a rule can protect"
              .formatted(text));
    }
    if (OTHER_SYNTAX.matcher(masked).find()
        || !RefFormat.isValidName(RefNames.BRANCH_PREFIX + masked.replace('?', 'x'))) {
      throw new RefusedException(
          Code.INVALID,
          "the pattern \"%s\" is not one valid name with the wildcards *, **, ? and [SET]; add a rule for each name, and write a literal , | ( ) { } $ or ! in brackets"
              .formatted(text));
    }
  }
}

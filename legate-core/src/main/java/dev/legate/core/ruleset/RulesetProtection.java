package dev.legate.core.ruleset;

import com.google.common.base.Ascii;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.OrganizationRulesets;
import dev.legate.core.proto.ProjectOrBuilder;
import dev.legate.core.proto.ProtectionChange;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.RulesetConditions;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.proto.RulesetRules;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.Protection;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Turns the merge conditions of rulesets into protection rules of a project. The rules are stored
 * whoever owns their names, and {@link dev.legate.core.lease.Placement} then recalls those names.
 */
public final class RulesetProtection {
  public static final List<String> MERGE_METHODS = List.of("merge", "squash", "rebase");

  private RulesetProtection() {}

  public static RulesetRules deriveRules(CatalogView catalog, ProjectOrBuilder project) {
    OrganizationRulesets rulesets = catalog.getRulesets(project.getOwnerId());
    RulesetRules.Builder rules =
        RulesetRules.newBuilder().setVersion(rulesets.getProtectionVersion());
    Rulesets.selectActive(rulesets, project)
        .forEach(ruleset -> rules.addAllRules(deriveRules(ruleset, project.getDefaultBranch())));
    return rules.build();
  }

  /** Returns one rule for each included pattern, or none without a merge condition. */
  public static List<ProtectionRule> deriveRules(Ruleset ruleset, String defaultBranch) {
    RulesetDefinition definition = ruleset.getDefinition();
    if (!Rulesets.hasMergeConditions(definition)) {
      return List.of();
    }
    ProtectionRule.Builder shared =
        ProtectionRule.newBuilder()
            .setRulesetId(ruleset.getId())
            .setEnforceAdmins(true)
            // Only the rule `pull_request` has an opinion on approvals.
            .setAllowContributorApprovals(true);
    definition.getRulesList().forEach(rule -> addCondition(shared, rule));
    UnaryOperator<String> toPattern =
        text -> Rulesets.toPattern(definition.getTarget(), defaultBranch, text).pattern();
    RulesetConditions.RefName names = definition.getConditions().getRefName();
    names.getExcludeList().stream().map(toPattern).forEach(shared::addExcludedPatterns);
    return names.getIncludeList().stream()
        .map(toPattern)
        .distinct()
        .map(pattern -> shared.setPattern(pattern).build())
        .toList();
  }

  /** Replaces the rules that rulesets have given the project. A repeat writes no record. */
  public static void replaceRules(CommandContext context, List<ProtectionRule> rules) {
    ProjectView view = context.view();
    if (!listStoredRules(view).equals(rules)) {
      context.requirePrimary("the protection by rulesets");
      context.emit(
          Change.newBuilder()
              .setProtection(
                  ProtectionChange.newBuilder()
                      .addAllRules(rules)
                      .addAllRules(Protection.listOwnRules(view))));
    }
  }

  /** Returns whether the project has the merge conditions of {@code ruleset}'s current version. */
  public static boolean isApplied(ProjectView view, Ruleset ruleset, String defaultBranch) {
    return listStoredRules(view).containsAll(deriveRules(ruleset, defaultBranch));
  }

  /** Returns the scopes of replicas in which {@code ruleset}'s merge conditions can match. */
  public static List<String> listAwaitedScopes(
      ProjectView view, Ruleset ruleset, String defaultBranch) {
    return deriveRules(ruleset, defaultBranch).stream()
        .flatMap(rule -> Protection.listReservedPatterns(rule).stream())
        .flatMap(pattern -> Protection.listForeignScopes(view, pattern).stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the scopes that lack the row which keeps a rule's names at the primary when a wider
   * scope is granted. Only a lease step may set it, because the scope can be delegated.
   */
  public static List<String> listScopesWithoutRow(ProjectView view) {
    return listStoredRules(view).stream()
        .flatMap(rule -> Protection.listReservedPatterns(rule).stream())
        .map(BranchPattern::getEnclosingScope)
        .filter(scope -> view.leases().findRow(scope).isEmpty())
        .distinct()
        .toList();
  }

  private static List<ProtectionRule> listStoredRules(ProjectView view) {
    return view.state().getProtectionRulesList().stream()
        .filter(rule -> rule.getRulesetId() != 0)
        .toList();
  }

  private static void addCondition(ProtectionRule.Builder protection, Rule rule) {
    switch (rule.getTypeCase()) {
      case PULL_REQUEST -> {
        Rule.PullRequest review = rule.getPullRequest();
        protection
            .setRequiredApprovals(review.getRequiredApprovingReviewCount())
            .setRequireCodeOwners(review.getRequireCodeOwnerReview())
            .setRequireResolvedThreads(review.getRequiredReviewThreadResolution())
            .setAllowContributorApprovals(review.getAllowContributorApprovals());
        restrictMethods(protection, review.getAllowedMergeMethodsList());
      }
      case REQUIRED_STATUS_CHECKS -> {
        Rule.StatusChecks checks = rule.getRequiredStatusChecks();
        protection.setRequireUpToDate(checks.getStrictRequiredStatusChecksPolicy());
        for (Rule.StatusCheck check : checks.getRequiredStatusChecksList()) {
          protection.addRequiredStatuses(check.getContext());
          for (String login : check.getReportersList()) {
            protection.addStatusReportersBuilder().setContext(check.getContext()).setLogin(login);
          }
        }
      }
      case MERGE_QUEUE -> {
        protection.setMergeQueue(true);
        if (rule.getMergeQueue().hasMergeMethod()) {
          restrictMethods(
              protection, List.of(Ascii.toLowerCase(rule.getMergeQueue().getMergeMethod())));
        }
      }
      case REQUIRED_LINEAR_HISTORY -> protection.setRequireLinearHistory(true);
      default -> {}
    }
  }

  private static void restrictMethods(ProtectionRule.Builder protection, List<String> allowed) {
    MERGE_METHODS.stream()
        .filter(method -> !allowed.isEmpty() && !allowed.contains(method))
        .forEach(protection::addRefusedMergeMethods);
  }
}

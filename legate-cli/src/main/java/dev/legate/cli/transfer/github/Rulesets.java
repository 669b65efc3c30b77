package dev.legate.cli.transfer.github;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.cli.transfer.host.AccessPlan.Principals;
import dev.legate.cli.transfer.host.AccessPlan.Rule;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefNames;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Translates the active rulesets of one GitHub repository.
 *
 * @param protectedBranches the existing branches that GitHub says are protected
 */
record Rulesets(AccessPlan plan, String defaultBranch, List<String> protectedBranches) {
  void addRuleset(JsonNode ruleset) {
    String name = "ruleset " + ruleset.path("name").asText();
    JsonNode condition = ruleset.at("/conditions/ref_name");
    String target = ruleset.path("target").asText("branch");
    if (!Set.of("branch", "tag").contains(target)) {
      plan.addGap("%s: no equivalent of a ruleset for the target %s".formatted(name, target));
      return;
    }
    if (!condition.path("exclude").isEmpty()) {
      plan.addGap(name + ": no equivalent of exclusions; those refs are protected too");
    }
    if (!ruleset.path("bypass_actors").isEmpty()) {
      plan.addGap(name + ": no equivalent of bypass actors; only administrators push directly");
    }
    List<String> types = ruleset.path("rules").findValuesAsText("type");
    if (target.equals("branch") && !types.contains("pull_request") && !types.contains("update")) {
      plan.addGap(name + ": no equivalent of direct pushes by writers; its refs are protected");
    } else if (target.equals("tag") && !types.contains("creation")) {
      plan.addGap(name + ": no equivalent of new tags by writers; its refs are protected");
    }
    for (JsonNode include : condition.path("include")) {
      for (String pattern : listPatterns(name, target.equals("tag"), include.asText())) {
        Rule rule = plan.protectPattern(pattern);
        if (target.equals("branch")) {
          rule.enableIf(
              ruleset.path("bypass_actors").isEmpty() && types.contains("pull_request"),
              "enforce_admins");
        }
        ruleset.path("rules").forEach(part -> addRule(name, rule, part));
      }
    }
  }

  boolean protectsBranch(String branch) {
    return plan.getRulesByPattern().keySet().stream()
        .anyMatch(pattern -> new BranchPattern(pattern).matches(RefNames.BRANCH_PREFIX + branch));
  }

  /** A pattern that starts with a wildcard would cover the sites' own prefixes. */
  private List<String> listPatterns(String name, boolean forTags, String include) {
    String pattern =
        switch (include) {
          case "~DEFAULT_BRANCH" -> defaultBranch;
          case "~ALL" -> forTags ? RefNames.TAG_PREFIX + "**" : "**";
          default -> RefNames.shortenBranch(include);
        };
    if (!pattern.matches("[*?\\[].*")) {
      return List.of(pattern);
    }
    plan.addGap(
        "%s: no equivalent of %s; only its existing branches are protected"
            .formatted(name, include));
    return protectedBranches.stream()
        .filter(branch -> new BranchPattern(pattern).matches(RefNames.BRANCH_PREFIX + branch))
        .toList();
  }

  private void addRule(String name, Rule rule, JsonNode part) {
    JsonNode parameters = part.path("parameters");
    String type = part.path("type").asText();
    switch (type) {
      case "creation", "deletion", "non_fast_forward" -> {}
      case "update" -> rule.restrictMergers(Principals.create());
      case "required_linear_history", "merge_queue" -> rule.enableIf(true, type);
      case "pull_request" -> {
        rule.requireApprovals(parameters.path("required_approving_review_count").asInt());
        rule.enableIf(
            parameters.path("require_code_owner_review").asBoolean(), "require_code_owner_reviews");
        rule.enableIf(
            parameters.path("required_review_thread_resolution").asBoolean(),
            "required_conversation_resolution");
        List<String> methods =
            parameters.path("allowed_merge_methods").valueStream().map(JsonNode::asText).toList();
        if (!methods.isEmpty() && !methods.containsAll(List.of("merge", "squash", "rebase"))) {
          rule.enableIf(!methods.contains("merge"), "required_linear_history");
          plan.addGap("%s: no equivalent of allowed_merge_methods %s".formatted(name, methods));
        }
        if (!parameters.path("required_reviewers").isEmpty()) {
          rule.requireApprovals(1);
          plan.addGap(name + ": no equivalent of required_reviewers; use CODEOWNERS");
        }
      }
      case "required_status_checks" -> {
        rule.enableIf(
            parameters.path("strict_required_status_checks_policy").asBoolean(), "strict");
        for (JsonNode check : parameters.path("required_status_checks")) {
          rule.requireStatus(
              check.required("context").asText(),
              Optional.of(Principals.create())
                  .filter(_ -> check.path("integration_id").asLong() > 0));
        }
      }
      default ->
          plan.addGap("%s: no equivalent of %s; its refs are protected".formatted(name, type));
    }
  }
}

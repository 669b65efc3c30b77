package dev.legate.server.ruleset;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.BypassActor;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Rule.TextPattern;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.RulesetConditions;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.proto.RulesetDefinition.Target;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ruleset.RulesetProtection;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.server.catalog.ProtectionService;
import dev.legate.server.merge.MergeMethods;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Refuses a definition that would not enforce what its author means. */
record RulesetValidator(CatalogView catalog, long organizationId, List<String> siteNames) {
  private static final int MAX_DEFINITION_BYTES = 16 << 10;
  private static final int MAX_NAME_LENGTH = 100;
  private static final int MAX_REF_PATTERN_COUNT = 20;
  private static final int MAX_EXPRESSION_LENGTH = 1000;

  /** Every write of a project rewrites the row that has its protection rules. */
  private static final int MAX_PROTECTION_BYTES = 8 << 10;

  private static final int MAX_APPROVAL_COUNT = 10;
  private static final int MAX_FILE_SIZE_MIB = 100;
  private static final int MAX_PATH_LENGTH = 32_767;
  private static final int QUEUE_TIMEOUT_MINUTES = 60;
  private static final int QUEUE_BUILD_COUNT = 8;

  /** Returns {@code definition} with its defaults, and with logins in their stored letter case. */
  RulesetDefinition normalizeDefinition(RulesetDefinition definition) {
    RulesetDefinition.Builder normalized = definition.toBuilder();
    normalized.setName(definition.getName().strip());
    require(
        !normalized.getName().isEmpty() && normalized.getName().length() <= MAX_NAME_LENGTH,
        "name needs 1 to %d characters".formatted(MAX_NAME_LENGTH));
    require(
        definition.getSerializedSize() <= MAX_DEFINITION_BYTES,
        "a ruleset is limited to %d bytes".formatted(MAX_DEFINITION_BYTES));
    for (BypassActor.Builder bypass : normalized.getBypassActorsBuilderList()) {
      if (bypass.getBypassMode().isEmpty()) {
        bypass.setBypassMode("always");
      }
      BypassActors.findProblem(catalog, organizationId, bypass.build())
          .ifPresent(problem -> require(false, problem));
    }
    normalizeProjectCondition(normalized.getConditionsBuilder());
    checkRefCondition(definition);
    Set<Rule.TypeCase> types = EnumSet.noneOf(Rule.TypeCase.class);
    for (Rule.Builder rule : normalized.getRulesBuilderList()) {
      String type = Rulesets.getTypeName(rule.build());
      require(types.add(rule.getTypeCase()), "the rule %s occurs twice".formatted(type));
      require(
          appliesTo(rule.build(), definition.getTarget()),
          "the rule %s does not apply to the target %s"
              .formatted(type, Ascii.toLowerCase(definition.getTarget().name())));
      normalizeRule(rule);
    }
    checkProtection(normalized.build());
    return normalized.build();
  }

  private void normalizeProjectCondition(RulesetConditions.Builder conditions) {
    require(
        !conditions.hasRepositoryId() || !conditions.hasRepositoryName(),
        "conditions can have repository_name or repository_id, but not both");
    if (conditions.hasRepositoryId()) {
      List<Long> ids = conditions.getRepositoryId().getRepositoryIdsList();
      require(!ids.isEmpty(), "repository_ids is empty, so the ruleset would select no project");
      for (long id : ids) {
        require(
            catalog
                .findProject(id)
                .filter(found -> found.getOwnerId() == organizationId)
                .isPresent(),
            "the organization has no project with the ID " + id);
      }
      return;
    }
    if (!conditions.hasRepositoryName()) {
      conditions.getRepositoryNameBuilder().addInclude(Rulesets.ALL).setProtected(true);
    }
    RulesetConditions.RepositoryName names = conditions.getRepositoryName();
    require(
        names.getIncludeCount() > 0,
        "repository_name.include is empty, so the ruleset would select no project");
    for (String pattern : Iterables.concat(names.getIncludeList(), names.getExcludeList())) {
      require(
          pattern.equals(Rulesets.ALL) || pattern.matches("[\\w.*?!^\\[\\]-]{1,100}"),
          "%s is neither ~ALL nor a project's name, without its owner, with the wildcards *, ? and [SET]"
              .formatted(Violation.quote(pattern)));
    }
  }

  private static void checkRefCondition(RulesetDefinition definition) {
    RulesetConditions.RefName names = definition.getConditions().getRefName();
    List<String> patterns =
        Lists.newArrayList(Iterables.concat(names.getIncludeList(), names.getExcludeList()));
    if (definition.getTarget() == Target.PUSH) {
      require(patterns.isEmpty(), "the target push covers every ref, and takes no ref_name");
      return;
    }
    require(
        names.getIncludeCount() > 0,
        "ref_name.include is empty, so the ruleset would select no ref");
    require(
        patterns.size() <= MAX_REF_PATTERN_COUNT,
        "ref_name has at most %d patterns".formatted(MAX_REF_PATTERN_COUNT));
    boolean forTags = definition.getTarget() == Target.TAG;
    for (String text : patterns) {
      BranchPattern pattern = Rulesets.toPattern(definition.getTarget(), "main", text);
      require(
          pattern.isForTags() == forTags && !(forTags && text.equals(Rulesets.DEFAULT_BRANCH)),
          "%s does not name a %s".formatted(Violation.quote(text), forTags ? "tag" : "branch"));
      require(
          text.length() <= Protection.MAX_PATTERN_LENGTH,
          "a pattern has at most %d characters".formatted(Protection.MAX_PATTERN_LENGTH));
      ProtectionService.checkSyntax(pattern.pattern());
    }
  }

  private static boolean appliesTo(Rule rule, Target target) {
    return switch (Rulesets.getSubject(rule)) {
      case REF ->
          target != Target.PUSH
              && !(target == Target.TAG ? rule.hasBranchNamePattern() : rule.hasTagNamePattern());
      case MERGE -> target == Target.BRANCH;
      case COMMIT, FILE -> true;
    };
  }

  private void normalizeRule(Rule.Builder rule) {
    TextPatterns.findPattern(rule.build()).ifPresent(RulesetValidator::checkPattern);
    switch (rule.getTypeCase()) {
      case UPDATE ->
          require(
              !rule.getUpdate().getUpdateAllowsFetchAndMerge(),
              "update_allows_fetch_and_merge is not supported");
      case PULL_REQUEST -> checkPullRequest(rule.getPullRequest());
      case REQUIRED_STATUS_CHECKS -> normalizeStatusChecks(rule.getRequiredStatusChecksBuilder());
      case MERGE_QUEUE -> checkMergeQueue(rule.getMergeQueue());
      case FILE_PATH_RESTRICTION ->
          requireEntries(
              "restricted_file_paths", rule.getFilePathRestriction().getRestrictedFilePathsList());
      case FILE_EXTENSION_RESTRICTION -> {
        List<String> extensions =
            rule.getFileExtensionRestriction().getRestrictedFileExtensionsList();
        requireEntries("restricted_file_extensions", extensions);
        for (String extension : extensions) {
          require(
              extension.matches("(\\*?\\.)?[^*?\\[/,\\s.][^*?\\[/,\\s]*"),
              "%s is not one extension, such as *.exe".formatted(Violation.quote(extension)));
        }
      }
      case MAX_FILE_PATH_LENGTH ->
          requireRange(
              "max_file_path_length",
              rule.getMaxFilePathLength().getMaxFilePathLength(),
              1,
              MAX_PATH_LENGTH);
      case MAX_FILE_SIZE ->
          requireRange(
              "max_file_size, in MiB,",
              rule.getMaxFileSize().getMaxFileSize(),
              1,
              MAX_FILE_SIZE_MIB);
      default -> {}
    }
  }

  private static void checkPattern(TextPattern pattern) {
    require(
        pattern.getOperator() != TextPattern.Operator.UNSPECIFIED,
        "operator must be starts_with, ends_with, contains or regex");
    requireRange(
        "the length of a pattern", pattern.getPattern().length(), 1, MAX_EXPRESSION_LENGTH);
    if (pattern.getOperator() == TextPattern.Operator.REGEX) {
      TextPatterns.checkExpression(pattern.getPattern());
    }
  }

  private static void checkPullRequest(Rule.PullRequest rule) {
    int approvalCount = rule.getRequiredApprovingReviewCount();
    requireRange("required_approving_review_count", approvalCount, 0, MAX_APPROVAL_COUNT);
    // The option is enforced by not counting a contributor's approval.
    require(
        !rule.getRequireLastPushApproval()
            || (approvalCount > 0 && !rule.getAllowContributorApprovals()),
        "require_last_push_approval needs a required approval, and allow_contributor_approvals off");
    require(
        RulesetProtection.MERGE_METHODS.containsAll(rule.getAllowedMergeMethodsList()),
        "allowed_merge_methods can have only " + RulesetProtection.MERGE_METHODS);
  }

  private void normalizeStatusChecks(Rule.StatusChecks.Builder rule) {
    for (Rule.StatusCheck.Builder check : rule.getRequiredStatusChecksBuilderList()) {
      require(!check.getContext().isBlank(), "a required status needs a context");
      for (int index = 0; index < check.getReportersCount(); index++) {
        Optional<Account> user = catalog.findUser(check.getReporters(index));
        require(
            user.isPresent(),
            "the reporter %s is not a user".formatted(Violation.quote(check.getReporters(index))));
        check.setReporters(index, user.orElseThrow().getLogin());
      }
    }
  }

  /** The queue has fixed settings, and merges each review as soon as it has passed. */
  private static void checkMergeQueue(Rule.MergeQueue rule) {
    require(
        (!rule.hasCheckResponseTimeoutMinutes()
                || rule.getCheckResponseTimeoutMinutes() == QUEUE_TIMEOUT_MINUTES)
            && (!rule.hasGroupingStrategy() || rule.getGroupingStrategy().equals("ALLGREEN"))
            && (!rule.hasMaxEntriesToBuild() || rule.getMaxEntriesToBuild() == QUEUE_BUILD_COUNT)
            && rule.getMinEntriesToMerge() <= 1,
        "merge_queue supports only check_response_timeout_minutes=%d, grouping_strategy=ALLGREEN, max_entries_to_build=%d and min_entries_to_merge=1"
            .formatted(QUEUE_TIMEOUT_MINUTES, QUEUE_BUILD_COUNT));
    require(
        !rule.hasMergeMethod()
            || RulesetProtection.MERGE_METHODS.contains(Ascii.toLowerCase(rule.getMergeMethod())),
        "merge_method must be MERGE, SQUASH or REBASE");
  }

  private void checkProtection(RulesetDefinition definition) {
    List<ProtectionRule> rules =
        RulesetProtection.deriveRules(
            Ruleset.newBuilder().setDefinition(definition).build(), "main");
    require(
        rules.stream().mapToInt(ProtectionRule::getSerializedSize).sum() <= MAX_PROTECTION_BYTES,
        "the merge conditions, repeated for each pattern, are limited to %d bytes"
            .formatted(MAX_PROTECTION_BYTES));
    for (ProtectionRule rule : rules) {
      require(
          !MergeMethods.listAllowed(Project.getDefaultInstance(), rule).isEmpty(),
          "the rules leave no merge method");
      for (String site : siteNames) {
        require(
            !new BranchPattern(rule.getPattern()).matchesBelow(RefNames.BRANCH_PREFIX + site),
            "the pattern %s covers the branches under %s/, which must stay with that site and so cannot require reviews; narrow it"
                .formatted(Violation.quote(rule.getPattern()), site));
      }
    }
  }

  private static void requireEntries(String field, List<String> entries) {
    require(
        !entries.isEmpty() && entries.stream().noneMatch(String::isBlank),
        field + " needs at least one entry, and no blank one");
  }

  private static void requireRange(String field, int value, int minimum, int maximum) {
    require(
        minimum <= value && value <= maximum,
        "%s must be %d to %d: %d".formatted(field, minimum, maximum, value));
  }

  private static void require(boolean valid, String message) {
    if (!valid) {
      throw new RefusedException(Code.INVALID, message);
    }
  }
}

package dev.legate.core.ruleset;

import com.google.common.base.Ascii;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.OrganizationRulesets;
import dev.legate.core.proto.ProjectOrBuilder;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.RulesetConditions;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.proto.RulesetDefinition.Target;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefNames;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Evaluates the conditions of rulesets, and classifies their rules. */
public final class Rulesets {
  public static final String ALL = "~ALL";
  public static final String DEFAULT_BRANCH = "~DEFAULT_BRANCH";

  /** What a rule needs for its decision. */
  public enum Subject {
    /** The name of the ref and the kind of its update. */
    REF,
    /** A review. Such a rule also reserves its branches for the primary. */
    MERGE,
    /** Each new commit. */
    COMMIT,
    /** Each file that a new commit changes. */
    FILE
  }

  private Rulesets() {}

  public static Subject getSubject(Rule rule) {
    return switch (rule.getTypeCase()) {
      case CREATION, UPDATE, DELETION, NON_FAST_FORWARD, BRANCH_NAME_PATTERN, TAG_NAME_PATTERN ->
          Subject.REF;
      case PULL_REQUEST, REQUIRED_STATUS_CHECKS, MERGE_QUEUE -> Subject.MERGE;
      case REQUIRED_LINEAR_HISTORY,
          REQUIRED_SIGNATURES,
          COMMIT_MESSAGE_PATTERN,
          COMMIT_AUTHOR_EMAIL_PATTERN,
          COMMITTER_EMAIL_PATTERN ->
          Subject.COMMIT;
      case FILE_PATH_RESTRICTION,
          FILE_EXTENSION_RESTRICTION,
          MAX_FILE_PATH_LENGTH,
          MAX_FILE_SIZE,
          PRIVATE_KEY_RESTRICTION ->
          Subject.FILE;
      case TYPE_NOT_SET ->
          throw new RefusedException(
              Code.INVALID, "a ruleset has a rule of an unknown type; upgrade this site");
    };
  }

  /** Returns the rule's {@code type} in the REST API. */
  public static String getTypeName(Rule rule) {
    return Ascii.toLowerCase(rule.getTypeCase().name());
  }

  public static List<Rule> listRules(RulesetDefinition definition, Subject subject) {
    return definition.getRulesList().stream().filter(rule -> getSubject(rule) == subject).toList();
  }

  public static boolean hasMergeConditions(RulesetDefinition definition) {
    return !listRules(definition, Subject.MERGE).isEmpty();
  }

  /** Returns the active rulesets that select {@code project}. */
  public static List<Ruleset> listActive(CatalogView catalog, ProjectOrBuilder project) {
    return selectActive(catalog.getRulesets(project.getOwnerId()), project);
  }

  static List<Ruleset> selectActive(OrganizationRulesets rulesets, ProjectOrBuilder project) {
    return rulesets.getRulesetsList().stream()
        .filter(ruleset -> isActive(ruleset) && selectsProject(ruleset, project))
        .toList();
  }

  public static boolean isActive(Ruleset ruleset) {
    return ruleset.getDefinition().getEnforcement() == RulesetDefinition.Enforcement.ACTIVE;
  }

  public static boolean selectsProject(Ruleset ruleset, ProjectOrBuilder project) {
    RulesetConditions conditions = ruleset.getDefinition().getConditions();
    if (conditions.hasRepositoryId()) {
      return conditions.getRepositoryId().getRepositoryIdsList().contains(project.getId());
    }
    String name = CatalogNames.normalize(project.getName());
    Predicate<String> matcher =
        pattern ->
            pattern.equals(ALL) || BranchPattern.matchesPath(CatalogNames.normalize(pattern), name);
    return conditions.getRepositoryName().getIncludeList().stream().anyMatch(matcher)
        && conditions.getRepositoryName().getExcludeList().stream().noneMatch(matcher);
  }

  public static boolean selectsRef(
      RulesetDefinition definition, String defaultBranch, String refName) {
    RulesetConditions.RefName names = definition.getConditions().getRefName();
    Predicate<String> matcher =
        text -> toPattern(definition.getTarget(), defaultBranch, text).matches(refName);
    return definition.getTarget() == Target.PUSH
        || (names.getIncludeList().stream().anyMatch(matcher)
            && names.getExcludeList().stream().noneMatch(matcher));
  }

  /** Converts one entry of the condition {@code ref_name}, with or without its {@code refs/…/}. */
  public static BranchPattern toPattern(Target target, String defaultBranch, String text) {
    String name =
        switch (text) {
          case ALL -> "**";
          case DEFAULT_BRANCH -> defaultBranch;
          default -> RefNames.shortenBranch(text);
        };
    return new BranchPattern(
        target == Target.TAG && !text.startsWith("refs/") ? RefNames.TAG_PREFIX + name : name);
  }

  /** Returns a ruleset that the node which authorized {@code actor} may not have had. */
  public static Optional<Ruleset> findUnchecked(CatalogView catalog, Actor actor) {
    Authorization used = actor.getAuthorization();
    return catalog.findProject(used.getProjectId()).stream()
        .flatMap(project ->
            listActive(catalog, project).stream()
                .filter(ruleset ->
                    Math.max(ruleset.getCatalogVersion(), project.getTransferVersion())
                        > used.getCatalogVersion()))
        .findFirst();
  }
}

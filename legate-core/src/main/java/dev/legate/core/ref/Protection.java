package dev.legate.core.ref;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasResolver;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.lease.LeaseView;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.CommandOrBuilder;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ProtectionChange;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Protected branches and tags. The primary owns every name that a protection pattern can match. */
public final class Protection {
  /** Protects the default branch of a new project. */
  public static final ProtectionRule DEFAULT_RULE =
      ProtectionRule.newBuilder().setPattern("main").setRequiredApprovals(1).build();

  private static final int MAX_RULE_COUNT = 200;
  public static final int MAX_PATTERN_LENGTH = 255;
  private static final BranchPattern QUEUE_PATTERN =
      new BranchPattern(RefNames.shortenBranch(RefNames.QUEUE_PREFIX) + "**");
  private static final String SUBJECT = "branch protection";

  private Protection() {}

  public static void protect(CommandContext context, ProtectionRule rule) {
    context.requirePrimary(SUBJECT);
    String text = rule.getPattern();
    if (text.isBlank() || text.length() > MAX_PATTERN_LENGTH || ("/" + text + "/").contains("//")) {
      throw new RefusedException(
          Code.INVALID,
          "a branch pattern needs 1 to %d characters and no empty segment"
              .formatted(MAX_PATTERN_LENGTH));
    }
    requireExpectedRule(context, text, rule);
    if (context.command().hasProtect()
        && context.view().refs().find(RefNames.BRANCH_PREFIX + text).isPresent()) {
      AliasResolver.requireSharedName(context, text);
    }
    List<ProtectionRule> otherRules = listOtherRules(context.view(), text);
    if (otherRules.stream().filter(Protection::isOwnRule).count() >= MAX_RULE_COUNT) {
      throw new RefusedException(
          Code.INVALID, "a project has at most %d protection rules".formatted(MAX_RULE_COUNT));
    }
    listReservedPatterns(rule).forEach(pattern -> reserveNames(context, pattern));
    context.emit(
        Change.newBuilder()
            .setProtection(ProtectionChange.newBuilder().addAllRules(otherRules).addRules(rule)));
  }

  /** Returns the patterns whose names {@code command} may reserve for the primary. */
  public static List<BranchPattern> listReservedPatterns(CommandOrBuilder command) {
    return switch (command.getKindCase()) {
      case PROTECT -> listReservedPatterns(command.getProtect());
      case PROTECT_DEFAULT_BRANCH ->
          listReservedPatterns(createDefaultRule(command.getProtectDefaultBranch()));
      case RESCUE_ORPHANS ->
          command.getRescueOrphans().getOrphansList().stream()
              .flatMap(orphan -> orphan.getAddedRulesList().stream())
              .flatMap(rule -> listReservedPatterns(rule).stream())
              .toList();
      default -> List.of();
    };
  }

  public static List<BranchPattern> listReservedPatterns(ProtectionRule rule) {
    BranchPattern pattern = new BranchPattern(rule.getPattern());
    return rule.getMergeQueue() ? List.of(pattern, QUEUE_PATTERN) : List.of(pattern);
  }

  /** Returns the rules that the project's administrators manage, as opposed to a ruleset. */
  public static List<ProtectionRule> listOwnRules(ProjectView view) {
    return view.state().getProtectionRulesList().stream().filter(Protection::isOwnRule).toList();
  }

  public static boolean isOwnRule(ProtectionRule rule) {
    return rule.getRulesetId() == 0;
  }

  private static ProtectionRule createDefaultRule(String branch) {
    return DEFAULT_RULE.toBuilder().setPattern(branch).build();
  }

  private static void reserveNames(CommandContext context, BranchPattern pattern) {
    requireAllMatchesOwned(context.view(), pattern);
    // The row keeps the matching names here when a wider scope is granted later.
    if (!pattern.isForTags()
        && context.view().leases().findRow(pattern.getEnclosingScope()).isEmpty()) {
      LeaseRows.setRow(context, pattern.getEnclosingScope(), context.site());
    }
  }

  private static boolean hasMergeQueue(ProjectView view) {
    return view.state().getProtectionRulesList().stream().anyMatch(ProtectionRule::getMergeQueue);
  }

  private static void requireExpectedRule(
      CommandContext context, String pattern, ProtectionRule newRule) {
    ProtectionRule stored =
        listOwnRules(context.view()).stream()
            .filter(candidate -> candidate.getPattern().equals(pattern))
            .findFirst()
            .orElse(ProtectionRule.getDefaultInstance());
    if (context.command().hasExpectedRule()
        && !stored.equals(context.command().getExpectedRule())
        && !stored.equals(newRule)) {
      throw new RefusedException(
          Code.CONFLICT,
          "someone else has just changed the rule for %s; nothing was saved".formatted(pattern));
    }
  }

  public static void protectDefaultBranch(CommandContext context, String branch) {
    String refName = RefNames.BRANCH_PREFIX + branch;
    RefView refs = context.view().refs();
    String missingBranch = context.command().getMissingDefaultBranch();
    if (!missingBranch.isEmpty() && refs.find(RefNames.BRANCH_PREFIX + missingBranch).isPresent()) {
      throw new RefusedException(
          Code.ALREADY_EXISTS, "the default branch exists: " + missingBranch);
    }
    AliasResolver.requireSharedName(context, branch);
    if (refs.find(refName).isEmpty()
        && !refs.listNames(RefNames.BRANCH_PREFIX, _ -> true, 1).isEmpty()) {
      throw new RefusedException(Code.INVALID, "default_branch does not exist: " + branch);
    }
    if (context.view().listProtectionRules(refName).stream().noneMatch(Protection::isOwnRule)) {
      protect(context, createDefaultRule(branch));
    }
  }

  public static void unprotect(CommandContext context, String pattern) {
    context.requirePrimary(SUBJECT);
    requireExpectedRule(context, pattern, ProtectionRule.getDefaultInstance());
    List<ProtectionRule> otherRules = listOtherRules(context.view(), pattern);
    if (otherRules.size() == context.view().state().getProtectionRulesCount()) {
      throw new RefusedException(Code.NOT_FOUND, "no protection rule has the pattern " + pattern);
    }
    context.emit(
        Change.newBuilder().setProtection(ProtectionChange.newBuilder().addAllRules(otherRules)));
  }

  public static void apply(ChangeContext context, ProtectionChange change) {
    context.checkFromPrimary(SUBJECT);
    context.updateState(
        state -> state.clearProtectionRules().addAllProtectionRules(change.getRulesList()));
  }

  /** Returns a pattern whose names would leave the primary if {@code scope} were granted. */
  public static Optional<BranchPattern> findPatternBlockingGrant(ProjectView view, String scope) {
    return Stream.concat(
            view.state().getProtectionRulesList().stream()
                .map(rule -> new BranchPattern(rule.getPattern())),
            Stream.of(QUEUE_PATTERN).filter(_ -> hasMergeQueue(view)))
        .filter(
            pattern -> matchesWithin(view, pattern, scope) && !hasRowBelow(view, pattern, scope))
        .findFirst();
  }

  /**
   * Returns the site to which the names in {@code lease} are due, or the empty string. A scope that
   * a protection rule keeps at the primary counts as the primary's own.
   */
  public static String findLender(ProjectView view, Lease lease) {
    return lease.getHomeSite().isEmpty()
            || findPatternBlockingGrant(view, lease.getScope()).isPresent()
        ? ""
        : lease.getHomeSite();
  }

  /** Returns whether only the merge queue may write {@code name}. */
  public static boolean isQueueRef(ProjectView view, String name) {
    return (name + "/").startsWith(RefNames.QUEUE_PREFIX) && hasMergeQueue(view);
  }

  static void requirePushAllowed(CommandContext context, RefUpdate update) {
    if (isQueueRef(context.view(), update.getName())) {
      throw new RefusedException(Code.FORBIDDEN, "only the merge queue writes " + update.getName());
    }
    List<Long> bypassedIds = context.command().getPush().getBypassedRulesetIdsList();
    List<ProtectionRule> rules =
        context.view().listProtectionRules(update.getName()).stream()
            .filter(rule -> !bypassedIds.contains(rule.getRulesetId()))
            .toList();
    if (rules.isEmpty()) {
      return;
    }
    String branch = RefNames.shortenBranch(update.getName());
    if (update.getNewId().isEmpty()) {
      throw new RefusedException(
          Code.FORBIDDEN, "%s is protected and cannot be deleted".formatted(branch));
    }
    // Git takes any move of a tag for a forced one.
    boolean fastForward = update.getFastForward() && RefNames.isBranch(update.getName());
    if (!update.getOldId().isEmpty() && !fastForward) {
      throw new RefusedException(
          Code.FORBIDDEN, "%s is protected and cannot be force-pushed".formatted(branch));
    }
    if (!update.getOldId().isEmpty() && rules.stream().anyMatch(ProtectionRule::getEnforceAdmins)) {
      throw new RefusedException(
          Code.FORBIDDEN, "%s is protected and changes only by merging a review".formatted(branch));
    }
    if (!context.actor().getAdmin()) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s is protected; only project administrators push to it directly".formatted(branch));
    }
  }

  /** Returns the scopes of replicas in which {@code pattern} can match a name. */
  public static List<String> listForeignScopes(ProjectView view, BranchPattern pattern) {
    String enclosingScope = pattern.getEnclosingScope();
    LeaseView leases = view.leases();
    String primary = view.state().getPrimary();
    return Stream.concat(
            Stream.of(enclosingScope).filter(scope -> !leases.getOwner(scope).equals(primary)),
            leases.listRowsBelow(enclosingScope).stream()
                .filter(row -> !row.getSite().equals(primary))
                .map(Lease::getScope)
                .filter(scope -> matchesWithin(view, pattern, scope)))
        .toList();
  }

  /**
   * Returns whether a row that is narrower than {@code scope} covers all of the pattern's names.
   */
  private static boolean hasRowBelow(ProjectView view, BranchPattern pattern, String scope) {
    String rowScope = view.leases().findLongestMatch(pattern.getEnclosingScope()).getScope();
    return Scopes.listSelfAndAncestors(rowScope).indexOf(scope) > 0;
  }

  private static void requireAllMatchesOwned(ProjectView view, BranchPattern pattern) {
    List<String> foreignScopes = listForeignScopes(view, pattern);
    for (String scope : foreignScopes) {
      if (ScopeQueries.isSiteScope(view, scope)) {
        throw new RefusedException(
            Code.CONFLICT,
            "the pattern %s covers the site scope %s; narrow it, or recall that scope first"
                .formatted(pattern.pattern(), scope));
      }
    }
    if (!foreignScopes.isEmpty()) {
      throw RefusedException.forRequiredLeases(
          foreignScopes,
          "cannot protect %s while another site owns %s"
              .formatted(pattern.pattern(), foreignScopes.getFirst()));
    }
  }

  public static boolean matchesWithin(ProjectView view, BranchPattern pattern, String scope) {
    // The bare name of a site scope is never a branch.
    return pattern.matchesBelow(scope)
        || (pattern.matches(scope) && !ScopeQueries.isSiteScope(view, scope));
  }

  private static List<ProtectionRule> listOtherRules(ProjectView view, String pattern) {
    return view.state().getProtectionRulesList().stream()
        .filter(rule -> !isOwnRule(rule) || !rule.getPattern().equals(pattern))
        .toList();
  }
}

package dev.legate.server.repository;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.server.http.HttpError;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The body of a request to protect a pattern, with GitHub's field names. */
record ProtectionInput(
    @Nullable RequiredChecks requiredStatusChecks,
    @Nullable RequiredReviews requiredPullRequestReviews,
    @Nullable Restrictions restrictions,
    boolean allowForcePushes,
    boolean allowDeletions,
    boolean lockBranch,
    boolean blockCreations,
    boolean enforceAdmins,
    boolean mergeQueue,
    boolean requiredLinearHistory,
    boolean requiredConversationResolution,
    boolean requiredSignatures) {

  record StatusCheck(String context, @Nullable Long appId, List<String> reporters) {
    StatusCheck {
      requireNonNull(context);
      reporters = List.copyOf(requireNonNullElse(reporters, List.of()));
    }

    /** On GitHub, -1 accepts any app. */
    boolean namesApp() {
      return appId != null && appId != -1;
    }
  }

  record RequiredChecks(List<String> contexts, List<StatusCheck> checks, boolean strict) {
    RequiredChecks {
      contexts = List.copyOf(requireNonNullElse(contexts, List.of()));
      checks = List.copyOf(requireNonNullElse(checks, List.of()));
    }
  }

  record RequiredReviews(
      @Nullable Integer requiredApprovingReviewCount,
      boolean requireCodeOwnerReviews,
      boolean requireLastPushApproval,
      boolean allowContributorApprovals) {}

  record Restrictions(List<String> users, List<String> teams, List<String> apps) {
    Restrictions {
      users = List.copyOf(requireNonNullElse(users, List.of()));
      teams = List.copyOf(requireNonNullElse(teams, List.of()));
      apps = List.copyOf(requireNonNullElse(apps, List.of()));
    }
  }

  ProtectionRule toRule(String pattern, Project project, CatalogView catalog) {
    List<String> unsupportedOptions = listUnsupportedOptions();
    if (!unsupportedOptions.isEmpty()) {
      throw HttpError.invalid(
          "protection options are not supported: " + String.join(", ", unsupportedOptions));
    }
    ProtectionRule.Builder rule = ProtectionRule.newBuilder().setPattern(pattern);
    RequiredChecks statuses = requiredStatusChecks();
    if (statuses != null) {
      Stream.concat(
              statuses.contexts().stream(), statuses.checks().stream().map(StatusCheck::context))
          .distinct()
          .forEach(rule::addRequiredStatuses);
      for (StatusCheck check : statuses.checks()) {
        check
            .reporters()
            .forEach(login ->
                rule.addStatusReportersBuilder().setContext(check.context()).setLogin(login));
      }
    }
    RequiredReviews reviews = requiredPullRequestReviews();
    if (reviews != null) {
      rule.setRequiredApprovals(requireNonNullElse(reviews.requiredApprovingReviewCount(), 1))
          .setRequireCodeOwners(reviews.requireCodeOwnerReviews())
          .setAllowContributorApprovals(reviews.allowContributorApprovals());
    }
    if (restrictions != null) {
      rule.setRestrictMergers(true);
      restrictions.users().forEach(login -> rule.addMergerIds(catalog.requireUser(login).getId()));
      restrictions
          .teams()
          .forEach(
              slug -> rule.addMergerIds(catalog.requireTeam(project.getOwnerId(), slug).getId()));
    }
    return rule.setRequireUpToDate(statuses != null && statuses.strict())
        .setMergeQueue(mergeQueue)
        .setEnforceAdmins(enforceAdmins)
        .setRequireLinearHistory(requiredLinearHistory)
        .setRequireResolvedThreads(requiredConversationResolution)
        .build();
  }

  /** Returns the enabled options that no protection rule can enforce. */
  private List<String> listUnsupportedOptions() {
    return Stream.of(
            Map.entry("apps", restrictions != null && !restrictions.apps().isEmpty()),
            Map.entry("allow_force_pushes", allowForcePushes),
            Map.entry("allow_deletions", allowDeletions),
            Map.entry("lock_branch", lockBranch),
            Map.entry(
                "app_id (use reporters)",
                requiredStatusChecks != null
                    && requiredStatusChecks.checks().stream().anyMatch(StatusCheck::namesApp)),
            Map.entry("block_creations", blockCreations),
            Map.entry("required_signatures", requiredSignatures),
            Map.entry(
                "require_last_push_approval with allow_contributor_approvals",
                requiredPullRequestReviews != null
                    && requiredPullRequestReviews.requireLastPushApproval()
                    && requiredPullRequestReviews.allowContributorApprovals()))
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .toList();
  }
}

package dev.legate.server.repository;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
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
    boolean requiredSignatures,
    @JsonAnySetter Map<String, JsonNode> otherFields) {

  record StatusCheck(
      String context,
      @Nullable Long appId,
      List<String> reporters,
      @JsonAnySetter Map<String, JsonNode> otherFields) {
    StatusCheck {
      requireNonNull(context);
      reporters = List.copyOf(requireNonNullElse(reporters, List.of()));
    }

    /** On GitHub, -1 accepts any app. */
    boolean namesApp() {
      return appId != null && appId != -1;
    }
  }

  record RequiredChecks(
      List<String> contexts,
      List<StatusCheck> checks,
      boolean strict,
      @JsonAnySetter Map<String, JsonNode> otherFields) {
    RequiredChecks {
      contexts = List.copyOf(requireNonNullElse(contexts, List.of()));
      checks = List.copyOf(requireNonNullElse(checks, List.of()));
    }
  }

  record RequiredReviews(
      @Nullable Integer requiredApprovingReviewCount,
      boolean requireCodeOwnerReviews,
      boolean requireLastPushApproval,
      boolean allowContributorApprovals,
      boolean dismissStaleReviews,
      @JsonAnySetter Map<String, JsonNode> otherFields) {
    int getApprovalCount() {
      return requireNonNullElse(requiredApprovingReviewCount, 1);
    }
  }

  record Restrictions(
      List<String> users,
      List<String> teams,
      List<String> apps,
      @JsonAnySetter Map<String, JsonNode> otherFields) {
    Restrictions {
      users = List.copyOf(requireNonNullElse(users, List.of()));
      teams = List.copyOf(requireNonNullElse(teams, List.of()));
      apps = List.copyOf(requireNonNullElse(apps, List.of()));
    }
  }

  ProtectionRule toRule(String pattern, Project project, CatalogView catalog) {
    List<String> unsupportedOptions =
        Stream.concat(listUnsupportedOptions().stream(), streamUnknownOptions()).toList();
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
      rule.setRequiredApprovals(reviews.getApprovalCount())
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

  private Stream<String> streamUnknownOptions() {
    return Streams.concat(
            Stream.of(otherFields),
            Stream.ofNullable(requiredPullRequestReviews).map(RequiredReviews::otherFields),
            Stream.ofNullable(restrictions).map(Restrictions::otherFields),
            Stream.ofNullable(requiredStatusChecks).map(RequiredChecks::otherFields),
            Stream.ofNullable(requiredStatusChecks)
                .flatMap(statuses -> statuses.checks().stream())
                .map(StatusCheck::otherFields))
        .flatMap(fields -> fields.entrySet().stream())
        .filter(ProtectionInput::isEnabled)
        .map(Map.Entry::getKey)
        .distinct();
  }

  /** Clients send every option that they know, and the URLs of a response that they have edited. */
  private static boolean isEnabled(Map.Entry<String, JsonNode> field) {
    JsonNode value = field.getValue();
    if (field.getKey().equals("url") || field.getKey().endsWith("_url")) {
      return false;
    }
    return switch (value.getNodeType()) {
      case NULL -> false;
      case BOOLEAN -> value.booleanValue();
      case ARRAY -> !value.isEmpty();
      case OBJECT -> value.properties().stream().anyMatch(ProtectionInput::isEnabled);
      default -> true;
    };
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
                    && requiredPullRequestReviews.allowContributorApprovals()),
            // The option is enforced by not counting a contributor's approval.
            Map.entry(
                "require_last_push_approval without a required approval",
                requiredPullRequestReviews != null
                    && requiredPullRequestReviews.requireLastPushApproval()
                    && requiredPullRequestReviews.getApprovalCount() < 1))
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .toList();
  }
}

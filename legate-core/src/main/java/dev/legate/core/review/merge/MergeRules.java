package dev.legate.core.review.merge;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.imports.ImportView;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.ReviewTargets;
import dev.legate.core.review.branch.TargetSuccessors;
import dev.legate.core.review.comment.CommentThread;
import dev.legate.core.review.merge.MergeBlocker.Kind;
import dev.legate.core.status.RequiredStatuses;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Decides whether a review may merge. The pages, the merge service and the state machine that
 * commits the merge all evaluate these same rules.
 */
public final class MergeRules {

  private MergeRules() {}

  /** Returns the strictest combination of the protection rules that match the review's target. */
  public static ProtectionRule getEffectiveRule(ProjectView project, Review review) {
    return combineRules(project.listProtectionRules(Reviews.getTargetRef(review)));
  }

  /** Omits the reporters and the mergers, which each rule restricts by itself. */
  public static ProtectionRule combineRules(List<ProtectionRule> rules) {
    return ProtectionRule.newBuilder()
        .setRequiredApprovals(
            rules.stream().mapToInt(ProtectionRule::getRequiredApprovals).max().orElse(0))
        .setRequireCodeOwners(rules.stream().anyMatch(ProtectionRule::getRequireCodeOwners))
        .setRequireUpToDate(rules.stream().anyMatch(ProtectionRule::getRequireUpToDate))
        .setMergeQueue(rules.stream().anyMatch(ProtectionRule::getMergeQueue))
        .setEnforceAdmins(rules.stream().anyMatch(ProtectionRule::getEnforceAdmins))
        .setRequireLinearHistory(rules.stream().anyMatch(ProtectionRule::getRequireLinearHistory))
        .setRequireResolvedThreads(
            rules.stream().anyMatch(ProtectionRule::getRequireResolvedThreads))
        .setAllowContributorApprovals(
            rules.stream().allMatch(ProtectionRule::getAllowContributorApprovals))
        .addAllRequiredStatuses(
            rules.stream()
                .flatMap(rule -> rule.getRequiredStatusesList().stream())
                .distinct()
                .toList())
        .addAllRefusedMergeMethods(
            rules.stream()
                .flatMap(rule -> rule.getRefusedMergeMethodsList().stream())
                .distinct()
                .toList())
        .build();
  }

  /** Returns every rule that {@code review} does not meet. Conflicts are the caller's concern. */
  public static List<MergeBlocker> listBlockers(ReviewView view, Review review, VoteTally tally) {
    if (!Reviews.isOpen(review)) {
      return List.of(
          new MergeBlocker(Kind.NOT_OPEN, "the review is " + Reviews.formatState(review)));
    }
    ProtectionRule rule = getEffectiveRule(view.project(), review);
    List<MergeBlocker> blockers = new ArrayList<>();
    if (review.getDraft()) {
      blockers.add(new MergeBlocker(Kind.DRAFT, "the review is a draft"));
    }
    if (view.project().refs().find(Reviews.getTargetRef(review)).isEmpty()) {
      blockers.add(
          new MergeBlocker(
              Kind.TARGET_MISSING,
              "the target branch %s does not exist; restore it or choose another target"
                  .formatted(review.getTargetBranch())));
    }
    new TargetSuccessors(view).findBlocker(review).ifPresent(blockers::add);
    ReviewTargets.findQueueViolation(view.project(), review)
        .ifPresent(message -> blockers.add(new MergeBlocker(Kind.STALE, message)));
    String sourceTipId = view.project().refs().getObjectId(Reviews.getSourceRef(review));
    if (review.getDetached()
        && !sourceTipId.isEmpty()
        && !sourceTipId.equals(Reviews.getHeadId(review))) {
      blockers.add(
          new MergeBlocker(
              Kind.STALE,
              "the review no longer follows %s, which has other commits; open a new review"
                  .formatted(review.getSourceBranch())));
    }
    blockers.addAll(
        listVoteBlockers(
            rule, tally, new ImportView(view.project()).listUnknownContributors(review)));
    // After a fast-forward, the queue's blocker covers the head, and its build must not remove it.
    if (!(rule.getMergeQueue() && new MergeQueueView(view).isTestingHead(review))) {
      blockers.addAll(
          RequiredStatuses.listBlockers(view, review, Reviews.getHeadId(review), tally));
    }
    if (rule.getRequireResolvedThreads()
        && !view.listThreads(review.getNumber()).stream().allMatch(CommentThread::isResolved)) {
      blockers.add(new MergeBlocker(Kind.THREADS, "all threads must be resolved"));
    }
    if (rule.getMergeQueue()) {
      new MergeQueueView(view).findBlocker(review, tally).ifPresent(blockers::add);
    }
    return blockers;
  }

  /**
   * Returns the commit that the target's merge queue has built for the request of {@code
   * autoMergeSite}, or empty if the target has no queue. Refuses any other merge.
   */
  public static Optional<String> findQueuedCommit(
      ReviewView view, Review review, String autoMergeSite) {
    if (!getEffectiveRule(view.project(), review).getMergeQueue()) {
      return Optional.empty();
    }
    MergeBlocker blocker = new MergeBlocker(Kind.QUEUE, "the merge queue is about to merge it");
    return Optional.of(
        new MergeQueueView(view)
            .findEntry(review)
            .filter(entry -> entry.getRequest().getSite().equals(autoMergeSite))
            .orElseThrow(() -> createRefusal(review, List.of(blocker)))
            .getCommitId());
  }

  /** Returns whether {@code refusal} is due to any {@link MergeBlocker}. */
  public static boolean isBlocked(Refusal refusal) {
    return refusal.getDetail() == Refusal.Detail.MERGE_RULE || isConflict(refusal);
  }

  /** Returns whether {@code refusal} is due to a conflict, which waiting does not resolve. */
  public static boolean isConflict(Refusal refusal) {
    return refusal.getDetail() == Refusal.Detail.MERGE_CONFLICT;
  }

  public static void requireNoBlockers(Review review, List<MergeBlocker> blockers) {
    if (!blockers.isEmpty()) {
      throw createRefusal(review, blockers);
    }
  }

  public static RefusedException createRefusal(Review review, List<MergeBlocker> blockers) {
    String reasons = blockers.stream().map(MergeBlocker::message).collect(Collectors.joining("; "));
    return new RefusedException(
        Refusal.newBuilder()
            .setCode(Code.CONFLICT)
            .setDetail(
                blockers.stream().anyMatch(blocker -> blocker.kind() == Kind.CONFLICT)
                    ? Refusal.Detail.MERGE_CONFLICT
                    : Refusal.Detail.MERGE_RULE)
            .setMessage("review #%d cannot be merged: %s".formatted(review.getNumber(), reasons))
            .build());
  }

  /** Describes why a review needs one more approval for each of {@code unknownNames}. */
  public static String describeExtraApprovals(List<String> unknownNames) {
    return unknownNames.isEmpty()
        ? ""
        : " (%d more than usual, because an approver can be %s of the old host)"
            .formatted(unknownNames.size(), String.join(" or ", unknownNames));
  }

  private static List<MergeBlocker> listVoteBlockers(
      ProtectionRule rule, VoteTally tally, List<String> unknownNames) {
    List<MergeBlocker> blockers = new ArrayList<>();
    for (ReviewUser objector : tally.getObjectorsList()) {
      blockers.add(
          new MergeBlocker(Kind.CHANGES_REQUESTED, objector.getLogin() + " requested changes"));
    }
    int requiredCount =
        rule.getRequiredApprovals() == 0 ? 0 : rule.getRequiredApprovals() + unknownNames.size();
    if (tally.getApproversCount() < requiredCount) {
      blockers.add(
          new MergeBlocker(
              Kind.APPROVALS,
              "the review has %d of %d required approvals%s"
                  .formatted(
                      tally.getApproversCount(),
                      requiredCount,
                      describeExtraApprovals(unknownNames))));
    }
    if (rule.getRequireCodeOwners() && !tally.getCodeOwnersChecked()) {
      blockers.add(
          new MergeBlocker(Kind.CODE_OWNERS, "the target now requires code owners' approval"));
    }
    for (String problem : tally.getCodeOwnerProblemsList()) {
      blockers.add(new MergeBlocker(Kind.CODE_OWNERS, problem));
    }
    return blockers;
  }
}

package dev.legate.server.pulls;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.Reviews;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.http.Json;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import java.util.List;

/** Renders reviews as GitHub's pull requests. */
final class PullJson {
  private final RenderContext context;
  private final ReviewLinks links;

  PullJson(RenderContext context) {
    this.context = context;
    this.links = context.links();
  }

  /** Renders an item of a list, which reads no Git object. */
  ObjectNode renderSummary(Review review) {
    String url = links.getPullUrl(review.getNumber());
    Revision revision = review.getCurrentRevision();
    ObjectNode pull =
        links
            .renderCommonFields(review, context.reviews().getActivity(review.getNumber()))
            .put("issue_url", links.getIssueUrl(review.getNumber()))
            .put("commits_url", url + "/commits")
            .put("review_comments_url", url + "/comments")
            .put("review_comment_url", links.getApiUrl() + "/pulls/comments{/number}")
            .put("statuses_url", links.getApiUrl() + "/statuses/" + revision.getHeadId())
            .put("merge_commit_sha", emptyToNull(review.getMergeCommitId()))
            .put("author_association", context.getAssociation(review.getAuthor()));
    pull.setAll(links.renderPullReference(review));
    // Under a hidden name, the caller would fetch or delete a branch of their own.
    String headRef =
        review.getSourceBranch().isEmpty() || context.isHidden(review.getSourceBranch())
            ? Reviews.formatHeadRef(review.getNumber())
            : context.getVisibleName(review.getSourceBranch());
    pull.set("head", renderBranch(headRef, revision.getHeadId()));
    pull.set(
        "base",
        renderBranch(context.getVisibleName(review.getTargetBranch()), revision.getTargetTipId()));
    pull.set("requested_reviewers", renderRequestedReviewers(review));
    pull.putArray("requested_teams");
    pull.set(
        "auto_merge",
        context.reviews().listAutoMerges(review).stream()
            .findFirst()
            .map(this::renderAutoMerge)
            .orElse(null));
    ObjectNode relations = pull.putObject("_links");
    relations.putObject("self").put("href", url);
    for (String relation :
        List.of(
            "html",
            "issue",
            "comments",
            "review_comments",
            "review_comment",
            "commits",
            "statuses")) {
      relations.putObject(relation).set("href", pull.get(relation + "_url"));
    }
    return pull;
  }

  /** Renders a single pull request. Unlike GitHub's, its {@code mergeable} is never pending. */
  ObjectNode renderDetail(Review review) throws IOException {

    boolean merged = review.getState() == Review.State.MERGED;
    ObjectNode pull =
        renderSummary(review)
            .put("merged", merged)
            .put("maintainer_can_modify", false)
            .put(
                "review_comments",
                context.reviews().getActivity(review.getNumber()).getInlineCommentCount());
    putSize(pull, review);
    pull.set("merged_by", merged ? links.renderUser(review.getClosedBy()) : null);
    if (!Reviews.isOpen(review)) {
      return pull.putNull("mergeable").put("mergeable_state", "unknown");
    }
    MergeCheck check = context.checkMerge(review);
    return pull.put("mergeable", GitHubStates.isMergeable(check))
        .put("mergeable_state", GitHubStates.getMergeState(check));
  }

  /** The counts are null if the change is unavailable. */
  private void putSize(ObjectNode pull, Review review) throws IOException {
    Revision revision = review.getCurrentRevision();
    if (context.services().ranges().findRange(context.snapshot(), review, revision).isEmpty()) {
      List.of("commits", "additions", "deletions", "changed_files").forEach(pull::putNull);
      return;
    }
    TreeDiff diff = context.diffRevision(review, revision);
    pull.put("commits", RevisionRanges.listCommits(context.snapshot(), review).size())
        .put("additions", diff.additions())
        .put("deletions", diff.deletions())
        .put("changed_files", diff.fileCount());
    if (diff.hasUncountedLines()) {
      pull.put("truncated", true);
    }
  }

  ArrayNode renderRequestedReviewers(Review review) {
    return links.renderUsers(Reviews.listRequestedReviewers(review));
  }

  private ObjectNode renderBranch(String ref, String commitId) {
    ObjectNode repository = context.repository().get();
    ObjectNode branch =
        Json.object()
            .put("label", links.project().getOwnerLogin() + ":" + ref)
            .put("ref", ref)
            .put("sha", commitId);
    branch.set("user", repository.get("owner"));
    return branch.set("repo", repository);
  }

  private ObjectNode renderAutoMerge(AutoMerge request) {
    MergeOptions options = request.getOptions();
    return Json.object()
        .put("merge_method", PullRequests.formatEnum(options.getMethod()))
        .put("commit_title", options.getCommitTitle())
        .put("commit_message", options.getCommitMessage())
        .set("enabled_by", links.renderUser(request.getUser()));
  }
}

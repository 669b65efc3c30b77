package dev.legate.server.graphql;

import static com.google.common.base.Strings.emptyToNull;

import com.google.common.base.Ascii;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.pulls.GitHubStates;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.revwalk.RevCommit;
import org.jspecify.annotations.Nullable;

/** A project's reviews, as pull requests. */
record PullRequestNodes(QueryContext context, ProjectAccess access) {
  /** For a review without a branch, returns the name under which gh checks it out. */
  static String getHeadName(Review review) {
    return review.getSourceBranch().isEmpty()
        ? "review/" + review.getNumber()
        : review.getSourceBranch();
  }

  GraphObject loadReview(int number) {
    return context.readProject(
        access,
        snapshot ->
            renderReview(
                snapshot.reviews().getReview(number), snapshot.reviews().getActivity(number)));
  }

  GraphObject renderReview(Review review, ReviewActivity activity) {
    GraphObject node =
        new GraphObject("PullRequest")
            .put("id", GitHubJson.formatReviewNodeId(access.project(), review.getNumber()))
            .put("fullDatabaseId", review.getId())
            .put("number", review.getNumber())
            .put("url", context.urls().getHtmlUrl(access.project()) + "/pull/" + review.getNumber())
            .put("title", review.getTitle())
            .put("body", review.getDescription())
            .put("state", review.getState())
            .put("isDraft", review.getDraft())
            .put("closed", !Reviews.isOpen(review))
            .put("createdAt", formatTime(review.getCreated()))
            .put("updatedAt", GitHubJson.formatTime(activity.getUpdatedAtMillis()))
            .put("closedAt", review.hasClosed() ? formatTime(review.getClosed()) : null)
            .compute(
                "authorAssociation",
                _ ->
                    GitHubStates.getAssociation(
                        context.services().reviews().users(), access.project(), review.getAuthor()))
            .compute("author", _ -> renderUser(review.getAuthor()))
            .compute(
                "labels",
                arguments ->
                    Connections.pageList(
                        arguments,
                        review.getLabelsList(),
                        new RepositoryNodes(context, access)::renderLabel))
            .compute(
                "commits",
                arguments ->
                    context.readProject(
                        access, snapshot -> pageCommits(snapshot, review, arguments)))
            .compute("additions", _ -> readDiff(review).additions())
            .compute("deletions", _ -> readDiff(review).deletions())
            .compute("changedFiles", _ -> readDiff(review).fileCount())
            .compute(
                "files",
                arguments ->
                    Connections.pageList(
                        arguments, readDiff(review).files(), PullRequestNodes::renderFile));
    putBranches(node, review);
    putConversation(node, review);
    putMerge(node, review);
    return node;
  }

  private void putBranches(GraphObject node, Review review) {
    RepositoryNodes repository = new RepositoryNodes(context, access);
    node.compute("baseRefName", _ -> getVisibleName(review.getTargetBranch()))
        .put("baseRefOid", review.getCurrentRevision().getTargetTipId())
        .put("headRefOid", Reviews.getHeadId(review))
        .compute("baseRef", _ -> repository.findBranch(review.getTargetBranch()))
        .compute("repository", _ -> repository.renderRepository())
        // A search renders the reviews of projects that this node cannot read.
        .computeTogether(
            () -> renderSource(review), "headRefName", "headRepository", "headRepositoryOwner");
  }

  private GraphObject renderSource(Review review) {
    // Under a hidden name, gh would check out or delete a branch of the caller.
    boolean hasVisibleSource =
        Reviews.followsBranch(review)
            && !context.readProject(
                access,
                snapshot ->
                    access.getAliases(snapshot.project()).isHidden(review.getSourceBranch()));
    Review shown =
        Reviews.followsBranch(review) && !hasVisibleSource
            ? review.toBuilder().clearSourceBranch().build()
            : review;
    GraphObject node =
        new GraphObject().compute("headRefName", _ -> getVisibleName(getHeadName(shown)));
    // Without these, gh fetches refs/pull/N/head and deletes no branch.
    if (hasVisibleSource) {
      RepositoryNodes repository = new RepositoryNodes(context, access);
      node.compute("headRepository", _ -> repository.renderRepository())
          .compute("headRepositoryOwner", _ -> repository.renderOwner());
    }
    return node;
  }

  /** gh finds the review of the current branch by comparing names. */
  private String getVisibleName(String storedBranch) {
    return context.readProject(
        access, snapshot -> access.getAliases(snapshot.project()).getVisibleName(storedBranch));
  }

  private void putConversation(GraphObject node, Review review) {
    CommentNodes comments = new CommentNodes(context, access, review.getNumber());
    node.compute("comments", arguments -> comments.pageComments(arguments, Comment.Kind.GENERAL))
        .compute("reviews", arguments -> comments.pageComments(arguments, Comment.Kind.SUMMARY))
        .compute("latestReviews", comments::pageLatestSummaries)
        .compute(
            "reviewRequests",
            arguments ->
                Connections.pageList(
                    arguments,
                    Reviews.listRequestedReviewers(review),
                    user -> new GraphObject().put("requestedReviewer", renderUser(user))));
  }

  private void putMerge(GraphObject node, Review review) {
    if (Reviews.isOpen(review)) {
      node.computeTogether(
              () -> context.readProject(access, snapshot -> renderMergeCheck(snapshot, review)),
              "mergeable",
              "mergeStateStatus",
              "reviewDecision")
          .compute(
              "autoMergeRequest",
              _ ->
                  context
                      .readProject(access, snapshot -> snapshot.reviews().listAutoMerges(review))
                      .stream()
                      .findFirst()
                      .map(this::renderAutoMerge));
      return;
    }
    node.put("mergeable", "UNKNOWN").put("mergeStateStatus", "UNKNOWN");
    if (review.getState() == Review.State.MERGED) {
      node.put("mergedAt", formatTime(review.getClosed()))
          .put(
              "mergeCommit",
              new CommitNodes(context, access).renderCommit(review.getMergeCommitId()))
          .compute("mergedBy", _ -> renderUser(review.getClosedBy()));
    }
  }

  private GraphObject renderMergeCheck(ReviewSnapshot snapshot, Review review) throws IOException {
    MergeChecker checker = context.services().mergeChecker();
    MergeCheck check =
        checker.addRulesetRefusals(
            snapshot, access, review, checker.checkMerge(snapshot, access.project(), review));
    return new GraphObject()
        .put("mergeable", GitHubStates.isMergeable(check) ? "MERGEABLE" : "CONFLICTING")
        .put("mergeStateStatus", Ascii.toUpperCase(GitHubStates.getMergeState(check)))
        .put("reviewDecision", findDecision(check));
  }

  private static @Nullable String findDecision(MergeCheck check) {
    if (check.hasBlocker(MergeBlocker.Kind.CHANGES_REQUESTED)) {
      return "CHANGES_REQUESTED";
    }
    if (check.hasBlocker(MergeBlocker.Kind.APPROVALS)
        || check.hasBlocker(MergeBlocker.Kind.CODE_OWNERS)) {
      return "REVIEW_REQUIRED";
    }
    return check.tally().getApproversCount() > 0 ? "APPROVED" : null;
  }

  private GraphObject renderAutoMerge(AutoMerge request) {
    return new GraphObject()
        .put("mergeMethod", request.getOptions().getMethod())
        .put("commitHeadline", emptyToNull(request.getOptions().getCommitTitle()))
        .put("commitBody", emptyToNull(request.getOptions().getCommitMessage()))
        .put("enabledAt", formatTime(request.getStamp()))
        .put("enabledBy", renderUser(request.getUser()));
  }

  private GraphObject pageCommits(ReviewSnapshot snapshot, Review review, Arguments arguments)
      throws IOException {
    CommitNodes commits = new CommitNodes(context, access);
    List<String> ids =
        RevisionRanges.listCommits(snapshot, review).stream().map(RevCommit::name).toList();
    return Connections.pageList(
        arguments,
        ids,
        id -> new GraphObject().compute("commit", _ -> commits.renderReviewCommit(review, id)));
  }

  private TreeDiff readDiff(Review review) {
    ReviewServices services = context.services().reviews();
    return context.readProject(
        access,
        snapshot ->
            services
                .diffs()
                .diffCommits(
                    snapshot.reader(),
                    services.ranges().getRange(snapshot, review, review.getCurrentRevision())));
  }

  private static GraphObject renderFile(FileDiff file) {
    String changeType =
        switch (file.change().type()) {
          case ADD -> "ADDED";
          case MODIFY -> "MODIFIED";
          case DELETE -> "DELETED";
          case RENAME -> "RENAMED";
          case COPY -> "COPIED";
        };
    return new GraphObject()
        .put("path", file.path())
        .put("additions", file.additions())
        .put("deletions", file.deletions())
        .put("changeType", changeType);
  }

  private GraphObject renderUser(ReviewUser user) {
    return new AccountNodes(context).renderUser(user);
  }

  private static String formatTime(WriteStamp stamp) {
    return GitHubJson.formatTime(stamp.getTimeMillis());
  }
}

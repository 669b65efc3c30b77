package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.repository.CommitJson;
import java.io.IOException;
import java.util.Locale;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevWalk;

/** Renders one event about a review or a status into {@code payload}. */
record ReviewPayload(RenderContext context, ObjectNode payload) {
  void putAction(String action, ReviewChange change, ReviewEvent event) throws IOException {
    Review review =
        change.hasUpdate()
            ? change.getUpdate().getReview()
            : context.reviews().getReview(change.getNumber());
    PullJson json = new PullJson(context);
    payload.put("action", action).put("number", review.getNumber());
    // The summary remains if the diff or the merge check fails.
    payload.set("pull_request", json.renderSummary(review));
    putEventDetail(review, event);
    payload.set("pull_request", json.renderDetail(review));
  }

  void putComment(String action, Comment comment) throws IOException {
    Review review = context.reviews().getReview(comment.getReviewNumber());
    payload.put("action", action);
    if (comment.getKind() == Comment.Kind.GENERAL) {
      ReviewActivity activity = context.reviews().getActivity(review.getNumber());
      payload.set("issue", context.links().renderIssue(review, activity));
    } else {
      payload.set("pull_request", new PullJson(context).renderSummary(review));
    }
    ObjectNode rendered = new CommentJson(context).renderComment(comment);
    if (comment.getKind() == Comment.Kind.SUMMARY) {
      // Webhooks spell the state in lowercase, unlike the REST API.
      payload.set(
          "review",
          rendered.put("state", rendered.path("state").asText().toLowerCase(Locale.ROOT)));
    } else {
      payload.set("comment", rendered);
    }
  }

  void putDismissal(ReviewEvent dismissal, int number) throws IOException {
    Comment summary = context.reviews().findDismissedSummary(number, dismissal).orElseThrow();
    putComment("dismissed", context.reviews().loadBody(summary));
    payload.withObjectProperty("review").put("state", "dismissed");
  }

  void putStatus(CommitStatus status) throws IOException {
    ReviewLinks links = context.links();
    payload.setAll(StatusRoutes.renderStatus(links, status));
    payload
        .put("sha", status.getCommitId())
        .put("name", CatalogNames.formatFullName(links.project()));
    payload.putArray("branches");
    ObjectId commitId = ObjectId.fromString(status.getCommitId());
    // A status does not keep its commit from being pruned.
    if (context.snapshot().reader().has(commitId)) {
      try (RevWalk walk = new RevWalk(context.snapshot().reader())) {
        payload.set(
            "commit",
            new CommitJson(links.json(), links.project())
                .renderCommit(CommitInfo.from(walk.parseCommit(commitId))));
      }
    }
  }

  /** Prefers the record, which can arrive long before the catalog's record of a new user. */
  private ReviewUser getReviewer(Review review, ReviewEvent event) {
    if (event.hasReviewer()) {
      return event.getReviewer();
    }
    String login = event.getDetail();
    return review.getReviewersList().stream()
        .filter(reviewer -> reviewer.getLogin().equals(login))
        .findFirst()
        .orElseGet(() -> context.services().users().requireUser(login));
  }

  private void putEventDetail(Review review, ReviewEvent event) {
    String detail = event.getDetail();
    ReviewView reviews = context.reviews();
    switch (event.getKind()) {
      case REVISION_ADDED ->
          payload
              .put("before", reviews.getRevision(review, event.getRevision() - 1).getHeadId())
              .put("after", Reviews.getHeadId(review));
      case RENAMED -> payload.putObject("changes").putObject("title").put("from", detail);
      case DESCRIPTION_EDITED -> payload.putObject("changes");
      case RETARGETED, BRANCH_RENAMED -> {
        ObjectNode base = payload.putObject("changes").putObject("base");
        base.putObject("ref").put("from", detail);
        base.putObject("sha")
            .put("from", reviews.getRevision(review, event.getRevision()).getTargetTipId());
      }
      case REVIEWER_ADDED, REVIEWER_REMOVED ->
          payload.set("requested_reviewer", context.links().renderUser(getReviewer(review, event)));
      case LABEL_ADDED, LABEL_REMOVED -> payload.set("label", context.links().renderLabel(detail));
      case AUTO_MERGE_CANCELED -> payload.put("reason", detail);
      default -> {}
    }
  }
}

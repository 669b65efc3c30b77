package dev.legate.server.gerrit;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.gerrit.proto.ReviewPatchSet;
import dev.legate.server.merge.MergeService;
import dev.legate.server.review.ReviewServices;
import java.util.List;

/**
 * Applies {@code gerrit review} to one patch set, on a node that holds its project. Each write has
 * its own request ID, so another node can repeat the whole request.
 */
record PatchSetReviewer(ReviewServices services, MergeService merges) {
  private record Plan(int revision, List<CommitStatus> statuses) {}

  void reviewPatchSet(ProjectAccess access, ReviewPatchSet request) {
    if (request.getStatusLabelsCount() > 0 || request.getAction() == ReviewPatchSet.Action.SUBMIT) {
      access.require(Permission.WRITE);
    }
    Plan plan =
        services
            .store()
            .read(access.projectId(), snapshot -> plan(snapshot.reviews(), access, request));
    String requestId = request.getRequestId();
    String body = formatBody(request);
    Verdict verdict = Labels.toVerdict(request.getCodeReview());
    if (!body.isBlank() || verdict != Verdict.NO_VERDICT) {
      PublishComments batch =
          PublishComments.newBuilder()
              .setBody(body)
              .setVerdict(verdict)
              .setRevision(plan.revision())
              .build();
      services
          .comments()
          .publishComments(access, request.getNumber(), batch, requestId + "-comment");
    }
    for (CommitStatus status : plan.statuses()) {
      var _ =
          services
              .statuses()
              .addStatus(access, status, requestId + "-label-" + status.getContext());
    }
    if (request.getAction() == ReviewPatchSet.Action.SUBMIT) {
      MergeOptions options = MergeOptions.newBuilder().setExpectedRevision(plan.revision()).build();
      merges.mergeReview(access, request.getNumber(), options, requestId);
    } else if (request.getAction() != ReviewPatchSet.Action.NONE) {
      ReviewEdit edit =
          ReviewEdit.newBuilder()
              .setClosed(request.getAction() == ReviewPatchSet.Action.ABANDON)
              .build();
      services.reviews().editReview(access, request.getNumber(), edit, requestId);
    }
  }

  private static Plan plan(ReviewView reviews, ProjectAccess access, ReviewPatchSet request) {
    Review review = reviews.getReview(request.getNumber());
    Revision revision =
        request.getRevision() > 0
            ? reviews.getRevision(review, request.getRevision())
            : reviews.listRevisions(review.getNumber()).reversed().stream()
                .filter(candidate -> candidate.getHeadId().startsWith(request.getCommitPrefix()))
                .findFirst()
                .orElseThrow(() ->
                    new RefusedException(
                        Code.NOT_FOUND,
                        "no patch set has the commit " + request.getCommitPrefix()));
    long userId = access.principal().id();
    if (request.hasCodeReview()
        && Labels.toVerdict(request.getCodeReview()) == Verdict.NO_VERDICT) {
      requireNoVote(review, userId, request.getCodeReview());
    }
    return new Plan(
        revision.getNumber(),
        request.getStatusLabelsMap().entrySet().stream()
            .map(vote ->
                Labels.createStatus(
                    reviews, revision.getHeadId(), vote.getKey(), vote.getValue(), userId))
            .toList());
  }

  /** Gerrit would replace the user's vote, which here would go on counting. */
  private static void requireNoVote(Review review, long userId, int value) {
    Reviews.findVote(review, userId)
        .ifPresent(vote -> {
          throw new RefusedException(
              Code.CONFLICT,
              "%s%s cannot replace your vote of %s; vote +2 or -2, or have it dismissed"
                  .formatted(
                      Labels.CODE_REVIEW,
                      value == 0 ? "=0" : Labels.formatValue(value),
                      Labels.formatValue(Labels.toValue(vote.getVerdict()))));
        });
  }

  /** A vote of +1 or -1 neither approves nor blocks, so it is only text. */
  private static String formatBody(ReviewPatchSet request) {
    return Math.abs(request.getCodeReview()) == 1
        ? (Labels.CODE_REVIEW
                + Labels.formatValue(request.getCodeReview())
                + "\n\n"
                + request.getMessage())
            .strip()
        : request.getMessage();
  }
}

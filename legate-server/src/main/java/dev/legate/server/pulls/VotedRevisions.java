package dev.legate.server.pulls;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.BranchLifetime;
import dev.legate.server.http.HttpError;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Resolves the revision that a vote names. After a retarget, several have the same head. */
record VotedRevisions(RenderContext context, Review review, ReviewUser voter) {
  /**
   * Returns revision {@code number}, else the latest one of {@code commitId}, else the current one.
   *
   * @param mayApprove whether to refuse a {@code commitId} that stands for different changes
   */
  Revision resolveRevision(@Nullable Integer number, String commitId, boolean mayApprove)
      throws IOException {
    if (number == null) {
      Revision latest = CommentInput.findRevision(context.reviews(), review, commitId);
      if (mayApprove && !commitId.isEmpty()) {
        requireUnambiguous(latest);
      }
      return latest;
    }
    int revisionCount = review.getCurrentRevision().getNumber();
    if (number < 1 || number > revisionCount) {
      throw HttpError.invalid("revision must be 1 to %d: %d".formatted(revisionCount, number));
    }
    Revision revision = context.reviews().getRevision(review, number);
    if (!commitId.isEmpty() && !commitId.equalsIgnoreCase(revision.getHeadId())) {
      throw HttpError.invalid(
          "commit_id %s is not the head of revision %d".formatted(commitId, number));
    }
    return revision;
  }

  private void requireUnambiguous(Revision latest) throws IOException {
    for (Revision earlier : context.reviews().listRevisions(review.getNumber())) {
      if (earlier.getHeadId().equals(latest.getHeadId())
          && !traceTarget(earlier).isSameBranch(traceTarget(latest))
          && !wouldApprovalCount(earlier)
          && wouldApprovalCount(latest)) {
        throw HttpError.invalid(
            "commit_id %.10s is the head of revisions %d and %d, which target %s and %s; set revision to the one that you reviewed, or approve on the review's page"
                .formatted(
                    latest.getHeadId(),
                    earlier.getNumber(),
                    latest.getNumber(),
                    earlier.getTargetBranch(),
                    latest.getTargetBranch()));
      }
    }
  }

  private BranchLifetime traceTarget(Revision revision) {
    return BranchLifetime.ofTarget(context.reviews(), review, revision);
  }

  private boolean wouldApprovalCount(Revision revision) throws IOException {
    Vote.Builder approval =
        Vote.newBuilder()
            .setUser(voter)
            .setVerdict(Verdict.APPROVE)
            .setRevision(revision.getNumber())
            .setBaseId(context.getRange(review, revision).formatBaseId());
    Review approved = review.toBuilder().clearVotes().addVotes(approval).build();
    return context
        .mergeChecker()
        .countVotes(context.snapshot(), context.links().project(), approved)
        .getFirst()
        .validity()
        .counts();
  }
}

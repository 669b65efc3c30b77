package dev.legate.server.pulls;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.branch.ReviewBranches;
import dev.legate.core.site.ForkTimes;
import dev.legate.server.http.HttpError;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Resolves the revision that a vote names. After a retarget, several have the same head. */
record VotedRevisions(RenderContext context, Review review) {
  /**
   * Returns revision {@code number}, else the latest one of {@code commitId}, else the current one.
   *
   * @param approves whether to refuse a {@code number} or {@code commitId} that can stand for
   *     different changes
   */
  Revision resolveRevision(@Nullable Integer number, String commitId, boolean approves)
      throws IOException {
    if (number == null) {
      Revision latest = CommentInput.findRevision(context.reviews(), review, commitId);
      if (approves && !commitId.isEmpty()) {
        requireUnambiguous(latest.getNumber(), findAmbiguousRevision(latest));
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
    if (approves && commitId.isEmpty()) {
      requireUniqueNumber(revision);
    }
    return revision;
  }

  /** Refuses if a site that was sealed may have shown other commits under the revision's number. */
  void requireUniqueNumber(Revision revision) {
    if (ForkTimes.hasForkBetween(
        context.reviews().project(), review.getCreated(), revision.getCreated())) {
      throw HttpError.invalid(
          "revision %d was added after the loss of a site, where that number may name other commits; also set commit_id to the commit that you reviewed"
              .formatted(revision.getNumber()));
    }
  }

  /**
   * Returns the number of an earlier revision with the head of {@code latest} and another target,
   * whose approval would not hold for {@code latest}, or 0. The current revision is irrelevant,
   * because the author can reset the branch.
   */
  int findAmbiguousRevision(Revision latest) throws IOException {
    for (Revision earlier : context.reviews().listRevisions(review.getNumber())) {
      if (earlier.getNumber() < latest.getNumber()
          && earlier.getHeadId().equals(latest.getHeadId())
          && !new ReviewBranches(context.reviews()).hasSameTarget(review, earlier, latest)
          && !context.mergeChecker().carriesOver(context.snapshot(), review, earlier, latest)) {
        return earlier.getNumber();
      }
    }
    return 0;
  }

  /** Refuses an approval of revision {@code number} unless {@code ambiguousNumber} is 0. */
  void requireUnambiguous(int number, int ambiguousNumber) {
    if (ambiguousNumber == 0) {
      return;
    }
    Revision latest = context.reviews().getRevision(review, number);
    throw HttpError.invalid(
        "commit_id %.10s is the head of revisions %d and %d, which target %s and %s; set revision to the one that you reviewed, or approve on the review's page"
            .formatted(
                latest.getHeadId(),
                ambiguousNumber,
                number,
                context.reviews().getRevision(review, ambiguousNumber).getTargetBranch(),
                latest.getTargetBranch()));
  }
}

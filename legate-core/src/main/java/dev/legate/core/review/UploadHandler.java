package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.mergequeue.AutoMerges;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.UploadedCommit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Evaluates a push to {@code refs/for/}: matches its commits to reviews and writes them. */
final class UploadHandler {
  private final CommandContext context;
  private final ReviewView view;
  private final ReviewUpload upload;

  /** What the push does with one commit. */
  private sealed interface Step {}

  /** {@code duplicateOf} is the matching review whose owner is unreachable, or 0. */
  private record Create(UploadedCommit commit, int duplicateOf) implements Step {}

  private record Update(UploadedCommit commit, Review review) implements Step {}

  /** The commit is a known revision, so its review's lease is not needed. */
  private record Keep(Review review, boolean outdated) implements Step {}

  UploadHandler(CommandContext context, ReviewUpload upload) {
    this.context = context;
    this.view = new ReviewView(context.view());
    this.upload = upload;
  }

  /**
   * Returns the site that owns all reviews to update. A push that also creates a review, or spans
   * owners, stays at this site and acquires the leases.
   */
  String findOwner() {
    List<String> owners =
        planSteps().stream()
            .flatMap(step ->
                switch (step) {
                  case Create _ -> Stream.of(context.site());
                  case Update update -> Stream.of(view.getOwner(update.review()));
                  case Keep _ -> Stream.<String>empty();
                })
            .distinct()
            .toList();
    return owners.size() == 1 ? owners.getFirst() : context.site();
  }

  void writeReviews() {
    List<Step> steps = planSteps();
    requireLeases(steps);
    int parentNumber = 0;
    for (Step step : steps) {
      ReviewResult.Builder result =
          switch (step) {
            case Create create ->
                createReview(create.commit(), parentNumber).setDuplicateOf(create.duplicateOf());
            case Update update -> updateReview(update.review(), update.commit(), parentNumber);
            case Keep keep ->
                ReviewWriter.addResult(context, keep.review()).setOutdatedUpload(keep.outdated());
          };
      if (step instanceof Create
          || (step instanceof Update update && takesOptions(update.review(), update.commit()))) {
        AutoMerges.enableIfRequested(context, result.getNumber(), upload);
      }
      parentNumber = result.getNumber();
    }
  }

  private List<Step> planSteps() {
    if (upload.getCommitsCount() == 0) {
      throw new RefusedException(Code.INVALID, "a push to refs/for/ needs a commit to review");
    }
    return upload.getCommitsList().stream().map(this::planStep).toList();
  }

  private Step planStep(UploadedCommit commit) {
    List<Review> matches = listMatches(commit);
    if (matches.isEmpty()) {
      return new Create(commit, 0);
    }
    Optional<Review> known =
        matches.stream()
            .filter(match -> view.hasRevisionWithHead(match, commit.getId()))
            .findFirst();
    if (known.isPresent() && !isTip(commit)) {
      return isEditableAncestor(known.get(), commit)
          ? new Update(commit, known.get())
          : new Keep(known.get(), /* outdated= */ false);
    }
    Review review = matches.getFirst();
    if (commit.getOutdated()) {
      return new Keep(review, /* outdated= */ false);
    }
    if (!Reviews.isOpen(review)) {
      throw new RefusedException(
          Code.CONFLICT,
          "Change-Id %s belongs to review #%d, which is %s; %s"
              .formatted(
                  commit.getChangeId(),
                  review.getNumber(),
                  Reviews.formatState(review),
                  review.getState() == Review.State.MERGED
                      ? "rebase onto the target, or give the commit a new Change-Id"
                      : "reopen it, or give the commit a new Change-Id"));
    }
    if (commit.getId().equals(Reviews.getHeadId(review))) {
      return hasOptions() ? new Update(commit, review) : new Keep(review, /* outdated= */ false);
    }
    // Repeating an upload whose outcome was unknown must not supersede a later revision.
    if (known.isPresent() && Reviews.isOpen(known.get())) {
      return new Keep(known.get(), !commit.getId().equals(Reviews.getHeadId(known.get())));
    }
    return isReachable(review)
        ? new Update(commit, review)
        : new Create(commit, review.getNumber());
  }

  private boolean isTip(UploadedCommit commit) {
    return commit.getId().equals(upload.getCommitsList().getLast().getId());
  }

  /** Options apply to the pusher's whole stack, but never to a colleague's review below it. */
  private boolean takesOptions(Review review, UploadedCommit commit) {
    return isTip(commit) || isOwnReview(review);
  }

  private boolean isOwnReview(Review review) {
    return review.getAuthor().getId() == context.actor().getUserId();
  }

  /** Refuses to replace a colleague's revision that the pusher's node had not received. */
  private void requireCheckedHead(Review review) {
    Revision current = review.getCurrentRevision();
    if (Reviews.isSingleCommit(review)
        && current.getNumber() > 1
        && current.getUploader().getId() != context.actor().getUserId()
        && !upload.getCheckedHeadIdsList().contains(current.getHeadId())) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s has just uploaded revision %d of review #%d; fetch it, or push again"
              .formatted(
                  current.getUploader().getLogin(), current.getNumber(), review.getNumber()));
    }
  }

  private boolean isEditableAncestor(Review review, UploadedCommit commit) {
    return hasOptions()
        && Reviews.isOpen(review)
        && isReachable(review)
        && isOwnReview(review)
        && commit.getId().equals(Reviews.getHeadId(review));
  }

  /** Returns the reviews that {@code commit} identifies, the one to update first. */
  private List<Review> listMatches(UploadedCommit commit) {
    Key prefix =
        commit.getChangeId().isEmpty()
            ? ReviewIndex.openByTopic(context.actor().getUserId(), upload.getEdit().getTopic())
            : ReviewIndex.byChangeId(commit.getChangeId());
    return view.listIndexed(prefix).stream()
        .filter(review -> review.getTargetBranch().equals(upload.getTargetBranch()))
        .sorted(
            Comparator.comparing((Review review) -> !Reviews.isOpen(review))
                .thenComparing(review -> !view.getOwner(review).equals(context.site()))
                .thenComparing(review -> !isReachable(review)))
        .toList();
  }

  private boolean hasOptions() {
    return upload.hasAutoMerge() || !upload.getEdit().equals(ReviewEdit.getDefaultInstance());
  }

  private boolean isReachable(Review review) {
    return !upload.getUnreachableSitesList().contains(view.getOwner(review));
  }

  private void requireLeases(List<Step> steps) {
    List<String> scopes = new ArrayList<>();
    for (Step step : steps) {
      if (step instanceof Update update && !view.getOwner(update.review()).equals(context.site())) {
        scopes.add(Reviews.getScope(update.review()));
      }
    }
    if (!scopes.isEmpty()) {
      throw RefusedException.forRequiredLeases(
          scopes, "the push updates %s, which another site owns".formatted(scopes.getFirst()));
    }
  }

  private ReviewResult.Builder createReview(UploadedCommit commit, int parentNumber) {
    Review.Builder defaults =
        Review.newBuilder()
            .setTargetBranch(upload.getTargetBranch())
            .setChangeId(commit.getChangeId())
            .setTitle(commit.getSubject())
            .setDescription(commit.getBody());
    return ReviewWriter.create(
            context, defaults, upload.getEdit(), toRevision(commit, parentNumber))
        .commit();
  }

  private ReviewResult.Builder updateReview(
      Review review, UploadedCommit commit, int parentNumber) {
    ReviewWriter writer = ReviewWriter.open(context, review);
    ReviewEdit.Builder edit = ReviewEdit.newBuilder();
    if (!commit.getId().equals(Reviews.getHeadId(review))) {
      requireCheckedHead(review);
      writer.addRevision(toRevision(commit, parentNumber));
      if (Reviews.isSingleCommit(review)) {
        edit.setTitle(commit.getSubject()).setDescription(commit.getBody());
      }
    }
    if (takesOptions(review, commit)) {
      edit.mergeFrom(upload.getEdit());
    }
    writer.applyEdit(edit.build());
    return writer.commit();
  }

  private static Revision.Builder toRevision(UploadedCommit commit, int parentNumber) {
    return Revision.newBuilder()
        .setHeadId(commit.getId())
        .setParentId(commit.getChangeId().isEmpty() ? "" : commit.getParentId())
        .setParentReview(parentNumber);
  }
}

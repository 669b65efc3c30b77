package dev.legate.server.transfer;

import static dev.legate.core.review.ReviewLimits.MAX_NAME_LENGTH;
import static dev.legate.server.transfer.SourceValues.toLine;

import dev.legate.core.proto.ImportState;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.server.transfer.SourceValues.Rank;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Checks a {@link SourceReview}, and converts it to the form that the state machine imports. */
record ReviewConverter(SourceValues values, RevisionConverter revisions) {
  ImportedReview convertReview(SourceReview source) throws IOException {
    if (source.number() < 1) {
      throw SourceValues.createRefusal("number=%d is not positive".formatted(source.number()));
    }
    ImportedReview.Builder imported =
        ImportedReview.newBuilder()
            .setState(convertState(source))
            .addAllRevisions(revisions.convertRevisions(source));
    Review.Builder review = convertFields(source);
    addEvents(source, review, imported);
    CommentConverter comments = new CommentConverter(source, values);
    comments.addTo(imported);
    addVetoes(source, review, comments);
    if (imported.getRevisionsList().getLast().getImported().getCommitMissing()
        && Reviews.isOpen(review)
        && !Reviews.isSingleCommit(review)) {
      // GitHub's API can be ahead of the refs that the import has copied.
      imported.getStateBuilder().clearSourceVersion();
    }
    return imported.setReview(review).build();
  }

  private ImportState.Builder convertState(SourceReview source) {
    ReviewLimits.checkLine("url", source.url(), ReviewLimits.MAX_URL_LENGTH);
    if (!source.url().matches("(?:https?://.*)?")) {
      throw SourceValues.createRefusal("url must start with http:// or https://");
    }
    return ImportState.newBuilder()
        .setSourceVersion(toLine("version", source.version(), MAX_NAME_LENGTH))
        .setUrl(source.url())
        .setUpdatedAtMillis(values.toStamp(source.updatedAt(), Rank.EVENT).getTimeMillis());
  }

  private Review.Builder convertFields(SourceReview source) {
    String title = toLine("title", source.title(), ReviewLimits.MAX_TITLE_LENGTH);
    ReviewLimits.checkBody("description", source.description());
    ReviewLimits.checkNotBlank("target", source.target());
    ReviewLimits.checkLine("target", source.target(), RefNames.MAX_LENGTH);
    ReviewLimits.checkLine("source", source.source(), RefNames.MAX_LENGTH);
    if (source.source().isEmpty() == source.changeId().isEmpty()) {
      throw SourceValues.createRefusal("a review needs either a source or a change_id");
    }
    Set<String> labels = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    source.labels().forEach(label -> labels.add(toLine("label", label, MAX_NAME_LENGTH)));
    labels.remove("");
    ReviewLimits.checkCount("labels", labels.size(), ReviewLimits.MAX_LABEL_COUNT);
    ReviewUser author = values.toUser(source.author());
    List<ReviewUser> reviewers =
        source.reviewers().stream()
            .map(values::toUser)
            .filter(user -> user.getId() != 0 && !user.equals(author))
            .distinct()
            .toList();
    ReviewLimits.checkCount("reviewers", reviewers.size(), ReviewLimits.MAX_REVIEWER_COUNT);
    return Review.newBuilder()
        .setNumber(source.number())
        .setState(Review.State.valueOf(source.state().name()))
        .setDraft(source.draft())
        .setTitle(title.isEmpty() ? "(no title)" : title)
        .setDescription(source.description())
        .setAuthor(author)
        .setTargetBranch(source.target())
        .setSourceBranch(source.source())
        .setDetached(source.fromFork())
        .setTopic(toLine("topic", source.topic(), MAX_NAME_LENGTH))
        .setChangeId(toLine("change_id", source.changeId(), MAX_NAME_LENGTH))
        .setMergeCommitId(
            source.state() == SourceReview.State.MERGED
                ? SourceValues.toCommitId("merge_commit", source.mergeCommit())
                : "")
        .addAllLabels(labels)
        .addAllReviewers(reviewers)
        .setCreated(values.toStamp(source.createdAt(), Rank.REVISION));
  }

  private void addEvents(
      SourceReview source, Review.Builder review, ImportedReview.Builder imported) {
    for (SourceReview.Event event :
        source.events().stream()
            .sorted(Comparator.comparing(SourceReview.Event::createdAt))
            .toList()) {
      ReviewEvent.Builder converted =
          imported
              .addEventsBuilder()
              .setActor(values.toUser(event.actor()))
              .setRevision(SourceValues.checkRevision(source, event.revision()))
              .setStamp(values.toStamp(event.createdAt(), Rank.EVENT));
      switch (event.state()) {
        case OPEN -> converted.setKind(ReviewEvent.Kind.REOPENED);
        case CLOSED -> converted.setKind(ReviewEvent.Kind.CLOSED);
        case MERGED ->
            converted.setKind(ReviewEvent.Kind.MERGED).setDetail(review.getMergeCommitId());
      }
      if (event.state() == source.state() && !Reviews.isOpen(review)) {
        review.setClosed(converted.getStamp()).setClosedBy(converted.getActor());
      }
    }
    if (!Reviews.isOpen(review) && !review.hasClosed()) {
      throw SourceValues.createRefusal(
          "the review is %s, but has no such event".formatted(Reviews.formatState(review)));
    }
  }

  /** A veto is kept as a vote, which its user can replace and an administrator can dismiss. */
  private void addVetoes(SourceReview source, Review.Builder review, CommentConverter comments) {
    for (SourceReview.Vote vote : source.votes()) {
      ReviewUser user = values.toUser(vote.user());
      long summaryId = comments.findSummaryId(vote.vetoSummary());
      if (summaryId != 0
          && !user.equals(review.getAuthor())
          && review.getState() != Review.State.MERGED
          && Reviews.findVote(review, user.getId()).isEmpty()) {
        review.addVotes(
            Vote.newBuilder()
                .setUser(user)
                .setVerdict(Verdict.REQUEST_CHANGES)
                .setRevision(vote.revision())
                .setSummaryId(summaryId));
      }
    }
  }
}

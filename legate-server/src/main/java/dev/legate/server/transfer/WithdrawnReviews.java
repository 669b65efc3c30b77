package dev.legate.server.transfer;

import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.ImportedRevision;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.Reviews;
import dev.legate.server.review.PlaceholderCommits;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;

/** Describes the next state of imported reviews that their source has deleted or made private. */
record WithdrawnReviews(ReviewSnapshot snapshot, WriteStamp now) {
  /** Returns empty unless the review is open, and has not been edited in Legate. */
  Optional<ImportedReview> describeDeletion(int number) {
    ImportView imports = new ImportView(snapshot.project());
    if (snapshot
        .reviews()
        .findReview(number)
        .filter(review -> Reviews.isOpen(review) && imports.followsSource(review))
        .isEmpty()) {
      return Optional.empty();
    }
    ImportedReview.Builder review = imports.exportReview(number).toBuilder();
    review.getStateBuilder().clearSourceVersion().setUpdatedAtMillis(now.getTimeMillis());
    closeReview(review, "because the old host no longer has it");
    return Optional.of(review.build());
  }

  /** Keeps the number, the author and the dates. A later import of the review restores the rest. */
  Optional<ImportedReview> describeWithholding(int number, ObjectInserter inserter)
      throws IOException {
    ImportView imports = new ImportView(snapshot.project());
    if (imports.findState(number).isEmpty() || isWithheld(snapshot, number)) {
      return Optional.empty();
    }
    ImportedReview.Builder review =
        imports.exportReview(number).toBuilder().clearComments().clearResolvedThreadIds();
    review.getStateBuilder().setSourceVersion(SourceReview.WITHHELD_VERSION);
    review
        .getReviewBuilder()
        .setTitle("Withheld: private at the old host")
        .clearDescription()
        .clearTopic()
        .clearLabels()
        .clearReviewers()
        .clearVotes()
        .clearMergeCommitId();
    String placeholderId =
        PlaceholderCommits.insertCommit(inserter, "This revision is private at the old host\n")
            .name();
    for (Revision.Builder revision : review.getRevisionsBuilderList()) {
      revision
          .setHeadId(placeholderId)
          .clearParentId()
          .clearTargetTipId()
          .setFacts(RevisionFacts.newBuilder().setBaseUnavailable(true))
          .setImported(ImportedRevision.newBuilder().setCommitMissing(true).setWithheld(true));
    }
    if (Reviews.isOpen(review.getReview())) {
      closeReview(review, "because it is private at the old host");
    }
    return Optional.of(review.build());
  }

  /** Streams every commit that the old host's refs of a withheld review have had in the project. */
  static Stream<ObjectId> streamWithheldTips(ReviewSnapshot snapshot, int number) {
    if (!isWithheld(snapshot, number)) {
      return Stream.empty();
    }
    String prefix = RefNames.IMPORTED_PREFIX + "changes/%02d/%d/".formatted(number % 100, number);
    return Stream.concat(
            Stream.of("meta"),
            snapshot.reviews().listRevisions(number).stream().map(Revision::getNumber))
        .flatMap(name -> snapshot.project().refs().streamHistoryBackward(prefix + name))
        .map(RefHistoryEntry::getOldId)
        .filter(id -> !id.isEmpty())
        .map(ObjectId::fromString);
  }

  private static boolean isWithheld(ReviewSnapshot snapshot, int number) {
    return new ImportView(snapshot.project())
        .findState(number)
        .filter(state -> state.getSourceVersion().equals(SourceReview.WITHHELD_VERSION))
        .isPresent();
  }

  private void closeReview(ImportedReview.Builder review, String reason) {
    review.getReviewBuilder().setState(Review.State.CLOSED).setClosed(now);
    review
        .addEventsBuilder()
        .setKind(ReviewEvent.Kind.CLOSED)
        .setDetail(reason)
        .setRevision(review.getRevisionsCount())
        .setStamp(now);
  }
}

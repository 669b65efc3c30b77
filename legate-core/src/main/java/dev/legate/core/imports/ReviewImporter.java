package dev.legate.core.imports;

import com.google.common.hash.Hashing;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ImportState;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewImport;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.WriteStamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the difference between one review at its source and its stored copy. It refuses before it
 * emits anything, so a rescue can continue with the same record.
 */
final class ReviewImporter {
  private final CommandContext context;
  private final ReviewView view;
  private final ImportedReview source;
  private final LongUnaryOperator assignId;
  private final int number;

  /** Both are default instances for a new review. */
  private final Review stored;

  private final ImportState storedState;

  /** {@code assignId} maps an ID in {@code source} to that of a new review or comment. */
  ReviewImporter(CommandContext context, ImportedReview source, LongUnaryOperator assignId) {
    this.context = context;
    this.view = new ReviewView(context.view());
    this.source = source;
    this.assignId = assignId;
    this.number = source.getReview().getNumber();
    this.stored = view.findReview(number).orElse(Review.getDefaultInstance());
    this.storedState =
        new ImportView(context.view()).findState(number).orElse(ImportState.getDefaultInstance());
  }

  void importReview() {
    requireSameReview();
    ImportedRevisions revisions = new ImportedRevisions(view, source);
    ImportedComments comments = new ImportedComments(view, source, revisions, assignId);
    ImportState.Builder state = describeState(revisions, comments);
    boolean changed =
        !state.getSourceFields().equals(storedState.getSourceFields())
            || state.getDescriptionHash() != storedState.getDescriptionHash()
            || revisions.hasNewHead();
    if (changed && stored.getVersion() != storedState.getReviewVersion()) {
      throw new RefusedException(
          Code.CONFLICT,
          "review #%d has changed both in Legate and at its source".formatted(number));
    }
    List<ReviewChange> changes = new ArrayList<>();
    Review next = changed ? buildVersion(state.getSourceFields(), revisions.getCurrent()) : stored;
    if (changed) {
      changes.add(
          ReviewChange.newBuilder().setUpdate(ReviewUpdate.newBuilder().setReview(next)).build());
      state.setReviewVersion(next.getVersion());
    }
    changes.addAll(revisions.listChanges(/* omitsCurrent= */ changed));
    if (!changes.isEmpty() && stored.getVersion() > 0) {
      requireOwner(stored);
    }
    changes.addAll(listNewEvents(revisions));
    changes.addAll(comments.listChanges());
    ReviewResult.Outcome outcome =
        stored.getVersion() == 0
            ? ReviewResult.Outcome.CREATED
            : changes.isEmpty() ? ReviewResult.Outcome.UNCHANGED : ReviewResult.Outcome.UPDATED;
    context.result().addReviewsBuilder().setNumber(number).setOutcome(outcome);
    if (!changes.isEmpty() || !state.build().equals(storedState)) {
      emitChanges(next, state.setStamp(WriteStamps.create(context)), changes);
    }
  }

  private void requireSameReview() {
    if (stored.getVersion() > 0 && storedState.getNumber() == 0) {
      throw new RefusedException(
          Code.ALREADY_EXISTS, "a review that was opened in Legate has the number " + number);
    }
    if (stored.getVersion() > 0 && !stored.getCreated().equals(source.getReview().getCreated())) {
      throw new RefusedException(
          Code.ALREADY_EXISTS,
          "review #%d was imported from another source: its time of creation differs"
              .formatted(number));
    }
  }

  private void requireOwner(Review review) {
    String owner = view.getOwner(review);
    if (!owner.equals(context.site())) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s owns review #%d; recall %s first".formatted(owner, number, Reviews.getScope(review)));
    }
  }

  private ImportState.Builder describeState(
      ImportedRevisions revisions, ImportedComments comments) {
    Review.Builder fields =
        source.getReview().toBuilder()
            .clearDescription()
            .setId(
                stored.getVersion() > 0
                    ? stored.getId()
                    : assignId.applyAsLong(source.getReview().getId()));
    fields
        .getVotesBuilderList()
        .forEach(veto ->
            veto.setSummaryId(comments.getId(veto.getSummaryId()))
                .setRevision(revisions.getNumber(veto.getRevision())));
    return storedState.toBuilder()
        .setNumber(number)
        .setSourceVersion(source.getState().getSourceVersion())
        .setUrl(source.getState().getUrl())
        .setUpdatedAtMillis(source.getState().getUpdatedAtMillis())
        .setSourceFields(fields)
        .setDescriptionHash(
            Hashing.farmHashFingerprint64()
                .hashBytes(source.getReview().getDescriptionBytes().toByteArray())
                .asLong());
  }

  private Review buildVersion(Review fields, Revision current) {
    long timeMillis = source.getState().getUpdatedAtMillis();
    Review.Builder review =
        fields.toBuilder()
            .setDescription(source.getReview().getDescription())
            .setVersion(stored.getVersion() + 1)
            .setMergeEpoch(stored.getMergeEpoch() + 1)
            .setCurrentRevision(current)
            .setPreviousUpdate(stored.getUpdated())
            .setUpdated(
                WriteStamp.newBuilder()
                    .setTimeMillis(timeMillis)
                    .setLogicalTime(timeMillis * 1000));
    return review.setDetached(!review.getSourceBranch().isEmpty() && !canFollow(review)).build();
  }

  /** A branch has at most one open review for each target, and its owner writes that review. */
  private boolean canFollow(Review.Builder review) {
    String sourceRef = Reviews.getSourceRef(review);
    return !review.getDetached()
        && context.view().leases().getOwner(sourceRef).equals(context.site())
        && (!Reviews.isOpen(review)
            || (context.view().refs().find(sourceRef).isPresent()
                && !review.getSourceBranch().equals(review.getTargetBranch())
                && view.listOpenBySource(review.getSourceBranch()).stream()
                    .noneMatch(other ->
                        other.getNumber() != number
                            && other.getTargetBranch().equals(review.getTargetBranch()))));
  }

  private List<ReviewChange> listNewEvents(ImportedRevisions revisions) {
    Set<List<?>> keys =
        view.streamEvents(number).map(ReviewImporter::identifyEvent).collect(Collectors.toSet());
    return Stream.concat(
            revisions.streamEvents(),
            source.getEventsList().stream()
                .map(event ->
                    event.toBuilder()
                        .setRevision(revisions.getNumber(event.getRevision()))
                        .setIndex(computeIndex(event))))
        .map(ReviewEvent.Builder::build)
        .filter(event -> !keys.contains(identifyEvent(event)))
        .map(event -> ReviewChange.newBuilder().setEvent(event).build())
        .toList();
  }

  private static List<?> identifyEvent(ReviewEvent event) {
    return List.of(event.getStamp(), event.getIndex(), event.getActor());
  }

  /** Derives the index from the content, so that a repeated import writes the same row. */
  private static long computeIndex(ReviewEvent event) {
    return ((long) event.getKindValue() << Integer.SIZE)
        + Integer.toUnsignedLong(event.getDetail().hashCode());
  }

  private void emitChanges(Review next, ImportState.Builder state, List<ReviewChange> changes) {
    ReviewNumbers.skipThrough(context, number);
    if (!Reviews.followsBranch(next)
        && context.view().leases().findRow(Scopes.ofReview(number)).isEmpty()) {
      LeaseRows.setRow(context, Scopes.ofReview(number), context.site());
    }
    ReviewImport.Builder change = ReviewImport.newBuilder().setState(state);
    changes.forEach(part -> change.addChanges(part.toBuilder().setNumber(number)));
    context.emit(Change.newBuilder().setReviewImport(change));
  }
}

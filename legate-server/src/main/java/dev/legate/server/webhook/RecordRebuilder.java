package dev.legate.server.webhook;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.WriteStamps;
import dev.legate.server.webhook.RecordSorter.RecordChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Rebuilds records that the log lacks, because they arrived in a snapshot or were trimmed, from ref
 * histories, review timelines, comments and statuses. They have only the changes that cause events.
 */
final class RecordRebuilder {
  /** Unless {@code truncated}, {@code records} has every missing event as of {@code log}. */
  record Result(List<ProjectRecord> records, boolean truncated, LogState log) {
    Result skipRecords(int count) {
      return new Result(records.subList(count, records.size()), truncated, log);
    }
  }

  private record ReviewWrite(WriteStamp stamp, ReviewUser user, ReviewChange.Builder change) {}

  private final ProjectView view;
  private final ReviewView reviews;
  private final CatalogView catalog;
  private final Predicate<RecordId> isMissing;
  private final RecordSorter sorter;

  RecordRebuilder(ProjectView view, CatalogView catalog, Predicate<RecordId> isMissing) {
    this.view = view;
    this.reviews = new ReviewView(view);
    this.catalog = catalog;
    this.isMissing = isMissing;
    this.sorter = new RecordSorter(view.log().getApplied());
  }

  Result rebuildRecords(Project project) {
    addCreation(project);
    view.refs().forEachWrittenName(this::addRefHistory);
    reviews.listNumbers().forEach(this::addTimeline);
    reviews.forEachStatus(status ->
        addReviewWrites(
            List.of(
                new ReviewWrite(
                    status.getCreated(),
                    status.getCreator(),
                    ReviewChange.newBuilder().setStatus(status)))));
    return new Result(sorter.drainRecords(), sorter.isTruncated(), view.log().state());
  }

  private void addCreation(Project project) {
    RecordId id = new RecordId(view.state().getPrimary(), 1, project.getCreatedAtMillis());
    if (isMissing.test(id)) {
      Change change =
          Change.newBuilder().setSite(SiteChange.newBuilder().setJoinedWithIndex(0)).build();
      sorter.addChain(List.of(new RecordChange(id, Actor.getDefaultInstance(), change)));
    }
  }

  private void addRefHistory(String name) {
    List<RecordChange> changes = new ArrayList<>();
    view.refs()
        .scanHistoryBackward(
            name,
            entry -> isMissing.test(RecordId.of(entry)) && changes.add(toChange(name, entry)));
    sorter.addChain(changes.reversed());
  }

  private RecordChange toChange(String name, RefHistoryEntry entry) {
    Actor actor =
        Actor.newBuilder()
            .setUserId(catalog.findUser(entry.getUser()).map(Account::getId).orElse(0L))
            .setLogin(entry.getUser())
            .build();
    RefChange.Builder ref =
        RefChange.newBuilder()
            .setName(name)
            .setOldId(entry.getOldId())
            .setNewId(entry.getNewId())
            .setVersion(entry.getVersion());
    return new RecordChange(RecordId.of(entry), actor, Change.newBuilder().setRef(ref).build());
  }

  private void addTimeline(int number) {
    List<ReviewWrite> writes = new ArrayList<>();
    Review current = reviews.getReview(number);
    Review.Builder review = current.toBuilder();
    Map<WriteStamp, List<ReviewEvent>> eventsByStamp =
        reviews.listEvents(number).stream()
            .collect(groupingBy(ReviewEvent::getStamp, LinkedHashMap::new, toList()));
    eventsByStamp.forEach((stamp, events) -> {
      events.forEach(event -> applyStateChange(review, event));
      if (isMissing.test(RecordId.of(stamp))) {
        setRevision(review, current, reviews.getRevision(current, events.getLast().getRevision()));
        ReviewUpdate.Builder update =
            ReviewUpdate.newBuilder().setReview(review).addAllEvents(events);
        writes.add(
            new ReviewWrite(
                stamp, events.getLast().getActor(), ReviewChange.newBuilder().setUpdate(update)));
      }
    });
    for (Comment header : reviews.listAllCommentHeaders(number)) {
      Comment comment = reviews.loadBody(header);
      if (!comment.getDeleted()) {
        writes.add(toWrite(comment.getCreated(), comment.toBuilder().clearEdited().build()));
      }
      if (comment.hasEdited()) {
        writes.add(toWrite(comment.getEdited(), comment));
      }
    }
    addReviewWrites(writes);
  }

  private void addReviewWrites(List<ReviewWrite> writes) {
    sorter.addChain(
        writes.stream()
            .filter(write -> isMissing.test(RecordId.of(write.stamp())))
            .sorted(Comparator.comparing(ReviewWrite::stamp, WriteStamps.ORDER))
            .map(write ->
                new RecordChange(
                    RecordId.of(write.stamp()),
                    Actor.newBuilder()
                        .setUserId(write.user().getId())
                        .setLogin(write.user().getLogin())
                        .build(),
                    Change.newBuilder().setReview(write.change()).build()))
            .toList());
  }

  private static ReviewWrite toWrite(WriteStamp stamp, Comment comment) {
    return new ReviewWrite(
        stamp, comment.getAuthor(), ReviewChange.newBuilder().setComment(comment));
  }

  private static void applyStateChange(Review.Builder review, ReviewEvent event) {
    switch (event.getKind()) {
      case OPENED, REOPENED ->
          review.setState(Review.State.OPEN).clearClosed().clearClosedBy().clearMergeCommitId();
      case CLOSED ->
          review
              .setState(Review.State.CLOSED)
              .setClosed(event.getStamp())
              .setClosedBy(event.getActor());
      case MERGED ->
          review
              .setState(Review.State.MERGED)
              .setClosed(event.getStamp())
              .setClosedBy(event.getActor())
              .setMergeCommitId(event.getDetail());
      default -> {}
    }
  }

  private static void setRevision(Review.Builder review, Review current, Revision revision) {
    review
        .setCurrentRevision(revision)
        .setTargetBranch(revision.getTargetBranch())
        .clearVotes()
        .addAllVotes(
            current.getVotesList().stream()
                .filter(vote -> vote.getRevision() <= revision.getNumber())
                .toList());
  }
}

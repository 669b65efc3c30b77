package dev.legate.server.webhook;

import com.google.common.collect.EvictingQueue;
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
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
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

  private final ProjectView view;
  private final ReviewView reviews;
  private final CatalogView catalog;
  private final Predicate<RecordId> isMissing;
  private final RecordSorter sorter;

  RecordRebuilder(ProjectView view, CatalogView catalog, Predicate<RecordId> isMissing) {
    this.view = view;
    this.reviews = new ReviewView(view);
    this.catalog = catalog;
    // What an import brought has a stamp without a site, and causes no event.
    this.isMissing = id -> !id.origin().isEmpty() && isMissing.test(id);
    this.sorter = new RecordSorter(view.log().getApplied());
  }

  Result rebuildRecords(Project project) {
    addCreation(project);
    view.refs().forEachWrittenName(this::addRefHistory);
    for (int number : reviews.listNumbers()) {
      addTimeline(reviews.getReview(number));
      reviews.scanCommentHeaders(
          number,
          header -> {
            addComment(header);
            return true;
          });
    }
    reviews.forEachStatus(status ->
        addReviewChange(
            status.getCreated(), status.getCreator(), ReviewChange.newBuilder().setStatus(status)));
    return new Result(sorter.drainRecords(), sorter.isTruncated(), view.log().state());
  }

  private void addCreation(Project project) {
    RecordId id = new RecordId(view.state().getPrimary(), 1, project.getCreatedAtMillis());
    if (isMissing.test(id)) {
      Change change =
          Change.newBuilder().setSite(SiteChange.newBuilder().setJoinedWithIndex(0)).build();
      sorter.addChange(id, Actor.getDefaultInstance(), change);
    }
  }

  private void addRefHistory(String name) {
    Queue<RecordId> successor = EvictingQueue.create(1);
    view.refs()
        .scanHistoryBackward(
            name,
            entry -> {
              RecordId id = RecordId.of(entry);
              if (!isMissing.test(id)) {
                return false;
              }
              addRefChange(name, entry);
              successor.forEach(later -> sorter.requireOrder(id, later));
              return successor.add(id);
            });
  }

  private void addRefChange(String name, RefHistoryEntry entry) {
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
            .setRenamedTo(entry.getRenamedTo())
            .setImported(entry.getImported())
            .setVersion(entry.getVersion())
            .setOriginalTimeMillis(entry.getOriginalTimeMillis());
    Change change = Change.newBuilder().setRef(ref).build();
    if (entry.getLogicalTime() == 0) {
      sorter.addChange(RecordId.of(entry), actor, change);
    } else {
      sorter.addChange(RecordId.of(entry), actor, change, entry.getLogicalTime());
      sorter.addCausalHistory(
          RecordId.of(entry), entry.getLogicalTime(), entry.getDependenciesMap());
    }
  }

  private void addTimeline(Review current) {
    Review.Builder review = current.toBuilder().setSourceBranch(findOriginalSource(current));
    List<ReviewEvent> recordEvents = new ArrayList<>();
    reviews.scanEvents(
        current.getNumber(),
        event -> {
          if (!recordEvents.isEmpty()
              && !recordEvents.getLast().getStamp().equals(event.getStamp())) {
            addUpdate(review, current, recordEvents);
            recordEvents.clear();
          }
          return recordEvents.add(event);
        });
    if (!recordEvents.isEmpty()) {
      addUpdate(review, current, recordEvents);
    }
  }

  /** Advances {@code review} by the {@code events} of one record. */
  private void addUpdate(Review.Builder review, Review current, List<ReviewEvent> events) {
    for (ReviewEvent event : events) {
      applyStateChange(review, event);
      applyBranchChange(review, current, event);
    }
    ReviewEvent last = events.getLast();
    if (isMissing.test(RecordId.of(last.getStamp()))) {
      setRevision(review, current, reviews.getRevision(current, last.getRevision()));
      ReviewUpdate.Builder update = ReviewUpdate.newBuilder().setReview(review);
      events.stream()
          .filter(event -> !isRename(event) || findNewName(event).isPresent())
          .forEach(update::addEvents);
      addReviewChange(
          last.getStamp(), last.getActor(), ReviewChange.newBuilder().setUpdate(update));
    }
  }

  private String findOriginalSource(Review current) {
    List<ReviewEvent> renames = new ArrayList<>();
    reviews.scanEvents(current.getNumber(), event -> !isRename(event) || renames.add(event));
    String source = current.getSourceBranch();
    for (ReviewEvent rename : renames.reversed()) {
      if (findNewName(rename).equals(Optional.of(source))) {
        source = rename.getDetail();
      }
    }
    return source;
  }

  /** Leaves the target of {@code review} empty while it is that of the event's revision. */
  private void applyBranchChange(Review.Builder review, Review current, ReviewEvent event) {
    switch (event.getKind()) {
      case OPENED, REVISION_ADDED, RETARGETED -> review.clearTargetBranch();
      case BRANCH_RENAMED -> {
        setRevision(review, current, reviews.getRevision(current, event.getRevision()));
        if (review.getTargetBranch().equals(event.getDetail())) {
          findNewName(event).ifPresent(review::setTargetBranch);
        } else if (review.getSourceBranch().equals(event.getDetail())) {
          findNewName(event).ifPresent(review::setSourceBranch);
        }
      }
      default -> {}
    }
  }

  /** Returns the branch's name after {@code rename}, which format 4 did not record. */
  private Optional<String> findNewName(ReviewEvent rename) {
    return view.refs()
        .streamHistoryBackward(RefNames.BRANCH_PREFIX + rename.getDetail())
        .filter(entry -> !entry.getRenamedTo().isEmpty())
        .filter(entry -> RecordId.of(entry).equals(RecordId.of(rename.getStamp())))
        .findFirst()
        .map(entry -> RefNames.shortenBranch(entry.getRenamedTo()));
  }

  private static boolean isRename(ReviewEvent event) {
    return event.getKind() == ReviewEvent.Kind.BRANCH_RENAMED;
  }

  private void addComment(Comment header) {
    if (!header.getDeleted()) {
      addCommentVersion(header.getCreated(), header.toBuilder().clearEdited());
    }
    if (header.hasEdited()) {
      addCommentVersion(header.getEdited(), header.toBuilder());
    }
  }

  private void addCommentVersion(WriteStamp stamp, Comment.Builder comment) {
    RecordId id = RecordId.of(stamp);
    if (sorter.hasCapacityFor(id) && isMissing.test(id)) {
      comment.setBody(reviews.loadBody(comment.build()).getBody());
    }
    addReviewChange(stamp, comment.getAuthor(), ReviewChange.newBuilder().setComment(comment));
  }

  private void addReviewChange(WriteStamp stamp, ReviewUser user, ReviewChange.Builder change) {
    if (isMissing.test(RecordId.of(stamp))) {
      sorter.addChange(
          RecordId.of(stamp),
          Actor.newBuilder().setUserId(user.getId()).setLogin(user.getLogin()).build(),
          Change.newBuilder().setReview(change).build(),
          stamp.getLogicalTime());
    }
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
    if (review.getTargetBranch().isEmpty()) {
      review.setTargetBranch(revision.getTargetBranch());
    }
    review
        .setCurrentRevision(revision)
        .clearVotes()
        .addAllVotes(
            current.getVotesList().stream()
                .filter(vote -> vote.getRevision() <= revision.getNumber())
                .toList());
  }
}

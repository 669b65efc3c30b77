package dev.legate.core.review;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.ChangeContext;
import dev.legate.core.InvariantViolationException;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.Refs;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.core.review.comment.LegacyDrafts;
import dev.legate.core.review.comment.ThreadSummaries;
import dev.legate.core.review.vote.LegacyVotes;
import dev.legate.core.review.vote.RegisterRows;
import dev.legate.core.status.CommitStatuses;
import dev.legate.core.status.ConcurrentStatuses;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Applies one review change, at its origin and at every receiver. */
public final class ReviewChanges {
  private final ChangeContext context;
  private final MutableTables tables;
  private final ReviewView view;
  private final int number;

  ReviewChanges(ChangeContext context, int number) {
    this.context = context;
    this.tables = context.tables();
    this.view = new ReviewView(context.view());
    this.number = number;
  }

  /** Returns the site that may edit {@code comment}. */
  public static String getCommentOwner(ProjectView project, Comment comment) {
    return getSuccessor(project, comment.getOwnerSite());
  }

  /** Returns {@code site}, or the primary if {@code site} is retired. */
  public static String getSuccessor(ProjectView project, String site) {
    return project.findSite(site).filter(SiteState::getRetired).isPresent()
        ? project.state().getPrimary()
        : site;
  }

  void apply(ReviewChange change) {
    boolean belongsToReview = !change.hasStatus() && !change.hasRelease() && !change.hasAsset();
    checkInvariant(
        change.hasUpdate()
            || !belongsToReview
            || tables.find(ReviewTables.ACTIVITY, Key.of(number)).isPresent(),
        "a change names review %d, which does not exist",
        number);
    switch (change.getKindCase()) {
      case UPDATE -> applyUpdate(change.getUpdate());
      case COMMENT -> applyComment(change.getComment());
      case RESOLUTION ->
          putIfLatest(
              ReviewTables.RESOLUTIONS,
              change.getResolution().getThreadId(),
              change.getResolution(),
              ThreadResolution::getStamp);
      case ATTENTION ->
          putIfLatest(
              ReviewTables.ATTENTION,
              change.getAttention().getUser().getId(),
              change.getAttention(),
              Attention::getStamp);
      case REGISTER_WRITE -> RegisterRows.applyWrite(tables, number, change.getRegisterWrite());
      case LATEST_VOTE -> LegacyVotes.applyLatest(tables, number, change.getLatestVote());
      case STATUS -> applyStatus(change.getStatus());
      case RELEASE -> Releases.applyRelease(tables, change.getRelease());
      case ASSET -> ReleaseAssets.applyAsset(tables, change.getAsset());
      case AUTO_MERGE -> applyAutoMerge(change.getAutoMerge());
      case PURGED_REVISION -> {
        context.checkFromOwner(Reviews.getScope(view.getReview(number)));
        putRevision(change.getPurgedRevision());
      }
      case COMPLETED_REVISION -> applyCompletedRevision(change.getCompletedRevision());
      case QUEUE_ENTRY -> applyQueueEntry(change.getQueueEntry());
      case EVENT -> {
        appendEvent(change.getEvent());
        recordActivity(0, 0);
      }
      case MERGE_PREVIEW_ID -> {}
      case KIND_NOT_SET ->
          throw new InvariantViolationException(
              "the record has a review change of an unknown kind; upgrade this site");
    }
    if (belongsToReview) {
      ReviewFeed.append(tables, number);
    }
  }

  private void applyUpdate(ReviewUpdate update) {
    Review review = update.getReview();
    Optional<Review> previous = view.findReview(number);
    context.checkFromOwner(Reviews.getScope(previous.orElse(review)));
    long previousVersion = previous.map(Review::getVersion).orElse(0L);
    checkInvariant(
        review.getNumber() == number && review.getVersion() == previousVersion + 1,
        "version %d of review %d does not follow version %d",
        review.getVersion(),
        number,
        previousVersion);

    tables.put(ReviewTables.REVIEWS, Key.of(number), review);
    if (previous.filter(stored -> stored.hasLoan() || stored.getDetached()).isPresent()
        && !review.hasLoan()
        && !review.getDetached()) {
      LeaseRows.deleteReviewRow(context, number);
    }
    updateIndex(
        previous.map(ReviewIndex::listKeys).orElse(List.of()), ReviewIndex.listKeys(review));
    if (previous.isEmpty()
        || !previous.get().getCurrentRevision().equals(review.getCurrentRevision())) {
      putRevision(review.getCurrentRevision());
      Refs.putReviewRef(context, Reviews.formatHeadRef(number), Reviews.getHeadId(review));
      Refs.advancePushTime(context);
    }
    update.getEventsList().forEach(this::appendEvent);
    recordActivity(0, 0);
    if (previous.isPresent()) {
      indexLocalAutoMerge(tables, view, review);
    }
  }

  private void applyCompletedRevision(Revision revision) {
    Review previous = tables.find(ReviewTables.REVIEWS, Key.of(number)).orElseThrow();
    context.checkFromOwner(Reviews.getScope(previous));
    tables.put(ReviewTables.REVISIONS, Key.of(number).add(revision.getNumber()), revision);
    if (revision.getNumber() == previous.getCurrentRevision().getNumber()) {
      Review review = previous.toBuilder().setCurrentRevision(revision).build();
      tables.put(ReviewTables.REVIEWS, Key.of(number), review);
      updateIndex(ReviewIndex.listKeys(previous), ReviewIndex.listKeys(review));
    }
  }

  private void updateIndex(List<Key> oldKeys, List<Key> newKeys) {
    oldKeys.stream()
        .filter(key -> !newKeys.contains(key))
        .forEach(key -> tables.delete(ReviewTables.INDEX, key));
    newKeys.stream().filter(key -> !oldKeys.contains(key)).forEach(this::putIndexKey);
  }

  private void putRevision(Revision revision) {
    String headId = revision.getHeadId();
    tables.put(ReviewTables.REVISIONS, Key.of(number).add(revision.getNumber()), revision);
    putIndexKey(ReviewIndex.byHead(headId).add(number));
    Refs.putReviewRef(context, Reviews.formatRevisionRef(number, revision.getNumber()), headId);
  }

  private void applyComment(Comment comment) {
    Key key = Key.of(number).add(comment.getId());
    Optional<Comment> previous = tables.find(ReviewTables.COMMENTS, key);
    // A comment that format 5 forwarded along with a vote belongs to the site of its author.
    String writer =
        previous.isEmpty() ? context.record().getWriterSite() : context.record().getOrigin();
    String owner =
        previous.isEmpty()
            ? comment.getOwnerSite()
            : getCommentOwner(context.view(), previous.get());
    checkInvariant(
        writer.equals(owner), "%s wrote comment %d, which %s owns", writer, comment.getId(), owner);

    tables.put(ReviewTables.COMMENTS, key, ReviewView.toHeader(comment));
    tables.put(ReviewTables.COMMENT_BODIES, key, comment.getBody());
    LegacyDrafts.addComment(tables, comment);
    putIndexKey(ReviewIndex.byComment(comment.getId()));
    // Another site may have applied an older record before its upgrade, and the counts must agree.
    if (previous.isEmpty()
        && comment.getKind() == Comment.Kind.INLINE
        && context.record().getFormatVersion() >= 4) {
      ThreadSummaries.addComment(tables, comment);
    }
    int delta = countVisible(comment) - previous.map(ReviewChanges::countVisible).orElse(0);
    recordActivity(
        comment.getKind() == Comment.Kind.GENERAL ? delta : 0,
        comment.getKind() == Comment.Kind.INLINE ? delta : 0);
  }

  private void applyStatus(CommitStatus status) {
    tables.put(
        ReviewTables.STATUSES,
        addStamp(Key.of(status.getCommitId()), CommitStatuses.getOrderStamp(status)),
        status);
    ConcurrentStatuses.applyStatus(context, status);
    Key runKey = Key.of(status.getCheckRun().getId());
    if (status.hasCheckRun()
        && tables
            .find(ReviewTables.CHECK_RUNS, runKey)
            .filter(stored ->
                StampOrder.ASCENDING.compare(stored.getCreated(), status.getCreated()) > 0)
            .isEmpty()) {
      tables.put(ReviewTables.CHECK_RUNS, runKey, status);
    }
  }

  private void applyAutoMerge(AutoMerge request) {
    tables.put(ReviewTables.AUTO_MERGES, Key.of(number).add(context.record().getOrigin()), request);
    indexLocalAutoMerge(tables, view, view.getReview(number));
  }

  private void applyQueueEntry(MergeQueueEntry entry) {
    context.checkFromPrimary("an entry of a merge queue");
    tables.putOrDelete(ReviewTables.QUEUE_ENTRIES, Key.of(number), entry, entry.hasRequest());
    indexLocalAutoMerge(tables, view, view.getReview(number));
  }

  static void indexLocalAutoMerge(MutableTables tables, ReviewView view, Review review) {
    int number = review.getNumber();
    MutableTables shardTables = tables.withProject(ShardView.SHARD_TABLES_ID);
    Key projectKey = Key.of(tables.projectId());
    if (view.findAutoMerge(review, view.project().site()).isPresent()
        || (view.project().isPrimary()
            && tables.find(ReviewTables.QUEUE_ENTRIES, Key.of(number)).isPresent())) {
      tables.put(ReviewTables.LOCAL_AUTO_MERGES, Key.of(number), (long) number);
      shardTables.put(ReviewTables.AUTO_MERGE_PROJECTS, projectKey, tables.projectId());
    } else if (tables.find(ReviewTables.LOCAL_AUTO_MERGES, Key.of(number)).isPresent()) {
      tables.delete(ReviewTables.LOCAL_AUTO_MERGES, Key.of(number));
      if (tables
          .findFirst(ReviewTables.LOCAL_AUTO_MERGES, Key.EMPTY, ScanOrder.ASCENDING)
          .isEmpty()) {
        shardTables.delete(ReviewTables.AUTO_MERGE_PROJECTS, projectKey);
      }
    }
  }

  private void appendEvent(ReviewEvent event) {
    // Writing a known label again would make all reviews with that label depend on each other.
    if (event.getKind() == ReviewEvent.Kind.LABEL_ADDED
        && tables.find(ReviewTables.LABELS, Key.of(event.getDetail())).isEmpty()) {
      tables.put(ReviewTables.LABELS, Key.of(event.getDetail()), event.getDetail());
    }
    tables.put(ReviewTables.EVENTS, createEventKey(number, event), event);
  }

  public static boolean hasEvent(ReviewView view, int number, ReviewEvent event) {
    return view.project()
        .tables()
        .find(ReviewTables.EVENTS, createEventKey(number, event))
        .filter(stored ->
            stored.getStamp().equals(event.getStamp()) && stored.getKind() == event.getKind())
        .isPresent();
  }

  private static Key createEventKey(int number, ReviewEvent event) {
    return addStamp(Key.of(number), event.getStamp()).add(event.getIndex());
  }

  private void recordActivity(int generalCommentDelta, int inlineCommentDelta) {
    ReviewActivity previous = view.getActivity(number);
    long timeMillis = Math.max(previous.getUpdatedAtMillis(), context.record().getTimeMillis());
    tables.put(
        ReviewTables.ACTIVITY,
        Key.of(number),
        ReviewActivity.newBuilder()
            .setUpdatedAtMillis(timeMillis)
            .setGeneralCommentCount(previous.getGeneralCommentCount() + generalCommentDelta)
            .setInlineCommentCount(previous.getInlineCommentCount() + inlineCommentDelta)
            .build());
    tables.delete(
        ReviewTables.INDEX,
        ReviewIndex.BY_UPDATE_TIME.add(previous.getUpdatedAtMillis()).add(number));
    putIndexKey(ReviewIndex.BY_UPDATE_TIME.add(timeMillis).add(number));
  }

  /** Equal stamps come from one record, whose later change wins. */
  private <V> void putIfLatest(Table<V> table, long id, V value, Function<V, WriteStamp> getStamp) {
    Key key = Key.of(number).add(id);
    WriteStamp current =
        tables.find(table, key).map(getStamp).orElse(WriteStamp.getDefaultInstance());
    if (StampOrder.ASCENDING.compare(getStamp.apply(value), current) >= 0) {
      tables.put(table, key, value);
    }
  }

  private void putIndexKey(Key key) {
    tables.put(ReviewTables.INDEX, key, (long) number);
  }

  private static Key addStamp(Key prefix, WriteStamp stamp) {
    return prefix.add(stamp.getLogicalTime()).add(stamp.getSite());
  }

  private static int countVisible(Comment comment) {
    return comment.getDeleted() ? 0 : 1;
  }
}

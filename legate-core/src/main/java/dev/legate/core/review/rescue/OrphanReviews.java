package dev.legate.core.review.rescue;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Contribution;
import dev.legate.core.proto.OrphanDraft;
import dev.legate.core.proto.OrphanReview;
import dev.legate.core.proto.OrphanReviewChange;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.RegisterWrite;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.core.review.ReviewTables;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.branch.SourceHistory;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.review.vote.RegisterRows;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads from a site's copy what {@link ReviewRescue} needs to know of that history. */
public final class OrphanReviews {
  /** A stored value as the change that would write it, with its record and its author. */
  public record Row(ReviewChange change, WriteStamp stamp, ReviewUser user) {}

  private OrphanReviews() {}

  public static OrphanReviewChange describeChange(ProjectView copy, ReviewChange change) {
    OrphanReviewChange.Builder described = OrphanReviewChange.newBuilder().setChange(change);
    if (change.getNumber() != 0) {
      Comment comment = change.getComment();
      OrphanReview.Builder review =
          describeReview(
              copy,
              change.getNumber(),
              Stream.of(
                  comment.getRevision(),
                  comment.getAnchor().getRevision(),
                  change.getRegisterWrite().getValue().getVote().getRevision()));
      if (change.hasUpdate()) {
        review.addAllPreviousEvents(
            listLastEvents(
                new ReviewView(copy),
                change.getNumber(),
                change.getUpdate().getReview().getUpdated().getLogicalTime()));
      }
      described.setReview(review);
    }
    if (change.hasUpdate()) {
      described
          .getChangeBuilder()
          .getUpdateBuilder()
          .getReviewBuilder()
          .getCurrentRevisionBuilder()
          .clearRescuedContributions()
          .addAllRescuedContributions(
              listContributions(new ReviewView(copy), change.getUpdate().getReview()));
    } else if (change.hasRelease()) {
      Release release = change.getRelease();
      described.setTagObjectId(getTagObjectId(copy, release, release.getUpdated()));
    } else if (change.hasAsset()) {
      new Releases(copy)
          .findRelease(change.getAsset().getReleaseId())
          .ifPresent(release ->
              described
                  .setRelease(release.toBuilder().clearBody())
                  .setTagObjectId(getTagObjectId(copy, release, change.getAsset().getUpdated())));
    }
    return described.build();
  }

  public static OrphanDraft describeDraft(ProjectView copy, String site, int number, long userId) {
    ReviewDraft draft = Drafts.getAtSite(copy, site, number, userId);
    Stream<Integer> revisions =
        Stream.concat(
            Stream.of(draft.getRevision()),
            draft.getCommentsList().stream().map(comment -> comment.getAnchor().getRevision()));
    return OrphanDraft.newBuilder()
        .setSite(site)
        .setUserId(userId)
        .setDraft(draft)
        .setReview(describeReview(copy, number, revisions))
        .build();
  }

  /** Returns the drafts of the copy's own site. */
  public static List<OrphanDraft> listDrafts(ProjectView copy) {
    List<OrphanDraft> drafts = new ArrayList<>();
    Drafts.forEachKey(
        copy, (number, userId) -> drafts.add(describeDraft(copy, copy.site(), number, userId)));
    return drafts;
  }

  /** Visits the rows of all reviews, statuses and releases, each review before its comments. */
  public static void forEachRow(ProjectView copy, Consumer<Row> visitor) {
    ReviewView view = new ReviewView(copy);
    for (int number : view.listNumbers()) {
      forEachUpdate(view, view.getReview(number), visitor);
      for (Comment header : view.listAllCommentHeaders(number)) {
        // A reply needs its thread, so an edited comment also goes with the record that created it.
        Stream.of(header.getCreated(), header.getEdited())
            .filter(stamp -> stamp.getLogicalTime() > 0)
            .map(stamp ->
                new Row(
                    newChange(number).setComment(view.loadBody(header)).build(),
                    stamp,
                    header.getAuthor()))
            .forEach(visitor);
      }
      forEachRegisterWrite(view, number, visitor);
      for (ThreadResolution row : copy.tables().list(ReviewTables.RESOLUTIONS, Key.of(number))) {
        visitor.accept(
            new Row(newChange(number).setResolution(row).build(), row.getStamp(), row.getUser()));
      }
    }
    view.forEachStatus(row ->
        visitor.accept(
            new Row(newChange(0).setStatus(row).build(), row.getCreated(), row.getCreator())));
    new Releases(copy)
        .forEachRelease(row ->
            visitor.accept(
                new Row(newChange(0).setRelease(row).build(), row.getUpdated(), row.getAuthor())));
    new ReleaseAssets(copy)
        .forEachAsset(row ->
            visitor.accept(
                new Row(newChange(0).setAsset(row).build(), row.getUpdated(), row.getUploader())));
  }

  /** Returns the last event of each kind before {@code logicalTime}. */
  static List<ReviewEvent> listLastEvents(ReviewView view, int number, long logicalTime) {
    Map<ReviewEvent.Kind, ReviewEvent> eventsByKind = new EnumMap<>(ReviewEvent.Kind.class);
    view.streamEvents(number)
        .takeWhile(event -> event.getStamp().getLogicalTime() < logicalTime)
        .forEach(event ->
            eventsByKind.put(
                event.getKind(),
                ReviewEvent.newBuilder()
                    .setKind(event.getKind())
                    .setStamp(event.getStamp())
                    .build()));
    return List.copyOf(eventsByKind.values());
  }

  /**
   * Returns the contributions to the current revision of {@code review}. Until its facts are
   * stored, everybody who has pushed to the review counts.
   */
  private static List<Contribution> listContributions(ReviewView view, Review review) {
    Revision revision = view.getRevision(review, review.getCurrentRevision().getNumber());
    if (revision.hasFacts()) {
      return revision.getFacts().getContributionsList();
    }
    List<Revision> revisions =
        view.listRevisions(review.getNumber()).stream()
            .filter(earlier -> earlier.getNumber() <= revision.getNumber())
            .toList();
    Stream<Contribution> known =
        revisions.stream()
            .flatMap(earlier ->
                Stream.concat(
                    earlier.getRescuedContributionsList().stream(),
                    earlier.getFacts().getContributionsList().stream()));
    return Streams.concat(
            known.map(Contribution::getLogin),
            revisions.stream().map(earlier -> earlier.getUploader().getLogin()),
            SourceHistory.streamPushes(view, review, revision).map(RefHistoryEntry::getUser))
        .filter(login -> !login.isEmpty() && !login.equals(review.getAuthor().getLogin()))
        .distinct()
        .map(login -> Contribution.newBuilder().setLogin(login).build())
        .toList();
  }

  /** Returns the object that the tag of {@code release} named at {@code stamp}, or "". */
  private static String getTagObjectId(ProjectView copy, Release release, WriteStamp stamp) {
    return copy.refs()
        .streamHistoryBackward(RefNames.TAG_PREFIX + release.getTagName())
        // An earlier rescue has kept the stamp, but has replayed the tag at its own time.
        .filter(update ->
            (update.getOriginalTimeMillis() != 0 && !update.getSite().equals(stamp.getSite()))
                ? update.getOriginalTimeMillis() * 1000 <= stamp.getLogicalTime()
                : SourceHistory.precedesStamp(update, stamp))
        .findFirst()
        .map(RefHistoryEntry::getNewId)
        .orElse("");
  }

  /** Rebuilds the update of each record from its events. Each has the review's last text. */
  private static void forEachUpdate(ReviewView view, Review last, Consumer<Row> visitor) {
    List<WriteStamp> registerStamps =
        Lists.transform(
            RegisterRows.listValues(view.project().tables(), last.getNumber()),
            RegisterValue::getStamp);
    view.streamEvents(last.getNumber())
        .collect(groupingBy(ReviewEvent::getStamp, LinkedHashMap::new, toList()))
        .forEach((stamp, events) -> {
          if (registerStamps.contains(stamp)
              && events.stream()
                  .map(ReviewEvent::getKind)
                  .allMatch(RegisterRescue.EVENTS::contains)) {
            events.forEach(event ->
                visitor.accept(
                    new Row(
                        newChange(last.getNumber()).setEvent(event).build(),
                        stamp,
                        event.getActor())));
            return;
          }
          Review.Builder review =
              last.toBuilder()
                  .setUpdated(stamp)
                  .setCurrentRevision(view.getRevision(last, events.getLast().getRevision()));
          if (stamp.getLogicalTime() < last.getClosed().getLogicalTime()) {
            review.setState(Review.State.OPEN);
          }
          ReviewUpdate.Builder update =
              ReviewUpdate.newBuilder().setReview(review).addAllEvents(events);
          visitor.accept(
              new Row(
                  newChange(last.getNumber()).setUpdate(update).build(),
                  stamp,
                  events.getFirst().getActor()));
        });
  }

  /**
   * A register does not keep the values that it replaced. Each had the stamp of an event or of a
   * summary, and the primary ignores the stamps that are not in the register.
   */
  private static void forEachRegisterWrite(ReviewView view, int number, Consumer<Row> visitor) {
    List<RegisterValue> values = RegisterRows.listValues(view.project().tables(), number);
    Map<WriteStamp, ReviewUser> writers = new LinkedHashMap<>();
    view.streamEvents(number)
        .filter(event -> RegisterRescue.EVENTS.contains(event.getKind()))
        .forEach(event -> writers.put(event.getStamp(), event.getActor()));
    view.listAllCommentHeaders(number).stream()
        .filter(header -> header.getVerdict() != Verdict.NO_VERDICT)
        .forEach(header -> writers.put(header.getCreated(), header.getAuthor()));
    for (RegisterValue value : values) {
      Set<WriteStamp> replaced =
          new LinkedHashSet<>(value.hasDismissal() ? Set.of() : writers.keySet());
      values.stream()
          .filter(other -> RegisterRows.isSameRegister(value, other))
          .forEach(other -> replaced.remove(other.getStamp()));
      RegisterWrite.Builder write =
          RegisterWrite.newBuilder().setValue(value).addAllReplaced(replaced);
      visitor.accept(
          new Row(
              newChange(number).setRegisterWrite(write).build(),
              value.getStamp(),
              writers.getOrDefault(value.getStamp(), ReviewUser.getDefaultInstance())));
    }
  }

  private static OrphanReview.Builder describeReview(
      ProjectView copy, int number, Stream<Integer> revisionNumbers) {
    OrphanReview.Builder review = OrphanReview.newBuilder().setNumber(number);
    new ReviewView(copy).findReview(number).map(Review::getCreated).ifPresent(review::setCreated);
    revisionNumbers
        .distinct()
        .flatMap(revision ->
            copy.tables().find(ReviewTables.REVISIONS, Key.of(number).add(revision)).stream())
        .forEach(review::addRevisions);
    return review;
  }

  private static ReviewChange.Builder newChange(int number) {
    return ReviewChange.newBuilder().setNumber(number);
  }
}

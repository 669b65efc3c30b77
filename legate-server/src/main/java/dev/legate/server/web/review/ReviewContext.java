package dev.legate.server.web.review;

import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.comment.Drafts;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.RouteHandler;
import dev.legate.server.merge.CountedStatuses;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** One review in one snapshot, as one user sees it. Valid while the snapshot is open. */
public record ReviewContext(
    ProjectAccess access, ReviewSnapshot snapshot, Review review, ReviewDraft draft) {
  static final String PATH = "/{owner}/{repo}/pull/{number}";

  /** Services check the further permissions that their writes need. */
  static final AccessRule RULE = AccessRule.project(Permission.READ);

  private static final int MAX_STATUS_COUNT = 100;
  private static final int MAX_SCANNED_EVENT_COUNT = 200;

  interface Handler {
    void handle(RequestContext request, ReviewContext context) throws IOException;
  }

  /** Returns a route handler that runs {@code handler} on the review that the path names. */
  static RouteHandler createHandler(ReviewStore store, Handler handler) {
    return request ->
        store.read(
            request.access().projectId(),
            snapshot -> {
              Review review = snapshot.reviews().getReview(getNumber(request));
              ReviewDraft draft =
                  Drafts.getDraft(snapshot.project(), review.getNumber(), request.principal().id());
              handler.handle(request, new ReviewContext(request.access(), snapshot, review, draft));
              return review;
            });
  }

  static int getNumber(RequestContext request) {
    return request.pathParamAsInt("number");
  }

  public ReviewView reviews() {
    return snapshot.reviews();
  }

  public int number() {
    return review.getNumber();
  }

  public int currentRevision() {
    return review.getCurrentRevision().getNumber();
  }

  public String owner() {
    return reviews().getOwner(review);
  }

  public String url() {
    return Urls.toReview(access.project(), number());
  }

  /** Returns the URL of the diff between two revisions. A {@code from} of 0 is the base. */
  public String getFilesUrl(int from, int to) {
    return url() + "/files?" + new RevisionSelection(from, to).formatQuery();
  }

  public String getThreadUrl(ThreadView thread) {
    return url() + "/threads/" + thread.id();
  }

  /** Returns the source of the parts that every tab of the review keeps current. */
  public String getUpdatesUrl() {
    return url() + "/updates?version=" + review.getVersion();
  }

  /** Returns the first statuses that count for {@code commitId}, with the successful ones last. */
  public Slice<CommitStatus> listStatuses(String commitId) {
    List<CommitStatus> statuses =
        CountedStatuses.listByContext(snapshot, review, commitId).stream()
            // The blockers already name each missing status.
            .filter(status -> status.getId() != 0)
            .toList();
    List<CommitStatus> first =
        statuses.stream()
            .sorted(Comparator.comparing(status -> status.getState() == CommitStatus.State.SUCCESS))
            .limit(MAX_STATUS_COUNT)
            .toList();
    return new Slice<>(first, 1, first.size() < statuses.size(), url());
  }

  /** Returns the commit that the merge queue is testing for the review. */
  public Optional<String> findQueuedCommitId() {
    return new MergeQueueView(reviews())
        .findEntry(review)
        .map(MergeQueueEntry::getCommitId)
        .filter(commitId -> !commitId.isEmpty());
  }

  /** Returns why the server canceled the latest request to merge this revision when ready. */
  public Optional<String> findAutoMergeFailure() {
    return reviews().listLatestEvents(number(), MAX_SCANNED_EVENT_COUNT).reversed().stream()
        .filter(event ->
            event.getKind() == ReviewEvent.Kind.AUTO_MERGE_ENABLED
                || event.getKind() == ReviewEvent.Kind.AUTO_MERGE_CANCELED)
        .findFirst()
        .filter(event -> event.getRevision() == currentRevision() && !event.getDetail().isEmpty())
        .map(ReviewEvent::getDetail);
  }

  public int countComments() {
    ReviewActivity activity = reviews().getActivity(number());
    return activity.getGeneralCommentCount() + activity.getInlineCommentCount();
  }

  public boolean isFinal(WriteStamp stamp) {
    return snapshot.project().isFinal(stamp.getSite(), stamp.getSequence());
  }

  /** Returns whether the user's vote has yet to reach the primary. */
  public boolean hasPendingVote() {
    return Reviews.findVote(review, access.principal().id())
        .flatMap(vote -> reviews().findComment(vote.getSummaryId()))
        .filter(summary -> !isFinal(summary.getCreated()))
        .isPresent();
  }

  public boolean isCurrentUser(ReviewUser user) {
    return user.getId() == access.principal().id();
  }

  public boolean mayEdit() {
    return access.has(Permission.WRITE) || isCurrentUser(review.getAuthor());
  }
}

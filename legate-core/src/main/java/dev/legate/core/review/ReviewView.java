package dev.legate.core.review;

import com.google.common.collect.Lists;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.comment.CommentThread;
import dev.legate.core.review.comment.ThreadSummaries;
import dev.legate.core.review.vote.LegacyVotes;
import dev.legate.core.review.vote.RegisterRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a project's reviews, comments and commit statuses. */
public final class ReviewView {
  private static final Comparator<Comment> COMMENT_ORDER =
      Comparator.comparing(Comment::getCreated, StampOrder.ASCENDING)
          .thenComparingLong(Comment::getId);

  /** Loading this many reviews costs less than listing the numbers of the open ones. */
  private static final int MAX_UNFILTERED_COUNT = 16;

  private final ProjectView project;
  private final Tables tables;

  public ReviewView(ProjectView project) {
    this.project = project;
    this.tables = project.tables();
  }

  /** Returns the IDs of a shard's projects in which the local site has an active auto-merge. */
  public static List<Long> listAutoMergeProjects(KeyValueReader shard) {
    return new Tables(shard, ShardView.SHARD_TABLES_ID)
        .list(ReviewTables.AUTO_MERGE_PROJECTS, Key.EMPTY);
  }

  public ProjectView project() {
    return project;
  }

  /** Returns the owner's version of the review, with the values of its registers. */
  public Optional<Review> findReview(int number) {
    return tables
        .find(ReviewTables.REVIEWS, Key.of(number))
        .map(stored -> RegisterRows.resolveReview(tables, stored));
  }

  /** Returns the review, or refuses with {@code NOT_FOUND}. */
  public Review getReview(int number) {
    return findReview(number)
        .orElseThrow(() ->
            new RefusedException(Code.NOT_FOUND, "review #%d does not exist".formatted(number)));
  }

  /** Returns the site that holds the review's lease. */
  public String getOwner(Review review) {
    return project.leases().getOwner(Reviews.getScope(review));
  }

  /** Returns the revision of {@code vote}, unless the vote was cast in another history. */
  public Optional<Revision> findVotedRevision(Review review, Vote vote) {
    return tables
        .find(ReviewTables.REVISIONS, Key.of(review.getNumber()).add(vote.getRevision()))
        .filter(revision ->
            !vote.hasRevisionCreated() || vote.getRevisionCreated().equals(revision.getCreated()));
  }

  /** Visits reviews in the order of creation until the visitor returns false. */
  public void scanByCreationTime(StateFilter filter, ScanOrder order, Predicate<Review> visitor) {
    scanIndex(ReviewIndex.byCreationTime(filter), order, visitor);
  }

  /** Visits all reviews in the order of their last activity until the visitor returns false. */
  public void scanByUpdateTime(ScanOrder order, Predicate<Review> visitor) {
    scanIndex(ReviewIndex.BY_UPDATE_TIME, order, visitor);
  }

  /** Returns the numbers of all reviews, oldest first. */
  public List<Integer> listNumbers() {
    return tables.list(ReviewTables.INDEX, ReviewIndex.byCreationTime(StateFilter.ALL)).stream()
        .map(Long::intValue)
        .toList();
  }

  public List<Review> listOpenBySource(String branch) {
    return listIndexed(ReviewIndex.openBySource(branch));
  }

  public List<Review> listOpenByTarget(String branch) {
    return listIndexed(ReviewIndex.openByTarget(branch));
  }

  /** Like {@link #listOpenByTarget}, but holds one review at a time. */
  public Stream<Review> streamOpenByTarget(String branch) {
    return listOpenNumbersByTarget(branch).stream().map(this::getReview);
  }

  public List<Integer> listOpenNumbersByTarget(String branch) {
    return listIndexedNumbers(ReviewIndex.openByTarget(branch));
  }

  /** Returns whether {@code branch} is the target of a review that accepts a direct merge. */
  public boolean isActiveTarget(String branch) {
    return Stream.of(ReviewIndex.OPEN_BY_TARGET, ReviewIndex.DELETED_BY_TARGET)
        .anyMatch(index ->
            tables
                .findFirst(ReviewTables.INDEX, index.add(branch), ScanOrder.ASCENDING)
                .isPresent());
  }

  /** Returns the branches for which {@link #isActiveTarget} holds. */
  public List<String> listActiveTargets() {
    return Stream.of(ReviewIndex.OPEN_BY_TARGET, ReviewIndex.DELETED_BY_TARGET)
        .flatMap(index -> listTargets(index).stream())
        .distinct()
        .toList();
  }

  /** Returns the distinct targets in {@code index}, and reads one review of each. */
  private List<String> listTargets(Key index) {
    List<String> branches = new ArrayList<>();
    Key firstKey = index;
    while (true) {
      List<Long> numbers =
          tables.listRange(ReviewTables.INDEX, firstKey, index, ScanOrder.ASCENDING, 1);
      if (numbers.isEmpty()) {
        return branches;
      }
      branches.add(loadReviews(numbers).getFirst().getTargetBranch());
      firstKey = index.add(branches.getLast()).add(Long.MAX_VALUE);
    }
  }

  /** Returns the reviews that have a commit whose date is much later than its upload. */
  public List<Review> listPostdated() {
    return listIndexed(ReviewIndex.POSTDATED);
  }

  public List<Review> listByChangeId(String changeId) {
    return listIndexed(ReviewIndex.byChangeId(changeId));
  }

  /**
   * Returns the reviews that have a revision whose head is {@code commitId}. They can exceed the
   * heap, so the list reads a review from this view at each access.
   */
  public List<Review> listByHead(String commitId) {
    return Lists.transform(listNumbersByHead(commitId), this::getReview);
  }

  public List<Integer> listNumbersByHead(String commitId) {
    return listIndexedNumbers(ReviewIndex.byHead(commitId));
  }

  /** Streams the merged reviews among {@link #listByHead}, and loads few of the open ones. */
  public Stream<Review> streamMergedByHead(String commitId) {
    List<Integer> numbers = listNumbersByHead(commitId);
    Set<Integer> openNumbers =
        numbers.size() <= MAX_UNFILTERED_COUNT
            ? Set.of()
            : new HashSet<>(listIndexedNumbers(ReviewIndex.byCreationTime(StateFilter.OPEN)));
    return numbers.stream()
        .filter(number -> !openNumbers.contains(number))
        .map(this::getReview)
        .filter(review -> review.getState() == Review.State.MERGED);
  }

  /** Returns the other reviews to the same target that the same upload identifies. */
  public List<Review> listDuplicates(Review review) {
    if (!review.getSourceBranch().isEmpty()
        || !(Reviews.isSingleCommit(review) || Reviews.isOpen(review))) {
      return List.of();
    }
    Key prefix =
        Reviews.isSingleCommit(review)
            ? ReviewIndex.byChangeId(review.getChangeId())
            : ReviewIndex.openByTopic(review.getAuthor().getId(), review.getTopic());
    return listIndexed(prefix).stream()
        .filter(other -> other.getNumber() != review.getNumber())
        .filter(other -> other.getTargetBranch().equals(review.getTargetBranch()))
        .toList();
  }

  public List<Revision> listRevisions(int number) {
    return tables.list(ReviewTables.REVISIONS, Key.of(number));
  }

  public List<Revision> listLatestRevisions(int number, int limit) {
    Key prefix = Key.of(number);
    return tables.listRange(ReviewTables.REVISIONS, prefix, prefix, ScanOrder.DESCENDING, limit);
  }

  /** Returns the default instance if there is none, as for the first revision. */
  public Revision getPreviousRevision(Review review, Revision revision) {
    return tables
        .find(ReviewTables.REVISIONS, Key.of(review.getNumber()).add(revision.getNumber() - 1))
        .orElse(Revision.getDefaultInstance());
  }

  /** Returns a revision, the current one for 0, or refuses with {@code NOT_FOUND}. */
  public Revision getRevision(Review review, int revision) {
    if (revision == 0) {
      return review.getCurrentRevision();
    }
    return tables
        .find(ReviewTables.REVISIONS, Key.of(review.getNumber()).add(revision))
        .orElseThrow(() ->
            new RefusedException(
                Code.NOT_FOUND,
                "review #%d has no revision %d".formatted(review.getNumber(), revision)));
  }

  /** Returns the last {@code limit} events in {@link StampOrder#ASCENDING}. */
  public List<ReviewEvent> listLatestEvents(int number, int limit) {
    Key prefix = Key.of(number);
    return tables
        .listRange(ReviewTables.EVENTS, prefix, prefix, ScanOrder.DESCENDING, limit)
        .reversed();
  }

  /** Streams the events in {@link StampOrder#ASCENDING}. */
  public Stream<ReviewEvent> streamEvents(int number) {
    return tables.stream(ReviewTables.EVENTS, Key.of(number));
  }

  /** Visits the events in {@link StampOrder#ASCENDING} until the visitor returns false. */
  public void scanEvents(int number, Predicate<ReviewEvent> visitor) {
    tables.scan(ReviewTables.EVENTS, Key.of(number), ScanOrder.ASCENDING, visitor);
  }

  public ReviewActivity getActivity(int number) {
    return tables
        .find(ReviewTables.ACTIVITY, Key.of(number))
        .orElse(ReviewActivity.getDefaultInstance());
  }

  /**
   * Returns the headers of all comments, including deleted ones, in the order of their IDs. A
   * header has {@code body_length} instead of {@code body}; see {@link #loadBody}.
   */
  public List<Comment> listAllCommentHeaders(int number) {
    List<Comment> headers = new ArrayList<>();
    scanCommentHeaders(number, headers::add);
    return headers;
  }

  /** Visits what {@link #listAllCommentHeaders} returns, until the visitor returns false. */
  public void scanCommentHeaders(int number, Predicate<Comment> visitor) {
    tables.scan(
        ReviewTables.COMMENTS,
        Key.of(number),
        ScanOrder.ASCENDING,
        row -> visitor.test(toHeader(row)));
  }

  /** Returns the headers of the comments that are not deleted, in {@link StampOrder#ASCENDING}. */
  public List<Comment> listCommentHeaders(int number) {
    return listAllCommentHeaders(number).stream()
        .filter(comment -> !comment.getDeleted())
        .sorted(COMMENT_ORDER)
        .toList();
  }

  public List<Comment> listCommentHeaders(int number, Comment.Kind kind) {
    return listCommentHeaders(number).stream()
        .filter(comment -> comment.getKind() == kind)
        .toList();
  }

  /** Returns the whole comment that {@code header} stands for. */
  public Comment loadBody(Comment header) {
    Key key = Key.of(header.getReviewNumber()).add(header.getId());
    return tables
        .find(ReviewTables.COMMENT_BODIES, key)
        .map(body -> header.toBuilder().clearBodyLength().setBody(body).build())
        .or(() -> tables.find(ReviewTables.COMMENTS, key))
        .orElseThrow();
  }

  static Comment toHeader(Comment comment) {
    return comment.getBody().isEmpty()
        ? comment
        : comment.toBuilder().clearBody().setBodyLength(comment.getBody().length()).build();
  }

  /** Returns a comment that is not deleted, or refuses with {@code NOT_FOUND}. */
  public Comment getComment(long commentId) {
    return findComment(commentId)
        .filter(comment -> !comment.getDeleted())
        .orElseThrow(() ->
            new RefusedException(Code.NOT_FOUND, "comment %d does not exist".formatted(commentId)));
  }

  /**
   * Returns whether the vote of {@code summary} was dismissed, or arrived without replacing its
   * user's vote. A later vote neither dismisses it nor undoes its dismissal, as on GitHub.
   */
  public boolean isVoteDismissed(Review review, Comment summary) {
    // An imported vote is shown as it was cast, although only a veto counts.
    if (!summary.getImportKey().isEmpty()) {
      return streamEvents(review.getNumber())
          .anyMatch(event -> event.getDismissedSummaryId() == summary.getId());
    }
    long userId = summary.getAuthor().getId();
    Optional<Vote> counted = Reviews.findVote(review, userId);
    WriteStamp latest =
        counted
            .map(vote -> LegacyVotes.getSummaryStamp(tables, review.getNumber(), vote))
            .orElseGet(() ->
                findLastVote(review.getNumber(), header -> header.getAuthor().getId() == userId)
                    .orElse(summary)
                    .getCreated());
    int order = StampOrder.ASCENDING.compare(latest, summary.getCreated());
    if (order <= 0) {
      return order < 0 || counted.isEmpty();
    }
    return streamEvents(review.getNumber())
        .filter(event ->
            event.getKind() == ReviewEvent.Kind.VOTE_DISMISSED
                && event.getDetail().equals(summary.getAuthor().getLogin())
                && StampOrder.ASCENDING.compare(event.getStamp(), summary.getCreated()) > 0)
        .flatMap(dismissal -> findDismissedSummary(review.getNumber(), dismissal).stream())
        .anyMatch(header -> header.getId() == summary.getId());
  }

  /** Returns the header of the dismissed vote. Before format 6, that was its user's last one. */
  public Optional<Comment> findDismissedSummary(int number, ReviewEvent dismissal) {
    if (dismissal.getDismissedSummaryId() != 0) {
      return tables
          .find(ReviewTables.COMMENTS, Key.of(number).add(dismissal.getDismissedSummaryId()))
          .map(ReviewView::toHeader);
    }
    return findLastVote(
        number,
        header ->
            header.getAuthor().getLogin().equals(dismissal.getDetail())
                && StampOrder.ASCENDING.compare(header.getCreated(), dismissal.getStamp()) < 0);
  }

  private Optional<Comment> findLastVote(int number, Predicate<Comment> filter) {
    return listCommentHeaders(number).reversed().stream()
        .filter(header -> header.getVerdict() != Verdict.NO_VERDICT && filter.test(header))
        .findFirst();
  }

  /** Returns a comment, even a deleted one. */
  public Optional<Comment> findComment(long commentId) {
    return tables
        .find(ReviewTables.INDEX, ReviewIndex.byComment(commentId))
        .flatMap(number -> tables.find(ReviewTables.COMMENTS, Key.of(number).add(commentId)))
        .map(this::loadBody);
  }

  /** Returns an inline comment of the review, even a deleted one, or refuses. */
  public Comment getThreadMember(int number, long commentId) {
    return tables
        .find(ReviewTables.COMMENTS, Key.of(number).add(commentId))
        .filter(comment -> comment.getKind() == Comment.Kind.INLINE)
        .map(this::loadBody)
        .orElseThrow(() ->
            new RefusedException(
                Code.NOT_FOUND,
                "review #%d has no inline comment %d".formatted(number, commentId)));
  }

  /** Returns the count that a resolution covers, of the thread that has {@code commentId}. */
  public int countThreadComments(int number, long commentId) {
    return tables
        .find(ReviewTables.COMMENTS, Key.of(number).add(commentId))
        .map(header ->
            ThreadSummaries.getSummary(tables, number, header.getThreadId()).getCommentCount())
        .orElse(0);
  }

  public boolean isThreadResolved(int number, long threadId) {
    return ThreadSummaries.isResolved(tables, number, threadId);
  }

  /** Returns the inline threads, oldest first. */
  public List<CommentThread> listThreads(int number) {

    return listCommentHeaders(number, Comment.Kind.INLINE).stream()
        .collect(
            Collectors.groupingBy(Comment::getThreadId, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(thread ->
            new CommentThread(
                thread.getKey(),
                thread.getValue().getFirst().getAnchor(),
                List.copyOf(thread.getValue()),
                ThreadSummaries.isResolved(tables, thread.getValue())))
        .toList();
  }

  /** Returns the users whose turn it is. Closing a review ends all earlier turns. */
  public List<Attention> listAttention(int number) {
    long closingTime = getReview(number).getClosed().getLogicalTime();
    return tables.list(ReviewTables.ATTENTION, Key.of(number)).stream()
        .filter(entry -> entry.getRequired() && entry.getStamp().getLogicalTime() > closingTime)
        .toList();
  }

  /** Returns the active requests to merge when ready, at most one for each site. */
  public List<AutoMerge> listAutoMerges(Review review) {
    return tables.list(ReviewTables.AUTO_MERGES, Key.of(review.getNumber())).stream()
        .filter(request -> isActive(review, request))
        .toList();
  }

  public Optional<AutoMerge> findAutoMerge(Review review, String site) {
    return tables
        .find(ReviewTables.AUTO_MERGES, Key.of(review.getNumber()).add(site))
        .filter(request -> isActive(review, request));
  }

  public boolean hasSubmittedAutoMerge(Review review, String site) {
    return tables
        .find(ReviewTables.AUTO_MERGES, Key.of(review.getNumber()).add(site))
        .filter(
            request -> request.getSubmitted() && request.getMergeEpoch() == review.getMergeEpoch())
        .isPresent();
  }

  /**
   * Returns the reviews for which the local site has a request to merge when ready or a queue
   * entry.
   */
  public List<Integer> listLocalAutoMergeNumbers() {
    return Lists.transform(tables.list(ReviewTables.LOCAL_AUTO_MERGES, Key.EMPTY), Long::intValue);
  }

  /** Returns all statuses of a commit, newest first. */
  public List<CommitStatus> listStatuses(String commitId) {
    return tables.list(ReviewTables.STATUSES, Key.of(commitId)).reversed();
  }

  public Optional<CommitStatus> findCheckRun(long id) {
    return tables.find(ReviewTables.CHECK_RUNS, Key.of(id));
  }

  public void forEachStatus(Consumer<CommitStatus> visitor) {
    tables.forEach(ReviewTables.STATUSES, visitor);
  }

  /** Searches from the newest status, so a recent one is found at once. */
  public Optional<CommitStatus> findStatus(String commitId, long statusId) {
    List<CommitStatus> matches = new ArrayList<>();
    tables.scan(
        ReviewTables.STATUSES,
        Key.of(commitId),
        ScanOrder.DESCENDING,
        status -> {
          if (status.getId() == statusId) {
            matches.add(status);
          }
          return matches.isEmpty();
        });
    return matches.stream().findFirst();
  }

  /** Returns the status that counts for each context. Contexts ignore case, as on GitHub. */
  public List<CommitStatus> listLatestStatuses(String commitId) {
    Map<String, CommitStatus> byContext = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    tables.scan(
        ReviewTables.STATUSES,
        Key.of(commitId),
        ScanOrder.DESCENDING,
        status -> {
          byContext.putIfAbsent(status.getContext(), status);
          return true;
        });
    return List.copyOf(byContext.values());
  }

  /** Returns every label that a review of the project ever had. */
  public List<String> listLabels() {
    return tables.list(ReviewTables.LABELS, Key.EMPTY);
  }

  public boolean hasRevisionWithHead(Review review, String commitId) {
    return tables
        .find(ReviewTables.INDEX, ReviewIndex.byHead(commitId).add(review.getNumber()))
        .isPresent();
  }

  public List<Review> listIndexed(Key prefix) {
    return loadReviews(tables.list(ReviewTables.INDEX, prefix));
  }

  private List<Review> loadReviews(List<Long> numbers) {
    return numbers.stream().map(number -> getReview(number.intValue())).toList();
  }

  private List<Integer> listIndexedNumbers(Key prefix) {
    return Lists.transform(tables.list(ReviewTables.INDEX, prefix), Long::intValue);
  }

  private void scanIndex(Key prefix, ScanOrder order, Predicate<Review> visitor) {
    tables.scan(
        ReviewTables.INDEX, prefix, order, number -> visitor.test(getReview(number.intValue())));
  }

  private boolean isActive(Review review, AutoMerge request) {
    return !project.mayLackLaterRecords(
            request.getStamp().getSite(), request.getStamp().getSequence())
        && !request.getCanceled()
        && request.getMergeEpoch() == review.getMergeEpoch();
  }
}

package dev.legate.server.review;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.browse.CommitInfo;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Finds the reviews that contain a commit, and the one whose merge created it. */
public final class CommitReviews {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** Exceeds the skew up to which {@link RevisionAnalyzer} does not mark a commit as postdated. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(7);

  private final ReviewSnapshot snapshot;
  private final RevWalk walk;
  private final RevCommit commit;
  private final Deadline deadline = Deadline.after(TIMEOUT);
  private final Map<String, Optional<String>> firstTipsByRef = new HashMap<>();

  private CommitReviews(ReviewSnapshot snapshot, RevWalk walk, RevCommit commit) {
    this.snapshot = snapshot;
    this.walk = walk;
    this.commit = commit;
  }

  /** Returns the review numbers in ascending order. */
  public static List<Integer> listNumbers(ReviewSnapshot snapshot, ObjectId commitId)
      throws IOException {
    // Otherwise one review with huge messages would fail the search for every commit.
    ReaderMemory.getWorkingSet(snapshot.reader()).assumeStreaming();
    try (RevWalk walk = new RevWalk(snapshot.reader())) {
      RevCommit commit = walk.parseCommit(commitId);
      walk.setRetainBody(false);
      return new CommitReviews(snapshot, walk, commit).searchReviews();
    }
  }

  private List<Integer> searchReviews() throws IOException {
    ReviewView reviews = snapshot.reviews();
    Set<Integer> numbers = new TreeSet<>(reviews.listNumbersByHead(commit.name()));
    for (int number : listCandidateNumbers()) {
      if (deadline.isExpired()) {
        throw new RefusedException(
            Code.INVALID,
            "the search for the reviews of %s exceeded its timeout of %d s"
                .formatted(commit.name(), TIMEOUT.toSeconds()));
      }
      if (isAssociated(reviews.getReview(number))) {
        numbers.add(number);
      }
    }
    return List.copyOf(numbers);
  }

  /** Returns the reviews that changed after the commit's date, and those with a later commit. */
  private Set<Integer> listCandidateNumbers() {
    ReviewView reviews = snapshot.reviews();
    // An archived project may have reviews of an earlier format, whose facts it cannot store.
    Instant minTime =
        snapshot.project().isClosed()
            ? Instant.EPOCH
            : Comparators.min(CommitInfo.from(commit).committer().time(), Instant.now())
                .minus(MAX_CLOCK_SKEW);
    Set<Integer> numbers =
        new LinkedHashSet<>(Lists.transform(reviews.listPostdated(), Review::getNumber));
    reviews.scanByUpdateTime(
        ScanOrder.DESCENDING,
        review -> {
          long updateMillis = reviews.getActivity(review.getNumber()).getUpdatedAtMillis();
          boolean recent = !Instant.ofEpochMilli(updateMillis).isBefore(minTime);
          if (recent) {
            numbers.add(review.getNumber());
          }
          return recent;
        });
    return numbers;
  }

  private boolean isAssociated(Review review) throws IOException {
    String targetRef = Reviews.getTargetRef(review);
    if (!firstTipsByRef.containsKey(targetRef)) {
      firstTipsByRef.put(targetRef, findFirstTipWithCommit(targetRef));
    }
    Optional<String> firstTip = firstTipsByRef.getOrDefault(targetRef, Optional.empty());
    return firstTip.isPresent()
        ? firstTip.get().equals(review.getMergeCommitId())
        : !Reviews.isSingleCommit(review)
            && RevisionRanges.findCommits(snapshot, review).orElse(List.of()).contains(commit);
  }

  /**
   * Searches the ref's history exponentially from its end, so a recent commit needs short walks.
   */
  private Optional<String> findFirstTipWithCommit(String ref) throws IOException {
    long version = snapshot.project().refs().getState(ref).getVersion();
    if (!hasCommit(ref, version)) {
      return Optional.empty();
    }
    long step = 1;
    while (step > 0) {
      if (hasCommit(ref, version - step)) {
        version -= step;
        step *= 2;
      } else {
        step /= 2;
      }
    }
    return findTip(ref, version);
  }

  private boolean hasCommit(String ref, long version) throws IOException {
    Optional<String> tip = version > 0 ? findTip(ref, version) : Optional.empty();
    try {
      return tip.isPresent()
          && walk.isMergedInto(commit, walk.parseCommit(ObjectId.fromString(tip.get())));
    } catch (MissingObjectException _) {
      // The tip was overwritten and pruned.
      return false;
    }
  }

  /** Returns the tip after the update {@code version}, or before it if that is a deletion. */
  private Optional<String> findTip(String ref, long version) {
    return snapshot.project().refs().listHistory(ref, version, 1).stream()
        .map(entry -> entry.getNewId().isEmpty() ? entry.getOldId() : entry.getNewId())
        .findFirst();
  }
}

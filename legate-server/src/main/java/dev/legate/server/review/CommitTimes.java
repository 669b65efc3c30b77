package dev.legate.server.review;

import com.google.common.collect.Comparators;
import dev.legate.core.proto.Review;
import dev.legate.server.browse.CommitInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Bounds the time at which a commit was made, although any committer's clock may be wrong. A commit
 * is newer than its ancestors, and one that a merge created has the time of a server's clock.
 */
final class CommitTimes {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(7);
  private static final int MAX_ANCESTOR_COUNT = 1000;

  /** For the commit and each first-parent ancestor, the earliest commit time up to that one. */
  private final Map<String, Instant> minTimesByCommitId = new HashMap<>();

  private final Predicate<String> isUploaded;
  private Instant lowerBound = Instant.EPOCH;

  /** {@code isUploaded} tests whether a commit ID is the head of a revision. */
  CommitTimes(ObjectReader reader, ObjectId commitId, Predicate<String> isUploaded)
      throws IOException {
    this.isUploaded = isUploaded;
    try (RevWalk walk = new RevWalk(reader)) {
      RevCommit commit = walk.parseCommit(commitId);
      Instant minTime = Instant.MAX;
      while (true) {
        minTime = Comparators.min(minTime, CommitInfo.from(commit).committer().time());
        minTimesByCommitId.put(commit.name(), minTime);
        if (commit.getParentCount() == 0) {
          return;
        }
        if (minTimesByCommitId.size() > MAX_ANCESTOR_COUNT) {
          lowerBound = minTime.isAfter(Instant.now()) ? Instant.EPOCH : minTime;
          return;
        }
        commit.disposeBody();
        commit = walk.parseCommit(commit.getParent(0));
      }
    }
  }

  /** Raises the lower bound if the merge of {@code review} created the commit or an ancestor. */
  void recordMerge(Review review) {
    Instant minTime = minTimesByCommitId.get(review.getMergeCommitId());
    if (minTime != null && !isUploaded.test(review.getMergeCommitId())) {
      // A merge that was pushed has its committer's time.
      Instant mergeTime = Instant.ofEpochMilli(review.getClosed().getTimeMillis());
      lowerBound = Comparators.max(lowerBound, Comparators.min(minTime, mergeTime));
    }
  }

  Instant getLowerBound() {
    return lowerBound.minus(MAX_CLOCK_SKEW);
  }
}

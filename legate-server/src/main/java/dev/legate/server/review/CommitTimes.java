package dev.legate.server.review;

import com.google.common.collect.Comparators;
import dev.legate.server.browse.CommitInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Bounds the time at which a commit was made, although its committer's clock may be wrong. */
final class CommitTimes {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(7);
  private static final int MAX_ANCESTOR_COUNT = 1000;

  private CommitTimes() {}

  /**
   * A commit is newer than its ancestors, and another committer's has the time of another clock.
   */
  static Instant findLowerBound(ObjectReader reader, ObjectId commitId) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      RevCommit commit = walk.parseCommit(commitId);
      CommitInfo.Signature committer = CommitInfo.from(commit).committer();
      Instant minTime = committer.time();
      for (int ancestorCount = 0; ancestorCount < MAX_ANCESTOR_COUNT; ancestorCount++) {
        if (commit.getParentCount() == 0) {
          return Instant.EPOCH;
        }
        commit.disposeBody();
        commit = walk.parseCommit(commit.getParent(0));
        CommitInfo.Signature ancestorCommitter = CommitInfo.from(commit).committer();
        minTime = Comparators.min(minTime, ancestorCommitter.time());
        if (!ancestorCommitter.email().equals(committer.email())) {
          break;
        }
      }
      return minTime.isAfter(Instant.now()) ? Instant.EPOCH : minTime.minus(MAX_CLOCK_SKEW);
    }
  }
}

package dev.legate.server.review;

import dev.legate.server.browse.CommitInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;

/** Bounds the time at which a commit was made, although its committer's clock may be wrong. */
final class CommitTimes {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(7);

  private CommitTimes() {}

  static Instant findLowerBound(ObjectReader reader, ObjectId commitId) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      Instant time = CommitInfo.from(walk.parseCommit(commitId)).committer().time();
      return time.isAfter(Instant.now()) ? Instant.EPOCH : time.minus(MAX_CLOCK_SKEW);
    }
  }
}

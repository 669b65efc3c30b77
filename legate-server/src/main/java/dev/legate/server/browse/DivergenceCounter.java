package dev.legate.server.browse;

import dev.legate.server.review.NewCommits;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Compares many branches with one base, and reads a bounded number of commits for all of them. */
public final class DivergenceCounter implements AutoCloseable {
  private static final int MAX_COMMIT_COUNT = 20_000;

  /** The counts of commits that only the branch has, and that only the base has. */
  public record Divergence(int aheadCount, int behindCount) {}

  private final RevWalk walk;
  private int commitCount;

  public DivergenceCounter(Repository repository) {
    walk =
        new RevWalk(repository) {
          @Override
          protected RevCommit createCommit(AnyObjectId id) {
            if (++commitCount > MAX_COMMIT_COUNT) {
              throw new CommitLimitException();
            }
            return super.createCommit(id);
          }
        };
    walk.setRetainBody(false);
  }

  /** Returns empty once the limit of commits is reached. */
  public Optional<Divergence> countCommits(ObjectId baseId, ObjectId tipId) throws IOException {
    if (commitCount > MAX_COMMIT_COUNT) {
      return Optional.empty();
    }
    try {
      RevCommit base = walk.parseCommit(baseId);
      RevCommit tip = walk.parseCommit(tipId);
      return Optional.of(
          new Divergence(
              NewCommits.listCommits(walk, tip, List.of(base)).size(),
              NewCommits.listCommits(walk, base, List.of(tip)).size()));
    } catch (CommitLimitException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    walk.close();
  }

  private static final class CommitLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}

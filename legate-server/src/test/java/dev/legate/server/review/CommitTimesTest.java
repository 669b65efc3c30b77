package dev.legate.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testsupport.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CommitTimesTest {
  private static final Instant TRUE_TIME = Instant.parse("2020-01-01T00:00:00Z");
  private static final Instant WRONG_TIME = TRUE_TIME.plus(Duration.ofDays(365));

  @AutoClose
  private final Repository repository = new InMemoryRepository(new DfsRepositoryDescription());

  @AutoClose private final ObjectInserter inserter = repository.newObjectInserter();
  @AutoClose private final ObjectReader reader = inserter.newReader();

  @Test
  void checksFastClockAgainstAnotherCommitter() throws IOException {
    ObjectId base = insertCommit("ben", TRUE_TIME, insertCommit("ben", Instant.EPOCH));
    ObjectId head = insertCommit("asha", WRONG_TIME, insertCommit("asha", WRONG_TIME, base));

    assertThat(CommitTimes.findLowerBound(reader, head))
        .isBetween(TRUE_TIME.minus(Duration.ofDays(7)), TRUE_TIME);
  }

  @Test
  void hasNoBoundForHistoryOfOneCommitter() throws IOException {
    ObjectId head = insertCommit("asha", WRONG_TIME, insertCommit("asha", WRONG_TIME));

    assertThat(CommitTimes.findLowerBound(reader, head)).isEqualTo(Instant.EPOCH);
  }

  @Test
  @ExpectedFailure(journal = "bug-commit-pulls-misses-review.md", message = "lower bound")
  void toleratesTwoCommittersWithFastClocks() throws IOException {
    ObjectId base = insertCommit("ben", WRONG_TIME, insertCommit("chen", TRUE_TIME));

    assertThat(CommitTimes.findLowerBound(reader, insertCommit("asha", WRONG_TIME, base)))
        .as("lower bound")
        .isBeforeOrEqualTo(TRUE_TIME);
  }

  private ObjectId insertCommit(String login, Instant time, ObjectId... parentIds)
      throws IOException {
    var committer = new PersonIdent(login, login + "@example.com", time, ZoneOffset.UTC);
    var commit = new CommitBuilder();
    commit.setTreeId(inserter.insert(new TreeFormatter()));
    commit.setParentIds(parentIds);
    commit.setAuthor(committer);
    commit.setCommitter(committer);
    return inserter.insert(commit);
  }
}

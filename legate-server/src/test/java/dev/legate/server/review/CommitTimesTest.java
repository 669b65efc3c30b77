package dev.legate.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.WriteStamp;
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
  void checksFastClocksAgainstAMerge() throws IOException {
    ObjectId merge = insertCommit("chen", TRUE_TIME, insertCommit("ben", Instant.EPOCH));
    ObjectId head = insertCommit("asha", WRONG_TIME, insertCommit("ben", WRONG_TIME, merge));

    assertThat(findLowerBound(head, merge, insertCommit("unrelated", WRONG_TIME)))
        .isBetween(TRUE_TIME.minus(Duration.ofDays(7)), TRUE_TIME);
  }

  @Test
  void checksPushedMergeAgainstTheTimeOfItsRecord() throws IOException {
    ObjectId merge = insertCommit("ben", WRONG_TIME, insertCommit("ben", WRONG_TIME));

    assertThat(findLowerBound(insertCommit("asha", WRONG_TIME, merge), merge))
        .isBetween(TRUE_TIME.minus(Duration.ofDays(7)), TRUE_TIME);
  }

  @Test
  void ignoresFastForwardToAnUploadedCommit() throws IOException {
    ObjectId head = insertCommit("asha", WRONG_TIME, insertCommit("ben", WRONG_TIME));
    var times = new CommitTimes(reader, head, head.name()::equals);

    times.recordMerge(createMergedReview(head));

    assertThat(times.getLowerBound()).isBeforeOrEqualTo(Instant.EPOCH);
  }

  @Test
  void hasNoBoundForHistoryOfOneCommitter() throws IOException {
    ObjectId head = insertCommit("asha", WRONG_TIME, insertCommit("asha", WRONG_TIME));

    assertThat(findLowerBound(head)).isBeforeOrEqualTo(Instant.EPOCH);
  }

  @Test
  void toleratesTwoCommittersWithFastClocks() throws IOException {
    ObjectId base = insertCommit("ben", WRONG_TIME, insertCommit("chen", TRUE_TIME));

    assertThat(findLowerBound(insertCommit("asha", WRONG_TIME, base)))
        .as("lower bound")
        .isBeforeOrEqualTo(TRUE_TIME);
  }

  @Test
  void usesEarliestCommitTimeInLongHistoryWithoutMerge() throws IOException {
    ObjectId base = insertCommit("chen", TRUE_TIME, insertCommit("chen", Instant.EPOCH));

    assertThat(findLowerBound(insertFastCommits(base, 1000)))
        .isBetween(TRUE_TIME.minus(Duration.ofDays(7)), TRUE_TIME);
  }

  @Test
  @ExpectedFailure(journal = "bugs/commit-pulls-misses-review.md", message = "lower bound")
  void toleratesFastClocksInAllExaminedAncestors() throws IOException {
    assertThat(findLowerBound(insertFastCommits(insertCommit("chen", TRUE_TIME), 1001)))
        .as("lower bound")
        .isBeforeOrEqualTo(TRUE_TIME);
  }

  private Instant findLowerBound(ObjectId commitId, ObjectId... mergeIds) throws IOException {
    var times = new CommitTimes(reader, commitId, _ -> false);
    for (ObjectId mergeId : mergeIds) {
      times.recordMerge(createMergedReview(mergeId));
    }
    return times.getLowerBound();
  }

  private static Review createMergedReview(ObjectId mergeId) {
    return Review.newBuilder()
        .setMergeCommitId(mergeId.name())
        .setClosed(WriteStamp.newBuilder().setTimeMillis(TRUE_TIME.toEpochMilli()))
        .build();
  }

  private ObjectId insertFastCommits(ObjectId parentId, int commitCount) throws IOException {
    ObjectId tipId = parentId;
    for (int index = 0; index < commitCount; index++) {
      tipId = insertCommit("asha", WRONG_TIME, tipId);
    }
    return tipId;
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

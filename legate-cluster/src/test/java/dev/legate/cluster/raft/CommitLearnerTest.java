package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;

class CommitLearnerTest {
  private final LongAccumulator commitIndex = new LongAccumulator(Math::max, -1);
  private final CommitLearner learner = new CommitLearner(commitIndex::accumulate);

  @Test
  void commitsOnlyEntriesThatAreCommittedAndAcknowledged() {
    learner.recordAcknowledgement(1, 5);
    assertThat(commitIndex.get()).isEqualTo(-1);

    learner.recordCommit(1, 7);
    assertThat(commitIndex.get()).isEqualTo(5);

    learner.recordCommit(1, 6);
    learner.recordAcknowledgement(1, 9);
    assertThat(commitIndex.get()).isEqualTo(7);
  }

  @Test
  void doesNotCommitEntriesOfDeposedLeader() {
    learner.recordAcknowledgement(1, 9);
    learner.recordCommit(2, 8);
    assertThat(commitIndex.get()).isEqualTo(-1);

    learner.recordAcknowledgement(2, 10);
    assertThat(commitIndex.get()).isEqualTo(8);
  }
}

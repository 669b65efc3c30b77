package dev.legate.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.BatchResult;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.CommandResult;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ProposerSessionsTest {
  private final WriteBuffer buffer = new WriteBuffer(new MemoryStore());
  private long logIndex;
  private int evaluationCount;

  @Test
  void answersRepeatedBatchWithFirstResult() throws IOException {
    BatchResult first = apply(1, 1);

    assertThat(apply(1, 1)).isEqualTo(first);
    assertThat(evaluationCount).isEqualTo(1);
  }

  @Test
  void ignoresBatchThatArrivesAfterItsSuccessor() throws IOException {
    apply(1, 2);

    assertThat(apply(1, 1).getResultsList()).isEmpty();
    assertThat(evaluationCount).isEqualTo(1);
  }

  @Test
  void recognizesDelayedBatchAfterProposerRestarts() throws IOException {
    apply(1, 5);
    apply(2, 1);
    apply(1, 5);

    assertThat(evaluationCount).isEqualTo(2);
  }

  private BatchResult apply(long session, long sequence) throws IOException {
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setProposer("a/0")
            .setSession(session)
            .setSequence(sequence)
            .build();
    return new ProposerSessions(buffer)
        .applyOnce(
            batch,
            ++logIndex,
            () ->
                BatchResult.newBuilder()
                    .addResults(CommandResult.newBuilder().setSequence(++evaluationCount))
                    .build());
  }
}

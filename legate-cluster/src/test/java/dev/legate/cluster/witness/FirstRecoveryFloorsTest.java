package dev.legate.cluster.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.ShardPositions;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstRecoveryFloorsTest {
  private static final ShardPositions ROLLED_BACK = createPositions(1, 7);
  private static final ShardPositions AFTER_ELECTION = createPositions(2, 8);

  @TempDir Path directory;

  @Test
  void laterRunUsesTheFloorsFromBeforeTheElections() throws IOException {
    assertThat(new FirstRecoveryFloors(directory, /* isFirstRun= */ true).update(ROLLED_BACK))
        .isEqualTo(ROLLED_BACK);

    assertThat(new FirstRecoveryFloors(directory, /* isFirstRun= */ false).update(AFTER_ELECTION))
        .isEqualTo(ROLLED_BACK);
  }

  @Test
  void laterRunHasNoFloorIfTheFirstStoredNone() throws IOException {
    assertThat(new FirstRecoveryFloors(directory, /* isFirstRun= */ false).update(AFTER_ELECTION))
        .isEqualTo(ShardPositions.getDefaultInstance());
  }

  private static ShardPositions createPositions(long term, long index) {
    return ShardPositions.newBuilder()
        .putShards(0, Positions.encode(new LogPosition(term, index)))
        .build();
  }
}

package dev.legate.cluster.shard;

import static dev.legate.cluster.shard.RetentionHolds.NO_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldRequesterTest {
  private final List<Long> sentIndexes = new ArrayList<>();

  @Test
  void holdAdvancesWithTheCopyAndIsReleasedOnce() {
    HoldRequester requester = new HoldRequester(sentIndexes::add, Duration.ofDays(1));
    requester.updateHold(/* lagging= */ false, 5, 100);
    requester.beginSnapshot(40);
    requester.updateHold(/* lagging= */ true, 5, 200);
    requester.updateHold(/* lagging= */ true, 45, 300);
    requester.updateHold(/* lagging= */ false, 50, 400);
    requester.updateHold(/* lagging= */ false, 55, 500);

    assertThat(sentIndexes).containsExactly(40L, 40L, 45L, NO_INDEX);
  }

  @Test
  void copyWithoutProgressReleasesItsHold() {
    HoldRequester requester = new HoldRequester(sentIndexes::add, Duration.ofSeconds(-1));
    requester.beginSnapshot(40);
    requester.updateHold(/* lagging= */ true, 5, 0);
    requester.updateHold(/* lagging= */ true, 5, 0);

    assertThat(sentIndexes).containsExactly(40L, NO_INDEX);
  }
}

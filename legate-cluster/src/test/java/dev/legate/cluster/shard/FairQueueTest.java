package dev.legate.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>(100);

  @Test
  void servesUsersInTurnAndEachUserInOrder() {
    List.of("a1", "a2", "a3").forEach(item -> queue.offer(1, item, 10));
    List.of("b1", "b2").forEach(item -> queue.offer(2, item, 10));

    assertThat(queue.poll(30)).containsExactly("a1", "b1", "a2");
    assertThat(queue.poll(30)).containsExactly("b2", "a3");
    assertThat(queue.getQueuedBytes()).isZero();
  }

  @Test
  void refusesFloodingUserButAdmitsOthers() {
    assertThat(queue.offer(1, "flood", 50)).isTrue();
    assertThat(queue.offer(1, "refused", 1)).isFalse();
    assertThat(queue.offer(2, "other", 10)).isTrue();

    assertThat(queue.poll(1)).containsExactly("flood");
    assertThat(queue.offer(1, "later", 1)).isTrue();
  }
}

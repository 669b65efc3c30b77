package dev.legate.federation.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.federation.link.SendWindow.Permit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotSlotsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final SnapshotSlots slots = new SnapshotSlots();

  @Test
  void smallProjectsDoNotWaitForLargeOnes() {
    List<Permit> large = acquireSlots(8, 1L << 30).join();
    var waiting = acquireSlots(1, 1L << 30);

    assertThat(acquireSlots(32, 1000)).succeedsWithin(TIMEOUT);

    assertThat(waiting).isNotDone();
    large.getFirst().close();
    assertThat(waiting).succeedsWithin(TIMEOUT);
  }

  private CompletableFuture<List<Permit>> acquireSlots(int count, long objectBytes) {
    return CompletableFuture.supplyAsync(
        () -> Stream.generate(() -> slots.acquireSlot(objectBytes)).limit(count).toList(),
        Thread::startVirtualThread);
  }
}

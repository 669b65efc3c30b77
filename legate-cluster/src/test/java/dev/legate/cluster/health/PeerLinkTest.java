package dev.legate.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.NodeHealth;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private final Deque<CompletableFuture<NodeHealth>> pendingPings = new ArrayDeque<>();
  private final AtomicInteger outageCount = new AtomicInteger();
  private final PeerLink link = new PeerLink(this::startPing, outageCount::incrementAndGet);

  @Test
  void onePingWithoutAnswerIsNoOutage() {
    link.sendPing();
    for (int count = 0; count < 100; count++) {
      link.sendPing();
      answerLatestPing();
    }

    assertThat(link.findReport()).isPresent();
    assertThat(outageCount).hasValue(0);
  }

  @Test
  void reportsEndOfLongOutageOnce() {
    link.sendPing();
    answerLatestPing();
    for (int count = 0; count < 100; count++) {
      link.sendPing();
    }
    assertThat(link.findReport()).isEmpty();
    assertThat(pendingPings).hasSize(3);

    answerLatestPing();
    answerLatestPing();

    assertThat(link.findReport()).isPresent();
    assertThat(outageCount).hasValue(1);
  }

  private CompletableFuture<NodeHealth> startPing() {
    pendingPings.add(new CompletableFuture<>());
    return pendingPings.getLast();
  }

  private void answerLatestPing() {
    pendingPings.removeLast().complete(NodeHealth.getDefaultInstance());
  }
}

package dev.legate.federation.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SendWindow.Permit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final long WINDOW_BYTES = 100;

  private final SendWindow window = new SendWindow(new AdaptiveWindow(WINDOW_BYTES, List.of()));
  private final List<String> admitted = new CopyOnWriteArrayList<>();
  private final Flow large = new Flow();
  private final Permit wholeWindow = window.acquire(large, 10 * WINDOW_BYTES);

  /** Keeps the window at its minimum, so that requests pass one at a time. */
  @BeforeEach
  void reportQueueing() {
    window.setLinkQueueing(true);
  }

  @Test
  void flowThatSentLeastGoesFirst() {
    enqueueRequest("large", large);
    enqueueRequest("small", new Flow());

    wholeWindow.close();

    await().untilAsserted(() -> assertThat(admitted).containsExactly("small", "large"));
  }

  @Test
  void smallestRequestGoesFirstAmongNewFlows() {
    enqueueRequest("large", new Flow(), 2 * WINDOW_BYTES);
    enqueueRequest("small", new Flow());
    wholeWindow.close();
    await().untilAsserted(() -> assertThat(admitted).containsExactly("small", "large"));
  }

  private void enqueueRequest(String name, Flow flow) {
    enqueueRequest(name, flow, WINDOW_BYTES);
  }

  private void enqueueRequest(String name, Flow flow, long byteCount) {
    Thread sender =
        Thread.startVirtualThread(() -> {
          try (Permit _ = window.acquire(flow, byteCount)) {
            admitted.add(name);
          }
        });
    await().until(() -> sender.getState() == Thread.State.WAITING);
  }
}

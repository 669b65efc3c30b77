package dev.legate.federation.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SendWindow.Permit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final long WINDOW_BYTES = 100;

  private final SendWindow window = new SendWindow(Long.MAX_VALUE, WINDOW_BYTES);
  private final List<String> admitted = new CopyOnWriteArrayList<>();
  private final Flow large = new Flow();
  private final Permit wholeWindow = window.acquire(large, 10 * WINDOW_BYTES);

  @Test
  void flowThatSentLeastGoesFirst() {
    enqueueRequest("large", large);
    enqueueRequest("small", new Flow());

    wholeWindow.close();

    await().untilAsserted(() -> assertThat(admitted).containsExactly("small", "large"));
  }

  @Test
  void smallestRequestGoesFirstAmongNewFlows() {
    enqueueRequest("large", new Flow());
    enqueueRequest("small", new Flow(), 1);
    wholeWindow.close();
    await().untilAsserted(() -> assertThat(admitted).containsExactly("small", "large"));
  }

  @Test
  void waitingFlowMovesAheadWhenItBecomesUrgent() {
    enqueueRequest("small", new Flow());
    enqueueRequest("large", large);

    window.setUrgent(large, true);
    wholeWindow.close();

    await().untilAsserted(() -> assertThat(admitted).containsExactly("large", "small"));
  }

  @Test
  void urgentFlowYieldsAfterItsHalfOfTheRate() {
    window.setUrgent(large, true);
    wholeWindow.close();
    Permit urgentBytes = window.acquire(large, 20 * WINDOW_BYTES);
    enqueueRequest("large", large);
    enqueueRequest("small", new Flow());

    urgentBytes.close();

    await().untilAsserted(() -> assertThat(admitted).containsExactly("small", "large"));
  }

  @Test
  void largerCreditAdmitsAWaitingRequest() {
    enqueueRequest("small", new Flow());
    assertThat(admitted).isEmpty();

    window.setLimits(Long.MAX_VALUE, 11 * WINDOW_BYTES);

    await().untilAsserted(() -> assertThat(admitted).containsExactly("small"));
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

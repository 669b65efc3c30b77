package dev.legate.cli.local.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class EmulatedNetworkTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void higherBandwidthAppliesToBytesThatAreAlreadyWaiting() {
    NetworkConditions slow = new NetworkConditions(Duration.ZERO, 1_000, Set.of());
    EmulatedNetwork network = new EmulatedNetwork(slow);
    FutureTask<Boolean> transfer =
        new FutureTask<>(() -> {
          // This takes over two hours at the first bandwidth.
          network.consumeBandwidth(new Route("frankfurt", "bangalore"), 1 << 20);
          return true;
        });
    Thread sender = Thread.startVirtualThread(transfer);
    await().atMost(TIMEOUT).until(() -> sender.getState() == Thread.State.TIMED_WAITING);

    network.setConditions(slow.withBandwidth(NetworkConditions.UNLIMITED_BANDWIDTH));

    assertThat(transfer).succeedsWithin(TIMEOUT);
  }
}

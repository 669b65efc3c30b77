package dev.legate.cluster.concurrent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class CarrierWatchdogTest {
  private static final Object MONITOR = new Object();
  private static final CountDownLatch entries = new CountDownLatch(2);

  @Test
  void runsMonitorWaiterWhileClassInitializationPinsOnlyCarrier() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.virtualThreadScheduler.parallelism=1",
                "-cp",
                System.getProperty("java.class.path"),
                CarrierWatchdogTest.class.getName())
            .start();
    try {
      assertThat(process.onExit().get(60, SECONDS).exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    CarrierWatchdog.startWatching();
    synchronized (MONITOR) {
      awaitBlocking(Thread.ofVirtual().start(CarrierWatchdogTest::enterMonitor));
      awaitBlocking(Thread.ofPlatform().start(BlockedInitializer::new));
      CountDownLatch mounted = new CountDownLatch(1);
      Thread.startVirtualThread(() -> {
        mounted.countDown();
        var _ = new BlockedInitializer();
      });
      mounted.await();
    }
    entries.await();
  }

  private static void awaitBlocking(Thread thread) {
    while (thread.getState() != Thread.State.BLOCKED) {
      Thread.onSpinWait();
    }
  }

  private static void enterMonitor() {
    synchronized (MONITOR) {
      entries.countDown();
    }
  }

  private static final class BlockedInitializer {
    static {
      enterMonitor();
    }
  }
}

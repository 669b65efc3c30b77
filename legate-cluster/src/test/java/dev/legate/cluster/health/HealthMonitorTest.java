package dev.legate.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.proto.NodeHealth;
import dev.legate.storage.scheduler.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthMonitorTest {
  @Test
  void majorityTimeIgnoresOwnClockThatIsAhead(@TempDir Path directory) {
    Instant peerTime = Instant.parse("2020-01-01T00:00:00Z");
    NodeHealth report = NodeHealth.newBuilder().setWallClockMillis(peerTime.toEpochMilli()).build();
    List<NodeAddress> nodes =
        Stream.of("a", "b").map(name -> new NodeAddress(name, "localhost", 1, 2)).toList();
    try (Scheduler scheduler = Scheduler.withSystemClock();
        HealthMonitor monitor =
            new HealthMonitor(
                "a",
                directory.resolve("probe"),
                () -> nodes,
                _ -> completedFuture(report),
                () -> {},
                scheduler)) {
      monitor.start(() -> true, List::of, _ -> {});

      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> monitor.getMajorityTime().equals(peerTime));
    }
  }

  @Test
  void stalledWritesMakeANodeAvoidedUntilTheyEnd(@TempDir Path directory) {
    NodeHealth report = NodeHealth.newBuilder().setReady(true).build();
    List<NodeAddress> nodes =
        Stream.of("a", "b", "c", "d", "e", "f", "g")
            .map(name -> new NodeAddress(name, "localhost", 1, 2))
            .toList();
    try (Scheduler scheduler = Scheduler.withSystemClock();
        HealthMonitor monitor =
            new HealthMonitor(
                "a",
                directory.resolve("probe"),
                () -> nodes,
                _ -> completedFuture(report),
                () -> {},
                scheduler)) {
      monitor.start(() -> true, List::of, _ -> {});

      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> {
            monitor.recordSmallWrite(System.nanoTime() - Duration.ofMillis(50).toNanos());
            return monitor.getOwnHealth().getAvoided()
                && !monitor.isResponsive("a")
                && monitor.isHealthy("a");
          });
      await().atMost(Duration.ofMinutes(2)).until(() -> monitor.isResponsive("a"));
    }
  }

  @Test
  void timesAdvanceWhileNoPingIsSent(@TempDir Path directory) {
    List<NodeAddress> nodes =
        Stream.of("a", "b", "c").map(name -> new NodeAddress(name, "localhost", 1, 2)).toList();
    try (Scheduler scheduler = Scheduler.withSystemClock()) {
      HealthMonitor monitor =
          new HealthMonitor(
              "a",
              directory.resolve("probe"),
              () -> nodes,
              _ ->
                  completedFuture(
                      NodeHealth.newBuilder()
                          .setWallClockMillis(System.currentTimeMillis())
                          .build()),
              () -> {},
              scheduler);
      try (monitor) {
        monitor.start(() -> true, List::of, _ -> {});
        await()
            .atMost(Duration.ofSeconds(30))
            .until(() -> monitor.isConnected("b") && monitor.isConnected("c"));
      }
      Instant resumeTime = Instant.now().plusSeconds(1);

      await("upper bound after the pause")
          .atMost(Duration.ofSeconds(10))
          .until(() -> monitor.getMajorityUpperBound().isAfter(resumeTime));
      assertThat(monitor.createReport().getWallClockMillis())
          .as("time in the reply to a ping")
          .isGreaterThanOrEqualTo(resumeTime.toEpochMilli());
    }
  }
}

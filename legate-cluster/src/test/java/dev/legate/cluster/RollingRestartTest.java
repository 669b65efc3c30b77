package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartTest {
  private static final long PROJECT_ID = 7;

  @Test
  void nextNodeCanStopAsSoonAsTheRestartedOneIsReady(@TempDir Path directory) throws IOException {
    List<String> nodes = List.of("a", "b", "c");
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.write("a", PROJECT_ID, "key", "value");
      for (int index = 0; index < 6; index++) {
        String restarted = nodes.get(index % 3);
        String next = nodes.get((index + 1) % 3);
        site.stop(restarted);
        site.start(restarted);
        await()
            .atMost(TestSite.TIMEOUT)
            .pollInSameThread()
            .pollInterval(Duration.ofMillis(1))
            .until(site.getNode(restarted)::isReady);

        site.stop(next);

        await()
            .atMost(TestSite.TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(
                () -> assertThat(site.read(restarted, PROJECT_ID, "key")).isEqualTo("value"));
        site.start(next);
        site.awaitReady("a", "b", "c");
      }
    }
  }
}

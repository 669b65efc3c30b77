package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.shard.RetentionEnforcer;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
  private static final long PROJECT_ID = 7;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void newNodesKeepRecordThatOnlyTheirClocksFindOld(int nodeCount, @TempDir Path directory)
      throws IOException {
    String[] names = Arrays.copyOf(new String[] {"a", "b", "c"}, nodeCount);
    try (TestSite site = TestSite.create(directory, names)) {
      ClusterNode node = site.getNode("a");
      Command.Builder command =
          Command.newBuilder()
              .setProjectId(PROJECT_ID)
              .setTimeMillis(Instant.now().minus(Duration.ofDays(365)).toEpochMilli());
      command.getJoinSitesBuilder().addSites(node.site());
      RefusedException.requireAccepted(node.submit(command.build()));

      for (String name : names) {
        new RetentionEnforcer(site.getNode(name), ClusterConfig.defaults(), site.getMeters(name))
            .trimLogs();
      }

      LogState log = node.read(PROJECT_ID, view -> view.log().state());
      assertThat(log.getPosition()).isPositive();
      assertThat(log.getTrimmedPosition()).as("trimmedPosition").isZero();
      assertThat(log.getPayloadTrimmedPosition()).isZero();
    }
  }
}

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  private static final long PROJECT_ID = 7;

  @Test
  void singleNodeKeepsRecordThatOnlyItsClockFindsOld(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      ClusterNode node = site.getNode("a");
      Command.Builder command =
          Command.newBuilder()
              .setProjectId(PROJECT_ID)
              .setTimeMillis(Instant.now().minus(Duration.ofDays(365)).toEpochMilli());
      command.getJoinSitesBuilder().addSites(node.site());
      RefusedException.requireAccepted(node.submit(command.build()));

      new RetentionEnforcer(node, ClusterConfig.defaults(), site.getMeters("a")).trimLogs();

      LogState log = node.read(PROJECT_ID, view -> view.log().state());
      assertThat(log.getPosition()).isPositive();
      assertThat(log.getTrimmedPosition()).as("trimmedPosition").isZero();
      assertThat(log.getPayloadTrimmedPosition()).isZero();
    }
  }
}

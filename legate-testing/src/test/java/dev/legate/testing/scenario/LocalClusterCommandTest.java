package dev.legate.testing.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.LegateCommand;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.testing.cluster.ClusterClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterCommandTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    runLocal("down");
  }

  @Test
  void demoClusterSurvivesFaultsAndResumesAfterDown() throws IOException {
    assertThat(runLocal("up", "--nodes", "1", "--rtt", "10ms", "--demo")).contains("git push");
    Path descriptorFile = directory.resolve("cluster.json");
    assertThat(Files.getPosixFilePermissions(descriptorFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    ClusterClient cluster = new ClusterClient(ClusterDescriptor.read(descriptorFile));
    cluster.awaitConvergence();

    runLocal("link", "cut");
    awaitStatus("bangalore to frankfurt: disconnected");
    runLocal("link", "heal");
    awaitStatus("bangalore to frankfurt: connected");
    runLocal("node", "kill", "bangalore-1");
    awaitStatus("bangalore-1  replica  stopped");
    runLocal("node", "start", "bangalore-1");
    awaitStatus("bangalore-1  replica  ready");
    runLocal("node", "pause", "frankfurt-1");
    awaitStatus("frankfurt-1  primary  paused");
    assertThat(findClusterProcesses()).hasSize(3);

    runLocal("down");
    assertThat(findClusterProcesses()).isEmpty();

    runLocal("up");
    RestClient api = cluster.replica().api(cluster.admin());
    assertThat(api.getAllPages("/api/v3/repos/cindral/payments/pulls?state=all"))
        .map(pull -> pull.path("title").asText())
        .contains("Retry captures that time out", "Index ledger entries by payment");
  }

  private Stream<ProcessHandle> findClusterProcesses() {
    return ProcessHandle.current()
        .descendants()
        .filter(process -> process.info().commandLine().orElse("").contains(directory.toString()));
  }

  private void awaitStatus(String expectedText) {
    await()
        .atMost(ClusterClient.TIMEOUT)
        .untilAsserted(() -> assertThat(runLocal("status")).contains(expectedText));
  }

  private String runLocal(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        LegateCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                Stream.concat(
                        Stream.of("local", "--dir", directory.toString()), Stream.of(arguments))
                    .toArray(String[]::new));
    assertThat(exitCode).as("%s", output).isZero();
    return output.toString();
  }
}

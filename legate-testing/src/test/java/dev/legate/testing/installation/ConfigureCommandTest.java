package dev.legate.testing.installation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.CliProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigureCommandTest {
  private static final Path EXAMPLES = Path.of("../release/examples");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void exampleDescriptionGivesTheExampleFilesAndARepeatKeepsTheSecrets() throws IOException {
    String description = Files.readString(EXAMPLES.resolve("installation.yaml"));
    configure(description).requireSuccess();
    Path site = directory.resolve("output/sites/frankfurt");
    for (String fileName : List.of("haproxy.cfg", "prometheus.yml")) {
      assertThat(Files.readString(site.resolve(fileName)))
          .isEqualToIgnoringNewLines(Files.readString(EXAMPLES.resolve(fileName)));
    }
    Path node = site.resolve("nodes/frankfurt-1");
    String key = Files.readString(node.resolve("certificates/node.key"));
    String token = Files.readString(node.resolve("admin-token"));

    configure(
            description.replace(
                "fra3.example.com", "fra3.example.com\r\n      spare: fra4.example.com"))
        .requireSuccess();

    assertThat(node.resolve("certificates/node.key")).hasContent(key);
    assertThat(node.resolve("admin-token")).hasContent(token);
    assertThat(site.resolve("haproxy.cfg"))
        .content()
        .contains(
            "server spare 127.0.2.4:8080 verifyhost spare.frankfurt.legate.internal",
            "server node fra4.example.com");
    Path replicaNode = directory.resolve("output/sites/bangalore/nodes/bangalore-2");
    assertThat(replicaNode.resolve("legate.yaml"))
        .content()
        .contains("fra4.example.com:7400")
        .doesNotContain("jenkins");
    assertThat(replicaNode.resolve("admin-token")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "blr3.example.com | fra1.example.com | the host fra1.example.com is listed twice",
        "dataDirectory: | dataDirectroy: | the config of frankfurt is invalid: dataDirectroy: unknown key",
        "dataDirectory: /var/lib/legate | http: {port: 1} | config cannot set http.port",
        "git-blr.example.com | https://git-blr | no host name"
      })
  void invalidDescriptionWritesNothing(String oldText, String newText, String expectedError)
      throws IOException {
    ProcessResult result =
        configure(
            Files.readString(EXAMPLES.resolve("installation.yaml")).replace(oldText, newText));

    assertThat(result.stderr()).contains(expectedError);
    assertThat(directory.resolve("output")).doesNotExist();
  }

  @Test
  void nodesStartFromTheirFilesAndTheReplicaJoins() throws IOException {
    // The ports are fixed, so each run has its own loopback addresses.
    long processId = ProcessHandle.current().pid();
    String network = "127.%d.%d.".formatted(100 + processId / 256 % 100, processId % 256);
    String output =
        configure(
                """
                sites:
                  - name: oslo
                    host: oslo.example.com
                    nodes: {first: %1$s1}
                    config: {dataDirectory: %2$s/oslo, cluster: {witnessDirectory: %2$s/witness}}
                  - name: lima
                    host: lima.example.com
                    nodes: {second: %1$s2}
                    config: {dataDirectory: %2$s/lima, cluster: {witnessDirectory: %2$s/witness}}
                config: {http: {tls: null}}
                """
                    .formatted(network, directory))
            .requireSuccess()
            .stdout();
    Files.createDirectory(directory.resolve("witness"));
    List<Process> nodes = new ArrayList<>();
    try {
      for (String node : List.of("oslo/nodes/first", "lima/nodes/second")) {
        String config = directory.resolve("output/sites/" + node + "/legate.yaml").toString();
        ProcessResult.run(
                CliProcess.prepareProcess(List.of("node", "bootstrap", "--config", config)),
                TIMEOUT)
            .requireSuccess();
        nodes.add(
            CliProcess.prepareProcess(List.of("server", "--config", config))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(nodes.size() + ".log").toFile())
                .start());
      }
      waitUntil(
          "the primary creates a project",
          () -> runClient(network + 1, "project create admin/app").isSuccessful());

      String addCommand = output.substring(output.indexOf("site add")).strip();
      waitUntil("the replica is added", () -> runClient(network + 1, addCommand).isSuccessful());

      waitUntil(
          "the replica lists the project",
          () -> runClient(network + 2, "project list").stdout().contains("admin/app"));
    } finally {
      nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }
  }

  private ProcessResult configure(String description) throws IOException {
    Path file = Files.writeString(directory.resolve("installation.yaml"), description);
    return ProcessResult.run(
        CliProcess.prepareProcess(
            List.of("configure", file.toString(), directory.resolve("output").toString())),
        TIMEOUT);
  }

  private ProcessResult runClient(String host, String command) throws IOException {
    ProcessBuilder builder = CliProcess.prepareProcess(List.of(command.split(" ")));
    builder.environment().put("LEGATE_URL", "http://" + host + ":8080");
    builder
        .environment()
        .put("LEGATE_TOKEN", Files.readString(directory.resolve("output/admin-token")).strip());
    return ProcessResult.run(builder, TIMEOUT);
  }
}

package dev.legate.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.legate.federation.FederationConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String MINIMAL =
      """
      site: frankfurt
      node: frankfurt-1
      nodes:
        - {name: frankfurt-1, host: 127.0.0.1, rpcPort: 7001, raftPort: 7002}
      dataDirectory: data
      certificateDirectory: certificates
      """;

  @TempDir private Path directory;

  @Test
  void fillsNestedDefaultsAndResolvesPathsAgainstTheFile() throws IOException {
    NodeConfig config =
        load(MINIMAL + "federation: {outboxLimitBytes: 2GiB, leases: {idleTime: 5m}}");

    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.federation().outboxLimitBytes()).isEqualTo(2L << 30);
    assertThat(config.federation().leases().idleTime()).isEqualTo(Duration.ofMinutes(5));
    assertThat(config.federation().leases().minimumTenure())
        .isEqualTo(FederationConfig.defaults().leases().minimumTenure());
  }

  @Test
  void siteWithPeersNeedsAWitnessOutsideItsDataDirectory() throws IOException {
    String withPeer = MINIMAL + "federation: {sites: [frankfurt, bangalore]}\n";

    assertThatThrownBy(() -> load(withPeer)).hasMessageContaining("needs cluster.witnessDirectory");
    assertThatThrownBy(() -> load(withPeer + "cluster: {witnessDirectory: data/witness}"))
        .hasMessageContaining("must be outside dataDirectory");
    assertThat(load(withPeer + "cluster: {witnessDirectory: witness}").cluster().witnessDirectory())
        .isEqualTo(directory.resolve("witness"));
  }

  @Test
  void ignoresAByteOrderMarkAndCarriageReturns() throws IOException {
    assertThat(load("\uFEFF" + MINIMAL.replace("\n", "\r\n\r\n"))).isEqualTo(load(MINIMAL));
  }

  @Test
  void refusesASecondDocument() throws IOException {
    assertThatThrownBy(() -> load(MINIMAL + "---\nstorage:\n  maxPackBytes: 1MiB\n"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("line 8: a second YAML document");
    assertThat(load("---\n" + MINIMAL + "---\n# Nothing\n")).isEqualTo(load(MINIMAL));
  }

  @Test
  void keepsTextThatLooksLikeANumber() throws IOException {
    for (String name : List.of("010", "1.10", "1e3", "1_0", "True")) {
      assertThat(load(MINIMAL.replace("data\n", name + "\n")).dataDirectory())
          .isEqualTo(directory.resolve(name));
    }
  }

  @Test
  void readsAnEmptySectionAsItsDefaults() throws IOException {
    assertThat(load(MINIMAL + "git:\n  # cacheBytes: 1GiB\n")).isEqualTo(load(MINIMAL));
  }

  @Test
  void namesAMissingKey() {
    assertThatThrownBy(() -> load(MINIMAL.replace(", rpcPort: 7001", "")))
        .hasMessageEndingWith("nodes[0].rpcPort: a value is required");
    assertThatThrownBy(() -> load("")).hasMessageEndingWith("site: a value is required");
  }

  @Test
  void refusesASiteNameThatNoCertificateCanHave() {
    assertThatThrownBy(() -> load(MINIMAL.replace("site: frankfurt", "site: Frankfurt")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("site", "Frankfurt");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          http: {prot: 80}                | http.prot: unknown key; expected one of host, port
          http: {port: eighty}            | http.port: expected an integer
          http: {port: 70000}             | http: port must be between
          http: {healthPort: on}          | http.healthPort: expected an integer
          http: {healthPort: 8080}        | http: healthPort must be between
          http: {idleTimeout: 5}          | http.idleTimeout: expected an integer followed by ms
          http: {behindTlsProxy: perhaps} | http.behindTlsProxy: expected one of true, false
          http: {host: 0.0.0.0}           | http: host 0.0.0.0 is not a loopback address
          http: {tls: {certificate: a}}   | http.tls.privateKey: a value is required
          http: 80                        | http: expected keys and values
          git: {cacheBytes: 1MB}          | git.cacheBytes: expected an integer, optionally
          site: bangalore                 | Duplicate field 'site'
          http: {port: 80                 | invalid YAML
          http: {port: 025402}            | line 7: http.port: 025402 could be octal or decimal
          git: {cacheBytes: 0100}         | line 7: git.cacheBytes: 0100 could be octal or decimal
          http: {port: 0x50}              | line 7: http.port: expected an integer
          git: {targetUtilization: 1d}    | line 7: git.targetUtilization: expected a number
          http: {port: &p 80, host: *p}   | line 7: http.host: the alias *p is not supported
          node: other                     | line 7: invalid YAML: Duplicate field 'node'
          """)
  void namesTheKeyOfAnInvalidValue(String line, String expectedMessage) {
    assertThatThrownBy(() -> load(MINIMAL + line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("node.yaml")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void theManualHasEveryKeyAndAValidExample() throws IOException {
    String manual = Files.readString(Path.of("../docs/configuration.md"));

    assertThat(manual).contains(streamKeys(NodeConfig.class).map(key -> "`" + key + "`").toList());
    assertThat(load(Splitter.onPattern("```(yaml)?").splitToList(manual).get(1)).nodes())
        .hasSize(3);
  }

  @Test
  void limitsTheOutboxOnlyByDiskSpaceByDefault() throws IOException {
    assertThat(load(MINIMAL).federation().outboxLimitBytes()).isEqualTo(Long.MAX_VALUE);
  }

  private static Stream<String> streamKeys(Class<?> type) {
    return Stream.of(type.getRecordComponents())
        .flatMap(component ->
            component.getType().isRecord()
                ? streamKeys(component.getType()).map(key -> component.getName() + "." + key)
                : Stream.of(component.getName()));
  }

  private NodeConfig load(String content) throws IOException {
    return NodeConfig.load(Files.writeString(directory.resolve("node.yaml"), content));
  }
}

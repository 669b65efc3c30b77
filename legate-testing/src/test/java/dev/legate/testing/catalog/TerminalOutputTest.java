package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import org.junit.jupiter.api.Test;

class TerminalOutputTest {
  @Test
  void printsNoControlCharacterOfAnErrorMessage() {
    TestCluster cluster = TestCluster.shared();

    ProcessResult result =
        cluster
            .primary()
            .runCli(cluster.admin(), "user", "create-token", "--scopes", "\u001b[2Jname");

    assertThat(result.output()).contains("unknown scope", "[2Jname").doesNotContain("\u001b");
  }
}

package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StaleCatalogTest {
  @Test
  @ExpectedFailure(journal = "bug-revoked-token-reads-metrics.md", message = "expected: 503")
  void refusesMetricsAtNodeThatCannotLearnOfRevocations() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").partitionable().start()) {
      TestNode node = cluster.primary().node(2);
      RestClient api = node.api(cluster.admin());

      cluster.isolateNode(node);
      await().atMost(TestCluster.TIMEOUT).until(() -> !api.isAvailable("/api/v3/user"));

      await()
          .atMost(Duration.ofSeconds(40))
          .untilAsserted(
              () -> assertThat(api.send("GET", "/metrics", null).status()).isEqualTo(503));
    }
  }
}

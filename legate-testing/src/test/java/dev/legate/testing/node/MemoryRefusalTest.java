package dev.legate.testing.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryRefusalTest {
  @Test
  void postThatGetsNoMemoryBeforeAnyCommandIsRefused() {
    String query =
        IntStream.range(0, 200)
            .mapToObj(
                "alias%d: __schema { types { name fields { name type { name } } } }"::formatted)
            .collect(joining(" ", "{", "}"));
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt").nodesPerSite(1).jvmOptions("-Xmx160m").start()) {
      RestClient api = cluster.primary().api(cluster.admin());

      String body = api.send("POST", "/api/graphql", Map.of("query", query)).body();

      assertThat(body).contains("MiB of memory").doesNotContain("outcome unknown");
    }
  }
}

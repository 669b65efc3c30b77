package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreachableNodeTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int SHARD_COUNT = 3;

  @TempDir Path directory;

  @Test
  void nodesThatCannotReachEachOtherRelayThroughThird() throws IOException {
    try (TestSite site =
        TestSite.create(directory, ClusterConfig.defaults(), SHARD_COUNT, "a", "b", "c")) {
      NodeAddress unused = site.configureSpareNode("unused");
      site.addSeed("a", new NodeAddress("b", unused.host(), unused.rpcPort(), unused.raftPort()));
      site.addSeed("b", new NodeAddress("a", unused.host(), unused.rpcPort(), unused.raftPort()));
      site.stop("a", "b");
      site.start("a", "b");
      site.awaitReady("a", "b");
      // Whichever of the two leads a shard, the other reaches it only through c.
      TestSite.waitUntil(() ->
          IntStream.rangeClosed(1, SHARD_COUNT)
              .anyMatch(id -> site.getNode("a").isLeader(id) || site.getNode("b").isLeader(id)));

      assertNodesShareWrites(site, NODES);
    }
  }

  @Test
  void copiesOfLostNodeAreRebuiltAndNodeCanReturn() throws IOException {
    ClusterConfig config =
        TestSite.createConfig(
            Duration.ofSeconds(10), 1 << 20, Duration.ofSeconds(2), Duration.ofSeconds(4));
    try (TestSite site = TestSite.create(directory, config, SHARD_COUNT, "a", "b", "c", "d")) {
      site.write("a", 1, "first", "value");
      site.stop("a");

      TestSite.waitUntil(() ->
          site.getNode("d").listShards().stream()
              .allMatch(shard -> Set.copyOf(shard.nodes()).equals(Set.of("b", "c", "d"))));
      assertThat(site.read("d", 1, "first")).isEqualTo("value");
      assertNodesShareWrites(site, List.of("b", "c", "d"));

      site.start("a");
      site.awaitReady("a");
      site.write("a", 1, "last", "value");
    }
  }

  @Test
  void nodeThatReachesNoPeerIsNotReadyWhileItsCatalogIsValid() throws IOException {
    ClusterConfig config = createConfig(/* maxCatalogStaleness= */ Duration.ofSeconds(30));
    try (TestSite site = TestSite.create(directory, config, 1, "a", "b", "c")) {
      site.getNode("a").syncCatalog();
      site.stop("b", "c");

      TestSite.waitUntil(() -> !site.getNode("a").isReady());

      assertThatNoException().isThrownBy(site.getNode("a")::catalog);
      site.start("b", "c");
      site.awaitReady("a");
    }
  }

  @Test
  void nodeIsNotReadyOnceItsPeersRefuseConnections() throws IOException {
    // The catalog's refresh is overdue only after a tenth of this value, when the wait has failed.
    ClusterConfig config = createConfig(/* maxCatalogStaleness= */ Duration.ofMinutes(20));
    try (TestSite site = TestSite.create(directory, config, 1, "a", "b", "c")) {
      site.getNode("a").syncCatalog();

      site.stop("b", "c");

      TestSite.waitUntil(() -> !site.getNode("a").isReady());
    }
  }

  private static ClusterConfig createConfig(Duration maxCatalogStaleness) {
    ClusterConfig defaults = ClusterConfig.defaults();
    return new ClusterConfig(
        defaults.electionTimeout(),
        defaults.requestTimeout(),
        maxCatalogStaleness,
        defaults.maxQueuedBytes(),
        defaults.raftLogRetentionBytes(),
        defaults.payloadRetention(),
        defaults.recordRetention(),
        defaults.exclusionDelay(),
        defaults.rebuildDelay(),
        defaults.fetchesPerCopy(),
        defaults.witnessDirectory());
  }

  private static void assertNodesShareWrites(TestSite site, List<String> nodes) {
    for (long projectId = 1; projectId <= 4 * SHARD_COUNT; projectId++) {
      for (String writer : nodes) {
        site.write(writer, projectId, "key", writer);
        for (String reader : nodes) {
          assertThat(site.read(reader, projectId, "key")).isEqualTo(writer);
        }
      }
    }
  }
}

package dev.legate.testing.storage;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadCopyTest {
  private static final String REF = "refs/heads/frankfurt/work";
  private static final String PROXIED_METRIC = "legate_http_proxied_total";

  @TempDir Path directory;

  @Test
  void fourthNodeServesCurrentClonesOfABusyProjectAndErasesAPurgedObject() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .nodesPerSite(4)
            .config("cluster.fetchesPerCopy", 1)
            .start()) {
      TestSite site = cluster.primary();
      TestUser user = cluster.admin();
      TestProject project = cluster.createProjectWithMain(user);
      StockGit git = StockGit.clone(directory.resolve("work"), site.remoteUrl(user, project));
      // Deflate stores random bytes unchanged, and this size travels as a file.
      byte[] secret = createRandomBytes(1);
      git.commitFile("secret", secret, "Leak");
      String secretId = git.resolveRevision("HEAD:secret");
      git.run("push", "origin", "HEAD:" + REF);

      SmartHttpClient anyNode = site.smartHttp(user, project);
      waitUntil(
          "a read copy",
          () -> {
            for (int index = 0; index < 20; index++) {
              listRefs(anyNode);
            }
            return findReader(cluster).isPresent();
          });
      TestNode reader = findReader(cluster).orElseThrow();
      TestNode member =
          site.nodes().stream().filter(node -> !node.equals(reader)).findFirst().orElseThrow();
      git.run("remote", "set-url", "origin", member.remoteUrl(user, project));
      String readerUrl = reader.remoteUrl(user, project);
      assertClonesLocally(cluster, reader, readerUrl, git.resolveRevision("HEAD"));

      for (int index = 0; index < 10; index++) {
        String commitId = git.commitFile("file", "version " + index, "Change");
        git.run("push", "origin", "HEAD:" + REF);
        assertThat(listRefs(reader.smartHttp(user, project)).get(REF).name()).isEqualTo(commitId);
      }

      cluster.process(reader).kill();
      String tip = git.commitFile("large", createRandomBytes(2), "Push without the read copy");
      git.run("push", "origin", "HEAD:" + REF);
      cluster.startNode(reader);
      cluster.awaitReady(reader);
      assertClonesLocally(cluster, reader, readerUrl, tip);

      assertThat(reader.listFilesWith(secret)).isNotEmpty();
      git.run("push", readerUrl, ":" + REF);
      String purgesPath = project.legateApiPath("/purges");
      site.api(user).put(purgesPath + "/" + secretId, Map.of());
      waitUntil(
          "the purge",
          () -> site.api(user).get(purgesPath).at("/0/sites/frankfurt").asText().equals("removed"));
      assertThat(reader.listFilesWith(secret)).isEmpty();
      waitUntil("the read copy", () -> findReader(cluster).equals(Optional.of(reader)));
    }
  }

  /** A copy passes on the requests that arrive while it lags, so this repeats the clone. */
  private void assertClonesLocally(TestCluster cluster, TestNode reader, String url, String tip) {
    waitUntil(
        "a clone that the read copy serves",
        () -> {
          double proxiedCount = cluster.sumMetric(reader, PROXIED_METRIC);
          StockGit clone = StockGit.clone(directory.resolve(UUID.randomUUID().toString()), url);
          assertThat(clone.resolveRevision("origin/frankfurt/work")).isEqualTo(tip);
          clone.run("fsck", "--strict");
          return cluster.sumMetric(reader, PROXIED_METRIC) == proxiedCount;
        });
  }

  private static Optional<TestNode> findReader(TestCluster cluster) {
    return cluster.nodes().stream()
        .filter(node -> cluster.sumMetric(node, "legate_cluster_read_copies") > 0)
        .findFirst();
  }

  private static Map<String, ObjectId> listRefs(SmartHttpClient client) {
    try {
      return client.listRefs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] createRandomBytes(int seed) {
    byte[] bytes = new byte[1 << 20];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}

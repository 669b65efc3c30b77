package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpsTest {
  private static final String HOST = "git.frankfurt.legate.internal";

  @TempDir private Path directory;

  @Test
  void stockGitPushesOverHttpsAndGetsHttpsLinks() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestNode node = cluster.primary().node(0);
      TestUser user = cluster.createUser("jonas");
      String url =
          node.remoteUrl(user, cluster.createProject(user))
              .replace("http:", "https:")
              .replace("127.0.0.1", HOST);
      TlsFiles tls =
          CertificateAuthority.create(directory.resolve("authority"))
              .issue("frankfurt", "git", directory.resolve("https"));
      StockGit git = StockGit.init(directory.resolve("work"), url);
      git.run("config", "http.sslCAInfo", tls.authority().toString());
      git.run("config", "http.curloptResolve", HOST + ":" + node.url().getPort() + ":127.0.0.1");

      restartWithHttps(cluster, node, tls);

      await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> git.run("ls-remote"));
      git.commitFile("a", "1", "First");
      assertThat(
              git.withEnvironment("GIT_CURL_VERBOSE", "1").run("push", "origin", "main").stderr())
          .as("a push needs one TLS handshake")
          .containsOnlyOnce("SSL connection using");
      git.commitFile("a", "2", "Second");
      assertThat(git.run("push", "origin", "HEAD:refs/for/main").stderr())
          .containsPattern("https://" + HOST + ":\\d+/.*/pull/\\d+");
    }
  }

  private static void restartWithHttps(TestCluster cluster, TestNode node, TlsFiles tls)
      throws IOException {
    YAMLMapper yaml = new YAMLMapper();
    File file = node.dataDirectory().resolveSibling("legate.yaml").toFile();
    JsonNode config = yaml.readTree(file);
    config.withObject("/http").remove("publicUrl");
    config
        .withObject("/http/tls")
        .put("certificate", tls.certificate().toString())
        .put("privateKey", tls.privateKey().toString());
    cluster.process(node).kill();
    yaml.writeValue(file, config);
    cluster.startNode(node);
  }
}

package dev.legate.testing.catalog;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WebhookSecretTest {
  private static final String SECRET = "only-bangalore-knows-this";

  @AutoClose private final TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
  private final TestSite site = cluster.replica();

  @Test
  void onlyItsOwnSiteCanReadTheSecret() throws IOException {
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      RestClient api = site.api(cluster.admin());
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      TrackedBranch branch = new TrackedBranch(cluster.admin(), project, "bangalore/topic");
      Map<String, ?> settings =
          Map.of("config", Map.of("url", receiver.getUrl(), "secret", SECRET));
      String hook =
          project.apiPath("/hooks/" + api.post(project.apiPath("/hooks"), settings).path("id"));
      cluster.awaitConvergence();

      assertThat(isStoredAtPrimary(receiver.getUrl())).isTrue();
      assertThat(isStoredAtPrimary(SECRET)).isFalse();

      replaceDisks();
      branch.push(site);
      assertSignedDelivery(receiver);

      cluster.awaitConvergence();
      cluster.killSite(site);
      receiver.clearDeliveries();
      for (Path file :
          MoreFiles.listFiles(
              cluster.local().getDirectory().witnessDirectory(site.name()).resolve(site.name()))) {
        if (file.getFileName().toString().startsWith("key-")) {
          Files.delete(file);
        }
      }
      replaceDisks();
      branch.push(site);
      waitUntil(
          "a failed delivery",
          () -> api.get(hook + "/deliveries").toString().contains("set the secret again"));
      assertThat(receiver.awaitDeliveries(200, 0)).isEmpty();

      api.send("PATCH", hook, settings).requireSuccess();
      assertSignedDelivery(receiver);
    }
  }

  private void replaceDisks() {
    cluster.local().wipeSite(site.name());
    cluster.rejoinSite(site);
  }

  private static void assertSignedDelivery(WebhookReceiver receiver) {
    WebhookReceiver.Received delivery = receiver.awaitDeliveries(200, 1).getLast();
    assertThat(delivery.headers().getFirst("X-Hub-Signature-256"))
        .isEqualTo(
            "sha256="
                + Hashing.hmacSha256(SECRET.getBytes(UTF_8)).hashString(delivery.body(), UTF_8));
  }

  private boolean isStoredAtPrimary(String text) throws IOException {
    for (Path file :
        MoreFiles.fileTraverser().breadthFirst(cluster.primary().node(0).dataDirectory())) {
      try {
        if (Files.isRegularFile(file) && Files.readString(file, ISO_8859_1).contains(text)) {
          return true;
        }
      } catch (NoSuchFileException _) {
        // The node has just deleted a temporary file.
      }
    }
    return false;
  }
}

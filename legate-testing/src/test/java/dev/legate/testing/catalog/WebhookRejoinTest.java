package dev.legate.testing.catalog;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebhookRejoinTest {
  private static final String REF = "refs/heads/staging";

  @Test
  void rejoinWithAnOrphanSendsOnlyTheUndeliveredEvents(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite frankfurt = cluster.primary();
      RestClient api = frankfurt.api(cluster.admin());
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      Map<String, ?> settings =
          Map.of("events", List.of("push"), "config", Map.of("url", receiver.getUrl()));
      String hook =
          project.apiPath("/hooks/" + api.post(project.apiPath("/hooks"), settings).path("id"));
      StockGit git = StockGit.clone(directory, frankfurt.remoteUrl(cluster.admin(), project));
      pushCommit(git, "delivered");
      waitUntil(
          "the delivery is stored",
          () ->
              api.get(hook + "/deliveries")
                  .valueStream()
                  .anyMatch(delivery ->
                      delivery.path("event").asText().equals("push")
                          && delivery.path("status_code").asInt() == 200));
      receiver.setResponseStatus(503);
      String pendingId = pushCommit(git, "pending");
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      String orphanId = pushCommit(git, "orphan");
      cluster.promoteSite(cluster.replica(), frankfurt);
      cluster.healLink();
      cluster.awaitState(frankfurt, "detached");
      receiver.clearDeliveries();

      cluster.rejoinSite(frankfurt);
      cluster.awaitState(frankfurt, "serving");
      receiver.setResponseStatus(200);

      waitUntil("the last event", () -> receiver.listPushedIds(REF).contains(orphanId));
      assertThat(receiver.listPushedIds(REF)).containsOnly(pendingId, orphanId);
    }
  }

  @CanIgnoreReturnValue
  private static String pushCommit(StockGit git, String content) {
    String id = git.commitFile("version", content, "Set the version");
    git.run("push", "origin", "HEAD:" + REF);
    return id;
  }
}

package dev.legate.testing.email;

import static org.awaitility.Awaitility.await;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubscriptionEmailTest {
  @Test
  void primarySendsAWaitingMessageAfterTheHomeSiteHasSubscribed(@TempDir Path directory)
      throws IOException {
    try (var smtp = new SmtpServer(directory.resolve("mail"));
        TestCluster cluster =
            TestCluster.builder()
                .nodesPerSite(1)
                .config("email.from", "legate@example.com")
                .config("email.security", "none")
                .config("email.server", smtp.getAddress())
                .start()) {
      TestSite primary = cluster.primary();
      TestUser author = cluster.createUser("asha");
      TestUser reviewer = cluster.createUser("ben");
      primary.api(reviewer).patch("/api/v3/user", Map.of("home_site", "bangalore"));
      TestProject project = cluster.createProject(author, reviewer);
      var main = new TrackedBranch(author, project, "main");
      main.push(primary);
      editSubscription(cluster, "unsubscribe", project);
      smtp.close();
      main.fork("a").push(primary, "review.create", "review.reviewer=" + reviewer.login());

      editSubscription(cluster, "subscribe", project);
      smtp.start();

      await("the request for a review")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !smtp.listMessages(reviewer.login() + "@example.com").isEmpty());
    }
  }

  private static void editSubscription(TestCluster cluster, String command, TestProject project) {
    cluster
        .primary()
        .runCli(cluster.admin(), "site", command, "bangalore", project.fullName())
        .requireSuccess();
  }
}

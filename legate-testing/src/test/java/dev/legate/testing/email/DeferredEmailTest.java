package dev.legate.testing.email;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeferredEmailTest {
  @Test
  void deferredMessageDelaysNoOtherAndSurvivesRestart() throws IOException {
    try (var smtp = new DeferringSmtpServer();
        TestCluster cluster = startCluster(smtp)) {
      TestSite site = cluster.primary();
      TestUser author = cluster.createUser("asha");
      TestUser deferred = createRecipient(cluster, "ben");
      TestUser other = createRecipient(cluster, "chen");
      var main = new TrackedBranch(author, cluster.createProject(author, deferred, other), "main");
      main.push(site);
      smtp.deferredRecipients.add(getAddress(deferred));

      main.fork("a").push(site, "review.create", "review.reviewer=" + deferred.login());
      main.fork("b").push(site, "review.create", "review.reviewer=" + other.login());

      await("the other message")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> smtp.deliveries.contains(getAddress(other)));
      assertThat(smtp.deferrals).contains(getAddress(deferred));

      cluster.killSite(site);
      smtp.deferredRecipients.clear();
      cluster.recoverFromFaults();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> smtp.deliveries.contains(getAddress(deferred)));

      // A pass sends deferred messages first, so a later message shows that none is repeated.
      int otherCount = smtp.deliveries.count(getAddress(other));
      main.fork("c").push(site, "review.create", "review.reviewer=" + other.login());
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> smtp.deliveries.count(getAddress(other)) > otherCount);
      assertThat(smtp.deliveries.count(getAddress(deferred))).isOne();
    }
  }

  @Test
  void requesterIsToldThatMergeWhenReadyFailed() throws IOException {
    try (var smtp = new DeferringSmtpServer();
        TestCluster cluster = startCluster(smtp)) {
      TestUser author = createRecipient(cluster, "asha");
      TestProject project = cluster.createProject(author);
      RestClient api = cluster.primary().api(author);
      var main = new TrackedBranch(author, project, "main");
      main.push(cluster.primary());
      int number =
          main.fork("a").push(cluster.primary(), "review.create").reviewNumbers().getFirst();
      for (String branch : List.of("a", "main")) {
        api.put(
            project.apiPath("/contents/conflict"),
            Map.of(
                "branch",
                branch,
                "message",
                "Add",
                "content",
                branch.equals("a") ? "YQ==" : "Yg=="));
      }
      api.put(project.apiPath("/branches/main/protection"), Map.of());

      api.put(project.legateApiPath("/reviews/" + number + "/auto-merge"), null);

      await("the message about the failure")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> smtp.deliveries.contains(getAddress(author)));
    }
  }

  private static TestCluster startCluster(DeferringSmtpServer smtp) {
    return TestCluster.builder()
        .sites("frankfurt")
        .nodesPerSite(1)
        .config("email.from", "legate@example.com")
        .config("email.security", "none")
        .config("email.server", smtp.getAddress())
        .start();
  }

  private static TestUser createRecipient(TestCluster cluster, String name) {
    TestUser user = cluster.createUser(name);
    cluster.primary().api(user).patch("/api/v3/user", Map.of("home_site", "frankfurt"));
    return user;
  }

  private static String getAddress(TestUser user) {
    return user.login() + "@example.com";
  }
}

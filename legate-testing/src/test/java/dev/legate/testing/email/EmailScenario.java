package dev.legate.testing.email;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Follows the email about one review, on a cluster whose sites each have an SMTP server. */
public final class EmailScenario {
  private final TestCluster cluster;
  private final SmtpServer primarySmtp;
  private final SmtpServer replicaSmtp;
  private final TestUser asha;
  private final TestUser jonas;
  private final TestUser misaddressed;
  private final TestProject project;
  private int number;

  public EmailScenario(TestCluster cluster, SmtpServer primarySmtp, SmtpServer replicaSmtp) {
    this.cluster = cluster;
    this.primarySmtp = primarySmtp;
    this.replicaSmtp = replicaSmtp;
    asha = cluster.createUser("asha");
    jonas = cluster.createUser("jonas");
    misaddressed = cluster.createUser("misaddressed");
    cluster
        .primary()
        .api(cluster.admin())
        .patch("/api/legate/v1/users/" + misaddressed.login(), Map.of("email", "not an address"));
    // He comments at both sites at once, so either could otherwise become his home.
    cluster.primary().api(jonas).patch("/api/v3/user", Map.of("home_site", "frankfurt"));
    project = cluster.createProject(asha, jonas, misaddressed);
  }

  public void checkEachEventArrivesOnceFromTheHomeSite() throws IOException, MessagingException {
    openReviewAtReplica();
    commentDuringCut();
    commentDuringSmtpOutage();
    moveHomeSiteDuringCut();
    commentWhileEmailIsDisabled();

    // Each site sends in order, so these last messages show that no other is still due.
    cluster.primary().api(asha).patch("/api/v3/user", Map.of("home_site", "bangalore"));
    addComment(cluster.primary(), jonas, "Last");
    awaitMessages(
        replicaSmtp,
        asha,
        "Local in the cut",
        "Remote in the cut",
        "SMTP outage",
        "Before the move",
        "Last");
    awaitMessages(primarySmtp, asha, "After the move", "Enabled again");
    awaitMessages(primarySmtp, jonas, "/pull/" + number, "asked for your attention");
    assertThat(replicaSmtp.listMessages(getAddress(jonas))).isEmpty();
  }

  private void openReviewAtReplica() throws IOException, MessagingException {
    var main = new TrackedBranch(asha, project, "main");
    main.push(cluster.replica());
    number =
        main.fork("bangalore/a")
            .push(
                cluster.replica(),
                "review.create",
                "review.title=Café",
                "review.reviewer=" + misaddressed.login(),
                "review.reviewer=" + jonas.login())
            .reviewNumbers()
            .getFirst();

    awaitMessages(
        primarySmtp,
        jonas,
        "%s/%s/pull/%d".formatted(cluster.primary().node(0).url(), project.fullName(), number));
    assertThat(primarySmtp.listMessages(getAddress(jonas)).getFirst().getSubject())
        .isEqualTo("[%s] Café (#%d)", project.fullName(), number);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            cluster
                .replica()
                .api(asha)
                .get("/api/v3/user")
                .path("home_site")
                .asText()
                .equals("bangalore"));
  }

  private void commentDuringCut() {
    cluster.cutLink();
    addComment(cluster.primary(), jonas, "Remote in the cut");
    addComment(cluster.replica(), jonas, "Local in the cut");
    awaitMessages(replicaSmtp, asha, "Local in the cut");
    cluster.healLink();
    awaitMessages(replicaSmtp, asha, "Local in the cut", "Remote in the cut");
  }

  private void commentDuringSmtpOutage() throws IOException {
    TestNode node = cluster.replica().node(0);
    String attempts = "legate_email_attempts_total";
    await().atMost(TestCluster.TIMEOUT).until(() -> cluster.sumMetric(node, attempts) == 2);
    replicaSmtp.close();
    addComment(cluster.replica(), jonas, "SMTP outage");
    await().atMost(TestCluster.TIMEOUT).until(() -> cluster.sumMetric(node, attempts) > 2);
    cluster.process(node).kill();
    replicaSmtp.start();
    cluster.recoverFromFaults();
  }

  private void moveHomeSiteDuringCut() {
    cluster.cutLink();
    WebSession session = WebSession.signIn(cluster.primary().url(), asha.token());
    session.post(
        "/settings/email",
        Map.of(
            "_csrf",
            session.readCsrfToken("/settings/email"),
            "enabled",
            "on",
            "home_site",
            "frankfurt"));
    addComment(cluster.replica(), jonas, "Before the move");
    addComment(cluster.primary(), jonas, "After the move");
    awaitMessages(primarySmtp, asha, "After the move");
    cluster.healLink();
    awaitMessages(
        replicaSmtp,
        asha,
        "Local in the cut",
        "Remote in the cut",
        "SMTP outage",
        "Before the move");
  }

  private void commentWhileEmailIsDisabled() {
    cluster.primary().api(asha).patch("/api/v3/user", Map.of("email_disabled", true));
    addComment(cluster.primary(), jonas, "Disabled");
    cluster
        .primary()
        .api(asha)
        .put(
            project.legateApiPath("/reviews/%d/attention/%s".formatted(number, jonas.login())),
            null);
    awaitMessages(primarySmtp, jonas, "/pull/" + number, "asked for your attention");
    cluster.primary().api(asha).patch("/api/v3/user", Map.of("email_disabled", false));
    addComment(cluster.primary(), jonas, "Enabled again");
  }

  private void addComment(TestSite site, TestUser author, String body) {
    site.api(author).post(project.apiPath("/issues/" + number + "/comments"), Map.of("body", body));
  }

  /** Waits until {@code user} has exactly one message for each of {@code expectedTexts}. */
  private static void awaitMessages(SmtpServer server, TestUser user, String... expectedTexts) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> {
          List<String> texts = new ArrayList<>();
          for (MimeMessage message : server.listMessages(getAddress(user))) {
            texts.add(message.getContent().toString());
          }
          assertThat(texts).hasSameSizeAs(expectedTexts).asString().contains(expectedTexts);
        });
  }

  private static String getAddress(TestUser user) {
    return user.login() + "@example.com";
  }
}

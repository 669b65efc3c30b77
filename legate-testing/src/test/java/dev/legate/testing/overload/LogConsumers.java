package dev.legate.testing.overload;

import static dev.legate.testing.federation.Conditions.waitUntilAsserted;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.RecordListener;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.GerritEventStream;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.email.SmtpServer;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.function.Executable;

/** Finds the code that reads the records of a project's log, and checks that it keeps up. */
record LogConsumers(
    TestCluster cluster, LargeProject large, Set<String> deliveredEvents, SmtpServer smtp) {
  /** Returns the packages, without their common prefix, that use the log or listen for records. */
  static Set<String> listPackages() {
    return new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.legate.server", "dev.legate.federation")
            .stream()
            .filter(LogConsumers::readsRecords)
            // It reads only the catalog's log, which no push enlarges.
            .filter(type -> !type.getSimpleName().equals("RetainedGrants"))
            // It follows no log, but reads a copy with orphans once, in bounded batches.
            .filter(type -> !type.getSimpleName().equals("HistoryReplayer"))
            .map(type -> type.getPackageName().replace("dev.legate.", ""))
            .collect(Collectors.toSet());
  }

  /** Returns the check of each package. */
  Map<String, Executable> listChecks() {
    return Map.ofEntries(
        entry("federation.stream", this::awaitReplication),
        entry("federation.site", this::checkForwardedPush),
        entry("federation.write", this::checkForwardedPush),
        entry("federation.placement", this::checkLeasePlacement),
        entry("federation.monitor", this::awaitReplication),
        entry("federation.repair", this::awaitReplication),
        entry("server.gerrit", this::checkEventStream),
        entry("server.git", this::checkRefListing),
        entry("server.web.review", this::checkChangeToken),
        entry("federation.project", this::checkDeletionNotices),
        entry("server.audit", this::checkFlaggedWrite),
        entry("server.merge", this::checkMergeWhenReady),
        entry("server.review", this::checkPublishedFacts),
        entry("server.email", this::checkEmail),
        entry("server.search", this::checkSearch),
        entry("server.transfer", this::checkConfirmedSkip),
        entry("server.webhook", this::checkWebhooks));
  }

  private static boolean readsRecords(JavaClass type) {
    return type.getDirectDependenciesFromSelf().stream()
            .map(Dependency::getTargetClass)
            .anyMatch(target ->
                Stream.of(RecordListener.class, LoggedRecord.class, ReviewFeed.class)
                    .anyMatch(target::isEquivalentTo))
        || type.getMethodCallsFromSelf().stream()
            .anyMatch(call ->
                call.getTargetOwner().isEquivalentTo(LogView.class)
                    && call.getName().startsWith("scan"));
  }

  /** The replica answers once it has applied the primary's record. */
  private void checkForwardedPush() throws IOException {
    cluster
        .replica()
        .smartHttp(large.owner, large.project)
        .push(
            RefCommand.create("refs/tags/" + UUID.randomUUID(), large.history.base),
            new PackBuilder().build())
        .requireAcknowledged();
  }

  private void checkConfirmedSkip() {
    String path = large.project.legateApiPath("/review-numbers/skip");
    waitUntilAsserted(() ->
        assertThat(getApi().send("POST", path, Map.of("through", 5000, "confirm", true)).status())
            .isEqualTo(204));
  }

  private void checkLeasePlacement() {
    var branch = new TrackedBranch(large.owner, large.project, "many");
    getApi()
        .post(
            large.project.legateApiPath("/leases/pin"),
            Map.of("scope", branch.ref(), "site", "bangalore"));
    waitUntilAsserted(() -> assertThat(branch.getOwner(cluster.replica())).isEqualTo("bangalore"));
  }

  /** Ignores the projects of other users, whose continuous pushes are always in transit. */
  private void awaitReplication() {
    Pattern names = Pattern.compile("\\(catalog\\)|(large|%s)/.*".formatted(large.owner.login()));
    waitUntilAsserted(() -> {
      assertThat(
              cluster
                  .replica()
                  .api(cluster.admin())
                  .get("/api/legate/v1/status")
                  .findValuesAsText("connected"))
          .containsExactly("true");
      assertThat(getApi().post("/api/legate/v1/sites/bangalore/verify", null))
          .filteredOn(result -> names.matcher(result.path("project").asText()).matches())
          .extracting(result -> result.path("result").asText())
          .hasSizeGreaterThan(1)
          .containsOnly("equal");
    });
  }

  /** The first listing is cached, and the second is derived from it and the log. */
  private void checkRefListing() throws IOException {
    SmartHttpClient remote = cluster.primary().smartHttp(large.owner, large.project);
    int refCount = remote.listRefsForPush().size();
    LargeHistory.pushManyBranches(remote, "frankfurt/many/", large.history.base);
    assertThat(remote.listRefsForPush()).hasSize(refCount + 1000);
  }

  private void checkEventStream() throws IOException {
    Path directory = Files.createTempDirectory("legate-ssh");
    OpenSsh ssh = OpenSsh.create(directory, "ed25519");
    ssh.register(cluster.primary(), large.owner);
    SmartHttpClient remote = cluster.primary().smartHttp(large.owner, large.project);
    try (var stream = new GerritEventStream(ssh, cluster.primary().nodes().getFirst())) {
      waitUntilAsserted(() -> {
        checkForwardedPush();
        assertThat(stream.listEvents("ref-updated")).isNotEmpty();
      });
      LargeHistory.pushManyBranches(remote, "frankfurt/streamed/", large.history.base);
      waitUntilAsserted(() ->
          assertThat(stream.listEvents("ref-updated"))
              .filteredOn(event -> event.at("/refUpdate/refName").asText().contains("/streamed/"))
              .hasSize(1000));
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private void checkDeletionNotices() throws IOException {
    TestProject project = large.disposableProject;
    pushLateAtReplica(
        cluster.replica().smartHttp(large.owner, project),
        () -> getApi().delete(project.apiPath("")));
    waitUntilAsserted(() ->
        assertThat(cluster.primary().api(large.owner).get("/api/legate/v1/rescue-notices"))
            .isNotEmpty());
  }

  /** The checker reaches this write only after all earlier records of the large project. */
  private void checkFlaggedWrite() throws IOException {
    var user = cluster.createUser("leaver");
    getApi().put(large.project.apiPath("/collaborators/" + user.login()), null);
    pushLateAtReplica(
        cluster.replica().smartHttp(user, large.project),
        () -> getApi().put("/api/v3/users/" + user.login() + "/suspended", null));
    waitUntilAsserted(() ->
        assertThat(getApi().get("/api/legate/v1/audit-log?flagged=true&actor=" + user.login()))
            .isNotEmpty());
  }

  private void checkMergeWhenReady() {
    TestProject project = large.project;
    getApi()
        .post(
            project.apiPath("/git/refs"),
            Map.of("ref", "refs/heads/target", "sha", large.history.base.name()));
    JsonNode number =
        getApi()
            .post(
                project.apiPath("/pulls"), Map.of("head", "lines", "base", "target", "title", "a"))
            .path("number");
    getApi().put(project.legateApiPath("/reviews/" + number + "/auto-merge"), null);
    waitUntilAsserted(() ->
        assertThat(getApi().get(project.apiPath("/pulls/" + number)).path("merged").asBoolean())
            .isTrue());
  }

  /** An update through the API for refs has no predicted facts. */
  private void checkPublishedFacts() {
    TestProject project = large.project;
    String baseId = large.history.base.name();
    getApi()
        .post(
            project.apiPath("/git/refs"), Map.of("ref", "refs/heads/facts-target", "sha", baseId));
    getApi()
        .post(
            project.apiPath("/git/refs"),
            Map.of("ref", "refs/heads/facts", "sha", large.history.tips.get("binary").name()));
    JsonNode number =
        getApi()
            .post(
                project.apiPath("/pulls"),
                Map.of("head", "facts", "base", "facts-target", "title", "a"))
            .path("number");
    getApi()
        .patch(
            project.apiPath("/git/refs/heads/facts"),
            Map.of("sha", large.history.tips.get("lines").name(), "force", true));
    waitUntilAsserted(() ->
        assertThat(
                getApi()
                    .get(project.legateApiPath("/reviews/" + number + "/revisions"))
                    .findValuesAsText("facts_stored"))
            .containsExactly("true", "true"));
  }

  private void checkChangeToken() {
    String number = large.reviewNumbers.getFirst();
    String path = "/%s/pull/%s/change-token".formatted(large.project.fullName(), number);
    WebSession session = WebSession.signIn(cluster.primary().url(), large.owner.token());
    HttpResponse<String> before = session.get(path);

    getApi().post(large.project.apiPath("/issues/" + number + "/labels"), List.of("changed"));

    HttpResponse<String> after = session.get(path);
    assertThat(List.of(before.statusCode(), after.statusCode())).containsOnly(200);
    assertThat(after.body()).isNotEqualTo(before.body());
  }

  private void checkEmail() {
    String login = large.owner.login();
    getApi()
        .put(
            large.project.legateApiPath(
                "/reviews/%s/attention/%s".formatted(large.reviewNumbers.getFirst(), login)),
            null);
    waitUntilAsserted(() ->
        assertThat(smtp.listMessages(login + "@example.com"))
            .extracting(MimeMessage::getContent)
            .asString()
            .containsOnlyOnce("asked for your attention"));
  }

  private void checkSearch() {
    waitUntilAsserted(() ->
        assertThat(getApi().get("/api/v3/search/issues?q=lorem").path("total_count").asInt())
            .isEqualTo(large.reviewNumbers.size()));
  }

  private void checkWebhooks() {
    waitUntilAsserted(
        () -> assertThat(deliveredEvents).contains("push", "pull_request", "pull_request_review"));
  }

  /** Pushes a large record during a cut that hides {@code primaryChange} from the replica. */
  private void pushLateAtReplica(SmartHttpClient remote, Runnable primaryChange)
      throws IOException {
    awaitReplication();
    ObjectId tip = remote.listRefs("refs/heads/main").get("refs/heads/main");
    cluster.cutLinkAndAwaitDetection();
    primaryChange.run();
    LargeHistory.pushManyBranches(remote, "bangalore/", tip);
    cluster.healLink();
    awaitReplication();
  }

  private RestClient getApi() {
    return cluster.primary().api(cluster.admin());
  }
}

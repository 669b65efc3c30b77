package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A project with one commit on main, its administrator Asha, and the writers Ben and Chen. */
final class ReviewFixture {
  /** The content of {@code app.txt} on main: "line 1" to "line 30". */
  static final String INITIAL_TEXT =
      IntStream.rangeClosed(1, 30)
          .mapToObj(number -> "line " + number + "\n")
          .collect(Collectors.joining());

  final TestCluster cluster;
  final TestSite primary;
  final TestSite replica;
  final TestUser asha;
  final TestUser ben;
  final TestUser chen;
  final TestProject project;

  /** Asha's clone, whose origin is the replica. */
  final StockGit git;

  ReviewFixture(Path directory) {
    this(TestCluster.shared(), directory);
  }

  ReviewFixture(TestCluster cluster, Path directory) {
    this.cluster = cluster;
    primary = cluster.primary();
    replica = cluster.replica();
    asha = cluster.createUser("asha");
    ben = cluster.createUser("ben");
    chen = cluster.createUser("chen");
    project = cluster.createProject(asha, ben, chen);
    git = StockGit.init(directory, replica.remoteUrl(asha, project));
    git.commitFile("app.txt", INITIAL_TEXT, "Start");
    git.run("push", "origin", "main");
  }

  static String replaceLine(String text, int number, String replacement) {
    return text.replace("line " + number + "\n", replacement + "\n");
  }

  static List<String> listValues(JsonNode array, String jsonPointer) {
    return array.valueStream().map(item -> item.at(jsonPointer).asText()).toList();
  }

  static void assertRefused(RestResponse response, int expectedStatus, String expectedText) {
    assertThat(response.status()).as(response.body()).isEqualTo(expectedStatus);
    assertThat(response.body()).contains(expectedText);
  }

  /** Opens a review of a new branch, owned by {@code site}, that writes one file. */
  int openReview(TestSite site, String name, String path, String content) {
    git.run("switch", "--create", site.name() + "/" + name, "main");
    git.commitFile(path, content, "Change " + name);
    return push(site, "-o", "review.create", "HEAD").getFirst();
  }

  /** Force-pushes as Asha, and returns the numbers of the reviews in the output. */
  @CanIgnoreReturnValue
  List<Integer> push(TestSite site, String... arguments) {
    return PushReport.parseReviewNumbers(tryPush(site, arguments).requireSuccess().stderr());
  }

  ProcessResult tryPush(TestSite site, String... arguments) {
    return git.tryRun(
        Stream.concat(
                Stream.of("push", "--force", site.remoteUrl(asha, project)), Stream.of(arguments))
            .toArray(String[]::new));
  }

  /** Pushes a commit directly to main, and returns to the current branch. */
  void advanceMain(String path, String content) {
    git.run("switch", "main");
    git.commitFile(path, content, "Advance main");
    git.run("push", "origin", "main");
    git.run("switch", "-");
  }

  /** Runs a Git command after fetching main from the replica, and returns its output. */
  String fetchAndRun(String... arguments) {
    git.run("fetch", "origin", "main");
    return git.run(arguments).stdout();
  }

  String formatPullPath(int number, String suffix) {
    return project.apiPath("/pulls/" + number + suffix);
  }

  String formatIssuePath(int number, String suffix) {
    return project.apiPath("/issues/" + number + suffix);
  }

  String formatReviewPath(int number, String suffix) {
    return project.legateApiPath("/reviews/" + number + suffix);
  }

  /** Reads Legate's own resource of a review at the replica. */
  JsonNode getReview(int number, String suffix) {
    return replica.api(asha).get(formatReviewPath(number, suffix));
  }

  /** Waits until {@code field} of {@link #getReview} contains {@code expectedText}. */
  void awaitText(int number, String field, String expectedText) {
    waitUntil(
        expectedText, () -> getReview(number, "").path(field).toString().contains(expectedText));
  }

  void approveReview(TestSite site, TestUser user, int number) {
    site.api(user).post(formatPullPath(number, "/reviews"), Map.of("event", "APPROVE"));
  }

  RestResponse tryMerge(Endpoint endpoint, int number, Map<String, ?> options) {
    return endpoint.api(ben).send("PUT", formatPullPath(number, "/merge"), options);
  }

  /** Adds Ben's comment on a line of {@code app.txt}, and returns its ID. */
  @CanIgnoreReturnValue
  long commentOnLine(TestSite site, int number, int line, String body) {
    return site.api(ben)
        .post(
            formatPullPath(number, "/comments"),
            Map.of("path", "app.txt", "line", line, "body", body))
        .path("id")
        .asLong();
  }

  void revokeTokens(TestUser user) {
    primary.api(cluster.admin()).delete("/api/v3/admin/users/" + user.login() + "/authorizations");
  }

  void protectMain(Map<String, ?> protection) {
    replica.api(asha).put(project.apiPath("/branches/main/protection"), protection);
  }
}

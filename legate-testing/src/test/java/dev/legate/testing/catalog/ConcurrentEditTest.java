package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replica saves a setting while the primary's change of it is still crossing the link. */
class ConcurrentEditTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("asha");
  private final TestUser member = cluster.createUser("ben");
  private final TestProject project = cluster.createProject(owner, member);
  private final RestClient primary = cluster.primary().api(cluster.admin());
  private final RestClient replica = cluster.replica().api(cluster.admin());
  private final String memberPath = project.apiPath("/collaborators/" + member.login());

  @Test
  void memberFormDoesNotUndoARemoval() {
    IntSupplier form =
        prepareForm("/members", Map.of("name", member.login(), "permission", "admin"));

    int status = raceWrites("DELETE", memberPath, null, memberPath + "/permission", form);

    assertThat(status).isEqualTo(409);
    assertThat(primary.get(memberPath + "/permission").path("permission").asText())
        .isEqualTo("none");
  }

  @Test
  void settingsFormDoesNotUndoADescription() {
    IntSupplier form =
        prepareForm(
            "",
            Map.of(
                "name", project.name(),
                "default_branch", "main",
                "visibility", "private",
                "description", "Second"));
    String path = project.apiPath("");

    assertThat(raceWrites("PATCH", path, Map.of("description", "First"), path, form))
        .isEqualTo(409);
    assertThat(primary.get(path).path("description").asText()).isEqualTo("First");
  }

  @Test
  void apiDoesNotUndoARemoval() {
    IntSupplier repeat = prepareRequest("PUT", memberPath, Map.of("permission", "push"));

    assertThat(raceWrites("DELETE", memberPath, null, memberPath + "/permission", repeat))
        .isEqualTo(409);
  }

  @Test
  void removalReplacesAPermissionThatItsSiteHasNotSeen() {
    Map<String, String> promotion = Map.of("permission", "admin");
    IntSupplier removal = prepareRequest("DELETE", memberPath, null);

    assertThat(raceWrites("PUT", memberPath, promotion, memberPath + "/permission", removal))
        .isEqualTo(204);
  }

  @Test
  void editsOfDifferentFieldsBothTakeEffect() {
    String path = project.apiPath("");
    IntSupplier edit = prepareRequest("PATCH", path, Map.of("allow_rebase_merge", false));

    assertThat(raceWrites("PATCH", path, Map.of("description", "First"), path, edit))
        .isEqualTo(200);
    assertThat(primary.get(path).path("description").asText()).isEqualTo("First");
    assertThat(primary.get(path).path("allow_rebase_merge").asBoolean()).isFalse();
  }

  @Test
  void joiningATeamDoesNotUndoARemovalFromTheOrganization() {
    String organizationPath = "/api/v3/orgs/" + createOrganization();
    String membershipPath = "/memberships/" + member.login();
    primary.post(organizationPath + "/teams", Map.of("name", "team"));
    primary.put(organizationPath + membershipPath, Map.of());
    IntSupplier join =
        prepareRequest("PUT", organizationPath + "/teams/team" + membershipPath, Map.of());

    assertThat(
            raceWrites(
                "DELETE",
                organizationPath + membershipPath,
                null,
                organizationPath + "/members",
                join))
        .isEqualTo(409);
  }

  @Test
  void apiDoesNotUndoAProtectionRuleOrALeaseDefault() {
    String rulePath = project.apiPath("/branches/main/protection");
    IntSupplier deletion = prepareRequest("DELETE", rulePath, null);
    assertThat(raceWrites("PUT", rulePath, Map.of("enforce_admins", true), rulePath, deletion))
        .isEqualTo(409);

    String defaultsPath = "/api/legate/v1/orgs/" + createOrganization() + "/lease-defaults";
    IntSupplier edit =
        prepareRequest("PUT", defaultsPath, Map.of("scope", "team", "site", "bangalore"));
    Map<String, String> body = Map.of("scope", "team", "site", "frankfurt");
    assertThat(raceWrites("PUT", defaultsPath, body, defaultsPath, edit)).isEqualTo(409);
  }

  @Test
  void apiDoesNotUndoAReviewsDescription(@TempDir Path directory) {
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(owner, project));
    git.commitFile("file", "first", "Add a file");
    git.run("push", "origin", "main");
    git.commitFile("file", "second", "Change the file");
    git.run("push", "origin", "HEAD:refs/for/main");
    String path =
        project.apiPath("/pulls/" + primary.get(project.apiPath("/pulls")).at("/0/number"));
    IntSupplier edit = prepareRequest("PATCH", path, Map.of("body", "Second"));

    assertThat(raceWrites("PATCH", path, Map.of("body", "First"), path, edit)).isEqualTo(409);

    assertThat(primary.get(path).path("body").asText()).isEqualTo("First");
    assertThat(edit.getAsInt()).as("status once the replica has the change").isEqualTo(200);
  }

  private String createOrganization() {
    String login = "org-" + owner.login();
    primary.post("/api/v3/admin/organizations", Map.of("login", login));
    return login;
  }

  private IntSupplier prepareRequest(String method, String path, @Nullable Object body) {
    return () -> replica.send(method, path, body).status();
  }

  private IntSupplier prepareForm(String suffix, Map<String, String> fields) {
    cluster.awaitConvergence();
    WebSession session = WebSession.signIn(cluster.replica().url(), owner.token());
    String path = "/" + project.fullName() + "/settings" + suffix;
    String token = session.readCsrfToken(path);
    return () -> session.post(path, fields, "X-CSRF-Token", token).statusCode();
  }

  /**
   * Sends a write to the primary, and runs {@code replicaWrite} once {@code readPath} shows its
   * effect there. Returns the status of {@code replicaWrite}.
   */
  private int raceWrites(
      String method,
      String path,
      @Nullable Object body,
      String readPath,
      IntSupplier replicaWrite) {
    cluster.awaitConvergence();
    cluster.setRoundTripTime(Duration.ofSeconds(2));
    Supplier<String> reader = () -> primary.get(readPath).toString();
    String before = reader.get();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> write = executor.submit(() -> primary.send(method, path, body).requireSuccess());
      Awaitility.await("the primary's write")
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .until(() -> !reader.get().equals(before) || write.state() == Future.State.FAILED);
      return replicaWrite.getAsInt();
    } finally {
      cluster.recoverFromFaults();
    }
  }
}

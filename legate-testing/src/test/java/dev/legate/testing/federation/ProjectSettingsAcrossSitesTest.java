package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ProjectSettingsAcrossSitesTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("asha");
  private final RestClient api = cluster.primary().api(user);

  @Test
  void branchThatOvertakesMainDoesNotBecomeTheDefault() {
    // The shared cluster can move a leader, which would send the pack over the slow link again.
    try (TestCluster ownCluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser owner = ownCluster.createUser("asha");
      TestProject project = ownCluster.createProject(owner);
      ownCluster.setBandwidth(4_000_000);
      new TrackedBranch(owner, project, "main")
          .tryPush(ownCluster.primary(), 6 << 20)
          .requireAcknowledged();

      new TrackedBranch(owner, project, "fix").push(ownCluster.replica());

      ownCluster.awaitConvergence();
      assertThat(
              ownCluster
                  .primary()
                  .api(owner)
                  .get(project.apiPath(""))
                  .path("default_branch")
                  .asText())
          .as("default branch")
          .isEqualTo("main");
    }
  }

  @Test
  void refusedChangeOfTheDefaultBranchKeepsTheRuleOfAConcurrentOne() {
    TestProject project = cluster.createProjectWithMain(user);
    TestProject other = cluster.createProject(user);
    String path = project.apiPath("");
    String mainId = api.get(path + "/branches/main").at("/commit/sha").asText();
    api.post(path + "/git/refs", Map.of("ref", "refs/heads/trunk", "sha", mainId));
    cluster.awaitConvergence();
    cluster.setRoundTripTime(Duration.ofSeconds(1));
    Map<String, String> body = Map.of("default_branch", "trunk", "name", "contested");

    CompletableFuture<?> renaming =
        CompletableFuture.supplyAsync(() -> cluster.replica().api(user).send("PATCH", path, body));
    waitUntil("the rule", () -> api.get(path + "/branches/trunk").path("protected").asBoolean());
    // One of the two requests for the name is refused, usually the one that crosses the link.
    var _ = api.send("PATCH", other.apiPath(""), Map.of("name", "contested"));
    api.patch(path, Map.of("default_branch", "trunk"));
    renaming.join();

    assertThat(api.get(path + "/branches/trunk").path("protected").asBoolean())
        .as("protection of the default branch")
        .isTrue();
  }

  @Test
  void lateReopeningLeavesAnArchivedProjectClosed() {
    TestProject project = cluster.createProjectWithMain(user);
    String path = project.apiPath("");
    api.send("PATCH", path, Map.of("archived", true)).requireSuccess();
    cluster.awaitConvergence();
    cluster.setRoundTripTime(Duration.ofMillis(600));

    CompletableFuture<?> unarchiving =
        CompletableFuture.supplyAsync(
            () -> cluster.replica().api(user).send("PATCH", path, Map.of("archived", false)));
    waitUntil("the unarchiving", () -> !api.get(path).path("archived").asBoolean());
    api.send("PATCH", path, Map.of("archived", true)).requireSuccess();
    unarchiving.join();

    assertThat(
            new TrackedBranch(user, project, "late")
                .tryPush(cluster.primary(), 1)
                .rejections()
                .toString())
        .as("push to the archived project")
        .contains("archived");
  }

  @Test
  void leaseDefaultReachesATransferredProject() {
    RestClient admin = cluster.primary().api(cluster.admin());
    TestProject project = cluster.createProjectWithMain(user);
    String organization = user.login() + "-org";
    admin.post("/api/v3/admin/organizations", Map.of("login", organization, "admin", user.login()));
    admin.put(
        "/api/legate/v1/orgs/" + organization + "/lease-defaults",
        Map.of("scope", "refs/heads/team", "site", "bangalore"));
    createProjectAndAwaitDefault(organization, "first");

    String name =
        api.post(project.apiPath("/transfer"), Map.of("new_owner", organization))
            .path("full_name")
            .asText();
    createProjectAndAwaitDefault(organization, "second");
    // The second project may have shared a batch with the transferred one.
    createProjectAndAwaitDefault(organization, "third");

    assertThat(getTeamOwner(name)).as("owner in the transferred project").isEqualTo("bangalore");
  }

  @Test
  void leaseDefaultKeepsALaterRecallThroughArchiving() {
    RestClient admin = cluster.primary().api(cluster.admin());
    String organization = user.login() + "-org";
    admin.post("/api/v3/admin/organizations", Map.of("login", organization, "admin", user.login()));
    admin.put(
        "/api/legate/v1/orgs/" + organization + "/lease-defaults",
        Map.of("scope", "refs/heads/team", "site", "bangalore"));
    createProjectAndAwaitDefault(organization, "first");
    TestProject project = new TestProject(organization, "first");
    api.post(project.legateApiPath("/leases/recall"), Map.of("scope", "refs/heads/team"));

    api.patch(project.apiPath(""), Map.of("archived", true));
    api.patch(project.apiPath(""), Map.of("archived", false));
    createProjectAndAwaitDefault(organization, "second");
    createProjectAndAwaitDefault(organization, "third");

    assertThat(getTeamOwner(project.fullName())).isEqualTo("frankfurt");
  }

  @Test
  void repeatOfAnUpdateThatOnlyAddedItsRuleIsNotRefused() {
    TestProject project = cluster.createProjectWithMain(user);
    String path = project.apiPath("");
    String mainId = api.get(path + "/branches/main").at("/commit/sha").asText();
    api.post(path + "/git/refs", Map.of("ref", "refs/heads/trunk", "sha", mainId));
    cluster.awaitConvergence();
    cluster.setRoundTripTime(Duration.ofSeconds(2));
    Map<String, String> body = Map.of("default_branch", "trunk", "name", "contested");
    Supplier<Integer> update =
        () ->
            cluster
                .replica()
                .api(user)
                .send("PATCH", path, body, Map.of("Idempotency-Key", "key"))
                .status();

    CompletableFuture<Integer> firstStatus = CompletableFuture.supplyAsync(update);
    waitUntil("the rule", () -> api.get(path + "/branches/trunk").path("protected").asBoolean());
    api.post("/api/v3/user/repos", Map.of("name", "contested"));

    assertThat(firstStatus.join()).isEqualTo(504);
    assertThat(update.get()).as("status of the repeat").isEqualTo(504);
  }

  private void createProjectAndAwaitDefault(String organization, String name) {
    api.post("/api/v3/orgs/" + organization + "/repos", Map.of("name", name));
    waitUntil("the default", () -> getTeamOwner(organization + "/" + name).equals("bangalore"));
  }

  private String getTeamOwner(String fullName) {
    return api.get("/api/legate/v1/repos/" + fullName + "/leases/explain?scope=team")
        .path("site")
        .asText();
  }
}

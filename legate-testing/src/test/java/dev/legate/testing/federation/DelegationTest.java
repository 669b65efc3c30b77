package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a site learns in one project applies to projects that it has never written. */
class DelegationTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite frankfurt = cluster.primary();
  private final TestSite bangalore = cluster.replica();
  private final TestUser jonas = cluster.createUser("jonas");
  private final TestUser ravi = cluster.createUser("ravi");
  private final TestProject untouched = cluster.createProjectWithMain(jonas, ravi);
  private final String ticketKey = "PAY" + Integer.toUnsignedString(ravi.login().hashCode());
  private final List<String> names =
      List.of(
          ravi.login() + "/x",
          "users/" + ravi.login() + "/x",
          ravi.login() + "-fix",
          ticketKey + "-9-x");

  @Test
  void namesWorkInAProjectThatIsFirstClonedDuringACut(@TempDir Path directory) {
    learnNames(untouched);
    assertThat(frankfurt.api(jonas).get(untouched.legateApiPath("/leases")).toString())
        .doesNotContain(ravi.login(), ticketKey);
    cluster.cutLinkAndAwaitDetection();
    StockGit git = StockGit.inDirectory(directory);
    git.run("clone", bangalore.remoteUrl(ravi, untouched), ".");
    String primaryUrl = frankfurt.remoteUrl(jonas, untouched);

    for (String name : names) {
      git.run("push", "origin", "HEAD:refs/heads/" + name);
      assertThat(
              git.tryRun(
                      "push",
                      "-o",
                      "exclusive",
                      primaryUrl,
                      "HEAD:refs/heads/" + name,
                      "HEAD:refs/heads/other")
                  .stderr())
          .contains("rejected", "bangalore");
    }
    assertThat(
            git.tryRun("push", "-o", "exclusive", primaryUrl, "HEAD:refs/heads/users")
                .isSuccessful())
        .isFalse();
    assertThat(git.listRemoteRefs(primaryUrl)).containsKey("refs/heads/other");

    cluster.healLink();
    cluster.awaitConvergence();
    assertThat(git.listRemoteRefs(primaryUrl)).isEqualTo(git.listRemoteRefs("origin"));
  }

  @Test
  void onlyOneSiteCreatesANameWhileItsDelegationMoves() {
    TestUser meera = cluster.createUser("meera");
    String name = ravi.login() + "/x";
    List<TestProject> projects =
        Stream.generate(() -> cluster.createProjectWithMain(jonas, meera, ravi)).limit(30).toList();
    cluster.awaitConvergence();
    new TrackedBranch(ravi, untouched, "bangalore/first").push(bangalore);

    List<TrackedBranch> created = new ArrayList<>();
    for (TestProject project : projects) {
      Map<TestSite, TrackedBranch> branches =
          Map.of(
              frankfurt,
              new TrackedBranch(jonas, project, name),
              bangalore,
              new TrackedBranch(meera, project, name));
      branches.entrySet().parallelStream()
          .filter(entry ->
              entry
                  .getValue()
                  .tryPush(entry.getKey(), TrackedBranch.SMALL_PUSH_BYTES, "exclusive")
                  .isAcknowledged())
          .forEachOrdered(entry -> created.add(entry.getValue()));
    }
    cluster.awaitConvergence();

    assertThat(created).extracting(TrackedBranch::project).isEqualTo(projects);
    created.forEach(branch -> cluster.sites().forEach(branch::verifyHistory));
  }

  @Test
  void anotherSiteCanUseTheNamesDuringACut() {
    learnNames(untouched);
    cluster.cutLinkAndAwaitDetection();
    List<TrackedBranch> branches =
        names.stream().map(name -> new TrackedBranch(jonas, untouched, name)).toList();

    branches.forEach(branch -> branch.push(frankfurt));

    cluster.healLink();
    cluster.awaitConvergence();
    branches.forEach(branch -> branch.verifyContent(bangalore));
    assertThat(bangalore.api(jonas).get(untouched.legateApiPath("/aliases"))).isEmpty();
  }

  @Test
  void projectThatIsCreatedInACutProtectsADelegatedDefaultBranch() {
    learnNames(untouched);
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    String branch = ticketKey + "-trunk";

    var response =
        frankfurt
            .api(jonas)
            .send("POST", "/api/v3/user/repos", Map.of("name", "new", "default_branch", branch));
    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(response.status()).as("status of the creation").isEqualTo(201);
    String path = "/api/v3/repos/%s/new/branches/%s/protection".formatted(jonas.login(), branch);
    assertThat(bangalore.api(jonas).get(path).has("required_pull_request_reviews")).isTrue();
  }

  @Test
  void delegatedNameInAPinnedScopeHasAWriterDuringACut() {
    frankfurt
        .api(jonas)
        .post(
            untouched.legateApiPath("/leases/pin"),
            Map.of("scope", "refs/heads", "site", "frankfurt"));
    TestProject unpinned = cluster.createProjectWithMain(jonas, ravi);
    learnNames(unpinned);
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    TrackedBranch branch = new TrackedBranch(ravi, untouched, ticketKey + "-9");

    branch.push(bangalore);
    branch.push(bangalore);

    cluster.healLink();
    waitUntil(
        "the return to the pinned site", () -> branch.getOwner(bangalore).equals("frankfurt"));
    branch.verifyContent(frankfurt);
  }

  private void learnNames(TestProject observed) {
    TestProject known = cluster.createProjectWithMain(jonas, ravi);
    for (int number = 1; number <= 3; number++) {
      new TrackedBranch(ravi, known, ticketKey + "-" + number).push(bangalore);
    }
    for (String name : names) {
      waitUntil(
          "the delegation of " + name,
          () -> new TrackedBranch(ravi, observed, name).getOwner(bangalore).equals("bangalore"));
    }
  }
}

package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While the link is up, users do not notice which site owns what. */
class ConnectedOwnershipTest {
  private final ReviewFixture fixture;

  ConnectedOwnershipTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
  }

  @Test
  void atomicPushOfABranchAndATagSucceedsAtBothSites() {
    pinPrefix("team", fixture.replica);
    fixture.git.run("switch", "--create", "team/work");
    fixture.git.commitFile("a.txt", "a\n", "Change");
    int number = fixture.push(fixture.replica, "-o", "review.create", "HEAD").getFirst();
    for (TestSite site : fixture.cluster.sites()) {
      fixture.cluster.awaitConvergence();
      String tipId = fixture.git.commitFile("a.txt", site.name(), "Release");
      String tag = "refs/tags/from-" + site.name();

      fixture.push(site, "--atomic", "HEAD", "HEAD:" + tag);

      assertThat(fixture.git.listRemoteRefs(site.remoteUrl(fixture.asha, fixture.project)))
          .containsEntry(tag, tipId)
          .containsEntry("refs/heads/team/work", tipId);
    }
    assertThat(fixture.getReview(number, "").path("owner_site").asText()).isEqualTo("bangalore");
  }

  @Test
  void atomicPushRunsAtTheOwnerOfItsSiteBranch() {
    pinPrefix("core", fixture.primary);

    ProcessResult result =
        fixture.tryPush(fixture.primary, "--atomic", "main:bangalore/a", "main:core/b");

    assertThat(result.requireSuccess().stderr()).contains("forwarded");
    assertThat(
            fixture
                .primary
                .api(fixture.asha)
                .get(fixture.project.apiPath("/branches"))
                .findValuesAsText("site"))
        .containsExactly("bangalore", "frankfurt", "frankfurt");
  }

  @Test
  void atomicPushOfOrdinaryBranchesRunsAtTheUsersSite() {
    pinPrefix("core", fixture.primary);
    ProcessResult result =
        fixture.tryPush(
            fixture.replica, "--atomic", "main:bangalore/a", "main:core/b", "main:core/c");

    assertThat(result.requireSuccess().stderr()).doesNotContain("forwarded");
    assertThat(
            fixture
                .replica
                .api(fixture.asha)
                .get(fixture.project.apiPath("/branches"))
                .findValuesAsText("site"))
        .containsExactly("bangalore", "frankfurt", "frankfurt", "frankfurt");
  }

  @Test
  void invalidAtomicPushBorrowsNothing() {
    pinPrefix("team", fixture.replica);
    pinPrefix("core", fixture.primary);
    fixture.push(fixture.replica, "main:team/a", "main:core/a");
    fixture.cluster.awaitConvergence();
    List<JsonNode> expectedRows = listSiteRows(fixture.primary);
    fixture.git.commitFile("a.txt", "a\n", "Change");

    for (TestSite site : fixture.cluster.sites()) {
      for (String owner : List.of("team", "core")) {
        ProcessResult result =
            fixture.tryPush(
                site, "--atomic", "main:team/new", "main:core/new", "main:%s/a/b".formatted(owner));

        assertThat(result.stderr()).contains("because refs/heads/%s/a exists".formatted(owner));
        assertThat(listSiteRows(site)).hasSize(2).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void atomicPushThatLosesARaceReturnsItsLeasesBeforeTheRefusal() {
    String oldId = fixture.git.commitFile("a.txt", "a\n", "Change");
    pinPrefix("team", fixture.replica);
    fixture.push(fixture.replica, "main:team/a");
    fixture.cluster.awaitConvergence();
    fixture.git.commitFile("a.txt", "b\n", "Win");
    fixture.git.commitFile("a.txt", "c\n", "Lose");

    // The primary validates the second push before the first one arrives.
    fixture.cluster.setRoundTripTime(Duration.ofMillis(800));
    fixture.push(fixture.replica, "main~:team/a");
    ProcessResult result =
        fixture.git.tryRun(
            "push",
            "--atomic",
            "--force-with-lease=team/a:" + oldId,
            fixture.primary.remoteUrl(fixture.asha, fixture.project),
            "main:team/a",
            "main:team/new",
            "main:refs/tags/v1");
    fixture.cluster.cutLink();

    assertThat(result.stderr()).contains("rejected").doesNotContain("outcome unknown");
    assertThat(listSiteRows(fixture.replica).toString()).doesNotContain("team/new");
    fixture.push(fixture.replica, "main:team/a", "main:team/new");
  }

  @Test
  void stackThatExceedsTheReserveGetsShortNumbers() {
    for (int index = 0; index < 50; index++) {
      fixture.git.commitFile("a.txt", index + "\n", "Change\n\nChange-Id: I" + index);
    }

    assertThat(fixture.push(fixture.replica, "HEAD:refs/for/main"))
        .hasSize(50)
        .allMatch(number -> number < 1000);
  }

  private void pinPrefix(String prefix, TestSite site) {
    fixture
        .primary
        .api(fixture.cluster.admin())
        .post(
            fixture.project.legateApiPath("/leases/pin"),
            Map.of("scope", prefix, "site", site.name()));
    fixture.cluster.awaitConvergence();
  }

  private List<JsonNode> listSiteRows(TestSite site) {
    return site.api(fixture.asha)
        .get(fixture.project.legateApiPath("/leases"))
        .valueStream()
        .filter(row -> row.path("scope").asText().matches("refs/heads/(team|core)/.*"))
        .toList();
  }
}

package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
    int number = fixture.openReview(fixture.replica, "work", "a.txt", "a\n");
    for (TestSite site : fixture.cluster.sites()) {
      fixture.cluster.awaitConvergence();
      String tipId = fixture.git.commitFile("a.txt", site.name(), "Release");
      String tag = "refs/tags/from-" + site.name();

      fixture.push(site, "--atomic", "HEAD", "HEAD:" + tag);

      assertThat(fixture.git.listRemoteRefs(site.remoteUrl(fixture.asha, fixture.project)))
          .containsEntry(tag, tipId)
          .containsEntry("refs/heads/bangalore/work", tipId);
    }
    assertThat(fixture.getReview(number, "").path("owner_site").asText()).isEqualTo("bangalore");
  }

  @Test
  void atomicPushOfOrdinaryBranchesRunsAtTheUsersSite() {
    ProcessResult result =
        fixture.tryPush(
            fixture.replica,
            "--atomic",
            "main:bangalore/a",
            "main:frankfurt/b",
            "main:frankfurt/c");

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
    fixture.push(fixture.replica, "main:bangalore/a", "main:frankfurt/a");
    fixture.cluster.awaitConvergence();
    List<JsonNode> expectedRows = listSiteRows(fixture.primary);
    fixture.git.commitFile("a.txt", "a\n", "Change");

    for (TestSite site : fixture.cluster.sites()) {
      for (String owner : List.of("bangalore", "frankfurt")) {
        ProcessResult result =
            fixture.tryPush(
                site,
                "--atomic",
                "main:bangalore/new",
                "main:frankfurt/new",
                "main:%s/a/b".formatted(owner));

        assertThat(result.stderr()).contains("because refs/heads/%s/a exists".formatted(owner));
        assertThat(listSiteRows(site)).hasSize(2).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void atomicPushThatLosesARaceReturnsItsLeasesBeforeTheRefusal() {
    String oldId = fixture.git.commitFile("a.txt", "a\n", "Change");
    fixture.push(fixture.replica, "main:bangalore/a");
    fixture.cluster.awaitConvergence();
    fixture.git.commitFile("a.txt", "b\n", "Win");
    fixture.git.commitFile("a.txt", "c\n", "Lose");

    // The primary validates the second push before the first one arrives.
    fixture.cluster.setRoundTripTime(Duration.ofMillis(800));
    fixture.push(fixture.replica, "main~:bangalore/a");
    ProcessResult result =
        fixture.git.tryRun(
            "push",
            "--atomic",
            "--force-with-lease=bangalore/a:" + oldId,
            fixture.primary.remoteUrl(fixture.asha, fixture.project),
            "main:bangalore/a",
            "main:bangalore/new",
            "main:refs/tags/v1");
    fixture.cluster.cutLink();

    assertThat(result.stderr()).contains("rejected").doesNotContain("outcome unknown");
    assertThat(listSiteRows(fixture.replica).toString()).doesNotContain("bangalore/new");
    fixture.push(fixture.replica, "main:bangalore/a", "main:bangalore/new");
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

  private List<JsonNode> listSiteRows(TestSite site) {
    return site.api(fixture.asha)
        .get(fixture.project.legateApiPath("/leases"))
        .valueStream()
        .filter(row -> row.path("scope").asText().matches("refs/heads/(bangalore|frankfurt)/.*"))
        .toList();
  }
}

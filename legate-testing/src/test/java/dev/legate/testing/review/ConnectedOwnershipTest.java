package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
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
  void stackThatExceedsTheReserveGetsShortNumbers() {
    for (int index = 0; index < 50; index++) {
      fixture.git.commitFile("a.txt", index + "\n", "Change\n\nChange-Id: I" + index);
    }

    assertThat(fixture.push(fixture.replica, "HEAD:refs/for/main"))
        .hasSize(50)
        .allMatch(number -> number < 1000);
  }
}

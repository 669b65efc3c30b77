package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgedTagTest {
  private static final String TAG = "refs/tags/v1";

  @Test
  void tagOnAPurgedCommitAffectsNoOtherRefAndCanBeDeleted(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(directory.resolve("asha"));
    StockGit git = fixture.git;
    String leakId = git.commitFile("leak.txt", "secret", "Leak");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/leak");
    fixture.push(fixture.replica, ":refs/heads/bangalore/leak");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    fixture
        .replica
        .api(fixture.asha)
        .put(fixture.project.legateApiPath("/purges/" + leakId), Map.of());
    fixture.push(fixture.primary, "HEAD:" + TAG, "HEAD:refs/heads/frankfurt/late");
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    for (TestSite site : fixture.cluster.sites()) {
      String url = site.remoteUrl(fixture.ben, fixture.project);
      StockGit clone = StockGit.clone(directory.resolve(site.name()), url);
      clone.run("push", "origin", "HEAD:refs/heads/" + site.name() + "/unrelated");
      assertThat(clone.listRemoteRefs("origin"))
          .containsKey("refs/heads/main")
          .doesNotContainKey(TAG);
      assertThat(listValues(site.api(fixture.ben).get(fixture.project.apiPath("/tags")), "/name"))
          .containsExactly("v1");
      assertThat(
              listValues(site.api(fixture.ben).get(fixture.project.apiPath("/git/refs")), "/ref"))
          .contains(TAG, "refs/heads/main");
      WebSession pages = WebSession.signIn(site.url(), fixture.ben.token());
      String projectPath = "/" + fixture.project.fullName();
      assertThat(pages.get(projectPath + "/branches").body()).contains("frankfurt/late");
      assertThat(pages.get(projectPath + "/tags").body()).contains("/tree/" + TAG);
    }
    fixture.push(fixture.replica, ":" + TAG);
    assertThat(fixture.replica.api(fixture.ben).get(fixture.project.apiPath("/tags"))).isEmpty();
  }
}

package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testsupport.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The check and the preview of a stack agree with its merge. */
class StackMergeTest {
  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  StackMergeTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
  }

  @Test
  @ExpectedFailure(journal = "bug-stack-merges-partly.md", message = "but was: 200")
  void strictStackWithAnOutdatedChildMergesNothing() {
    fixture.protectMain(Map.of("required_status_checks", Map.of("strict", true)));
    List<Integer> numbers = uploadStack();
    String path = fixture.formatReviewPath(numbers.getLast(), "/stack/merge");
    reviseParent();

    assertRefused(api.send("POST", path, Map.of()), 405, "lacks changes of main");
    assertThat(api.get(fixture.project.apiPath("/pulls"))).hasSize(2);

    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    fixture.push(replica, "HEAD:refs/for/main");
    assertThat(api.post(path, Map.of()).path("merged")).hasSize(2);
  }

  @Test
  @ExpectedFailure(journal = "bug-merge-ref-omits-parent.md", message = "could not find")
  void mergeRefHasTheTreeThatMergingTheStackGives() {
    List<Integer> numbers = uploadStack();
    reviseParent();
    git.run("fetch", "origin", "refs/pull/" + numbers.getLast() + "/merge:preview");
    assertThat(git.run("ls-tree", "--name-only", "preview").stdout()).contains("a.txt", "b.txt");

    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    api.post(fixture.formatReviewPath(numbers.getLast(), "/stack/merge"), Map.of());
    assertThat(fixture.fetchAndRun("diff", "origin/main", "preview")).isEmpty();
  }

  private List<Integer> uploadStack() {
    git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    return fixture.push(replica, "HEAD:refs/for/main");
  }

  private void reviseParent() {
    git.run("reset", "--hard", "origin/main");
    git.commitFile("a.txt", "revised\n", "Add a\n\nChange-Id: Ia");
    fixture.push(replica, "HEAD:refs/for/main");
  }
}

package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.RepositoryBuilder;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitAndRefApiTest {
  private ReviewFixture fixture;
  private RestClient api;

  @BeforeEach
  void createProject(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    api = fixture.replica.api(fixture.asha);
  }

  @Test
  void refusesAnUpdateThatOnlyEqualsAnOutdatedCopyOfAnotherSitesRef() {
    String path = fixture.project.apiPath("/git/refs/heads/main");
    Map<String, ?> update = Map.of("sha", api.get(path).at("/object/sha").asText());
    api.patch(path, update);

    fixture.cluster.cutLinkAndAwaitDetection();

    assertThat(api.send("PATCH", path, update).status()).isEqualTo(503);
  }

  @Test
  void listsTheReviewOfEachOfItsCommitsAndOfThoseThatItsMergeCreated() {
    Map<String, Integer> numbersByCommit = new HashMap<>();
    for (String method : List.of("merge", "squash", "rebase")) {
      int number = fixture.openReview(fixture.replica, method, method + ".txt", "first");
      String firstId = fixture.git.resolveRevision("HEAD");
      fixture.git.commitFile(method + ".txt", "second", "Change again");
      fixture.push(fixture.replica, "HEAD");
      assertThat(listPulls(firstId)).containsExactly(number);

      fixture.approveReview(fixture.replica, fixture.ben, number);
      fixture.tryMerge(fixture.replica, number, Map.of("merge_method", method)).requireSuccess();

      numbersByCommit.put(firstId, number);
      fixture
          .fetchAndRun("rev-list", "main..FETCH_HEAD")
          .lines()
          .forEach(commitId -> numbersByCommit.putIfAbsent(commitId, number));
    }

    assertThat(numbersByCommit)
        .hasSize(8)
        .allSatisfy((commitId, number) -> assertThat(listPulls(commitId)).containsExactly(number));
    assertThat(listPulls(fixture.git.resolveRevision("main"))).isEmpty();
  }

  @Test
  void countsChangedFilesBeyondThoseThatADiffLists() throws IOException {
    fixture.git.run("switch", "--create", "bangalore/wide");
    try (Repository repository =
            new RepositoryBuilder().setWorkTree(fixture.git.directory().toFile()).build();
        ObjectInserter inserter = repository.newObjectInserter()) {
      ObjectId blobId = inserter.insert(Constants.OBJ_BLOB, new byte[0]);
      TreeFormatter tree = new TreeFormatter();
      IntStream.range(0, 100_001)
          .forEach(index -> tree.append("%06d".formatted(index), FileMode.REGULAR_FILE, blobId));
      fixture.git.run("read-tree", "--prefix=wide", inserter.insert(tree).name());
    }
    fixture.git.run("commit", "--quiet", "--message", "Add files");

    int number = fixture.push(fixture.replica, "-o", "review.create", "HEAD").getFirst();

    assertThat(getJson("/pulls/" + number).path("changed_files").asInt()).isEqualTo(100_001);
  }

  @Test
  void pagesMatchingRefsOnlyOnRequest() {
    fixture.push(
        fixture.replica,
        IntStream.range(0, 40)
            .mapToObj(index -> "HEAD:refs/tags/v" + index)
            .toArray(String[]::new));

    assertThat(getJson("/git/matching-refs/tags/v")).hasSize(40);
    assertThat(getJson("/git/matching-refs/tags/v?page=2")).hasSize(10);
  }

  @Test
  void resolvesBranchNamesThatResembleOtherSyntax() {
    fixture.push(
        fixture.replica,
        "HEAD:refs/heads/50%",
        "HEAD:refs/heads/x/protection",
        "HEAD:refs/heads/x/status");
    assertThat(getJson("/branches/x/protection").path("name").asText()).isEqualTo("x/protection");
    assertThat(
            api.send("GET", fixture.project.apiPath("/commits/x/status"), null)
                .headers()
                .firstValue("Location"))
        .get()
        .asString()
        .endsWith("/commits/" + fixture.git.resolveRevision("HEAD"));

    for (String suffix : List.of("", "/topic%wip")) {
      fixture.git.commitFile("a.txt", "text" + suffix, "Change a");
      JsonNode pull =
          getJson(
              "/pulls/" + fixture.push(fixture.replica, "HEAD:refs/for/50%" + suffix).getFirst());
      assertThat(pull.at("/base/ref").asText()).isEqualTo("50%");
      assertThat(pull.path("draft").asBoolean()).isEqualTo(!suffix.isEmpty());
    }
  }

  private List<Integer> listPulls(String commitId) {
    return getJson("/commits/" + commitId + "/pulls")
        .valueStream()
        .map(pull -> pull.path("number").asInt())
        .toList();
  }

  private JsonNode getJson(String path) {
    return api.get(fixture.project.apiPath(path));
  }
}

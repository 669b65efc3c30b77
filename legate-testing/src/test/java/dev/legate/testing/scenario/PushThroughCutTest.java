package dev.legate.testing.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job from end to end, with stock Git and this project's own history. */
class PushThroughCutTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser lena = cluster.createUser("lena");
  private final TestUser asha = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(lena, asha);
  private final ListMultimap<String, String> acknowledgedIdsByRef = LinkedListMultimap.create();
  private final Map<Integer, String> headIdsByReview = new HashMap<>();

  @TempDir Path directory;

  @Test
  void everyAcknowledgedPushReachesThePrimaryOnceAndInOrder() {
    cluster.setRoundTripTime(Duration.ofMillis(190));
    StockGit frankfurt = cloneOwnHistory();
    pushCommit(frankfurt, "main");
    pushCommit(frankfurt, "release");
    cluster.awaitConvergence();

    StockGit bangalore =
        StockGit.clone(directory.resolve("bangalore"), cluster.replica().remoteUrl(asha, project));
    assertThat(bangalore.resolveRevision("origin/release"))
        .isEqualTo(frankfurt.resolveRevision("HEAD"));
    pushCommit(bangalore, "bangalore/login");
    openReview(bangalore);

    // Acknowledged although nothing crosses the link and the site still considers it up.
    cluster.cutLink();
    pushCommit(bangalore, "bangalore/login");
    openReview(bangalore);

    cluster.cutLinkAndAwaitDetection();
    pushCommit(bangalore, "bangalore/logout");
    openReview(bangalore);
    pushCommit(frankfurt, "release");
    pushCommit(frankfurt, "hotfix");
    openReview(frankfurt);
    assertRefusedAtReplica(bangalore, "main");
    assertRefusedAtReplica(bangalore, "release");

    cluster.killSite(cluster.replica());
    cluster.startSite(cluster.replica());
    pushCommit(bangalore, "bangalore/login");
    openReview(bangalore);
    assertThat(
            readHistory(cluster.replica(), "refs/heads/bangalore/logout").findValuesAsText("final"))
        .containsExactly("false");

    cluster.healLink();
    cluster.awaitConvergence();
    assertThat(bangalore.listRemoteRefs("origin")).isEqualTo(frankfurt.listRemoteRefs("origin"));
    cluster.sites().forEach(this::assertHasEveryAcknowledgedWrite);
  }

  private StockGit cloneOwnHistory() {
    StockGit git =
        StockGit.init(directory.resolve("frankfurt"), cluster.primary().remoteUrl(lena, project));
    git.run("fetch", Path.of("..").toAbsolutePath().toString(), "HEAD");
    git.run("reset", "--hard", "FETCH_HEAD");
    return git;
  }

  private void pushCommit(StockGit git, String branch) {
    String id = createCommit(git);
    git.run("push", "origin", "HEAD:refs/heads/" + branch);
    acknowledgedIdsByRef.put("refs/heads/" + branch, id);
  }

  private void openReview(StockGit git) {
    String id = createCommit(git);
    ProcessResult push = git.run("push", "origin", "HEAD:refs/for/main/topic-" + id);
    List<Integer> numbers = PushReport.parseReviewNumbers(push.output());
    assertThat(numbers).as(push.output()).hasSize(1);
    assertThat(headIdsByReview).doesNotContainKey(numbers.getFirst());
    headIdsByReview.put(numbers.getFirst(), id);
  }

  /** Pushes a fast-forward as the project's administrator, so that only the cut can refuse it. */
  private void assertRefusedAtReplica(StockGit git, String branch) {
    String id =
        git.run("commit-tree", "-p", "origin/" + branch, "-m", "Refused", "HEAD^{tree}")
            .stdout()
            .strip();
    ProcessResult push =
        git.tryRun(
            "push", cluster.replica().remoteUrl(lena, project), id + ":refs/heads/" + branch);
    assertThat(push.output())
        .contains("[remote rejected]", "git push")
        .containsIgnoringCase("frankfurt")
        .doesNotContain("outcome unknown");
  }

  private void assertHasEveryAcknowledgedWrite(TestSite site) {
    StockGit mirror = StockGit.inDirectory(directory.resolve(site.name() + ".git"));
    mirror.run("clone", "--mirror", site.remoteUrl(lena, project), ".");
    for (String ref : acknowledgedIdsByRef.keySet()) {
      JsonNode history = readHistory(site, ref);
      assertThat(history.findValuesAsText("newId")).isEqualTo(acknowledgedIdsByRef.get(ref));
      assertThat(history.findValuesAsText("final")).containsOnly("true");
      assertThat(mirror.resolveRevision(ref)).isEqualTo(acknowledgedIdsByRef.get(ref).getLast());
    }
    headIdsByReview.forEach((number, headId) -> {
      mirror.run("fetch", "origin", "refs/pull/" + number + "/head");
      assertThat(mirror.resolveRevision("FETCH_HEAD")).isEqualTo(headId);
    });
    mirror.run("fsck", "--strict");
  }

  private JsonNode readHistory(TestSite site, String ref) {
    return site.api(lena).getAllPages(project.legateApiPath("/ref-history?ref=" + ref));
  }

  private static String createCommit(StockGit git) {
    String name = UUID.randomUUID().toString();
    return git.commitFile(name + ".txt", name, "Add " + name);
  }
}

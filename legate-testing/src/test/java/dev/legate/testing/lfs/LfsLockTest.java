package dev.legate.testing.lfs;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LfsLockTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("jonas");
  private final TestUser writer = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(owner, writer);

  @Test
  void lockFromTheReplicaStopsOtherUsersAtBothSitesAndDuringCut(@TempDir Path directory)
      throws IOException {
    StockGit jonas =
        StockGit.init(directory.resolve("jonas"), cluster.primary().remoteUrl(owner, project));
    jonas.commitFile("a.psd", "a", "Add a");
    jonas.commitFile("b.psd", "b", "Add b");
    jonas.run("push", "origin", "main");
    cluster.awaitConvergence();
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(cluster.replica(), writer);
    StockGit asha =
        ssh.configure(
            StockGit.init(
                directory.resolve("asha"), cluster.replica().node(0).sshRemoteUrl(project)));
    asha.run("pull", "origin", "main");
    asha.run("lfs", "install", "--local");
    asha.run("config", "lfs.locksverify", "true");

    asha.run("lfs", "lock", "a.psd");
    assertThat(jonas.tryRun("lfs", "lock", "a.psd").stderr())
        .contains("locked by " + writer.login());
    jonas.run("lfs", "lock", "b.psd");
    cluster.awaitConvergence();
    assertThat(asha.tryRun("lfs", "unlock", "--force", "b.psd").stderr())
        .contains("only an administrator");

    cluster.cutLinkAndAwaitDetection();
    assertThat(asha.run("lfs", "locks").stdout()).contains("a.psd", "b.psd", owner.login());
    asha.commitFile("a.psd", "c", "Edit a");
    asha.commitFile("c.psd", "e", "Add c");
    asha.run("push", "origin", "HEAD:refs/heads/bangalore/art");
    assertThat(asha.tryRun("lfs", "lock", "c.psd").stderr()).contains("LFS locking", "frankfurt");
    asha.commitFile("b.psd", "d", "Edit b");
    ProcessResult push = asha.tryRun("push", "origin", "HEAD:refs/heads/bangalore/art");
    assertThat(push.stdout() + push.stderr())
        .contains("Unable to push locked files", "failed to push");
    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(jonas.tryRun("lfs", "unlock", "a.psd").stderr()).contains("--force");
    jonas.run("lfs", "unlock", "--force", "a.psd");
    jonas.run("lfs", "unlock", "b.psd");
    asha.run("lfs", "lock", "b.psd");
    asha.run("lfs", "unlock", "b.psd");
    assertThat(asha.run("lfs", "locks").stdout()).isEmpty();
  }

  @Test
  void concurrentRequestsAtBothSitesCreateOneLockForEachPath() {
    String path = "/%s.git/info/lfs/locks".formatted(project.fullName());
    List<RestResponse> responses =
        IntStream.range(0, 18)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    18,
                    index ->
                        cluster
                            .nodes()
                            .get(index / 3)
                            .api(writer)
                            .send("POST", path, Map.of("path", "file" + index % 3))))
            .toList();

    assertThat(responses)
        .filteredOn(response -> response.status() != 409)
        .extracting(RestResponse::status)
        .containsExactly(201, 201, 201);
    RestClient api = cluster.primary().api(writer);
    JsonNode firstPage = api.get(path + "?limit=2");
    JsonNode lastPage = api.get(path + "?limit=2&cursor=" + firstPage.path("next_cursor").asText());
    assertThat(List.of(firstPage, lastPage))
        .flatMap(page -> page.findValuesAsText("path"))
        .containsExactlyInAnyOrder("file0", "file1", "file2");
    assertThat(lastPage.has("next_cursor")).isFalse();
  }
}

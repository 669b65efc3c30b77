package dev.legate.testing.ssh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeployKeyTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestNode node = cluster.replica().node(0);
  private final TestUser owner = cluster.createUser("owner");
  private final TestProject project = cluster.createProjectWithMain(owner);
  private final RestClient api = node.api(owner);

  private OpenSsh ssh;
  private String publicKey;
  private StockGit git;

  @BeforeEach
  void createKey(@TempDir Path directory) throws IOException {
    ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    publicKey = ssh.readPublicKey();
    git = ssh.configure(StockGit.init(directory.resolve("work"), node.sshRemoteUrl(project)));
  }

  @Test
  void readOnlyKeyFetchesOnlyItsProjectUntilItIsRemoved() {
    TestProject internal = cluster.createProject(owner);
    api.patch(internal.apiPath(""), Map.of("visibility", "internal"));
    WebSession session = WebSession.signIn(node.url(), owner.token());
    String page = "/" + project.fullName() + "/settings/keys";
    session.post(
        page, Map.of("_csrf", session.readCsrfToken(page), "key", publicKey, "title", "builder"));
    assertThat(session.get(page).body()).contains("builder", "read-only");

    git.run("pull", "origin", "main");
    assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/a").stderr())
        .contains("the deploy key is read-only");
    assertThat(git.tryRun("ls-remote", node.sshRemoteUrl(internal)).stderr())
        .contains("Repository not found");
    assertThat(ssh.run("ssh", node, "git@" + node.url().getHost(), "login").stderr())
        .contains("a deploy key cannot sign in");

    String keyPath = "/keys/" + api.get(project.apiPath("/keys")).at("/0/id");
    assertThat(api.send("DELETE", internal.apiPath(keyPath), null).status()).isEqualTo(404);
    api.delete(project.apiPath(keyPath));
    assertThat(git.tryRun("fetch", "origin").stderr()).contains("Permission denied");
  }

  @Test
  void keyPushesDuringCutAndItsPushAfterRemovalIsFlagged() {
    long id = api.post(project.apiPath("/keys"), Map.of("key", publicKey)).path("id").asLong();
    git.run("pull", "origin", "main");
    git.run("lfs", "install", "--local");
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    git.commitFile("a.bin", "content", "Add a binary");
    assertThat(git.tryRun("push", "origin", "HEAD:main").stderr()).contains("protected");
    RestClient primary = cluster.primary().api(owner);

    cluster.cutLink();
    primary.delete(project.apiPath("/keys/" + id));
    git.run("push", "origin", "-o", "review.create", "HEAD:refs/heads/bangalore/a");
    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(primary.get(project.apiPath("/pulls")).at("/0/user/login").asText())
        .isEqualTo("deploy-key+" + id);
    assertThat(primary.get(project.legateApiPath("/audit-log?flagged=true")).toString())
        .contains("key_removed", "refs/heads/bangalore/a");
    assertThat(primary.get(project.legateApiPath("/audit-log")).toString())
        .contains("ssh_key.set", "ssh_key.remove", "\"read_only\":false");
  }

  @Test
  void keyHasOneUseUntilItsProjectIsDeleted() {
    Map<String, String> key = Map.of("key", publicKey);
    api.post(project.apiPath("/keys"), key);
    assertThat(api.send("POST", "/api/v3/user/keys", key).errorCode()).isEqualTo("already_exists");

    api.delete(project.apiPath(""));
    await().atMost(TestCluster.TIMEOUT).until(() -> !api.isAvailable(project.apiPath("")));

    api.post("/api/v3/user/keys", key);
  }
}

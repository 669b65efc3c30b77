package dev.legate.testing.ssh;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.server.review.CommitMessageHook;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SshTest {
  private static final String HOST = "git@127.0.0.1";

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.replica();
  private final TestUser user = cluster.createUser("ssh");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"ed25519, 2", "ecdsa, 0", "rsa, 2"})
  void pushesAndClonesThroughNodesWithOneHostKey(String keyType, int protocolVersion)
      throws IOException {
    TestProject project = cluster.createProject(user);
    OpenSsh ssh = createClient(keyType);
    StockGit git =
        ssh.configure(StockGit.init(directory.resolve("work"), site.node(0).sshRemoteUrl(project)));
    git.commitFile("README", "one", "Start");
    git.run("push", "origin", "main");
    byte[] content = new byte[5 << 20];
    new Random(1).nextBytes(content);
    String tip = git.commitFile("large", content, "Add a file that exceeds the SSH window");

    ProcessResult push = git.run("push", "-o", "review.create", "origin", "HEAD:topic");

    assertThat(push.stderr()).contains("/" + project.fullName() + "/pull/");
    StockGit clone = ssh.configure(StockGit.inDirectory(directory.resolve("clone")));
    String url = site.node(1).api(user).get(project.apiPath("")).path("ssh_url").asText();
    clone.run("-c", "protocol.version=" + protocolVersion, "clone", url, ".");
    assertThat(clone.resolveRevision("origin/topic")).isEqualTo(tip);
    clone.run("fsck", "--strict");
    assertThat(ssh.directory().resolve("known_hosts"))
        .content()
        .contains(site.node(2).api(user).get("/api/legate/v1/ssh-host-key").path("key").asText());
  }

  @Test
  void printsTheNewUrlOfARenamedProject() throws IOException {
    TestProject project = cluster.createProjectWithMain(user);
    StockGit git =
        createClient("ed25519").configure(StockGit.inDirectory(directory.resolve("work")));
    site.api(user).patch(project.apiPath(""), Map.of("name", "renamed"));

    ProcessResult clone = git.run("clone", site.node(0).sshRemoteUrl(project), ".");

    assertThat(clone.stderr()).contains("has moved to ssh://", user.login() + "/renamed.git");
  }

  @Test
  void refusesUnknownAndRemovedKeys() throws IOException {
    OpenSsh ssh = OpenSsh.create(directory, "ed25519");
    assertThat(ssh.run("ssh", site.node(0), "-T", HOST).stderr())
        .contains("Permission denied (publickey)");

    long keyId = ssh.register(site, user);
    assertThat(ssh.run("ssh", site.node(0), "-T", HOST).stdout()).contains(user.login());

    site.api(user).delete("/api/v3/user/keys/" + keyId);
    assertThat(ssh.run("ssh", site.node(0), "-T", HOST).stderr())
        .contains("Permission denied (publickey)");
  }

  @Test
  void refusesRsaSignatureWithSha1() throws IOException {
    OpenSsh ssh = createClient("rsa");

    assertThat(
            ssh.run("ssh", site.node(0), "-oPubkeyAcceptedAlgorithms=rsa-sha2-256", "-T", HOST)
                .stdout())
        .contains(user.login());
    assertThat(
            ssh.run("ssh", site.node(0), "-oPubkeyAcceptedAlgorithms=ssh-rsa", "-T", HOST).stderr())
        .contains("Permission denied (publickey)");
  }

  @Test
  void enforcesPermissionsAndOffersNoOtherCommands() throws IOException {
    TestUser owner = cluster.createUser("owner");
    TestProject project = cluster.createProject(owner);
    OpenSsh ssh = createClient("ed25519");
    String path = " '%s.git'".formatted(project.fullName());

    assertThat(ssh.run("ssh", site.node(0), HOST, "git-upload-pack" + path).stderr())
        .contains("Repository not found");
    site.api(owner)
        .put(project.apiPath("/collaborators/" + user.login()), Map.of("permission", "read"));
    assertThat(ssh.run("ssh", site.node(0), HOST, "git-receive-pack" + path).stderr())
        .contains("needs write permission");
    assertThat(
            ssh.run("ssh", site.node(0), HOST, "git-lfs-authenticate" + path + " upload").stderr())
        .contains("needs write permission");
    ProcessResult other = ssh.run("ssh", site.node(0), HOST, "uptime");
    assertThat(other.exitCode()).isEqualTo(1);
    assertThat(other.stderr()).contains("unsupported command");
  }

  @Test
  void printsSignInLinkAndServesHook() throws IOException {
    OpenSsh ssh = createClient("ed25519");
    Path hook = directory.resolve("commit-msg");

    assertThat(ssh.run("ssh", site.node(0), HOST, "login").stdout())
        .matches("http://.*/login/link\\?code=\\w+\n");
    ssh.run("scp", site.node(0), "-O", HOST + ":hooks/commit-msg", hook.toString())
        .requireSuccess();
    assertThat(hook).isExecutable().hasBinaryContent(CommitMessageHook.getScript());
  }

  @Test
  void worksOnNodesThatDoNotHoldTheProject() throws IOException {
    try (TestCluster large = TestCluster.builder().sites("frankfurt").nodesPerSite(4).start()) {
      TestUser owner = large.createUser("relay");
      TestProject project = large.createProject(owner);
      OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
      ssh.register(large.primary(), owner);
      StockGit git = ssh.configure(StockGit.init(directory.resolve("work"), "unused"));
      for (TestNode node : large.nodes()) {
        byte[] content = new byte[3 << 20];
        new Random(node.sshPort()).nextBytes(content);
        String tip = git.commitFile("file", content, "Push through " + node.name());
        git.run("push", node.sshRemoteUrl(project), "main");

        StockGit clone = ssh.configure(StockGit.inDirectory(directory.resolve(node.name())));
        clone.run("clone", node.sshRemoteUrl(project), ".");
        assertThat(clone.resolveRevision("HEAD")).isEqualTo(tip);
      }
    }
  }

  private OpenSsh createClient(String keyType) throws IOException {
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), keyType);
    ssh.register(site, user);
    return ssh;
  }
}

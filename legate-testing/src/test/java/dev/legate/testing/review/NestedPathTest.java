package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A path of another host with more than two segments, as manifests and submodules name it. */
class NestedPathTest {
  @ParameterizedTest
  @ValueSource(strings = {"http", "ssh"})
  void importedPathsWorkForPushesSubmodulesAndLfs(String transport, @TempDir Path directory)
      throws IOException {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    Path sources = directory.resolve("sources");
    StockGit library = StockGit.init(sources.resolve("platform/tools/lint"), "unused");
    String libraryId = library.commitFile("info/refs", "a file\n", "Start");
    StockGit build = StockGit.init(sources.resolve("platform/build"), "unused");
    build.commitFile(
        ".gitmodules", "[submodule \"lint\"]\npath = lint\nurl = ../tools/lint\n", "Start");
    build.run("update-index", "--add", "--cacheinfo", "160000," + libraryId + ",lint");
    build.run("commit", "--message", "Add a submodule");
    cluster
        .primary()
        .runCli(user, "project", "import", "--owner", user.login(), sources.toString())
        .requireSuccess();
    cluster.awaitConvergence();

    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(cluster.replica(), user);
    TestProject flat = cluster.createProject(user);
    String baseUrl =
        (transport.equals("ssh")
                ? cluster.replica().nodes().getFirst().sshRemoteUrl(flat)
                : cluster.replica().remoteUrl(user, flat))
            .replace(flat.fullName() + ".git", user.login());
    Path clone = directory.resolve("clone");
    ssh.configure(build)
        .run("clone", "--recurse-submodules", baseUrl + "/platform/build", clone.toString());
    assertThat(clone.resolve("lint/info/refs")).hasContent("a file");

    StockGit client = ssh.configure(library);
    client.run("remote", "set-url", "origin", baseUrl + "/platform/tools/lint.git");
    client.run("lfs", "install", "--local");
    client.commitFile(".gitattributes", "*.bin filter=lfs\n", "Use LFS");
    String tipId = client.commitFile("a.bin", "large\n", "Add a large file");
    client.run("push", "origin", "HEAD:refs/heads/bangalore/next");
    Files.move(sources.resolve("platform/tools/lint/.git/lfs"), directory.resolve("removed"));
    client.run("lfs", "fetch", "origin", "HEAD");

    RestClient api = cluster.replica().api(user);
    String path = "/api/v3/repos/" + user.login() + "/platform-tools-lint";
    assertThat(api.get(path + "/branches/bangalore/next").at("/commit/sha").asText())
        .isEqualTo(tipId);
    assertThat(api.get(path + "/contents/info/refs").path("name").asText()).isEqualTo("refs");
  }
}

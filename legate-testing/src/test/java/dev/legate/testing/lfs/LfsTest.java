package dev.legate.testing.lfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.server.http.Json;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LfsTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.replica();
  private final TestUser user = cluster.createUser("lfs");
  private final TestProject project = cluster.createProject(user);
  private final byte[] content = new byte[3 << 20];

  @TempDir Path directory;

  @BeforeEach
  void generateContent() {
    new Random(1).nextBytes(content);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadDuringCutReachesThePrimaryBeforeItsRef(boolean overSsh) throws IOException {
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(site, user);
    IntFunction<String> urlOfNode =
        index ->
            overSsh
                ? site.node(index).sshRemoteUrl(project)
                : site.node(index).remoteUrl(user, project);
    StockGit git = ssh.configure(initialize("work", urlOfNode.apply(0)));
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    String tip = git.commitFile("model.bin", content, "Add a model");
    String branch = site.name() + "/model";
    cluster.cutLinkAndAwaitDetection();

    git.run("push", "origin", "HEAD:refs/heads/" + branch);

    assertThat(git.run("show", "HEAD:model.bin").stdout()).contains("oid sha256:" + computeOid());
    verifyCheckout(ssh.configure(initialize("local", urlOfNode.apply(1))), branch);
    StockGit primary = initialize("primary", cluster.primary().remoteUrl(user, project));
    cluster.healLink();
    await()
        .atMost(ClusterClient.TIMEOUT)
        .until(() -> primary.listRemoteRefs("origin").containsValue(tip));
    verifyCheckout(primary, branch);
  }

  @ParameterizedTest
  @ValueSource(strings = {"refs/tags/v1", "refs/heads/main"})
  void forwardedPushReachesThePrimaryAfterItsObject(String ref) {
    StockGit git = initialize("work", site.remoteUrl(user, project));
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    // Large enough to count as a backlog, which a forwarded push overtakes.
    byte[] largeContent = new byte[9 << 20];
    git.commitFile("model.bin", largeContent, "Add a model");
    StockGit primary = initialize("primary", cluster.primary().remoteUrl(user, project));
    cluster.setBandwidth(20_000_000);

    git.run("push", "origin", "HEAD:" + ref);
    primary.run("pull", "origin", ref);

    assertThat(primary.directory().resolve("model.bin")).hasSize(largeContent.length);
  }

  @Test
  void refusesContentThatDoesNotMatchItsPointer() {
    RestClient api = site.api(user);
    String path = formatUploadPath(project);

    assertThat(put(api, path, new byte[content.length]).errorMessage())
        .contains("instead of " + computeOid());
    assertThat(put(api, path, Arrays.copyOf(content, 10)).errorMessage()).contains("shorter");
    assertThat(requestBatch(api, project, "download").json().at("/objects/0/error/code").asInt())
        .isEqualTo(404);
  }

  @Test
  void pushFailsIfItsObjectIsRefused() throws IOException {
    StockGit git = initialize("work", site.remoteUrl(user, project));
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    String tip = git.commitFile("model.bin", content, "Add a model");
    String oid = computeOid();
    Files.write(
        git.directory().resolve(".git/lfs/objects", oid.substring(0, 2), oid.substring(2, 4), oid),
        new byte[content.length]);
    git.run("config", "lfs.transfer.maxretries", "1");

    var _ = git.tryRun("push", "origin", "HEAD:refs/heads/" + site.name() + "/model");

    assertThat(git.listRemoteRefs("origin")).doesNotContainValue(tip);
  }

  @Test
  void objectBelongsToOneProject() {
    TestUser stranger = cluster.createUser("stranger");
    TestProject other = cluster.createProject(stranger);
    put(site.api(user), formatUploadPath(project), content).requireSuccess();

    assertThat(
            requestBatch(site.api(user), project, "upload").json().at("/objects/0").has("actions"))
        .isFalse();
    assertThat(requestBatch(site.api(stranger), project, "download").status()).isEqualTo(404);
    assertThat(
            requestBatch(site.api(stranger), other, "download")
                .json()
                .at("/objects/0/error/code")
                .asInt())
        .isEqualTo(404);
  }

  @Test
  void ticketIsLimitedToItsProjectOperationAndKey() throws IOException {
    TestProject other = cluster.createProject(user);
    OpenSsh ssh = OpenSsh.create(directory, "ed25519");
    long keyId = ssh.register(site, user);
    String ticket =
        Json.MAPPER
            .readTree(
                ssh.run(
                        "ssh",
                        site.node(0),
                        "git@127.0.0.1",
                        "git-lfs-authenticate",
                        project.fullName(),
                        "download")
                    .stdout())
            .at("/header/Authorization")
            .asText();
    String objectPath = "/%s.git/info/lfs/objects/" + computeOid();
    put(site.api(user), formatUploadPath(project), content).requireSuccess();

    assertThat(sendWithTicket("GET", objectPath.formatted(project.fullName()), ticket))
        .isEqualTo(200);
    assertThat(sendWithTicket("GET", objectPath.formatted(project.fullName()), ticket + "A"))
        .isEqualTo(401);
    assertThat(sendWithTicket("GET", objectPath.formatted(other.fullName()), ticket))
        .isEqualTo(401);
    assertThat(sendWithTicket("PUT", formatUploadPath(project), ticket)).isEqualTo(401);
    assertThat(sendWithTicket("GET", project.apiPath(""), ticket)).isEqualTo(401);
    site.api(user).delete("/api/v3/user/keys/" + keyId);
    assertThat(sendWithTicket("GET", objectPath.formatted(project.fullName()), ticket))
        .isEqualTo(401);
  }

  private int sendWithTicket(String method, String path, String ticket) {
    return site.anonymousApi().send(method, path, null, Map.of("Authorization", ticket)).status();
  }

  private StockGit initialize(String name, String url) {
    StockGit git = StockGit.init(directory.resolve(name), url);
    git.run("lfs", "install", "--local");
    return git;
  }

  private void verifyCheckout(StockGit git, String branch) {
    git.run("pull", "origin", branch);
    assertThat(git.directory().resolve("model.bin")).hasDigest("SHA-256", computeOid());
  }

  private String computeOid() {
    return Hashing.sha256().hashBytes(content).toString();
  }

  private String formatUploadPath(TestProject target) {
    return "/%s.git/info/lfs/objects/%s/%d"
        .formatted(target.fullName(), computeOid(), content.length);
  }

  private RestResponse requestBatch(RestClient api, TestProject target, String operation) {
    return api.send(
        "POST",
        "/%s.git/info/lfs/objects/batch".formatted(target.fullName()),
        Map.of(
            "operation",
            operation,
            "objects",
            List.of(Map.of("oid", computeOid(), "size", content.length))));
  }

  private static RestResponse put(RestClient api, String path, byte[] body) {
    return api.send(api.newRequest(path).PUT(HttpRequest.BodyPublishers.ofByteArray(body)).build());
  }
}

package dev.legate.testing.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingContentTest {
  private static final String CONTENT = "0123456789".repeat(200_000);
  private static final String OID = Hashing.sha256().hashString(CONTENT, UTF_8).toString();

  @TempDir Path directory;

  @Test
  void verifyNamesAnLfsObjectThatASiteLacksUntilItIsUploadedAgain() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      StockGit git = createClone(cluster);
      uploadObject(git);
      cluster.awaitConvergence();

      Files.delete(findObjectFile(cluster.replica().node(0)).orElseThrow());

      ProcessResult verify = cluster.primary().runCli(cluster.admin(), "site", "verify");
      assertThat(verify.stdout()).contains("bangalore-1: LFS object or asset " + OID);
      assertThat(verify.exitCode()).isEqualTo(1);
      uploadObject(git);
      cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }

  @Test
  void uploadRepairsAnLfsObjectThatIsAlteredAtTheSameSize() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      StockGit git = createClone(cluster);
      uploadObject(git);
      cluster.awaitConvergence();
      Path file = findObjectFile(cluster.replica().node(0)).orElseThrow();
      Files.writeString(file, "x", StandardOpenOption.WRITE);
      assertThat(cluster.primary().runCli(cluster.admin(), "site", "verify").exitCode()).isOne();

      uploadObject(git);

      assertThat(file).hasContent(CONTENT);
    }
  }

  @Test
  void uploadOfALostAssetReachesTheOtherSite() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestProject project = cluster.createProject(cluster.admin());
      RestClient api = cluster.primary().api(cluster.admin());
      String releasesPath = project.apiPath("/releases");
      long releaseId =
          api.post(releasesPath, Map.of("tag_name", "v1", "draft", true)).path("id").asLong();
      String uploadPath = releasesPath + "/" + releaseId + "/assets?name=";
      Map<String, String> headers = Map.of("Content-Type", "application/octet-stream");
      api.send("POST", uploadPath + "first", "content", headers).requireSuccess();
      cluster.awaitConvergence();
      for (TestNode node : cluster.nodes()) {
        Files.delete(findFile(node, ".lfs").orElseThrow());
      }

      api.send("POST", uploadPath + "second", "content", headers).requireSuccess();

      cluster.awaitConvergence();
      assertThat(findFile(cluster.replica().node(0), ".lfs")).as("the replica's file").isPresent();
      cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }

  @Test
  void senderStartsARepairOfADamagedUndeliveredFile() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(2).start()) {
      TestSite site = cluster.replica();
      StockGit git = createClone(cluster);
      cluster.cutLinkAndAwaitDetection();
      // Either node can be the sender, so each gets one altered object.
      Map<String, String> contentsByFileName = new HashMap<>();
      for (TestNode node : site.nodes()) {
        String content = CONTENT + node.name();
        String oid = Hashing.sha256().hashString(content, UTF_8).toString();
        git.commitFile("data", content, "Replace data");
        git.run("lfs", "push", "--object-id", "origin", oid);
        Path file = findFile(node, oid + ".lfs").orElseThrow();
        Files.writeString(file, "x", StandardOpenOption.WRITE);
        contentsByFileName.put(oid + ".lfs", content);
      }

      cluster.healLink();

      await("repair")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.sumMetric(site, "legate_storage_corruptions_total") > 0);
      TestNode receiver = cluster.primary().node(0);
      contentsByFileName.forEach((name, content) -> {
        await("delivery")
            .atMost(TestCluster.TIMEOUT)
            .until(() -> findFile(receiver, name).isPresent());
        assertThat(findFile(receiver, name).orElseThrow()).hasContent(content);
      });
    }
  }

  @Test
  void deliversARecordWhoseLfsObjectIsAlteredOnEveryNode() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      StockGit git = createClone(cluster);
      cluster.cutLinkAndAwaitDetection();
      uploadObject(git);
      Path file = findObjectFile(cluster.replica().node(0)).orElseThrow();
      Files.writeString(file, "x", StandardOpenOption.WRITE);

      cluster.healLink();

      await("delivery of the record")
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              cluster
                  .primary()
                  .runCli(cluster.admin(), "site", "verify")
                  .stdout()
                  .contains("frankfurt-1: LFS object or asset " + OID));
      uploadObject(git);
      cluster.awaitConvergence();
      cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }

  @Test
  void backupVerifyNamesAnOmittedLfsObjectUntilABackupHasIt() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.replica();
      String backup = directory.resolve("backup").toString();
      StockGit git = createClone(cluster);
      uploadObject(git);
      cluster.awaitConvergence();
      Files.delete(findObjectFile(site.node(0)).orElseThrow());
      assertThat(site.runCli(cluster.admin(), "backup", "create", backup).stderr()).contains(OID);

      ProcessResult verify = site.runCli(cluster.admin(), "backup", "verify", backup);

      assertThat(verify.exitCode()).as("exit code").isOne();
      assertThat(verify.stderr()).contains(OID);
      uploadObject(git);
      site.runCli(cluster.admin(), "backup", "create", backup).requireSuccess();
      site.runCli(cluster.admin(), "backup", "verify", backup).requireSuccess();
    }
  }

  @Test
  void restoredSiteRecoversFromAPeerThatLostAnLfsObject() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("cluster.payloadRetention", "1s")
            .config("cluster.recordRetention", "1s")
            .start()) {
      TestSite site = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      Path backup = directory.resolve("backup");
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      StockGit git = createClone(site.node(0).remoteUrl(admin, project));
      uploadObject(git);
      cluster.awaitConvergence();
      RestClient peerApi = cluster.primary().api(admin);
      String outboxPath = project.legateApiPath("/outbox");
      await("trimming of the log")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> peerApi.get(outboxPath).path("retainedRecords").asLong(-1) == 0);
      Files.delete(findObjectFile(cluster.primary().node(0)).orElseThrow());

      cluster.restoreSite(site, backup);
      cluster.rejoinSite(site);
      assertThat(site.runCli(admin, "site", "verify").stdout())
          .contains("bangalore-1: LFS object or asset " + OID);
      // The site keeps asking, so it also gets an object that its peer regains later.
      cluster.cutLinkAndAwaitDetection();
      git.run("remote", "set-url", "origin", cluster.primary().node(0).remoteUrl(admin, project));
      uploadObject(git);
      cluster.healLink();
      await("the repair")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> findObjectFile(site.node(0)).isPresent());
      cluster.awaitConvergence();
      site.runCli(admin, "site", "verify").requireSuccess();
    }
  }

  @Test
  void restoredPrimaryGetsAnLfsObjectThatOnlyOneReplicaHas() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      Path backup = directory.resolve("backup");
      uploadObject(createClone(cluster));
      cluster.awaitConvergence();
      Files.delete(findObjectFile(site.node(0)).orElseThrow());
      Files.delete(findObjectFile(cluster.replica().node(0)).orElseThrow());
      // Like the snapshot of the first replica, this backup has the row without the file.
      assertThat(site.runCli(cluster.admin(), "backup", "create", backup.toString()).stderr())
          .contains(OID);

      cluster.restoreSite(site, backup);
      cluster.promoteSite(site);

      // The first replica gets the object through the primary.
      for (TestNode node : cluster.nodes()) {
        await("the file of " + node.name())
            .atMost(TestCluster.TIMEOUT)
            .until(() -> findObjectFile(node).isPresent());
      }
      assertThat(findObjectFile(site.node(0)).orElseThrow()).hasContent(CONTENT);
    }
  }

  @Test
  void recoveryGetsEachLfsObjectThatARunningNodeOfItsPeerHas() throws IOException {
    try (TestCluster cluster = TestCluster.builder().start()) {
      TestSite site = cluster.primary();
      TestSite peer = cluster.replica();
      String releasesPath = cluster.createProject(cluster.admin()).apiPath("/releases");
      RestClient api = site.api(cluster.admin());
      long releaseId =
          api.post(releasesPath, Map.of("tag_name", "v1", "draft", true)).path("id").asLong();
      List<String> fileNames = new ArrayList<>();
      for (String content : List.of("first", "second", "lost")) {
        String uploadPath = releasesPath + "/" + releaseId + "/assets?name=" + content;
        api.send("POST", uploadPath, content, Map.of("Content-Type", "application/octet-stream"))
            .requireSuccess();
        // The client sends the content as a JSON string.
        String name = Hashing.sha256().hashString("\"" + content + "\"", UTF_8) + ".lfs";
        fileNames.add(name);
        await("all copies")
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> cluster.nodes().stream().allMatch(node -> findFile(node, name).isPresent()));
        cluster.awaitConvergence();
        for (TestNode node : content.equals("lost") ? cluster.nodes() : site.nodes()) {
          Files.delete(findFile(node, name).orElseThrow());
        }
      }
      for (int index = 0; index < 2; index++) {
        Path file = findFile(peer.node(index), fileNames.get(index)).orElseThrow();
        Files.writeString(file, "x", StandardOpenOption.WRITE);
      }
      Path backup = directory.resolve("backup");
      assertThat(site.runCli(cluster.admin(), "backup", "create", backup.toString()).exitCode())
          .isOne();
      cluster.process(peer.node(2)).kill();

      cluster.restoreSite(site, backup);
      cluster.promoteSite(site);

      for (String name : fileNames.subList(0, 2)) {
        await(name)
            .atMost(TestCluster.TIMEOUT)
            .until(() -> site.nodes().stream().anyMatch(node -> findFile(node, name).isPresent()));
      }
    }
  }

  @Test
  void deliversRecordsWhoseFilesAreLost() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestNode node = cluster.replica().node(0);
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      StockGit git = createClone(node.remoteUrl(admin, project));
      cluster.cutLinkAndAwaitDetection();
      uploadObject(git);
      byte[] content = new byte[3 << 20];
      new Random(1).nextBytes(content);
      PackBuilder pack = new PackBuilder();
      SyntheticCommit root = SyntheticCommit.createRoot(pack, "data", content, "Add data");
      createBranch(node.smartHttp(admin, project), "topic", root, pack);
      Path packFile = findFile(node, ".pack").orElseThrow();
      SyntheticCommit child = root.createChild(pack, "data", new byte[1], "Replace data");
      createBranch(node.smartHttp(admin, project), "repair", child, pack);
      Files.delete(packFile);
      Files.delete(findObjectFile(node).orElseThrow());

      cluster.healLink();

      SmartHttpClient primary = cluster.primary().smartHttp(admin, project);
      await("delivery")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> primary.listRefs().containsValue(child.id()));
      assertThat(primary.fetch(List.of(child.id()), List.of()).verify()).contains(root.id());
      assertThat(cluster.primary().runCli(admin, "site", "verify").stdout())
          .contains("frankfurt-1: LFS object or asset " + OID);
      uploadObject(git);
      cluster.awaitConvergence();
      cluster.primary().runCli(admin, "site", "verify").requireSuccess();
      String backup = directory.resolve("backup").toString();
      cluster.replica().runCli(admin, "backup", "create", backup).requireSuccess();
    }
  }

  private static void createBranch(
      SmartHttpClient client, String name, SyntheticCommit commit, PackBuilder pack)
      throws IOException {
    client
        .push(
            new RefCommand("refs/heads/bangalore/" + name, ObjectId.zeroId(), commit.id()),
            pack.build())
        .requireAcknowledged();
  }

  private StockGit createClone(TestCluster cluster) {
    TestUser user = cluster.createUser("asha");
    return createClone(cluster.replica().node(0).remoteUrl(user, cluster.createProject(user)));
  }

  private StockGit createClone(String url) {
    StockGit git = StockGit.init(directory.resolve("work"), url);
    git.run("lfs", "install", "--local");
    git.run("lfs", "track", "data");
    git.commitFile("data", CONTENT, "Add data");
    return git;
  }

  private static void uploadObject(StockGit git) {
    git.run("lfs", "push", "--object-id", "origin", OID);
  }

  private static Optional<Path> findObjectFile(TestNode node) {
    return findFile(node, OID + ".lfs");
  }

  private static Optional<Path> findFile(TestNode node, String suffix) {
    Iterable<File> files =
        com.google.common.io.Files.fileTraverser().breadthFirst(node.dataDirectory().toFile());
    return Iterables.tryFind(files, file -> file.getName().endsWith(suffix))
        .toJavaUtil()
        .map(File::toPath);
  }
}

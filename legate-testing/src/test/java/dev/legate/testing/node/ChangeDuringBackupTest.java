package dev.legate.testing.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.cluster.RestBackupSource;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.BackupSource.Plan;
import dev.legate.cluster.backup.BackupWriter;
import dev.legate.cluster.backup.KnownChunks;
import dev.legate.storage.proto.SnapshotFrame;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeDuringBackupTest {
  @Test
  void restoresANewDefaultBranchWithItsProtection(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      String id = api.get(project.apiPath("/git/refs/heads/main")).at("/object/sha").asText();
      api.post(project.apiPath("/git/refs"), Map.of("ref", "refs/heads/next", "sha", id));
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> api.patch(project.apiPath(""), Map.of("default_branch", "next")));

      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();

      cluster.restoreSite(site, directory);
      cluster.promoteSite(site);
      assertThat(api.get(project.apiPath("")).path("default_branch").asText()).isEqualTo("next");
      assertThat(api.get(project.apiPath("/branches/next")).path("protected").asBoolean())
          .as("protected")
          .isTrue();
    }
  }

  @Test
  void restoreCompletesARetirementAndAProjectCreation(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      TrackedBranch branch =
          new TrackedBranch(
              cluster.admin(), cluster.createProjectWithMain(cluster.admin()), "bangalore/topic");
      branch.push(cluster.replica());
      cluster.awaitConvergence();
      cluster.killSite(cluster.replica());
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> {
                createProject(cluster, "new");
                site.runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm=bangalore")
                    .requireSuccess();
              });

      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();

      cluster.restoreSite(site, directory);
      cluster.promoteSite(site);
      site.runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      branch.push(site);
      assertThat(
              api.get(
                      "/api/legate/v1/repos/%s/new/protection-rules"
                          .formatted(cluster.admin().login()))
                  .findValuesAsText("pattern"))
          .contains("master");
    }
  }

  @Test
  void projectCreationDoesNotRepeatTheCopy(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      AtomicInteger copyCount = new AtomicInteger();
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(cluster.primary().api(cluster.admin())),
              () -> {
                if (copyCount.incrementAndGet() < 3) {
                  createProject(cluster, "new" + copyCount.get());
                }
              });

      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();

      assertThat(copyCount).as("copies of the catalog").hasValue(1);
    }
  }

  @Test
  void projectDeletionDoesNotRepeatTheCopy(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      long projectId = api.get(project.apiPath("")).path("id").asLong();
      String id = api.get(project.apiPath("/git/refs/heads/main")).at("/object/sha").asText();
      AtomicInteger copyCount = new AtomicInteger();
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> {
                if (copyCount.incrementAndGet() == 1) {
                  assertThat(api.send("DELETE", project.apiPath(""), null).status()).isEqualTo(204);
                }
              });

      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();

      assertThat(copyCount).as("copies of the catalog").hasValue(1);
      cluster.restoreSite(site, directory);
      cluster.promoteSite(site);
      api.post("/api/legate/v1/deleted-repos/" + projectId + "/restore", null);
      Map<String, String> branch = Map.of("ref", "refs/heads/next", "sha", id);
      assertThat(api.send("POST", project.apiPath("/git/refs"), branch).status())
          .as("status of a write to the archived project")
          .isBetween(400, 499);
      api.patch(project.apiPath(""), Map.of("archived", false));
      assertThat(api.send("POST", project.apiPath("/git/refs"), branch).status()).isEqualTo(201);
    }
  }

  @Test
  void projectCreatedAndDeletedDuringBackupIsUndeletedAsArchived(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      Map<Long, TestProject> projectsById = new HashMap<>();
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> {
                if (projectsById.isEmpty()) {
                  TestProject project = cluster.createProject(cluster.admin());
                  projectsById.put(api.get(project.apiPath("")).path("id").asLong(), project);
                  assertThat(api.send("DELETE", project.apiPath(""), null).status()).isEqualTo(204);
                }
              });
      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();
      cluster.restoreSite(site, directory);
      cluster.promoteSite(site);
      Map.Entry<Long, TestProject> deleted = Iterables.getOnlyElement(projectsById.entrySet());

      api.post("/api/legate/v1/deleted-repos/" + deleted.getKey() + "/restore", null);

      TrackedBranch branch = new TrackedBranch(cluster.admin(), deleted.getValue(), "topic");
      assertThatThrownBy(() -> branch.push(site), "push to the archived project")
          .hasMessageContaining("archived");
      api.patch(deleted.getValue().apiPath(""), Map.of("archived", false));
      new TrackedBranch(cluster.admin(), deleted.getValue(), "topic").push(site);
    }
  }

  @Test
  void archivingAndUnarchivingDoNotRepeatTheCopy(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      TestProject reopened = cluster.createProject(cluster.admin());
      api.patch(reopened.apiPath(""), Map.of("archived", true));
      List<TestProject> archived = new ArrayList<>(List.of(cluster.createProject(cluster.admin())));
      AtomicInteger copyCount = new AtomicInteger();
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> {
                if (copyCount.incrementAndGet() == 1) {
                  api.patch(reopened.apiPath(""), Map.of("archived", false));
                  archived.add(cluster.createProject(cluster.admin()));
                  archived.forEach(
                      project -> api.patch(project.apiPath(""), Map.of("archived", true)));
                }
              });

      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();

      assertThat(copyCount).as("copies of the catalog").hasValue(1);
      cluster.restoreSite(site, directory);
      cluster.promoteSite(site);
      new TrackedBranch(cluster.admin(), reopened, "topic").push(site);
      for (TestProject project : archived) {
        TrackedBranch branch = new TrackedBranch(cluster.admin(), project, "topic");
        assertThatThrownBy(() -> branch.push(site)).hasMessageContaining("archived");
        api.patch(project.apiPath(""), Map.of("archived", false));
        new TrackedBranch(cluster.admin(), project, "topic").push(site);
      }
    }
  }

  @Test
  void restoreCompletesAnUndeletion(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      long projectId = api.get(project.apiPath("")).path("id").asLong();
      String id = api.get(project.apiPath("/git/refs/heads/main")).at("/object/sha").asText();
      assertThat(api.send("DELETE", project.apiPath(""), null).status()).isEqualTo(204);
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> {
                api.post("/api/legate/v1/deleted-repos/" + projectId + "/restore", null);
                api.patch(project.apiPath(""), Map.of("archived", false));
              });

      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();

      cluster.restoreSite(site, directory);
      cluster.promoteSite(site);
      Map<String, String> branch = Map.of("ref", "refs/heads/next", "sha", id);
      Awaitility.await("the reopening")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> api.send("POST", project.apiPath("/git/refs"), branch).status() == 201);
    }
  }

  @Test
  void failsIfSettingsChangeDuringEveryPass(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      RestClient api = cluster.primary().api(cluster.admin());
      String path = cluster.createProject(cluster.admin()).apiPath("");
      AtomicInteger copyCount = new AtomicInteger();
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> {
                if (copyCount.incrementAndGet() < 60) {
                  api.patch(path, Map.of("default_branch", "next" + (copyCount.get() % 2)));
                }
              });

      assertThatThrownBy(() ->
              new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup())
          .hasMessageContaining("each of 50 passes");
    }
  }

  private static void createProject(TestCluster cluster, String name) {
    cluster
        .primary()
        .api(cluster.admin())
        .post(
            "/api/legate/v1/repos",
            Map.of("owner", cluster.admin().login(), "name", name, "default_branch", "master"));
  }

  /** Runs {@code change} after the project shards are copied, and before the catalog is. */
  private record InterruptedSource(BackupSource source, Runnable change) implements BackupSource {
    @Override
    public Plan planBackup() throws IOException {
      return source.planBackup();
    }

    @Override
    public InputStream openState(int shardId, String node, KnownChunks known) throws IOException {
      if (shardId == SiteCluster.METADATA_SHARD_ID) {
        change.run();
      }
      return source.openState(shardId, node, known);
    }

    @Override
    public InputStream openFile(int shardId, String node, SnapshotFrame.File file)
        throws IOException {
      return source.openFile(shardId, node, file);
    }
  }
}

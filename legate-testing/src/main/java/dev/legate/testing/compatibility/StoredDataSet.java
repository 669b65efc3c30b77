package dev.legate.testing.compatibility;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.local.LocalCluster;
import dev.legate.cli.local.LocalFiles;
import dev.legate.cli.local.Polling;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The data directories of two sites in a ZIP file, with what they must contain. Each released
 * format version keeps one, which every later release has to open. The nodes were killed, and some
 * had not applied the last writes.
 *
 * @param refs the refs at the replica, whose last writes have not reached the primary
 */
public record StoredDataSet(
    String adminToken, TestUser user, TestProject project, Map<String, String> refs) {
  static final List<String> SITES = List.of("frankfurt", "bangalore");
  static final String BRANCH = "bangalore/offline";
  static final String COMMENT = "Written while the link was down";
  static final String LFS_PATH = "model.bin";
  static final String LFS_CONTENT = "Stored outside Git";

  /** Writes a data set in the current format, and its backups, to the two ZIP files named. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("legate");
    try (TestCluster cluster =
            TestCluster.builder()
                .parentDirectory(directory)
                .config("storage.repackObjectCount", 6)
                .start();
        FileSystem backups = ClusterArchive.createZip(Path.of(arguments[1]))) {
      StoredDataSet dataSet = populate(cluster, directory.resolve("clone"));
      ClusterArchive.writeCluster(Path.of(arguments[0]), cluster, dataSet);
      for (String site : SITES) {
        LocalFiles.copyRecursively(directory.resolve(site), backups.getPath("/" + site));
      }
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
  }

  static StoredDataSet readManifest(Path archiveFile) throws IOException {
    return ClusterArchive.readManifest(archiveFile, StoredDataSet.class);
  }

  /** Replaces the data of a cluster that has not been started. */
  @CanIgnoreReturnValue
  static StoredDataSet install(Path archiveFile, LocalCluster cluster) throws IOException {
    StoredDataSet dataSet = readManifest(archiveFile);
    ClusterArchive.installCluster(archiveFile, cluster, dataSet.adminToken());
    return dataSet;
  }

  /** Leaves each site's backup beside {@code directory}, under the site's name. */
  private static StoredDataSet populate(TestCluster cluster, Path directory) {
    TestUser user = cluster.createUser("asha");
    TestProject project = cluster.createProject(user);
    StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
    git.run("lfs", "install", "--local");
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    for (int version = 1; version <= 5; version++) {
      git.commitFile(
          "README.md", "A line that deltas can copy\n".repeat(20) + version, "Version " + version);
    }
    git.run("tag", "--annotate", "--message=First release", "v1");
    git.run("push", "origin", "main", "v1");
    cluster.awaitConvergence();
    checkState(
        Polling.waitUntil(
            ClusterClient.TIMEOUT,
            () -> cluster.nodes().stream().allMatch(StoredDataSet::hasPackFile)),
        "No repack ran");

    TestNode unappliedNode = cluster.replica().node(1);
    cluster.process(unappliedNode).kill();
    Path database = unappliedNode.dataDirectory().resolve(ClusterArchive.DATABASE_DIRECTORY);
    Path oldDatabase = directory.resolveSibling("old-database");
    LocalFiles.copyRecursively(database, oldDatabase);
    cluster.recoverFromFaults();
    cluster.sites().forEach(site -> cluster.process(site.node(2)).kill());
    cluster.createUser("ravi");

    cluster.cutLinkAndAwaitDetection();
    git.commitFile(LFS_PATH, LFS_CONTENT, "Add a model");
    git.run("push", "--push-option=review.create", "origin", "HEAD:refs/heads/" + BRANCH);
    cluster
        .replica()
        .api(user)
        .post(project.apiPath("/issues/1/comments"), Map.of("body", COMMENT));
    Map<String, String> refs = git.listRemoteRefs("origin");
    for (TestSite site : cluster.sites()) {
      String backup = directory.resolveSibling(site.name()).toString();
      site.runCli(cluster.admin(), "backup", "create", backup).requireSuccess();
    }

    // This node has the last writes only in its log, and the third node lacks them.
    cluster.local().kill();
    LocalFiles.deleteRecursively(database);
    LocalFiles.copyRecursively(oldDatabase, database);
    return new StoredDataSet(cluster.admin().token(), user, project, refs);
  }

  private static boolean hasPackFile(TestNode node) {
    try (Stream<Path> files = Files.walk(node.dataDirectory())) {
      return files.anyMatch(file -> file.toString().endsWith(".pack"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

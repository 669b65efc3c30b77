package dev.legate.testing.compatibility;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.legate.cli.local.LocalCluster;
import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A ZIP file with the data directories and witnesses of a stopped cluster, and a JSON manifest. */
final class ClusterArchive {
  static final String DATABASE_DIRECTORY = "store/database";

  private static final String MANIFEST = "manifest.json";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private ClusterArchive() {}

  static FileSystem createZip(Path file) throws IOException {
    return FileSystems.newFileSystem(file, Map.of("create", "true"));
  }

  static void writeCluster(Path archiveFile, TestCluster cluster, Object manifest)
      throws IOException {
    try (FileSystem archive = createZip(archiveFile)) {
      Files.write(archive.getPath(MANIFEST), MAPPER.writeValueAsBytes(manifest));
      for (TestNode node : cluster.nodes()) {
        deleteNativeLibrary(node);
        LocalFiles.copyRecursively(node.dataDirectory(), archive.getPath("/" + node.name()));
      }
      for (TestSite site : cluster.sites()) {
        LocalFiles.copyRecursively(
            cluster.local().getDirectory().witnessDirectory(site.name()),
            getWitnessPath(archive, site));
      }
    }
  }

  static <M> M readManifest(Path archiveFile, Class<M> type) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile)) {
      return MAPPER.readValue(Files.readAllBytes(archive.getPath(MANIFEST)), type);
    }
  }

  /** Replaces the data of a cluster that has not been started. */
  static void installCluster(Path archiveFile, LocalCluster cluster, String adminToken)
      throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile)) {
      ClusterClient client = new ClusterClient(cluster.getDescriptor());
      for (TestNode node : client.nodes()) {
        replaceDirectory(archive.getPath(node.name()), node.dataDirectory());
      }
      for (TestSite site : client.sites()) {
        // Formats before version 6 had no witness.
        if (Files.exists(getWitnessPath(archive, site))) {
          replaceDirectory(
              getWitnessPath(archive, site), cluster.getDirectory().witnessDirectory(site.name()));
        }
      }
    }
    Path descriptor = cluster.getDirectory().descriptorFile();
    Files.writeString(
        descriptor,
        Files.readString(descriptor).replace(cluster.getDescriptor().adminToken(), adminToken));
  }

  private static Path getWitnessPath(FileSystem archive, TestSite site) {
    return archive.getPath("/witness-" + site.name());
  }

  private static void replaceDirectory(Path source, Path target) throws IOException {
    LocalFiles.deleteRecursively(target);
    LocalFiles.copyRecursively(source, target);
  }

  /** A killed node leaves its copy of RocksDB's library behind. */
  private static void deleteNativeLibrary(TestNode node) throws IOException {
    try (var libraries =
        Files.newDirectoryStream(node.dataDirectory().resolve(DATABASE_DIRECTORY), "librocksdb*")) {
      libraries.forEach(LocalFiles::deleteRecursively);
    }
  }
}

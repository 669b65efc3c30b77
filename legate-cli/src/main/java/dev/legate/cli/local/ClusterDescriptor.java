package dev.legate.cli.local;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The content of {@code cluster.json}: how clients reach a cluster. The founding primary is first.
 */
public record ClusterDescriptor(String adminUser, String adminToken, Map<String, Site> sites) {
  /** A site, whose {@code url} is a load balancer over its ready nodes. */
  public record Site(String role, URI url, List<Node> nodes) {}

  public record Node(String name, URI url, int sshPort, String dataDirectory) {}

  public static ClusterDescriptor read(Path file) {
    return LocalFiles.readJson(file, ClusterDescriptor.class);
  }
}

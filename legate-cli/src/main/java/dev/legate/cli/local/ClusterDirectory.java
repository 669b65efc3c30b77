package dev.legate.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The files of a local cluster. */
public record ClusterDirectory(Path root) {
  public ClusterDirectory {
    // Processes are recognized by paths in their arguments, so each directory needs one spelling.
    try {
      root = root.toFile().getCanonicalFile().toPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path descriptorFile() {
    return root.resolve("cluster.json");
  }

  public Path nodeDirectory(String node) {
    return root.resolve("nodes").resolve(node);
  }

  public Path configFile(String node) {
    return nodeDirectory(node).resolve("legate.yaml");
  }

  public Path dataDirectory(String node) {
    return nodeDirectory(node).resolve("data");
  }

  public Path authorityDirectory() {
    return root.resolve("authority");
  }

  public Path witnessDirectory(String site) {
    return root.resolve("witnesses").resolve(site);
  }

  public Path adminTokenFile() {
    return root.resolve("admin-token");
  }

  Path certificateDirectory(String node) {
    return nodeDirectory(node).resolve("certificates");
  }

  Path hostsFile(String node) {
    return nodeDirectory(node).resolve("hosts");
  }

  Path demoTokensFile() {
    return root.resolve("demo-tokens.json");
  }

  Path layoutFile() {
    return root.resolve("layout.json");
  }

  Path networkDirectory() {
    return root.resolve("network");
  }

  Path conditionsFile() {
    return networkDirectory().resolve("conditions.json");
  }

  Path libraryDirectory() {
    return root.resolve("legate-runtime");
  }

  Path classPathFile() {
    return libraryDirectory().resolve("classpath.json");
  }
}

package dev.legate.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;
import dev.legate.cluster.ClusterConfig;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.federation.FederationConfig;
import dev.legate.server.catalog.CatalogConfig;
import dev.legate.server.email.EmailConfig;
import dev.legate.server.git.GitConfig;
import dev.legate.server.http.HttpConfig;
import dev.legate.server.ssh.SshConfig;
import dev.legate.storage.StorageConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's configuration file, described in docs/configuration.md.
 *
 * @param node the name of this node
 * @param nodes nodes of this site, including this one
 * @param bindHost the local address of the RPC and Raft ports; by default the node's host
 * @param certificateDirectory holds the PEM files with which nodes authenticate each other
 * @param ssh absent if the node does not serve SSH
 * @param email absent if the site sends no email
 */
public record NodeConfig(
    String site,
    String node,
    List<NodeAddress> nodes,
    @Nullable String bindHost,
    Path dataDirectory,
    Path certificateDirectory,
    HttpConfig http,
    @Nullable SshConfig ssh,
    @Nullable EmailConfig email,
    GitConfig git,
    CatalogConfig catalog,
    FederationConfig federation,
    ClusterConfig cluster,
    StorageConfig storage) {

  public NodeConfig {
    NodeIdentity.checkName("site", site);
    nodes = List.copyOf(nodes);
    List<String> names = nodes.stream().map(NodeAddress::name).toList();
    checkArgument(names.contains(node), "nodes must include node %s, but has %s", node, names);
    checkArgument(
        names.stream().distinct().count() == names.size(), "nodes has a duplicate name: %s", names);
    Path witness = cluster.witnessDirectory();
    checkArgument(
        witness != null || (federation.sites().size() < 2 && federation.addresses().isEmpty()),
        "a site with peers needs cluster.witnessDirectory, a directory that its nodes share outside their data disks");
    checkArgument(
        witness == null || !witness.startsWith(dataDirectory),
        "cluster.witnessDirectory=%s must be outside dataDirectory=%s",
        witness,
        dataDirectory);
  }

  public static NodeConfig load(Path file) throws ConfigException {
    return ConfigFile.load(file, NodeConfig.class);
  }

  /** Returns the site's URL for output that does not answer an HTTP request. */
  public String formatBaseUrl() {
    if (http.publicUrl() != null) {
      return CharMatcher.is('/').trimTrailingFrom(http.publicUrl().toString());
    }
    return (http.tls() == null ? "http://" : "https://")
        + HostAndPort.fromParts(toNodeSettings().self().host(), http.port());
  }

  /** Returns the prefix of SSH remotes for a client that reached the site as {@code httpHost}. */
  public String formatSshBaseUrl(String httpHost) {
    return ssh == null ? "ssh://git@" + httpHost : ssh.formatBaseUrl(httpHost);
  }

  public NodeSettings toNodeSettings() {
    NodeAddress self =
        nodes.stream().filter(address -> address.name().equals(node)).findFirst().orElseThrow();
    return new NodeSettings(
        site,
        self,
        Objects.requireNonNullElse(bindHost, self.host()),
        dataDirectory,
        TlsFiles.inDirectory(certificateDirectory),
        nodes);
  }
}

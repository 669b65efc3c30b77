package dev.legate.cluster;

import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.tls.TlsFiles;
import java.nio.file.Path;
import java.util.List;

/**
 * The identity and location of one node.
 *
 * @param self the address that this node advertises
 * @param bindHost the local address on which it listens
 * @param seeds nodes of the same site, through which a node with an empty disk finds the others
 */
public record NodeSettings(
    String site,
    NodeAddress self,
    String bindHost,
    Path dataDirectory,
    TlsFiles tls,
    List<NodeAddress> seeds) {
  public NodeSettings {
    NodeIdentity.checkName("site", site);
    seeds = List.copyOf(seeds);
  }

  public Path storeDirectory() {
    return dataDirectory.resolve("store");
  }

  public NodeIdentity identity() {
    return new NodeIdentity(site, self.name());
  }
}

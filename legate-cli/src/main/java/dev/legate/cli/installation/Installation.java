package dev.legate.cli.installation;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.legate.cluster.tls.NodeIdentity;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The description of an installation, as docs/deployment.md defines it.
 *
 * @param sites the founding primary first
 * @param config keys for the configuration file of every node
 */
public record Installation(List<Site> sites, @Nullable JsonNode config) {
  /**
   * One site.
   *
   * @param host the name of the site's load balancer
   * @param nodes the host of each node, by name
   * @param config keys for the site's nodes, which override those of the installation
   */
  public record Site(
      String name, String host, Map<String, String> nodes, @Nullable JsonNode config) {
    /** The load balancer's file has one loopback address for each node. */
    private static final int MAX_NODE_COUNT = 254;

    public Site {
      NodeIdentity.checkName("site", name);
      checkHost(host);
      checkArgument(
          !nodes.isEmpty() && nodes.size() <= MAX_NODE_COUNT,
          "nodes needs 1 to %s entries",
          MAX_NODE_COUNT);
      nodes.keySet().forEach(node -> NodeIdentity.checkName("node", node));
      nodes.values().forEach(Site::checkHost);
    }

    private static void checkHost(String host) {
      checkArgument(
          host.matches("[A-Za-z0-9][A-Za-z0-9.-]*"),
          "\"%s\" is no host name or IPv4 address",
          host);
    }
  }

  public Installation {
    checkArgument(!sites.isEmpty(), "sites is empty");
    checkDistinct("site", sites.stream().map(Site::name));
    checkDistinct("node", sites.stream().flatMap(site -> site.nodes().keySet().stream()));
    // All nodes use the same ports.
    checkDistinct("host", sites.stream().flatMap(site -> site.nodes().values().stream()));
  }

  Site getPrimary() {
    return sites.getFirst();
  }

  private static void checkDistinct(String kind, Stream<String> names) {
    Set<String> seen = new HashSet<>();
    names.forEach(name ->
        checkArgument(seen.add(Ascii.toLowerCase(name)), "the %s %s is listed twice", kind, name));
  }
}

package dev.legate.cli.local;

import dev.legate.cli.local.network.LinkProxy;
import dev.legate.cli.local.network.Route;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns consecutive ports from {@code basePort}: a load balancer for each site, the control port
 * of the network process, and then a block for each node.
 */
record ClusterLayout(ClusterSpec spec, int basePort) {
  static final String LOOPBACK = "127.0.0.1";

  private static final int LISTENERS_PER_NODE = 4;

  /** A node, with its zero-based {@code index} in its site. */
  record Node(String site, int index, int firstPort) {
    String name() {
      return site + "-" + (index + 1);
    }

    int httpPort() {
      return firstPort;
    }

    int sshPort() {
      return firstPort + 1;
    }

    int rpcPort() {
      return firstPort + 2;
    }

    int raftPort() {
      return firstPort + 3;
    }

    /**
     * Returns the address at which this node reaches the rest of a partitionable cluster. Each node
     * has its own, which tells the emulator the source of a connection.
     */
    String gatewayHost() {
      return "127.0.1." + (index + 2);
    }
  }

  static URI toUrl(int port) {
    return URI.create("http://%s:%d".formatted(LOOPBACK, port));
  }

  static InetSocketAddress toAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port);
  }

  String primarySite() {
    return spec.sites().getFirst();
  }

  List<String> listSites() {
    return Stream.concat(spec.sites().stream(), spec.spareSites().stream()).toList();
  }

  List<Node> listNodes() {
    return listSites().stream().flatMap(site -> listNodes(site).stream()).toList();
  }

  List<Node> listNodes(String site) {
    int firstPort = controlPort() + 1 + listSites().indexOf(site) * nodesPerSite() * portsPerNode();
    return IntStream.range(0, nodesPerSite())
        .mapToObj(index -> new Node(site, index, firstPort + index * portsPerNode()))
        .toList();
  }

  boolean isSpare(Node node) {
    return node.index() >= spec.nodeCount() || spec.spareSites().contains(node.site());
  }

  int portCount() {
    return listSites().size() * (1 + nodesPerSite() * portsPerNode()) + 1;
  }

  int loadBalancerPort(String site) {
    return basePort + listSites().indexOf(site);
  }

  int controlPort() {
    return basePort + listSites().size();
  }

  /** Returns the port at which {@code sourceSite} reaches the RPC port of {@code target}. */
  int linkPort(String sourceSite, Node target) {
    return target.firstPort() + LISTENERS_PER_NODE + listSites().indexOf(sourceSite);
  }

  List<LinkProxy.Endpoint> listProxyEndpoints() {
    List<LinkProxy.Endpoint> endpoints = new ArrayList<>();
    for (Node target : listNodes()) {
      for (String site : listSites()) {
        if (!site.equals(target.site())) {
          endpoints.add(
              new LinkProxy.Endpoint(
                  toAddress(linkPort(site, target)),
                  toAddress(target.rpcPort()),
                  new Route(site, target.site()),
                  /* isWideArea= */ true));
        }
      }
      for (Node source : listNodes()) {
        if (!spec.isPartitionable() || source.equals(target)) {
          continue;
        }
        if (source.site().equals(target.site())) {
          endpoints.add(createGatewayEndpoint(source, target, target.rpcPort()));
          endpoints.add(createGatewayEndpoint(source, target, target.raftPort()));
        } else {
          endpoints.add(createGatewayEndpoint(source, target, linkPort(source.site(), target)));
        }
      }
    }
    return endpoints;
  }

  private static LinkProxy.Endpoint createGatewayEndpoint(Node source, Node target, int port) {
    return new LinkProxy.Endpoint(
        new InetSocketAddress(source.gatewayHost(), port),
        toAddress(port),
        new Route(source.name(), target.name()),
        /* isWideArea= */ false);
  }

  private int nodesPerSite() {
    return spec.nodeCount() + spec.spareNodeCount();
  }

  private int portsPerNode() {
    return LISTENERS_PER_NODE + listSites().size();
  }
}

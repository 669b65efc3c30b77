package dev.legate.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.legate.cluster.tls.NodeIdentity;

/**
 * Where the other nodes of its site reach a node.
 *
 * @param rpcPort serves this site and the other sites
 * @param raftPort serves consensus, for this site only
 */
public record NodeAddress(String name, String host, int rpcPort, int raftPort) {
  public NodeAddress {
    NodeIdentity.checkName("node", name);
    checkArgument(!host.isBlank(), "host of node %s is empty", name);
    checkPort(name, "rpcPort", rpcPort);
    checkPort(name, "raftPort", raftPort);
    checkArgument(
        rpcPort != raftPort, "rpcPort and raftPort of node %s are both %s", name, rpcPort);
  }

  private static void checkPort(String node, String parameter, int port) {
    checkArgument(
        port > 0 && port <= 65535,
        "%s of node %s is %s; expected 1 to 65535",
        parameter,
        node,
        port);
  }
}

package dev.legate.testing.catalog;

import dev.legate.server.config.NodeConfig;
import dev.legate.server.http.Route;
import dev.legate.server.node.LegateNode;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads the routes that a real node registers. */
public final class RouteTable {
  private RouteTable() {}

  /** Runs {@code member} in this process for a moment, and then restarts its own. */
  public static List<Route> readRoutes(TestCluster cluster, TestNode member) throws IOException {
    cluster.process(member).kill();
    Path configFile = cluster.local().getDirectory().configFile(member.name());
    try (LegateNode node = LegateNode.start(NodeConfig.load(configFile))) {
      return node.routes().listRoutes();
    } finally {
      cluster.recoverFromFaults();
    }
  }
}

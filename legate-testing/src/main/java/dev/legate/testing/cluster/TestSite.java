package dev.legate.testing.cluster;

import java.net.URI;
import java.util.List;

/** A site, reached through its load balancer. */
public record TestSite(String name, URI url, List<TestNode> nodes) implements Endpoint {
  /** Returns the node at the zero-based {@code index}. */
  public TestNode node(int index) {
    return nodes.get(index);
  }
}

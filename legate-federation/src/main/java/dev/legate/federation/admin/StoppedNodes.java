package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.BoolValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.LocalEntries;
import dev.legate.core.proto.LocalMutation;
import dev.legate.federation.site.LocalSite;
import java.util.List;

/**
 * The nodes that have not run since a survivor announced a forced recovery. What they lost precedes
 * that recovery's incarnation, so the other survivors need none of their own.
 */
final class StoppedNodes {
  private static final String KEY_PREFIX = "federation/stopped-since-data-loss/";

  private final LocalSite site;
  private final SiteCluster cluster;

  StoppedNodes(LocalSite site, SiteCluster cluster) {
    this.site = site;
    this.cluster = cluster;
  }

  /** Lists every node. Those that run remove themselves. */
  List<LocalMutation.Builder> planAnnouncement() {
    return cluster.listNodes().stream()
        .map(node -> LocalEntries.putMessage(KEY_PREFIX + node.name(), BoolValue.of(true)))
        .toList();
  }

  /** Returns whether an earlier announcement covers this node's data loss marker. */
  boolean isLossAnnounced() {
    List<String> writers = cluster.dataLossMarker().listWriters();
    // If the catalog continues from this node's copy, it may have lost removals from the list.
    return !site.isCoordinator() && !writers.isEmpty() && writers.stream().allMatch(this::isListed);
  }

  void removeLocalNode() {
    if (isListed(cluster.nodeName())) {
      site.writeLocal(
          CATALOG_ID, LocalEntries.deleteKey(KEY_PREFIX + cluster.nodeName()).toBuilder());
    }
  }

  private boolean isListed(String node) {
    return cluster.catalog().local().find(KEY_PREFIX + node).isPresent();
  }
}

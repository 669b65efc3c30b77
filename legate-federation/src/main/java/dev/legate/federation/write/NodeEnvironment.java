package dev.legate.federation.write;

import dev.legate.core.routing.Routing;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.LocalSite;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Tells the routings of a node about its site and its links. */
final class NodeEnvironment implements Routing.Environment {
  private final String attemptIdPrefix = UUID.randomUUID() + "/";
  private final AtomicLong attemptCount = new AtomicLong();
  private final LocalSite site;
  private final Links links;

  NodeEnvironment(LocalSite site, Links links) {
    this.site = site;
    this.links = links;
  }

  @Override
  public String getSite() {
    return site.name();
  }

  @Override
  public String createAttemptId() {
    return attemptIdPrefix + attemptCount.incrementAndGet();
  }

  @Override
  public List<String> listUnreachablePeers() {
    return site.topology().listPeers().stream().filter(peer -> !links.isReachable(peer)).toList();
  }
}

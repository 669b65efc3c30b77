package dev.legate.federation.admin;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a starting node from serving users while its site may have gone back in time. Another node
 * that is serving rules that out. Otherwise each peer that is reachable is asked.
 */
public final class StartupCheck {
  private static final RpcMethod<Empty, BoolValue> IS_COMPLETE =
      RpcMethod.unary(
          "Federation/IsStartupCheckComplete",
          Empty.getDefaultInstance(),
          BoolValue.getDefaultInstance());
  private static final Logger logger = LoggerFactory.getLogger(StartupCheck.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Links links;
  private final SiteVerifier verifier;

  /** Starts when the catalog is first readable. */
  private @Nullable Deadline peerDeadline;

  public StartupCheck(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Links links,
      SiteVerifier verifier) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.links = links;
    this.verifier = verifier;
    cluster
        .rpcServer()
        .register(IS_COMPLETE, (_, _) -> BoolValue.of(site.isStartupCheckComplete()));
  }

  public void start(Scheduler scheduler) {
    scheduler.start(
        "ask other nodes for the startup check",
        () -> repeatCheck(scheduler, this::isCompleteAtOtherNode));
    scheduler.start("run the startup check", () -> repeatCheck(scheduler, this::checkPeers));
  }

  private void repeatCheck(Scheduler scheduler, BooleanSupplier check) {
    while (!site.isStartupCheckComplete() && scheduler.isRunning()) {
      try {
        if (check.getAsBoolean()) {
          // The check may have started a recovery.
          cluster.syncCatalog();
          site.completeStartupCheck();
        }
      } catch (RuntimeException e) {
        logger.debug("The startup check failed, and is repeated", e);
      }
      Blocking.sleep(POLL_INTERVAL);
    }
  }

  private boolean isCompleteAtOtherNode() {
    return cluster.listNodes().stream()
        .map(NodeAddress::name)
        .filter(node -> !node.equals(cluster.nodeName()))
        .anyMatch(this::isCompleteAt);
  }

  private boolean isCompleteAt(String node) {
    try {
      return cluster
          .getChannel(node, "federation")
          .call(IS_COMPLETE, Empty.getDefaultInstance(), Duration.ofSeconds(1))
          .getValue();
    } catch (RpcException e) {
      return false;
    }
  }

  private boolean checkPeers() {
    if (!cluster.syncCatalog().exists() || site.isRetired()) {
      return true;
    }
    if (peerDeadline == null) {
      peerDeadline = Deadline.after(config.linkTimeout().multipliedBy(2));
    }
    boolean expired = peerDeadline.isExpired();
    links.followTopology();
    if (site.isRecovering()) {
      // Without peers the site serves its backup, so a replica that joined later gets time to call.
      return expired || !site.topology().listPeers().isEmpty();
    }
    boolean answered = true;
    for (PeerLink link : links.list()) {
      try {
        if (link.awaitConnected()) {
          verifier.runHandshake(link.peer());
        }
      } catch (RuntimeException e) {
        logger.info("The startup handshake with site {} failed: {}", link.peer(), e.toString());
        answered = false;
      }
    }
    // A peer that keeps failing counts as disconnected, because the site must write without it.
    return answered || expired;
  }
}

package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import com.google.protobuf.StringValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.site.Membership;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Starts the {@link Recovery} of a restored site, and takes its administrator's decisions. */
public final class SiteRecovery {
  /**
   * Takes the restore count from the holder of a node's private key, who may have no token. Returns
   * whether the site is still recovering.
   */
  public static final RpcMethod<Int32Value, BoolValue> DECLARE_RESTORE_COUNT =
      RpcMethod.unary(
          "Federation/DeclareRestoreCount",
          Int32Value.getDefaultInstance(),
          BoolValue.getDefaultInstance());

  /** Lets the holder of a node's private key retire a lost replica of a recovering primary. */
  public static final RpcMethod<StringValue, Empty> DECLARE_LOST_SITE =
      RpcMethod.unary(
          "Federation/DeclareLostSite",
          StringValue.getDefaultInstance(),
          Empty.getDefaultInstance());

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final CatalogReplacer catalogReplacer;
  private final RecoveryDriver driver;
  private final StoppedNodes stoppedNodes;
  private volatile boolean readOnly;

  public SiteRecovery(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteTransport transport,
      DigestExchange digests,
      HistoryReplacer replacer,
      ProjectReconciler reconciler,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.stoppedNodes = new StoppedNodes(site, cluster);
    this.catalogReplacer = new CatalogReplacer(site, cluster, transport, digests, replacer);
    this.driver =
        new RecoveryDriver(
            site, cluster, scheduler, transport, digests, replacer, catalogReplacer, reconciler);
    Gauge.builder("legate.site.recovering", () -> readOnly ? 1 : 0).register(meters);
    cluster
        .rpcServer()
        .register(
            DECLARE_RESTORE_COUNT,
            (_, count) -> {
              RestoreMarker marker = readMarker();
              if (marker.getPhase() == RestoreMarker.Phase.ANNOUNCED) {
                site.writeLocal(
                    CATALOG_ID, marker.planReplacement(createCountMarker(count.getValue())));
              } else if (site.describeReplacement().isPresent()) {
                announceRestore(Optional.of(count.getValue()));
              }
              return BoolValue.of(site.isRecovering());
            });
    cluster.rpcServer().register(DECLARE_LOST_SITE, (_, name) -> declareLostSite(name.getValue()));
  }

  private Empty declareLostSite(String name) {
    cluster.syncCatalog();
    Topology topology = site.loadTopology();
    if (!topology.listRetiredSites().contains(name)) {
      if (!topology.isPrimary() || !site.isRecovering()) {
        throw new RefusedException(
            Code.INVALID,
            "%s is not a recovering primary; retire %s with `legate site retire`"
                .formatted(site.name(), name));
      }
      if (!topology.listPeers().contains(name)) {
        throw new RefusedException(Code.NOT_FOUND, "%s is not a replica".formatted(name));
      }
      abandonPeer(name, Optional.empty());
    }
    return Empty.getDefaultInstance();
  }

  public void start() {
    scheduler.repeat("recover-after-restore", POLL_INTERVAL, this::recoverIfRestored);
  }

  /**
   * Treats this site as restored, if it is not recovering already.
   *
   * @param restoresSinceBackup the earlier restores and recoveries of this site since its data was
   *     saved. Each took an incarnation, which a site without a peer cannot learn in any other way.
   */
  public void announceRestore(Optional<Integer> restoresSinceBackup) {
    RestoreMarker marker = readMarker();
    if (marker.getPhase() == RestoreMarker.Phase.ADOPTED) {
      return;
    }
    // A recovery that has begun must be able to end, even if the site then only serves reads.
    if (marker.getPhase() == RestoreMarker.Phase.NONE) {
      Membership.requireUsableIncarnation(site.name(), site.getIncarnation(site.name()) + 1);
    }
    RestoreMarker newMarker =
        restoresSinceBackup
            .map(this::createCountMarker)
            .orElse(marker.needsIncarnation() ? marker : RestoreMarker.ANNOUNCED);
    requireIncarnationSource(newMarker, driver.listRequiredPeers());
    if (!newMarker.equals(marker)) {
      site.writeLocal(CATALOG_ID, marker.planReplacement(newMarker));
    }
  }

  /** Makes the recovery in progress, or a new one, replace this replica's catalog. */
  public void replaceCatalog() {
    RestoreMarker marker = readMarker();
    boolean startsRecovery = marker.getPhase() == RestoreMarker.Phase.NONE;
    if (startsRecovery) {
      Membership.requireUsableIncarnation(site.name(), site.getIncarnation(site.name()) + 1);
    }
    if (startsRecovery || !catalogReplacer.isPrepared()) {
      site.writeLocal(
          CATALOG_ID,
          catalogReplacer.prepareReplacement(),
          marker.planReplacement(startsRecovery ? RestoreMarker.ANNOUNCED : marker));
    }
  }

  /** Returns what the recovery in progress waits for, or the empty string. */
  public String getWaitReason() {
    return site.isRecovering() ? driver.getWaitReason() : "";
  }

  /** Lets a recovering primary finish without {@code peer}, which it then retires. */
  void abandonPeer(String peer, Optional<Integer> restoresSinceBackup) {
    announceRestore(restoresSinceBackup);
    requireIncarnationSource(
        readMarker(),
        driver.listRequiredPeers().stream().filter(other -> !other.equals(peer)).toList());
    driver.abandonPeer(peer);
  }

  /** Starts a recovery, because all projects may have lost writes that no peer has. */
  void announceRollback(String peer, List<DigestPair> pairs) {
    List<LocalMutation.Builder> mutations = new ArrayList<>();
    for (DigestPair pair : pairs) {
      pair.findRollbackEvidence(site.name(), peer)
          .filter(_ -> !isErased(pair.getProjectId()))
          .filter(_ -> !isMissingFromPrimaryCatalog(pair.getProjectId()))
          .flatMap(
              head -> KnownRollbacks.planUpdate(cluster.catalog(), peer, pair.getProjectId(), head))
          .ifPresent(mutations::add);
    }
    if (mutations.isEmpty()) {
      return;
    }
    RestoreMarker marker = readMarker();
    if (marker.getPhase() == RestoreMarker.Phase.NONE) {
      mutations.add(marker.planReplacement(RestoreMarker.ANNOUNCED));
    }
    site.writeLocal(CATALOG_ID, mutations.toArray(LocalMutation.Builder[]::new));
  }

  /** An erasure during the handshake also removes acknowledged records. */
  private boolean isErased(long projectId) {
    cluster.syncCatalog();
    return site.isPurged(projectId);
  }

  /** The catalog shows such a rollback too, and no recovery covers the project. */
  private boolean isMissingFromPrimaryCatalog(long projectId) {
    return projectId != CATALOG_ID
        && site.topology().isPrimary()
        && site.catalog().findProject(projectId).isEmpty();
  }

  private RestoreMarker readMarker() {
    return RestoreMarker.read(cluster.syncCatalog());
  }

  private RestoreMarker createCountMarker(int restoresSinceBackup) {
    int maxCount =
        Math.max(0, ReviewNumbers.MAX_INCARNATION - site.getIncarnation(site.name()) - 1);
    if (restoresSinceBackup < 0 || restoresSinceBackup > maxCount) {
      throw new RefusedException(
          Code.INVALID,
          "restoresSinceBackup must be from 0 to %d, but is %d"
              .formatted(maxCount, restoresSinceBackup));
    }
    return RestoreMarker.ofRestoreCount(restoresSinceBackup);
  }

  private void requireIncarnationSource(RestoreMarker marker, List<String> peers) {
    if (peers.isEmpty()) {
      marker.requireRestoreCount(site.name());
    }
  }

  private void recoverIfRestored() {
    boolean recovering = site.isRecovering();
    readOnly = recovering || site.getIncarnation(site.name()) > ReviewNumbers.MAX_INCARNATION;
    if (cluster.dataLossMarker().isPresent()) {
      announceDataLoss();
    }
    stoppedNodes.removeLocalNode();
    if (!recovering || !site.isCoordinator() || !site.isStartupCheckComplete()) {
      return;
    }
    RestoreMarker marker = readMarker();
    try {
      driver.runRecovery(marker);
    } catch (RefusedException e) {
      driver.storeWaitReason(e.getRefusal().getMessage());
      throw e;
    }
  }

  /** The lost writes may have used numbers and released leases, as those after a backup have. */
  private void announceDataLoss() {
    RestoreMarker marker = readMarker();
    if (!stoppedNodes.isLossAnnounced()) {
      List<LocalMutation.Builder> mutations = new ArrayList<>(stoppedNodes.planAnnouncement());
      // A recovery that has taken its incarnation starts again, because it may be past this shard.
      mutations.add(
          marker.planReplacement(marker.needsIncarnation() ? marker : RestoreMarker.ANNOUNCED));
      site.writeLocal(CATALOG_ID, mutations.toArray(LocalMutation.Builder[]::new));
      cluster.syncCatalog();
    }
    cluster.dataLossMarker().delete();
  }
}

package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Membership;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.admin.DigestExchange.DigestPair;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a site that was restored from a backup writable again. It takes an incarnation above any
 * that a peer has seen, which fences the old one, and then waits for every record that its peers
 * have. Each step can be repeated, so a crash only restarts the recovery.
 */
public final class SiteRecovery {
  /** Stores the caller's incarnation if it is the highest so far, and returns the highest. */
  private static final SiteMethod<Int32Value, Int32Value> ANNOUNCE_INCARNATION =
      new SiteMethod<>("AnnounceIncarnation", Int32Value.parser(), Int32Value.parser());

  private static final Logger logger = LoggerFactory.getLogger(SiteRecovery.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final String ABANDONED_PREFIX = "federation/abandoned/";

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private volatile boolean readOnly;

  public SiteRecovery(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteTransport transport,
      DigestExchange digests,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.transport = transport;
    this.digests = digests;
    transport.register(
        ANNOUNCE_INCARNATION,
        SiteTransport.Callers.PEERS_OF_ANY_INCARNATION,
        (peer, _, incarnation) -> storePeerIncarnation(peer, incarnation.getValue()));
    Gauge.builder("legate.site.recovering", () -> readOnly ? 1 : 0).register(meters);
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
    Membership.requireUsableIncarnation(site.name(), site.getIncarnation(site.name()) + 1);
    RestoreMarker newMarker =
        restoresSinceBackup
            .map(this::createCountMarker)
            .orElse(marker.needsIncarnation() ? marker : RestoreMarker.ANNOUNCED);
    requireIncarnationSource(newMarker, listRequiredPeers());
    if (!newMarker.equals(marker)) {
      site.writeLocal(CATALOG_ID, marker.planReplacement(newMarker));
    }
  }

  /** Lets a recovering primary finish without {@code peer}, which it then retires. */
  void abandonPeer(String peer, Optional<Integer> restoresSinceBackup) {
    announceRestore(restoresSinceBackup);
    requireIncarnationSource(
        readMarker(), listRequiredPeers().stream().filter(other -> !other.equals(peer)).toList());
    site.writeLocal(CATALOG_ID, LocalSite.put(ABANDONED_PREFIX + peer, BoolValue.of(true)));
  }

  private RestoreMarker readMarker() {
    return RestoreMarker.read(cluster.syncCatalog());
  }

  private RestoreMarker createCountMarker(int restoresSinceBackup) {
    int maxCount = ReviewNumbers.MAX_INCARNATION - site.getIncarnation(site.name()) - 1;
    if (restoresSinceBackup < 0 || restoresSinceBackup > maxCount) {
      throw new RefusedException(
          Code.INVALID,
          "restoresSinceBackup must be from 0 to %d, but is %d"
              .formatted(maxCount, restoresSinceBackup));
    }
    return RestoreMarker.ofRestoreCount(restoresSinceBackup);
  }

  private void requireIncarnationSource(RestoreMarker marker, List<String> peers) {
    if (peers.isEmpty() && marker.getPhase() == RestoreMarker.Phase.ANNOUNCED) {
      throw new RefusedException(
          Code.INVALID,
          "no peer can tell %s which review numbers and IDs it has used; pass --restores-since-backup (restoresSinceBackup), the number of earlier restores and recoveries since the backup was taken"
              .formatted(site.name()));
    }
  }

  private void recoverIfRestored() {
    boolean recovering = site.isRecovering();
    readOnly = recovering || site.getIncarnation(site.name()) > ReviewNumbers.MAX_INCARNATION;
    if (cluster.dataLossMarker().isPresent()) {
      announceDataLoss();
    }
    if (!recovering || !site.isCoordinator()) {
      return;
    }
    List<String> peers = listRequiredPeers();
    int incarnation = takeIncarnation(peers);
    peers.forEach(peer -> announceIncarnation(peer, incarnation));
    // The catalog names the projects and the sites that were added after the backup.
    recoverProjects(peers, List.of(CATALOG_ID));
    cluster.syncCatalog();
    if (!peers.containsAll(listRequiredPeers())) {
      return;
    }
    List<Long> projectIds = digests.streamProjectIds(-1).boxed().toList();
    recoverProjects(listRequiredPeers(), projectIds);
    boolean writable = incarnation <= ReviewNumbers.MAX_INCARNATION;
    if (writable) {
      adoptIncarnation(projectIds);
    }
    site.writeLocal(CATALOG_ID, RestoreMarker.ADOPTED.planDeletion());
    if (writable) {
      logger.info(
          "Recovered {} projects; site {} accepts writes again",
          projectIds.size() - 1,
          site.name());
    } else {
      logger.error(
          "Site {} has recovered, but stays read-only after {} restores", site.name(), incarnation);
    }
  }

  /**
   * A project that refuses adopts the incarnation with its next write, and {@code
   * ProjectInitializer} repeats the retirements.
   */
  private void adoptIncarnation(List<Long> projectIds) {
    // Replaces a replica's number blocks with those that arrived among the recovered records.
    submitToAll(projectIds, command -> command.setAdoptIncarnation(true));
    for (String peer : site.topology().listPeers()) {
      if (isAbandoned(peer)) {
        submitToAll(projectIds, command -> command.setRetireSite(peer));
      }
    }
  }

  /** The lost writes may have used numbers and released leases, as those after a backup have. */
  private void announceDataLoss() {
    RestoreMarker marker = readMarker();
    // A recovery that has taken its incarnation starts again, because it may be past this shard.
    if (!marker.needsIncarnation()) {
      site.writeLocal(CATALOG_ID, marker.planReplacement(RestoreMarker.ANNOUNCED));
      cluster.syncCatalog();
    }
    cluster.dataLossMarker().delete();
  }

  private List<String> listRequiredPeers() {
    return site.loadTopology().listPeers().stream().filter(peer -> !isAbandoned(peer)).toList();
  }

  private boolean isAbandoned(String peer) {
    return cluster.catalog().local().find(ABANDONED_PREFIX + peer).isPresent();
  }

  private int takeIncarnation(List<String> peers) {
    RestoreMarker marker = readMarker();
    int highest = site.getIncarnation(site.name());
    if (!marker.needsIncarnation()) {
      return highest;
    }
    requireIncarnationSource(marker, peers);
    highest += marker.getRestoreCount();
    for (String peer : peers) {
      highest = Math.max(highest, announceIncarnation(peer, 0));
    }
    int incarnation = highest + 1;
    site.writeLocal(
        CATALOG_ID,
        LocalSite.putIncarnation(site.name(), incarnation),
        marker.planReplacement(RestoreMarker.ADOPTED));
    cluster.syncCatalog();
    logger.info("Site {} is recovering as incarnation {} from {}", site.name(), incarnation, peers);
    return incarnation;
  }

  @CanIgnoreReturnValue
  private int announceIncarnation(String peer, int incarnation) {
    return transport
        .openRoute(peer, CATALOG_ID)
        .send(ANNOUNCE_INCARNATION, Int32Value.of(incarnation))
        .getValue();
  }

  private Int32Value storePeerIncarnation(String peer, int incarnation) {
    cluster.syncCatalog();
    int known = site.getIncarnation(peer);
    if (incarnation > known) {
      site.writeLocal(CATALOG_ID, LocalSite.putIncarnation(peer, incarnation));
    }
    return Int32Value.of(Math.max(known, incarnation));
  }

  private void recoverProjects(List<String> peers, List<Long> projectIds) {
    // Projects that the handshake stopped get another chance; divergent ones stop again.
    submitToAll(projectIds, command -> command.setClearStreamFault(true));
    for (String peer : peers) {
      // The first digest is the target. Later records cannot come from the fenced incarnation.
      Map<Long, VersionVector> targets = new HashMap<>();
      List<Long> remainingIds = requestRecords(peer, projectIds, targets);
      while (!remainingIds.isEmpty()) {
        Blocking.sleep(POLL_INTERVAL);
        remainingIds = requestRecords(peer, remainingIds, targets);
      }
    }
  }

  /** Returns the projects that have yet to reach their target. */
  private List<Long> requestRecords(
      String peer, List<Long> projectIds, Map<Long, VersionVector> targets) {
    List<Long> remainingIds = new ArrayList<>();
    for (List<Long> page : Lists.partition(projectIds, DigestExchange.PROJECTS_PER_PAGE)) {
      for (DigestPair pair : digests.requestLostRecords(peer, page)) {
        VersionVector target =
            targets.computeIfAbsent(pair.getProjectId(), _ -> pair.remote().getApplied());
        if ((VersionVectors.covers(pair.local().getApplied(), target)
                && !pair.local().getSnapshotIncomplete())
            || site.isDeleted(pair.getProjectId())) {
          continue;
        }
        if (pair.getStreamFault().isEmpty()) {
          remainingIds.add(pair.getProjectId());
        } else {
          // Marks the project as rolled back if its own records are missing, so it stays read-only.
          submitToAll(
              List.of(pair.getProjectId()),
              command ->
                  command.setAcknowledge(
                      Acknowledge.newBuilder().setPeer(peer).setApplied(target)));
        }
      }
    }
    return remainingIds;
  }

  private void submitToAll(List<Long> projectIds, UnaryOperator<Command.Builder> setKind) {
    for (List<Long> page : Lists.partition(projectIds, DigestExchange.PROJECTS_PER_PAGE)) {
      site.evaluateAll(
          page.stream().map(id -> setKind.apply(site.newCommand(id)).build()).toList());
    }
  }
}

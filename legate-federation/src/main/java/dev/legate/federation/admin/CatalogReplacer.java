package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.project.SpecScanner;
import dev.legate.federation.proto.LostRevocationList;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Ends the catalog's two histories in favor of the primary's. A replica freezes its copy, and a
 * recovery replaces it.
 */
final class CatalogReplacer {
  /** Takes the version of the replica's discarded catalog. */
  private static final SiteMethod<Int64Value, Empty> RESUME =
      new SiteMethod<>("ResumeCatalog", Int64Value.parser(), Empty.parser());

  private static final SiteMethod<LostRevocationList, Empty> REPLAY_REVOCATIONS =
      new SiteMethod<>("ReplayRevocations", LostRevocationList.parser(), Empty.parser());

  private static final String FROZEN_VECTOR_KEY = "federation/frozen-catalog";
  private static final int BATCH_SIZE = 100;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private final HistoryReplacer histories;
  private final CatalogForks forks;
  private final SavedSettings settings;

  CatalogReplacer(
      LocalSite site,
      SiteLog cluster,
      SiteTransport transport,
      DigestExchange digests,
      HistoryReplacer histories) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.digests = digests;
    this.histories = histories;
    this.forks = new CatalogForks(site, cluster, transport);
    this.settings = new SavedSettings(site, cluster, forks);
    transport.register(
        REPLAY_REVOCATIONS, Callers.PEERS, (_, _, batch) -> replayRevocations(batch));
    transport.register(RESUME, Callers.PEERS, (_, _, version) -> resumeCatalog(version.getValue()));
  }

  /** Freezes the catalog, and returns the mutation that makes a recovery replace it. */
  LocalMutation.Builder prepareReplacement() {
    if (!histories.compareWithPrimary(CATALOG_ID).hasDiverged()) {
      throw new RefusedException(
          Code.CONFLICT, "the catalog of %s has the primary's history".formatted(site.name()));
    }
    histories.requireLostProjectsRescued();
    requireAccepted(cluster.submit(site.newCommand(CATALOG_ID).setFreezeHistory(true).build()));
    sendLostRevocations();
    settings.saveSettings();
    return LocalEntries.putMessage(FROZEN_VECTOR_KEY, cluster.syncCatalog().log().getApplied());
  }

  boolean isPrepared() {
    return cluster.catalog().local().find(FROZEN_VECTOR_KEY).isPresent();
  }

  /**
   * Runs in a recovery that has fenced the old incarnation. It can be repeated after a failure.
   *
   * @return whether a replacement was prepared
   */
  boolean replaceIfPrepared() {
    Optional<ByteString> stored = cluster.syncCatalog().local().find(FROZEN_VECTOR_KEY);
    if (stored.isEmpty()) {
      return false;
    }
    VersionVector frozen = Messages.parse(VersionVector.parser(), stored.get());
    histories.discardHistory(CATALOG_ID, frozen);
    while (!requestCatalog(VersionVectors.getSequence(frozen, site.topology().getPrimary()))) {
      Blocking.sleep(POLL_INTERVAL);
    }
    histories.discardLostProjects();
    settings.restoreSettings();
    site.writeLocal(CATALOG_ID, LocalEntries.deleteKey(FROZEN_VECTOR_KEY).toBuilder());
    return true;
  }

  private void sendLostRevocations() {
    String primary = site.topology().getPrimary();
    ProjectView catalog = cluster.syncCatalog();
    long commonVersion = forks.findCommonSequence(catalog.log(), primary);
    Lists.partition(new LostRevocations(catalog).listRevocations(commonVersion), BATCH_SIZE)
        .stream()
        .map(batch -> LostRevocationList.newBuilder().addAllRevocations(batch).build())
        .forEach(batch -> transport.openRoute(primary, CATALOG_ID).send(REPLAY_REVOCATIONS, batch));
  }

  private Empty replayRevocations(LostRevocationList batch) {
    site.requireWritable();
    RevocationReplayer replayer =
        new RevocationReplayer(cluster::syncCatalog, this::writeStoppedCatalog);
    batch.getRevocationsList().forEach(replayer::replayRevocation);
    return Empty.getDefaultInstance();
  }

  /** The catalog stops again at each comparison with a replica that has its other history. */
  private CatalogResult writeStoppedCatalog(Command.Builder command) {
    List<Command> commands =
        List.of(
            site.newCommand(CATALOG_ID).setClearStreamFault(true).build(),
            site.stamp(command.setProjectId(CATALOG_ID)).build());
    return requireAccepted(cluster.submitAll(commands).getLast()).getCatalog();
  }

  /**
   * Returns whether this site has the primary's catalog. Each call resumes both copies, because a
   * late digest or another replica with the second history can stop them again.
   */
  private boolean requestCatalog(long discardedVersion) {
    String primary = site.topology().getPrimary();
    clearStreamFault();
    transport.openRoute(primary, CATALOG_ID).send(RESUME, Int64Value.of(discardedVersion));
    DigestPair pair =
        digests
            .exchange(
                primary,
                List.of(CATALOG_ID),
                Handshake.requestRewind(site.getIncarnation(site.name())))
            .getFirst();
    return !pair.local().getSnapshotIncomplete()
        && VersionVectors.covers(pair.local().getApplied(), pair.remote().getApplied());
  }

  /**
   * Also advances the catalog beyond {@code discardedVersion}, because the primary applies a
   * replica's record only once it has the catalog version that authorized the record.
   */
  private Empty resumeCatalog(long discardedVersion) {
    site.requireWritable();
    clearStreamFault();
    site.writeLocal(CATALOG_ID, SpecScanner.planReconciliation(site.getIncarnation(site.name())));
    Command increment =
        site.newCommand(CATALOG_ID)
            .setWriteSetting(LocalEntries.deleteKey("catalog_history/" + CATALOG_ID))
            .build();
    while (true) {
      long missingCount =
          discardedVersion + 1 - new CatalogView(cluster.syncCatalog()).getVersion();
      if (missingCount <= 0) {
        return Empty.getDefaultInstance();
      }
      cluster
          .submitAll(Collections.nCopies((int) Math.min(missingCount, BATCH_SIZE), increment))
          .forEach(RefusedException::requireAccepted);
    }
  }

  private void clearStreamFault() {
    requireAccepted(cluster.submit(site.newCommand(CATALOG_ID).setClearStreamFault(true).build()));
  }
}

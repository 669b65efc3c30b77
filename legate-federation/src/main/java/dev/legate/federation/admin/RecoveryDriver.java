package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Lists;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import com.google.protobuf.StringValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.IncarnationReply;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Recovery} on the calling thread, and answers that of a peer. */
final class RecoveryDriver implements Recovery.Environment {
  private static final SiteMethod<Int32Value, IncarnationReply> ANNOUNCE_INCARNATION =
      new SiteMethod<>("AnnounceIncarnation", Int32Value.parser(), IncarnationReply.parser());

  private static final Logger logger = LoggerFactory.getLogger(RecoveryDriver.class);
  private static final Duration PAUSE_TIME = Duration.ofMillis(500);
  private static final String ABANDONED_PREFIX = "federation/abandoned/";
  private static final String WAIT_REASON_KEY = "federation/recovery-wait-reason";
  private static final int MAX_NAMED_PROJECT_COUNT = 10;

  private final LocalSite site;
  private final SiteLog log;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private final HistoryReplacer replacer;
  private final CatalogReplacer catalogReplacer;
  private final ProjectReconciler reconciler;
  private final Recovery recovery = new Recovery(this);

  RecoveryDriver(
      LocalSite site,
      SiteCluster log,
      Scheduler scheduler,
      SiteTransport transport,
      DigestExchange digests,
      HistoryReplacer replacer,
      CatalogReplacer catalogReplacer,
      ProjectReconciler reconciler) {
    this.reconciler = reconciler;
    this.catalogReplacer = catalogReplacer;
    this.replacer = replacer;
    this.site = site;
    this.log = log;
    this.transport = transport;
    this.digests = digests;
    transport.register(
        ANNOUNCE_INCARNATION,
        SiteTransport.Callers.PEERS_OF_ANY_INCARNATION,
        (peer, _, incarnation) -> storePeerIncarnation(peer, incarnation.getValue()));
  }

  void runRecovery(RestoreMarker marker) {
    recovery.start(
        site.getIncarnation(site.name()) + marker.getRestoreCount(), !marker.needsIncarnation());
    for (var effect = recovery.poll(); effect.isPresent(); effect = recovery.poll()) {
      // These effects follow the fencing, and the first commit would unfreeze the catalog.
      boolean fenced =
          effect.get() instanceof RecoveryEffect.Commit
              || effect.get() instanceof RecoveryEffect.Pause;
      if (fenced && catalogReplacer.replaceIfPrepared()) {
        recovery.start(site.getIncarnation(site.name()), /* adopted= */ true);
      } else {
        runEffect(effect.get(), marker);
      }
    }
  }

  String getWaitReason() {
    return Messages.readLocal(log.catalog(), WAIT_REASON_KEY, StringValue.parser()).getValue();
  }

  /** Stores what the recovery waits for, so that every node can report it. */
  void storeWaitReason(String reason) {
    if (!reason.equals(getWaitReason())) {
      site.writeLocal(CATALOG_ID, LocalEntries.putMessage(WAIT_REASON_KEY, StringValue.of(reason)));
    }
  }

  private String describeProjects(List<Map.Entry<String, Long>> incomplete) {
    List<String> names =
        incomplete.stream()
            .limit(MAX_NAMED_PROJECT_COUNT)
            .map(entry ->
                site.catalog()
                        .findProject(entry.getValue())
                        .map(CatalogNames::formatFullName)
                        .orElse("(catalog)")
                    + " from "
                    + entry.getKey())
            .toList();
    return "%d streams have yet to deliver records, among them %s; `legate site status` at the sender reports any that is stalled"
        .formatted(incomplete.size(), String.join(", ", names));
  }

  void abandonPeer(String peer) {
    site.writeLocal(
        CATALOG_ID, LocalEntries.putMessage(ABANDONED_PREFIX + peer, BoolValue.of(true)));
  }

  @Override
  public List<String> listRequiredPeers() {
    log.syncCatalog();
    return site.loadTopology().listPeers().stream().filter(peer -> !isAbandoned(peer)).toList();
  }

  @Override
  public List<String> listAbandonedPeers() {
    return site.topology().listPeers().stream().filter(this::isAbandoned).toList();
  }

  @Override
  public List<Long> listProjectIds() {
    return digests.streamProjectIds(-1).boxed().toList();
  }

  @Override
  public boolean isPurged(long projectId) {
    return site.isPurged(projectId);
  }

  @Override
  public boolean hasRescuedHistories() {
    return replacer.hasRescuedHistories();
  }

  private void runEffect(RecoveryEffect effect, RestoreMarker marker) {
    switch (effect) {
      case RecoveryEffect.AnnounceIncarnation(
              String peer,
              int incarnation,
              Consumer<IncarnationReply> completion) ->
          completion.accept(
              transport
                  .openRoute(peer, CATALOG_ID)
                  .send(ANNOUNCE_INCARNATION, Int32Value.of(incarnation)));
      case RecoveryEffect.RequireRestoreCount _ -> marker.requireRestoreCount(site.name());
      case RecoveryEffect.StoreIncarnation(int incarnation) -> {
        site.writeLocal(
            CATALOG_ID,
            LocalSite.putIncarnation(site.name(), incarnation),
            marker.planReplacement(RestoreMarker.ADOPTED));
        log.syncCatalog();
        logger.info("Site {} is recovering as incarnation {}", site.name(), incarnation);
      }
      case RecoveryEffect.DiscardRescuedHistories _ -> replacer.discardRescuedHistories();
      case RecoveryEffect.ExchangeDigests exchange -> {
        DigestRequest options =
            exchange.options().toBuilder()
                .setKnownIncarnation(site.getIncarnation(exchange.peer()))
                .build();
        List<DigestPair> pairs = digests.exchange(exchange.peer(), exchange.projectIds(), options);
        storeKnownRollbacks(exchange.peer(), pairs);
        exchange.completion().accept(pairs);
      }
      case RecoveryEffect.Commit(List<Long> projectIds, Command command) ->
          commitInProjects(projectIds, command);
      case RecoveryEffect.Pause(List<Map.Entry<String, Long>> incomplete) -> {
        storeWaitReason(describeProjects(incomplete));
        Blocking.sleep(PAUSE_TIME);
      }
      case RecoveryEffect.Finish(boolean writable) -> finishRecovery(writable);
    }
  }

  /** The handshake that started this recovery may not have reached every peer and project. */
  private void storeKnownRollbacks(String peer, List<DigestPair> pairs) {
    LocalMutation.Builder[] mutations =
        pairs.stream()
            .filter(pair -> !pair.getStreamFault().isEmpty())
            .flatMap(pair ->
                KnownRollbacks.planUpdate(
                    log.catalog(),
                    peer,
                    pair.getProjectId(),
                    VersionVectors.getHead(pair.remote().getApplied(), site.name()))
                    .stream())
            .map(LocalMutation.Builder::clearExpectedValue)
            .toArray(LocalMutation.Builder[]::new);
    if (mutations.length > 0) {
      site.writeLocal(CATALOG_ID, mutations);
    }
  }

  private void commitInProjects(List<Long> projectIds, Command command) {
    site.evaluateAll(
        projectIds.stream().map(id -> site.newCommand(id).mergeFrom(command).build()).toList());
  }

  private void finishRecovery(boolean writable) {
    if (writable) {
      reconciler.reconcileAllProjects();
    }
    site.writeLocal(
        CATALOG_ID,
        RestoreMarker.ADOPTED.planDeletion(),
        LocalMutation.newBuilder().setKey(WAIT_REASON_KEY));
    if (writable) {
      logger.info("Site {} has recovered, and accepts writes again", site.name());
      // Records that arrived since the adoption may have returned a loan or asked for a closing.
      log.syncCatalog();
      Command adoption = Command.newBuilder().setAdoptIncarnation(true).build();
      Lists.partition(listProjectIds(), DigestExchange.PROJECTS_PER_PAGE)
          .forEach(page -> commitInProjects(page, adoption));
    } else {
      logger.error(
          "Site {} has recovered, but stays read-only after {} restores",
          site.name(),
          site.getIncarnation(site.name()));
    }
  }

  private boolean isAbandoned(String peer) {
    return log.catalog().local().find(ABANDONED_PREFIX + peer).isPresent();
  }

  private IncarnationReply storePeerIncarnation(String peer, int incarnation) {
    boolean incomplete = !log.syncCatalog().exists() || site.isRecovering();
    int known = site.getIncarnation(peer);
    if (incarnation > known) {
      site.writeLocal(CATALOG_ID, LocalSite.putIncarnation(peer, incarnation));
    }
    return IncarnationReply.newBuilder()
        .setHighest(Math.max(known, incarnation))
        .setIncomplete(incomplete)
        .build();
  }
}

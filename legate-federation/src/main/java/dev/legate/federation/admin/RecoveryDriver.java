package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.proto.Command;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Recovery} on the calling thread, and answers that of a peer. */
final class RecoveryDriver implements Recovery.Environment {
  private static final SiteMethod<Int32Value, Int32Value> ANNOUNCE_INCARNATION =
      new SiteMethod<>("AnnounceIncarnation", Int32Value.parser(), Int32Value.parser());

  private static final Logger logger = LoggerFactory.getLogger(RecoveryDriver.class);
  private static final Duration PAUSE_TIME = Duration.ofMillis(500);
  private static final String ABANDONED_PREFIX = "federation/abandoned/";

  private final LocalSite site;
  private final SiteLog log;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private final Recovery recovery = new Recovery(this);

  RecoveryDriver(LocalSite site, SiteLog log, SiteTransport transport, DigestExchange digests) {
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
      runEffect(effect.get(), marker);
    }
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

  private void runEffect(RecoveryEffect effect, RestoreMarker marker) {
    switch (effect) {
      case RecoveryEffect.AnnounceIncarnation(
              String peer,
              int incarnation,
              IntConsumer completion) ->
          completion.accept(
              transport
                  .openRoute(peer, CATALOG_ID)
                  .send(ANNOUNCE_INCARNATION, Int32Value.of(incarnation))
                  .getValue());
      case RecoveryEffect.StoreIncarnation(int incarnation) -> {
        site.writeLocal(
            CATALOG_ID,
            LocalSite.putIncarnation(site.name(), incarnation),
            marker.planReplacement(RestoreMarker.ADOPTED));
        log.syncCatalog();
        logger.info("Site {} is recovering as incarnation {}", site.name(), incarnation);
      }
      case RecoveryEffect.ExchangeDigests exchange -> {
        DigestRequest options =
            exchange.options().toBuilder()
                .setKnownIncarnation(site.getIncarnation(exchange.peer()))
                .build();
        exchange
            .completion()
            .accept(digests.exchange(exchange.peer(), exchange.projectIds(), options));
      }
      case RecoveryEffect.Commit(List<Long> projectIds, Command command) ->
          site.evaluateAll(
              projectIds.stream()
                  .map(id -> site.newCommand(id).mergeFrom(command).build())
                  .toList());
      case RecoveryEffect.Pause _ -> Blocking.sleep(PAUSE_TIME);
      case RecoveryEffect.Finish(boolean writable) -> finishRecovery(writable);
    }
  }

  private void finishRecovery(boolean writable) {
    site.writeLocal(CATALOG_ID, RestoreMarker.ADOPTED.planDeletion());
    if (writable) {
      logger.info("Site {} has recovered, and accepts writes again", site.name());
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

  private Int32Value storePeerIncarnation(String peer, int incarnation) {
    log.syncCatalog();
    int known = site.getIncarnation(peer);
    if (incarnation > known) {
      site.writeLocal(CATALOG_ID, LocalSite.putIncarnation(peer, incarnation));
    }
    return Int32Value.of(Math.max(known, incarnation));
  }
}

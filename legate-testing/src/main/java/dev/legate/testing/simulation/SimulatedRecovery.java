package dev.legate.testing.simulation;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.policy.NumberReservations;
import dev.legate.core.proto.Command;
import dev.legate.federation.admin.DigestPair;
import dev.legate.federation.admin.Handshake;
import dev.legate.federation.admin.Recovery;
import dev.legate.federation.admin.RecoveryEffect;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.IncarnationReply;
import dev.legate.federation.proto.ProjectDigest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Drives the real {@link Recovery} of a restored site. A crash discards this object. The one
 * project also stands for the catalog.
 */
final class SimulatedRecovery implements Recovery.Environment {

  private final Installation installation;
  private final SimulatedSite site;
  private final Recovery recovery = new Recovery(this);
  private boolean started;

  SimulatedRecovery(Installation installation, SimulatedSite site) {
    this.installation = installation;
    this.site = site;
  }

  /**
   * Runs a new recovery on healthy links until it must wait. Returns whether that changed a site.
   */
  @CanIgnoreReturnValue
  static boolean runUntilBlocked(Installation installation, SimulatedSite site) {
    SimulatedSite.RecoveryState state = site.getRecoveryState();
    long recordCount = installation.recordCount();
    int knownIncarnation = installation.primary().getIncarnation(site);
    if (site.isRecovering()) {
      SimulatedRecovery recovery = new SimulatedRecovery(installation, site);
      while (recovery.runEffect(_ -> true)) {}
    }
    return site.getRecoveryState() != state
        || installation.recordCount() > recordCount
        || installation.primary().getIncarnation(site) > knownIncarnation;
  }

  /**
   * Runs one effect, and returns whether the next can follow at once. {@code isDelivered} decides
   * the fate of each of its messages.
   */
  @CanIgnoreReturnValue
  boolean runEffect(Predicate<SimulatedNetwork.Route> isDelivered) {
    if (!started) {
      recovery.start(
          site.getIncarnation(site),
          site.getRecoveryState() == SimulatedSite.RecoveryState.ADOPTED);
      started = true;
    }
    switch (recovery.poll().orElseThrow()) {
      case RecoveryEffect.AnnounceIncarnation announce -> {
        return callPeer(
            announce.peer(),
            isDelivered,
            peer -> {
              peer.raiseIncarnation(site, announce.incarnation());
              return Optional.of(
                  IncarnationReply.newBuilder()
                      .setHighest(peer.getIncarnation(site))
                      .setIncomplete(peer.isRecovering())
                      .build());
            },
            announce.completion());
      }
      case RecoveryEffect.ExchangeDigests exchange -> {
        return callPeer(
            exchange.peer(),
            isDelivered,
            peer -> answerDigest(peer, exchange.options()),
            remote -> {
              DigestRequest request = DigestRequest.newBuilder().setPeer(exchange.peer()).build();
              checkDigest(site, request, remote);
              exchange
                  .completion()
                  .accept(
                      List.of(
                          new DigestPair(
                              Handshake.computeDigest(site.view(), request),
                              remote,
                              Optional.empty())));
            });
      }
      case RecoveryEffect.RequireRestoreCount _ -> {
        // The operator answers only a site that asks, whose recovery then starts again.
        started = site.getRecoveryState() == SimulatedSite.RecoveryState.COUNTED;
        site.declareRestoreCount();
        return started;
      }
      case RecoveryEffect.StoreIncarnation(int incarnation) -> {
        site.raiseIncarnation(site, incarnation);
        site.setRecoveryState(SimulatedSite.RecoveryState.ADOPTED);
      }
      case RecoveryEffect.Commit commit -> installation.execute(site, commit.command().toBuilder());
      case RecoveryEffect.DiscardRescuedHistories _ ->
          throw new IllegalStateException("no simulated site rescues a history");
      case RecoveryEffect.Pause _ -> {
        return false;
      }
      case RecoveryEffect.Finish _ -> {
        site.setRecoveryState(SimulatedSite.RecoveryState.NONE);
        Violation.check(
            site.view().isPrimary()
                || site.view().findSite(site.name()).filter(ReviewNumbers::hasNumbers).isPresent(),
            "%s recovered without review numbers",
            site.name());
        return false;
      }
    }
    return true;
  }

  @Override
  public List<String> listRequiredPeers() {
    return Lists.transform(installation.listPeers(site), SimulatedSite::name);
  }

  @Override
  public List<String> listAbandonedPeers() {
    return List.of();
  }

  @Override
  public List<Long> listProjectIds() {
    return List.of(SimulatedSite.PROJECT_ID);
  }

  @Override
  public boolean isPurged(long projectId) {
    return false;
  }

  @Override
  public boolean hasRescuedHistories() {
    return false;
  }

  private <T> boolean callPeer(
      String peerName,
      Predicate<SimulatedNetwork.Route> isDelivered,
      Function<SimulatedSite, Optional<T>> handler,
      Consumer<T> completion) {
    var route = new SimulatedNetwork.Route(site, installation.getSite(peerName));
    Optional<T> answer =
        Optional.of(route)
            .filter(isDelivered)
            .flatMap(_ -> handler.apply(route.receiver()))
            .filter(_ -> isDelivered.test(route.reverse()));
    answer.ifPresent(completion);
    started = answer.isPresent();
    return started;
  }

  private Optional<ProjectDigest> answerDigest(SimulatedSite peer, DigestRequest options) {
    DigestRequest request =
        options.toBuilder()
            .setPeer(site.name())
            .setKnownIncarnation(site.getIncarnation(peer))
            .build();
    if (peer.isRecovering()
        && Handshake.awaitsFence(
            request,
            peer.getRecoveryState() != SimulatedSite.RecoveryState.ADOPTED,
            peer.getIncarnation(peer))) {
      return Optional.empty();
    }
    checkDigest(
        peer, request, Handshake.computeDigest(site.view(), DigestRequest.getDefaultInstance()));
    if (peer.view().isPrimary()) {
      if (peer.isRecovering()) {
        return Optional.empty();
      }
      NumberReservations.planRestore(peer.view(), site.name(), request.getNewIncarnation())
          .ifPresent(reserve ->
              installation.execute(peer, Command.newBuilder().setReserveNumbers(reserve)));
    }
    return Optional.of(Handshake.computeDigest(peer.view(), request));
  }

  private void checkDigest(SimulatedSite checker, DigestRequest request, ProjectDigest digest) {
    Handshake.planCheck(checker.view(), request, digest, checker.isRecovering())
        .ifPresent(acknowledge ->
            installation.execute(checker, Command.newBuilder().setAcknowledge(acknowledge)));
  }
}

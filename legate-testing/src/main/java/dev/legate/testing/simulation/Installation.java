package dev.legate.testing.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.Outcome;
import dev.legate.core.ReadSets;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.Dependencies;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.ProjectSnapshots;
import dev.legate.core.stream.RecordParts;
import java.util.ArrayList;
import java.util.List;

/** The sites of one project, and the steps that the simulator and the model search share. */
final class Installation {
  static final List<String> SITE_NAMES = List.of("frankfurt", "bangalore", "austin");

  private static final int MAX_PLACEMENT_ROUND_COUNT = 12;

  // The limits of a shard's log, scaled down so that ordinary records exceed them.
  static final int PART_BYTES = 768;
  private static final int MAX_DELIVERY_COMMAND_BYTES = 1024;

  private final List<SimulatedSite> sites;
  private final Ledger ledger;
  private final LeaseLedger leaseLedger;
  private SimulatedDelegation delegation =
      new SimulatedDelegation(SimulatedDelegation.DEFAULT_SCOPE);
  private long recordCount;

  private Installation(List<SimulatedSite> sites, Ledger ledger, LeaseLedger leaseLedger) {
    this.sites = new ArrayList<>(sites);
    this.ledger = ledger;
    this.leaseLedger = leaseLedger;
  }

  /** Creates a project that {@code siteCount} sites have applied and backed up. */
  static Installation create(int siteCount) {
    Installation installation = joinSites(siteCount);
    SimulatedSite primary = installation.primary();
    installation.execute(
        primary,
        Commands.createPush(
            Commands.createUpdate(primary.view(), "refs/heads/main", Commands.formatObjectId(-1))));
    installation.drainAndBackUp();
    return installation;
  }

  /** Like {@link #create}, without the branch {@code main}. */
  static Installation createEmpty(int siteCount) {
    Installation installation = joinSites(siteCount);
    installation.drainAndBackUp();
    return installation;
  }

  private static Installation joinSites(int siteCount) {
    Installation installation = new Installation(List.of(), new Ledger(), new LeaseLedger());
    for (int index = 0; index < siteCount; index++) {
      installation.addSite();
    }
    return installation;
  }

  private void drainAndBackUp() {
    drainStreams();
    sites.forEach(SimulatedSite::createBackup);
  }

  Installation copy() {
    Installation copy =
        new Installation(
            sites.stream().map(SimulatedSite::copy).toList(), ledger.copy(), leaseLedger.copy());
    copy.delegation = delegation.copy();
    return copy;
  }

  /** Replaces the delegated scope, before its first transfer. */
  void setDelegatedScope(String scope) {
    delegation = new SimulatedDelegation(scope);
  }

  SimulatedDelegation delegation() {
    return delegation;
  }

  List<SimulatedSite> sites() {
    return sites;
  }

  SimulatedSite primary() {
    return sites.getFirst();
  }

  Ledger ledger() {
    return ledger;
  }

  LeaseLedger leaseLedger() {
    return leaseLedger;
  }

  /** Returns the count of records that the sites have appended to their logs. */
  long recordCount() {
    return recordCount;
  }

  SimulatedSite getSite(String name) {
    return sites.get(SITE_NAMES.indexOf(name));
  }

  List<SimulatedSite> listPeers(SimulatedSite site) {
    return site.equals(primary()) ? sites.subList(1, sites.size()) : List.of(primary());
  }

  boolean isRetired(SimulatedSite site) {
    return primary().view().findSite(site.name()).filter(SiteState::getRetired).isPresent();
  }

  List<SimulatedSite> listActiveSites() {
    return sites.stream().filter(site -> !isRetired(site)).toList();
  }

  void addSite() {
    sites.add(new SimulatedSite(SITE_NAMES.get(sites.size())));
    execute(
        primary(),
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addAllSites(SITE_NAMES.subList(0, sites.size()))));
  }

  @CanIgnoreReturnValue
  Outcome execute(SimulatedSite site, Command.Builder command) {
    if (delegation.blocksCommand(site, command)) {
      // An empty command yields a refusal.
      return site.apply(Command.newBuilder());
    }
    Outcome outcome = site.apply(command);
    Refusal refusal = outcome.result().getRefusal();
    Violation.check(
        refusal.getCode() != Code.STREAM_FAULT
            && !refusal.getMessage().startsWith("internal error"),
        "%s failed on %s: %s",
        site.name(),
        command.getKindCase(),
        refusal.getMessage());
    Violation.check(
        !command.getReview().hasMerge()
            || refusal.getRequiredScopesList().stream().allMatch(Scopes::isReview),
        "a merge requires the lease of a branch: %s",
        refusal.getRequiredScopesList());
    LeaseLedger.checkLoanIsUseful(site.view(), command, refusal);
    recordCount += outcome.records().size();
    for (LoggedRecord logged : outcome.records()) {
      if (logged.record().getOrigin().equals(site.name()) && !site.isRecovering()) {
        ledger.addRecord(logged.record());
        leaseLedger.addRecord(site.view(), command, logged.record());
      } else {
        leaseLedger.addReceivedRecord(logged.record());
      }
    }
    return outcome;
  }

  /** Returns whether {@code receiver} applied the record. */
  @CanIgnoreReturnValue
  boolean deliverRecord(SimulatedSite sender, SimulatedSite receiver, LoggedRecord logged) {
    for (RecordPart part : RecordParts.split(logged, PART_BYTES)) {
      submitDelivery(receiver, Command.newBuilder().setStoreRecordPart(part));
    }

    return !submitDelivery(
            receiver,
            Command.newBuilder()
                .setApplyRecord(
                    RecordParts.describeDelivery(logged, PART_BYTES).setSender(sender.name())))
        .records()
        .isEmpty();
  }

  @CanIgnoreReturnValue
  Outcome submitDelivery(SimulatedSite receiver, Command.Builder command) {
    int byteCount = command.clone().clearObjects().build().getSerializedSize();
    Violation.check(
        command.hasApplyEarly() || byteCount <= MAX_DELIVERY_COMMAND_BYTES,
        "P1: a delivery needs a command of %d bytes, which no log accepts",
        byteCount);
    return execute(receiver, command);
  }

  /** Delivers the first record that {@code receiver} lacks; returns whether it was applied. */
  @CanIgnoreReturnValue
  boolean deliverNextRecord(SimulatedSite sender, SimulatedSite receiver) {
    if (isRetired(receiver)) {
      return false;
    }
    if (sender.view().log().needsSnapshot(receiver.getReceived())) {
      installSnapshot(sender, receiver);
      return true;
    }
    return listMissingRecords(sender, receiver.getReceived(), 1).stream()
        .anyMatch(logged -> deliverRecord(sender, receiver, logged));
  }

  static ApplyEarly selectEarlyRecords(
      SimulatedSite sender, SimulatedSite receiver, String subject) {
    ApplyEarly.Builder early =
        ApplyEarly.newBuilder()
            .setAfter(sender.view().log().getOutbox(receiver.name()).getAcknowledged());
    ReadSets.traceSubjects(sender.view(), List.of(subject))
        .flatMap(reads ->
            Dependencies.select(sender.view(), receiver.name(), reads, /* requestId= */ ""))
        .orElse(List.of())
        .forEach(logged -> early.addEncodedRecords(logged.encoded()));
    return early.build();
  }

  /** Returns whether {@code receiver} applied any record. */
  @CanIgnoreReturnValue
  boolean applyEarly(
      SimulatedSite sender, SimulatedSite receiver, ApplyEarly early, long timeMillis) {
    return !receiver.isRecovering()
        && !sender.isRecovering()
        && !isRetired(receiver)
        && !execute(receiver, Commands.createEarlyDelivery(sender.name(), early, timeMillis))
            .records()
            .isEmpty();
  }

  private void installSnapshot(SimulatedSite sender, SimulatedSite receiver) {
    ProjectSnapshotChunk chunk = null;
    while (chunk == null || !chunk.getLast()) {
      chunk = ProjectSnapshots.readChunk(sender.view(), receiver.getApplied(), chunk, 4096);
      RefusedException.requireAccepted(
          execute(receiver, Command.newBuilder().setInstallSnapshot(chunk.toBuilder())).result());
    }
  }

  static List<LoggedRecord> listMissingRecords(
      SimulatedSite sender, VersionVector received, int limit) {
    List<LoggedRecord> records = new ArrayList<>();
    sender
        .view()
        .log()
        .scanMissing(received, logged -> records.add(logged) && records.size() < limit);
    return records;
  }

  void acknowledge(SimulatedSite site, SimulatedSite peer, Acknowledge position) {
    execute(site, Command.newBuilder().setAcknowledge(position.toBuilder().setPeer(peer.name())));
  }

  /** Stores at {@code site} all that {@code peer} has received. */
  void acknowledge(SimulatedSite site, SimulatedSite peer) {
    acknowledge(site, peer, Acknowledge.newBuilder().setApplied(peer.getReceived()).build());
  }

  /** Destroys every disk of {@code site}, and restores its backup. */
  void restoreBackup(SimulatedSite site) {
    site.restoreBackup();
    ledger.removeDestroyedRecords(sites);
    leaseLedger.removeDestroyedRows(sites);
  }

  /** Runs healthy links and the primary's reconciler until neither has work left. */
  void runUntilIdle() {
    drainStreams();
    delegation.settle(this);
    for (int round = 0; round < MAX_PLACEMENT_ROUND_COUNT; round++) {
      drainStreams();
      if (execute(primary(), Commands.createPlacement(primary().view())).records().isEmpty()) {
        return;
      }
    }
    Violation.check(false, "leases keep moving: %s", Placement.planMoves(primary().view()));
  }

  /** Runs healthy links until nothing is left to send. */
  void drainStreams() {
    boolean progressed = true;
    while (progressed) {
      progressed = false;
      for (SimulatedSite site : sites) {

        for (SimulatedSite peer : listPeers(site)) {
          while (deliverNextRecord(site, peer)) {
            progressed = true;
          }
          acknowledge(site, peer);
        }
      }
    }
  }
}

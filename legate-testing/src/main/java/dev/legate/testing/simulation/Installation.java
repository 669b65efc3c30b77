package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.Outcome;
import dev.legate.core.ReadSets;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.TrimLog;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Terms;
import dev.legate.core.stream.Dependencies;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.ProjectSnapshots;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The sites of one project, and the steps that the simulator and the model search share. */
final class Installation {
  static final List<String> SITE_NAMES =
      List.of("frankfurt", "bangalore", "austin", "sydney", "lima");

  /** The catalog starts with these tokens, which a run can only revoke. */
  static final int TOKEN_COUNT = 8;

  private static final int MAX_PLACEMENT_ROUND_COUNT = 12;
  private static final int MAX_DRAIN_ROUND_COUNT = 100;

  // The limits of a shard's log, scaled down so that ordinary records exceed them.
  static final int PART_BYTES = 768;
  private static final int MAX_DELIVERY_COMMAND_BYTES = 1024;

  private final List<SimulatedSite> sites;
  private final Ledger ledger;
  private final LeaseLedger leaseLedger;
  private SimulatedDelegation delegation =
      new SimulatedDelegation(SimulatedDelegation.DEFAULT_SCOPE);
  private long recordCount;
  private boolean failedOver;
  private boolean subscriptionsChanged;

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
    installation.createTokens();
    return installation;
  }

  private void createTokens() {
    Command.Builder command = Command.newBuilder();
    command.getCatalogBuilder().getCreateUserBuilder().setLogin("user");
    long userId = execute(primary(), CATALOG_ID, command).result().getCatalog().getId();
    for (int index = 0; index < TOKEN_COUNT; index++) {
      command
          .getCatalogBuilder()
          .getCreateTokenBuilder()
          .setUserId(userId)
          .setHash("token" + index);
      execute(primary(), CATALOG_ID, command);
    }
  }

  /** Returns whether {@code site} still had the token. */
  @CanIgnoreReturnValue
  boolean revokeToken(SimulatedSite site, int index, long timeMillis) {
    Optional<AccessToken> token = new CatalogView(site.catalog()).findToken("token" + index);
    token.ifPresent(present -> {
      Command.Builder command =
          Command.newBuilder()
              .setTimeMillis(timeMillis)
              .setRequestId("revoke/%d/%s".formatted(index, site.catalog().getOwnStream()));
      command
          .getCatalogBuilder()
          .getDeleteTokenBuilder()
          .setUserId(present.getUserId())
          .setId(present.getId());
      execute(site, CATALOG_ID, command);
    });
    return token.isPresent();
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
    copy.failedOver = failedOver;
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

  /** Returns the primary with the latest term, or else the founding site. */
  SimulatedSite primary() {
    return hasChangedRoles() ? findPrimary().orElse(sites.getFirst()) : sites.getFirst();
  }

  Optional<SimulatedSite> findPrimary() {
    return sites.stream()
        .filter(SimulatedSite::isPrimary)
        .max(Comparator.comparing(site -> site.topology().term(), Terms.ORDER));
  }

  /** Returns whether any site has lost its disks, or has taken a new incarnation. */
  boolean hasFailedOver() {
    return failedOver;
  }

  /** Returns whether the founding site may no longer be the primary. */
  boolean hasChangedRoles() {
    return failedOver || sites.getFirst().topology().term().getHandoverCount() > 0;
  }

  boolean hasChangedSubscriptions() {
    return subscriptionsChanged;
  }

  void recordSubscription() {
    subscriptionsChanged = true;
  }

  /** Returns whether a site may have steps of an operator's command to take. */
  boolean hasOperations() {
    return hasChangedRoles() || subscriptionsChanged;
  }

  void recordFailover() {
    failedOver = true;
    delegation.cancelTransfer();
  }

  long countChanges() {
    return sites.stream().mapToLong(SimulatedSite::changeCount).sum();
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

  /** Includes the sites that the primary has sealed, which refuse its requests or detach. */
  List<SimulatedSite> listPeers(SimulatedSite site) {
    return site.topology().relaysRecords()
        ? sites.stream().filter(other -> !other.equals(site)).toList()
        : site.topology().listPeers().stream().map(this::getSite).toList();
  }

  /**
   * Returns whether a stream from {@code sender} runs, and {@code receiver} accepts its requests.
   */
  boolean isConnected(SimulatedSite sender, SimulatedSite receiver) {
    return sender.topology().listPeers().contains(receiver.name())
        && receiver.acceptsRequests(sender);
  }

  boolean isRetired(SimulatedSite site) {
    return !primary().view().isCurrent(site.name());
  }

  List<SimulatedSite> listActiveSites() {
    return sites.stream().filter(site -> !isRetired(site)).toList();
  }

  void addSite() {
    SimulatedSite site = new SimulatedSite(SITE_NAMES.get(sites.size()));
    sites.add(site);
    joinAllSites(primary(), CATALOG_ID);
    joinAllSites(primary(), SimulatedSite.PROJECT_ID);
    while (deliverNextRecord(primary(), site, CATALOG_ID)) {}
  }

  void joinAllSites(SimulatedSite primary, long projectId) {
    JoinSites.Builder join =
        JoinSites.newBuilder().addAllSites(SITE_NAMES.subList(0, sites.size()));
    execute(primary, projectId, Command.newBuilder().setJoinSites(join));
  }

  /** Gives the project the sites, incarnations and seals of the catalog of {@code primary}. */
  void reconcileProject(SimulatedSite primary) {
    JoinSites.Builder join =
        primary.topology().toJoinSites().toBuilder()
            .setPromoting(primary.identity().hasPromotion());
    ProjectSpec.Builder spec =
        ProjectSpecs.createSpec(
            ProjectSpec.newBuilder().setSites(join).build(),
            SimulatedSubscription.PROJECT,
            new CatalogView(primary.catalog()));
    execute(primary, Command.newBuilder().setJoinSites(spec.getSites()));
  }

  @CanIgnoreReturnValue
  Outcome execute(SimulatedSite site, Command.Builder command) {
    return execute(site, SimulatedSite.PROJECT_ID, command);
  }

  @CanIgnoreReturnValue
  Outcome execute(SimulatedSite site, long projectId, Command.Builder command) {
    if (projectId != CATALOG_ID && delegation.blocksCommand(site, command)) {
      // An empty command yields a refusal.
      return site.apply(Command.newBuilder());
    }
    Outcome outcome = site.apply(projectId, command);
    Refusal refusal = outcome.result().getRefusal();
    Violation.check(
        // A restored site stops its copy once a peer has proved that it lost records.
        (refusal.getCode() != Code.STREAM_FAULT || site.isDetached())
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
      boolean received = command.hasApplyRecord() && logged.equals(outcome.records().getFirst());
      if (!received) {
        ledger.addRecord(site.view(command.getProjectId()), logged.record());
        leaseLedger.addRecord(site.view(), command, logged.record());
      }
      if (command.hasRescueOrphans()) {
        KeptWrites.checkRescue(site.view(projectId), command.getRescueOrphans(), logged.record());
      }
    }
    return outcome;
  }

  /** Returns whether {@code receiver} applied the record. */
  @CanIgnoreReturnValue
  boolean deliverRecord(SimulatedSite sender, SimulatedSite receiver, LoggedRecord logged) {
    long projectId = logged.record().getProjectId();
    for (RecordPart part : RecordParts.split(logged, PART_BYTES)) {
      submitDelivery(
          receiver, createDelivery(sender, receiver, projectId).setStoreRecordPart(part));
    }
    return !submitDelivery(
            receiver,
            createDelivery(sender, receiver, projectId)
                .setApplyRecord(
                    RecordParts.describeDelivery(logged, PART_BYTES).setSender(sender.name())))
        .records()
        .isEmpty();
  }

  private static Command.Builder createDelivery(
      SimulatedSite sender, SimulatedSite receiver, long projectId) {
    return Command.newBuilder()
        .setProjectId(projectId)
        .setIncarnation(receiver.getWritingIncarnation())
        .setSender(
            Term.newBuilder()
                .setSite(sender.name())
                .setIncarnation(receiver.topology().getIncarnation(sender.name())));
  }

  @CanIgnoreReturnValue
  Outcome submitDelivery(SimulatedSite receiver, Command.Builder command) {
    int byteCount = command.clone().clearObjects().build().getSerializedSize();
    Violation.check(
        command.hasApplyEarly() || byteCount <= MAX_DELIVERY_COMMAND_BYTES,
        "P1: a delivery needs a command of %d bytes, which no log accepts",
        byteCount);
    return execute(receiver, command.getProjectId(), command);
  }

  /** Delivers the first record that {@code receiver} lacks; returns whether it was applied. */
  @CanIgnoreReturnValue
  boolean deliverNextRecord(SimulatedSite sender, SimulatedSite receiver) {
    return deliverNextRecord(sender, receiver, SimulatedSite.PROJECT_ID);
  }

  @CanIgnoreReturnValue
  boolean deliverNextRecord(SimulatedSite sender, SimulatedSite receiver, long projectId) {
    if (!hasStream(sender, receiver, projectId)) {
      return false;
    }
    LogView log = sender.view(projectId).log();
    VersionVector applied = receiver.view(projectId).log().getApplied();
    if (log.needsSnapshot(applied)) {
      return installSnapshot(sender, receiver, projectId);
    }
    return log.findOldestMissing(applied)
        .filter(logged -> deliverRecord(sender, receiver, logged))
        .isPresent();
  }

  /**
   * Returns whether {@code sender} has trimmed records that {@code receiver} lacks, and its
   * snapshot lacks some that {@code receiver} has. A promotion then waits until the sender is named
   * as lost.
   */
  static boolean isSnapshotBlocked(SimulatedSite sender, SimulatedSite receiver) {
    return receiver.view().isFenced()
        && sender.view().log().needsSnapshot(receiver.getApplied())
        && !VersionVectors.covers(sender.getApplied(), receiver.getApplied());
  }

  /** Returns whether {@code site} refuses {@code sender}, which has yet to get its handover. */
  static boolean hasHandedOver(SimulatedSite site, SimulatedSite sender) {
    return !site.view().isPrimary()
        && !sender.view().isPrimary()
        && Terms.isLaterHandover(site.view().getTerm(), sender.view().getTerm());
  }

  /** A stream runs from an outbox, and only between copies that have no orphans. */
  boolean hasStream(SimulatedSite sender, SimulatedSite receiver, long projectId) {
    LogView log = sender.view(projectId).log();
    return log.state().containsOutboxes(receiver.name())
        && isConnected(sender, receiver)
        && log.isAdopted(sender.identity().getFirstIncarnation())
        && receiver.view(projectId).log().isAdopted(receiver.getWritingIncarnation());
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
    return receiver.isServing()
        && sender.isServing()
        && isConnected(sender, receiver)
        && !execute(receiver, Commands.createEarlyDelivery(sender.name(), early, timeMillis))
            .records()
            .isEmpty();
  }

  /** Returns whether {@code receiver} accepted the snapshot. */
  boolean installSnapshot(SimulatedSite sender, SimulatedSite receiver, long projectId) {
    VersionVector applied = receiver.view(projectId).log().getApplied();
    ProjectSnapshotChunk chunk = null;
    while (chunk == null || !chunk.getLast()) {
      chunk = ProjectSnapshots.readChunk(sender.view(projectId), applied, chunk, 4096);
      CommandResult result =
          execute(
                  receiver,
                  projectId,
                  createDelivery(sender, receiver, projectId).setInstallSnapshot(chunk))
              .result();
      if (result.hasRefusal()) {
        Violation.check(
            hasOperations() && chunk.getIndex() == 0,
            "%s refused a snapshot: %s",
            receiver.name(),
            result.getRefusal().getMessage());
        return false;
      }
    }
    return true;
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

  /** Trims the log of {@code site}, with what its primary says that every site has. */
  void trimLog(SimulatedSite site, TrimLog.Builder trim) {
    SimulatedSite primary = getSite(site.topology().getPrimary());
    if (primary.acceptsRequests(site)) {
      trim.setDelivered(LogRetention.getDelivered(primary.view()));
    }
    execute(site, Command.newBuilder().setTrimLog(trim));
  }

  /** Stores at {@code site} all that {@code peer} has received. */
  void acknowledge(SimulatedSite site, SimulatedSite peer) {
    if (!site.isDetached() && hasStream(site, peer, SimulatedSite.PROJECT_ID)) {
      acknowledge(site, peer, Acknowledge.newBuilder().setApplied(peer.getApplied()).build());
    }
  }

  /** Destroys every disk of {@code site}, and restores its backup. */
  void restoreBackup(SimulatedSite site) {
    destroyDisks(site, site::restoreBackup);
  }

  void wipeSite(SimulatedSite site) {
    destroyDisks(site, site::wipeDisks);
  }

  private void destroyDisks(SimulatedSite site, Runnable replacement) {
    SimulatedSite destroyed = site.copy();
    replacement.run();
    recordFailover();
    ledger.removeDestroyedRecords(destroyed, sites);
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

  /** Runs healthy links, rejoins and promotions until none of them has anything left to do. */
  void drainStreams() {
    boolean progressed = true;
    for (int round = 0; progressed; round++) {
      Violation.check(round < MAX_DRAIN_ROUND_COUNT, "the sites never become idle: %s", sites);
      progressed = false;
      for (SimulatedSite site : sites) {
        progressed |= hasOperations() && SimulatedOperator.withHealthyLinks(this).advanceSite(site);
        for (SimulatedSite peer : listPeers(site)) {
          long changeCount = countChanges();
          while (deliverNextRecord(site, peer, CATALOG_ID) || deliverNextRecord(site, peer)) {}
          acknowledge(site, peer);
          progressed |= countChanges() > changeCount;
        }
      }
    }
  }
}

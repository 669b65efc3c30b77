package dev.legate.federation.site;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.witness.DiskStatus;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.Term;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Terms;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteRole;
import dev.legate.federation.Switchover;
import dev.legate.federation.proto.OperationProgress;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This site's identity, peers and write status, and the commands that it issues in its own name.
 */
public final class LocalSite {
  private static final Logger logger = LoggerFactory.getLogger(LocalSite.class);

  /** A restore or a rollback gives the disks another reason for being outdated than this one. */
  private static final String SEAL_REASON_KEY = "federation/seal-reason";

  /** For each shard. A user's write waits for the few milliseconds in which these are applied. */
  private static final int SWEEP_COMMANDS_PER_COMMIT = 12;

  private final SiteCluster cluster;
  private final Clock clock;
  private final Duration startupTimeout;
  private final Map<String, SiteReport> reportsByPeer = new ConcurrentHashMap<>();
  private final Map<String, SiteReport> backlogsByPeer = new ConcurrentHashMap<>();
  private final CountDownLatch sealCheck = new CountDownLatch(1);
  private volatile SiteReport loadedReport = SiteReport.getDefaultInstance();
  private volatile Topology topology;

  /** The site has current disks and no catalog, so its primary is only the configured one. */
  private volatile boolean awaitsCatalog;

  public LocalSite(SiteCluster cluster, FederationConfig config, Clock clock) {
    this.cluster = cluster;

    this.clock = clock;
    this.startupTimeout = config.progressTimeout();

    this.topology = Topology.ofConfiguredSites(cluster.site(), config.sites());
  }

  public String name() {
    return cluster.site();
  }

  /** Returns the last loaded topology. Never blocks, so heartbeats survive a lost quorum. */
  public Topology topology() {
    return topology;
  }

  @CanIgnoreReturnValue
  public Topology loadTopology() {
    return loadTopology(cluster.catalog());
  }

  private Topology loadTopology(ProjectView catalog) {
    synchronized (this) {
      topology = topology.update(catalog, Identities.read(catalog));
      return topology;
    }
  }

  /** Follows a new primary, which cannot deliver the handover's record until this site does. */
  private void followHandover(String sender, Term announced) {
    if (sender.equals(announced.getSite()) && Terms.isLaterHandover(announced, topology.term())) {
      synchronized (this) {
        topology = topology.followHandover(announced);
      }
    }
  }

  /** Follows a promoted primary, which cannot deliver the catalog until this site does. */
  private void followPromotion(String sender, Term announced) {
    if (awaitsCatalog && sender.equals(announced.getSite())) {
      synchronized (this) {
        topology = topology.followPromotion(announced);
      }
    }
  }

  /** Returns whether this node runs the work that a site does once. */
  public boolean isCoordinator() {
    return cluster.isLeader(SiteCluster.METADATA_SHARD_ID);
  }

  public SiteIdentity identity() {
    return Identities.read(cluster.catalog());
  }

  /** Returns the highest incarnation that {@code site} is known to have taken. */
  public int getIncarnation(String site) {
    return site.equals(name()) ? identity().getIncarnation() : topology.getIncarnation(site);
  }

  /** Returns whether no evidence says that this site has lost records or was sealed. */
  public boolean hasCurrentDisks() {
    return cluster.witness().getDiskStatus().state() == DiskStatus.State.CURRENT;
  }

  /** Returns the value of {@code Command.incarnation}, with which the state machine decides. */
  public int getWritingIncarnation() {
    // In this order, because one commit makes the disks current and replaces the identity.
    return hasCurrentDisks() ? identity().getFirstIncarnation() : Incarnations.NONE;
  }

  /**
   * Returns whether this site follows its primary, with no rejoin, promotion or switchover in
   * progress.
   */
  public boolean isSettled() {
    return hasCurrentDisks()
        && !Identities.hasOperation(identity())
        && !topology.switchoverUnfinished();
  }

  /** Returns what a heartbeat tells {@code peer}. It never blocks. */
  public SiteReport getReport(String peer) {
    SiteReport.Builder report = loadedReport.toBuilder();
    topology.findMember(peer).ifPresent(report::setReceiver);
    return report
        .setFormatLevels(cluster.formats().getLevels())
        .mergeFrom(backlogsByPeer.getOrDefault(peer, SiteReport.getDefaultInstance()))
        .build();
  }

  /** Makes the reports to {@code peer} say what this site has yet to deliver there. */
  public void recordBacklog(String peer, long recordCount, long byteCount) {
    backlogsByPeer.put(
        peer,
        SiteReport.newBuilder().setPendingRecords(recordCount).setPendingBytes(byteCount).build());
  }

  /** Like {@link #getReport}, with every write that was acknowledged before the call. */
  public SiteReport syncReport(String peer) {
    var _ = cluster.witness().awaitDiskStatus(startupTimeout);
    loadReport(cluster.syncCatalog());
    return getReport(peer);
  }

  /** Updates the result of {@link #getReport}, even without a quorum. */
  public void loadReport() {
    loadReport(cluster.staleCatalog());
  }

  private synchronized void loadReport(ProjectView catalog) {
    DiskStatus.State disks = cluster.witness().getDiskStatus().state();
    SiteIdentity identity = Identities.read(catalog);
    awaitsCatalog = !catalog.exists() && selectState(disks, identity) == SiteReport.State.SERVING;
    loadedReport =
        SiteReport.newBuilder()
            .setState(selectState(disks, identity))
            .setIncarnation(identity.getIncarnation())
            .setFirstIncarnation(identity.getFirstIncarnation())
            .setAdmitted(
                disks == DiskStatus.State.CURRENT
                    && catalog.isAdmitted(identity.getFirstIncarnation()))
            .setTerm(loadTopology(catalog).term())
            .setProgress(Identities.readProgress(catalog, identity))
            .setSubscriptionProgress(Identities.readSubscriptionProgress(catalog))
            .build();
  }

  public static SiteReport.State selectState(DiskStatus.State disks, SiteIdentity identity) {
    return switch (disks) {
      case CHECKING, UNCONFIRMED -> SiteReport.State.STARTING;
      case OUTDATED -> SiteReport.State.DETACHED;
      case CURRENT ->
          switch (identity.getOperationCase()) {
            case REJOIN -> SiteReport.State.REJOINING;
            case PROMOTION -> SiteReport.State.PROMOTING;
            case OPERATION_NOT_SET -> SiteReport.State.SERVING;
          };
    };
  }

  /** Notes what a node of {@code peer} has last reported. It never blocks. */
  public void recordReport(String peer, SiteReport report) {
    if (isCredible(peer, report)) {
      reportsByPeer.put(peer, report);
      if (report.getAdmitted()) {
        followHandover(peer, report.getTerm());
        followPromotion(peer, report.getTerm());
      }
    }
  }

  public Optional<SiteReport> findReport(String peer) {
    return Optional.ofNullable(reportsByPeer.get(peer)).filter(report -> isCredible(peer, report));
  }

  /** Continues an upgrade to a new format version, from the peers' last reports. */
  public void advanceFormatLevels() {
    Topology current = topology;
    cluster
        .formats()
        .advanceLevels(
            current.isPrimary() && hasCurrentDisks(),
            current.listPeers().stream()
                .map(peer -> findReport(peer).orElse(SiteReport.getDefaultInstance()))
                .map(SiteReport::getFormatLevels)
                .toList());
  }

  /** Returns the report of the peer that knows the roles, if this site's own catalog does not. */
  public Optional<SiteReport> findCurrentReport() {
    return reportsByPeer.keySet().stream()
        .flatMap(peer -> findReport(peer).stream())
        .filter(
            report -> report.getAdmitted() && loadedReport.getState() == SiteReport.State.DETACHED)
        .max(Comparator.comparing(SiteReport::getTerm, Terms.ORDER));
  }

  /** Replaced nodes must not pass for their site. Restored or empty disks claim no admission. */
  private boolean isCredible(String peer, SiteReport report) {
    return report.getIncarnation() >= topology.getIncarnation(peer) || !report.getAdmitted();
  }

  /** Stops this site once another reports its seal, unless this site has sealed that one too. */
  public void detachIfSealed() {
    if (findSealingSite(loadedReport).isEmpty()) {
      return;
    }
    // A peer can report this site's new incarnation before this node has applied it.
    SiteReport self = syncReport(name());
    findSealingSite(self)
        .ifPresent(peer ->
            detach(
                self.getIncarnation(),
                "%s reports that this incarnation of %s was sealed, and follows the primary %s"
                    .formatted(peer.getKey(), name(), peer.getValue().getTerm().getSite())));
  }

  /** Does not stop a rejoin that has replaced {@code incarnation} meanwhile. */
  private void detach(int incarnation, String reason) {
    if (hasCurrentDisks()) {
      writeLocal(
          CATALOG_ID, LocalEntries.putValue(SEAL_REASON_KEY, ByteString.copyFromUtf8(reason)));
    }
    cluster
        .witness()
        .markOutdatedIf(
            catalog -> Identities.read(catalog).getIncarnation() == incarnation, reason);
  }

  /** Returns whether this site has every record that it wrote, even if it was sealed since. */
  public boolean hasIntactDisks() {
    ByteString reason = ByteString.copyFromUtf8(cluster.witness().getDiskStatus().reason());
    return hasCurrentDisks()
        || cluster.catalog().local().find(SEAL_REASON_KEY).filter(reason::equals).isPresent();
  }

  private Optional<Map.Entry<String, SiteReport>> findSealingSite(SiteReport self) {
    return self.getState() == SiteReport.State.DETACHED
        ? Optional.empty()
        : streamSealingReports(self).filter(peer -> !isSealedHere(peer)).findFirst();
  }

  private Stream<Map.Entry<String, SiteReport>> streamSealingReports(SiteReport self) {
    return reportsByPeer.entrySet().stream()
        .filter(peer -> SealReports.hasSealed(peer.getValue(), self));
  }

  private boolean isSealedHere(Map.Entry<String, SiteReport> peer) {
    Topology current = topology;
    return current
        .findMember(peer.getKey())
        .filter(member -> SealReports.isEnded(current.term(), member, peer.getValue()))
        .isPresent();
  }

  /** Never waits for another node. */
  public SiteRole getRole() {
    ProjectView catalog = cluster.staleCatalog();
    loadReport(catalog);
    SiteReport report = loadedReport;
    OperationProgress progress = Identities.readProgress(catalog, Identities.read(catalog));
    return new SiteRole(
        report.getState(),
        findCurrentReport().orElse(report).getTerm().getSite(),
        report.getIncarnation(),
        hasCurrentDisks() ? progress.getWaitReason() : cluster.witness().getDiskStatus().reason(),
        progress.getCompletedProjects(),
        progress.getTotalProjects(),
        report.getAdmitted()
            ? streamSealingReports(report)
                .filter(this::isSealedHere)
                .map(Map.Entry::getKey)
                .sorted()
                .toList()
            : List.of());
  }

  /** Never waits for another node. */
  public Optional<Switchover> findSwitchover() {
    loadReport();
    Topology current = topology;
    Term term = current.term();
    OperationProgress progress =
        (current.isPrimary() ? Optional.of(loadedReport) : findReport(term.getSite()))
            .map(SiteReport::getProgress)
            .filter(reported -> reported.getHandoverCount() == term.getHandoverCount())
            .orElse(OperationProgress.getDefaultInstance());
    return Optional.of(new Switchover(term.getFormerSite(), term.getSite(), progress))
        .filter(_ -> current.switchoverUnfinished());
  }

  /** Refuses while this site may lack writes that it acknowledged and that other sites hold. */
  public void requireReadable() {
    // Reading the catalog first refuses promptly if the site has no majority.
    ProjectView catalog = cluster.catalog();
    if (!isSealCheckComplete()
        && !Uninterruptibles.awaitUninterruptibly(sealCheck, startupTimeout)) {
      throw new RefusedException(
          Code.UNAVAILABLE, name() + " has restarted, and is asking the other sites for its role");
    }
    if (!isReadable(cluster.witness().awaitDiskStatus(startupTimeout), catalog)) {
      requireWritable();
    }
  }

  public boolean isReadable() {
    return isSealCheckComplete()
        && isReadable(cluster.witness().getDiskStatus(), cluster.staleCatalog());
  }

  /** Lets this node serve users, once each site that is reachable could report its seal. */
  public void completeSealCheck() {
    sealCheck.countDown();
  }

  public boolean isSealCheckComplete() {
    return sealCheck.getCount() == 0;
  }

  private boolean isReadable(DiskStatus disks, ProjectView catalog) {
    return switch (disks.state()) {
      case CURRENT -> !isAwaitingAdmission(catalog);
      case OUTDATED ->
          disks.equals(DiskStatus.RESTORED)
              && catalog.isPrimary()
              && loadTopology(catalog).listPeers().isEmpty()
              && reportsByPeer.isEmpty();
      case CHECKING, UNCONFIRMED -> false;
    };
  }

  private static boolean isAwaitingAdmission(ProjectView catalog) {
    SiteIdentity identity = Identities.read(catalog);
    return Identities.hasOperation(identity) && !catalog.isAdmitted(identity.getFirstIncarnation());
  }

  /** Refuses unless the disks are current, and have received all that their incarnation lacked. */
  public void requireComplete() {
    ProjectView catalog = cluster.syncCatalog();
    requireWritable();
    SiteIdentity identity = Identities.read(catalog);
    // A replica that is being promoted continues its streams, and has all that it acknowledged.
    if (Identities.hasOperation(identity)
        && identity.getFirstIncarnation() == identity.getIncarnation()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s can lack projects until its %s is complete; see `legate site status`"
              .formatted(name(), identity.hasRejoin() ? "rejoin" : "promotion"));
    }
  }

  /** Refuses unless this site may append to its stream of the catalog. */
  public void requireWritable() {
    ProjectView catalog = cluster.catalog();
    DiskStatus disks = cluster.witness().awaitDiskStatus(startupTimeout);
    if (disks.state() == DiskStatus.State.OUTDATED) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%1$s is detached: %2$s; run `legate site rejoin %1$s` at the primary, or `legate site promote --confirm %1$s` here if there is none"
              .formatted(name(), disks.reason()));
    }
    if (disks.state() != DiskStatus.State.CURRENT) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s has not confirmed its disks: %s; if that lasts, check that they were not rolled back, and run `legate site confirm-disks`"
              .formatted(name(), disks.reason()));
    }
    if (isAwaitingAdmission(catalog)) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s is unavailable until it has received the catalog from the other sites"
              .formatted(name()));
    }
  }

  public CatalogView catalog() {
    return new CatalogView(cluster.catalog());
  }

  /** A project that is only deleted can be restored, so it is replicated like any other. */
  public boolean isPurged(long projectId) {
    return catalog().findProject(projectId).filter(Project::getPurged).isPresent();
  }

  /** Every site stores the catalog. */
  public SubscriptionMode getSubscriptionMode(String siteName, long projectId) {
    CatalogView catalog = catalog();
    return catalog
        .findProject(projectId)
        .map(project -> catalog.subscriptions().getMode(siteName, project))
        .orElse(SubscriptionMode.READ_WRITE);
  }

  public boolean isDeleted(long projectId) {
    return catalog()
        .findProject(projectId)
        .filter(project -> project.getLifecycle() == Project.Lifecycle.DELETED)
        .isPresent();
  }

  /** Returns a command with the inputs that the state machine may not read for itself. */
  public Command.Builder newCommand(long projectId) {
    Command.Builder command = Command.newBuilder().setProjectId(projectId);
    Term term = topology.term();
    return stamp(term.getHandoverCount() > 0 ? command.setSiteTerm(term) : command);
  }

  /** Marks a project's command if this site knows that its actor's access has been revoked. */
  @CanIgnoreReturnValue
  public Command.Builder checkAuthorization(Command.Builder command) {
    long version = command.getActor().getAuthorization().getCatalogVersion();
    if (version == 0 || command.getProjectId() == CATALOG_ID) {
      return command;
    }
    CatalogView catalog = catalog();
    // An older catalog may not have the credential or the grant yet.
    if (catalog.getVersion() >= version
        && new Authorizations(catalog).isRevoked(command.getActor())) {
      command.getActorBuilder().getAuthorizationBuilder().setRevoked(true);
    }
    // Only the node that received the request has checked it against the rulesets.
    if (command.hasForwarding() && (command.hasPush() || command.getReview().hasAdvanceHead())) {
      Rulesets.findUnchecked(catalog, command.getActor())
          .ifPresent(ruleset ->
              command
                  .getActorBuilder()
                  .getAuthorizationBuilder()
                  .setUncheckedRuleset(ruleset.getDefinition().getName()));
    }
    return command.setCatalogVersion(version);
  }

  @CanIgnoreReturnValue
  public Command.Builder stamp(Command.Builder command) {
    if (command.getCatalogVersion() == 0) {
      command.setCatalogVersion(catalog().getVersion());
    }
    return command.setTimeMillis(clock.millis()).setIncarnation(getWritingIncarnation());
  }

  /**
   * Submits one step of each of many projects, in commits that are too small to delay users. A
   * single command, for which a request may be waiting, passes the other sweeps' commits.
   */
  @CanIgnoreReturnValue
  public List<CommandResult> submitSweep(List<Command> commands) {
    if (commands.size() == 1) {
      return cluster.submitAll(commands);
    }
    int projectShardCount = Math.max(1, cluster.listShards().size() - 1);
    List<CommandResult> results = new ArrayList<>();
    for (List<Command> part :
        Lists.partition(commands, SWEEP_COMMANDS_PER_COMMIT * projectShardCount)) {
      try (var _ = cluster.getBackgroundWork().startSweepCommit()) {
        results.addAll(cluster.submitAll(part));
      }
    }
    return results;
  }

  /**
   * Submits {@code commands}, of which one project's must not delay the others'. Throws a refusal
   * that a retry can overcome, and logs any other.
   *
   * @return the IDs of the projects that refused a command
   */
  public Set<Long> evaluateAll(List<Command> commands) {
    Set<Long> failedProjectIds = new TreeSet<>();
    Streams.forEachPair(
        commands.stream(),
        submitSweep(commands).stream(),
        (command, result) -> {
          Code code = result.getRefusal().getCode();
          if (code == Code.UNAVAILABLE || code == Code.OVERLOADED) {
            throw new RefusedException(result.getRefusal());
          }
          // A project that has not reached this site has nothing to update.
          if (result.hasRefusal() && code != Code.PROJECT_UNKNOWN) {
            logger.warn(
                "Project {} refused the command {}: {}",
                command.getProjectId(),
                command.getKindCase(),
                result.getRefusal().getMessage());
            failedProjectIds.add(command.getProjectId());
          }
        });
    return failedProjectIds;
  }

  /** Returns the list of sites that every project is to have. */
  public JoinSites getJoinSites() {
    return loadTopology().toJoinSites().toBuilder().setPromoting(identity().hasPromotion()).build();
  }

  /** Commits site-local mutations atomically, or throws the refusal. */
  public void writeLocal(long projectId, LocalMutation.Builder... mutations) {
    LocalWrite.Builder write = LocalWrite.newBuilder();
    Arrays.stream(mutations).forEach(write::addMutations);
    requireAccepted(
        cluster.submit(Command.newBuilder().setProjectId(projectId).setLocalWrite(write).build()));
  }
}

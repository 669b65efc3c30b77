package dev.legate.federation.site;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.proto.Incarnations;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This site's identity, peers and write status, and the commands that it issues in its own name.
 */
public final class LocalSite {
  /** A restore from backup leaves this key, and the recovery that follows deletes it. */
  public static final String RESTORED_KEY = "federation/restored";

  private static final Logger logger = LoggerFactory.getLogger(LocalSite.class);
  private static final String RETIRED_KEY = "federation/retired";
  private static final String SUCCESSOR_KEY = "federation/successor";
  private static final String LOST_RETIREMENT_PREFIX = "federation/lost-retirement/";
  private static final String LATER_PEER_PREFIX = "federation/later-peer/";
  private static final String INCARNATION_PREFIX = "federation/incarnation/";

  private final SiteCluster cluster;

  private final Clock clock;

  private final Duration startupTimeout;
  private final CountDownLatch startupCheck = new CountDownLatch(1);
  private final AtomicInteger reportedIncarnation = new AtomicInteger();
  private volatile Map<String, Integer> loadedIncarnations = Map.of();
  private volatile Topology topology;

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
      List<SiteState> members = new ArrayList<>(catalog.state().getSitesList());
      if (catalog.local().find(RESTORED_KEY).isPresent()) {
        catalog.local().list(LATER_PEER_PREFIX).values().stream()
            .map(value -> Messages.parse(SiteState.parser(), value))
            .filter(peer -> catalog.findSite(peer.getName()).isEmpty())
            .forEach(members::add);
      }
      // A joining site replays the catalog from a time when it was not a member.
      if (members.stream().anyMatch(member -> member.getName().equals(name()))) {
        topology = new Topology(name(), members);
      }
      return topology;
    }
  }

  /** Makes a recovering primary wait for a replica that joined after its backup. */
  public void addLaterPeer(String peer) {
    writeLocal(
        CATALOG_ID,
        LocalEntries.putMessage(
            LATER_PEER_PREFIX + peer, SiteState.newBuilder().setName(peer).build()));
    loadTopology(cluster.syncCatalog());
  }

  /** Stores that a peer knows {@code replica} as retired, if a recovering primary does not. */
  public void recordLostRetirement(String replica) {
    if (topology.listPeers().contains(replica) && isRecovering() && !hasLostRetirement(replica)) {
      writeLocal(
          CATALOG_ID,
          LocalEntries.putMessage(LOST_RETIREMENT_PREFIX + replica, BoolValue.of(true)));
    }
  }

  public boolean hasLostRetirement(String replica) {
    return cluster.catalog().local().find(LOST_RETIREMENT_PREFIX + replica).isPresent();
  }

  /** Lets this node serve users, once its peers could tell it that its site lacks records. */
  public void completeStartupCheck() {
    startupCheck.countDown();
  }

  public boolean isStartupCheckComplete() {
    return startupCheck.getCount() == 0;
  }

  private void awaitStartupCheck() {
    // Reading the catalog first refuses promptly if the site has no majority.
    if (!isStartupCheckComplete()
        && cluster.catalog().exists()
        && !Uninterruptibles.awaitUninterruptibly(startupCheck, startupTimeout)) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          name() + " has restarted, and is comparing its records with those of its peers");
    }
  }

  /** Returns whether this node runs the work that a site does once. */
  public boolean isCoordinator() {
    return cluster.isLeader(SiteCluster.METADATA_SHARD_ID);
  }

  public boolean isRecovering() {
    return isRecovering(cluster);
  }

  public static boolean isRecovering(SiteCluster cluster) {
    return cluster.dataLossMarker().isPresent()
        || (cluster.catalog().local().find(RESTORED_KEY).isPresent()
            && cluster.syncCatalog().local().find(RESTORED_KEY).isPresent());
  }

  /** Returns the highest incarnation that {@code site} is known to have taken. */
  public int getIncarnation(String site) {
    return readIncarnation(cluster.catalog(), site);
  }

  public static int readIncarnation(ProjectView catalog, String site) {
    return Math.max(
        Messages.readLocal(catalog, INCARNATION_PREFIX + site, Int32Value.parser()).getValue(),
        catalog.findSite(site).map(SiteState::getIncarnation).orElse(0));
  }

  public static LocalMutation.Builder putIncarnation(String site, int incarnation) {
    return LocalEntries.putMessage(INCARNATION_PREFIX + site, Int32Value.of(incarnation));
  }

  /** Returns what a heartbeat tells {@code peer}. It never blocks. */
  public Incarnations getIncarnations(String peer) {
    Map<String, Integer> incarnations = loadedIncarnations;
    return Incarnations.newBuilder()
        .setSender(incarnations.getOrDefault(name(), 0))
        .setReceiver(incarnations.getOrDefault(peer, 0))
        .build();
  }

  /** Updates the result of {@link #getIncarnations}, even without a quorum. */
  public void loadIncarnations() {
    ProjectView catalog = cluster.staleCatalog();
    loadedIncarnations =
        Maps.toMap(topology.listActiveSites(), site -> readIncarnation(catalog, site));
  }

  /** Notes the incarnation of this site that {@code peer} knows. It never blocks. */
  public void recordIncarnations(String peer, Incarnations incarnations) {
    if (topology.listPeers().contains(peer)) {
      reportedIncarnation.accumulateAndGet(incarnations.getReceiver(), Math::max);
    }
  }

  /** Makes a reported replacement of this site hold on all nodes, and after a restart in a cut. */
  public void storeReportedIncarnation() {
    int reported = reportedIncarnation.get();
    if (reported > Math.max(readSuccessor(cluster.catalog()), getIncarnation(name()))) {
      writeLocal(CATALOG_ID, LocalEntries.putMessage(SUCCESSOR_KEY, Int32Value.of(reported)));
      describeReplacement().ifPresent(reason -> logger.error("Site {}", reason));
    }
  }

  /** Returns why this site serves no users, if a restore on other nodes has replaced it. */
  public Optional<String> describeReplacement() {
    // A peer can report this site's own new incarnation before this node has applied it.
    if (!isReplaced(cluster.catalog()) || !isReplaced(cluster.syncCatalog())) {
      return Optional.empty();
    }
    return Optional.of(
        "%s was replaced by its incarnation %d, from a restore or recovery that these nodes lack, so they serve no users; stop them, or, if no nodes of that incarnation remain in use, run `legate site recover` here, or without a token `legate node recover-admin --restores-since-backup COUNT`"
            .formatted(name(), getSuccessor(cluster.catalog())));
  }

  private boolean isReplaced(ProjectView catalog) {
    int successor = getSuccessor(catalog);
    return successor > 0
        && successor > readIncarnation(catalog, name())
        && catalog.local().find(RESTORED_KEY).isEmpty();
  }

  private int getSuccessor(ProjectView catalog) {
    return Math.max(reportedIncarnation.get(), readSuccessor(catalog));
  }

  private static int readSuccessor(ProjectView catalog) {
    return Messages.readLocal(catalog, SUCCESSOR_KEY, Int32Value.parser()).getValue();
  }

  private void requireNotReplaced() {
    Optional<String> reason = describeReplacement();
    if (reason.isPresent()) {
      storeReportedIncarnation();
      throw new RefusedException(Code.UNAVAILABLE, reason.get());
    }
  }

  /** Makes this site refuse writes for good, after the primary has reported its retirement. */
  public void markRetired() {
    if (!isRetired()) {
      writeLocal(CATALOG_ID, LocalEntries.putMessage(RETIRED_KEY, BoolValue.of(true)));
    }
  }

  public boolean isRetired() {
    return cluster.catalog().local().find(RETIRED_KEY).isPresent();
  }

  /** Refuses while this site lacks writes that it acknowledged and that its peers still hold. */
  public void requireReadable() {
    awaitStartupCheck();
    requireNotReplaced();
    if (isRecovering() && !loadTopology().listPeers().isEmpty()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s was restored from a backup or rolled back, and is unavailable until it has recovered its later records from %s"
              .formatted(name(), String.join(", ", topology.listPeers())));
    }
  }

  public boolean isReadable() {
    if (!isStartupCheckComplete()) {
      return false;
    }
    ProjectView catalog = cluster.staleCatalog();
    if (isReplaced(catalog)) {
      return false;
    }
    return (!cluster.dataLossMarker().isPresent() && catalog.local().find(RESTORED_KEY).isEmpty())
        || loadTopology(catalog).listPeers().isEmpty();
  }

  /** Refuses unless this site may append to its own streams. */
  public void requireWritable() {
    awaitStartupCheck();
    requireNotReplaced();
    if (isRecovering()) {
      requireReadable();
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s was restored from a backup or rolled back, and is read-only until an administrator has run `legate site recover --restores-since-backup COUNT`; without a token, pass that option to `legate node recover-admin`"
              .formatted(name()));
    }
    if (isRetired()) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "site %s was retired and is read-only; use %s".formatted(name(), topology.getPrimary()));
    }
  }

  public CatalogView catalog() {
    return new CatalogView(cluster.catalog());
  }

  /** A project that is only deleted can be restored, so it is replicated like any other. */
  public boolean isPurged(long projectId) {
    return catalog().findProject(projectId).filter(Project::getPurged).isPresent();
  }

  public boolean isDeleted(long projectId) {
    return catalog()
        .findProject(projectId)
        .filter(project -> project.getLifecycle() == Project.Lifecycle.DELETED)
        .isPresent();
  }

  /** Returns a command with the inputs that the state machine may not read for itself. */
  public Command.Builder newCommand(long projectId) {
    return stamp(Command.newBuilder().setProjectId(projectId));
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
    return command.setCatalogVersion(version);
  }

  @CanIgnoreReturnValue
  public Command.Builder stamp(Command.Builder command) {
    if (command.getCatalogVersion() == 0) {
      command.setCatalogVersion(catalog().getVersion());
    }
    return command.setTimeMillis(clock.millis()).setIncarnation(getIncarnation(name()));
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
        cluster.submitAll(commands).stream(),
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

  /** Commits site-local mutations atomically, or throws the refusal. */
  public void writeLocal(long projectId, LocalMutation.Builder... mutations) {
    LocalWrite.Builder write = LocalWrite.newBuilder();
    Arrays.stream(mutations).forEach(write::addMutations);
    requireAccepted(
        cluster.submit(Command.newBuilder().setProjectId(projectId).setLocalWrite(write).build()));
  }
}

package dev.legate.server.auth;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.CatalogDryRun;
import dev.legate.core.LocalView;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.ConcurrentEdits;
import dev.legate.core.catalog.Revocations;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Project;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.site.Identities;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's access to the catalog, and to the site-local data that is stored with it. */
public final class Catalog {
  private static final Logger logger = LoggerFactory.getLogger(Catalog.class);

  private static final SiteMethod<Empty, Empty> SYNC_WITH_PRIMARY =
      new SiteMethod<>("catalog.sync", Empty.parser(), Empty.parser());
  private static final RpcMethod<Empty, Empty> SYNC_NODE =
      RpcMethod.unary("Catalog/SyncNode", Empty.getDefaultInstance(), Empty.getDefaultInstance());

  private static final Duration PRIMARY_SYNC_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration NODE_SYNC_TIMEOUT = Duration.ofMillis(500);
  private static final int MAX_CONCURRENT_PRIMARY_SYNCS = 64;

  private final SiteCluster cluster;
  private final Federation federation;
  private final Semaphore primarySyncPermits = new Semaphore(MAX_CONCURRENT_PRIMARY_SYNCS);

  public Catalog(SiteCluster cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
    UnaryOperator<Empty> sync =
        request -> {
          cluster.syncCatalog();
          return request;
        };
    federation.register(SYNC_WITH_PRIMARY, (_, _, request) -> sync.apply(request));
    cluster.rpcServer().register(SYNC_NODE, (_, request) -> sync.apply(request));
  }

  /** Returns this node's copy, which costs no round trip and is stale for a bounded time. */
  public CatalogView view() {
    return new CatalogView(cluster.catalog());
  }

  /** See {@link Federation#requireReadable}. */
  public void requireSiteReadable() {
    federation.requireReadable();
  }

  /** Returns the catalog with every write that this site has acknowledged. */
  public CatalogView syncView() {
    return new CatalogView(cluster.syncCatalog());
  }

  /** Like {@link #syncView}, but with the log and the site-local data. */
  ProjectView syncProjectView() {
    return cluster.syncCatalog();
  }

  /** Runs {@code query} on this node's copy and, if that finds nothing, on the site's. */
  public <T> Optional<T> findInSite(Function<CatalogView, Optional<T>> query) {
    return query.apply(view()).or(() -> query.apply(syncView()));
  }

  /** Like {@link #findInSite}, but a connected replica finally catches up with the primary. */
  public <T> Optional<T> findInInstallation(Function<CatalogView, Optional<T>> query) {
    return findInSite(query)
        .or(() -> syncWithPrimary() ? query.apply(syncView()) : Optional.empty());
  }

  /**
   * Finds the project that a URL names. Another project may just have taken a former name, so only
   * the site's copy resolves one.
   */
  public Optional<Project> findProject(CatalogView view, String owner, String name) {
    return view.findProject(owner, name)
        .or(() ->
            view.findProjectByFormerName(owner, name)
                .flatMap(_ -> syncView().findProjectByAnyName(owner, name)));
  }

  /**
   * Refuses if {@code actor} has lost its access. A request calls it after it has read another
   * site, because the link can return before the revocations that a cut delayed.
   */
  public void requireUnrevoked(Actor actor) {
    var _ = syncWithPrimary();
    Authorizations.requireUnrevoked(cluster.syncCatalog(), actor);
  }

  /** Refuses as {@link #execute} would now for the content of {@code command}, without a write. */
  public void requireAcceptable(Actor actor, CatalogCommand.Builder command) {
    var _ = syncWithPrimary();
    CatalogDryRun.requireAcceptable(
        cluster.syncCatalog(), newCommand(actor, "").setCatalog(command).build());
  }

  /** Runs {@code command} at the primary and returns the ID of the entity that it created, or 0. */
  @CanIgnoreReturnValue
  public long execute(Actor actor, CatalogCommand.Builder command, String requestId) {
    if (actor.getUserId() != 0) {
      addReplicaExpectation(command);
    }
    CommandResult first = executeStep(actor, command.build(), requestId);
    CatalogResult result = first.getCatalog();
    boolean revocation = result.getRevocation() || Revocations.isRequested(command);
    for (int step = 1; result.hasNextStep(); step++) {
      try {
        result =
            executeStep(
                    actor, result.getNextStep(), requestId.isEmpty() ? "" : requestId + "/" + step)
                .getCatalog();
      } catch (RefusedException e) {
        throw new OutcomeUnknownException(
            "the deletion is incomplete; repeat the request to complete it: " + e.getMessage(), e);
      }
    }
    long createdId = result.getId();
    // A node that misses a new entity synchronizes by itself. One that holds an old one does not.
    if (command.hasUpdateProject() || command.hasReleaseFormerName()) {
      expireOlderCopies();
    } else if (createdId == 0) {
      syncAllNodes();
    }
    if (revocation) {
      RevocationDelivery.awaitOtherSites(federation, first.getSite());
    }
    return createdId;
  }

  /** Like {@link #execute}, but a disconnected replica runs a user's credential command itself. */
  @CanIgnoreReturnValue
  public long executeProvisionally(Actor actor, CatalogCommand.Builder command, String requestId) {
    boolean isCutOff = !federation.isPrimary() && !federation.isConnected(federation.primary());
    return execute(actor, command.setProvisional(isCutOff), requestId);
  }

  /**
   * Makes a replica's {@code command} expect the entities that it edits as this site has them,
   * unless it has an expectation. The caller cannot have seen a change that is still in transit.
   */
  public void addReplicaExpectation(CatalogCommand.Builder command) {
    if (!federation.isPrimary() && command.getExpectedCount() == 0) {
      command.addAllExpected(ConcurrentEdits.readTargets(syncView(), command));
    }
  }

  /** Returns the first change of {@code kind} that an earlier request with this ID made. */
  public Optional<CatalogChange> findEarlierChange(
      String requestId, CatalogChange.EntityCase kind) {
    return cluster.syncCatalog().log().findRecord(requestId).stream()
        .flatMap(record -> record.getChangesList().stream())
        .map(Change::getCatalog)
        .filter(change -> change.getEntityCase() == kind)
        .findFirst();
  }

  /** Returns the site-local data in this node's copy. */
  public LocalView local() {
    return cluster.catalog().local();
  }

  /**
   * Returns a number that grows when this site takes an incarnation, and again at its admission.
   */
  int getRestoreEpoch() {
    ProjectView catalog = cluster.catalog();
    int incarnation = Identities.read(catalog).getFirstIncarnation();
    return 2 * incarnation + (catalog.isAdmitted(incarnation) ? 1 : 0);
  }

  public LocalView syncLocal() {
    return cluster.syncCatalog().local();
  }

  /** Writes site-local data, which needs no other site. */
  public void writeLocal(List<LocalMutation> mutations) {
    requireAccepted(
        federation.execute(
            Command.newBuilder()
                .setProjectId(CATALOG_ID)
                .setLocalWrite(LocalWrite.newBuilder().addAllMutations(mutations))
                .build()));
  }

  /** Returns this site's settings in this node's copy. */
  public SiteSettings settings() {
    return new SiteSettings(cluster.catalog());
  }

  public SiteSettings syncSettings() {
    return new SiteSettings(cluster.syncCatalog());
  }

  /** Changes one of this site's settings, which needs no other site. */
  public void writeSetting(Actor actor, LocalMutation mutation, String requestId) {
    requireAccepted(
        federation.execute(newCommand(actor, requestId).setWriteSetting(mutation).build()));
    syncAllNodes();
  }

  /** Treats the settings that this site has written as a revocation, which every site must keep. */
  public void awaitRevokedSetting() {
    RevocationDelivery.awaitOtherSites(federation, federation.site());
  }

  /** Returns whether an earlier request with this ID changed the catalog or a setting. */
  public boolean isApplied(String requestId) {
    return cluster.syncCatalog().log().findRecord(requestId).isPresent();
  }

  /** Returns whether a command with this ID would only repeat an earlier success. */
  public boolean hasSucceeded(String requestId) {
    return isApplied(requestId) || cluster.syncCatalog().requests().isUnchanged(requestId);
  }

  /** Brings the site's responsive nodes up to date. The staleness bound covers the others. */
  public void syncAllNodes() {
    Parallel.runAll(cluster.listNodes(), node -> syncNode(node.name()));
  }

  /**
   * Returns once no node of this site can use a copy that lacks a write from before the call. A
   * request that changes a project calls it, because routes take the project's settings from that
   * copy, and another project can take a released name.
   */
  public void expireOlderCopies() {
    cluster.syncCatalog();
    Deadline expiry = Deadline.after(cluster.getMaxCatalogStaleness());
    if (Parallel.mapAll(cluster.listNodes(), node -> syncNode(node.name())).contains(false)) {
      Uninterruptibles.sleepUninterruptibly(expiry.getRemaining());
    }
  }

  private CommandResult executeStep(Actor actor, CatalogCommand command, String requestId) {
    return requireAccepted(
        federation.execute(newCommand(actor, requestId).setCatalog(command).build()));
  }

  private static Command.Builder newCommand(Actor actor, String requestId) {
    return Command.newBuilder().setProjectId(CATALOG_ID).setActor(actor).setRequestId(requestId);
  }

  /** Returns whether the node has confirmed. */
  @CanIgnoreReturnValue
  private boolean syncNode(String nodeName) {
    try {
      cluster
          .getChannel(nodeName, "catalog")
          .call(SYNC_NODE, Empty.getDefaultInstance(), NODE_SYNC_TIMEOUT);
      return true;
    } catch (RpcException | RefusedException e) {
      logger.debug("Catalog synchronization failed: node={}", nodeName, e);
      return false;
    }
  }

  /** Returns whether the site's copy may have advanced. */
  private boolean syncWithPrimary() {
    if (federation.isPrimary()
        || !federation.isConnected(federation.primary())
        || !primarySyncPermits.tryAcquire()) {
      return false;
    }
    try {
      // A cut takes seconds to detect, and a denial must not wait that long.
      return Thread.ofVirtual().start(this::callPrimary).join(PRIMARY_SYNC_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void callPrimary() {
    try {
      federation.call(
          federation.primary(), CATALOG_ID, SYNC_WITH_PRIMARY, Empty.getDefaultInstance());
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.debug("Catalog synchronization with the primary failed", e);
    } finally {
      primarySyncPermits.release();
    }
  }
}

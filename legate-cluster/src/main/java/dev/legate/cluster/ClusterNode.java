package dev.legate.cluster;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.admin.ForcedRecoveryService;
import dev.legate.cluster.admin.NodeAdministration;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.SiteBackupSource;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.ConsensusNode;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.shard.CatalogCopy;
import dev.legate.cluster.shard.ErasureGuard;
import dev.legate.cluster.shard.Listeners;
import dev.legate.cluster.shard.LoadReporter;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.PeerRepackSource;
import dev.legate.cluster.shard.PeerRepairSource;
import dev.legate.cluster.shard.PlacementReconciler;
import dev.legate.cluster.shard.PlacementRepair;
import dev.legate.cluster.shard.ProjectRouter;
import dev.legate.cluster.shard.PurgedObjectEraser;
import dev.legate.cluster.shard.RunningRequests;
import dev.legate.cluster.shard.Shard;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.shard.TransferService;
import dev.legate.cluster.shard.UploadCopier;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.topology.LoadCollector;
import dev.legate.cluster.topology.ProjectDirectory;
import dev.legate.cluster.topology.ProjectMoves;
import dev.legate.cluster.topology.ReadCopyController;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.cluster.witness.SiteWitness;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.storage.NodeStore;
import dev.legate.storage.scheduler.BackgroundWork;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part of a site. */
public final class ClusterNode implements SiteCluster, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ClusterNode.class);

  private final NodeContext context;
  private final RpcServer rpcServer;
  private final ShardRegistry shards;
  private final CatalogCopy catalog;
  private final ProjectRouter router;
  private final ProjectMoves moves;
  private final LoadReporter loadReporter;
  private final RunningRequests runningRequests;
  private final ErasureGuard erasureGuard;
  private final PlacementReconciler placementReconciler;
  private final NodeAdministration administration;
  private final PurgedObjectEraser eraser;
  private final SiteWitness witness;
  private final SiteFormats formats;
  private final ClusterTasks tasks;
  private volatile Function<List<Long>, Map<Long, VersionVector>> deliveredVectorSource =
      _ -> Map.of();
  private final NodeReadiness readiness;
  private final RetentionClock retentionClock;
  private volatile BooleanSupplier serverStarted = () -> true;

  private ClusterNode(
      NodeContext context, ProjectView localCatalog, Optional<Topology> foundingTopology)
      throws IOException {
    this.context = context;
    NodeSettings settings = context.settings();
    rpcServer =
        new RpcServer(
            settings.site(),
            new InetSocketAddress(settings.bindHost(), settings.self().rpcPort()),
            settings.tls());
    rpcServer.refuseNonMembers(caller ->
        caller.site().equals(settings.site()) && !context.topology().isMember(caller.node()));
    shards = new ShardRegistry(context);
    catalog = new CatalogCopy(context, shards.get(METADATA_SHARD_ID), localCatalog);
    readiness = new NodeReadiness(context, shards, catalog);
    ProjectDirectory projectDirectory =
        new ProjectDirectory(this, localCatalog, context.topology());
    router = new ProjectRouter(context, shards, projectDirectory, catalog);
    moves = new ProjectMoves(this, projectDirectory);

    loadReporter = new LoadReporter(context, shards);
    loadReporter.register(rpcServer);

    runningRequests = new RunningRequests(context, projectDirectory);
    runningRequests.register(rpcServer);
    erasureGuard = new ErasureGuard(context.store()::getCurrentTask);
    placementReconciler = new PlacementReconciler(context, shards, runningRequests);
    administration = new NodeAdministration(this, shards);
    administration.register(rpcServer);
    new ForcedRecoveryService(context).register(rpcServer);
    new TransferService(shards).register(rpcServer);
    UpgradeCheck.register(rpcServer, context.store(), context.topology());
    formats = new SiteFormats(this, context, rpcServer);
    context.store().setRepairSource(new PeerRepairSource(context, shards));
    context.store().setRepackSource(new PeerRepackSource(context, shards));
    tasks = new ClusterTasks(this, context, shards);
    tasks.addTask("catalog-refresh", catalog.getRefreshInterval(), catalog::sync);
    tasks.addTask("leadership-placement", Duration.ofMillis(250), this::advanceLeadership);
    tasks.addTask("rpc-port-probe", RpcPortProbe.INTERVAL, new RpcPortProbe(context)::probePeers);
    tasks.addTask("corruption-check", Duration.ofSeconds(1), this::drainIfCorrupt);
    LoadCollector loads = new LoadCollector(loadReporter::tryFetchReport);
    tasks.addControllerTasks(projectDirectory, loads, foundingTopology);
    tasks.addTask(
        "read-copy-placement",
        ReadCopyController.INTERVAL,
        new ReadCopyController(
                this,
                context.topology(),
                loads,
                loadReporter::tryReadFetchCounts,
                context.config().fetchesPerCopy())
            ::placeCopies);
    PlacementRepair repair = new PlacementRepair(this, shards, projectDirectory);
    repair.register(rpcServer);
    tasks.addPlacementTasks(runningRequests, moves, repair);
    retentionClock =
        new RetentionClock(settings.dataDirectory(), this::getMajorityTime, Ticker.systemTicker());
    tasks.addTask("clock-history", RetentionClock.SAMPLE_INTERVAL, this::updateClockHistory);
    tasks.addRetentionTasks();
    eraser = new PurgedObjectEraser(context, shards);
    eraser.register(rpcServer);
    tasks.addTask("purge-erasure", Duration.ofSeconds(1), eraser::advanceErasures);
    witness = new SiteWitness(this, context, shards);
  }

  /** Creates the node. Register RPC methods and listeners, then call {@link #start}. */
  public static ClusterNode open(
      NodeSettings settings,
      ClusterConfig config,
      NodeStore store,
      Scheduler scheduler,
      MeterRegistry meters)
      throws IOException {
    NodeIdentity certified = settings.tls().readIdentity();
    if (!certified.equals(settings.identity())) {
      throw new IOException(
          "%s was issued to %s, but this node is %s"
              .formatted(
                  settings.tls().certificate(),
                  certified.toDnsName(),
                  settings.identity().toDnsName()));
    }
    DataDirectory.claim(settings);
    DataDirectory.requireNotSalvaged(settings);
    ProjectView localCatalog =
        new ProjectView(
            store.openShard(METADATA_SHARD_ID).reader(), settings.site(), ProjectView.CATALOG_ID);
    SiteTopology topology = new SiteTopology(settings, localCatalog);
    UpgradeCheck.upgradeStore(settings, store, topology);
    NodeContext context =
        new NodeContext(
            settings,
            config,
            store,
            new ConsensusNode(settings, config, topology, scheduler),
            topology,
            new RpcClient(settings.site(), settings.tls()),
            new Listeners(),
            scheduler,
            meters);
    return new ClusterNode(context, localCatalog, SiteBootstrap.resume(context));
  }

  /** Keeps leadership from returning to this node before its other modules have started. */
  public void deferLeadershipUntil(BooleanSupplier serverStarted) {
    this.serverStarted = serverStarted;
  }

  /** Returns whether leaders still avoid this node as their successor. */
  boolean isStarting() {
    return context.consensus().isStarting();
  }

  /** Opens the ports and begins recovery, without waiting for other nodes. */
  public void start() throws IOException {
    context.consensus().start();
    context
        .consensus()
        .health()
        .start(readiness::canServe, shards::listReadableIds, context.rpcClient()::renewConnections);
    shards.start();
    rpcServer.start();
    tasks.start();
    witness.start();
  }

  /** Hands the shards that this node leads to other nodes, ahead of a planned stop. */
  public void drain() {
    readiness.startDraining();
    placementReconciler.drain();
  }

  @Override
  public void close() {
    readiness.startDraining();
    rpcServer.close();
    context.rpcClient().close();
    context.consensus().close();
    witness.close();
    tasks.close();
    shards.close();
  }

  public NodeAdministration administration() {
    return administration;
  }

  public BackupSource createBackupSource() {
    return new SiteBackupSource(context, shards, router, moves, catalog.getStale());
  }

  public ProjectMoves getProjectMoves() {
    return moves;
  }

  @Override
  public String site() {
    return context.settings().site();
  }

  @Override
  public String nodeName() {
    return context.nodeName();
  }

  @Override
  public CommandResult submit(Command command) {
    return submitAll(List.of(command)).getFirst();
  }

  @Override
  public List<CommandResult> submitAll(List<Command> commands) {
    return router.submitAll(commands);
  }

  @Override
  public <T> T queryAllShards(Supplier<T> query) {
    return router.queryAllShards(query);
  }

  @Override
  public void replicateFiles(long projectId, ObjectPayload payload) {
    router.getShardOf(projectId).replicateFiles(projectId, payload);
  }

  @Override
  public UploadCopier newUploadCopier(long projectId) {
    return new UploadCopier(projectId, () -> router.getShardOf(projectId), context);
  }

  @Override
  public boolean isFileLost(long projectId, StoredFile file) throws IOException {
    return router.getShardOf(projectId).isFileLost(projectId, file);
  }

  @Override
  public ProjectHandle read(long projectId) {
    loadReporter.countRequest(projectId);
    runningRequests.addCurrentRequest(projectId);
    return erasureGuard.check(router.readProject(projectId, Shard::read));
  }

  @Override
  public ProjectHandle readSince(long projectId, long sinceNanos) {
    loadReporter.countRequest(projectId);
    runningRequests.addCurrentRequest(projectId);
    return erasureGuard.check(router.readProject(projectId, shard -> shard.readSince(sinceNanos)));
  }

  @Override
  public ProjectHandle readStale(long projectId) {
    runningRequests.addCurrentRequest(projectId);
    return erasureGuard.check(router.readProject(projectId, Shard::readStale));
  }

  @Override
  public void setErasureGuard(long projectId, boolean enabled) {
    erasureGuard.setEnabled(projectId, enabled);
  }

  @Override
  public ShardHandle readShard(int shardId) {
    return shards.get(shardId).read();
  }

  @Override
  public ShardHandle readShardStale(int shardId) {
    return shards.get(shardId).readStale();
  }

  @Override
  public ProjectView catalog() {
    return catalog.get();
  }

  @Override
  public Duration getMaxCatalogStaleness() {
    return context.config().maxCatalogStaleness();
  }

  @Override
  public ProjectView staleCatalog() {
    return catalog.getStale();
  }

  @Override
  @CanIgnoreReturnValue
  public ProjectView syncCatalog() {
    return catalog.sync();
  }

  @Override
  public boolean isLocal(long projectId) {
    return projectId == ProjectView.CATALOG_ID || router.getShardOf(projectId).isServing();
  }

  @Override
  public boolean confirmLocal(long projectId) {
    if (projectId == ProjectView.CATALOG_ID) {
      return true;
    }
    Shard shard = router.getShardOf(projectId);
    return !readiness.shouldProxyForDiskSpace(shard.id()) && shard.confirmServing();
  }

  @Override
  public boolean confirmLocalForFetch(long projectId) {
    // The project's next shard has the same members, but not the same read copies.
    return (router.getShardOf(projectId).hasServingReadCopy()
            && !context.topology().get().getMove().getProjectIdsList().contains(projectId))
        || confirmLocal(projectId);
  }

  @Override
  public List<String> listReadCopyNodes(long projectId) {
    return router.getShardOf(projectId).listServingReaders();
  }

  @Override
  public void countFetch(long projectId) {
    router.getShardOf(projectId).countFetch();
  }

  @Override
  public ShardLocation locate(long projectId) {
    return router.getShardOf(projectId).locate();
  }

  @Override
  public List<ShardLocation> listShards() {
    return shards.list().stream()
        .filter(shard -> !context.topology().getPlacement(shard.id()).getCreating())
        .map(Shard::locate)
        .toList();
  }

  @Override
  public List<NodeAddress> listNodes() {
    return context.topology().listNodes();
  }

  @Override
  public boolean isLeader(int shardId) {
    return shards.get(shardId).isLeader();
  }

  @Override
  public boolean isHealthy(String nodeName) {
    return context.consensus().health().isHealthy(nodeName);
  }

  @Override
  public boolean isConnected(String nodeName) {
    return context.consensus().health().isConnected(nodeName);
  }

  @Override
  public Instant getMajorityTime() {
    return context.consensus().health().getMajorityTime();
  }

  /** Returns a time that one wrong clock cannot set back. */
  public Instant getMajorityUpperBound() {
    return context.consensus().health().getMajorityUpperBound();
  }

  @Override
  public Instant getRetentionTime(Duration retention) {
    // All clocks of the site may have jumped before this node first ran.
    return retentionClock.getRunningTime().compareTo(retention) >= 0
        ? retentionClock.getTime(retention)
        : Instant.EPOCH;
  }

  @Override
  public boolean eraseObject(long projectId, ObjectId id) {
    return eraser.eraseOnAllNodes(
        projectId, id, read(projectId, view -> view.log().state().getPurgedPosition()));
  }

  @Override
  public boolean isDiskBehind() {
    return context.store().isDiskBehind();
  }

  @Override
  public BackgroundWork getBackgroundWork() {
    return context.store().getBackgroundWork();
  }

  @Override
  public boolean isReady() {
    return readiness.isReady();
  }

  @Override
  public boolean isAvoided() {
    return context.consensus().health().getOwnHealth().getAvoided();
  }

  @Override
  public List<String> listRemovedNodes() {
    return context.topology().get().getRemovedNodesList();
  }

  @Override
  public SiteFormats formats() {
    return formats;
  }

  @Override
  public SiteWitness witness() {
    return witness;
  }

  @Override
  public void addRecordListener(RecordListener listener) {
    context.listeners().addRecordListener(listener);
  }

  @Override
  public void setDeliveredVectorSource(Function<List<Long>, Map<Long, VersionVector>> source) {
    deliveredVectorSource = source;
  }

  @Override
  public Map<Long, VersionVector> fetchDeliveredVectors(List<Long> projectIds) {
    return deliveredVectorSource.apply(projectIds);
  }

  @Override
  public void addCatalogListener(Runnable listener) {
    context.listeners().addCatalogListener(listener);
  }

  @Override
  public void addLeadershipListener(LeadershipListener listener) {
    context.listeners().addLeadershipListener(listener);
  }

  @Override
  public RpcServer rpcServer() {
    return rpcServer;
  }

  @Override
  public RpcClient rpcClient() {
    return context.rpcClient();
  }

  @Override
  public RpcChannel getChannel(String nodeName, String purpose) {
    return context.getChannel(nodeName, purpose);
  }

  private void updateClockHistory() throws IOException {
    // Until the node has contact with its peers, the majority time is its own clock.
    if (readiness.canServe()) {
      retentionClock.updateHistory();
    }
  }

  private void drainIfCorrupt() {
    if (context.store().isDatabaseCorrupt() && !readiness.isDraining()) {
      logger.error("The database is corrupt. Restart this node to refill it from the others");
      drain();
    }
  }

  private void advanceLeadership() {
    if (context.consensus().isStarting() && serverStarted.getAsBoolean() && isReady()) {
      context.consensus().finishStarting();
    }
    placementReconciler.advance();
  }
}

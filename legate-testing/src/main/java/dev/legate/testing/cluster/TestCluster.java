package dev.legate.testing.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.legate.cli.local.AotCache;
import dev.legate.cli.local.ClusterSpec;
import dev.legate.cli.local.LocalCluster;
import dev.legate.cli.local.LocalCluster.Lifetime;
import dev.legate.cli.local.LocalFiles;
import dev.legate.cli.local.ManagedProcess;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.cli.local.network.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real node processes, with fault injection. Its processes end with this JVM. Closing
 * it deletes the data and keeps the logs, in {@code target/clusters/ID/nodes/NAME/output.log}.
 *
 * {@snippet :
 * TestCluster cluster = TestCluster.shared();
 * TestUser user = cluster.createUser("asha");
 * TestProject project = cluster.createProject(user);
 * StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
 * git.commitFile("README.md", "Hello", "Add a README");
 * git.run("push", "origin", "HEAD:refs/heads/bangalore/readme");
 * cluster.awaitConvergence();
 * }
 */
public final class TestCluster extends ClusterClient implements AutoCloseable {
  /** Short-lived nodes that share a machine gain nothing from the optimizing compiler. */
  private static final List<String> LOW_OVERHEAD_JVM_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=240m",
          "-XX:+UseSerialGC",
          "-XX:MaxTenuringThreshold=15",
          "-Xmn96m");

  /** A long one exposes the tests that read at another site without waiting for the delivery. */
  private static final Duration DEFAULT_ROUND_TRIP_TIME =
      Duration.ofMillis(Long.getLong("legate.roundTripMillis", 10));

  private static @Nullable TestCluster sharedCluster;
  private static boolean isAotCachePrepared;

  private final LocalCluster local;
  private final SiteRecoveries recoveries;
  private final Map<String, DiskFaultInjector> injectorByNode = new HashMap<>();

  private TestCluster(LocalCluster local) {
    super(local.getDescriptor());
    this.local = local;
    recoveries = new SiteRecoveries(this);
  }

  /**
   * Returns this JVM's cluster of two sites with three nodes each, after undoing the faults of
   * earlier tests. Call it once in each test, and do not close it.
   */
  public static synchronized TestCluster shared() {
    if (sharedCluster == null) {
      sharedCluster = builder().start();
      Runtime.getRuntime().addShutdownHook(new Thread(sharedCluster::close));
    } else {
      sharedCluster.local.updateNetwork(_ -> builder().conditions);
      sharedCluster.recoverFromFaults();
    }
    return sharedCluster;
  }

  /** Configures a dedicated cluster. */
  public static Builder builder() {
    return new Builder();
  }

  public LocalCluster local() {
    return local;
  }

  /** Returns the process of {@code node}, to kill, stop, pause or resume it, or to read its log. */
  public ManagedProcess process(TestNode node) {
    return local.getNodeProcess(node.name());
  }

  /** Starts the process of {@code node}; {@link #awaitReady} waits for its recovery. */
  public void startNode(TestNode node) {
    local.startNode(node.name());
  }

  /** Kills {@code node} and deletes its data. */
  public void wipeNode(TestNode node) {
    local.wipeNode(node.name());
  }

  /** Copies the data of the stopped {@code node}, for {@link #rollBackDisk}. */
  public void saveDisk(TestNode node) {
    checkState(!process(node).isRunning(), "%s is running", node.name());
    LocalFiles.deleteRecursively(getSavedDisk(node));
    LocalFiles.copyRecursively(node.dataDirectory(), getSavedDisk(node));
  }

  /** Kills {@code node} and replaces its data with the copy from {@link #saveDisk}. */
  public void rollBackDisk(TestNode node) {
    wipeNode(node);
    LocalFiles.copyRecursively(getSavedDisk(node), node.dataDirectory());
  }

  /** Returns the injector for the data directory of {@code node}. */
  public DiskFaultInjector disk(TestNode node) {
    return requireNonNull(
        injectorByNode.get(node.name()),
        "Disk faults need Linux and a cluster without productionJvm()");
  }

  /** Kills all nodes of {@code site} and replaces their data with {@code backup}, by the CLI. */
  public void restoreSite(TestSite site, Path backup) {
    killSite(site);
    for (TestNode node : site.nodes()) {
      wipeNode(node);
      String configFile = local.getDirectory().configFile(node.name()).toString();
      site.runCli(admin(), "backup", "restore", "--config", configFile, backup.toString())
          .requireSuccess();
    }
  }

  /** Starts a restored, rolled-back or empty site, and promotes it if it was the primary. */
  public void recoverSite(TestSite site) {
    if (site.name().equals(findPrimary().name())) {
      promoteSite(site);
    } else {
      rejoinSite(site);
    }
  }

  /** Starts {@code site}, runs {@code legate site rejoin --replace}, and waits for its nodes. */
  public void rejoinSite(TestSite site) {
    site.nodes().forEach(this::startNode);
    recoveries.rejoinSite(site);
    site.nodes().forEach(this::awaitReady);
  }

  /** Starts {@code site}, runs {@code legate site promote}, and waits for its nodes. */
  public void promoteSite(TestSite site, TestSite... lostSites) {
    site.nodes().forEach(this::startNode);
    recoveries.promoteSite(site, List.of(lostSites));
    site.nodes().forEach(this::awaitReady);
  }

  /** Runs {@code legate site switchover} at {@code target}. */
  public void switchOver(TestSite target) {
    recoveries.switchOver(target);
  }

  /**
   * Returns the site of the last {@link #promoteSite} or {@link #switchOver}, or the founding
   * primary.
   */
  public TestSite findPrimary() {
    return recoveries.getPrimary();
  }

  /** Waits until the status of {@code site} has {@code state}, such as "detached". */
  public void awaitState(TestSite site, String state) {
    recoveries.awaitState(site, state);
  }

  /** Erases the positions in the witness of a stopped site, which then misses a rollback. */
  public void hideRollback(TestSite site) {
    try (Stream<Path> files = Files.walk(local.getDirectory().witnessDirectory(site.name()))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".positions")).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL to all nodes of {@code site} at once. */
  public void killSite(TestSite site) {
    ManagedProcess.forEachConcurrently(
        site.nodes().stream().map(this::process).toList(), ManagedProcess::kill);
  }

  /** Starts all nodes of {@code site} and waits until they are ready. */
  public void startSite(TestSite site) {
    site.nodes().forEach(this::startNode);
    site.nodes().forEach(this::awaitReady);
  }

  /** Silently blocks all traffic between sites. They notice only when heartbeats time out. */
  public void cutLink() {
    local.cutLink();
  }

  /** Cuts the link and waits until every ready node reports its peers as disconnected. */
  public void cutLinkAndAwaitDetection() {
    cutLink();
    awaitOnReadyNodes(
        admin(),
        "/api/legate/v1/status",
        status -> !status.findValuesAsText("connected").contains("true"));
  }

  /**
   * Cuts every link of {@code site}, so that no tunnel reaches it. {@link #healLink()} undoes it.
   */
  public void isolateSite(TestSite site) {
    Set<Route> routes =
        Route.between(List.of(site.name()), sites().stream().map(TestSite::name).toList());
    local.updateNetwork(conditions -> conditions.block(routes));
  }

  public void cutLinkOneWay(TestSite source, TestSite destination) {
    Route route = new Route(source.name(), destination.name());
    local.updateNetwork(conditions -> conditions.block(Set.of(route)));
  }

  public void healLink() {
    local.healLink();
  }

  /** Cuts {@code node} alone off from the other sites. {@link #healLink()} does not undo this. */
  public void cutLink(TestNode node) {
    blockNodeRoutes(listLinkRoutes(node));
  }

  public void healLink(TestNode node) {
    local.updateNetwork(conditions -> conditions.unblock(listLinkRoutes(node)));
  }

  public void setRoundTripTime(Duration roundTripTime) {
    local.updateNetwork(conditions -> conditions.withRoundTripTime(roundTripTime));
  }

  public void setBandwidth(long bitsPerSecond) {
    local.updateNetwork(conditions -> conditions.withBandwidth(bitsPerSecond));
  }

  /** Cuts {@code node} off from the rest of its site. Clients and other sites still reach it. */
  public void isolateNode(TestNode node) {
    blockNodeRoutes(listSiteRoutes(node));
  }

  /** Blocks the traffic between two nodes of a site, until {@link #reconnectNode} of either. */
  public void separateNodes(TestNode first, TestNode second) {
    blockNodeRoutes(Route.between(List.of(first.name()), List.of(second.name())));
  }

  public void reconnectNode(TestNode node) {
    local.updateNetwork(conditions -> conditions.unblock(listSiteRoutes(node)));
  }

  /** Heals network and disks, resumes and starts every node, and waits until all take writes. */
  public void recoverFromFaults() {
    injectorByNode.values().forEach(DiskFaultInjector::clearFault);
    local.updateNetwork(NetworkConditions::unblockAll);
    nodes().stream()
        .map(this::process)
        .filter(ManagedProcess::isPaused)
        .forEach(ManagedProcess::resume);
    local.start(Lifetime.ATTACHED);
  }

  @Override
  public void close() {
    local.kill();
    local.releasePorts();
    for (TestNode node : nodes()) {
      LocalFiles.deleteRecursively(node.dataDirectory());
      LocalFiles.deleteRecursively(getSavedDisk(node));
    }
  }

  /** Its heartbeats would otherwise take half of a two-core machine. */
  private static synchronized void pauseSharedCluster() {
    if (sharedCluster != null) {
      sharedCluster.nodes().stream()
          .map(sharedCluster::process)
          .filter(ManagedProcess::isRunning)
          .forEach(ManagedProcess::pause);
    }
  }

  /** Does what {@code legate node create-cache} does, if Maven has packaged the modules. */
  private static synchronized void prepareAotCache() {
    Optional<AotCache> cache = AotCache.forCurrentJvm();
    if (isAotCachePrepared || cache.isEmpty()) {
      return;
    }
    try {
      cache.get().createIfStale();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    isAotCachePrepared = true;
  }

  private void enableDiskFaults() {
    Path library = DiskFaultInjector.compileLibrary(local.getDirectory().root());
    for (TestNode node : nodes()) {
      var injector = new DiskFaultInjector(node.dataDirectory());
      injectorByNode.put(node.name(), injector);
      local.setNodeEnvironment(node.name(), injector.getEnvironment(library));
    }
  }

  private void blockNodeRoutes(Set<Route> routes) {
    checkState(local.getSpec().isPartitionable(), "The cluster was built without partitionable()");
    local.updateNetwork(conditions -> conditions.block(routes));
  }

  private Set<Route> listLinkRoutes(TestNode node) {
    List<String> remoteNodes =
        nodes().stream()
            .filter(other -> !other.site().equals(node.site()))
            .map(TestNode::name)
            .toList();
    return Route.between(List.of(node.name()), remoteNodes);
  }

  private Set<Route> listSiteRoutes(TestNode node) {
    List<String> siteNodes = site(node.site()).nodes().stream().map(TestNode::name).toList();
    return Route.between(List.of(node.name()), siteNodes);
  }

  private static Path getSavedDisk(TestNode node) {
    return node.dataDirectory().resolveSibling("saved-data");
  }

  /** Defaults to frankfurt and bangalore with three nodes each, 10 ms apart. */
  public static final class Builder {
    private final Map<String, Object> configOverrides = new LinkedHashMap<>();
    private final List<String> jvmOptions = new ArrayList<>();
    private List<String> sites = List.of("frankfurt", "bangalore");
    private List<String> spareSites = List.of();
    private int nodeCount = 3;
    private int shardCount;
    private int spareNodeCount;
    private boolean isPartitionable;
    private List<String> jvmTuning = LOW_OVERHEAD_JVM_OPTIONS;
    private Path parentDirectory = Path.of("target", "clusters");
    private NetworkConditions conditions =
        new NetworkConditions(
            DEFAULT_ROUND_TRIP_TIME, NetworkConditions.UNLIMITED_BANDWIDTH, Set.of());

    private Consumer<LocalCluster> preparation = _ -> {};

    private Builder() {}

    /** Sets the site names. The first is the primary. */
    public Builder sites(String... names) {
      sites = List.of(names);
      return this;
    }

    public Builder nodesPerSite(int count) {
      nodeCount = count;
      return this;
    }

    /** Adds sites that are configured, but neither started nor joined. */
    public Builder spareSites(String... names) {
      spareSites = List.of(names);
      return this;
    }

    /** Replaces the default of one project shard for each node. */
    public Builder shardsPerSite(int count) {
      shardCount = count;
      return this;
    }

    /** Appends nodes to each site that are configured, but neither started nor members. */
    public Builder spareNodesPerSite(int count) {
      spareNodeCount = count;
      return this;
    }

    /**
     * Enables {@link #isolateNode} and {@link #cutLink(TestNode)}, through a proxy for each node.
     */
    public Builder partitionable() {
      isPartitionable = true;
      return this;
    }

    public Builder roundTripTime(Duration roundTripTime) {
      conditions = conditions.withRoundTripTime(roundTripTime);
      return this;
    }

    public Builder bandwidth(long bitsPerSecond) {
      conditions = conditions.withBandwidth(bitsPerSecond);
      return this;
    }

    /** Sets a dotted configuration key, on all nodes or on those of a {@code SITE:} prefix. */
    public Builder config(String key, Object value) {
      configOverrides.put(key, value);
      return this;
    }

    public Builder jvmOptions(String... options) {
      jvmOptions.addAll(List.of(options));
      return this;
    }

    /** Uses the optimizing compiler and the default collector, as a benchmark must. */
    public Builder productionJvm() {
      jvmTuning = List.of();
      return this;
    }

    /** Runs {@code action} on the provisioned cluster, before its first start. */
    public Builder beforeStart(Consumer<LocalCluster> action) {
      preparation = action;
      return this;
    }

    public Builder parentDirectory(Path directory) {
      parentDirectory = directory;
      return this;
    }

    /** Returns once every site takes writes. Pauses the shared cluster until its next use. */
    public TestCluster start() {
      pauseSharedCluster();
      prepareAotCache();
      ClusterSpec spec =
          new ClusterSpec(
              sites,
              nodeCount,
              shardCount,
              spareNodeCount,
              spareSites,
              isPartitionable,
              configOverrides,
              Stream.concat(jvmTuning.stream(), jvmOptions.stream()).toList());
      LocalCluster local = LocalCluster.create(createDirectory(), spec, OptionalInt.empty());
      local.updateNetwork(_ -> conditions);
      preparation.accept(local);
      TestCluster cluster = new TestCluster(local);
      try {
        if (!jvmTuning.isEmpty() && System.getProperty("os.name").equals("Linux")) {
          cluster.enableDiskFaults();
        }
        cluster.local.start(Lifetime.ATTACHED);
        return cluster;
      } catch (RuntimeException e) {
        cluster.close();
        throw e;
      }
    }

    private Path createDirectory() {
      try {
        return Files.createTempDirectory(Files.createDirectories(parentDirectory), null);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

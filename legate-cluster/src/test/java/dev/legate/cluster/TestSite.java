package dev.legate.cluster;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.legate.cluster.admin.BackupRestorer;
import dev.legate.cluster.admin.Salvage;
import dev.legate.cluster.backup.Backup;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.storage.NodeStore;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.admission.Task;
import dev.legate.storage.io.Disk;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One site whose nodes run in this JVM, with real sockets, TLS and disks. */
final class TestSite implements AutoCloseable {
  static final String SITE = "frankfurt";
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final AtomicInteger nextPort =
      new AtomicInteger(5000 + ThreadLocalRandom.current().nextInt(4000));

  // Each holds the UDP port of the same number, so that no other test JVM takes a stopped node's
  // port.
  private static final List<DatagramSocket> portReservations = new CopyOnWriteArrayList<>();

  private record RunningNode(ClusterNode cluster, NodeStore store, MeterRegistry meters) {}

  private final Admission admission =
      new Admission(AdmissionConfig.defaults(), new SimpleMeterRegistry());
  private final Path directory;
  private final ClusterConfig config;
  private final CertificateAuthority authority;
  private final Map<String, NodeSettings> settings = new LinkedHashMap<>();
  private final Map<String, StorageConfig> storageConfigs = new HashMap<>();
  private final Map<String, ClusterConfig> configsByNode = new HashMap<>();
  private final Map<String, RunningNode> running = new ConcurrentHashMap<>();
  private final List<NodeAddress> founders;

  TestSite(Path directory, ClusterConfig config, String... founderNames) throws IOException {
    this.directory = directory;
    this.config = config;
    authority = CertificateAuthority.create(directory.resolve("authority"));
    founders = Stream.of(founderNames).map(TestSite::allocateAddress).toList();
    for (NodeAddress founder : founders) {
      configureNode(founder);
    }
  }

  /** Starts a site with one project shard. */
  static TestSite create(Path directory, String... nodes) throws IOException {
    return create(directory, ClusterConfig.defaults(), 1, nodes);
  }

  static TestSite create(Path directory, ClusterConfig config, int shardCount, String... nodes)
      throws IOException {
    TestSite site = new TestSite(directory, config, nodes);
    for (String node : nodes) {
      SiteBootstrap.prepare(site.getDataDirectory(node), SITE, site.founders, shardCount);
    }
    site.start(nodes);
    site.awaitReady(nodes);
    return site;
  }

  static ClusterConfig createConfig(Duration requestTimeout, long raftLogRetentionBytes) {
    ClusterConfig defaults = ClusterConfig.defaults();
    return createConfig(
        requestTimeout, raftLogRetentionBytes, defaults.exclusionDelay(), defaults.rebuildDelay());
  }

  static ClusterConfig createConfig(
      Duration requestTimeout,
      long raftLogRetentionBytes,
      Duration exclusionDelay,
      Duration rebuildDelay) {
    ClusterConfig defaults = ClusterConfig.defaults();
    return new ClusterConfig(
        defaults.electionTimeout(),
        requestTimeout,
        defaults.maxCatalogStaleness(),
        defaults.maxQueuedBytes(),
        raftLogRetentionBytes,
        defaults.payloadRetention(),
        defaults.recordRetention(),
        exclusionDelay,
        rebuildDelay,
        defaults.fetchesPerCopy(),
        /* witnessDirectory= */ null);
  }

  static ClusterConfig createConfig(Path witnessDirectory) {
    ClusterConfig defaults = ClusterConfig.defaults();
    return new ClusterConfig(
        defaults.electionTimeout(),
        defaults.requestTimeout(),
        defaults.maxCatalogStaleness(),
        defaults.maxQueuedBytes(),
        defaults.raftLogRetentionBytes(),
        defaults.payloadRetention(),
        defaults.recordRetention(),
        defaults.exclusionDelay(),
        defaults.rebuildDelay(),
        defaults.fetchesPerCopy(),
        witnessDirectory);
  }

  static Command createWrite(long projectId, String key, String value) {
    return createCommand(
        projectId, LocalMutation.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8(value)));
  }

  static Command createCompareAndSet(long projectId, String key, String expected, String value) {
    return createCommand(
        projectId,
        LocalMutation.newBuilder()
            .setKey(key)
            .setExpectedValue(ByteString.copyFromUtf8(expected))
            .setValue(ByteString.copyFromUtf8(value)));
  }

  static void waitUntil(Callable<Boolean> condition) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .until(condition);
  }

  NodeAddress configureSpareNode(String name) throws IOException {
    NodeAddress address = allocateAddress(name);
    configureNode(address);
    return address;
  }

  /** Takes effect at the next start of {@code node}. */
  void addSeed(String node, NodeAddress seed) {
    setSeeds(node, Stream.concat(settings.get(node).seeds().stream(), Stream.of(seed)).toList());
  }

  /** Takes effect at the next start or restore of {@code node}. */
  void setSeeds(String node, List<NodeAddress> seeds) {
    NodeSettings previous = settings.get(node);
    settings.put(
        node,
        new NodeSettings(
            SITE,
            previous.self(),
            previous.bindHost(),
            previous.dataDirectory(),
            previous.tls(),
            seeds));
  }

  /** Takes effect at the next start of {@code node}. */
  void setConfig(String node, ClusterConfig nodeConfig) {
    configsByNode.put(node, nodeConfig);
  }

  NodeSettings getSettings(String node) {
    return settings.get(node);
  }

  Path getDataDirectory(String node) {
    return settings.get(node).dataDirectory();
  }

  Task startRequest() {
    return admission.startRequest("asha", 0);
  }

  /** From its next start, {@code node} requires more free space than any disk has. */
  void simulateFullDisk(String node) {
    Duration day = Duration.ofDays(1);
    storageConfigs.put(
        node,
        new StorageConfig(16 << 20, 1 << 20, 1 << 20, 1L << 60, 512, 1 << 20, 1, 1, day, day));
  }

  void setOrphanGracePeriod(String node, Duration gracePeriod) {
    storageConfigs.put(
        node,
        new StorageConfig(
            16 << 20, 1 << 20, 1 << 20, 0, 512, 1 << 20, 1, 1, Duration.ofDays(1), gracePeriod));
  }

  NodeStore openStore(String node) throws IOException {
    return DataDirectory.openStore(
        settings.get(node),
        storageConfigs.getOrDefault(node, StorageConfig.defaults()),
        admission,
        Scheduler.withSystemClock(),
        new SimpleMeterRegistry());
  }

  void start(String... nodes) throws IOException {
    start(_ -> {}, nodes);
  }

  void start(Consumer<ClusterNode> configure, String... nodes) throws IOException {
    for (String node : nodes) {
      start(node, new SimpleMeterRegistry(), configure);
    }
  }

  void start(String node, MeterRegistry meters, Consumer<ClusterNode> configure)
      throws IOException {
    NodeStore store = openStore(node);
    ClusterNode cluster;
    try {
      cluster =
          ClusterNode.open(
              settings.get(node),
              configsByNode.getOrDefault(node, config),
              store,
              Scheduler.withSystemClock(),
              meters);
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
    configure.accept(cluster);
    cluster.start();
    running.put(node, new RunningNode(cluster, store, meters));
  }

  /** Stops the nodes without a handover of leadership. */
  void stop(String... nodes) {
    for (String node : nodes) {
      RunningNode stopped = running.remove(node);
      stopped.cluster().close();
      stopped.store().close();
    }
  }

  void awaitReady(String... nodes) {
    waitUntil(() -> Stream.of(nodes).allMatch(node -> getNode(node).isReady()));
  }

  ClusterNode getNode(String node) {
    return running.get(node).cluster();
  }

  MeterRegistry getMeters(String node) {
    return running.get(node).meters();
  }

  String awaitLeader(int shardId) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                running.keySet().stream().filter(node -> getNode(node).isLeader(shardId)).findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  List<String> listOtherNodes(String node) {
    return settings.keySet().stream().filter(name -> !name.equals(node)).toList();
  }

  void write(String node, long projectId, String key, String value) {
    RefusedException.requireAccepted(getNode(node).submit(createWrite(projectId, key, value)));
  }

  /** Returns the empty string for a missing key. */
  String read(String node, long projectId, String key) {
    try (ProjectHandle project = getNode(node).read(projectId)) {
      return project.view().local().find(key).orElse(ByteString.EMPTY).toStringUtf8();
    }
  }

  void wipeDisk(String node) throws IOException {
    Disk.deleteRecursively(getDataDirectory(node));
  }

  /** Replaces the disks of the stopped founders with those of a new site. */
  void bootstrapAgain(int shardCount) throws IOException {
    for (NodeAddress founder : founders) {
      wipeDisk(founder.name());
      SiteBootstrap.prepare(getDataDirectory(founder.name()), SITE, founders, shardCount);
    }
  }

  /** Makes a backup of the stopped {@code survivors} in a new directory, and returns that. */
  Path salvage(String... survivors) throws IOException {
    Path backup = Files.createTempDirectory(directory, "salvage");
    for (String node : survivors) {
      var _ = salvageNode(node, backup, survivors);
    }
    return backup;
  }

  Salvage.Result salvageNode(String node, Path backup, String... survivors) throws IOException {
    try (NodeStore store = openStore(node)) {
      return new Salvage(getSettings(node), store, new BackupDirectory(backup), _ -> {})
          .addNode(Set.of(survivors));
    }
  }

  void restoreDisk(String node, Path path) throws IOException {
    wipeDisk(node);
    try (Backup backup = Backup.open(path);
        NodeStore store = openStore(node)) {
      var _ = BackupRestorer.restore(backup, getSettings(node), store, _ -> {});
    }
  }

  /** Restores and starts a site that consists of the stopped {@code nodes}. */
  void restoreSite(Path backup, String... nodes) throws IOException {
    for (String node : nodes) {
      setSeeds(node, Stream.of(nodes).map(name -> getSettings(name).self()).toList());
      restoreDisk(node, backup);
    }
    start(nodes);
    awaitReady(nodes);
  }

  void saveDisk(String node) throws IOException {
    Path source = getDataDirectory(node);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, source.resolveSibling("saved").resolve(source.relativize(path)));
      }
    }
  }

  void rollBackDisk(String node) throws IOException {
    wipeDisk(node);
    Files.move(getDataDirectory(node).resolveSibling("saved"), getDataDirectory(node));
  }

  @Override
  public void close() {
    stop(running.keySet().toArray(String[]::new));
  }

  private static Command createCommand(long projectId, LocalMutation.Builder mutation) {
    return Command.newBuilder()
        .setProjectId(projectId)
        .setLocalWrite(LocalWrite.newBuilder().addMutations(mutation))
        .build();
  }

  private void configureNode(NodeAddress address) throws IOException {
    Path root = directory.resolve(address.name());
    TlsFiles tls = authority.issue(SITE, address.name(), root.resolve("tls"));
    settings.put(
        address.name(),
        new NodeSettings(SITE, address, address.host(), root.resolve("data"), tls, founders));
  }

  private static NodeAddress allocateAddress(String name) {
    return new NodeAddress(name, "127.0.0.1", allocatePort(), allocatePort());
  }

  private static int allocatePort() {
    int port = nextPort.getAndIncrement();
    try {
      portReservations.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return port;
    } catch (IOException e) {
      return allocatePort();
    }
  }
}

package dev.legate.cli.local;

import dev.legate.cli.CommandException;
import dev.legate.cli.LegateCommand;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.ClusterLayout.Node;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.cli.local.network.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * Sites of node processes on this machine, joined by an emulated network. All of its state is in
 * one directory, so any process can open and control it.
 */
public final class LocalCluster {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(4);

  /** How long the processes of a cluster live. */
  public enum Lifetime {
    /** Until {@link #stop}. They run a copy of the code, so that a rebuild cannot disturb them. */
    DETACHED,
    /** No longer than this JVM, whose class path they share. */
    ATTACHED
  }

  private final ClusterDirectory directory;
  private final ClusterLayout layout;
  private final Map<String, Map<String, String>> environmentByNode = new ConcurrentHashMap<>();

  private LocalCluster(ClusterDirectory directory, ClusterLayout layout) {
    this.directory = directory;
    this.layout = layout;
  }

  public static boolean exists(Path path) {
    return Files.exists(new ClusterDirectory(path).layoutFile());
  }

  /** Generates the certificates and the configuration of a new cluster, without starting it. */
  public static LocalCluster create(Path path, ClusterSpec spec, OptionalInt basePort) {
    ClusterDirectory directory = new ClusterDirectory(path);
    int portCount = new ClusterLayout(spec, 0).portCount();
    int seed = directory.root().toString().hashCode();
    ClusterLayout layout =
        new ClusterLayout(
            spec, basePort.orElseGet(() -> PortAllocator.reserveRange(portCount, seed)));
    requireFreePorts(layout);
    new ClusterProvisioner(directory, layout).provision();
    LocalFiles.writeJson(directory.conditionsFile(), NetworkConditions.defaults());
    LocalFiles.writeJson(directory.layoutFile(), layout);
    return new LocalCluster(directory, layout);
  }

  public static LocalCluster open(Path path) {
    if (!exists(path)) {
      throw new CommandException("No cluster in %s. Run 'legate local up'.".formatted(path));
    }
    ClusterDirectory directory = new ClusterDirectory(path);
    return new LocalCluster(
        directory, LocalFiles.readJson(directory.layoutFile(), ClusterLayout.class));
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterSpec getSpec() {
    return layout.spec();
  }

  public ClusterDescriptor getDescriptor() {
    return ClusterDescriptor.read(directory.descriptorFile());
  }

  ClusterLayout getLayout() {
    return layout;
  }

  /** Starts whatever is not running, and returns once every site takes writes or is detached. */
  public void start(Lifetime lifetime) {
    ManagedProcess network = getNetworkProcess();
    if (!network.isRunning() && listNodeProcesses().stream().noneMatch(ManagedProcess::isRunning)) {
      requireFreePorts(layout);
      recordClassPath(lifetime);
    }
    new ClusterProvisioner(directory, layout).addMissingWitnesses();
    List<String> networkArguments = new ArrayList<>(List.of(directory.root().toString()));
    if (lifetime == Lifetime.ATTACHED) {
      networkArguments.add(String.valueOf(ProcessHandle.current().pid()));
    }
    startJvm(
        network,
        List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
        NetworkProcess.class,
        networkArguments);
    List<Node> nodes =
        layout.listNodes().stream()
            .filter(node -> !layout.isSpare(node) || getNodeProcess(node.name()).hasEverStarted())
            .toList();
    nodes.forEach(node -> startNode(node.name()));

    Map<ManagedProcess, BooleanSupplier> probes = new LinkedHashMap<>();
    probes.put(network, () -> NetworkProcess.requestReload(layout.controlPort()));
    String adminToken = getDescriptor().adminToken();
    for (Node node : nodes) {
      RestClient client =
          new RestClient(ClusterLayout.toUrl(node.httpPort()), adminToken)
              .withTimeout(Duration.ofSeconds(5));
      probes.put(getNodeProcess(node.name()), () -> isTakingWrites(client) || isDetached(client));
    }
    awaitStartup(probes);
  }

  /** Shuts down every process and keeps the data. */
  public void stop() {
    ManagedProcess.forEachConcurrently(listNodeProcesses(), ManagedProcess::stop);
    getNetworkProcess().kill();
  }

  /** Kills every process and keeps the data. */
  public void kill() {
    ManagedProcess.forEachConcurrently(listNodeProcesses(), ManagedProcess::kill);
    getNetworkProcess().kill();
  }

  public ManagedProcess getNodeProcess(String name) {
    List<String> names = layout.listNodes().stream().map(Node::name).toList();
    if (!names.contains(name)) {
      throw new CommandException("No node is named '%s'. The nodes are %s.".formatted(name, names));
    }
    return new ManagedProcess(directory.nodeDirectory(name));
  }

  /** Sets additional environment variables for each later start of the node by this instance. */
  public void setNodeEnvironment(String name, Map<String, String> environment) {
    environmentByNode.put(name, environment);
  }

  /** Returns once the process is running, without waiting for a quorum. */
  public void startNode(String name) {
    List<String> jvmOptions = new ArrayList<>(layout.spec().jvmOptions());
    if (layout.spec().isPartitionable()) {
      jvmOptions.add("-Djdk.net.hosts.file=" + directory.hostsFile(name));
    }
    startJvm(
        getNodeProcess(name),
        jvmOptions,
        LegateCommand.class,
        List.of("server", "--config", directory.configFile(name).toString()));
  }

  /** Kills a node and deletes its data, as if its disk had been replaced. */
  public void wipeNode(String name) {
    getNodeProcess(name).kill();
    LocalFiles.deleteRecursively(directory.dataDirectory(name));
  }

  /** Sends SIGKILL to all nodes of {@code site} at once. */
  public void killSite(String site) {
    ManagedProcess.forEachConcurrently(
        listNodes(site).stream().map(node -> getNodeProcess(node.name())).toList(),
        ManagedProcess::kill);
  }

  /** Returns once the processes of {@code site} are running, without waiting for a quorum. */
  public void startSite(String site) {
    listNodes(site).stream()
        .filter(node ->
            node.index() < layout.spec().nodeCount()
                || getNodeProcess(node.name()).hasEverStarted())
        .forEach(node -> startNode(node.name()));
  }

  /** Kills a site and bootstraps it again on empty disks. Its witness stays. */
  public void wipeSite(String site) {
    killSite(site);
    ClusterProvisioner provisioner = new ClusterProvisioner(directory, layout);
    for (Node node : listNodes(site)) {
      wipeNode(node.name());
      try {
        provisioner.bootstrapNode(node);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public NetworkConditions getNetworkConditions() {
    return LocalFiles.readJson(directory.conditionsFile(), NetworkConditions.class);
  }

  /** Changes the network, and returns once the change applies. */
  public synchronized void updateNetwork(UnaryOperator<NetworkConditions> change) {
    LocalFiles.writeJson(directory.conditionsFile(), change.apply(getNetworkConditions()));
    ManagedProcess network = getNetworkProcess();
    if (network.isRunning() && !NetworkProcess.requestReload(layout.controlPort())) {
      throw new CommandException(
          "The network process is unresponsive. See " + network.getLogFile());
    }
  }

  public void cutLink() {
    updateNetwork(conditions -> conditions.block(listLinkRoutes()));
  }

  public void healLink() {
    updateNetwork(conditions -> conditions.unblock(listLinkRoutes()));
  }

  /** Cuts only the links among {@code sites}. */
  public void cutLink(List<String> sites) {
    updateNetwork(conditions -> conditions.block(listLinkRoutes(sites)));
  }

  public void healLink(List<String> sites) {
    updateNetwork(conditions -> conditions.unblock(listLinkRoutes(sites)));
  }

  ManagedProcess getNetworkProcess() {
    return new ManagedProcess(directory.networkDirectory());
  }

  List<ManagedProcess> listNodeProcesses() {
    return layout.listNodes().stream().map(node -> getNodeProcess(node.name())).toList();
  }

  private Set<Route> listLinkRoutes() {
    return Route.between(layout.listSites(), layout.listSites());
  }

  private Set<Route> listLinkRoutes(List<String> sites) {
    sites.forEach(this::requireSite);
    if (Set.copyOf(sites).size() < 2) {
      throw new CommandException("--between needs two different sites, but is " + sites);
    }
    return Route.between(sites, sites);
  }

  private List<Node> listNodes(String site) {
    requireSite(site);
    return layout.listNodes(site);
  }

  private void requireSite(String site) {
    if (!layout.listSites().contains(site)) {
      throw new CommandException(
          "No site is named '%s'. The sites are %s.".formatted(site, layout.listSites()));
    }
  }

  /** Lets other clusters use the ports of this one, which must not start again. */
  public void releasePorts() {
    PortAllocator.releaseRange(layout.basePort());
  }

  private static void requireFreePorts(ClusterLayout layout) {
    int lastPort = layout.basePort() + layout.portCount() - 1;
    String requirement = "The cluster needs ports %d to %d".formatted(layout.basePort(), lastPort);
    if (layout.basePort() < 1 || lastPort > 65_535) {
      throw new CommandException(requirement + ", which are not all within 1 to 65535");
    }
    OptionalInt usedPort = PortAllocator.findUsedPort(layout.basePort(), layout.portCount());
    if (usedPort.isPresent()) {
      throw new CommandException(requirement + ", but cannot bind " + usedPort.getAsInt());
    }
  }

  private void recordClassPath(Lifetime lifetime) {
    LocalFiles.deleteRecursively(directory.libraryDirectory());
    NodeRuntime runtime = NodeRuntime.ofCurrentJvm();
    if (lifetime == Lifetime.DETACHED) {
      runtime = runtime.copyTo(directory.libraryDirectory());
    }
    LocalFiles.writeJson(directory.classPathFile(), runtime.formatClassPath());
  }

  private void startJvm(
      ManagedProcess process, List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
    NodeRuntime runtime =
        NodeRuntime.parse(LocalFiles.readJson(directory.classPathFile(), String.class));
    List<String> commandLine = new ArrayList<>(runtime.listJvmOptions());
    runtime
        .locateAotCache()
        .filter(Files::exists)
        .ifPresent(file -> commandLine.add("-XX:AOTCache=" + file));
    // Later options win, so --class-path among these runs another build.
    commandLine.addAll(jvmOptions);
    commandLine.add(mainClass.getName());
    commandLine.addAll(arguments);
    process.start(commandLine, environmentByNode.getOrDefault(process.getName(), Map.of()));
  }

  /** Returns whether the node's site waits for a rejoin or a promotion. */
  private static boolean isDetached(RestClient node) {
    try {
      return node.send("GET", "/readyz", null).body().startsWith("detached");
    } catch (CommandException e) {
      return false;
    }
  }

  /** Writes the roles that the running sites report to {@code cluster.json}. */
  void updateRoles() {
    ClusterDescriptor descriptor = getDescriptor();
    Map<String, ClusterDescriptor.Site> sites = new LinkedHashMap<>(descriptor.sites());
    sites.replaceAll((_, site) ->
        new ClusterDescriptor.Site(
            readRole(site, descriptor.adminToken()), site.url(), site.nodes()));
    LocalFiles.writeJson(
        directory.descriptorFile(),
        new ClusterDescriptor(descriptor.adminUser(), descriptor.adminToken(), sites));
  }

  private static String readRole(ClusterDescriptor.Site site, String adminToken) {
    RestClient client = new RestClient(site.url(), adminToken).withTimeout(Duration.ofSeconds(3));
    try {
      return isDetached(client)
          ? "detached"
          : client.get("/api/legate/v1/status").path("role").asText();
    } catch (CommandException e) {
      return site.role();
    }
  }

  private boolean isTakingWrites(RestClient client) {
    if (!client.isAvailable("/readyz") || !client.isAvailable("/api/v3/user")) {
      return false;
    }
    try {
      return !getNetworkConditions().blockedRoutes().isEmpty()
          || client
              .get("/api/legate/v1/status")
              .path("peers")
              .valueStream()
              .allMatch(peer -> peer.path("connected").asBoolean());
    } catch (CommandException e) {
      return false;
    }
  }

  /** Removes each process from {@code probes} as it becomes ready, until none is left. */
  private static void awaitStartup(Map<ManagedProcess, BooleanSupplier> probes) {
    Polling.waitUntil(
        STARTUP_TIMEOUT,
        () -> {
          // Only one process is polled at a time, because each answer delays a starting JVM.
          Iterator<BooleanSupplier> pending = probes.values().iterator();
          while (pending.hasNext() && pending.next().getAsBoolean()) {
            pending.remove();
          }
          for (ManagedProcess process : probes.keySet()) {
            if (!process.isRunning()) {
              throw createStartupFailure(process, "exited");
            }
          }
          return probes.isEmpty();
        });
    if (!probes.isEmpty()) {
      throw createStartupFailure(
          probes.keySet().iterator().next(),
          "is not ready after %d s".formatted(STARTUP_TIMEOUT.toSeconds()));
    }
  }

  private static CommandException createStartupFailure(ManagedProcess process, String problem) {
    return new CommandException(
        "%s %s. The end of %s:%n%s"
            .formatted(process.getName(), problem, process.getLogFile(), process.readLogTail()));
  }
}

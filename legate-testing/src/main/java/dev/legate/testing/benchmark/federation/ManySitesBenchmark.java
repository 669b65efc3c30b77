package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.testing.benchmark.CoreSet;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What each further site costs a push, a merge and the primary. */
@Command(name = "sites", description = "Pushes, merges and the primary's CPU time with many sites.")
public final class ManySitesBenchmark implements Runnable {
  private static final List<String> SITE_NAMES =
      List.of(
          "frankfurt", "bangalore", "austin", "tokyo", "lagos", "lima", "sydney", "oslo", "seoul");
  private static final Duration ROUND_TRIP_TIME = Duration.ofMillis(190);
  private static final int PROJECT_COUNT = 8;
  private static final int BRANCH_COUNT = 32;
  private static final int CPU_ROUND_COUNT = 4;

  enum Step {
    PUSH,
    MERGE,
    CPU,
    RELAY,
    TUNNEL
  }

  /** One user's projects, which {@code subscribers} and the primary store. */
  private record Group(TestUser owner, List<TestSite> subscribers, List<TrackedBranch> mains) {}

  @Option(names = "--sites", description = "2 to 9.")
  private int siteCount = SITE_NAMES.size();

  @Option(names = "--nodes", description = "Nodes in each site.")
  private int nodeCount = 1;

  @Option(
      names = "--cores",
      description = "Processors of each site; the clients get the rest. With 0, all share all.")
  private int coreCount;

  @Option(names = "--steps", split = ",")
  private Set<Step> steps = EnumSet.allOf(Step.class);

  @Option(names = "--rate", description = "Pushes a second at each replica.")
  private double pushRate = 10;

  @Option(names = "--git-rate", description = "Pushes a second of stock Git at the first replica.")
  private double gitRate = 15;

  @Option(names = "--cpu-rate", description = "Pushes a second while CPU time is measured.")
  private double cpuRate = 100;

  @Option(
      names = "--duration",
      description = "Length of the pushes; an eighth of it for each sample of CPU time.")
  private Duration duration = Duration.ofSeconds(30);

  @Option(names = "--samples", description = "Merges or relayed requests of each kind.")
  private int sampleCount = 7;

  @Option(names = "--warm-up", description = "Untimed pushes at each of the first two sites.")
  private int warmUpPushCount = 6000;

  @Option(names = "--jvm-option", description = "Adds a JVM option to the nodes.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--dir", description = "Directory for the servers' data.")
  private Path directory = Path.of(".legate", "benchmark");

  @Override
  public void run() {
    checkArgument(siteCount >= 2 && siteCount <= SITE_NAMES.size(), "--sites=%s", siteCount);
    try (TestCluster cluster =
        TestCluster.builder()
            .productionJvm()
            .sites(SITE_NAMES.subList(0, siteCount).toArray(String[]::new))
            .nodesPerSite(nodeCount)
            .parentDirectory(directory)
            .roundTripTime(Duration.ZERO)
            .jvmOptions("-XX:ActiveProcessorCount=" + Math.max(2, coreCount / nodeCount))
            .jvmOptions(jvmOptions.toArray(String[]::new))
            .start()) {
      confineSites(cluster);
      List<Group> groups = createGroups(cluster);
      // Its projects grow, and are repacked, so the other steps use none of them.
      Group loaded = createGroup(cluster, groups.getLast().subscribers());
      warmUp(cluster, loaded);
      if (steps.contains(Step.PUSH)) {
        measurePushes(cluster, loaded);
      }
      if (steps.contains(Step.CPU)) {
        measureCpuTime(cluster, groups);
      }
      if (steps.contains(Step.RELAY)) {
        measureRelay(cluster, groups.getFirst());
      }
      if (steps.contains(Step.MERGE)) {
        measureMerges(cluster, groups);
      }
      if (steps.contains(Step.TUNNEL) && siteCount > 2) {
        measureTunnel(cluster, groups.getLast());
      }
    }
  }

  private void confineSites(TestCluster cluster) {
    if (coreCount == 0) {
      return;
    }
    int firstCore = CoreSet.readFirstAllowedCore();
    int clientCoreCount = Runtime.getRuntime().availableProcessors() - siteCount * coreCount;
    checkArgument(clientCoreCount > 0, "--cores=%s leaves the clients no processor", coreCount);
    // The same for any number of sites, so that only the servers differ.
    int maxClientCoreCount =
        Runtime.getRuntime().availableProcessors() - SITE_NAMES.size() * coreCount;
    new CoreSet(
            firstCore + siteCount * coreCount,
            maxClientCoreCount > 0 ? maxClientCoreCount : clientCoreCount)
        .confine(ProcessHandle.current());
    for (int index = 0; index < siteCount; index++) {
      listProcesses(cluster, cluster.sites().get(index))
          .forEach(new CoreSet(firstCore + index * coreCount, coreCount)::confine);
    }
  }

  /** Returns groups with 0, 1, 2 and 4 subscribers, and one with all replicas. */
  private List<Group> createGroups(TestCluster cluster) {
    List<TestSite> replicas = cluster.sites().subList(1, siteCount);
    replicas.forEach(site -> runSiteCommand(cluster, "unsubscribe", site.name(), "*"));
    return IntStream.concat(
            IntStream.of(0, 1, 2, 4).filter(count -> count < replicas.size()),
            IntStream.of(replicas.size()))
        .mapToObj(count -> createGroup(cluster, replicas.subList(0, count)))
        .toList();
  }

  private static Group createGroup(TestCluster cluster, List<TestSite> subscribers) {
    TestUser owner = cluster.createUser("owner");
    Parallel.runAll(
        subscribers, site -> runSiteCommand(cluster, "subscribe", site.name(), owner.login()));
    List<TrackedBranch> mains = new ArrayList<>();
    for (int index = 0; index < PROJECT_COUNT; index++) {
      TestProject project = cluster.createProject(owner);
      TrackedBranch main = new TrackedBranch(owner, project, "main");
      main.push(cluster.primary());
      cluster.primary().api(owner).put(project.apiPath("/branches/main/protection"), Map.of());
      mains.add(main);
    }
    cluster.awaitConvergence();
    return new Group(owner, subscribers, mains);
  }

  private static void runSiteCommand(TestCluster cluster, String... arguments) {
    cluster
        .primary()
        .runCli(cluster.admin(), ObjectArrays.concat("site", arguments))
        .requireSuccess();
  }

  private void warmUp(TestCluster cluster, Group group) {
    Parallel.runAll(
        cluster.sites(),
        site -> {
          int count = cluster.sites().indexOf(site) < 2 ? warmUpPushCount : warmUpPushCount / 20;
          Parallel.runAll(
              createBranches(group, site).subList(0, PROJECT_COUNT),
              branch -> IntStream.range(0, count / PROJECT_COUNT).forEach(_ -> branch.push(site)));
        });
    LegateServer.awaitMaintenance(cluster);
    cluster.setRoundTripTime(ROUND_TRIP_TIME);
  }

  /** Every replica stores every project, and so applies the pushes of all others. */
  private void measurePushes(TestCluster cluster, Group group) {
    TestSite measured = cluster.sites().get(1);
    Phase phase = new Phase();
    List<TrackedBranch> allBranches = new ArrayList<>();
    for (TestSite site : group.subscribers()) {
      List<TrackedBranch> branches = createBranches(group, site);
      allBranches.addAll(branches.subList(0, 2));
      phase.addOperation(
          site.equals(measured) ? "light push" : "light push at the other replicas",
          pushRate,
          rotatePushes(branches, site));
    }
    try (StockGitProbe probe =
        new StockGitProbe(
            measured, group.owner(), group.mains().stream().map(TrackedBranch::project).toList())) {
      phase.addProbe("stock push", gitRate, probe::measurePush);
      phase.runFor(duration);
    }
    phase.latenciesByName().forEach((name, latencies) -> print(name, latencies));
    cluster.awaitConvergence();
    TrackedBranch.verifyAll(cluster, allBranches);
  }

  /**
   * Pushes at the primary, to the groups in turn, so that the compiler's progress favors none. The
   * figures include the primary's idle CPU time.
   */
  private void measureCpuTime(TestCluster cluster, List<Group> groups) {
    TestSite primary = cluster.primary();
    List<ProcessHandle> processes = listProcesses(cluster, primary);
    List<Latencies.Operation> pushes =
        groups.stream()
            .map(group -> rotatePushes(createBranches(group, primary), primary))
            .toList();
    ListMultimap<Integer, String> samples = MultimapBuilder.treeKeys().arrayListValues().build();
    LegateServer.awaitMaintenance(cluster);
    for (int round = 0; round < CPU_ROUND_COUNT; round++) {
      for (int index = 0; index < groups.size(); index++) {
        ProcessUsage start = ProcessUsage.read(processes);
        Latencies latencies = OpenLoop.run(cpuRate, duration.dividedBy(8), pushes.get(index));
        cluster.awaitConvergence();
        checkState(latencies.getFailureCount() == 0, "Pushes failed: %s", latencies);
        double millis =
            ProcessUsage.read(processes).computeCpuMillisPerOperation(start, latencies.getCount());
        samples.put(groups.get(index).subscribers().size(), "%.2f".formatted(millis));
      }
    }
    samples
        .asMap()
        .forEach((count, millis) ->
            System.out.printf("primary CPU, %d subscribers: %s ms a push%n", count, millis));
  }

  private void measureRelay(TestCluster cluster, Group unsubscribed) {
    TestSite site = cluster.sites().get(1);
    TrackedBranch branch = unsubscribed.mains().getFirst().fork("relayed");
    String path = branch.project().apiPath("/branches/main");
    print("relayed push", measureSamples(() -> branch.push(site)));
    print("relayed API read", measureSamples(() -> site.api(unsubscribed.owner()).get(path)));
    branch.verifyContent(site);
  }

  private void measureMerges(TestCluster cluster, List<Group> groups) {
    TestSite replica = cluster.sites().get(1);
    for (Group group : List.of(groups.get(1), groups.getLast()).stream().distinct().toList()) {
      for (TestSite site : List.of(cluster.primary(), replica)) {
        print(
            "merge at %s, %d subscribers".formatted(site.name(), group.subscribers().size()),
            measureMerge(cluster, group, site, site));
      }
      print(
          "merge at frankfurt of bangalore's review, %d subscribers"
              .formatted(group.subscribers().size()),
          measureMerge(cluster, group, replica, cluster.primary()));
    }
    if (siteCount > 2) {
      List<TestSite> others = cluster.sites().subList(2, siteCount);
      List<Runnable> merges = prepareMerges(cluster, groups.get(1), replica, replica);
      others.forEach(cluster::isolateSite);
      print("merge at bangalore while all other replicas are cut off", runMerges(merges));
      cluster.healLink();
      cluster.awaitConvergence();
    }
  }

  private Latencies measureMerge(TestCluster cluster, Group group, TestSite owner, TestSite site) {
    return runMerges(prepareMerges(cluster, group, owner, site));
  }

  /** Opens reviews at {@code owner}, and returns the requests that merge them at {@code site}. */
  private List<Runnable> prepareMerges(
      TestCluster cluster, Group group, TestSite owner, TestSite site) {
    List<Runnable> merges = new ArrayList<>();
    for (int index = 0; index <= sampleCount; index++) {
      TestProject project = group.mains().get(index % PROJECT_COUNT).project();
      RestClient api = owner.api(group.owner());
      String branch = owner.name() + "/" + UUID.randomUUID();
      String mainId = api.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
      api.post(project.apiPath("/git/refs"), Map.of("ref", "refs/heads/" + branch, "sha", mainId));
      api.put(
          project.apiPath("/contents/" + branch),
          Map.of("branch", branch, "message", "Add a file", "content", "YQo="));
      int number =
          api.post(
                  project.apiPath("/pulls"), Map.of("head", branch, "base", "main", "title", "Add"))
              .required("number")
              .asInt();
      merges.add(() ->
          checkState(
              site.api(group.owner())
                  .put(project.apiPath("/pulls/%d/merge".formatted(number)), Map.of())
                  .required("merged")
                  .asBoolean()));
    }
    cluster.awaitConvergence();
    return merges;
  }

  private Latencies runMerges(List<Runnable> merges) {
    Iterator<Runnable> remaining = merges.iterator();
    return measureSamples(() -> remaining.next().run());
  }

  private void measureTunnel(TestCluster cluster, Group group) {
    TestSite site = cluster.sites().get(1);
    TrackedBranch branch = group.mains().getFirst().fork("frankfurt/forwarded");
    print("forwarded push", measureSamples(() -> branch.push(site)));
    cluster.local().cutLink(List.of(cluster.primary().name(), site.name()));
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (TestSite end : List.of(site, cluster.primary())) {
      FederationBenchmark.waitUntil(
          "the tunnel", () -> cluster.sumMetric(end, "legate_link_tunneled") == nodeCount);
    }
    System.out.println("the tunnel carries requests after " + stopwatch);
    print("forwarded push through the tunnel", measureSamples(() -> branch.push(site)));
    cluster.awaitConvergence();
    stopwatch.reset().start();
    branch.fork(site.name() + "/large").tryPush(site, 40 << 20).requireAcknowledged();
    cluster.awaitConvergence();
    System.out.println("40 MiB reach all sites through the tunnel after " + stopwatch);
    branch.verifyContent(cluster.primary());
  }

  /** Runs {@code operation} once more beforehand. */
  private Latencies measureSamples(Latencies.Operation operation) {
    Latencies latencies = new Latencies();
    new Latencies().measure(operation);
    IntStream.range(0, sampleCount).forEach(_ -> latencies.measure(operation));
    return latencies;
  }

  private static List<TrackedBranch> createBranches(Group group, TestSite site) {
    return IntStream.range(0, BRANCH_COUNT)
        .mapToObj(index ->
            group.mains().get(index % PROJECT_COUNT).fork(site.name() + "/" + UUID.randomUUID()))
        .toList();
  }

  private static Latencies.Operation rotatePushes(List<TrackedBranch> branches, TestSite site) {
    AtomicInteger pushCount = new AtomicInteger();
    return () -> branches.get(pushCount.getAndIncrement() % branches.size()).push(site);
  }

  private static List<ProcessHandle> listProcesses(TestCluster cluster, TestSite site) {
    return site.nodes().stream()
        .map(node -> cluster.process(node).findHandle().orElseThrow())
        .toList();
  }

  private static void print(String name, Latencies latencies) {
    System.out.printf(
        "%s: p50 %.1f, p99 %.1f ms, n=%d, %d failed%n",
        name,
        latencies.getMillis(50),
        latencies.getMillis(99),
        latencies.getCount(),
        latencies.getFailureCount());
  }
}

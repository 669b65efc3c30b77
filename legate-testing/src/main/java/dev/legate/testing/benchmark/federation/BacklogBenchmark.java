package dev.legate.testing.benchmark.federation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.SiteUsage;
import dev.legate.testing.benchmark.ThreadUsage;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drains the backlog of a long cut, in both directions, while both sites are at peak load. */
@Command(name = "backlog", description = "Draining after a cut.")
public final class BacklogBenchmark extends FederationBenchmark {

  private static final String SENT_BYTES = "legate_stream_sent_bytes_total";

  private static final double PROBES_PER_SECOND = 4;

  @Mixin private final PeakLoad load = new PeakLoad();

  @Option(names = "--updates", description = "Pushes at the replica during the cut.")
  private int updateCount = 25_000;

  @Option(
      names = "--megabytes",
      description = "Their total size. The primary takes a fifth as much.")
  private int totalMegabytes = 3000;

  @Option(names = "--megabits", description = "Bandwidth of the link per second; 0 is unlimited.")
  private long linkMegabits = 200;

  @Option(names = "--restart", description = "Restarts every node before the drain.")
  private boolean restartsNodes;

  @Option(names = "--git-rate", description = "Pushes of stock Git per second at each site.")
  private double gitRate = 10;

  @Option(names = "--duration", description = "Length of each phase before the drain.")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--cut-duration",
      description = "Length of the phase between the backlog and its drain; --duration by default.")
  private Optional<Duration> cutDuration = Optional.empty();

  @Option(
      names = "--trace",
      description = "Times the stages of the slowest pushes with Flight Recorder.")
  private boolean tracesStages;

  @Option(
      names = "--no-fetch",
      description = "Verifies the backlog's branches at both sites without fetching their content.")
  private boolean skipsFetches;

  private final Map<TestSite, PushTrace> traces = new LinkedHashMap<>();

  @Override
  void runScenario(TestCluster cluster) {
    cluster.sites().forEach(site -> traces.put(site, new PushTrace(cluster, site)));
    runIfTracing(PushTrace::startRecording);
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = load.createProjectsWithoutDelay(cluster, user);
    TestProject idleProject = cluster.createProject(user);
    Backlog backlog = new Backlog(cluster, user, projects);
    UrgentWrites urgent = new UrgentWrites(cluster, user, projects.getFirst());
    cluster.setBandwidth(
        linkMegabits == 0 ? NetworkConditions.UNLIMITED_BANDWIDTH : linkMegabits * 1_000_000);

    try (StockGitProbe primaryGit = new StockGitProbe(cluster.primary(), user, projects);
        StockGitProbe replicaGit = new StockGitProbe(cluster.replica(), user, projects)) {
      Supplier<Phase> createPhase =
          () -> {
            Phase phase =
                load.createPhase((site, push) -> requireNonNull(traces.get(site)).tracePush(push));
            runIfTracing(trace -> trace.addEmptyRequests(phase));
            phase.addProbe(
                "stock Git at " + cluster.primary().name(), gitRate, primaryGit::measurePush);
            phase.addProbe(
                "stock Git at " + cluster.replica().name(), gitRate, replicaGit::measurePush);
            return phase;
          };
      Phase.Probe lagProbe = backlog.createLagProbe(idleProject);

      load.warmUp(duration);
      createPhase.get().runFor(duration.dividedBy(2));
      Phase connected = createPhase.get();
      connected.addProbe("lag", PROBES_PER_SECOND, lagProbe);
      Instant connectedStart = Instant.now();
      connected.runFor(duration);
      Range<Instant> connectedTime = Range.closed(connectedStart, Instant.now());
      report("connected", connected);

      cluster.cutLinkAndAwaitDetection();
      double meanBytes = totalMegabytes * 1e6 / updateCount;
      Backlog.Shape shape =
          meanBytes < 1e6
              ? Backlog.Shape.ofSmallUpdates(meanBytes)
              : Backlog.Shape.ofLargeUpdates(meanBytes);
      CompletableFuture<Duration> primaryBacklog =
          Backlog.startTimed(() -> backlog.pushUpdates(cluster.primary(), updateCount / 5, shape));
      backlog.pushUpdates(cluster.replica(), updateCount, shape);
      primaryBacklog.join();
      if (restartsNodes) {
        runIfTracing(PushTrace::stopRecording);
        restartNodes(cluster);
        runIfTracing(PushTrace::startRecording);
      }
      Phase cut = createPhase.get();
      cut.runFor(cutDuration.orElse(duration));
      report("cut", cut);

      Phase draining = createPhase.get();
      draining.addProbe("lag without backlog", PROBES_PER_SECOND, lagProbe);
      Instant drainStart = Instant.now();
      String rate = measureDrain(cluster, backlog, draining, urgent);
      summarizeTraces(connectedTime, Range.closed(drainStart, Instant.now()));
      reportSlowdowns(connected, draining);
      addSummary(
          rate + "; p99 in ms, connected and draining: " + describePushes(connected, draining));
    }

    cluster.awaitConvergence();
    if (skipsFetches) {
      backlog.verifyHistories();
    } else {
      backlog.verifyBranches();
    }
    urgent.verifyResults();
    load.verifyRefs();
  }

  private void runIfTracing(Consumer<PushTrace> action) {
    if (tracesStages) {
      traces.values().forEach(action);
    }
  }

  private void summarizeTraces(Range<Instant> connected, Range<Instant> draining) {
    runIfTracing(PushTrace::stopRecording);
    traces.forEach((site, trace) -> {
      addSummary(site.name() + ", slowest push of each second: " + trace.describeSeconds(draining));
      if (tracesStages) {
        addSummary("  slowest 1% connected: " + trace.describeSlowestPushes(connected));
        addSummary("  slowest 1% draining: " + trace.describeSlowestPushes(draining));
      }
    });
  }

  private static String describePushes(Phase connected, Phase draining) {
    return connected.latenciesByName().entrySet().stream()
        .filter(entry -> entry.getKey().contains(" at "))
        .map(entry -> {
          double before = entry.getValue().getMillis(99);
          double during =
              requireNonNull(draining.latenciesByName().get(entry.getKey())).getMillis(99);
          return "%s %.0f, %.0f (%.2fx)".formatted(entry.getKey(), before, during, during / before);
        })
        .collect(joining("; "));
  }

  private void reportSlowdowns(Phase connected, Phase draining) {
    connected
        .latenciesByName()
        .forEach((operation, before) -> {
          Latencies during = draining.latenciesByName().get(operation);
          if (during != null) {
            report(
                "draining over connected, %s p99".formatted(operation),
                during.getMillis(99) / before.getMillis(99));
          }
        });
  }

  /** Returns a description of the rate. */
  private String measureDrain(
      TestCluster cluster, Backlog backlog, Phase phase, UrgentWrites urgent) {
    JsonNode pending = backlog.readPeer(cluster.replica());
    double sentBytesBefore = cluster.sumMetric(cluster.replica(), SENT_BYTES);
    List<SiteUsage> usages =
        cluster.sites().stream().map(site -> new SiteUsage(site, cluster.admin())).toList();
    List<ThreadUsage> threadUsages =
        cluster.sites().stream()
            .map(site ->
                new ThreadUsage(
                    site.nodes().stream()
                        .map(node -> cluster.process(node).findHandle().orElseThrow())
                        .toList()))
            .toList();
    cluster.healLink();
    waitUntil("reconnection", backlog::isConnected);
    CompletableFuture<Duration> drain = Backlog.startTimed(backlog::awaitDrain);
    Map<String, CompletableFuture<Duration>> waits = new LinkedHashMap<>();
    urgent.listWritesByName().forEach((name, write) -> waits.put(name, Backlog.startTimed(write)));
    phase.runUntil(drain);
    Streams.forEachPair(
        usages.stream(),
        threadUsages.stream(),
        (usage, threads) -> {
          addSummary("Records at " + usage.formatSummary(updateCount));
          addSummary("  " + threads.formatSummary());
        });
    report("draining", phase);
    report("backlog records", pending.path("pendingRecords").asLong());
    report("backlog MB", pending.path("pendingBytes").asDouble() / 1e6);
    report("sent MB", (cluster.sumMetric(cluster.replica(), SENT_BYTES) - sentBytesBefore) / 1e6);
    report("drain s", drain.join().toMillis() / 1e3);
    report("drain Mbit/s", pending.path("pendingBytes").asDouble() * 8e3 / drain.join().toNanos());
    double linkPercent =
        computeLinkPercent(cluster, pending.path("pendingBytes").asLong(), drain.join());
    report("drain % of the link", linkPercent);
    waits.forEach(
        (name, wait) -> report("busiest project, " + name + " s", wait.join().toMillis() / 1e3));
    return "Drained in %.1f s, at %.0f%% of the link"
        .formatted(drain.join().toMillis() / 1e3, linkPercent);
  }
}

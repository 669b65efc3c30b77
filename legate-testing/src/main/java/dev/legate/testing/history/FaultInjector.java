package dev.legate.testing.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.CommandException;
import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.history.Fault.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Injects one fault at a time. Each site and the link have their own injector, so faults overlap
 * between them. A site recovers fully between faults, so it never lacks more than one disk.
 */
final class FaultInjector {
  static final Set<Kind> SITE_FAULTS = EnumSet.range(Kind.KILL_NODE, Kind.STALE_MAJORITY);
  static final Set<Kind> LINK_FAULTS = EnumSet.range(Kind.CUT_LINK, Kind.FLAP_LINK);

  private static final int FLAP_COUNT = 4;

  private final TestCluster cluster;
  private final TestSite site;
  private final FaultSchedule schedule;
  private final Recorder recorder;
  private final RandomGenerator random;

  FaultInjector(
      TestCluster cluster,
      TestSite site,
      FaultSchedule schedule,
      Recorder recorder,
      RandomGenerator random) {
    this.cluster = cluster;
    this.site = site;
    this.schedule = schedule;
    this.recorder = recorder;
    this.random = random;
  }

  /** Injects the next fault, undoes it and waits for recovery. */
  void injectFault() {
    Kind kind = schedule.drawKind();
    List<TestNode> nodes = shuffle(site.nodes());
    TestNode node = nodes.getFirst();
    Runnable undo =
        switch (kind) {
          case KILL_NODE -> killNode(node);
          case PAUSE_NODE -> pauseNode(node);
          case ISOLATE_NODE -> isolateNode(node);
          case WIPE_NODE -> wipeNode(node);
          case ROLL_BACK_NODE -> rollBackNode(node);
          case CRASH_SITE -> crashSite();
          case STALE_MAJORITY -> startStaleMajority(node, nodes.get(1));
          case CUT_LINK -> cutLink();
          case CUT_LINK_ONE_WAY -> cutLinkOneWay();
          case FLAP_LINK -> flapLink();
        };
    long startNanos = recorder.getElapsedNanos();
    boolean isSiteFault = SITE_FAULTS.contains(kind);
    sleepBetween(500, isSiteFault ? 4_000 : 10_000);
    String target = isSiteFault ? node.name() : "link";
    recorder.addFault(new Fault(kind, target, startNanos, recorder.getElapsedNanos()));
    undo.run();
    if (isSiteFault) {
      awaitRecovery();
      sleepBetween(1_000, 5_000);
      awaitRecovery();
    } else {
      sleepBetween(4_000, 12_000);
    }
  }

  private Runnable killNode(TestNode node) {
    cluster.process(node).kill();
    return () -> cluster.startNode(node);
  }

  private Runnable pauseNode(TestNode node) {
    cluster.process(node).pause();
    return cluster.process(node)::resume;
  }

  private Runnable isolateNode(TestNode node) {
    cluster.isolateNode(node);
    return () -> cluster.reconnectNode(node);
  }

  private Runnable wipeNode(TestNode node) {
    cluster.wipeNode(node);
    return () -> cluster.startNode(node);
  }

  private Runnable rollBackNode(TestNode node) {
    saveDisk(node);
    cluster.rollBackDisk(node);
    return () -> cluster.startNode(node);
  }

  private Runnable crashSite() {
    cluster.killSite(site);
    return () -> site.nodes().forEach(cluster::startNode);
  }

  /** Leaves a majority running in which no node has the latest writes. It must not elect. */
  private Runnable startStaleMajority(TestNode damaged, TestNode lagging) {
    boolean isRollback = random.nextBoolean();
    if (isRollback) {
      saveDisk(damaged);
    }
    cluster.process(lagging).kill();
    sleepBetween(3_000, 4_000);
    cluster.killSite(site);
    if (isRollback) {
      cluster.rollBackDisk(damaged);
    } else {
      cluster.wipeNode(damaged);
    }
    List<TestNode> majority = List.of(damaged, lagging);
    majority.forEach(cluster::startNode);
    Polling.waitUntil(
        ClusterClient.TIMEOUT,
        () ->
            majority.stream()
                .allMatch(node ->
                    node.anonymousApi().isAvailable("/healthz")
                        || !cluster.process(node).isRunning()));
    sleepBetween(2_000, 3_000);
    return () -> site.nodes().forEach(cluster::startNode);
  }

  private Runnable cutLink() {
    cluster.cutLink();
    return cluster::healLink;
  }

  private Runnable cutLinkOneWay() {
    List<TestSite> sites = shuffle(cluster.sites());
    cluster.cutLinkOneWay(sites.get(0), sites.get(1));
    return cluster::healLink;
  }

  /** Alternates cuts with healthy intervals of about the length of one handoff or forward. */
  private Runnable flapLink() {
    for (int index = 0; index < FLAP_COUNT; index++) {
      cluster.cutLink();
      sleepBetween(100, 4_000);
      cluster.healLink();
      sleepBetween(50, 1_000);
    }
    return cutLink();
  }

  /** Restarts {@code node} to copy its data, and lets it acknowledge writes beyond that copy. */
  private void saveDisk(TestNode node) {
    cluster.process(node).kill();
    cluster.saveDisk(node);
    cluster.startNode(node);
    awaitRecovery();
    sleepBetween(1_000, 2_000);
  }

  private void awaitRecovery() {
    if (!Polling.waitUntil(ClusterClient.TIMEOUT, this::hasRecovered)) {
      throw new AssertionError(
          "%s did not recover in %s: %s"
              .formatted(site.name(), ClusterClient.TIMEOUT, listProblems()));
    }
  }

  private boolean hasRecovered() {
    for (TestNode node : site.nodes()) {
      if (!cluster.process(node).isRunning()) {
        recorder.addViolation(
            Violation.of(
                Promise.RECOVERY, "A node exited on its own", cluster.process(node).getLogFile()));
        cluster.startNode(node);
      }
    }
    return site.nodes().stream().allMatch(TestNode::isReady) && listProblems().isEmpty();
  }

  /** Readiness alone is not enough: a node is ready while it proxies for a stuck replica. */
  private List<String> listProblems() {
    try {
      return site.api(cluster.admin()).get("/api/legate/v1/nodes").findValues("problems").stream()
          .filter(problems -> !problems.isEmpty())
          .map(String::valueOf)
          .toList();
    } catch (CommandException e) {
      return List.of(e.toString());
    }
  }

  private <T> List<T> shuffle(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private void sleepBetween(int minMillis, int maxMillis) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(minMillis, maxMillis)));
  }
}

package dev.legate.testing.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.DiskFault;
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
import java.util.concurrent.locks.Lock;
import java.util.random.RandomGenerator;

/**
 * Injects one fault at a time. Each site and the link have their own injector, so faults overlap
 * between them. A site recovers fully between faults, so it never lacks more than one disk.
 */
final class FaultInjector {
  static final Set<Kind> SITE_FAULTS = EnumSet.range(Kind.KILL_NODE, Kind.RESTORE_SITE);
  static final Set<Kind> LINK_FAULTS = EnumSet.range(Kind.CUT_LINK, Kind.BREAK_ONE_LINK);

  private static final Set<Kind> NODE_FAULTS =
      EnumSet.range(Kind.KILL_NODE, Kind.RESTART_SECOND_NODE);
  private static final int FLAP_COUNT = 4;
  private static final long THROTTLED_BITS_PER_SECOND = 500_000;
  private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

  private final TestCluster cluster;
  private final SiteOperator operator;
  private final Workspace workspace;
  private final FaultSchedule schedule;
  private final Recorder recorder;
  private final RandomGenerator random;

  FaultInjector(
      TestCluster cluster,
      Workspace workspace,
      TestSite site,
      FaultSchedule schedule,
      Recorder recorder,
      RandomGenerator random) {
    this.cluster = cluster;
    operator = new SiteOperator(cluster, site, workspace, recorder);
    this.workspace = workspace;
    this.schedule = schedule;
    this.recorder = recorder;
    this.random = random;
  }

  /** Injects the next fault, undoes it and waits for recovery. */
  void injectFault() {
    schedule
        .drawKind()
        .map(this::replaceIfNoSpareNode)
        .ifPresentOrElse(this::injectFaultUnderLock, () -> sleepBetween(1_000, 5_000));
  }

  private void injectFaultUnderLock(Kind kind) {
    Lock lock = schedule.getLock(kind);
    lock.lock();
    try {
      if (schedule.hasEnded()) {
        return;
      }
      if (kind.involvesAllSites()) {
        runProcedure(kind);
      } else {
        injectFault(kind);
      }
    } finally {
      lock.unlock();
    }
  }

  private void runProcedure(Kind kind) {
    long startNanos = recorder.getElapsedNanos();
    SiteProcedures procedures = new SiteProcedures(cluster, workspace, recorder, random);
    List<Fault.Fork> forks = new ArrayList<>();
    switch (kind) {
      case FAIL_OVER -> procedures.failOverAndBack();
      case LOSE_PRIMARY -> forks.addAll(procedures.loseBothPrimaries());
      case LOSE_REPLICA -> forks.add(procedures.loseReplica());
      case SWITCH_OVER -> procedures.switchOverAndBack();
      default -> throw new IllegalArgumentException("Not a procedure: " + kind);
    }
    List<String> servingNodes =
        kind == Kind.SWITCH_OVER
            ? workspace.membership().listAllMembers().stream().map(TestNode::name).toList()
            : List.of();
    recorder.addFault(
        new Fault(kind, "sites", startNanos, recorder.getElapsedNanos(), servingNodes, forks));
    awaitSiteRecovery();
  }

  private void awaitSiteRecovery() {
    operator.awaitRecovery();
    sleepBetween(1_000, 5_000);
    operator.awaitRecovery();
  }

  private void injectFault(Kind kind) {
    List<TestNode> nodes = shuffle(operator.getMembers().nodes());
    TestNode node = nodes.getFirst();
    Runnable undo =
        switch (kind) {
          case KILL_NODE -> killNode(node);
          case STOP_NODE -> stopNode(node);
          case PAUSE_NODE, FREEZE_NODE -> pauseNode(node);
          case DELAY_NODE -> delayNode(node);
          case ISOLATE_NODE -> isolateNode(node);
          case SEPARATE_NODES -> separateNodes(node, nodes.get(1));
          case CUT_NODE_LINK -> cutNodeLink(node);
          case WIPE_NODE -> wipeNode(node);
          case ROLL_BACK_NODE -> rollBackNode(node);
          case SLOW_DISK -> injectDiskFault(node, DiskFault.SLOW_SYNC);
          case HANG_DISK -> injectDiskFault(node, DiskFault.HUNG_SYNC);
          case FAIL_DISK ->
              injectDiskFault(
                  node, random.nextBoolean() ? DiskFault.FAILED_SYNC : DiskFault.FAILED_WRITE);
          case FILL_DISK -> injectDiskFault(node, DiskFault.FULL);
          case RESTART_SECOND_NODE -> restartSecondNode(nodes);
          case CRASH_SITE -> crashSite();
          case STALE_MAJORITY -> startStaleMajority(node, nodes.get(1));
          case ADD_AND_REMOVE_NODE -> addAndRemoveNode(node);
          case REPLACE_NODE -> replaceNode(node);
          case RESTORE_SITE -> restoreSite();
          case CUT_LINK -> cutLink();
          case CUT_LINK_ONE_WAY -> cutLinkOneWay();
          case THROTTLE_LINK -> throttleLink();
          case FLAP_LINK -> flapLink();
          case BREAK_ONE_LINK -> breakOneLink();
          case FAIL_OVER,
              LOSE_PRIMARY,
              LOSE_REPLICA,
              SWITCH_OVER,
              MOVE_PROJECT,
              CHANGE_SUBSCRIPTION ->
              throw new IllegalArgumentException("Not a fault with an undo step: " + kind);
        };
    long startNanos = recorder.getElapsedNanos();
    boolean isSiteFault = SITE_FAULTS.contains(kind);
    switch (kind) {
      // A site needs about five seconds to route around a slow node.
      case FREEZE_NODE, DELAY_NODE, SLOW_DISK -> sleepBetween(5_000, 12_000);
      // A node takes several seconds to notice a hung disk or a silent connection.
      case SEPARATE_NODES, CUT_NODE_LINK, HANG_DISK -> sleepBetween(500, 10_000);
      // The shorter ones end while the tunnel opens.
      case BREAK_ONE_LINK -> sleepBetween(2_000, 40_000);
      default -> sleepBetween(500, isSiteFault ? 4_000 : 10_000);
    }
    String target = isSiteFault ? node.name() : "link";
    if (kind == Kind.RESTORE_SITE) {
      operator.awaitRestore();
      target = node.site();
    }
    List<String> servingNodes =
        NODE_FAULTS.contains(kind)
            ? nodes.stream().skip(kind == Kind.SEPARATE_NODES ? 0 : 1).map(TestNode::name).toList()
            : List.of();
    recorder.addFault(
        new Fault(kind, target, startNanos, recorder.getElapsedNanos(), servingNodes, List.of()));
    undo.run();
    if (isSiteFault) {
      awaitSiteRecovery();
    } else {
      sleepBetween(4_000, 12_000);
    }
  }

  private Kind replaceIfNoSpareNode(Kind kind) {
    boolean needsSpareNode = kind == Kind.ADD_AND_REMOVE_NODE || kind == Kind.REPLACE_NODE;
    return needsSpareNode && !operator.hasSpareNode() ? Kind.WIPE_NODE : kind;
  }

  private Runnable killNode(TestNode node) {
    cluster.process(node).kill();
    return () -> cluster.startNode(node);
  }

  private Runnable stopNode(TestNode node) {
    cluster.process(node).stop();
    return () -> cluster.startNode(node);
  }

  private Runnable pauseNode(TestNode node) {
    cluster.process(node).pause();
    return cluster.process(node)::resume;
  }

  private Runnable delayNode(TestNode node) {
    RepeatingTasks stalls = new RepeatingTasks(recorder);
    stalls.startTask(() -> {
      cluster.isolateNode(node);
      Uninterruptibles.sleepUninterruptibly(RETRANSMISSION_TIMEOUT);
      cluster.reconnectNode(node);
      Uninterruptibles.sleepUninterruptibly(RETRANSMISSION_TIMEOUT);
    });
    return stalls::close;
  }

  private Runnable isolateNode(TestNode node) {
    cluster.isolateNode(node);
    return () -> cluster.reconnectNode(node);
  }

  private Runnable separateNodes(TestNode first, TestNode second) {
    cluster.separateNodes(first, second);
    return () -> cluster.reconnectNode(first);
  }

  private Runnable cutNodeLink(TestNode node) {
    cluster.cutLink(node);
    return () -> cluster.healLink(node);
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

  private Runnable injectDiskFault(TestNode node, DiskFault fault) {
    cluster.disk(node).injectFault(fault);
    return cluster.disk(node)::clearFault;
  }

  private Runnable restartSecondNode(List<TestNode> nodes) {
    List<TestNode> survivors = nodes.subList(1, 3);
    TestNode second = survivors.getFirst();
    boolean isRollback = random.nextBoolean();
    if (isRollback) {
      saveDisk(second);
    }
    Runnable undo = killNode(nodes.getFirst());
    operator.awaitExclusion(survivors);
    cluster.process(second).kill();
    if (isRollback) {
      cluster.rollBackDisk(second);
    } else if (random.nextBoolean()) {
      cluster.wipeNode(second);
    }
    cluster.startNode(second);
    operator.awaitExclusion(survivors);
    return undo;
  }

  private Runnable crashSite() {
    cluster.killSite(operator.getMembers());
    return () -> operator.getMembers().nodes().forEach(cluster::startNode);
  }

  /** Leaves a majority running in which no node has the latest writes. It must not elect. */
  private Runnable startStaleMajority(TestNode damaged, TestNode lagging) {
    boolean isRollback = random.nextBoolean();
    if (isRollback) {
      saveDisk(damaged);
    }
    cluster.process(lagging).kill();
    sleepBetween(3_000, 4_000);
    cluster.killSite(operator.getMembers());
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
    return () -> operator.getMembers().nodes().forEach(cluster::startNode);
  }

  private Runnable addAndRemoveNode(TestNode removedNode) {
    operator.addSpareNode();
    if (random.nextBoolean()) {
      operator.awaitRecovery();
    }
    return () -> operator.removeNode(removedNode);
  }

  private Runnable replaceNode(TestNode node) {
    cluster.wipeNode(node);
    return () -> operator.replaceWithSpareNode(node);
  }

  /**
   * Destroys the site at a moment when the backup or a peer has each acknowledged write, so that no
   * loss is excused.
   */
  private Runnable restoreSite() {

    boolean isBackupOutdated = random.nextInt(3) > 0;
    operator.createBackup();
    String hookPath = operator.createHook();
    sleepBetween(1_000, 4_000);
    Lock clientPauseLock = workspace.requestLock().writeLock();
    clientPauseLock.lock();
    try {
      if (isBackupOutdated) {

        cluster.awaitConvergence();
      } else {
        operator.createBackup();
      }
      cluster.killSite(operator.getMembers());
    } finally {
      clientPauseLock.unlock();
    }

    operator.restoreBackup(
        isBackupOutdated
            ? shuffle(operator.listManifests()).getFirst()
            : operator.getBackupDirectory());
    return () -> {
      operator.deleteRestoredHook(hookPath);
      schedule.endRestore();
    };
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

  private Runnable breakOneLink() {
    List<TestSite> replicas = cluster.sites().subList(1, cluster.sites().size());
    cluster.local().cutLink(List.of(cluster.primary().name(), shuffle(replicas).getFirst().name()));
    return cluster::healLink;
  }

  private Runnable throttleLink() {
    long bitsPerSecond = cluster.local().getNetworkConditions().bitsPerSecond();
    cluster.setBandwidth(THROTTLED_BITS_PER_SECOND);
    return () -> cluster.setBandwidth(bitsPerSecond);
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
    operator.awaitRecovery();
    sleepBetween(1_000, 2_000);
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

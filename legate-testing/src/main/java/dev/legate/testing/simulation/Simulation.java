package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.TrimLog;
import dev.legate.core.ref.RefNames;
import dev.legate.core.request.RepeatableIds;
import dev.legate.federation.stream.Receiver;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One seeded run of the real state machine at several sites under network faults, crashes and one
 * kind of disaster. Safety is checked after every step, and convergence after healing.
 */
public final class Simulation {
  private enum Disaster {
    NONE,
    RESTORE,
    RETIREMENT,
    LATE_JOIN,
    /** Promotions, rejoins, retirements, restores and empty disks, at two to five sites. */
    FAILOVERS
  }

  private enum Mode {
    PLAIN,
    SETTINGS_CHANGES,
    PROVISIONAL_BRANCHES
  }

  /** The series of an operator's commands that a run includes. */
  private enum Operation {
    FAILOVERS,
    SWITCHOVERS,
    SUBSCRIPTIONS
  }

  private static final int STEP_COUNT = 1000;
  private static final int MAX_DRAIN_STEP_COUNT = 1000;
  private static final int MEAN_STEPS_PER_MOVE = 300;
  private static final int STEPS_PER_OVERTAKING_CHECK = 50;

  /** One step is one millisecond. Requests end long before their IDs are trimmed. */
  private static final int REQUEST_TIMEOUT_MILLIS = 100;

  private static final int RETENTION_MILLIS = 400;
  private static final int MAX_RESTORE_COUNT = 8;
  private static final int NODES_PER_SITE = 2;

  private final Random random;

  /** Separate, so that moves do not change the rest of a seed's schedule. */
  private final Random moveRandom;

  private final boolean switchesOver;
  private final boolean changesSubscriptions;
  private final boolean changesSettings;
  private final boolean createsProvisionalBranches;
  private final List<String> refNames;
  private final Disaster disaster;
  private final Installation installation;
  private final SimulatedNetwork network;
  private final Workload workload;
  private final Failovers failovers;
  private final OvertakingCheck overtaking;
  private final HandoffPolicy.Mode handoffMode;
  private final double earlyProbability;

  // What a site keeps only in memory, and so loses in a crash.
  private final List<SimulatedRequest> requests = new ArrayList<>();
  private final Map<SimulatedNetwork.Route, SimulatedStream> streams = new HashMap<>();

  private final Map<SimulatedSite, List<SimulatedReceiver>> receivers = new LinkedHashMap<>();

  private long timeMillis;
  private int restoreCount;

  private Simulation(long seed, Mode mode, Set<Operation> operations) {
    boolean failsOver = operations.contains(Operation.FAILOVERS);
    switchesOver = operations.contains(Operation.SWITCHOVERS);
    changesSubscriptions = operations.contains(Operation.SUBSCRIPTIONS);
    changesSettings = mode == Mode.SETTINGS_CHANGES;
    createsProvisionalBranches = mode == Mode.PROVISIONAL_BRANCHES;
    refNames = changesSettings ? Workload.REF_NAMES_WITH_QUEUE : Workload.REF_NAMES;
    // Consecutive seeds would otherwise start with nearly equal draws.
    random = new Random(new SplittableRandom(seed).nextLong());
    moveRandom = new Random(new SplittableRandom(~seed).nextLong());
    workload = new Workload(random, refNames);
    overtaking = new OvertakingCheck(seed);
    network = new SimulatedNetwork(random);
    disaster =
        failsOver
            ? Disaster.FAILOVERS
            : !operations.isEmpty()
                ? Disaster.NONE
                : workload.choose(
                    List.of(
                        Disaster.NONE, Disaster.RESTORE, Disaster.RETIREMENT, Disaster.LATE_JOIN));
    handoffMode =
        workload.choose(
            List.of(
                HandoffPolicy.Mode.NEVER, HandoffPolicy.Mode.ADAPTIVE, HandoffPolicy.Mode.ALWAYS));
    earlyProbability = workload.choose(List.of(0.0, 0.5, 0.9));
    int siteCount =
        disaster == Disaster.LATE_JOIN ? 2 : 2 + random.nextInt(operations.isEmpty() ? 2 : 4);
    // Only a project without branches accepts a default branch that has no lease row.
    installation =
        changesSettings && random.nextBoolean()
            ? Installation.createEmpty(siteCount)
            : Installation.create(siteCount);
    failovers = new Failovers(installation, network, seed, this::destroyNodes);
    if (changesSettings) {
      installation.setDelegatedScope(workload.choose(Workload.DELEGATED_SCOPES));
      installation.delegation().assignTo(workload.choose(installation.sites()).name());
    }
  }

  /**
   * Runs one seed and returns the count of requests that took effect.
   *
   * @throws Violation naming the seed and the step at which a promise was broken
   */
  public static int run(long seed) {
    return simulate(seed, Mode.PLAIN).installation.ledger().getRecords().size();
  }

  /**
   * Like {@link #run}, with frequent changes of protection rules, merge queues and the default
   * branch in and around the delegated scope.
   */
  public static int runWithSettingsChanges(long seed) {
    return simulate(seed, Mode.SETTINGS_CHANGES).installation.ledger().getRecords().size();
  }

  /** Adds a series of promotions, rejoins and restores. The seed selects one of the other modes. */
  public static int runWithFailovers(long seed) {
    Mode mode = Mode.values()[Math.floorMod(seed, Mode.values().length)];
    return simulate(seed, mode, Set.of(Operation.FAILOVERS))
        .installation
        .ledger()
        .getRecords()
        .size();
  }

  /**
   * Adds a series of switchovers, and returns their count. The seed selects one of the other modes,
   * and every second one also has the disasters of {@link #runWithFailovers}.
   */
  public static int runWithSwitchovers(long seed) {
    Mode mode = Mode.values()[Math.floorMod(seed, Mode.values().length)];
    Set<Operation> operations =
        seed % 2 == 1
            ? Set.of(Operation.SWITCHOVERS, Operation.FAILOVERS)
            : Set.of(Operation.SWITCHOVERS);
    return simulate(seed, mode, operations).failovers.switchoverCount();
  }

  /**
   * Adds changes of subscriptions, and returns how often a site joined again. The seed selects one
   * of the other modes, and whether the run has failovers and switchovers.
   */
  public static int runWithSubscriptions(long seed) {
    Mode mode = Mode.values()[Math.floorMod(seed, Mode.values().length)];
    Set<Operation> operations = EnumSet.of(Operation.SUBSCRIPTIONS);
    if ((seed & 1) != 0) {
      operations.add(Operation.FAILOVERS);
    }
    if ((seed & 2) != 0) {
      operations.add(Operation.SWITCHOVERS);
    }
    return simulate(seed, mode, operations)
        .installation
        .primary()
        .view()
        .state()
        .getSitesList()
        .stream()
        .mapToInt(SiteState::getJoinCount)
        .sum();
  }

  /**
   * Like {@link #run}, with pushes that can become provisional. Returns the count of those that
   * did.
   */
  public static int runWithProvisionalBranches(long seed) {
    return SimulatedClaims.listCreatedAliases(
            simulate(seed, Mode.PROVISIONAL_BRANCHES).installation)
        .size();
  }

  /** Runs one seed, and returns for each site a hash of every command and result, in order. */
  static List<Integer> hashTraces(long seed) {
    return simulate(seed, Mode.PLAIN).installation.sites().stream()
        .map(SimulatedSite::traceHash)
        .toList();
  }

  private static Simulation simulate(long seed, Mode mode) {
    return simulate(seed, mode, Set.of());
  }

  private static Simulation simulate(long seed, Mode mode, Set<Operation> operations) {
    Simulation simulation = new Simulation(seed, mode, operations);
    try {
      simulation.runSteps();
    } catch (Violation | RuntimeException e) {
      throw new Violation(
          "seed=%d, mode=%s, step=%d, disaster=%s, operations=%s: %s"
              .formatted(
                  seed,
                  mode,
                  simulation.timeMillis,
                  simulation.disaster,
                  operations,
                  e.getMessage()),
          e);
    }
    return simulation;
  }

  private void runSteps() {
    for (timeMillis = 1; timeMillis <= STEP_COUNT; timeMillis++) {
      if (timeMillis % STEPS_PER_OVERTAKING_CHECK == 0) {
        overtaking.checkRandomCommand(installation, timeMillis);
      }
      long recordCount = installation.recordCount();
      runStep();
      receivers.values().forEach(nodes -> nodes.forEach(node -> node.runStep(timeMillis, random)));
      if (switchesOver) {
        failovers.trySwitchover();
      }
      if (changesSubscriptions) {
        failovers.advanceSubscriptions();
      }
      if (disaster == Disaster.FAILOVERS || installation.hasOperations()) {
        failovers.runStep(disaster == Disaster.FAILOVERS, timeMillis);
      }
      advanceDelegation();
      installation.sites().forEach(this::moveProjectIfDue);
      if (installation.recordCount() != recordCount) {
        Promises.checkSafety(installation, Workload.REF_NAMES);
        SimulatedClaims.checkAliases(installation);
      }
    }
    drainReplicators();
    Promises.checkRecovery(installation, Workload.REF_NAMES);
  }

  private void runStep() {
    requests.removeIf(request ->
        request.isFinished() || timeMillis - request.startMillis() > REQUEST_TIMEOUT_MILLIS);
    SimulatedSite site = workload.choose(installation.sites());
    var route = new SimulatedNetwork.Route(site, workload.choose(installation.listPeers(site)));
    int percentile = random.nextInt(100);
    if (percentile < 46) {
      network.deliverMessage();
    } else if (percentile < 60) {
      if (random.nextDouble() < earlyProbability) {
        sendEarlyRecords(route);
      } else {
        getStream(route).runStep(network, timeMillis);
      }
    } else if (percentile < 65) {
      getStream(route).runStep(network, timeMillis);
    } else if (percentile < 88) {
      startCommand(site, percentile < 81);
    } else if (percentile < 94) {
      if (!requests.isEmpty()) {
        workload.choose(requests).startAttempt();
      }
    } else if (percentile < 97) {
      boolean cut = random.nextInt(3) == 0;
      network.setCut(route, cut);
      network.setCut(route.reverse(), cut && random.nextBoolean());
    } else if (percentile < 98) {
      crash(site);
    } else {
      advanceDisaster(site);
    }
  }

  /** Transfers begin early, while the scope is still likely to have no row. */
  private void advanceDelegation() {
    SimulatedDelegation delegation = installation.delegation();
    SimulatedSite site = workload.choose(installation.sites());
    if (timeMillis == 1 || random.nextInt(100) == 0) {
      delegation.beginTransfer(installation, site.name());
    } else if (random.nextInt(4) == 0
        && !delegation.advanceTransfer(installation, site)
        && random.nextInt(8) == 0) {
      delegation.tryClaim(installation, site);
    }
  }

  private void moveProjectIfDue(SimulatedSite site) {
    if (moveRandom.nextInt(MEAN_STEPS_PER_MOVE) == 0 && site.view().exists()) {
      site.moveProject(moveRandom);
    }
  }

  private void startCommand(SimulatedSite site, boolean fromUser) {
    if (!site.servesRequests()) {
      return;
    }
    if (!fromUser) {
      Command.Builder command =
          changesSettings && site.view().isPrimary() && random.nextBoolean()
              ? workload.createSettingsChange()
              : workload.createOperatorCommand(site.view());
      installation.execute(site, command.setTimeMillis(timeMillis));
      return;
    }
    List<String> unreachableSites =
        installation.listPeers(site).stream()
            .filter(peer -> network.isCut(new SimulatedNetwork.Route(peer, site)))
            .map(SimulatedSite::name)
            .toList();
    Command command =
        (createsProvisionalBranches && random.nextInt(4) > 0
                ? createBranchCommand(site)
                : workload.createUserCommand(site.view(), unreachableSites))
            .setRequestId(
                timeMillis % 2 == 0
                    ? RepeatableIds.deriveId("key-" + timeMillis)
                    : "request-" + timeMillis)
            .setTimeMillis(timeMillis)
            .build();
    SimulatedRequest request =
        new SimulatedRequest(installation, network, site, command, handoffMode);
    requests.add(request);
    request.startAttempt();
  }

  /** Returns a step of a claim, or a push that can start one. */
  private Command.Builder createBranchCommand(SimulatedSite site) {
    List<Command.Builder> claims = SimulatedClaims.planCommands(site);
    if (!claims.isEmpty() && random.nextBoolean()) {
      return workload.choose(claims);
    }
    String newId =
        random.nextInt(3) == 0 ? "" : Commands.formatObjectId(Integer.MAX_VALUE + timeMillis);
    String name = workload.choose(refNames.stream().filter(RefNames::isBranch).toList());
    Command.Builder push =
        SimulatedClaims.createPush(installation, site, 2 + random.nextInt(3), name, newId);
    if (!newId.isEmpty() && random.nextInt(4) == 0) {
      Commands.requestReview(push.getPushBuilder().getUpdatesBuilder(0), "");
    }
    if (site.isServing() && !site.view().isLeaving()) {
      SimulatedClaims.checkCreationIsLocal(site, push);
    }
    return push;
  }

  private SimulatedStream getStream(SimulatedNetwork.Route route) {
    streams.values().removeIf(stream -> !stream.isCurrent());
    return streams.computeIfAbsent(
        route, _ -> new SimulatedStream(installation, route, () -> chooseNode(route.receiver())));
  }

  private Receiver chooseNode(SimulatedSite site) {
    return workload
        .choose(
            receivers.computeIfAbsent(
                site,
                _ ->
                    Stream.generate(() -> new SimulatedReceiver(installation, site))
                        .limit(NODES_PER_SITE)
                        .toList()))
        .receiver();
  }

  /** Requires the replicators to finish by themselves, from whatever state the faults left. */
  private void drainReplicators() {
    boolean active = true;
    for (long step = timeMillis; active; step++) {
      Violation.check(
          step < timeMillis + MAX_DRAIN_STEP_COUNT,
          "P1: a stream is stalled on a healthy link: %s",
          installation.sites());
      long recordCount = installation.recordCount();
      active = false;
      for (SimulatedSite site : installation.sites()) {
        active |=
            installation.hasOperations()
                && SimulatedOperator.withHealthyLinks(installation).advanceSite(site);
        for (SimulatedSite peer : installation.listPeers(site)) {
          active |= installation.deliverNextRecord(site, peer, CATALOG_ID);
          active |=
              installation.hasStream(site, peer, SimulatedSite.PROJECT_ID)
                  // A restored site stops its copy once a peer has proved that it lost records.
                  && !(site.isDetached() && site.view().log().state().getRolledBack())
                  && !Installation.isSnapshotBlocked(site, peer)
                  && !Installation.hasHandedOver(peer, site)
                  && getStream(new SimulatedNetwork.Route(site, peer)).runHealthyStep(step);
        }
      }
      for (SimulatedReceiver node : Iterables.concat(receivers.values())) {
        node.runHealthyStep(step);
      }
      active |= installation.recordCount() > recordCount;
    }
  }

  /** Sends what one name depends on in two parts, either of which may be lost or delayed. */
  private void sendEarlyRecords(SimulatedNetwork.Route route) {
    if (!route.sender().isServing() || installation.isRetired(route.receiver())) {
      return;
    }
    ApplyEarly whole =
        Installation.selectEarlyRecords(route.sender(), route.receiver(), workload.chooseSubject());
    List<ByteString> records = whole.getEncodedRecordsList();
    List<ByteString> head = records.subList(0, random.nextInt(records.size() + 1));
    ApplyEarly first = whole.toBuilder().clearEncodedRecords().addAllEncodedRecords(head).build();
    ApplyEarly second =
        whole.toBuilder()
            .clearEncodedRecords()
            .addAllEncodedPrerequisites(head)
            .addAllEncodedRecords(records.subList(head.size(), records.size()))
            .build();
    for (ApplyEarly part : List.of(first, second)) {
      network.sendDatagram(
          route, () -> installation.applyEarly(route.sender(), route.receiver(), part, timeMillis));
    }
  }

  private void crash(SimulatedSite site) {
    requests.removeIf(request -> request.entrySite().equals(site));
    streams.keySet().removeIf(route -> route.sender().equals(site));
    receivers.remove(site);
  }

  /** Messages from and to the destroyed nodes end with their connections. */
  private void destroyNodes(SimulatedSite site) {
    crash(site);
    network.dropMessages(site);
  }

  private void advanceDisaster(SimulatedSite site) {
    boolean due = timeMillis > STEP_COUNT / 2 && random.nextBoolean();
    if (disaster == Disaster.RESTORE) {
      backUpOrRestore(site);
    } else if (due && disaster == Disaster.RETIREMENT) {
      // An operator retires a site long after the last request to it has ended.
      requests.clear();
      installation.sites().forEach(network::dropMessages);
      SimulatedOperator.withHealthyLinks(installation)
          .retireSite(installation.primary(), installation.sites().get(1));
      installation.reconcileProject(installation.primary());
    } else if (due && disaster == Disaster.LATE_JOIN && installation.sites().size() == 2) {
      installation.addSite();
    } else {
      long cutoffMillis = timeMillis - RETENTION_MILLIS;
      installation.trimLog(
          site,
          TrimLog.newBuilder()
              .setPayloadsBeforeMillis(cutoffMillis)
              .setRecordsBeforeMillis(cutoffMillis - random.nextInt(100)));
    }
  }

  private void backUpOrRestore(SimulatedSite site) {
    if (random.nextInt(3) == 0 && restoreCount++ < MAX_RESTORE_COUNT) {
      failovers.restoreSite(site);
    } else {
      site.createBackup();
    }
  }
}

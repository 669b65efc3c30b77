package dev.legate.testing.simulation;

import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Revision;
import dev.legate.core.request.PushCopies;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * One seeded run in which every push arrives several times, late and out of order. The users share
 * a few refs and commits, so they often revert each other and run equal pushes again.
 */
public final class RepeatSimulation {
  private static final long STEP_MILLIS = PushCopies.RETENTION.toMillis() / 600;
  private static final long DURATION_MILLIS = 3 * PushCopies.RETENTION.toMillis();
  private static final long MAX_COPY_DELAY_MILLIS = PushCopies.RETENTION.toMillis() / 4;
  private static final int MAX_HEALED_STEP_COUNT = 10_000;
  private static final List<String> REF_NAMES = List.of("refs/heads/a", "refs/heads/a/b");

  private final Random random;
  private final Workload workload;
  private final SimulatedNetwork network;
  private final Installation installation;
  private final HandoffPolicy.Mode handoffMode;
  private final List<SimulatedPush> pushes = new ArrayList<>();
  private final List<SimulatedPush> recentPushes = new ArrayList<>();
  private final List<SimulatedRequest> runningCopies = new ArrayList<>();
  private long timeMillis;

  private RepeatSimulation(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    workload = new Workload(random);
    network = new SimulatedNetwork(random);
    installation = Installation.create(2 + random.nextInt(2));
    handoffMode = workload.choose(List.of(HandoffPolicy.Mode.NEVER, HandoffPolicy.Mode.ALWAYS));
  }

  /** Runs one seed and returns the count of pushes that took effect, or throws a violation. */
  public static int run(long seed) {
    RepeatSimulation simulation = new RepeatSimulation(seed);
    try {
      simulation.runSteps();
    } catch (Violation | RuntimeException e) {
      throw new Violation("repeated pushes, seed=%d: %s".formatted(seed, e.getMessage()), e);
    }
    return simulation.installation.ledger().getRecords().size();
  }

  private void runSteps() {
    for (timeMillis = STEP_MILLIS; timeMillis < DURATION_MILLIS; timeMillis += STEP_MILLIS) {
      recentPushes.removeIf(push -> push.abandonIfOutdated(timeMillis - MAX_COPY_DELAY_MILLIS));
      runningCopies.removeIf(SimulatedRequest::isFinished);
      runStep(workload.choose(installation.sites()), workload.choose(installation.sites()));
    }
    network.healRoutes();
    runningCopies.forEach(this::requireAnswer);
    pushes.forEach(push -> push.checkOutcome(installation.ledger()));
    checkRevisionsAreDistinct();
  }

  private void runStep(SimulatedSite site, SimulatedSite peer) {
    var route = new SimulatedNetwork.Route(site, peer);
    int percentile = random.nextInt(100);
    if (percentile < 8) {
      startPush(site);
    } else if (percentile < 18) {
      runOnAny(recentPushes, this::startCopy);
    } else if (percentile < 38) {
      runOnAny(runningCopies, SimulatedRequest::startAttempt);
    } else if (percentile < 40) {
      network.stallMessage();
    } else if (percentile < 68) {
      network.deliverMessage();
    } else if (percentile < 94) {
      deliverRecords(route);
    } else if (percentile < 96) {
      network.setCut(route, random.nextInt(3) == 0);
    } else if (percentile < 98) {
      closeOrReopenReview(site);
    } else {
      installation.execute(
          site, Command.newBuilder().setExpireRequests(true).setTimeMillis(timeMillis));
    }
  }

  private void startPush(SimulatedSite site) {
    // New commits now and then, because a review takes each commit only once.
    long changeIndex = timeMillis / (2 * MAX_COPY_DELAY_MILLIS);
    String commitId = Commands.formatObjectId(3 * changeIndex + random.nextInt(3) + 1);
    RefUpdate.Builder update =
        switch (random.nextInt(4)) {
          case 0 -> Commands.createUpdate(site.view(), workload.choose(REF_NAMES), "");
          case 1 ->
              Commands.requestReview(
                  Commands.createUpdate(site.view(), "refs/for/main", commitId), "I" + changeIndex);
          default -> Commands.createUpdate(site.view(), workload.choose(REF_NAMES), commitId);
        };
    if (!update.getOldId().equals(update.getNewId())) {
      Command.Builder command =
          Commands.createPush(update)
              .setActor(Commands.createActor(1 + random.nextInt(6)))
              .setRequestId("push-" + timeMillis)
              .setTimeMillis(timeMillis);
      pushes.add(new SimulatedPush(site, command, pushes));
      recentPushes.add(pushes.getLast());
      startCopy(pushes.getLast());
    }
  }

  private void startCopy(SimulatedPush push) {
    runningCopies.add(push.createCopy(installation, network, handoffMode));
    runningCopies.getLast().startAttempt();
  }

  private void deliverRecords(SimulatedNetwork.Route route) {
    if (network.isCut(route)
        || !installation.listPeers(route.sender()).contains(route.receiver())) {
      return;
    }
    if (random.nextInt(4) == 0) {
      ApplyEarly early =
          Installation.selectEarlyRecords(
              route.sender(), route.receiver(), workload.choose(REF_NAMES));
      installation.applyEarly(route.sender(), route.receiver(), early, timeMillis);
    } else {
      while (installation.deliverNextRecord(route.sender(), route.receiver())
          && random.nextInt(4) > 0) {}
      installation.acknowledge(route.sender(), route.receiver());
    }
  }

  private void closeOrReopenReview(SimulatedSite site) {
    runOnAny(
        installation.ledger().listReviewNumbers(),
        number -> {
          Command.Builder command = Command.newBuilder().setActor(Commands.createActor(1));
          command
              .getReviewBuilder()
              .setNumber(number)
              .getEditBuilder()
              .setClosed(random.nextBoolean());
          installation.execute(site, command.setTimeMillis(timeMillis));
        });
  }

  private void requireAnswer(SimulatedRequest copy) {
    for (int step = 0; step < MAX_HEALED_STEP_COUNT && !copy.isFinished(); step++) {
      network.deliverMessage();
      // An answer waits for the backlog, which can be longer than these steps deliver at random.
      if (step == MAX_HEALED_STEP_COUNT / 2) {
        installation.drainStreams();
      }
      if (step % 10 == 0) {
        deliverRecords(
            new SimulatedNetwork.Route(
                workload.choose(installation.sites()), workload.choose(installation.sites())));
        copy.startAttempt();
      }
    }
    Violation.check(copy.findAnswer().isPresent(), "P6: an outcome stays unknown on healthy links");
  }

  private void checkRevisionsAreDistinct() {
    Map<String, Integer> revisionsByHead = new HashMap<>();
    installation.ledger().getRecords().stream()
        .flatMap(record -> record.getChangesList().stream())
        .filter(change -> change.getReview().hasUpdate())
        .map(change -> change.getReview().getUpdate().getReview())
        .forEach(review -> {
          Revision revision = review.getCurrentRevision();
          String head = review.getNumber() + " " + revision.getHeadId();
          Violation.check(
              revisionsByHead.computeIfAbsent(head, _ -> revision.getNumber())
                  == revision.getNumber(),
              "P1: a repeated upload superseded a later revision of review %d",
              review.getNumber());
        });
  }

  private <T> void runOnAny(List<T> candidates, Consumer<T> action) {
    if (!candidates.isEmpty()) {
      action.accept(workload.choose(candidates));
    }
  }
}

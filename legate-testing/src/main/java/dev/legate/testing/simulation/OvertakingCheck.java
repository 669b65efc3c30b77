package dev.legate.testing.simulation;

import dev.legate.core.Outcome;
import dev.legate.core.ProjectView;
import dev.legate.core.ReadSets;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.stream.Dependencies;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Checks that a command has the same result whether it overtakes its site's backlog or follows it.
 * It works on copies and has its own random numbers, so it does not change a seed's schedule.
 */
final class OvertakingCheck {
  private final Random random;
  private final Workload workload;

  OvertakingCheck(long seed) {
    random = new Random(new SplittableRandom(~seed).nextLong());
    workload = new Workload(random);
  }

  void checkRandomCommand(Installation original, long timeMillis) {
    if (original.sites().stream()
        .anyMatch(site ->
            !site.isServing()
                || site.view().isFenced()
                || original.isRetired(site)
                || !site.view().getTerm().equals(original.primary().topology().term())
                || !original.listPeers(site).stream()
                    .allMatch(peer -> original.isConnected(site, peer)))) {
      return;
    }
    Installation overtaking = original.copy();
    SimulatedSite caller = workload.choose(overtaking.sites());
    SimulatedSite callee = workload.choose(overtaking.listPeers(caller));
    Command command = chooseCommand(caller, callee).setTimeMillis(timeMillis).build();
    extendBacklog(overtaking, caller, callee, command);

    Installation following = overtaking.copy();
    SimulatedSite followingCallee = following.getSite(callee.name());
    while (following.deliverNextRecord(following.getSite(caller.name()), followingCallee)) {}
    if (!tryOvertake(overtaking, caller, callee, command)) {
      return;
    }
    // A node would wait for the claim, which has its own call, instead of evaluating the command.
    if (overtaking.delegation().blocksCommand(callee, command)) {
      return;
    }
    // Number blocks arrive only in their stream, and any free number is a right one.
    boolean sameNumbers =
        callee
            .view()
            .findSite(callee.name())
            .equals(followingCallee.view().findSite(callee.name()));
    Outcome actual = overtaking.execute(callee, command.toBuilder());
    String actualText = describeOutcome(actual);
    // The backlog can delete a temporary row. A node then waits for a claim before it refuses.
    String expectedText =
        describeOutcome(
            actual.result().hasRefusal()
                ? followingCallee.apply(command.toBuilder())
                : following.execute(followingCallee, command.toBuilder()));
    Violation.check(
        actualText.equals(expectedText)
            || (!sameNumbers && (actualText + expectedText).contains("consumed:")),
        "overtaking changed the result of %s at %s from %s to %s",
        command,
        callee.name(),
        expectedText,
        actualText);
    Violation.check(
        !command.hasPush()
            || actual.records().isEmpty()
            || callee.view().findLfsObject(caller.name()).isPresent()
            || caller.view().findLfsObject(caller.name()).isEmpty(),
        "P7: a push overtook an LFS object of %s",
        caller.name());
  }

  /** Prefers a command that the callee accepts, which reads more than one that it refuses. */
  private Command.Builder chooseCommand(SimulatedSite caller, SimulatedSite callee) {
    while (true) {
      ProjectView view = workload.choose(List.of(caller, callee)).view();
      Command.Builder command =
          random.nextInt(5) == 0
              ? workload.createOperatorCommand(view)
              : workload.createUserCommand(view, List.of());
      command.setForwarding(Commands.createForwarding(caller.name(), HandoffPolicy.Mode.ALWAYS));
      if (random.nextInt(8) == 0 || callee.accepts(command)) {
        return command;
      }
    }
  }

  /** Adds the writes that need no lease, and so are not ordered by any handoff. */
  private void extendBacklog(
      Installation installation, SimulatedSite caller, SimulatedSite callee, Command command) {
    Command.Builder upload = Command.newBuilder().setAddLfsObjects(true);
    upload
        .getObjectsBuilder()
        .addFilesBuilder()
        .setKind(StoredFile.Kind.LFS)
        .setSha256(caller.name());
    installation.execute(caller, upload);
    if (!command.getReview().hasMerge()) {
      return;
    }
    Command.Builder protect = Commands.createProtect("main");
    protect.getProtectBuilder().addRequiredStatuses("ci");
    installation.execute(installation.primary(), protect);
    new ReviewView(callee.view())
        .findReview(command.getReview().getNumber())
        .ifPresent(review -> {
          Command.Builder report = Command.newBuilder();
          report
              .getReviewBuilder()
              .getAddStatusBuilder()
              .setCommitId(Reviews.getHeadId(review))
              .setContext("ci")
              .setStateValue(random.nextInt(3));
          installation.execute(caller, report);
        });
  }

  private static boolean tryOvertake(
      Installation installation, SimulatedSite caller, SimulatedSite callee, Command command) {
    Set<Integer> coveredReads = new HashSet<>();
    Optional<Set<Integer>> reads = traceReads(caller.view(), command);
    while (reads.isPresent() && coveredReads.addAll(reads.get())) {
      Optional<List<LoggedRecord>> records =
          Dependencies.select(caller.view(), callee.name(), coveredReads, /* requestId= */ "");
      if (records.isEmpty()
          || !tryApplyEarly(installation, caller, callee, records.get(), command.getTimeMillis())) {
        return false;
      }
      reads = traceReads(callee.view(), command);
    }
    return reads.isPresent();
  }

  /** Returns false if the callee refuses, after which a real call waits for the stream. */
  private static boolean tryApplyEarly(
      Installation installation,
      SimulatedSite caller,
      SimulatedSite callee,
      List<LoggedRecord> records,
      long timeMillis) {
    ApplyEarly.Builder early =
        ApplyEarly.newBuilder()
            .setAfter(caller.view().log().getOutbox(callee.name()).getAcknowledged());
    List<ApplyEarly> parts = new ArrayList<>();
    for (LoggedRecord logged : records) {
      early.addEncodedRecords(logged.encoded());
      if (Records.endsCommand(logged.record())) {
        parts.add(early.build());
        early.clearEncodedRecords();
      }
    }
    parts.add(early.build());
    return parts.stream()
        .noneMatch(part ->
            installation
                .execute(callee, Commands.createEarlyDelivery(caller.name(), part, timeMillis))
                .result()
                .hasRefusal());
  }

  /** A merge is built at the target's owner, so its call names only the review. */
  private static Optional<Set<Integer>> traceReads(ProjectView view, Command command) {
    return command.getReview().hasMerge()
        ? ReadSets.traceSubjects(view, List.of(Scopes.ofReview(command.getReview().getNumber())))
        : ReadSets.traceCommand(view, command);
  }

  /** Omits the stamps, which count the records that a site has applied. */
  private static String describeOutcome(Outcome outcome) {
    List<Change> changes =
        outcome.records().stream()
            .flatMap(logged -> logged.record().getChangesList().stream())
            .toList();
    return "%s %s"
        .formatted(outcome.result(), changes)
        .replaceAll(" *(sequence|logical_time|since_millis|time_millis): \\d+\n", "");
  }
}

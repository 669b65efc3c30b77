package dev.legate.testing.history;

import static dev.legate.testing.history.HistoryBuilder.PRIMARY;
import static dev.legate.testing.history.HistoryBuilder.REPLICA;
import static dev.legate.testing.history.RefChange.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.history.Action.Comment;
import dev.legate.testing.history.Action.CopyPush;
import dev.legate.testing.history.Action.CreateBranch;
import dev.legate.testing.history.Action.CreateProject;
import dev.legate.testing.history.Action.Fetch;
import dev.legate.testing.history.Action.Merge;
import dev.legate.testing.history.Action.MoveLease;
import dev.legate.testing.history.Action.OpenReview;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.PushRevision;
import dev.legate.testing.history.Action.ReadComments;
import dev.legate.testing.history.Action.ReadOwnBranch;
import dev.legate.testing.history.Action.ReadRef;
import dev.legate.testing.history.Action.ReadRefHistory;
import dev.legate.testing.history.Action.ReadReview;
import dev.legate.testing.history.Action.ReportStatus;
import dev.legate.testing.history.Action.SetAutoMerge;
import dev.legate.testing.history.Action.Vote;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckerTest {
  private static final String REF = "refs/heads/topic";
  private static final RefChange CREATE_A = new RefChange(REF, ABSENT, "a");
  private static final RefChange A_TO_B = new RefChange(REF, "a", "b");
  private static final RefChange A_TO_C = new RefChange(REF, "a", "c");
  private static final RefChange DELETE_A = new RefChange(REF, "a", ABSENT);
  private static final RefChange CREATE_D = new RefChange(REF, ABSENT, "d");
  private static final RefChange RESCUE_B =
      new RefChange("refs/rescue/bangalore/heads/topic", ABSENT, "b");

  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsUnknownOutcomesWithAndWithoutEffect() {
    history.add(REPLICA, createPush(CREATE_A), Outcome.UNKNOWN);
    history.add(REPLICA, createPush(A_TO_B), Outcome.UNKNOWN);
    history.apply(CREATE_A);

    assertViolations();
  }

  @Test
  void acceptsLagAtTheOtherSiteAndInConcurrentReads() {
    pushAndApply(REPLICA, CREATE_A);
    history.overlapNext();
    history.acknowledge(REPLICA, new ReadRef(REF, ABSENT));
    history.acknowledge(PRIMARY, new ReadRef(REF, ABSENT));
    history.acknowledge(PRIMARY, new ReadRefHistory(REF, List.of(), 0));

    assertViolations();
  }

  @Test
  void detectsLostPush() {
    history.acknowledge(REPLICA, createPush(CREATE_A));

    assertViolations("P1: An acknowledged push was lost");
  }

  @Test
  void detectsRedeliveredPush() {
    pushAndApply(REPLICA, CREATE_A);
    pushAndApply(REPLICA, DELETE_A);
    history.apply(CREATE_A);

    assertViolations(
        "P1: A push was applied more than once", "P1: Pushes were applied out of order");
  }

  @Test
  void detectsPartialAtomicPush() {
    history.add(
        REPLICA,
        createPush(CREATE_A, new RefChange("refs/heads/other", ABSENT, "x")),
        Outcome.UNKNOWN);
    history.apply(CREATE_A);

    assertViolations("P1: An atomic push was applied in part");
  }

  @Test
  void detectsSitesThatDidNotConverge() {
    history.freezeReplica();
    pushAndApply(PRIMARY, CREATE_A);
    openReview(PRIMARY, 1);

    assertViolations(
        "P1: Refs did not converge",
        "P1: Histories did not converge",
        "P1: Reviews did not converge");
  }

  @Test
  void detectsTwoSuccessorsOfOneCommit() {
    pushAndApply(PRIMARY, CREATE_A);
    pushAndApply(PRIMARY, A_TO_B);
    pushAndApply(REPLICA, A_TO_C);

    assertViolations("P2: A ref's history is not a chain");
  }

  @Test
  void detectsUpdateThatNoClientSent() {
    history.apply(CREATE_A);

    assertViolations("P2: A ref has an update that no client sent");
  }

  @Test
  void detectsTwoWritersDuringCut() {
    history.duringCut(() -> {
      pushAndApply(PRIMARY, CREATE_A);
      pushAndApply(REPLICA, A_TO_B);
    });

    assertViolations("P2: Two sites wrote one ref during a cut");
  }

  @Test
  void detectsDirectoryAndFileConflict() {
    pushAndApply(PRIMARY, CREATE_A);
    pushAndApply(REPLICA, new RefChange(REF + "/nested", ABSENT, "x"));

    assertViolations("P2: A ref exists below another");
  }

  @Test
  void detectsReusedReviewNumber() {
    openReview(PRIMARY, 1);
    history.acknowledge(REPLICA, new OpenReview("other", 1));

    assertViolations("P3: A review ID was issued twice", "P1: An acknowledged review was lost");
  }

  @Test
  void detectsCommentRepeatedByRetry() {
    openReview(
        PRIMARY, 1, new ProjectState.Comment(7, "text"), new ProjectState.Comment(8, "text"));
    history.add(PRIMARY, new Comment(1, "text", 0), Outcome.UNKNOWN);
    history.acknowledge(PRIMARY, new Comment(1, "text", 8));

    assertViolations("P1: A comment was applied more than once");
  }

  @Test
  void detectsReadThatMissesOwnWrite() {
    pushAndApply(REPLICA, CREATE_A);
    pushAndApply(REPLICA, A_TO_B);
    history.acknowledge(REPLICA, new ReadRef(REF, "a"));

    assertViolations("P4: A read of a ref was stale");
  }

  @Test
  void detectsReadsThatGoBackwards() {
    pushAndApply(REPLICA, CREATE_A);
    history.acknowledge(PRIMARY, new ReadRef(REF, "a"));
    history.acknowledge(PRIMARY, new ReadRef(REF, ABSENT));

    assertViolations("P4: A read of a ref was stale");
  }

  @Test
  void detectsFinalUpdateThatThePrimaryLacks() {
    pushAndApply(REPLICA, CREATE_A);
    history.acknowledge(REPLICA, new ReadRefHistory(REF, List.of(CREATE_A), 1));
    history.acknowledge(PRIMARY, new ReadRef(REF, ABSENT));

    assertViolations("P4: A read of a ref was stale");
  }

  @Test
  void acceptsAbsenceOnlyAfterDeletionWasSent() {
    pushAndApply(REPLICA, CREATE_A);
    history.acknowledge(REPLICA, new ReadRef(REF, ABSENT));
    pushAndApply(REPLICA, DELETE_A);
    history.acknowledge(REPLICA, new ReadRef(REF, ABSENT));
    pushAndApply(REPLICA, CREATE_D);

    assertViolations("P4: A read of a ref was stale");
  }

  @Test
  void detectsViewOutsideTheFinalHistory() {
    pushAndApply(PRIMARY, CREATE_A);
    history.acknowledge(REPLICA, new ReadRef(REF, "d"));
    history.acknowledge(REPLICA, new ReadRefHistory(REF, List.of(CREATE_D), 0));

    assertViolations(
        "P4: A read returned a value outside the ref's history",
        "P4: A site's history was not a prefix of the final one");
  }

  @Test
  void detectsStaleReviewAndComments() {
    openReview(REPLICA, 1, new ProjectState.Comment(7, "text"));
    history.acknowledge(REPLICA, new Comment(1, "text", 7));
    history.acknowledge(REPLICA, new ReadReview(1, "", false));
    history.acknowledge(REPLICA, new ReadComments(1, List.of()));
    history.acknowledge(PRIMARY, new ReadComments(1, List.of()));

    assertViolations("P4: A read of a review was stale", "P4: A read of comments was stale");
  }

  @ParameterizedTest
  @CsvSource({
    "bangalore,bangalore",
    "bangalore,frankfurt",
    "frankfurt,bangalore",
    "frankfurt,frankfurt"
  })
  void detectsGuessedMerge(String mergingSite, String ownerSite) {
    mergeDuringCut(mergingSite, ownerSite);

    assertViolations("P5: A merge to the protected branch succeeded during a cut");
  }

  @Test
  void detectsLeaseChangeDuringCut() {
    history.duringCut(() -> history.acknowledge(PRIMARY, new MoveLease(REF, PRIMARY, REPLICA)));

    assertViolations("P5: A lease moved during a cut");
  }

  @Test
  void detectsRefusedWritesThatTookEffect() {
    history.add(REPLICA, createPush(CREATE_A), Outcome.REFUSED);
    history.add(REPLICA, new OpenReview("title", 0), Outcome.REFUSED);
    history.add(REPLICA, new Comment(1, "text", 0), Outcome.REFUSED);
    history.add(REPLICA, new Merge(1, ""), Outcome.REFUSED);
    history.apply(CREATE_A, new RefChange(Workspace.PROTECTED_REF, "root", "merge"));
    history.addFinalReview(1, "title", true, new ProjectState.Comment(7, "text"));

    assertViolations(
        "P6: A refused push took effect",
        "P6: A refused review took effect",
        "P6: A refused comment took effect",
        "P6: A refused merge took effect");
  }

  @Test
  void detectsRequestThatNeverEnded() {
    history.add(REPLICA, createPush(CREATE_A), Outcome.TIMED_OUT);

    assertViolations("P6: A request did not end");
  }

  @Test
  void excusesRejectedFetchOnlyAfterForcePush() {
    pushAndApply(REPLICA, CREATE_A);
    history.acknowledge(REPLICA, new Fetch(REF, "a", "want a not valid"));
    history.acknowledge(REPLICA, new Push(List.of(A_TO_B), /* discardsCommits= */ true));
    history.apply(A_TO_B);
    history.acknowledge(REPLICA, new Fetch(REF, "a", "want a not valid"));

    assertViolations("P7: An advertised ref could not be fetched completely");
  }

  @Test
  void detectsRefusedRepeatOfWriteThatTookEffect() {
    openReview(
        PRIMARY, 1, new ProjectState.Comment(7, "first"), new ProjectState.Comment(8, "second"));
    history.add(REPLICA, new Comment(1, "first", 0), Outcome.UNKNOWN);
    history.add(REPLICA, new Comment(1, "first", 0), Outcome.UNAVAILABLE);
    history.add(REPLICA, new Comment(1, "second", 0), Outcome.UNKNOWN);
    history.add(REPLICA, new Comment(1, "second", 0), Outcome.REFUSED);

    assertViolations("P6: A comment took effect, but its repeat was refused");
  }

  @Test
  void acceptsRepeatOfEarlierMergeDuringCut() {
    history.add(REPLICA, new Merge(1, ""), Outcome.UNKNOWN);
    mergeDuringCut(REPLICA, REPLICA);

    assertViolations();
  }

  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGED, true, P1: An acknowledged cancellation was lost",
    "REFUSED, false, P6: A refused cancellation took effect",
    "ACKNOWLEDGED, false, ''",
    "REFUSED, true, ''",
    "UNKNOWN, true, ''",
    "UNKNOWN, false, ''"
  })
  void comparesCancellationWithAutomaticMerge(Outcome outcome, boolean merged, String violation) {
    history.acknowledge(REPLICA, new OpenReview("title", 1));
    history.acknowledge(REPLICA, new SetAutoMerge(1, /* enabled= */ true));
    history.add(PRIMARY, new SetAutoMerge(1, /* enabled= */ false), outcome);
    history.addFinalReview(1, "title", merged);
    if (merged) {
      history.apply(new RefChange(Workspace.PROTECTED_REF, "root", "merge"));
    }

    assertViolations(violation.lines().toArray(String[]::new));
  }

  @Test
  void detectsLostRequestToMergeWhenReady() {
    openReview(REPLICA, 1);
    history.acknowledge(REPLICA, new SetAutoMerge(1, /* enabled= */ true));

    assertViolations("P1: An acknowledged merge was lost");
  }

  @Test
  void detectsLostRevision() {
    openReview(REPLICA, 1);
    history.acknowledge(REPLICA, new PushRevision(1, "second", /* toSourceBranch= */ true));

    assertViolations("P1: An acknowledged revision was lost");
  }

  @Test
  void detectsMergeThatIgnoredRevision() {
    history.acknowledge(REPLICA, new OpenReview("title", 1));
    history.acknowledge(REPLICA, new PushRevision(1, "second", /* toSourceBranch= */ false));
    history.acknowledge(PRIMARY, new Merge(1, "merge"));
    history.apply(new RefChange(Workspace.PROTECTED_REF, "root", "merge"));
    history.addFinalReview(
        new ProjectState.Review(
            1, "title", true, List.of("first", "second"), List.of("first"), List.of()));

    assertViolations("P2: A review took both a merge and a new revision");
  }

  @Test
  void detectsNewReviewThatNeededTheLink() {
    history.add(REPLICA, new OpenReview("title", 0), Outcome.REFUSED, "frankfurt is disconnected");

    assertViolations("AUTONOMY: A local write failed for lack of the link");
  }

  @Test
  void detectsLostProject() {
    history.acknowledge(REPLICA, new CreateProject(2));

    assertViolations("P1: An acknowledged project was lost");
  }

  @Test
  void acceptsRepeatedEventOnlyUnderItsDeliveryId() {
    pushAndApply(REPLICA, CREATE_A);
    pushAndApply(REPLICA, A_TO_B);
    history.deliverEvent("1", CREATE_A);
    history.deliverEvent("1", CREATE_A);
    history.deliverEvent("2", A_TO_B);
    history.deliverEvent("3", A_TO_B);

    assertViolations("WEBHOOKS: An event had two delivery IDs");
  }

  @Test
  void detectsSkippedEvent() {
    pushAndApply(REPLICA, CREATE_A);
    pushAndApply(REPLICA, A_TO_B);
    history.deliverEvent("1", A_TO_B);

    assertViolations("WEBHOOKS: Events differ from a ref's history");
  }

  @Test
  void detectsFailedLocalWriteOnlyAtHealthyNode() {
    history.duringNodeFault(
        REPLICA,
        () -> {
          history.add(REPLICA, new OpenReview("local", 0), Outcome.UNKNOWN);
          history.add(REPLICA, createPush(CREATE_A), Outcome.UNKNOWN);
          history.add(PRIMARY, new OpenReview("other endpoint", 0), Outcome.UNKNOWN);
        });

    assertViolations("AVAILABILITY: A local write to a healthy node failed during PAUSE_NODE");
  }

  @Test
  void excusesRefusalOfSiteBranchOnlyAfterUnrefusedMove() {
    String ref = "refs/heads/bangalore/topic";
    Push push = createPush(new RefChange(ref, ABSENT, "a"));
    for (Outcome outcome : List.of(Outcome.REFUSED, Outcome.UNKNOWN)) {
      history.add(PRIMARY, new MoveLease(ref, "", PRIMARY), outcome);
      history.add(REPLICA, push, Outcome.REFUSED, "frankfurt is disconnected");
    }

    assertViolations("AUTONOMY: A local write failed for lack of the link");
  }

  @Test
  void atomicPushDoesNotExcuseTheRefusalOfASiteBranch() {
    String ref = "refs/heads/bangalore/topic";
    history.add(PRIMARY, createPush(CREATE_A, new RefChange(ref, ABSENT, "b")), Outcome.UNKNOWN);
    history.add(
        REPLICA,
        createPush(new RefChange(ref, ABSENT, "c")),
        Outcome.REFUSED,
        "frankfurt is disconnected");

    assertViolations("AUTONOMY: A local write failed for lack of the link");
  }

  @Test
  void pausedNodeDoesNotExcuseAnEffectAfterARefusedRepeat() {
    openReview(REPLICA, 1, new ProjectState.Comment(1, "text"));
    Comment comment = new Comment(1, "text", 0);
    history.duringPause(REPLICA + "-1", () -> history.add(REPLICA, comment, Outcome.UNKNOWN));
    history.add(REPLICA, comment, Outcome.REFUSED);

    assertViolations("P6: A comment took effect, but its repeat was refused");
  }

  @Test
  void detectsMergeAfterFailingStatus() {
    history.acknowledge(PRIMARY, new ReportStatus(1, /* successful= */ false));
    mergeDuringCut(PRIMARY, PRIMARY);

    assertViolations(
        "P5: A merge missed a failing status",
        "P5: A merge to the protected branch succeeded during a cut");
  }

  @Test
  void detectsRepeatedUploadThatBecameRevision() {
    history.acknowledge(REPLICA, new OpenReview("title", 1));
    history.acknowledge(REPLICA, new PushRevision(1, "b", /* toSourceBranch= */ false));
    history.addFinalReview(
        new ProjectState.Review(1, "title", false, List.of("a", "b", "a"), List.of(), List.of()));

    assertViolations("P6: A repeated upload replaced a later revision");
  }

  @Test
  void detectsNewBranchThatKeepsItsStoredNameOrHasBoth() {
    history.acknowledge(REPLICA, new CreateBranch(REF, "asha", "a"));
    assertViolations("P1: An acknowledged push was lost");

    pushAndApply(REPLICA, new RefChange("refs/heads/bangalore/topic", ABSENT, "a"));
    assertViolations("RECOVERY: A new branch did not get its free name");

    pushAndApply(PRIMARY, CREATE_A);
    assertViolations("P1: A push was applied more than once");
  }

  @Test
  void detectsNameThatShowsItsCreatorTheCollidingBranch() {
    history.acknowledge(REPLICA, new CreateBranch(REF, "asha", "a"));
    pushAndApply(REPLICA, new RefChange("refs/heads/bangalore/topic", ABSENT, "a"));
    pushAndApply(PRIMARY, CREATE_D);
    history.acknowledge(REPLICA, new ReadOwnBranch(REF, "a", "a"));
    assertViolations();

    history.acknowledge(REPLICA, new ReadOwnBranch(REF, "a", "d"));
    assertViolations("P4: A name did not show its creator's last push");
  }

  @Test
  void detectsNewBranchThatFailsForLackOfTheLink() {
    history.add(
        REPLICA, new CreateBranch(REF, "asha", "a"), Outcome.REFUSED, "frankfurt is disconnected");

    assertViolations("AUTONOMY: A local write failed for lack of the link");
  }

  @Test
  void detectsCopiesWhoseOutcomeDiffersFromTheEffect() {
    pushAndApply(REPLICA, CREATE_A);
    history.add(REPLICA, new CopyPush(CREATE_A), Outcome.REFUSED);
    history.acknowledge(REPLICA, new CopyPush(A_TO_B));

    assertViolations(
        "P6: A push took effect, but its copy was refused", "P1: An acknowledged push was lost");
  }

  @Test
  void detectsCopyThatIsAcknowledgedAfterTheDeletionOfItsRef() {
    pushAndApply(REPLICA, CREATE_A);
    history.acknowledge(REPLICA, new CopyPush(CREATE_A));
    pushAndApply(REPLICA, DELETE_A);
    history.add(REPLICA, new CopyPush(CREATE_A), Outcome.UNKNOWN);
    assertViolations();

    history.acknowledge(REPLICA, new CopyPush(CREATE_A));

    assertViolations("P1: A copy of a push was acknowledged after its ref's deletion");
  }

  @ParameterizedTest
  @CsvSource({
    "FAIL_DISK, HTTP 500: error, false",
    "FILL_DISK, Error (HTTP 500 from /api), false",
    "SLOW_DISK, HTTP 500: error, true",
    "KILL_NODE, The requested URL returned error: 500, true",
    "KILL_NODE, HTTP 504: outcome unknown, false"
  })
  void acceptsStatus500OnlyDuringDiskErrors(Fault.Kind kind, String error, boolean isViolation) {
    history.duringFault(
        kind, () -> history.add(REPLICA, createPush(CREATE_A), Outcome.UNKNOWN, error));

    assertViolations(
        isViolation ? new String[] {"P6: Status 500 without a disk fault"} : new String[0]);
  }

  @Test
  void detectsStatus500AfterADiskFault() {
    history.duringFault(Fault.Kind.FAIL_DISK, () -> {});
    history.advanceClock(Duration.ofSeconds(3));
    history.add(REPLICA, createPush(CREATE_A), Outcome.UNKNOWN, "HTTP 500: error");

    assertViolations("P6: Status 500 without a disk fault");
  }

  @Test
  void detectsLostVote() {
    openReview(PRIMARY, 1);
    history.acknowledge(REPLICA, new Vote(1, "body", /* veto= */ false));

    assertViolations("P1: An acknowledged comment was lost");
  }

  @Test
  void acceptsApprovalThatMayHaveSeenVeto() {
    openReviewWithVotes("CHANGES_REQUESTED", "APPROVED");
    vetoAtReplicaAndApproveAt(PRIMARY);

    assertViolations();
  }

  @Test
  void detectsApprovalThatOverrodeConcurrentVeto() {
    openReviewWithVotes("CHANGES_REQUESTED", "APPROVED");
    history.duringCut(() -> vetoAtReplicaAndApproveAt(PRIMARY));

    assertViolations("P1: A vote does not count, although no other vote overrides it");
  }

  @Test
  void detectsVetoThatOutlastedApprovalAtItsSite() {
    openReviewWithVotes("CHANGES_REQUESTED", "DISMISSED");
    vetoAtReplicaAndApproveAt(REPLICA);

    assertViolations("P1: A vote does not count, although no other vote overrides it");
  }

  @Test
  void detectsMergeAfterVeto() {
    history.acknowledge(REPLICA, new OpenReview("title", 1));
    history.acknowledge(REPLICA, new Vote(1, "no", /* veto= */ true));
    history.acknowledge(PRIMARY, new Merge(1, "merge"));
    history.addFinalReview(
        1, "title", true, new ProjectState.Comment(1, "no", "CHANGES_REQUESTED"));
    history.apply(new RefChange(Workspace.PROTECTED_REF, "root", "merge"));

    assertViolations("P5: A merge missed a request for changes");
  }

  @Test
  void acceptsOrphanUnderARescueRefAndReadsOfIt() {
    pushAndApply(REPLICA, CREATE_A);
    history.deliverEvent("1", CREATE_A);
    history.duringFork(
        REPLICA,
        () -> {
          history.acknowledge(REPLICA, createPush(A_TO_B));
          history.deliverEvent("2", A_TO_B);
          history.acknowledge(REPLICA, new ReadRef(REF, "b"));
          pushAndApply(PRIMARY, A_TO_C);
        });
    history.apply(RESCUE_B);
    history.deliverEvent("3", A_TO_C);

    assertViolations();
  }

  @Test
  void detectsOrphanThatWasNotRescued() {
    history.duringFork(REPLICA, () -> history.acknowledge(REPLICA, createPush(CREATE_A)));

    assertViolations("P1: A write of a lost site was not rescued");
  }

  @Test
  void detectsSurvivorsPushThatAnOrphanReplaced() {
    pushAndApply(PRIMARY, CREATE_A);
    history.duringFork(
        REPLICA,
        () -> {
          history.acknowledge(PRIMARY, createPush(A_TO_B));
          pushAndApply(REPLICA, A_TO_C);
        });
    history.apply(RESCUE_B);

    assertViolations("P1: An acknowledged push was lost");
  }

  @Test
  void detectsRescueOfARefusedPush() {
    history.duringFork(PRIMARY, () -> history.add(REPLICA, createPush(A_TO_B), Outcome.REFUSED));
    history.apply(RESCUE_B);

    assertViolations("P6: A refused push was rescued");
  }

  @Test
  void detectsRescueRefWithoutAFork() {
    history.apply(RESCUE_B);

    assertViolations("P1: A push was rescued without a fork");
  }

  @Test
  void detectsNumberThatBothHistoriesIssued() {
    history.duringFork(
        PRIMARY,
        () -> {
          history.acknowledge(PRIMARY, new OpenReview("orphan", 1));
          openReview(REPLICA, 1);
        });
    history.addFinalReview(2, "orphan", false);

    assertViolations("P1: An acknowledged review was lost", "P3: A review ID was issued twice");
  }

  @Test
  void detectsSecondDeliveryIdOfAReplayedPlainBranch() {
    RefChange creation = new RefChange("refs/heads/plain-a", ABSENT, "a");
    history.duringFork(REPLICA, () -> pushAndApply(REPLICA, creation));
    history.deliverEvent("1", creation);
    history.deliverEvent("2", creation);

    assertViolations("WEBHOOKS: An event had two delivery IDs");
  }

  @Test
  void excusesARefusalAsRejoiningOnlyDuringThatSitesRejoin() {
    String error = "bangalore is rejoining and disconnected";
    Runnable refuseComment =
        () -> history.add(REPLICA, new Comment(1, "body", 0), Outcome.REFUSED, error);
    history.duringFork(REPLICA, refuseComment);
    assertViolations();

    history.duringFork(PRIMARY, refuseComment);
    assertViolations("AUTONOMY: A local write failed for lack of the link");
  }

  private void openReviewWithVotes(String firstState, String secondState) {
    openReview(
        PRIMARY,
        1,
        new ProjectState.Comment(1, "first", firstState),
        new ProjectState.Comment(2, "second", secondState));
  }

  private void vetoAtReplicaAndApproveAt(String site) {
    history.acknowledge(REPLICA, new Vote(1, "first", /* veto= */ true));
    history.acknowledge(site, new Vote(1, "second", /* veto= */ false));
  }

  private void mergeDuringCut(String mergingSite, String ownerSite) {
    history.acknowledge(ownerSite, new OpenReview("title", 1));
    history.duringCut(() -> history.acknowledge(mergingSite, new Merge(1, "merge")));
    history.addFinalReview(1, "title", true);
    history.apply(new RefChange(Workspace.PROTECTED_REF, "root", "merge"));
  }

  private void openReview(String site, int number, ProjectState.Comment... finalComments) {
    history.acknowledge(site, new OpenReview("title", number));
    history.addFinalReview(number, "title", false, finalComments);
  }

  private void pushAndApply(String site, RefChange change) {
    history.acknowledge(site, createPush(change));
    history.apply(change);
  }

  private static Push createPush(RefChange... changes) {
    return new Push(List.of(changes), /* discardsCommits= */ false);
  }

  private void assertViolations(String... expected) {
    assertThat(HistoryChecker.findViolations(history.build()))
        .map(violation -> violation.promise() + ": " + violation.summary())
        .containsExactlyInAnyOrder(expected);
  }
}

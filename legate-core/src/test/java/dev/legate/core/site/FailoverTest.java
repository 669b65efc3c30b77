package dev.legate.core.site;

import static dev.legate.core.TestFailovers.admitSite;
import static dev.legate.core.TestFailovers.buildAdmission;
import static dev.legate.core.TestFailovers.buildFence;
import static dev.legate.core.TestFailovers.buildPromotion;
import static dev.legate.core.TestFailovers.createTerm;
import static dev.legate.core.TestFailovers.promoteSite;
import static dev.legate.core.TestFailovers.rejoinSite;
import static dev.legate.core.TestFailovers.sealSite;
import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.site.Incarnations.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.ref.RefNames;
import dev.legate.core.rescue.DeferredOrphans;
import dev.legate.core.rescue.TestRescues;
import dev.legate.core.review.ReviewView;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.ProjectSnapshots;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends TwoSiteFixture {
  private final TestSite austin = new TestSite("austin");

  @BeforeEach
  void addThirdSite() {
    frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder().addAllSites(List.of("frankfurt", "bangalore", "austin"))));
    frankfurt.deliverTo(bangalore);
    frankfurt.deliverTo(austin);
  }

  @Test
  void promotedSiteCollectsWhatOnlyASurvivorHas() {
    frankfurt.accept(frankfurt.buildPush("main", 2));
    frankfurt.deliverTo(austin);
    austin.accept(austin.buildPush("austin/topic", 3));

    promoteSite(bangalore, FIRST, austin);
    bangalore.accept(bangalore.buildPush("main", 4));
    bangalore.deliverTo(austin);

    assertThat(austin.view().refs().listHistory("refs/heads/main", 1, 10))
        .extracting(RefHistoryEntry::getNewId)
        .containsExactly(formatId(1), formatId(2), formatId(4));
    assertThat(getTip(bangalore, "austin/topic")).isEqualTo(formatId(3));
    assertThat(austin.view().state()).isEqualTo(bangalore.view().state());
    assertThat(new ShardView(austin.store).listPendingProjects()).isEmpty();
  }

  @Test
  void fencedSurvivorRefusesTheFormerPrimaryAndKeepsWriting() {
    Term term = createTerm(bangalore, FIRST);
    austin.accept(buildFence(term, bangalore));
    frankfurt.accept(frankfurt.buildPush("main", 2));

    austin.expectRefusal(frankfurt.buildDeliveries(austin).getFirst(), Code.STREAM_GAP);
    bangalore.accept(buildFence(term, austin));
    bangalore.accept(buildPromotion(bangalore, term, austin));
    austin.accept(austin.buildPush("austin/topic", 3));
    austin.deliverTo(bangalore);

    assertThat(getTip(bangalore, "austin/topic")).isEqualTo(formatId(3));
  }

  @Test
  void survivorRefusesTheReplacedNodesOfARestoredPrimary() {
    austin.accept(buildFence(createTerm(frankfurt, FIRST), frankfurt));
    frankfurt.accept(frankfurt.buildPush("main", 2));

    austin.expectRefusal(frankfurt.buildDeliveries(austin).getFirst(), Code.STREAM_GAP);
  }

  @Test
  void higherFenceCancelsACompetingPromotion() {
    Term term = createTerm(bangalore, FIRST);
    bangalore.accept(buildFence(term, austin));

    promoteSite(austin, FIRST + 1, bangalore);

    bangalore.expectRefusal(buildPromotion(bangalore, term, austin), Code.CONFLICT);
    austin.expectRefusal(buildFence(term, bangalore), Code.CONFLICT);
  }

  @Test
  void candidateWithTheIncarnationOfACompletedPromotionIsRefused() {
    promoteSite(austin, FIRST, bangalore);
    austin.deliverTo(bangalore);

    bangalore.expectRefusal(buildFence(createTerm(bangalore, FIRST)), Code.CONFLICT);
  }

  @Test
  void laterFenceOfAProjectSupersedesTheTermOfItsCatalog() {
    bangalore.accept(buildFence(createTerm(austin, FIRST + 1), austin));
    ProjectView copy = bangalore.view();

    assertThat(List.of(FIRST, FIRST + 2))
        .map(incarnation ->
            Promotions.isSuperseded(
                createTerm(bangalore, incarnation), copy.getTerm(), copy.getEffectiveTerm()))
        .containsExactly(true, false);
  }

  @Test
  void candidateRefusesASurvivorsSnapshotThatLacksItsRecords() {
    austin.accept(austin.buildPush("austin/topic", 2));
    bangalore.accept(bangalore.buildPush("bangalore/topic", 3));
    Term term = createTerm(bangalore, FIRST);
    austin.accept(buildFence(term, bangalore));
    bangalore.accept(buildFence(term, austin));
    VersionVector applied = austin.view().log().getApplied();

    bangalore.expectRefusal(
        Command.newBuilder()
            .setInstallSnapshot(ProjectSnapshots.readChunk(austin.view(), applied, null, 1 << 20)),
        Code.CONFLICT);

    bangalore.accept(buildPromotion(bangalore, term));
    TestFailovers.rejoinSite(austin, bangalore);
    assertThat(getTip(austin, "austin/topic")).isEqualTo(formatId(2));
    assertThat(getTip(austin, "bangalore/topic")).isEqualTo(formatId(3));
  }

  @Test
  void sitesThatSealedEachOtherIssueDifferentNumbersAndExchangeNothing() {
    promoteSite(bangalore, FIRST);
    promoteSite(austin, FIRST);

    assertThat(bangalore.openReview()).isNotEqualTo(austin.openReview());
    austin.expectRefusal(bangalore.buildDeliveries(austin).getFirst(), Code.STREAM_GAP);
    bangalore.expectRefusal(austin.buildDeliveries(bangalore).getFirst(), Code.STREAM_GAP);
  }

  @Test
  void rejoinedSiteOwnsTheBranchesUnderItsName() {
    frankfurt.accept(frankfurt.buildPush("frankfurt/earlier", 2));
    frankfurt.deliverTo(bangalore);
    promoteSite(bangalore, FIRST, austin);
    bangalore.accept(bangalore.buildPush("frankfurt/later", 3));

    rejoinSite(frankfurt, bangalore);

    assertThat(frankfurt.getOwner("frankfurt/earlier")).isEqualTo("frankfurt");
    assertThat(frankfurt.getOwner("frankfurt/later")).isEqualTo("frankfurt");
  }

  @Test
  void releaseThatCrossesAPromotionEndsAtTheNewPrimary() {
    austin.accept(austin.buildPush("austin/topic", 2));
    promoteSite(bangalore, FIRST, austin);
    austin.accept(Command.newBuilder().setReleaseScope("refs/heads/austin/topic"));
    austin.deliverTo(bangalore);

    rejoinSite(frankfurt, bangalore);

    assertThat(frankfurt.getOwner("austin/topic")).isEqualTo("bangalore");
  }

  @Test
  void formerPrimaryRejoinsAsAReplicaWithItsWritesRescued() {
    frankfurt.accept(frankfurt.buildPush("main", 2));
    int lostNumber = frankfurt.openReview();
    promoteSite(bangalore, FIRST, austin);
    assertThat(bangalore.openReview()).isNotEqualTo(lostNumber);

    rejoinSite(frankfurt, bangalore);

    assertThat(getTip(frankfurt, "main")).isEqualTo(formatId(1));
    assertThat(frankfurt.view().refs().list(RefNames.RESCUE_PREFIX))
        .extracting(RefState::getObjectId)
        .contains(formatId(2));
    assertThat(new ReviewView(frankfurt.view()).findReview(lostNumber)).isPresent();
    frankfurt.expectRefusal(frankfurt.buildPush("main", 3), Code.NOT_OWNER);
    frankfurt.accept(frankfurt.buildPush("frankfurt/topic", 3));
    assertThat(frankfurt.view().log().getOutbox("bangalore").getPendingRecords()).isOne();
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(austin);
    assertThat(austin.view().state()).isEqualTo(frankfurt.view().state());
  }

  @Test
  void restoredPrimaryCollectsItsOwnRecordsBeforeItWrites() {
    MemoryStore backup = frankfurt.store.copy();
    frankfurt.accept(frankfurt.buildPush("main", 2));
    frankfurt.deliverTo(austin);
    frankfurt.store = backup;
    frankfurt.incarnation = FIRST;
    frankfurt.expectRefusal(frankfurt.buildPush("main", 3), Code.UNAVAILABLE);

    promoteSite(frankfurt, FIRST, bangalore, austin);
    frankfurt.deliverTo(bangalore);

    assertThat(getTip(bangalore, "main")).isEqualTo(formatId(2));
    frankfurt.accept(frankfurt.buildPush("main", 3));
  }

  @Test
  void primaryRefusesRecordsBeyondTheSeal() {
    austin.accept(austin.buildPush("austin/topic", 2));
    Command.Builder orphan = austin.buildDeliveries(frankfurt).getFirst();

    sealSite(austin, frankfurt);
    frankfurt.expectRefusal(orphan, Code.STREAM_GAP);
    admitSite(austin, frankfurt);
    frankfurt.expectRefusal(orphan, Code.STREAM_GAP);
  }

  @Test
  void primaryAcceptsANewProjectOnlyInAPromotionOrFromTheFormerPrimaryOfAHandover() {
    TestSite primary = new TestSite("bangalore");
    Term term = createTerm(primary, FIRST);
    Command.Builder creation = frankfurt.buildDeliveries(primary).getFirst();
    Command.Builder snapshot =
        Command.newBuilder()
            .setSender(creation.getSender())
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    frankfurt.view(), VersionVector.getDefaultInstance(), null, 1 << 20));

    primary.expectRefusal(creation.setSiteTerm(term), Code.STREAM_GAP);
    primary.expectRefusal(snapshot.setSiteTerm(term), Code.FORBIDDEN);
    primary.accept(buildFence(term));
    primary.accept(creation);

    new TestSite("bangalore")
        .accept(
            creation.setSiteTerm(term.toBuilder().setHandoverCount(1).setFormerSite("frankfurt")));
  }

  @Test
  void copyReceivesNothingBeforeItsComparisonAndWritesNothingBeforeItsAdmission() {
    austin.accept(austin.buildPush("austin/topic", 2));
    austin.deliverTo(frankfurt);
    frankfurt.accept(
        Command.newBuilder()
            .setRecallScopes(ScopeList.newBuilder().addScopes("refs/heads/austin/topic")));
    sealSite(austin, frankfurt);

    austin.expectRefusal(frankfurt.buildDeliveries(austin).getFirst(), Code.UNAVAILABLE);
    austin.accept(Command.newBuilder().setAdoptHistory(austin.view().log().getApplied()));
    frankfurt.deliverTo(austin);

    assertThat(austin.view().log().getApplied()).isEqualTo(frankfurt.view().log().getApplied());
    austin.expectRefusal(austin.buildPush("austin/topic", 3), Code.UNAVAILABLE);
    frankfurt.accept(buildAdmission(austin));
    frankfurt.deliverTo(austin);
    austin.accept(austin.buildPush("austin/topic", 3));
  }

  @Test
  void branchThatWasProtectedDuringTheSealStaysAtThePrimary() {
    frankfurt.grant("refs/heads/release", austin);
    sealSite(austin, frankfurt);
    frankfurt.accept(
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("release")));

    admitSite(austin, frankfurt);

    assertThat(austin.getOwner("release")).isEqualTo("frankfurt");
    assertThat(austin.getOwner("austin/topic")).isEqualTo("austin");
  }

  @Test
  void outdatedListOfSitesSealsNoLaterIncarnation() {
    frankfurt.accept(Command.newBuilder().setRetireSite("austin"));
    JoinSites outdated =
        JoinSites.newBuilder()
            .setPrimary("frankfurt")
            .addAllMembers(frankfurt.view().state().getSitesList())
            .build();
    rejoinSite(austin, frankfurt);

    frankfurt.accept(Command.newBuilder().setJoinSites(outdated));

    assertThat(frankfurt.view().isCurrent("austin")).isTrue();
  }

  @Test
  void closedProjectStaysClosedThroughAPromotionAndARejoin() {
    frankfurt.accept(Command.newBuilder().setApplySpec(ProjectSpec.newBuilder().setClosed(true)));
    frankfurt.deliverTo(austin);

    promoteSite(bangalore, FIRST, austin);
    rejoinSite(frankfurt, bangalore);

    assertThat(frankfurt.view().isClosedEverywhere()).isTrue();
  }

  @Test
  void orphansSurviveThePrimarysLossBeforeTheirRescueReturns() {
    austin.accept(austin.buildPush("austin/topic", 2));
    setCopyAside(austin, frankfurt);
    austin.accept(frankfurt.buildDeliveries(austin).getFirst());

    promoteSite(bangalore, FIRST + 1);
    rejoinSite(austin, bangalore);

    assertThat(getTip(bangalore, "austin/topic")).isEqualTo(formatId(2));
    assertThat(getTip(austin, "austin/topic")).isEqualTo(formatId(2));
    assertThat(SavedCopies.exists(austin.view())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatOnlyARejoiningSiteReceivedSurviveThePrimarysLoss(boolean promotesItself) {
    austin.accept(austin.buildPush("austin/topic", 2));
    frankfurt.accept(frankfurt.buildPush("frankfurt/late", 3));
    int number = frankfurt.openReview();
    setCopyAside(austin, frankfurt);
    // The last record is the rescue of the site's orphan.
    List<Command.Builder> deliveries = frankfurt.buildDeliveries(austin);
    deliveries.subList(0, deliveries.size() - 1).forEach(austin::accept);

    if (promotesItself) {
      austin.incarnation++;
      austin.expectRefusal(Command.newBuilder().setSettleSavedCopy(true), Code.STREAM_GAP);
      TestFailovers.settleSavedCopy(austin);
      promoteSite(austin, austin.incarnation);
      assertThat(SavedCopies.mayReturn(austin.view())).as("objects are kept").isTrue();
      TestRescues.rescueSite(austin, austin);
    } else {
      promoteSite(bangalore, FIRST + 1);
      rejoinSite(austin, bangalore);
      assertThat(DeferredOrphans.exists(austin.view())).isFalse();
    }

    assertThat(getTip(austin, "austin/topic")).isEqualTo(formatId(2));
    assertThat(getTip(austin, "frankfurt/late")).isEqualTo(formatId(3));
    assertThat(new ReviewView(austin.view()).findReview(number)).isPresent();
  }

  @Test
  void nextPrimaryRescuesNoDeferredRecordThatItHas() {
    austin.accept(austin.buildPush("austin/topic", 2));
    frankfurt.accept(frankfurt.buildPush("main", 3));
    frankfurt.accept(frankfurt.buildPush("main", 4));
    setCopyAside(austin, frankfurt);
    frankfurt.deliverTo(austin);
    frankfurt.deliverTo(bangalore);
    promoteSite(bangalore, FIRST + 1);
    sealSite(austin, bangalore);
    TestFailovers.settleSavedCopy(austin);

    assertThat(DeferredOrphans.exists(austin.view())).isTrue();
    assertThat(
            TestRescues.buildRescue(austin.view(), bangalore.view())
                .getRescueOrphans()
                .getOrphansList())
        .extracting(Orphan::getSite)
        .containsExactly("austin");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void lastSiteIsPromotedWithTheCopyThatItWasSettingAside(int maxStepCount) {
    for (int index = 0; index < 4000; index++) {
      austin.accept(austin.buildPush("austin/topic" + index, 2));
    }
    int number = austin.openReview();
    ProjectState state = austin.view().state();
    sealSite(austin, frankfurt);
    Command.Builder discard =
        Command.newBuilder().setDiscardHistory(austin.view().log().getApplied());
    int stepCount = 0;
    while (stepCount < maxStepCount && !austin.apply(discard).hasRefusal()) {
      stepCount++;
    }
    assertThat(LogRetention.isDiscarding(austin.view().log().state())).isEqualTo(maxStepCount == 1);

    austin.incarnation++;
    TestFailovers.settleSavedCopy(austin);

    assertThat(austin.view().state()).isEqualTo(state);
    promoteSite(austin, austin.incarnation);
    assertThat(austin.view().refs().list("refs/heads/austin/")).hasSize(4000);
    assertThat(new ReviewView(austin.view()).findReview(number)).isPresent();
    austin.accept(austin.buildPush("main", 3));
  }

  /** The larger copy needs several commands to be saved, and the first chunk repeats for each. */
  @ParameterizedTest
  @CsvSource({"1, 1", "4000, 1", "4000, 5"})
  void lastSiteIsPromotedWithTheCopyThatASnapshotWasReplacing(int branchCount, int repeatCount) {
    for (int index = 0; index < branchCount; index++) {
      frankfurt.accept(frankfurt.buildPush("topic" + index, 2));
    }
    int number = frankfurt.openReview();
    frankfurt.deliverTo(austin);
    ProjectState state = austin.view().state();
    List<Command.Builder> chunks = beginRejoinBySnapshot(austin);
    for (int index = 0; index < repeatCount; index++) {
      austin.accept(chunks.getFirst());
    }
    chunks.subList(1, chunks.size() - 1).forEach(austin::apply);

    austin.incarnation++;
    TestFailovers.settleSavedCopy(austin);

    assertThat(austin.view().state()).isEqualTo(state);
    promoteSite(austin, austin.incarnation);
    assertThat(austin.view().refs().list("refs/heads/")).hasSize(branchCount + 1);
    assertThat(new ReviewView(austin.view()).findReview(number)).isPresent();
    assertThat(SavedCopies.exists(austin.view())).isFalse();
    austin.accept(austin.buildPush("main", 4));
  }

  @Test
  void wholeSnapshotStaysAlthoughTheAdmissionNeverArrives() {
    beginRejoinBySnapshot(austin).forEach(austin::accept);

    austin.incarnation++;
    TestFailovers.settleSavedCopy(austin);

    assertThat(austin.view().state()).isEqualTo(frankfurt.view().state());
    assertThat(SavedCopies.exists(austin.view())).isFalse();
  }

  @Test
  void savedCopyStaysUntilTheAdmissionArrives() {
    austin.accept(austin.buildPush("austin/topic", 2));
    setCopyAside(austin, frankfurt);
    frankfurt.deliverTo(austin);

    austin.expectRefusal(Command.newBuilder().setSettleSavedCopy(true), Code.CONFLICT);
    frankfurt.accept(buildAdmission(austin));
    frankfurt.deliverTo(austin);
    TestFailovers.settleSavedCopy(austin);

    assertThat(SavedCopies.exists(austin.view())).isFalse();
    assertThat(austin.view().state()).isEqualTo(frankfurt.view().state());
  }

  @Test
  void onlyASiteThatMayHaveLostRecordsLosesItsRequestsToMergeWhenReady() {
    int number = frankfurt.openReview();
    for (TestSite site : List.of(bangalore, austin)) {
      frankfurt.deliverTo(site);
    }
    for (TestSite site : List.of(bangalore, austin)) {
      Command.Builder request = Command.newBuilder().setActor(TestSite.ADMIN);
      request
          .getReviewBuilder()
          .setNumber(number)
          .setEnableAutoMerge(MergeOptions.getDefaultInstance());
      site.accept(request);
      site.deliverTo(frankfurt);
    }
    frankfurt.deliverTo(austin);

    promoteSite(bangalore, FIRST, austin);
    assertThat(listRequestingSites(number)).containsExactlyInAnyOrder("bangalore", "austin");
    rejoinSite(austin, bangalore);

    assertThat(listRequestingSites(number)).containsExactly("bangalore");
  }

  private List<String> listRequestingSites(int number) {
    ReviewView reviews = new ReviewView(bangalore.view());
    return reviews.listAutoMerges(reviews.getReview(number)).stream()
        .map(request -> request.getStamp().getSite())
        .toList();
  }

  /** Adopts the copy of {@code site}, and returns the chunks of a later state. */
  private List<Command.Builder> beginRejoinBySnapshot(TestSite site) {
    sealSite(site, frankfurt);
    VersionVector applied = site.view().log().getApplied();
    site.accept(Command.newBuilder().setAdoptHistory(applied));
    frankfurt.accept(frankfurt.buildPush("later", 3));
    List<Command.Builder> chunks = new ArrayList<>();
    ProjectSnapshotChunk chunk = null;
    while (chunk == null || !chunk.getLast()) {
      chunk = ProjectSnapshots.readChunk(frankfurt.view(), applied, chunk, 4096);
      chunks.add(Command.newBuilder().setInstallSnapshot(chunk));
    }
    return chunks;
  }

  private static void setCopyAside(TestSite site, TestSite primary) {
    sealSite(site, primary);
    TestRescues.rescueSite(site, primary);
    site.accept(Command.newBuilder().setDiscardHistory(site.view().log().getApplied()));
  }

  private static String getTip(TestSite site, String branch) {
    return site.view().refs().getObjectId(RefNames.BRANCH_PREFIX + branch);
  }
}

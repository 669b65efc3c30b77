package dev.legate.core.review;

import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static dev.legate.core.review.ReviewCommands.buildReply;
import static dev.legate.core.review.ReviewCommands.buildStatus;
import static dev.legate.core.review.ReviewCommands.buildUpload;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static dev.legate.core.review.ReviewCommands.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.CommandCosts;
import dev.legate.core.LfsLocks;
import dev.legate.core.ProjectView;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.alias.ClaimPlan;
import dev.legate.core.alias.PendingClaims;
import dev.legate.core.imports.TestImports;
import dev.legate.core.kv.LimitedReader;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.Scopes;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Command.KindCase;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.CommitStatus.State;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.MirrorState;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanReviewChange;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.TrimLog;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.merge.LentReviews;
import dev.legate.core.site.Incarnations;
import dev.legate.core.stream.ProjectSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What one command reads is bounded, whatever the project has accumulated. */
class CommandCostTest extends TwoSiteFixture {
  private static final String BRANCH = "work";
  private static final String SCOPE = "refs/heads/team";
  private static final int HEAD = 4;

  @Test
  void costDoesNotGrowWithTheProject() {
    CommandCosts costs = new Scenario(200).measureCommands();

    costs.assertNoGreaterThan(new Scenario(2).measureCommands());
    costs.assertCovers(
        ReviewCommand.KindCase.values(), Set.of(ReviewCommand.KindCase.KIND_NOT_SET));
    // From STORE_RECORD_PART on, these are steps of a large record or of work on a whole project.
    costs.assertCovers(
        KindCase.values(),
        Set.of(
            KindCase.KIND_NOT_SET,
            KindCase.REVIEW,
            KindCase.CATALOG,
            KindCase.STORE_RECORD_PART,
            KindCase.TRIM_LOG,
            KindCase.PURGE_PROJECT,
            KindCase.ADMIT_SITE,
            KindCase.EDIT_SUBSCRIPTION,
            KindCase.LEAVE_PROJECT,
            KindCase.UPDATE_SUBSCRIBER,
            KindCase.ERASE_COPY,
            KindCase.HAND_OVER,
            KindCase.FINISH_SWITCHOVER,
            KindCase.RESUME_NUMBERS,
            KindCase.SETTLE_SAVED_COPY,
            KindCase.DISCARD_HISTORY,
            KindCase.INSTALL_SNAPSHOT,
            KindCase.PLACEMENT_STEP));
  }

  @Test
  void largeReviewsLimitAnUploadAndAStepOfTrimming() {
    UploadedCommit[] commits = new UploadedCommit[350];
    for (int index = 0; index < commits.length; index++) {
      commits[index] = createCommit(10 + index, "I" + index);
      frankfurt.accept(buildUpload(commits[index].toBuilder().setBody("€".repeat(65_000)).build()));
    }
    assertThat(frankfurt.expectRefusal(buildUpload(commits), Code.INVALID).getMessage())
        .contains("of stored data");

    Command.Builder acknowledgement = frankfurt.buildAcknowledgement();
    acknowledgement.getAcknowledgeBuilder().setPeer(bangalore.name);
    frankfurt.accept(acknowledgement);
    frankfurt.accept(
        Command.newBuilder()
            .setTrimLog(TrimLog.newBuilder().setPayloadsBeforeMillis(Long.MAX_VALUE)));
    assertThat(frankfurt.view().log().state().getPayloadTrimmedPosition()).isBetween(1L, 50L);
  }

  @Test
  void claimOfTheTargetOfTooManyLargeReviewsIsRefusedAndAbandoned() {
    bangalore.accept(Scenario.buildProvisionalPush(bangalore, "integration"));
    BranchAlias alias = PendingClaims.listOwn(bangalore.view()).getFirst();
    for (int index = 0; index < 350; index++) {
      Command.Builder upload =
          buildUpload(
              createCommit(10 + index, "I" + index).toBuilder()
                  .setBody("€".repeat(65_000))
                  .build());
      upload
          .getPushBuilder()
          .getUpdatesBuilder(0)
          .setName("refs/for/bangalore/integration")
          .getReviewUploadBuilder()
          .setTargetBranch("bangalore/integration");
      bangalore.accept(upload);
    }
    bangalore.deliverTo(frankfurt);
    frankfurt.accept(ClaimPlan.toCession(bangalore.name, List.of(alias)));
    frankfurt.deliverTo(bangalore);

    CommandResult result = bangalore.apply(ClaimPlan.toClaim(alias, /* abandon= */ false));

    assertThat(result.getRefusal().getMessage()).contains("of stored data");
    assertThat(ClaimPlan.isPermanentRefusal(result)).isTrue();
    bangalore.accept(ClaimPlan.toClaim(alias, /* abandon= */ true));
    assertThat(PendingClaims.listOwn(bangalore.view())).isEmpty();
    assertThat(bangalore.view().refs().find(alias.getStoredRef())).isPresent();
  }

  @Test
  void searchForTheMergeOfAHeadLoadsNoneOfItsManyOpenReviews() {
    for (int index = 0; index < 100; index++) {
      Command.Builder push = buildBranchPush(frankfurt, BRANCH + index, HEAD);
      push.getPushBuilder()
          .getUpdatesBuilder(0)
          .getReviewUploadBuilder()
          .getEditBuilder()
          .setDescription("x".repeat(60_000));
      frankfurt.accept(push);
    }
    int number = new ReviewView(frankfurt.view()).listNumbers().getLast();
    frankfurt.accept(buildVote(BEN, number, Verdict.APPROVE));
    frankfurt.accept(buildMerge(frankfurt, number, _ -> {}));
    LimitedReader reader = new LimitedReader(frankfurt.store);
    ReviewView reviews =
        new ReviewView(new ProjectView(reader, frankfurt.name, TestSite.PROJECT_ID));

    assertThat(reviews.streamMergedByHead(formatId(HEAD)))
        .map(Review::getNumber)
        .containsExactly(number);
    assertThat(reader.getByteCount()).isLessThan(2 * 60_000);
  }

  @Test
  void loanOfAReviewReadsNoOtherLentReview() {
    List<Long> rowCounts = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      int number =
          frankfurt
              .accept(buildBranchPush(frankfurt, BRANCH + index, 10 + index))
              .getReviews(0)
              .getNumber();
      Command.Builder loan = Command.newBuilder();
      loan.getLendLeaseBuilder().setScope(Scopes.ofReview(number)).setSite(bangalore.name);
      frankfurt.accept(loan);
      LimitedReader reader = new LimitedReader(frankfurt.store);
      LentReviews.declareAccesses(
          new MutableTables(new WriteBuffer(reader), TestSite.PROJECT_ID),
          frankfurt.name,
          Scopes.ofReview(number));
      rowCounts.add(reader.getRowCount());
    }

    assertThat(LentReviews.listReviews(frankfurt.view())).hasSize(50);
    assertThat(rowCounts).containsOnly(rowCounts.getFirst());
  }

  @Test
  void manyReviewsArePurgedOrReplacedInSteps() {
    for (int index = 0; index < 11_000; index++) {
      frankfurt.accept(frankfurt.buildUpload());
    }
    frankfurt.accept(Command.newBuilder().setApplySpec(ProjectSpec.newBuilder().setClosed(true)));
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    // A site refuses a snapshot whose records it already has.
    Command.Builder writeSetting = Command.newBuilder();
    writeSetting.getWriteSettingBuilder().setKey("webhook/1");
    frankfurt.accept(writeSetting);

    ProjectSnapshotChunk first =
        ProjectSnapshots.readChunk(
            frankfurt.view(), frankfurt.view().log().getApplied(), null, 100);
    Command.Builder second =
        Command.newBuilder()
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    frankfurt.view(), frankfurt.view().log().getApplied(), first, 100));
    int attemptCount = 0;
    do {
      bangalore.accept(Command.newBuilder().setInstallSnapshot(first));
      assertThat(bangalore.view().exists()).isFalse();
    } while (++attemptCount < 10 && bangalore.apply(second).hasRefusal());
    assertThat(attemptCount).isBetween(2, 9);
    assertThat(new ReviewView(bangalore.view()).listNumbers()).isEmpty();
    ProjectSnapshotChunk chunk = second.getInstallSnapshot();
    while (!chunk.getLast()) {
      chunk =
          ProjectSnapshots.readChunk(
              frankfurt.view(), frankfurt.view().log().getApplied(), chunk, 256 * 1024);
      bangalore.accept(Command.newBuilder().setInstallSnapshot(chunk));
    }
    frankfurt.accept(bangalore.buildAcknowledgement());

    ReviewFeed feed = new ReviewFeed(frankfurt.store);
    frankfurt.accept(Command.newBuilder().setPurgeProject(true));
    assertThat(feed.listAfter(0, 20_000)).hasSize(1001);
    for (int step = 0; step < 10; step++) {
      frankfurt.accept(Command.newBuilder().setPurgeProject(true));
    }
    assertThat(feed.listAfter(0, 20_000)).hasSize(1);
    assertThat(frankfurt.view().tables().isEmpty()).isTrue();
  }

  @Test
  void historyWithManyReviewsIsDiscardedInSteps() {
    for (int index = 0; index < 11_000; index++) {
      bangalore.accept(bangalore.buildUpload());
    }
    TestFailovers.sealSite(bangalore, frankfurt);
    Command.Builder step =
        Command.newBuilder().setDiscardHistory(bangalore.view().log().getApplied());

    int stepCount = 0;
    while (stepCount < 100 && !bangalore.apply(step).hasRefusal()) {
      assertThat(bangalore.view().exists()).isFalse();
      stepCount++;
    }

    assertThat(stepCount).isBetween(2, 99);
    assertThat(new ReviewView(bangalore.view()).listNumbers()).isEmpty();
    assertThat(bangalore.view().log().state().getStreamFault()).isEmpty();
  }

  /** A project with {@code size} of everything that accumulates around one branch. */
  private static final class Scenario extends TwoSiteFixture {
    private final CommandCosts costs = new CommandCosts();
    private final int number;
    private final long threadId;

    Scenario(int size) {
      for (int index = 0; index < size; index++) {
        frankfurt.accept(
            buildEdit(
                openReview(1000 + index),
                ReviewEdit.newBuilder().setClosed(true).addAddedLabels("label" + index)));
        frankfurt.accept(buildBranchPush(frankfurt, "other" + index, HEAD));
        frankfurt.accept(frankfurt.buildUpload());
        Command.Builder grant = Command.newBuilder();
        grant.getGrantLeaseBuilder().setScope("refs/heads/leased" + index).setSite(bangalore.name);
        frankfurt.accept(grant);
      }
      number = openReview(2);
      threadId =
          frankfurt.accept(buildInlineComment(BEN, number, "Why?")).getReviews(0).getCreatedIds(0);
      for (int index = 0; index < size; index++) {
        frankfurt.accept(frankfurt.buildPush(BRANCH, 2000 + index));
        frankfurt.accept(buildReply(ASHA, number, threadId, "x".repeat(10_000)));
        frankfurt.accept(buildStatus(BEN, HEAD, "ci", State.PENDING));
      }
      frankfurt.deliverTo(bangalore);
      for (int index = 0; index < size; index++) {
        frankfurt.accept(buildProvisionalPush(frankfurt, "leased" + index + "/new"));
      }
      frankfurt.deliverTo(bangalore);
    }

    private static Command.Builder buildProvisionalPush(TestSite site, String branch) {
      Command.Builder push = site.buildPush(branch, HEAD);
      push.getPushBuilder().setAllowsProvisional(true);
      return push;
    }

    private void measureClaimCommands() {
      measure(bangalore, buildProvisionalPush(bangalore, "claimed"));
      BranchAlias alias = PendingClaims.listOwn(bangalore.view()).getFirst();
      measure(frankfurt, ClaimPlan.toCession(bangalore.name, List.of(alias)));
      measure(bangalore, ClaimPlan.toClaim(alias, /* abandon= */ false));
      measure(
          frankfurt,
          Command.newBuilder().setActor(TestSite.ADMIN).setDismissAlias("refs/heads/leased0/new"));
    }

    CommandCosts measureCommands() {
      measureClaimCommands();
      measureReviewCommands();
      measureSiteCommands();
      return costs;
    }

    private void measureReviewCommands() {
      measure(command -> command.getProtectBuilder().setPattern("main").addRequiredStatuses("ci"));
      measure(frankfurt, frankfurt.buildUpload());
      measure(frankfurt, frankfurt.buildPush(BRANCH, 3));
      measureOnReview(command ->
          command.getAdvanceHeadBuilder().setOldHeadId(formatId(3)).setNewHeadId(formatId(HEAD)));
      measure(frankfurt, buildReply(BEN, number, threadId, "Reply"));
      measureOnReview(
          command -> command.getEditCommentBuilder().setCommentId(threadId).setBody("Edited"));
      measureOnReview(
          command -> command.getResolveThreadBuilder().setThreadId(threadId).setResolved(true));
      measureOnReview(command -> command.setDeleteCommentId(threadId));
      measureOnReview(command -> command.getSetAttentionBuilder().setUser(BEN).setRequired(true));
      measureOnReview(command -> command.getEditBuilder().setTitle("Title"));
      measureOnReview(command -> command.getEditBuilder().addAddedLabels("label"));
      measure(frankfurt, buildVote(BEN, number, Verdict.APPROVE));
      measureOnReview(command -> command.getConvertQueuedVoteBuilder().setRefusal(""));
      measure(frankfurt, buildStatus(ReviewCommands.CHEN, HEAD, "ci", State.SUCCESS));
      measureOnReview(
          command -> command.getEditCheckRunBuilder().setCommitId(formatId(HEAD)).setName("lint"));
      measureOnReview(command -> command.getEnableAutoMergeBuilder().setCommitTitle("Title"));
      ReviewView reviews = new ReviewView(frankfurt.view());
      WriteStamp stamp = reviews.listAutoMerges(reviews.getReview(number)).getFirst().getStamp();
      measureOnReview(
          command -> command.getPurgeRevisionBuilder().setNumber(1).setHeadId("b".repeat(40)));
      measureOnReview(command ->
          command
              .getPublishFactsBuilder()
              .addRevisionsBuilder()
              .setNumber(1)
              .setHeadId("b".repeat(40)));
      measureOnReview(command -> command.setEnqueue(stamp));
      MergeQueueEntry entry =
          new MergeQueueView(new ReviewView(frankfurt.view())).listEntries().getFirst();
      measureOnReview(command -> command.getReplaceQueueEntryBuilder().setExpected(entry));
      measureOnReview(command -> command.setSubmitAutoMerge(stamp));
      measureOnReview(command -> command.getCancelAutoMergeBuilder().setStamp(stamp));
      measureOnReview(command -> command.setCancelAllAutoMerges(true));
      measureOnReview(command -> command.getPutReleaseBuilder().setTagName("v1"));
      measureOnReview(command -> command.setStoreMergePreviewId("a".repeat(40)));
      measure(frankfurt, buildMerge(frankfurt, number, _ -> {}));
      measureOnReview(command ->
          command
              .getCreateBuilder()
              .setSourceBranch(BRANCH)
              .getPropertiesBuilder()
              .setTitle("Next")
              .setTargetBranch("main"));
      measure(frankfurt, frankfurt.buildPush(BRANCH, 0));
      int uploaded = frankfurt.accept(frankfurt.buildUpload()).getReviews(0).getNumber();
      measure(frankfurt, buildCommand(ASHA, uploaded, command -> command.setFollowTarget(true)));
      measure(
          frankfurt,
          buildCommand(
              ASHA, uploaded, command -> command.getRecordDirectMergeBuilder().setRevision(1)));
    }

    private void measureSiteCommands() {
      measure(command -> command.setProtectDefaultBranch("other0"));
      measure(command -> command.setUnprotectPattern("other0"));
      measure(command ->
          command
              .setAddLfsObjects(true)
              .getObjectsBuilder()
              .addFilesBuilder()
              .setKind(StoredFile.Kind.LFS)
              .setSha256("a".repeat(64)));
      measureOnReview(
          command -> command.getPutAssetBuilder().setName("a").setSha256("a".repeat(64)));
      measure(command -> command.setLockLfsPath("a"));
      measure(command ->
          command.setReleaseLfsLockId(
              new LfsLocks(frankfurt.view()).findByPath("a").orElseThrow().getId()));
      measure(command -> command.getGrantLeaseBuilder().setScope(SCOPE).setSite(bangalore.name));
      measure(command -> command.getRecallScopesBuilder().addScopes(SCOPE));
      measure(command -> command.getPlaceScopesBuilder().addScopes(SCOPE));
      Delegation delegation =
          Delegation.newBuilder()
              .setScope(SCOPE + "3")
              .setSite(frankfurt.name)
              .setVersion(1)
              .build();
      measure(command -> command.getUpdateDelegationsBuilder().addDelegations(delegation));
      measure(command -> command.getClaimScopesBuilder().addDelegations(delegation));
      measure(command -> command.setFenceDelegations(1));
      measure(
          command -> command.getLendLeaseBuilder().setScope(SCOPE + "2").setSite(bangalore.name));
      measure(bangalore, Command.newBuilder().setReleaseScope(SCOPE + "2"));
      measure(command -> command.getPinLeaseBuilder().setScope(SCOPE).setSite(bangalore.name));
      measure(command -> command.getReserveNumbersBuilder().setSite(bangalore.name).setCount(1000));
      measure(command -> command.setSkipNumbersThrough(5000));
      measure(frankfurt, TestImports.buildImport(TestImports.buildReview(4000, 2, 3)));
      measure(command -> command.setSetMirror(MirrorState.MIRROR_FINISHED));
      measure(command -> command.getWriteSettingBuilder().setKey("webhook/1"));
      measure(command -> command.getWriteDraftBuilder().getDraftBuilder().setBody("Draft"));

      measure(command ->
          command.setAttemptId("attempt").getRequestStepBuilder().setCloseWithReason("canceled"));
      measure(command -> command.setExpireRequests(true));

      measure(command -> command.setClearStreamFault(true));
      measure(command -> {
        Orphan.Builder orphan =
            command
                .getRescueOrphansBuilder()
                .addOrphansBuilder()
                .setId("a")
                .setSite(bangalore.name);
        orphan.addRefChangesBuilder().setName("refs/heads/" + BRANCH).setNewId(formatId(9));
        Review review = new ReviewView(frankfurt.view()).getReview(number);
        OrphanReviewChange.Builder copy = orphan.addReviewChangesBuilder();
        copy.getChangeBuilder().getUpdateBuilder().setReview(review.toBuilder().clearCreated());
        OrphanReviewChange.Builder comment = orphan.addReviewChangesBuilder();
        comment.getReviewBuilder().setNumber(number).setCreated(review.getCreated());
        comment.getChangeBuilder().getCommentBuilder().setBody("Text");
      });
      measure(command ->
          command.getJoinSitesBuilder().addSites(frankfurt.name).addSites(bangalore.name));
      measure(command -> command.getLocalWriteBuilder().addMutationsBuilder().setKey("key"));
      measure(command -> command.getDequeueRescueNoticeBuilder().setSite(bangalore.name));
      measure(command ->
          command
              .getPruneObjectsBuilder()
              .setExpectedLogPosition(frankfurt.view().log().state().getPosition()));
      frankfurt.accept(frankfurt.buildPush("other1", 5));
      Command.Builder early = Command.newBuilder();
      early.getForwardingBuilder().setSite(frankfurt.name);
      early
          .getApplyEarlyBuilder()
          .addEncodedRecords(
              frankfurt.buildDeliveries(bangalore).getFirst().getApplyRecord().getEncodedRecord());
      costs.measure(bangalore, early);
      measure(command -> command.setApplySpec(ProjectSpec.newBuilder().setClosed(true)));
      costs.measure(frankfurt, Command.newBuilder().setRetireSite(bangalore.name));
      bangalore.incarnation = Incarnations.FIRST;
      costs.measure(
          frankfurt,
          Command.newBuilder()
              .setSealSite(
                  SiteState.newBuilder()
                      .setName(bangalore.name)
                      .setJoiningIncarnation(bangalore.incarnation)));
      costs.measure(
          bangalore, Command.newBuilder().setAdoptHistory(bangalore.view().log().getApplied()));
      Term term = TestFailovers.createTerm(frankfurt, Incarnations.FIRST);
      costs.measure(frankfurt, TestFailovers.buildFence(term));
      costs.measure(frankfurt, TestFailovers.buildPromotion(frankfurt, term));
    }

    private void measureOnReview(Consumer<ReviewCommand.Builder> setKind) {
      measure(frankfurt, buildCommand(BEN, number, setKind));
    }

    private void measure(Consumer<Command.Builder> setKind) {
      Command.Builder command = Command.newBuilder();
      setKind.accept(command);
      measure(frankfurt, command);
    }

    /** Also measures the delivery and the acknowledgement of the resulting records. */
    private void measure(TestSite site, Command.Builder command) {
      costs.measure(site, command);
      measureDeliveries(frankfurt, bangalore);
      measureDeliveries(bangalore, frankfurt);
    }

    private void measureDeliveries(TestSite sender, TestSite receiver) {
      sender.buildDeliveries(receiver).forEach(delivery -> costs.measure(receiver, delivery));
      costs.measure(sender, receiver.buildAcknowledgement());
    }

    private int openReview(int commit) {
      return frankfurt.accept(buildBranchPush(frankfurt, BRANCH, commit)).getReviews(0).getNumber();
    }
  }
}

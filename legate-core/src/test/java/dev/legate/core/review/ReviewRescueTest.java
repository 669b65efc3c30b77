package dev.legate.core.review;

import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.CHEN;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static dev.legate.core.review.ReviewCommands.buildReply;
import static dev.legate.core.review.ReviewCommands.buildStatus;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Contribution;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReleaseAsset;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteDraft;
import dev.legate.core.release.FieldStamps;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.rescue.TestRescues;
import dev.legate.core.review.comment.Drafts;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case runs with the orphans' records, and with only their rows. */
@ParameterizedClass(name = "byRows={0}")
@ValueSource(booleans = {false, true})
class ReviewRescueTest extends TwoSiteFixture {
  private static final String BRANCH = "bangalore/topic";
  private static final String TAG = "v1";
  private static final String REQUEST_ID = RepeatableIds.deriveId("key");

  @Parameter private boolean byRows;

  @Test
  void newReviewKeepsItsNumberBranchRevisionsThreadsAndApproval() {
    int number = pushRevision(bangalore, 2);
    long threadId = getCreatedId(bangalore.accept(buildInlineComment(CHEN, number, "Why?")));
    pushRevision(bangalore, 3);
    long replyId = getCreatedId(bangalore.accept(buildReply(ASHA, number, threadId, "Because")));
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.accept(buildStatus(BEN, 3, "ci", CommitStatus.State.SUCCESS));
    Review expected = new ReviewView(bangalore.view()).getReview(number);
    sealBangalore();

    rescueSite(bangalore);

    Review review = getView().getReview(number);
    assertThat(review.getId()).isEqualTo(expected.getId());
    assertThat(Reviews.followsBranch(review)).isTrue();
    assertThat(getView().listRevisions(number))
        .map(Revision::getHeadId)
        .containsExactly(formatId(2), formatId(3));
    assertThat(getView().listThreads(number).getFirst().comments())
        .map(Comment::getId)
        .containsExactly(threadId, replyId);
    assertThat(review.getVotesList())
        .extracting(Vote::getUser, Vote::getVerdict, Vote::getRevision)
        .containsExactly(tuple(BEN, Verdict.APPROVE, 2));
    assertThat(getView().listLatestStatuses(formatId(3))).hasSize(1);
    assertThat(frankfurt.view().refs().list("refs/rescue/")).isEmpty();
  }

  @Test
  void approvalAndInlineCommentOfALostRevisionDoNotReachTheRevisionWithItsNumber() {
    int number = openSharedReview();
    pushRevision(bangalore, 3);
    bangalore.accept(buildInlineComment(CHEN, number, "Text"));
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.accept(buildVote(CHEN, number, Verdict.REQUEST_CHANGES));
    sealBangalore();
    pushRevision(frankfurt, 4);

    rescueSite(bangalore);

    Review review = getView().getReview(number);
    assertThat(Reviews.getHeadId(review)).isEqualTo(formatId(4));
    assertThat(review.getVotesList())
        .extracting(Vote::getUser, Vote::getVerdict)
        .containsExactly(tuple(CHEN, Verdict.REQUEST_CHANGES));
    assertThat(listBodies(number))
        .containsExactly(
            "Comment on `a.txt:1` in `%s`:\n\nText".formatted(formatId(3)),
            "Approval of `%s`:".formatted(formatId(3)),
            "Request for changes to `%s`:".formatted(formatId(3)));
    assertThat(getView().listThreads(number)).isEmpty();
    assertThat(frankfurt.view().refs().list("refs/rescue/bangalore/changes/"))
        .map(RefState::getObjectId)
        .containsExactly(formatId(3));
    assertThat(getView().listAttention(number))
        .filteredOn(entry -> entry.getUser().equals(ASHA))
        .hasSize(1);
  }

  @Test
  void vetoReplacesADeliveredApproval() {
    int number = openSharedReview();
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    sealBangalore();

    rescueSite(bangalore);

    assertThat(getView().getReview(number).getVotesList())
        .map(Vote::getVerdict)
        .containsExactly(Verdict.REQUEST_CHANGES);
  }

  @Test
  void orphanedApprovalReplacesOnlyTheVetoThatItsSiteHadSeen() {
    int number = openSharedReview();
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.accept(buildVote(CHEN, number, Verdict.APPROVE));
    sealBangalore();
    frankfurt.accept(buildVote(CHEN, number, Verdict.REQUEST_CHANGES));

    rescueSite(bangalore);

    assertThat(getView().getReview(number).getVotesList())
        .extracting(Vote::getUser, Vote::getVerdict)
        .containsExactlyInAnyOrder(
            tuple(BEN, Verdict.APPROVE), tuple(CHEN, Verdict.REQUEST_CHANGES));
  }

  @Test
  void removedLabelAndDismissalAreKeptWithTheirEvents() {
    int number = openSharedReview();
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().addAddedLabels("urgent")));
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.deliverTo(frankfurt);
    long summaryId = getView().getReview(number).getVotes(0).getSummaryId();
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().addRemovedLabels("urgent")));
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setDismissedSummaryId(summaryId)));
    sealBangalore();

    rescueSite(bangalore);

    assertThat(getView().getReview(number).getLabelsList()).isEmpty();
    assertThat(getView().getReview(number).getVotesList()).isEmpty();
    assertThat(getView().streamEvents(number))
        .map(ReviewEvent::getKind)
        .endsWith(ReviewEvent.Kind.LABEL_REMOVED, ReviewEvent.Kind.VOTE_DISMISSED);
  }

  @Test
  void editsOfDifferentFieldsAreMergedAndAConflictingOneIsKeptAsText() {
    int number = openSharedReview();
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setTitle("Late title")));
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setDescription("Late text")));
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().addAddedLabels("urgent")));
    pushRevision(bangalore, 3);
    sealBangalore();
    frankfurt.accept(buildEdit(number, ReviewEdit.newBuilder().setDescription("Kept text")));

    rescueSite(bangalore);

    Review review = getView().getReview(number);
    assertThat(review.getTitle()).isEqualTo("Late title");
    assertThat(review.getDescription()).isEqualTo("Kept text");
    assertThat(review.getLabelsList()).containsExactly("urgent");
    assertThat(Reviews.getHeadId(review)).isEqualTo(formatId(3));
    assertThat(listBodies(number))
        .containsExactly("Description that was not applied:\n\nLate text");
  }

  @Test
  void reviewWhoseBranchNameWasTakenIsDetached() {
    int number = pushRevision(bangalore, 2);
    pushRevision(bangalore, 3);
    sealBangalore();
    int otherNumber = pushRevision(frankfurt, 4);

    rescueSite(bangalore);

    assertThat(getView().listOpenBySource(BRANCH))
        .extracting(Review::getNumber, Reviews::getHeadId)
        .containsExactly(tuple(otherNumber, formatId(4)));
    assertThat(getView().getReview(number).getDetached()).isTrue();
    assertThat(Reviews.getHeadId(getView().getReview(number))).isEqualTo(formatId(3));
  }

  @Test
  void replayedPushAdvancesAReviewThatWasOpenedSince() {
    bangalore.accept(bangalore.buildPush(BRANCH, 2));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(bangalore.buildPush(BRANCH, 3));
    sealBangalore();
    int number = pushRevision(frankfurt, 2);

    rescueSite(bangalore);

    assertThat(Reviews.getHeadId(getView().getReview(number))).isEqualTo(formatId(3));
  }

  @Test
  void mergeIntoAProtectedBranchLeavesTheReviewOpenWithItsBranch() {
    int number = frankfurt.accept(buildBranchPush(frankfurt, "topic", 2)).getReviews(0).getNumber();
    frankfurt.accept(buildVote(BEN, number, Verdict.APPROVE));
    TestSite lost = copyFrankfurt();
    lost.accept(buildMerge(lost, number, _ -> {}));
    lost.accept(lost.buildPush("topic", 0));

    rescueSite(lost);

    assertThat(Reviews.isOpen(getView().getReview(number))).isTrue();
    assertThat(frankfurt.view().refs().list("refs/"))
        .extracting(RefState::getName, RefState::getObjectId)
        .containsExactly(
            tuple("refs/heads/main", formatId(1)),
            tuple("refs/heads/topic", formatId(2)),
            tuple("refs/rescue/frankfurt/heads/main", formatId(1_000_000 + number)));
    assertThat(getView().listAttention(number).getFirst().getReason())
        .contains("the merge into main");
  }

  @Test
  void deletionOfAnUnchangedBranchClosesItsReview() {
    int number = openSharedReview();
    bangalore.accept(bangalore.buildPush(BRANCH, 0));
    sealBangalore();

    rescueSite(bangalore);

    assertThat(frankfurt.view().refs().find("refs/heads/" + BRANCH)).isEmpty();
    assertThat(getView().getReview(number).getState()).isEqualTo(Review.State.CLOSED);
  }

  @Test
  void editAndDeletionOfDeliveredCommentsAreKept() {
    int number = openSharedReview();
    long editedId = getCreatedId(bangalore.accept(buildInlineComment(CHEN, number, "First")));
    long deletedId = getCreatedId(bangalore.accept(buildInlineComment(CHEN, number, "Secret")));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(
        buildCommand(
            CHEN,
            number,
            command -> command.getEditCommentBuilder().setCommentId(editedId).setBody("Second")));
    bangalore.accept(buildCommand(CHEN, number, command -> command.setDeleteCommentId(deletedId)));
    sealBangalore();

    rescueSite(bangalore);

    assertThat(listBodies(number)).containsExactly("Second");
  }

  @Test
  void draftKeepsItsTextButNotItsApprovalOfALostRevision() {
    int number = openSharedReview();
    pushRevision(bangalore, 3);
    ReviewDraft.Builder draft = ReviewDraft.newBuilder().setRevision(2).setVerdict(Verdict.APPROVE);
    draft.addCommentsBuilder().setBody("Old").getAnchorBuilder().setPath("a").setRevision(1);
    draft.addCommentsBuilder().setBody("New").getAnchorBuilder().setPath("b").setRevision(2);
    bangalore.accept(
        Command.newBuilder()
            .setWriteDraft(
                WriteDraft.newBuilder().setNumber(number).setUserId(BEN.getId()).setDraft(draft)));
    sealBangalore();
    pushRevision(frankfurt, 4);

    rescueSite(bangalore);

    ReviewDraft rescued = Drafts.getAtSite(frankfurt.view(), "bangalore", number, BEN.getId());
    assertThat(rescued.getVerdict()).isEqualTo(Verdict.NO_VERDICT);
    assertThat(rescued.getCommentsList()).map(NewComment::getBody).containsExactly("Old");
    assertThat(rescued.getBody()).isEqualTo("`b`: New");
  }

  @Test
  void requestThatWasRepeatedBeforeItsRescueTakesEffectOnce() {
    int number = openSharedReview();
    Command.Builder request = buildInlineComment(CHEN, number, "Why?").setRequestId(REQUEST_ID);
    bangalore.accept(request);
    sealBangalore();
    frankfurt.accept(request);

    rescueSite(bangalore);

    // Rows do not name their request.
    assertThat(listBodies(number)).filteredOn("Why?"::equals).hasSize(byRows ? 2 : 1);
  }

  @Test
  void firstAttemptOfARepeatedRequestIsKeptIfItHasAReply() {
    int number = openSharedReview();
    Command.Builder request = buildInlineComment(CHEN, number, "Why?").setRequestId(REQUEST_ID);
    long threadId = getCreatedId(bangalore.accept(request));
    long replyId = getCreatedId(bangalore.accept(buildReply(ASHA, number, threadId, "Because")));
    sealBangalore();
    long repeatId = getCreatedId(frankfurt.accept(request));

    rescueSite(bangalore);

    assertThat(getView().listThreads(number))
        .map(thread -> thread.comments().stream().map(Comment::getId).toList())
        .containsExactlyInAnyOrder(List.of(threadId, replyId), List.of(repeatId));
    assertThat(getCreatedId(frankfurt.accept(request))).isEqualTo(repeatId);
  }

  @Test
  void repeatAfterTheRescueReturnsTheFirstResult() {
    int number = openSharedReview();
    Command.Builder request = buildInlineComment(CHEN, number, "Why?").setRequestId(REQUEST_ID);
    long commentId = getCreatedId(bangalore.accept(request));
    sealBangalore();
    rescueSite(bangalore);

    long repeatId = getCreatedId(frankfurt.accept(request));

    assertThat(repeatId == commentId).isEqualTo(!byRows);
    assertThat(listBodies(number)).filteredOn("Why?"::equals).hasSize(byRows ? 2 : 1);
  }

  @Test
  void userWithoutAccessChangesNoDeliveredCommentAndResolvesNoThread() {
    int number = openSharedReview();
    long editedId = getCreatedId(bangalore.accept(buildInlineComment(CHEN, number, "First")));
    long deletedId = getCreatedId(bangalore.accept(buildInlineComment(CHEN, number, "Why?")));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(
        buildCommand(
            CHEN,
            number,
            command -> command.getEditCommentBuilder().setCommentId(editedId).setBody("Second")));
    bangalore.accept(buildCommand(CHEN, number, command -> command.setDeleteCommentId(deletedId)));
    bangalore.accept(
        buildCommand(
            CHEN,
            number,
            command -> command.getResolveThreadBuilder().setThreadId(editedId).setResolved(true)));
    long secretId = getCreatedId(bangalore.accept(buildInlineComment(CHEN, number, "Secret")));
    bangalore.accept(buildCommand(CHEN, number, command -> command.setDeleteCommentId(secretId)));
    sealBangalore();

    rescueBangalore(Role.NONE);

    assertThat(listBodies(number)).containsExactly("First", "Why?");
    assertThat(getView().isThreadResolved(number, editedId)).isFalse();
    assertThat(TestRescues.listUnappliedEdits(frankfurt.store))
        .containsExactlyInAnyOrder(
            "edit of comment %d: Second".formatted(editedId),
            "deletion of comment " + deletedId,
            "resolution of the thread %d of review #%d".formatted(editedId, number));
  }

  @Test
  void formerAdministratorDismissesNoVote() {
    int number = openSharedReview();
    long summaryId =
        getCreatedId(bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES)));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(ReviewCommands.buildDismissal(number, summaryId));
    sealBangalore();

    rescueBangalore(Role.WRITE);

    assertThat(getView().getReview(number).getVotesList())
        .map(Vote::getVerdict)
        .containsExactly(Verdict.REQUEST_CHANGES);
  }

  @Test
  void approvalOfAFormerWriterIsACommentAndLiftsNoVeto() {
    int number = openSharedReview();
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    sealBangalore();

    rescueBangalore(Role.READ);

    assertThat(getView().getReview(number).getVotesList())
        .map(Vote::getVerdict)
        .containsExactly(Verdict.REQUEST_CHANGES);
    assertThat(listBodies(number)).endsWith("Approval of `%s`:".formatted(formatId(2)));
  }

  @Test
  void revisionWithoutFactsKeepsEveryPusherOfItsBranch() {
    bangalore.accept(
        bangalore
            .buildPush(BRANCH, 2)
            .setActor(Actor.newBuilder().setUserId(BEN.getId()).setLogin(BEN.getLogin())));
    int number = pushRevision(bangalore, 3);
    sealBangalore();
    frankfurt.accept(frankfurt.buildPush(BRANCH, 4));

    rescueSite(bangalore);

    assertThat(getView().getReview(number).getCurrentRevision().getRescuedContributionsList())
        .map(Contribution::getLogin)
        .containsExactly(BEN.getLogin());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void releaseOfATagThatWasReleasedAgainIsADraftWithItsAsset(int survivingCommit) {
    lendTags();
    pushTag(bangalore, 2);
    long lostId = createRelease(bangalore, /* draft= */ false);
    long lostAssetId = uploadAsset(bangalore, lostId);
    sealBangalore();
    pushTag(frankfurt, survivingCommit);
    long keptId = createRelease(frankfurt, /* draft= */ false);
    long keptAssetId = uploadAsset(frankfurt, keptId);

    rescueSite(bangalore);

    assertThat(new Releases(frankfurt.view()).listByTag(TAG))
        .map(Release::getId)
        .containsExactly(keptId);
    assertThat(findAssetId(keptId)).contains(keptAssetId);
    assertThat(findAssetId(lostId)).contains(lostAssetId);
    assertThat(TestRescues.listUnappliedEdits(frankfurt.store))
        .singleElement()
        .asString()
        .contains("publication of the release " + lostId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseIsPublishedOnlyIfItsTagIsReplayed(boolean isTagTaken) {
    lendTags();
    long releaseId = createRelease(bangalore, /* draft= */ true);
    long assetId = uploadAsset(bangalore, releaseId);
    pushTag(bangalore, 2);
    Release.Builder edit =
        new Releases(bangalore.view()).findRelease(releaseId).orElseThrow().toBuilder();
    FieldStamps.editField(edit, "draft", false);
    bangalore.accept(buildCommand(ASHA, 0, command -> command.setPutRelease(edit)));
    sealBangalore();
    if (isTagTaken) {
      pushTag(frankfurt, 3);
    }

    rescueSite(bangalore);

    assertThat(new Releases(frankfurt.view()).findLatest().isEmpty()).isEqualTo(isTagTaken);
    assertThat(findAssetId(releaseId)).contains(assetId);
  }

  @Test
  void releaseStaysPublishedInASecondRescue() {
    lendTags();
    pushTag(bangalore, 2);
    long releaseId = createRelease(bangalore, /* draft= */ false);
    sealBangalore();
    TestSite laterPrimary = copyFrankfurt();
    rescueSite(bangalore);

    TestRescues.rescueSite(frankfurt, laterPrimary);

    assertThat(new Releases(laterPrimary.view()).findLatest())
        .map(Release::getId)
        .contains(releaseId);
  }

  @Test
  void releaseOfAFormerWriterIsADraft() {
    lendTags();
    long releaseId = createRelease(bangalore, /* draft= */ false);
    sealBangalore();

    rescueBangalore(Role.READ);

    assertThat(new Releases(frankfurt.view()).findRelease(releaseId))
        .map(Release::getDraft)
        .contains(true);
  }

  @Test
  void assetOfASharedReleaseReplacesNoSurvivingAsset() {
    pushTag(frankfurt, 2);
    long releaseId = createRelease(frankfurt, /* draft= */ false);
    lendTags();
    uploadAsset(bangalore, releaseId);
    sealBangalore();
    long keptId = uploadAsset(frankfurt, releaseId);

    rescueSite(bangalore);

    assertThat(findAssetId(releaseId)).contains(keptId);
    assertThat(TestRescues.listUnappliedEdits(frankfurt.store)).hasSize(1);
  }

  @Test
  void assetOfAnotherCommitDoesNotJoinASharedDraft() {
    long releaseId = createRelease(frankfurt, /* draft= */ true);
    lendTags();
    pushTag(bangalore, 2);
    uploadAsset(bangalore, releaseId);
    sealBangalore();
    pushTag(frankfurt, 3);

    rescueSite(bangalore);

    assertThat(findAssetId(releaseId)).isEmpty();
    assertThat(TestRescues.listUnappliedEdits(frankfurt.store)).hasSize(1);
  }

  private static void pushTag(TestSite site, int commit) {
    Command.Builder push = Command.newBuilder().setActor(TestSite.ADMIN);
    push.getPushBuilder()
        .addUpdatesBuilder()
        .setName("refs/tags/" + TAG)
        .setNewId(formatId(commit));
    site.accept(push);
  }

  private static long createRelease(TestSite site, boolean draft) {
    return getCreatedId(
        site.accept(
            buildCommand(
                ASHA,
                0,
                command -> command.getPutReleaseBuilder().setTagName(TAG).setDraft(draft))));
  }

  @CanIgnoreReturnValue
  private static long uploadAsset(TestSite site, long releaseId) {
    String sha256 = "a".repeat(64);
    Command.Builder upload = Command.newBuilder().setAddLfsObjects(true);
    upload.getObjectsBuilder().addFilesBuilder().setKind(StoredFile.Kind.LFS).setSha256(sha256);
    site.accept(upload);
    ReleaseAsset.Builder asset =
        ReleaseAsset.newBuilder().setReleaseId(releaseId).setName("app.zip").setSha256(sha256);
    return getCreatedId(site.accept(buildCommand(ASHA, 0, command -> command.setPutAsset(asset))));
  }

  private void lendTags() {
    frankfurt.grant("refs/tags", bangalore);
    frankfurt.deliverTo(bangalore);
  }

  private Optional<Long> findAssetId(long releaseId) {
    return new ReleaseAssets(frankfurt.view())
        .findByName(releaseId, "app.zip")
        .map(ReleaseAsset::getId);
  }

  private void rescueBangalore(Role authorRole) {
    if (byRows) {
      TestRescues.dropLog(bangalore.store, TestSite.PROJECT_ID);
    }
    Command.Builder rescue = TestRescues.buildRescue(bangalore.view(), frankfurt.view());
    rescue
        .getRescueOrphansBuilder()
        .getOrphansBuilderList()
        .forEach(orphan ->
            orphan
                .setAuthorRole(authorRole)
                .setWritePermitted(authorRole.getNumber() >= Role.WRITE_VALUE));
    frankfurt.accept(rescue);
  }

  private int openSharedReview() {
    int number = pushRevision(bangalore, 2);
    bangalore.deliverTo(frankfurt);
    return number;
  }

  private static int pushRevision(TestSite site, int commit) {
    return site.accept(buildBranchPush(site, BRANCH, commit)).getReviews(0).getNumber();
  }

  private void sealBangalore() {
    frankfurt.timeMillis += 60_000;
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));
  }

  /** Returns the disks of a primary that goes on writing beside {@code frankfurt}. */
  private TestSite copyFrankfurt() {
    TestSite lost = new TestSite(frankfurt.name);
    lost.store = frankfurt.store.copy();
    return lost;
  }

  /** Also checks that a repeat has no effect. */
  private void rescueSite(TestSite site) {
    if (byRows) {
      TestRescues.dropLog(site.store, TestSite.PROJECT_ID);
    }
    TestRescues.rescueSite(site, frankfurt);
    long position = frankfurt.view().log().state().getPosition();
    TestRescues.rescueSite(site, frankfurt);
    assertThat(frankfurt.view().log().state().getPosition()).isEqualTo(position);
  }

  private ReviewView getView() {
    return new ReviewView(frankfurt.view());
  }

  private List<String> listBodies(int number) {
    return getView().listCommentHeaders(number).stream()
        .map(header -> getView().loadBody(header).getBody())
        .toList();
  }

  private static long getCreatedId(CommandResult result) {
    return result.getReviews(0).getCreatedIds(0);
  }
}

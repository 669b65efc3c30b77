package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.LocalEntries;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.comment.Drafts;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DraftRestoreTest extends TwoSiteFixture {
  private final int number = frankfurt.openReview();

  @BeforeEach
  void deliverReview() {
    frankfurt.deliverTo(bangalore);
  }

  @Test
  void draftSurvivesRestoreOfEarlierBackup() {
    MemoryStore backup = bangalore.store.copy();
    for (ReviewDraft draft :
        List.of(
            createDraft("a"),
            createDraft("a", "a"),
            createDraft("a", "b", "a"),
            createDraft("a", "c", "a"),
            createDraft("a"),
            createDraft("a"),
            createDraft())) {
      bangalore.accept(buildWrite(draft));
      bangalore.deliverTo(frankfurt);

      restoreReplica(backup);

      assertThat(getDraft(bangalore)).isEqualTo(draft);
      assertThat(getDraft(frankfurt)).isEqualTo(createDraft());
    }
  }

  @Test
  void discardedDraftOfFormat4StaysDiscarded() {
    Command.Builder write = Command.newBuilder();
    write
        .getLocalWriteBuilder()
        .addMutations(
            LocalEntries.putMessage(
                "review-draft/" + BEN.getId() + "/" + number, createDraft("a")));
    bangalore.accept(write);
    assertThat(getDraft(bangalore)).isEqualTo(createDraft("a"));
    MemoryStore backup = bangalore.store.copy();
    bangalore.accept(buildWrite(createDraft("a", "b")));
    assertThat(getDraft(bangalore)).isEqualTo(createDraft("a", "b"));
    bangalore.accept(buildWrite(createDraft()));
    bangalore.deliverTo(frankfurt);

    restoreReplica(backup);

    assertThat(getDraft(bangalore)).isEqualTo(createDraft());
  }

  @Test
  void recordOmitsTheUnchangedComments() {
    String longBody = "a".repeat(50_000);
    bangalore.accept(buildWrite(createDraft(longBody)));
    bangalore.accept(buildWrite(createDraft(longBody, "b")));

    assertThat(bangalore.buildDeliveries(frankfurt).getLast().build().getSerializedSize())
        .isLessThan(1000);
  }

  @Test
  void refusesAWriteThatMissedAnother() {
    Command.Builder outdated = buildWrite(createDraft("a"));
    bangalore.accept(buildWrite(createDraft("b")));

    bangalore.expectRefusal(outdated, Code.CONFLICT);
  }

  @Test
  void voteThatOnlyTheDestroyedDisksHeldIsLost() {
    MemoryStore backup = bangalore.store.copy();
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));

    restoreReplica(backup);

    assertThat(new ReviewView(bangalore.view()).getReview(number).getVotesList()).isEmpty();
  }

  private void restoreReplica(MemoryStore backup) {
    bangalore.store = backup.copy();
    TestFailovers.rejoinSite(bangalore, frankfurt);
  }

  private Command.Builder buildWrite(ReviewDraft draft) {
    Command.Builder command = Command.newBuilder();
    command
        .getWriteDraftBuilder()
        .setNumber(number)
        .setUserId(BEN.getId())
        .setExpected(getDraft(bangalore))
        .setDraft(draft);
    return command;
  }

  private ReviewDraft getDraft(TestSite site) {
    return Drafts.getStored(site.view(), number, BEN.getId());
  }

  private static ReviewDraft createDraft(String... bodies) {
    ReviewDraft.Builder draft = ReviewDraft.newBuilder();
    for (String body : bodies) {
      draft.addCommentsBuilder().setBody(body);
    }
    return draft.build();
  }
}

package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.BranchLocation;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.review.branch.ReviewBranches;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.core.review.merge.MergeRules;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A review finds its target in rows of formats 4 and 5, before and after its facts are stored. */
@ParameterizedClass
@CsvSource({"4, false", "4, true", "5, false", "5, true"})
class LegacyBranchesTest extends TwoSiteFixture {
  private final int format;
  private final boolean published;
  private final int number;

  LegacyBranchesTest(int format, boolean published) {
    this.format = format;
    this.published = published;
    number = frankfurt.accept(buildBranchPush(frankfurt, "topic", 2)).getReviews(0).getNumber();
    applyInOldFormat(frankfurt.buildPush("next", 3));
    applyInOldFormat(buildEdit(number, ReviewEdit.newBuilder().setTargetBranch("next")));
    applyInOldFormat(frankfurt.buildPush("next", 0));
  }

  @Test
  void branchThatTookTheTargetsNameMustBeChosen() {
    applyInOldFormat(frankfurt.buildPush("next", 4));
    upgrade();
    Revision earlier = getReview().getCurrentRevision();

    assertThat(listBlockerMessages()).anyMatch(message -> message.contains("another branch"));

    frankfurt.accept(buildEdit(number, ReviewEdit.newBuilder().setTargetBranch("next")));

    assertThat(listBlockerMessages()).isEmpty();
    assertThat(hasCurrentTarget(earlier)).isFalse();
  }

  @Test
  void reviewIgnoresTheRenameOfABranchThatTookItsTargetsName() {
    applyInOldFormat(frankfurt.buildPush("next", 4));
    upgrade();

    frankfurt.accept(buildRename("next", "renamed", 4));

    assertThat(getReview().getTargetBranch()).isEqualTo("next");
  }

  @Test
  void reviewFollowsARestoredTarget() {
    applyInOldFormat(frankfurt.buildPush("next", 3));
    applyInOldFormat(frankfurt.buildPush("next", 5));
    upgrade();
    assertThat(listBlockerMessages()).isEmpty();

    frankfurt.accept(buildRename("next", "renamed", 5));

    assertThat(getReview().getTargetBranch()).isEqualTo("renamed");
    assertThat(listBlockerMessages()).isEmpty();
  }

  @Test
  void targetCanBeRestoredAfterTheUpgrade() {
    upgrade();

    frankfurt.accept(frankfurt.buildPush("next", 3));

    assertThat(listBlockerMessages()).isEmpty();
  }

  @Test
  void reviewKeepsATargetThatWasRenamedToAnEarlierName() {
    applyInOldFormat(frankfurt.buildPush("next", 4));
    applyInOldFormat(frankfurt.buildPush("topic", 5));
    applyInOldFormat(frankfurt.buildPush("renamed", 6));
    applyInOldFormat(frankfurt.buildPush("renamed", 0));
    applyInOldFormat(buildRename("next", "renamed", 4));
    upgrade();
    Revision earlier = getReview().getCurrentRevision();

    assertThat(getReview().getTargetBranch()).isEqualTo("renamed");
    assertThat(listBlockerMessages()).isEmpty();

    frankfurt.accept(frankfurt.buildPush("topic", 7));

    assertThat(hasCurrentTarget(earlier)).isTrue();
  }

  private void upgrade() {
    if (!published) {
      return;
    }
    long version = getReview().getVersion();
    frankfurt.accept(
        ReviewCommands.buildCommand(
            ReviewCommands.ASHA,
            number,
            command ->
                command.getPublishFactsBuilder().addAllRevisions(getView().listRevisions(number))));
    assertThat(getView().listRevisions(number))
        .allMatch(revision -> revision.hasFacts() && revision.hasTarget() && revision.hasSource())
        .endsWith(getReview().getCurrentRevision());
    assertThat(getReview().getVersion()).isEqualTo(version);
  }

  /** Applies {@code command}, and removes from all rows what the old format did not store. */
  private void applyInOldFormat(Command.Builder command) {
    frankfurt.accept(command);
    for (int tableId : List.of(0x01, 0x02)) {
      editRows(
          tableId,
          RefState.parser(),
          state -> {
            RefState.Builder old = state.toBuilder().clearIdentity();
            return (format == 4 ? old.clearRecreationVersion() : old).build();
          });
    }
    editRows(
        0x04,
        RefHistoryEntry.parser(),
        update -> {
          RefHistoryEntry.Builder old = update.toBuilder().clearIdentity();
          return (format == 4 ? old.clearRenamedFrom().clearRenamedTo() : old).build();
        });
    editRows(
        0x20,
        Review.parser(),
        review ->
            review.toBuilder()
                .setCurrentRevision(toOldFormat(review.getCurrentRevision()))
                .build());
    editRows(0x21, Revision.parser(), this::toOldFormat);
    editRows(0x6d, BranchLocation.parser(), _ -> BranchLocation.getDefaultInstance());
  }

  private Revision toOldFormat(Revision revision) {
    Revision.Builder old = revision.toBuilder().clearTarget().clearSource();
    return (format == 4 ? old.clearTargetVersion() : old).build();
  }

  /** An empty result deletes the row. */
  private <M extends Message> void editRows(int tableId, Parser<M> parser, UnaryOperator<M> edit) {
    WriteBuffer buffer = new WriteBuffer(frankfurt.store);
    frankfurt.store.scan(
        Table.encodeBound(TestSite.PROJECT_ID, tableId),
        Table.encodeBound(TestSite.PROJECT_ID, tableId + 1),
        ScanOrder.ASCENDING,
        (key, value) -> {
          try {
            byte[] edited = edit.apply(parser.parseFrom(value)).toByteArray();
            if (edited.length == 0) {
              buffer.delete(key);
            } else {
              buffer.put(key, edited);
            }
            return true;
          } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
          }
        });
    buffer.writeTo(frankfurt.store);
  }

  private Command.Builder buildRename(String oldName, String newName, int commit) {
    Command.Builder rename = frankfurt.buildPush(newName, commit);
    rename
        .getPushBuilder()
        .setAtomic(true)
        .addUpdates(
            frankfurt.buildPush(oldName, 0).getPush().getUpdates(0).toBuilder()
                .setRenamedTo("refs/heads/" + newName));
    return rename;
  }

  private boolean hasCurrentTarget(Revision revision) {
    return new ReviewBranches(getView())
        .hasSameTarget(getReview(), revision, getReview().getCurrentRevision());
  }

  private List<String> listBlockerMessages() {
    return MergeRules.listBlockers(getView(), getReview(), VoteTally.getDefaultInstance()).stream()
        .map(MergeBlocker::message)
        .toList();
  }

  private Review getReview() {
    return getView().getReview(number);
  }

  private ReviewView getView() {
    return new ReviewView(frankfurt.view());
  }
}

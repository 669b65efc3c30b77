package dev.legate.core.review;

import static dev.legate.core.proto.Verdict.APPROVE;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.CHEN;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUser;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class RegisterEditorTest extends VoteFixture {
  @Test
  void keepsConcurrentEditsOfDifferentLabels() {
    editReview(frankfurt, edit -> edit.addAddedLabels("old"));
    deliverAll();

    editReview(bangalore, edit -> edit.setReplaceLabels(true).addAddedLabels("replica"));
    editReview(frankfurt, edit -> edit.addAddedLabels("owner").setTitle("Another title"));

    assertLabelsAfterDelivery("owner", "replica");
    assertThat(new ReviewView(frankfurt.view()).listLabels()).contains("replica");
  }

  @Test
  void additionOfLabelOutlastsLaterConcurrentRemoval() {
    editReview(frankfurt, edit -> edit.addAddedLabels("hold"));
    deliverAll();

    editReview(bangalore, edit -> edit.addAddedLabels("HOLD"));
    editReview(frankfurt, edit -> edit.addRemovedLabels("hold"));

    assertLabelsAfterDelivery("hold");
    editReview(bangalore, edit -> edit.addRemovedLabels("Hold"));
    assertLabelsAfterDelivery();
  }

  @Test
  void removesLabelAndReviewerOfEarlierFormat() {
    Review stored = getReview(frankfurt).toBuilder().addLabels("old").addReviewers(BEN).build();
    for (TestSite site : List.of(frankfurt, bangalore)) {
      writeRows(site, tables -> tables.put(ReviewTables.REVIEWS, Key.of(number), stored));
    }

    editReview(bangalore, edit -> edit.addRemovedLabels("old").addRemovedReviewers(BEN));
    editReview(frankfurt, edit -> edit.setTitle("Another title"));

    assertLabelsAfterDelivery();
    assertRequestedAfterDelivery();
  }

  @Test
  void concurrentAdditionsPastTheLimitCanBeRemoved() {
    for (TestSite site : List.of(frankfurt, bangalore)) {
      for (int index = 0; index < ReviewLimits.MAX_LABEL_COUNT; index++) {
        String label = site.name + index;
        editReview(site, edit -> edit.addAddedLabels(label));
      }
    }
    deliverAll();

    editReview(bangalore, edit -> edit.addRemovedLabels("frankfurt0"));

    assertThat(getReview(bangalore).getLabelsCount())
        .isEqualTo(2 * ReviewLimits.MAX_LABEL_COUNT - 1);
    bangalore.expectRefusal(
        buildEdit(number, ReviewEdit.newBuilder().addAddedLabels("another")), Code.INVALID);
  }

  @Test
  void voteEndsOnlyTheRequestThatItsSiteHad() {
    editReview(bangalore, edit -> edit.addAddedReviewers(BEN).addAddedReviewers(CHEN));
    castVote(frankfurt, APPROVE);
    assertRequestedAfterDelivery(BEN, CHEN);

    castVote(frankfurt, APPROVE);
    assertRequestedAfterDelivery(CHEN);

    editReview(bangalore, edit -> edit.addAddedReviewers(BEN));
    assertRequestedAfterDelivery(BEN, CHEN);
    assertVerdictsAfterDelivery(APPROVE);
  }

  @Test
  void requestOutlastsConcurrentRemoval() {
    editReview(frankfurt, edit -> edit.addAddedReviewers(BEN).addAddedReviewers(CHEN));
    deliverAll();

    editReview(bangalore, edit -> edit.addAddedReviewers(BEN));
    editReview(frankfurt, edit -> edit.addRemovedReviewers(BEN).addRemovedReviewers(CHEN));

    assertRequestedAfterDelivery(BEN);
  }

  @Test
  void editOfOwnersFieldStillNeedsTheLease() {
    bangalore.expectRefusal(
        buildEdit(number, ReviewEdit.newBuilder().addAddedLabels("a").setTitle("Another title")),
        Code.NOT_OWNER);

    assertLabelsAfterDelivery();
  }

  private void editReview(TestSite site, UnaryOperator<ReviewEdit.Builder> setFields) {
    site.accept(buildEdit(number, setFields.apply(ReviewEdit.newBuilder())));
  }

  private void assertLabelsAfterDelivery(String... expected) {
    deliverAll();
    for (TestSite site : List.of(frankfurt, bangalore)) {
      assertThat(getReview(site).getLabelsList()).containsExactly(expected);
    }
  }

  private void assertRequestedAfterDelivery(ReviewUser... expected) {
    deliverAll();
    for (TestSite site : List.of(frankfurt, bangalore)) {
      assertThat(Reviews.listRequestedReviewers(getReview(site)))
          .containsExactlyInAnyOrder(expected);
    }
  }
}

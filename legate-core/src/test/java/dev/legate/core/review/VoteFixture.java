package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/** A review that Frankfurt owns and both sites have. */
abstract class VoteFixture extends TwoSiteFixture {
  final int number = frankfurt.openReview();

  @BeforeEach
  void deliverReview() {
    frankfurt.deliverTo(bangalore);
    bangalore.timeMillis = 3000;
    frankfurt.timeMillis = 4000;
  }

  /** Casts a vote of Ben, and returns the ID of its summary. */
  @CanIgnoreReturnValue
  long castVote(TestSite site, Verdict verdict) {
    return site.accept(buildVote(BEN, number, verdict)).getReviews(0).getCreatedIds(0);
  }

  Review getReview(TestSite site) {
    return new ReviewView(site.view()).getReview(number);
  }

  List<String> listNotices(TestSite site) {
    return new ReviewView(site.view())
        .listAttention(number).stream()
            .filter(attention -> attention.getUser().equals(BEN))
            .map(Attention::getReason)
            .toList();
  }

  void deliverAll() {
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
  }

  void assertVerdictsAfterDelivery(Verdict... expected) {
    deliverAll();
    for (TestSite site : List.of(frankfurt, bangalore)) {
      assertThat(getReview(site).getVotesList()).map(Vote::getVerdict).containsExactly(expected);
    }
  }

  static void writeRows(TestSite site, Consumer<MutableTables> write) {
    WriteBuffer buffer = new WriteBuffer(site.store);
    write.accept(new MutableTables(buffer, TestSite.PROJECT_ID));
    buffer.writeTo(site.store);
  }
}

package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.CHEN;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Attention;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadResolutionTest extends TwoSiteFixture {
  private final int number = frankfurt.openReview();
  private final long threadId =
      frankfurt.accept(buildInlineComment(BEN, number, "Why?")).getReviews(0).getCreatedIds(0);

  @ParameterizedTest
  @ValueSource(longs = {2000, 4000})
  void concurrentReplyReopensTheThread(long replyTimeMillis) {
    frankfurt.deliverTo(bangalore);
    frankfurt.timeMillis = 3000;
    bangalore.timeMillis = replyTimeMillis;
    resolveThread();
    bangalore.accept(buildReply(BEN, number, threadId, "Still wrong"));
    assertResolvedAfterDelivery(false);

    resolveThread();
    assertResolvedAfterDelivery(true);
  }

  @Test
  void replyGetsTheAttentionOfAllParticipants() {
    frankfurt.accept(buildReply(CHEN, number, threadId, "And why here?"));
    frankfurt.accept(buildReply(ASHA, number, threadId, "Because"));

    assertThat(new ReviewView(frankfurt.view()).listAttention(number))
        .extracting(Attention::getUser)
        .contains(BEN, CHEN);
  }

  private void resolveThread() {
    frankfurt.accept(
        buildCommand(
            ASHA,
            number,
            command -> command.getResolveThreadBuilder().setThreadId(threadId).setResolved(true)));
  }

  private void assertResolvedAfterDelivery(boolean expected) {
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    for (TestSite site : List.of(frankfurt, bangalore)) {
      assertThat(new ReviewView(site.view()).listThreads(number).getFirst().isResolved())
          .isEqualTo(expected);
    }
  }
}

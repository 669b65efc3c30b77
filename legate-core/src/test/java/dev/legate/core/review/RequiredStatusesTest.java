package dev.legate.core.review;

import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static dev.legate.core.review.ReviewCommands.buildStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.CheckRunEdit;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommitStatus.State;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.status.RequiredStatuses;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Asha is the review's author, and Ben has pushed to it. */
class RequiredStatusesTest extends TwoSiteFixture {
  private static final ReviewUser BOT = ReviewUser.newBuilder().setId(99).setLogin("bot").build();

  @ParameterizedTest
  @CsvSource({
    "'', bot=FAILURE asha=SUCCESS, reports failure from bot",
    "'', bot=PENDING ben=SUCCESS, reports pending from bot",
    "'', bot=FAILURE asha=PENDING asha=SUCCESS, reports failure from bot",
    "'', ben=FAILURE asha=SUCCESS, reports failure from ben",
    "'', bot=SUCCESS ben=FAILURE, reports failure from ben",
    "'', bot=FAILURE bot=SUCCESS, ''",
    "'', bot=FAILURE chen=SUCCESS, ''",
    "'', bot=SUCCESS asha=FAILURE asha=SUCCESS, ''",
    "'', asha=FAILURE asha=SUCCESS, is missing (the success from asha)",
    "'', ben=SUCCESS, is missing (the success from ben)",
    "ben, ben=SUCCESS, ''",
    "bot, chen=SUCCESS, is missing from bot",
    "bot, bot=FAILURE chen=SUCCESS, reports failure from bot",
    "bot, bot=SUCCESS chen=FAILURE, ''",
    "asha, bot=FAILURE asha=SUCCESS, ''"
  })
  void countsOnlyStatusesThatMayDecide(String reporter, String statuses, String expectedBlocker) {
    ProtectionRule.Builder rule =
        ProtectionRule.newBuilder().setPattern("main").addRequiredStatuses("ci");
    if (!reporter.isEmpty()) {
      rule.addStatusReportersBuilder().setContext("ci").setLogin(reporter);
    }
    frankfurt.accept(Command.newBuilder().setProtect(rule));
    int number = frankfurt.accept(buildBranchPush(frankfurt, "work", 2)).getReviews(0).getNumber();
    for (String status : Splitter.on(' ').split(statuses)) {
      List<String> parts = Splitter.on('=').splitToList(status);
      ReviewUser user = ReviewUser.newBuilder().setLogin(parts.getFirst()).build();
      frankfurt.accept(buildStatus(user, 2, "CI", State.valueOf(parts.getLast())));
    }

    String message =
        frankfurt
            .apply(
                buildMerge(
                    frankfurt,
                    number,
                    merge -> merge.getTallyBuilder().addContributorLogins("ben")))
            .getRefusal()
            .getMessage();

    assertThat(message.replaceAll(".*the required status ci | counts only if[^)]*", ""))
        .isEqualTo(expectedBlocker);
  }

  @ParameterizedTest
  @CsvSource({"FAILURE, true", "ERROR, true", "PENDING, false"})
  void successReplacesOnlyTheFailuresThatItsSiteHadReceived(State state, boolean expectedBlocked) {
    ProtectionRule.Builder rule =
        ProtectionRule.newBuilder().setPattern("main").addRequiredStatuses("ci");
    frankfurt.accept(Command.newBuilder().setProtect(rule));
    int number = frankfurt.accept(buildBranchPush(frankfurt, "work", 2)).getReviews(0).getNumber();
    frankfurt.deliverTo(bangalore);
    ReviewUser bot = ReviewUser.newBuilder().setLogin("bot").build();
    frankfurt.timeMillis += 60_000;
    frankfurt.accept(buildStatus(bot, 2, "ci", State.SUCCESS));
    bangalore.timeMillis += 10_000;
    bangalore.accept(buildStatus(bot, 2, "CI", state));
    bangalore.deliverTo(frankfurt);
    assertThat(isBlockedByStatus(number)).isEqualTo(expectedBlocked);

    frankfurt.accept(buildStatus(bot, 2, "ci", State.SUCCESS));

    assertThat(isBlockedByStatus(number)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void authorWithdrawsAnotherSitesFailureOnlyAfterItHasArrived(
      boolean isDelivered, boolean expectedBlocked) {
    int number = createReviewThatRequiresStatus();
    frankfurt.accept(buildStatus(BOT, 2, "ci", State.SUCCESS));
    frankfurt.deliverTo(bangalore);
    bangalore.accept(buildStatus(ASHA, 2, "ci", State.FAILURE));
    if (isDelivered) {
      bangalore.deliverTo(frankfurt);
    }

    frankfurt.timeMillis += 60_000;
    frankfurt.accept(buildStatus(ASHA, 2, "ci", State.SUCCESS));
    bangalore.deliverTo(frankfurt);

    assertThat(isBlockedByStatus(number)).isEqualTo(expectedBlocked);
  }

  @ParameterizedTest
  @EnumSource(names = {"PENDING", "SUCCESS"})
  void failureOfASupersededCheckRunDecidesNothing(State firstState) {
    int number = createReviewThatRequiresStatus();
    CheckRunEdit.Builder run = CheckRunEdit.newBuilder().setCommitId(formatId(2)).setName("ci");
    long firstId =
        frankfurt.accept(buildRunEdit(run.setState(firstState))).getReviews(0).getCreatedIds(0);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(buildRunEdit(run.setState(State.SUCCESS)));
    bangalore.deliverTo(frankfurt);

    frankfurt.accept(buildRunEdit(CheckRunEdit.newBuilder().setId(firstId).setState(State.ERROR)));

    assertThat(isBlockedByStatus(number)).isFalse();
  }

  private static Command.Builder buildRunEdit(CheckRunEdit.Builder edit) {
    return buildCommand(BOT, 0, command -> command.setEditCheckRun(edit));
  }

  private int createReviewThatRequiresStatus() {
    ProtectionRule.Builder rule =
        ProtectionRule.newBuilder().setPattern("main").addRequiredStatuses("ci");
    frankfurt.accept(Command.newBuilder().setProtect(rule));
    return frankfurt.accept(buildBranchPush(frankfurt, "work", 2)).getReviews(0).getNumber();
  }

  private boolean isBlockedByStatus(int number) {
    ReviewView view = new ReviewView(frankfurt.view());
    Review review = view.getReview(number);
    return !RequiredStatuses.listBlockers(
            view, review, Reviews.getHeadId(review), VoteTally.getDefaultInstance())
        .isEmpty();
  }
}

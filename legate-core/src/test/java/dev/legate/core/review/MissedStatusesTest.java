package dev.legate.core.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.rescue.TestRescues;
import dev.legate.core.stream.ProjectSnapshots;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissedStatusesTest extends TwoSiteFixture {
  @ParameterizedTest
  @CsvSource({
    "ci, FAILURE, true",
    "CI, SUCCESS ERROR, true",
    "ci, FAILURE SUCCESS, false",
    "ci, PENDING, false",
    "lint, FAILURE, false"
  })
  void flagsMergeOnlyIfRequiredStatusStillFails(String context, String states, boolean flagged) {
    int number = openPassingReview();
    Splitter.on(' ')
        .split(states)
        .forEach(state -> reportStatus(bangalore, context, CommitStatus.State.valueOf(state)));
    frankfurt.accept(ReviewCommands.buildMerge(frankfurt, number, _ -> {}));

    exchangeRecords();

    for (TestSite site : List.of(frankfurt, bangalore)) {
      assertThat(listFlags(site, number)).isEqualTo(flagged ? List.of(context) : List.of());
    }
  }

  @Test
  void flagsMergeOnceIfItOvertakesItsStream() {
    int number = openPassingReview();
    reportStatus(bangalore, "ci", CommitStatus.State.FAILURE);
    frankfurt.accept(ReviewCommands.buildMerge(frankfurt, number, _ -> {}));
    Command.Builder early =
        Command.newBuilder().setForwarding(Forwarding.newBuilder().setSite(frankfurt.name));
    frankfurt
        .buildDeliveries(bangalore)
        .forEach(delivery ->
            early
                .getApplyEarlyBuilder()
                .addEncodedRecords(delivery.getApplyRecord().getEncodedRecord()));

    bangalore.accept(early);
    assertThat(listFlags(bangalore, number)).containsExactly("ci");
    exchangeRecords();

    assertThat(listFlags(frankfurt, number)).containsExactly("ci");
  }

  @Test
  void ignoresFailureReportedAfterMergeArrived() {
    int number = openPassingReview();
    frankfurt.accept(ReviewCommands.buildMerge(frankfurt, number, _ -> {}));
    exchangeRecords();

    reportStatus(bangalore, "ci", CommitStatus.State.FAILURE);
    exchangeRecords();

    assertThat(listFlags(frankfurt, number)).isEmpty();
  }

  @Test
  void flagsMergeThatArrivesDuringRejoin() {
    int number = mergeWithoutFailure();

    bangalore.deliverTo(frankfurt);
    TestFailovers.rejoinSite(bangalore, frankfurt);
    bangalore.deliverTo(frankfurt);
    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(listFlags(bangalore, number)).containsExactly("ci");
  }

  @Test
  void flagsMergeThatArrivesInASnapshot() {
    int number = mergeWithoutFailure();
    bangalore.deliverTo(frankfurt);

    bangalore.accept(
        Command.newBuilder()
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    frankfurt.view(), frankfurt.view().log().getApplied(), null, 1 << 20)));
    bangalore.deliverTo(frankfurt);

    assertThat(listFlags(frankfurt, number)).containsExactly("ci");
  }

  @Test
  void keepsAndFlagsFailureOfRetiredSite() {
    int number = mergeWithoutFailure();
    frankfurt.accept(Command.newBuilder().setRetireSite(bangalore.name));

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(listFlags(frankfurt, number)).containsExactly("ci");
    assertThat(new ReviewView(frankfurt.view()).listLatestStatuses(TestSite.formatId(2)))
        .map(CommitStatus::getState)
        .containsExactly(CommitStatus.State.FAILURE);
  }

  @Test
  void flagsFailureOfQueuedCommit() {
    int number = openPassingReview();
    frankfurt.accept(
        Command.newBuilder()
            .setProtect(
                ProtectionRule.newBuilder()
                    .setPattern("main")
                    .addRequiredStatuses("ci")
                    .setMergeQueue(true)));
    executeAtPrimary(
        number, command -> command.setEnableAutoMerge(MergeOptions.getDefaultInstance()));
    ReviewView reviews = new ReviewView(frankfurt.view());
    WriteStamp request = reviews.listAutoMerges(reviews.getReview(number)).getFirst().getStamp();
    executeAtPrimary(number, command -> command.setEnqueue(request));
    MergeQueueEntry entry =
        new MergeQueueView(new ReviewView(frankfurt.view())).listEntries().getFirst();
    MergeQueueEntry.Builder built =
        entry.toBuilder()
            .setBaseId(frankfurt.view().refs().getObjectId("refs/heads/main"))
            .setCommitId(TestSite.formatId(3));
    executeAtPrimary(
        number, command -> command.getReplaceQueueEntryBuilder().setExpected(entry).setNext(built));
    frankfurt.accept(
        ReviewCommands.buildStatus(ReviewCommands.CHEN, 3, "ci", CommitStatus.State.SUCCESS));
    exchangeRecords();
    bangalore.accept(
        ReviewCommands.buildStatus(ReviewCommands.CHEN, 3, "ci", CommitStatus.State.FAILURE));

    frankfurt.accept(
        ReviewCommands.buildMerge(
            frankfurt,
            number,
            merge -> merge.setAutoMergeSite(frankfurt.name).setNewTargetId(built.getCommitId())));
    exchangeRecords();

    assertThat(listFlags(frankfurt, number)).containsExactly("ci");
  }

  private void executeAtPrimary(int number, Consumer<ReviewCommand.Builder> setKind) {
    frankfurt.accept(ReviewCommands.buildCommand(ReviewCommands.ASHA, number, setKind));
  }

  private int mergeWithoutFailure() {
    int number = openPassingReview();
    reportStatus(bangalore, "ci", CommitStatus.State.FAILURE);
    frankfurt.accept(ReviewCommands.buildMerge(frankfurt, number, _ -> {}));
    return number;
  }

  private int openPassingReview() {
    frankfurt.accept(
        Command.newBuilder()
            .setProtect(ProtectionRule.newBuilder().setPattern("main").addRequiredStatuses("ci")));
    int number =
        frankfurt
            .accept(ReviewCommands.buildBranchPush(frankfurt, "topic", 2))
            .getReviews(0)
            .getNumber();
    reportStatus(frankfurt, "ci", CommitStatus.State.SUCCESS);
    exchangeRecords();
    return number;
  }

  private void exchangeRecords() {
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
  }

  private static void reportStatus(TestSite site, String context, CommitStatus.State state) {
    site.accept(
        ReviewCommands.buildCommand(
            ReviewCommands.CHEN,
            0,
            command ->
                command
                    .getAddStatusBuilder()
                    .setCommitId(TestSite.formatId(2))
                    .setContext(context)
                    .setState(state)));
  }

  private static List<String> listFlags(TestSite site, int number) {
    return new ReviewView(site.view())
        .streamEvents(number)
        .filter(event -> event.getKind() == ReviewEvent.Kind.STATUS_MISSED)
        .map(ReviewEvent::getDetail)
        .toList();
  }
}

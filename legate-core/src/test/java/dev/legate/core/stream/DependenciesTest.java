package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ReadSets;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.StoredFile;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The simulator checks that a selection suffices. These tests also check that it stays small. */
class DependenciesTest extends TwoSiteFixture {
  @Test
  void selectsOnlyHistoryOfNamedBranch() {
    long first = pushBranch("bangalore/a", 2);
    pushBranch("bangalore/ab", 3);
    bangalore.openReview();
    long second = pushBranch("bangalore/a", 4);
    pushBranch("bangalore/b", 5);

    assertThat(selectForSubject(bangalore, frankfurt, "refs/heads/bangalore/a"))
        .containsExactly(first, second);
  }

  @Test
  void mergeDependsOnThreadsIfTheyMustBeResolved() {
    frankfurt.accept(
        Command.newBuilder()
            .setProtect(
                ProtectionRule.newBuilder().setPattern("main").setRequireResolvedThreads(true)));
    int number = frankfurt.openReview();
    frankfurt.deliverTo(bangalore);
    Command.Builder comment = Command.newBuilder();
    comment
        .getReviewBuilder()
        .setNumber(number)
        .getPublishBuilder()
        .addCommentsBuilder()
        .setBody("Why?")
        .getAnchorBuilder()
        .setPath("a.txt");
    long sequence = bangalore.accept(comment).getSequence();

    assertThat(selectForSubject(bangalore, frankfurt, Scopes.ofReview(number))).contains(sequence);
  }

  @Test
  void mergeDependsOnTheBranchThatHasTheNameWhichItsSourceClaims() {
    Command.Builder push = bangalore.buildPush("topic", 2);
    push.getPushBuilder()
        .setAllowsProvisional(true)
        .getUpdatesBuilder(0)
        .setReviewUpload(bangalore.buildUpload().getPush().getUpdates(0).getReviewUpload())
        .getReviewUploadBuilder()
        .setCreate(true)
        .getCommitsBuilder(0)
        .setId(TestSite.formatId(2));
    int number = bangalore.accept(push).getReviews(0).getNumber();
    bangalore.deliverTo(frankfurt);
    Command.Builder colleaguesPush = frankfurt.buildPush("topic", 3);
    colleaguesPush.getActorBuilder().setUserId(2).setLogin("ben");
    long collision = frankfurt.accept(colleaguesPush).getSequence();

    assertThat(selectForSubject(frankfurt, bangalore, Scopes.ofReview(number)))
        .containsExactly(collision);
  }

  @Test
  void selectsOneOfSeveralReviewsWithSameTarget() {
    bangalore.openReview();
    CommandResult result = bangalore.accept(bangalore.buildUpload());
    bangalore.openReview();

    assertThat(
            selectForSubject(
                bangalore, frankfurt, Scopes.ofReview(result.getReviews(0).getNumber())))
        .containsExactly(result.getSequence());
  }

  @Test
  void selectsLfsObjectsForForwardedPush() {
    Command.Builder upload = Command.newBuilder().setAddLfsObjects(true);
    upload
        .getObjectsBuilder()
        .addFilesBuilder()
        .setKind(StoredFile.Kind.LFS)
        .setSha256("a".repeat(64));
    long sequence = bangalore.accept(upload).getSequence();
    pushBranch("bangalore/a", 2);
    bangalore.openReview();

    assertThat(
            selectSequences(
                bangalore,
                frankfurt,
                ReadSets.traceCommand(bangalore.view(), bangalore.buildPush("main", 3).build())
                    .orElseThrow()))
        .containsExactly(sequence);
  }

  @Test
  void keepsReleaseBehindCreationOfEnclosingName() {
    long creation = pushBranch("bangalore/a", 2);
    long release =
        bangalore
            .accept(Command.newBuilder().setReleaseScope("refs/heads/bangalore/a/b"))
            .getSequence();

    assertThat(selectForSubject(bangalore, frankfurt, "refs/heads/bangalore/a/b"))
        .containsExactly(creation, release);
  }

  @Test
  void sendsProtectionRuleWithItsLeaseRowBeforeAnyCall() {
    long row = frankfurt.accept(frankfurt.buildPush("release", 2)).getSequence();
    frankfurt.accept(frankfurt.buildPush("other", 3));
    long rule =
        frankfurt
            .accept(
                Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("release")))
            .getSequence();

    assertThat(selectForSubject(frankfurt, bangalore, "refs/tags/v1")).containsExactly(row, rule);
  }

  @Test
  void indexAgreesWithSelectionUntilBacklogIsDelivered() {
    BacklogIndex index = new BacklogIndex();
    pushBranch("bangalore/a", 2);
    index.addRecord(readLastRecord(), "frankfurt");

    pushBranch("bangalore/b", 3);
    assertThat(index.mayOvertake(readLastRecord().record())).isTrue();
    pushBranch("bangalore/a", 4);
    assertThat(index.mayOvertake(readLastRecord().record())).isFalse();
    index.removeBefore(readLastRecord().position());
    assertThat(index.mayOvertake(readLastRecord().record())).isTrue();
  }

  @Test
  void earlyRecordIsFinalUntilPrimaryIsRestored() {
    long overtaken = pushBranch("bangalore/a", 2);
    long early = pushBranch("bangalore/b", 3);
    Command.Builder command = frankfurt.buildAcknowledgement();

    command.getAcknowledgeBuilder().addEarlySequences(early);
    bangalore.accept(command);
    assertThat(bangalore.view().isFinal("bangalore", early)).isTrue();
    assertThat(bangalore.view().isFinal("bangalore", overtaken)).isFalse();

    command.getAcknowledgeBuilder().clearEarlySequences().setRewind(true);
    bangalore.accept(command);
    assertThat(bangalore.view().isFinal("bangalore", early)).isFalse();
  }

  private LoggedRecord readLastRecord() {
    LogView log = bangalore.view().log();
    return log.find(log.state().getPosition()).orElseThrow();
  }

  @CanIgnoreReturnValue
  private long pushBranch(String branch, int commit) {
    return bangalore.accept(bangalore.buildPush(branch, commit)).getSequence();
  }

  private static List<Long> selectForSubject(TestSite sender, TestSite receiver, String subject) {
    return selectSequences(
        sender, receiver, ReadSets.traceSubjects(sender.view(), List.of(subject)).orElseThrow());
  }

  private static List<Long> selectSequences(
      TestSite sender, TestSite receiver, Set<Integer> readKeys) {
    return Dependencies.select(sender.view(), receiver.name, readKeys, /* requestId= */ "")
        .orElseThrow()
        .stream()
        .map(logged -> logged.record().getSequence())
        .toList();
  }
}

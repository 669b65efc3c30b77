package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.PushPart;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RequestStep;
import dev.legate.core.proto.TruncatedGeneration;
import dev.legate.core.request.PushCopies;
import dev.legate.core.request.RepeatableIds;
import dev.legate.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTableTest extends TwoSiteFixture {
  private static final String KEY = RepeatableIds.deriveId("key");
  private static final long USER_ID = TestSite.ADMIN.getUserId();

  private final Command request = frankfurt.buildPush("topic", 2).setRequestId(KEY).build();
  private int copyCount;

  @Test
  void refusesCanceledAttemptButNotTheNextOne() {
    frankfurt.accept(buildClose(forward("first")));

    frankfurt.expectRefusal(forward("first"), Code.ATTEMPT_CANCELED);
    frankfurt.expectRefusal(buildBegin(forward("first"), "relayed"), Code.ATTEMPT_CANCELED);
    frankfurt.accept(forward("second"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", ""})
  void blocksResentForwardWhileItsRelayIsUnanswered(String attemptId) {
    Command.Builder resent = forward(attemptId).setRequestId("unrepeatable");
    resent.getForwardingBuilder().setSite(bangalore.name);
    frankfurt.accept(buildBegin(resent.clone(), "relayed"));

    frankfurt.expectRefusal(resent, Code.ATTEMPT_UNANSWERED);
  }

  @Test
  void blocksRepeatUntilTheRecordOfItsAttemptArrives() {
    bangalore.accept(buildBegin(request.toBuilder(), "first"));
    CommandResult result = frankfurt.accept(forward("first"));
    bangalore.expectRefusal(request.toBuilder(), Code.ATTEMPT_UNANSWERED);
    bangalore.expectRefusal(buildBegin(request.toBuilder(), "second"), Code.ATTEMPT_UNANSWERED);

    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.view().requests().findUnanswered(request)).isEmpty();
    assertThat(bangalore.accept(request.toBuilder())).isEqualTo(result);
    assertThat(bangalore.accept(buildBegin(request.toBuilder(), "second"))).isEqualTo(result);
  }

  @Test
  void storesOfferedAttemptWithTheRefusalUnlessItsPeerIsExcluded() {
    Command.Builder offering = request.toBuilder();
    offering.getAttemptOfferBuilder().setId("first").addExcludedPeers(frankfurt.name);
    assertThat(bangalore.expectRefusal(offering, Code.NOT_OWNER).getAttemptId()).isEmpty();

    offering.getAttemptOfferBuilder().clearExcludedPeers();
    assertThat(bangalore.expectRefusal(offering, Code.NOT_OWNER).getAttemptId()).isEqualTo("first");
    assertThat(bangalore.expectRefusal(offering, Code.ATTEMPT_UNANSWERED).getOwner())
        .isEqualTo(frankfurt.name);
  }

  @Test
  void endsOnlyTheNamedAttempt() {
    bangalore.accept(buildBegin(request.toBuilder(), "second"));

    bangalore.accept(
        request.toBuilder().setRequestStep(RequestStep.newBuilder().setEndAttemptId("first")));
    bangalore.expectRefusal(request.toBuilder(), Code.ATTEMPT_UNANSWERED);
    bangalore.accept(
        request.toBuilder().setRequestStep(RequestStep.newBuilder().setEndAttemptId("second")));
    bangalore.expectRefusal(request.toBuilder(), Code.NOT_OWNER);
  }

  @Test
  void completedRequestStopsTheStepOfAPausedAttempt() {
    frankfurt.accept(frankfurt.buildPush("trunk", 2));
    Command.Builder completion = Command.newBuilder().setRequestId(KEY);
    completion.getRequestStepBuilder().setCloseAsComplete(true);
    frankfurt.accept(completion);

    frankfurt.accept(
        Command.newBuilder().setRequestId(KEY + "/paused").setProtectDefaultBranch("trunk"));

    assertThat(frankfurt.view().isProtected("refs/heads/trunk")).isFalse();
  }

  @Test
  void reopensAClosedRequestWhoseUnansweredStepTakesEffect() {
    Command.Builder firstStep = frankfurt.buildPush("topic", 2).setRequestId(KEY + "/first");
    Command.Builder nextStep =
        bangalore.buildPush("bangalore/topic", 3).setRequestId(KEY + "/next");
    bangalore.accept(buildBegin(firstStep.clone(), "first"));
    bangalore.accept(buildClose(Command.newBuilder().setRequestId(KEY)));
    bangalore.expectRefusal(nextStep, Code.INVALID);

    frankfurt.accept(firstStep);
    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.accept(nextStep).getSequence()).isPositive();
  }

  @Test
  void listsTheUnansweredAttemptOfAStep() {
    String stepId = KEY + "/paused";
    bangalore.accept(buildBegin(Command.newBuilder().setRequestId(stepId), "first"));

    assertThat(bangalore.view().requests().listUnanswered(KEY)).hasSize(1);
  }

  @Test
  void readsPositionsOfFormat3() {
    CommandResult result = frankfurt.accept(request.toBuilder());
    WriteBuffer buffer = new WriteBuffer(frankfurt.store);
    new MutableTables(buffer, TestSite.PROJECT_ID)
        .put(Table.ofLongs(0x84), Key.of(KEY), frankfurt.view().log().state().getPosition());
    buffer.writeTo(frankfurt.store);

    assertThat(frankfurt.accept(request.toBuilder())).isEqualTo(result);
  }

  @Test
  void appliesLocalWriteOnceUntilItsRowExpires() {
    Command.Builder write = Command.newBuilder().setRequestId(KEY);
    write
        .getLocalWriteBuilder()
        .addMutationsBuilder()
        .setKey("test")
        .setValue(ByteString.copyFromUtf8("1"))
        .setExpectedValue(ByteString.EMPTY);
    frankfurt.accept(write);
    expireRowsAfter(Duration.ofDays(29));
    frankfurt.accept(write);

    expireRowsAfter(Duration.ofDays(2));
    frankfurt.expectRefusal(write, Code.CONFLICT);
  }

  @Test
  void expiresRowsOnlyInTheShardWhereTheProjectIsActive() {
    frankfurt.accept(buildClose(forward("first")));
    Command.Builder step = Command.newBuilder();
    step.getPlacementStepBuilder().setEpoch(1).setKind(PlacementStep.Kind.FREEZE);
    frankfurt.accept(step);
    assertThat(new ShardView(frankfurt.store).listExpiredRequests(Long.MAX_VALUE, 1)).isEmpty();

    step.getPlacementStepBuilder().setKind(PlacementStep.Kind.ACTIVATE);
    frankfurt.accept(step);
    expireRowsAfter(Duration.ofDays(31));
    frankfurt.accept(forward("first"));
  }

  @Test
  void endsGenerationWhenPushIsReverted() {
    CommandResult result = frankfurt.accept(buildCopy(0, 0));
    frankfurt.accept(frankfurt.buildPush("topic", 3));
    assertThat(frankfurt.view().requests().getGeneration(USER_ID)).isZero();
    frankfurt.accept(frankfurt.buildPush("topic", 0));

    assertThat(frankfurt.view().requests().getGeneration(USER_ID)).isOne();
    assertThat(frankfurt.accept(buildCopy(0, 0)))
        .isEqualTo(result.toBuilder().setUnconfirmedCopy(true).build());
    assertThat(frankfurt.accept(buildCopy(1, 0)).getSequence()).isGreaterThan(result.getSequence());

    expireRowsAfter(PushCopies.RETENTION.plusSeconds(1));
    assertThat(new ShardView(frankfurt.store).listExpiredRequests(Long.MAX_VALUE, 1)).isEmpty();
  }

  @Test
  void namesTheUpdatesThatAnotherCopyHasApplied() {
    frankfurt.accept(buildCopy(0, 0));
    Command.Builder whole = buildCopy(0, 0, 1).mergePush(frankfurt.buildPush("other", 2).getPush());

    assertThat(frankfurt.expectRefusal(whole, Code.CONFLICT).getCausesList())
        .singleElement()
        .satisfies(cause -> assertThat(cause.getMessage()).contains("a copy"))
        .extracting(Refusal::getSubject)
        .isEqualTo("refs/heads/topic");
  }

  @Test
  void refusesCopyOfClosedPushWithTheFirstReason() {
    frankfurt.accept(buildClose(buildCopy(0)));

    assertThat(frankfurt.expectRefusal(buildCopy(0, 0), Code.CONFLICT).getMessage())
        .isEqualTo("reason");
    assertThat(frankfurt.view().requests().getGeneration(USER_ID)).isOne();
    frankfurt.accept(buildCopy(1, 0));
  }

  @Test
  void admitsTheNextRunOfAPushThatMayBeALateCopy() {
    frankfurt.accept(buildCopy(0, 0));
    frankfurt.accept(frankfurt.buildPush("topic", 0));
    for (int generation = 1; generation < 4; generation++) {
      Command.Builder other = buildCopy(generation);
      other.getPushPartBuilder().setContentId("other");
      frankfurt.accept(buildClose(other));
    }
    expireRowsAfter(Duration.ofHours(23));

    assertThat(frankfurt.accept(buildCopy(0, 0)).getUnconfirmedCopy()).isTrue();
    assertThat(frankfurt.view().refs().find("refs/heads/topic")).isEmpty();
    frankfurt.accept(buildClose(buildCopy(0)));

    assertThat(frankfurt.view().requests().getGeneration(USER_ID)).isEqualTo(5);
    assertThat(frankfurt.accept(buildCopy(1, 0)).getUnconfirmedCopy()).isFalse();
    assertThat(frankfurt.view().refs().find("refs/heads/topic")).isPresent();
  }

  @Test
  void refusalOfARequestCoversItsSteps() {
    Command step = request.toBuilder().setRequestId(KEY + "/1").build();
    bangalore.accept(buildBegin(step.toBuilder(), "first"));

    bangalore.accept(buildClose(request.toBuilder()));

    bangalore.expectRefusal(request.toBuilder().setRequestId(KEY + "/2"), Code.INVALID);
    assertThat(bangalore.view().requests().listUnanswered(KEY))
        .map(Attempt::getId)
        .containsExactly("first");
    assertThat(bangalore.view().requests().hasEffect(KEY)).isFalse();
    CommandResult result = frankfurt.accept(step.toBuilder().setAttemptId("first"));
    frankfurt.deliverTo(bangalore);
    assertThat(bangalore.view().requests().hasEffect(KEY)).isTrue();
    assertThat(bangalore.accept(step.toBuilder())).isEqualTo(result);
  }

  @Test
  void acknowledgesTwoEqualCreationsAndAppliesOne() {
    frankfurt.accept(buildCopy(0, 0));
    long position = frankfurt.view().log().state().getPosition();

    assertThat(frankfurt.accept(buildCopy(0, 0)).getUnconfirmedCopy()).isFalse();
    assertThat(frankfurt.view().log().state().getPosition()).isEqualTo(position);
  }

  @Test
  void copyCountsAsANewPushAfterItsOutcomeExpires() {
    frankfurt.accept(buildCopy(0, 0));
    frankfurt.accept(frankfurt.buildPush("topic", 0));
    expireRowsAfter(PushCopies.RETENTION.plusSeconds(1));

    frankfurt.accept(buildCopy(0, 0));

    assertThat(frankfurt.view().refs().find("refs/heads/topic")).isPresent();
  }

  @Test
  void expiredCopyMustMatchTheOldValue() {
    frankfurt.accept(buildCopy(0, 0));
    frankfurt.accept(frankfurt.buildPush("topic", 9));
    String laterId = frankfurt.view().refs().getObjectId("refs/heads/topic");
    expireRowsAfter(PushCopies.RETENTION.plusSeconds(1));

    assertThat(frankfurt.apply(buildCopy(0, 0)).hasRefusal()).isTrue();
    assertThat(frankfurt.view().refs().getObjectId("refs/heads/topic")).isEqualTo(laterId);
  }

  @Test
  void asksOnlyOnceToRunEachOfFourRefusedPushesAgain() {
    for (int round = 0; round < 3; round++) {
      for (String branch : List.of("a", "b", "c", "d")) {
        Command.Builder push = buildNewRun(branch);
        if (round == 2) {
          assertThat(frankfurt.accept(push).getSequence()).isPositive();
        } else {
          frankfurt.accept(buildClose(push.clone()));
          frankfurt.expectRefusal(push, Code.CONFLICT);
        }
      }
    }
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/reruns-never-succeed.md",
      message = "the new run.*be false but was true")
  void appliesARevertedPushThatIsRunAgainAfterFourGenerations() {
    for (String branch : List.of("a", "b", "c", "d")) {
      frankfurt.accept(buildNewRun(branch));
      frankfurt.accept(frankfurt.buildPush(branch, 0));
    }

    assertThat(frankfurt.accept(buildNewRun("a")).getUnconfirmedCopy()).as("the new run").isFalse();
  }

  @Test
  void noLateCopyOfAnAppliedPushHasAnEffect() {
    frankfurt.accept(buildCopy(0, 0));
    frankfurt.accept(frankfurt.buildPush("topic", 0));

    for (int index = 0; index < 20; index++) {
      frankfurt.accept(buildClose(buildNewRun("refused" + index)));
      frankfurt.accept(buildCopy(0, 0));
      assertThat(frankfurt.view().refs().find("refs/heads/topic"))
          .as("the deleted branch")
          .isEmpty();
      frankfurt.accept(buildClose(buildCopy(0)));
    }
  }

  @Test
  void loopOfFourRevertedPushesMakesProgress() {
    Multiset<String> appliedBranches = HashMultiset.create();
    for (int round = 0; round < 12; round++) {
      for (String branch : List.of("a", "b", "c", "d")) {
        Command.Builder push = buildNewRun(branch);
        if (frankfurt.accept(push.clone()).getUnconfirmedCopy()) {
          frankfurt.accept(buildClose(push));
        } else {
          appliedBranches.add(branch);
          frankfurt.accept(frankfurt.buildPush(branch, 0));
        }
      }
    }

    assertThat(List.of("a", "b", "c", "d")).allMatch(branch -> appliedBranches.count(branch) >= 5);
  }

  private Command.Builder buildCopy(int generation, Integer... updateIndexes) {
    return request.toBuilder()
        .setRequestId("copy-" + copyCount++)
        .setPushPart(
            PushPart.newBuilder()
                .setContentId("content")
                .setGeneration(
                    TruncatedGeneration.newBuilder().setResidue(generation).setModulus(4))
                .addAllUpdateIndexes(List.of(updateIndexes)));
  }

  private Command.Builder buildNewRun(String branch) {
    int residue = Math.floorMod(frankfurt.view().requests().getGeneration(USER_ID), 4);
    Command.Builder push = buildCopy(residue, 0).setPush(frankfurt.buildPush(branch, 2).getPush());
    push.getPushPartBuilder().setContentId(branch);
    return push;
  }

  private Command.Builder forward(String attemptId) {
    return request.toBuilder().setAttemptId(attemptId);
  }

  private void expireRowsAfter(Duration duration) {
    frankfurt.timeMillis += duration.toMillis();
    frankfurt.accept(Command.newBuilder().setExpireRequests(true));
  }

  private static Command.Builder buildBegin(Command.Builder command, String attemptId) {
    return command.setRequestStep(
        RequestStep.newBuilder()
            .setBeginAttempt(Attempt.newBuilder().setId(attemptId).setRequestId(KEY)));
  }

  private static Command.Builder buildClose(Command.Builder command) {
    return command.setRequestStep(RequestStep.newBuilder().setCloseWithReason("reason"));
  }
}

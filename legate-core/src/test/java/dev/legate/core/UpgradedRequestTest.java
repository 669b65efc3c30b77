package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int64Value;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestTable;
import org.junit.jupiter.api.Test;

class UpgradedRequestTest extends TwoSiteFixture {
  @Test
  void attemptOfFormat3IsOutstandingUntilItIsEnded() {
    String requestId = RepeatableIds.deriveId("request");
    String attemptId = "uuid@frankfurt";
    Command.Builder write = Command.newBuilder();
    write
        .getLocalWriteBuilder()
        .addMutations(
            LocalEntries.putMessage(
                "federation/attempts/unanswered/" + requestId + " " + attemptId,
                Int64Value.of(1000)));
    bangalore.accept(write);
    Command repeat = Command.newBuilder().setRequestId(requestId).build();

    assertThat(RequestTable.getProgress(bangalore.view(), repeat).getRefusal())
        .extracting(Refusal::getCode, Refusal::getOwner, Refusal::getAttemptId)
        .containsExactly(Refusal.Code.ATTEMPT_UNANSWERED, frankfurt.name, attemptId);
    assertThat(bangalore.view().requests().listUnanswered(requestId))
        .map(Attempt::getRequestId)
        .containsExactly(requestId);

    Command.Builder end = repeat.toBuilder();
    end.getRequestStepBuilder().setEndAttemptId(attemptId);
    bangalore.accept(end);

    assertThat(RequestTable.getProgress(bangalore.view(), repeat))
        .isEqualTo(CommandResult.getDefaultInstance());
  }
}

package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Refusal.Code;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AttemptsTest extends TwoSiteFixture {
  private final Command.Builder push = frankfurt.buildPush("topic", 2).setRequestId("request");

  @Test
  void refusesRunningAttemptAfterItsRepeatWasRefused() {
    frankfurt.accept(frankfurt.buildPush("topic", 3));
    supersedeAttempt("first");
    frankfurt.expectRefusal(push.setAttemptId("second"), Code.CONFLICT);
    frankfurt.accept(frankfurt.buildPush("topic", 0));

    frankfurt.expectRefusal(push.setAttemptId("first"), Code.UNAVAILABLE);
    frankfurt.accept(push.setAttemptId("third"));
  }

  @Test
  void answersRepeatWithResultOfAttemptThatPrecedesItInTheLog() {
    CommandResult result = frankfurt.accept(push.setAttemptId("first"));
    supersedeAttempt("first");

    assertThat(frankfurt.accept(push.setAttemptId("second"))).isEqualTo(result);
  }

  @Test
  void refusesToRelaySupersededAttempt() {
    LocalWrite start = getAttempts().planStart("request", "relayed", frankfurt.timeMillis);
    supersedeAttempt("first");

    frankfurt.expectRefusal(
        Command.newBuilder().setAttemptId("first").setLocalWrite(start), Code.UNAVAILABLE);
    assertThat(getAttempts().listUnanswered("request")).isEmpty();
  }

  @Test
  void deletesExpiredEntriesInBoundedSteps() {
    Random random = new Random(1);
    List<String> attemptIds =
        Stream.generate(() -> Long.toHexString(random.nextLong())).limit(1000).toList();
    attemptIds.subList(0, 500).forEach(this::supersedeAttempt);
    frankfurt.timeMillis += Duration.ofDays(31).toMillis();

    assertThat(
            getAttempts().planSupersession(List.of("0"), frankfurt.timeMillis).getMutationsCount())
        .isLessThan(20);
    attemptIds.subList(500, 1000).forEach(this::supersedeAttempt);
    assertThat(frankfurt.view().local().list("")).hasSizeBetween(500, 510);
  }

  private Attempts getAttempts() {
    return new Attempts(frankfurt.view());
  }

  private void supersedeAttempt(String attemptId) {
    frankfurt.accept(
        Command.newBuilder()
            .setLocalWrite(
                getAttempts().planSupersession(List.of(attemptId), frankfurt.timeMillis)));
  }
}

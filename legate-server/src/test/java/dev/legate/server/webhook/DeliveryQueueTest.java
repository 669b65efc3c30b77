package dev.legate.server.webhook;

import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.Webhook;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryQueueTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final MemoryStore store = new MemoryStore();
  private final DeliveryQueue queue =
      new DeliveryQueue(new ProjectView(store, "frankfurt", 1), Webhook.getDefaultInstance());

  @ParameterizedTest
  @ValueSource(ints = {0, 404, 500, 503})
  void keepsEveryDeliveryInOrderForThreeDaysWhileAllFail(int status) {
    appendDeliveries(150, 150);
    for (int round = 0; round < 200; round++) {
      Delivery first = recordAttempt(queue.findFirst().orElseThrow(), status, 2 * DAY_MILLIS);
      queue.findProbe(first).ifPresent(probe -> recordAttempt(probe, status, 2 * DAY_MILLIS));
    }

    assertThat(queue.listDeliveries()).hasSize(150).allMatch(Delivery::getPending);
    assertThat(recordAttempt(queue.findFirst().orElseThrow(), status, 3 * DAY_MILLIS))
        .extracting(Delivery::getId, Delivery::getPending)
        .containsExactly(1L, false);
  }

  @Test
  void keepsDeliveryThatOnlyAFastClockFindsOld() {
    long lateMillis = Duration.ofDays(15).toMillis();
    Delivery.Builder delivery =
        Delivery.newBuilder().setAttemptedAtMillis(lateMillis).setStatusCode(503);

    RetryPolicy.classifyAttempt(delivery, /* majorityMillis= */ 1000);
    assertThat(delivery.getPending()).isTrue();
    RetryPolicy.classifyAttempt(delivery, lateMillis);
    assertThat(delivery.getPending()).isFalse();
  }

  @Test
  void overtakesRejectedPayloadsAndRetriesThemLater() {
    appendDeliveries(150, 150);
    List<Long> acceptedIds = new ArrayList<>();
    UnaryOperator<Delivery> rejectFirstThree =
        delivery -> {
          long id = delivery.getId();
          return recordAttempt(delivery, id > 3 && acceptedIds.add(id) ? 200 : 500, 0);
        };
    for (int round = 0; round < 200; round++) {
      var _ =
          queue.findFirst().map(rejectFirstThree).flatMap(queue::findProbe).map(rejectFirstThree);
    }
    assertThat(acceptedIds).isEqualTo(LongStream.rangeClosed(4, 150).boxed().toList());
    assertThat(queue.findDueOvertaken(0)).isEmpty();

    for (int index = 0; index < 3; index++) {
      recordAttempt(queue.findDueOvertaken(DAY_MILLIS).orElseThrow(), 500, DAY_MILLIS);
    }
    assertThat(queue.findDueOvertaken(DAY_MILLIS)).isEmpty();
    acceptedIds.clear();
    while (queue.hasPending()) {
      acceptedIds.add(
          recordAttempt(queue.findDueOvertaken(2 * DAY_MILLIS).orElseThrow(), 200, 2 * DAY_MILLIS)
              .getId());
    }

    assertThat(acceptedIds).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertThat(queue.listDeliveries()).hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 12})
  void keepsOrderOfEachSubjectWheneverTheReceiverRecovers(int subjectCount) {
    for (int failureCount = 0; failureCount < 40; failureCount++) {
      appendDeliveries(12, subjectCount);
      AtomicInteger remainingFailures = new AtomicInteger(failureCount);

      List<Delivery> accepted = drainQueue(_ -> remainingFailures.getAndDecrement() <= 0);

      assertThat(accepted).hasSize(12);
      assertThat(accepted.stream().collect(groupingBy(Delivery::getSubject)).values())
          .allSatisfy(group -> assertThat(group).map(Delivery::getId).isSorted());
    }
  }

  @Test
  void holdsOnlyTheSubjectOfARejectedPayload() {
    appendDeliveries(6, 2);

    assertThat(drainQueue(delivery -> delivery.getId() != 1))
        .map(Delivery::getId)
        .containsExactly(2L, 4L, 6L);
    assertThat(drainQueue(_ -> true)).map(Delivery::getId).containsExactly(1L, 3L, 5L);
    assertThat(queue.hasPending()).isFalse();
  }

  @Test
  void hasNoRecentWorkBehindADeliveryThatPrecedesTheCutoff() {
    assertThat(queue.hasWorkSince(0)).isFalse();
    appendDeliveries(2, 2);
    assertThat(queue.hasWorkSince(0)).isTrue();
    assertThat(queue.hasWorkSince(1)).isFalse();

    assertThat(drainQueue(delivery -> delivery.getId() != 1)).hasSize(1);

    assertThat(queue.hasWorkSince(0)).isTrue();
    assertThat(queue.hasWorkSince(1)).isFalse();
  }

  /** Makes every attempt that the queue allows in 100 rounds, and returns the accepted ones. */
  private List<Delivery> drainQueue(Predicate<Delivery> accepts) {
    List<Delivery> accepted = new ArrayList<>();
    UnaryOperator<Delivery> attempt =
        delivery ->
            recordAttempt(
                delivery, accepts.test(delivery) && accepted.add(delivery) ? 200 : 500, 0);
    for (int round = 0; round < 100; round++) {
      var _ = queue.findDueOvertaken(DAY_MILLIS).map(attempt);
      queue
          .holdFirst()
          .ifPresentOrElse(
              this::applyCommand,
              () -> {
                var _ = queue.findFirst().map(attempt).flatMap(queue::findProbe).map(attempt);
              });
    }
    return accepted;
  }

  private void appendDeliveries(int count, int subjectCount) {
    List<DeliveryQueue.Entry> entries =
        IntStream.range(0, count)
            .mapToObj(index -> Delivery.newBuilder().setSubject("ref " + index % subjectCount))
            .map(delivery ->
                new DeliveryQueue.Entry(delivery.build(), ByteString.copyFromUtf8("{}")))
            .toList();
    applyCommand(queue.appendEntries(entries, queue.getCursor().toBuilder()));
  }

  @CanIgnoreReturnValue
  private Delivery recordAttempt(Delivery delivery, int status, long timeMillis) {
    Delivery.Builder result =
        delivery.toBuilder()
            .setAttemptCount(delivery.getAttemptCount() + 1)
            .setAttemptedAtMillis(timeMillis)
            .setStatusCode(status);
    RetryPolicy.classifyAttempt(result, timeMillis);
    applyCommand(queue.recordAttempt(delivery, result.build()));
    return result.build();
  }

  private void applyCommand(Command command) {
    WriteBuffer buffer = new WriteBuffer(store);
    requireAccepted(new ShardStateMachine("frankfurt", 1).apply(buffer, command).result());
    buffer.writeTo(store);
  }
}

package dev.legate.server.webhook;

import static dev.legate.core.RefusedException.requireAccepted;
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
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryQueueTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final MemoryStore store = new MemoryStore();
  private final DeliveryQueue queue =
      new DeliveryQueue(new ProjectView(store, "frankfurt", 1), Webhook.getDefaultInstance());

  @BeforeEach
  void appendDeliveries() {
    var entry =
        new DeliveryQueue.Entry(Delivery.getDefaultInstance(), ByteString.copyFromUtf8("{}"));
    applyCommand(
        queue.appendEntries(Collections.nCopies(150, entry), queue.getCursor().toBuilder()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 404, 500, 503})
  void keepsEveryDeliveryInOrderForThreeDaysWhileAllFail(int status) {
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
  void overtakesRejectedPayloadsAndRetriesThemLater() {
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

  @CanIgnoreReturnValue
  private Delivery recordAttempt(Delivery delivery, int status, long timeMillis) {
    Delivery.Builder result =
        delivery.toBuilder()
            .setAttemptCount(delivery.getAttemptCount() + 1)
            .setAttemptedAtMillis(timeMillis)
            .setStatusCode(status);
    RetryPolicy.classifyAttempt(result);
    applyCommand(queue.recordAttempt(delivery, result.build()));
    return result.build();
  }

  private void applyCommand(Command command) {
    WriteBuffer buffer = new WriteBuffer(store);
    requireAccepted(new ShardStateMachine("frankfurt", 1).apply(buffer, command).result());
    buffer.writeTo(store);
  }
}

package dev.legate.storage.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.storage.admission.RequestQueue.Slot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the fetch queue of a node with one processor, and so four slots, on a simulated clock. */
class RequestQueueTest {
  private static final LoadSample CONGESTED = createSample(1.0, Duration.ofMillis(50));
  private static final LoadSample STARVED = createSample(0.1, Duration.ofMillis(500));
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private long nowNanos;
  private final RequestQueue queue =
      new RequestQueue(
          RequestKind.FETCH,
          TIMEOUT,
          new ConcurrencyLimit(RequestKind.FETCH, 1, 0.6),
          () -> {},
          () -> nowNanos);

  @Test
  void lightUserPassesAFloodWhoseLatestRequestIsRefusedInstead() {
    List<Slot> flood = startOverload();

    Slot light = queue.enqueue("asha", /* isContinuation= */ false);
    flood.subList(0, 4).forEach(Slot::release);

    assertThat(light.findDecision()).contains(true);
    assertThat(flood.getLast().findDecision()).contains(false);
  }

  @Test
  void continuationPassesTheNewCommandsOfEqualUsers() {
    List<Slot> slots =
        IntStream.range(0, 10).mapToObj(index -> queue.enqueue("agent" + index, false)).toList();

    Slot continuation = queue.enqueue("agent0", /* isContinuation= */ true);
    slots.getFirst().release();

    assertThat(continuation.findDecision()).contains(true);
    assertThat(slots.get(4).findDecision()).isEmpty();
  }

  @Test
  void overloadRefusesNewRequestsAtOnceAndWaitingOnesSoon() {
    List<Slot> flood = startOverload();

    assertThat(queue.enqueue("ci", false).findDecision()).contains(false);
    assertThat(flood.getLast().findDecision()).isEmpty();
    takeSamples(CONGESTED, 4);

    assertThat(flood.getLast().findDecision()).contains(false);
    assertThat(queue.getWaiterCount()).isZero();
    assertThat(queue.getSlotCount()).isEqualTo(1);
  }

  @Test
  void fastNodeKeepsAQueueThatItStartsWithinAFewSamples() {
    for (int sample = 0; sample < 10; sample++) {
      for (int i = 0; i < 200; i++) {
        queue.enqueue("ci", false).release();
      }
      takeSamples(CONGESTED, 1);
    }

    startOverload();

    assertThat(queue.enqueue("ci", false).findDecision()).isEmpty();
  }

  @Test
  void busyNodeWithoutDelayRefusesNothingWhileItsLimitGrows() {
    enqueueRequests(2 * RequestQueue.MIN_OVERLOAD_LENGTH);

    takeSamples(createSample(0.9, Duration.ofMillis(3)), 6);

    assertThat(queue.enqueue("ci", false).findDecision()).isEmpty();
    assertThat(queue.getSlotCount()).isGreaterThan(8);
  }

  @Test
  void saturatedNodeLowersItsLimitAtTheSameDelay() {
    enqueueRequests(2 * RequestQueue.MIN_OVERLOAD_LENGTH);

    takeSamples(createSample(0.98, Duration.ofMillis(3)), 4);

    assertThat(queue.getSlotCount()).isEqualTo(1);
  }

  @Test
  void limitStaysLowThroughALullOfLessThanASecond() {
    takeSamples(CONGESTED, 4);

    takeSamples(STARVED, 9);
    assertThat(queue.getSlotCount()).isEqualTo(1);
    takeSamples(STARVED, 1);

    assertThat(queue.getSlotCount()).isEqualTo(4);
  }

  @Test
  void nodeOnABusyMachineRefusesNothing() {
    List<Slot> slots = enqueueRequests(100);

    for (int i = 0; i < 20; i++) {
      takeSamples(STARVED, 1);
      assertThat(slots).noneMatch(slot -> slot.findDecision().equals(Optional.of(false)));
    }

    assertThat(slots).allSatisfy(slot -> assertThat(slot.findDecision()).contains(true));
  }

  @Test
  void shortQueueOfACongestedNodeIsServedEvenIfItsRequestsNeverEnd() {
    List<Slot> slots = enqueueRequests(RequestQueue.MIN_OVERLOAD_LENGTH);

    takeSamples(CONGESTED, slots.size() * RequestQueue.SLOT_LIFETIME_SAMPLES);

    assertThat(slots).allSatisfy(slot -> assertThat(slot.findDecision()).contains(true));
  }

  @Test
  void requestOfAShortQueueIsRefusedAfterTheTimeout() {
    Slot oldWaiter = enqueueRequests(5).getLast();
    nowNanos += TIMEOUT.toNanos();
    Slot newWaiter = queue.enqueue("ci", false);

    takeSamples(CONGESTED, 1);

    assertThat(oldWaiter.findDecision()).contains(false);
    assertThat(newWaiter.findDecision()).isEmpty();
  }

  @Test
  void requestThatLeavesTheQueueGetsNoSlot() {
    List<Slot> slots = enqueueRequests(6);

    slots.get(4).release();
    slots.getFirst().release();
    slots.getFirst().release();

    assertThat(slots.get(4).findDecision()).contains(false);
    assertThat(slots.get(5).findDecision()).contains(true);
    assertThat(queue.enqueue("ci", false).findDecision()).isEmpty();
  }

  @Test
  void limitReturnsToItsInitialValueAfterABurst() {
    List<Slot> slots = enqueueRequests(60);
    takeSamples(STARVED, 2);
    assertThat(queue.getSlotCount()).isEqualTo(16);

    slots.forEach(Slot::release);
    takeSamples(STARVED, 2);

    assertThat(queue.getSlotCount()).isEqualTo(4);
  }

  private List<Slot> startOverload() {
    List<Slot> flood = enqueueRequests(2 * RequestQueue.MIN_OVERLOAD_LENGTH);
    takeSamples(CONGESTED, 1);
    return flood;
  }

  private List<Slot> enqueueRequests(int count) {
    return IntStream.range(0, count).mapToObj(_ -> queue.enqueue("ci", false)).toList();
  }

  private void takeSamples(LoadSample sample, int count) {
    for (int i = 0; i < count; i++) {
      nowNanos += sample.interval().toNanos();
      queue.update(sample);
    }
  }

  private static LoadSample createSample(double utilization, Duration delay) {
    return new LoadSample(LoadProbe.SAMPLE_INTERVAL, utilization, delay);
  }
}

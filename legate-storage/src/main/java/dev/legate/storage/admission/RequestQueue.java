package dev.legate.storage.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;

/**
 * Gives the requests of one kind the slots of a {@link ConcurrencyLimit}, over all users. The user
 * with the fewest recent requests goes first, and the one with the most is refused first.
 */
final class RequestQueue {
  /** A shorter queue refuses nothing, however slow the node is. */
  static final int MIN_OVERLOAD_LENGTH = 64;

  /** Nor does one that the node starts within this many samples. */
  private static final int OVERLOAD_SAMPLE_COUNT = 3;

  /** A queue whose oldest request is younger is only a burst. */
  static final Duration MIN_OVERLOAD_AGE = Duration.ofMillis(100);

  static final Duration MAX_OVERLOAD_WAIT = Duration.ofMillis(500);

  /** A request that is neither done nor paced after this many samples waits for something else. */
  static final int SLOT_LIFETIME_SAMPLES = 3;

  private static final double SMOOTHING_FACTOR = 0.3;

  private static final long USAGE_PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

  /** Refusing a later request of a Git command would waste the work of its earlier ones. */
  private static final int NEW_COMMAND_WEIGHT = 8;

  private final int minOverloadLength;
  private final Duration maxOverloadWait;
  private final Duration timeout;
  private final ConcurrencyLimit limit;
  private final Runnable sampleRequester;
  private final LongSupplier nanoClock;
  private final SequencedSet<Slot> holders = new LinkedHashSet<>();
  private final SequencedSet<Slot> waitersByAge = new LinkedHashSet<>();
  private final NavigableSet<Slot> waitersByRank =
      new TreeSet<>(
          Comparator.<Slot>comparingLong(slot -> slot.rank)
              .thenComparingLong(slot -> slot.sequence));
  private Multiset<String> currentUsage = HashMultiset.create();
  private Multiset<String> previousUsage = HashMultiset.create();
  private long usagePeriod;
  private long arrivalCount;
  private long sampleCount;
  private long sampleNanos;
  private int peakCount;

  /** The commands that got a slot since the last sample. */
  private int startCount;

  /** The same for a sample interval, as a moving average. */
  private double meanStartCount;

  /** One request's claim, from its arrival until its release or refusal. */
  final class Slot {
    private final long rank;
    private final boolean isContinuation;
    private final long sequence = arrivalCount++;
    private final long arrivalNanos = nanoClock.getAsLong();
    private final CountDownLatch decision = new CountDownLatch(1);
    private volatile boolean granted;
    private long grantSample;

    private Slot(int usage, boolean isContinuation) {
      this.isContinuation = isContinuation;
      rank = (long) usage * (isContinuation ? 1 : NEW_COMMAND_WEIGHT);
    }

    /**
     * Returns false if the request is refused. {@link #update} enforces the timeout, because a
     * timed wait of a virtual thread wakes the JDK's timer thread, at 4% of a fetch's CPU time.
     */
    boolean awaitGrant() {
      Uninterruptibles.awaitUninterruptibly(decision);
      return granted;
    }

    Optional<Boolean> findDecision() {
      return decision.getCount() == 0 ? Optional.of(granted) : Optional.empty();
    }

    /** Frees the slot or leaves the queue. It may be called repeatedly. */
    void release() {
      synchronized (RequestQueue.this) {
        if (holders.remove(this)) {
          grantSlots();
        } else if (decision.getCount() > 0) {
          decide(this, /* granted= */ false);
        }
      }
    }
  }

  /** Calls {@code sampleRequester} whenever it needs further calls of {@link #update}. */
  RequestQueue(
      RequestKind kind,
      Duration timeout,
      ConcurrencyLimit limit,
      Runnable sampleRequester,
      LongSupplier nanoClock) {
    minOverloadLength = kind.queueScale * MIN_OVERLOAD_LENGTH;
    maxOverloadWait = MAX_OVERLOAD_WAIT.multipliedBy(kind.queueScale);
    this.timeout = timeout;
    this.limit = limit;
    this.sampleRequester = sampleRequester;
    this.nanoClock = nanoClock;
  }

  /** {@code isContinuation} says that an earlier request has begun the same Git command. */
  synchronized Slot enqueue(String user, boolean isContinuation) {
    Slot slot = new Slot(recordUsage(user), isContinuation);
    if (holders.size() < limit.getSlotCount()) {
      decide(slot, /* granted= */ true);
    } else {
      waitersByAge.add(slot);
      waitersByRank.add(slot);
      sampleRequester.run();
    }
    peakCount = Math.max(peakCount, holders.size() + waitersByAge.size());
    if (isOverloaded(MIN_OVERLOAD_AGE)) {
      decide(waitersByRank.last(), /* granted= */ false);
    }
    return slot;
  }

  synchronized void update(LoadSample sample) {
    // The first sample after an idle period would count all commands of that period.
    if (nanoClock.getAsLong() - sampleNanos <= 2 * sample.interval().toNanos()) {
      meanStartCount += SMOOTHING_FACTOR * (startCount - meanStartCount);
    }
    sampleNanos = nanoClock.getAsLong();
    startCount = 0;
    sampleCount++;
    limit.update(sample, peakCount);
    while (!holders.isEmpty()
        && sampleCount - holders.getFirst().grantSample >= SLOT_LIFETIME_SAMPLES) {
      holders.removeFirst();
    }
    grantSlots();
    if (isOverloaded(maxOverloadWait)) {
      refuseWaitersOlderThan(maxOverloadWait);
    }
    refuseWaitersOlderThan(timeout);
    peakCount = holders.size() + waitersByAge.size();
    if (!waitersByAge.isEmpty() || !limit.isInitial()) {
      sampleRequester.run();
    }
  }

  synchronized int getSlotCount() {
    return limit.getSlotCount();
  }

  synchronized int getWaiterCount() {
    return waitersByAge.size();
  }

  /** Returns the length at which the queue refuses requests if it persists. */
  synchronized int getOverloadLength() {
    return Math.max(minOverloadLength, (int) (OVERLOAD_SAMPLE_COUNT * meanStartCount));
  }

  private boolean isOverloaded(Duration minAge) {
    return limit.isExhausted()
        && waitersByAge.size() >= getOverloadLength()
        && hasWaited(waitersByAge.getFirst(), minAge);
  }

  private void refuseWaitersOlderThan(Duration age) {
    while (!waitersByAge.isEmpty() && hasWaited(waitersByAge.getFirst(), age)) {
      decide(waitersByAge.getFirst(), /* granted= */ false);
    }
  }

  private boolean hasWaited(Slot slot, Duration time) {
    return nanoClock.getAsLong() - slot.arrivalNanos >= time.toNanos();
  }

  private void grantSlots() {
    while (holders.size() < limit.getSlotCount() && !waitersByRank.isEmpty()) {
      decide(waitersByRank.first(), /* granted= */ true);
    }
  }

  private void decide(Slot slot, boolean granted) {
    if (waitersByAge.remove(slot)) {
      waitersByRank.remove(slot);
    }
    if (granted) {
      holders.add(slot);
      slot.grantSample = sampleCount;
      startCount += slot.isContinuation ? 0 : 1;
    }
    slot.granted = granted;
    slot.decision.countDown();
  }

  /** Counts a request, and returns those of {@code user} in this period and the previous one. */
  private int recordUsage(String user) {
    long period = Math.floorDiv(nanoClock.getAsLong(), USAGE_PERIOD_NANOS);
    if (period != usagePeriod) {
      previousUsage = period == usagePeriod + 1 ? currentUsage : HashMultiset.create();
      currentUsage = HashMultiset.create();
      usagePeriod = period;
    }
    currentUsage.add(user);
    return currentUsage.count(user) + previousUsage.count(user);
  }
}

package dev.legate.federation.stream;

import dev.legate.federation.link.RateMeter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;

/** Counts what this node delivers to one peer. */
public final class DeliveryMeters {

  private final RateMeter recordRate = new RateMeter();
  private final RateMeter byteRate = new RateMeter();
  private final Counter sentBytes;
  private final Counter messages;
  private final Counter earlyRecords;
  private final Counter rollbacks;
  private final Timer deliveryTime;

  DeliveryMeters(MeterRegistry meters, String peer) {
    sentBytes = meters.counter("legate.stream.sent.bytes", "peer", peer);
    messages = meters.counter("legate.stream.messages", "peer", peer);
    earlyRecords = meters.counter("legate.stream.early.records");
    rollbacks = meters.counter("legate.stream.rewinds", "peer", peer);
    deliveryTime =
        Timer.builder("legate.stream.delivery")
            .description("Time from the creation of a record to the peer's acknowledgement")
            .tag("peer", peer)
            .publishPercentiles(0.5, 0.99)
            .register(meters);
  }

  public double getRecordsPerSecond() {
    return recordRate.getPerSecond();
  }

  public double getBytesPerSecond() {
    return byteRate.getPerSecond();
  }

  void countBytes(long byteCount) {
    byteRate.add(byteCount);
    sentBytes.increment((double) byteCount);
  }

  void countMessage(long byteCount) {
    messages.increment();
    countBytes(byteCount);
  }

  void countEarlyRecords(int recordCount) {
    earlyRecords.increment(recordCount);
  }

  void countRecord(long ageMillis) {
    recordRate.add(1);
    deliveryTime.record(Duration.ofMillis(Math.max(0, ageMillis)));
  }

  void countRewind() {
    rollbacks.increment();
  }
}

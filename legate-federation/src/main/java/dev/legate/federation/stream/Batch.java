package dev.legate.federation.stream;

import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Consecutive records of an outbox that travel in one delivery. It holds no payloads, so thousands
 * of batches can wait for the window.
 *
 * @param after what the peer has applied before this batch
 */
public record Batch(VersionVector after, List<LoggedRecord> records) {
  /** Bounds the records of a batch, without their payloads. One record may exceed it. */
  static final int MAX_ENCODED_BYTES = 2 << 20;

  /** What applying one record costs the receiver beyond its size. */
  private static final int RECORD_COST_BYTES = 16 << 10;

  /** Returns the first records that {@code after} does not cover, up to {@code maxCostBytes}. */
  static Optional<Batch> readNext(LogView log, VersionVector after, long maxCostBytes) {
    List<LoggedRecord> records = new ArrayList<>();
    AtomicLong costBytes = new AtomicLong();
    AtomicLong encodedBytes = new AtomicLong();
    log.scanMissing(
        after,
        logged -> {
          boolean fits =
              costBytes.addAndGet(computeCost(logged)) <= maxCostBytes
                  && encodedBytes.addAndGet(logged.encoded().size()) <= MAX_ENCODED_BYTES;
          return (fits || records.isEmpty()) && records.add(logged);
        });
    return records.isEmpty() ? Optional.empty() : Optional.of(new Batch(after, records));
  }

  /** Returns what the peer has applied after this batch. */
  VersionVector computeEnd() {
    VersionVector end = after;
    for (LoggedRecord logged : records.reversed()) {
      if (!VersionVectors.covers(end, logged.record())) {
        end = VersionVectors.advance(end, logged.record().getOrigin(), logged.computeHead());
      }
    }
    return end;
  }

  long getFirstPosition() {
    return records.getFirst().position();
  }

  /** Returns the bytes of the window that the records and their files use. */
  long computeCost() {
    return records.stream().mapToLong(Batch::computeCost).sum();
  }

  private static long computeCost(LoggedRecord logged) {
    return logged.transferBytes() + RECORD_COST_BYTES;
  }
}

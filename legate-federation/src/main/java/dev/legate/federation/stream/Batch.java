package dev.legate.federation.stream;

import dev.legate.core.policy.BacklogCredit;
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
 * of batches can wait for credit.
 *
 * @param after what the peer has applied before this batch
 */
public record Batch(VersionVector after, List<LoggedRecord> records) {
  /** Returns the first records that {@code after} does not cover, up to {@code maxCostBytes}. */
  static Optional<Batch> readNext(LogView log, VersionVector after, long maxCostBytes) {
    List<LoggedRecord> records = new ArrayList<>();
    AtomicLong costBytes = new AtomicLong();
    log.scanMissing(
        after,
        logged ->
            (costBytes.addAndGet(computeCost(logged)) <= maxCostBytes || records.isEmpty())
                && records.add(logged));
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

  /** Returns the credit that the records and their files use. */
  long computeCost() {
    return records.stream().mapToLong(Batch::computeCost).sum();
  }

  private static long computeCost(LoggedRecord logged) {
    return logged.transferBytes() + BacklogCredit.RECORD_COST_BYTES;
  }
}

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
 * of batches can wait for credit.
 *
 * @param after what the peer has applied before this batch
 */
record Batch(VersionVector after, List<LoggedRecord> records) {
  private static final int MAX_RECORD_COUNT = 24;
  private static final long MAX_BYTES = 256 << 10;

  /** Returns the first records that {@code after} does not cover, if there are any. */
  static Optional<Batch> readNext(LogView log, VersionVector after) {
    List<LoggedRecord> records = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    log.scanMissing(
        after,
        logged -> {
          if (byteCount.addAndGet(logged.transferBytes()) > MAX_BYTES && !records.isEmpty()) {
            return false;
          }
          records.add(logged);
          return records.size() < MAX_RECORD_COUNT;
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

  boolean isSmall() {
    return records.size() < MAX_RECORD_COUNT / 2 && countBytes() < MAX_BYTES / 2;
  }

  long countBytes() {
    return records.stream().mapToLong(LoggedRecord::transferBytes).sum();
  }
}

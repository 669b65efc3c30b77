package dev.legate.storage;

import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.time.Duration;

/**
 * Postpones the repacking of received packs while more keep arriving, as in the drain of a backlog.
 * Repacking would write their bytes again and again when the disk is busiest. It reads no clock.
 * Thread-safe.
 */
final class RepackDeferral {
  /** Packs count as arriving in bulk once they are a second ahead of this rate. */
  private static final long BULK_BYTES_PER_SECOND = 8 << 20;

  private static final long MIN_LEAD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_LEAD_NANOS = Duration.ofSeconds(6).toNanos();

  /** Each lookup of a missing object searches every pack. */
  private static final int MAX_PACK_COUNT = 96;

  private long lastArrivalNanos;
  private long leadNanos;

  synchronized void recordPack(long sizeBytes, long nowNanos) {
    leadNanos =
        (long)
            Math.min(
                (double) MAX_LEAD_NANOS,
                computeLead(nowNanos) + sizeBytes * 1e9 / BULK_BYTES_PER_SECOND);
    lastArrivalNanos = nowNanos;
  }

  synchronized boolean isDeferred(ObjectManifest manifest, long nowNanos) {
    long receivedBytes =
        manifest.getPacksList().stream()
            .filter(pack -> pack.getKind() == PackInfo.Kind.RECEIVED)
            .mapToLong(PackInfo::getSize)
            .sum();
    return computeLead(nowNanos) > MIN_LEAD_NANOS
        && receivedBytes > RepackPlan.MAX_HOT_BYTES
        && manifest.getPacksCount() <= MAX_PACK_COUNT
        && manifest.getHotBytes() <= 4 * RepackPlan.MAX_HOT_BYTES;
  }

  private long computeLead(long nowNanos) {
    return Math.clamp(leadNanos - (nowNanos - lastArrivalNanos), 0, leadNanos);
  }
}

package dev.legate.storage;

import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Postpones repacks while the node sends or receives a backlog, or other packs keep arriving.
 * Repacking would write their bytes again and again when the disk is busiest. It reads no clock.
 * Thread-safe.
 */
final class RepackDeferral {
  /** Packs count as arriving in bulk once they are a second ahead of this rate. */
  private static final long BULK_BYTES_PER_SECOND = 8 << 20;

  private static final long MIN_LEAD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_LEAD_NANOS = Duration.ofSeconds(6).toNanos();

  /** Each lookup of a missing object searches every pack. */
  private static final int MAX_PACK_COUNT = 192;

  private static final int MAX_HOT_OBJECT_COUNT = 16 << 10;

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

  /**
   * Returns what replaces the ordinary plan meanwhile: nothing, or a merge of the received packs,
   * which rewrites each byte once at most.
   */
  synchronized Optional<RepackPlan> findInterimPlan(
      ObjectManifest manifest, long maxObjectCount, boolean hasBacklog, long nowNanos) {
    List<PackInfo> received =
        manifest.getPacksList().stream()
            .filter(pack -> pack.getKind() == PackInfo.Kind.RECEIVED)
            .toList();
    boolean receivesPacks =
        computeLead(nowNanos) > MIN_LEAD_NANOS
            && received.stream().mapToLong(PackInfo::getSize).sum() > RepackPlan.MAX_HOT_BYTES;
    if (!(hasBacklog || receivesPacks)
        || manifest.getTombstoneCount() > 0
        || manifest.getHotObjectCount()
                + received.stream().mapToLong(PackInfo::getObjectCount).sum()
            > maxObjectCount
        || manifest.getPacksCount() - received.size() > MAX_PACK_COUNT / 2) {
      return Optional.empty();
    }
    return Optional.of(
        manifest.getPacksCount() > MAX_PACK_COUNT
                || manifest.getHotObjectCount() > MAX_HOT_OBJECT_COUNT
                || manifest.getHotBytes() > 4 * RepackPlan.MAX_HOT_BYTES
            ? new RepackPlan.Incremental(received)
            : new RepackPlan.None());
  }

  private long computeLead(long nowNanos) {
    return Math.clamp(leadNanos - (nowNanos - lastArrivalNanos), 0, leadNanos);
  }
}

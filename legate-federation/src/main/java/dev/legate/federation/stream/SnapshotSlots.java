package dev.legate.federation.stream;

import dev.legate.federation.link.SendWindow.Permit;
import dev.legate.federation.site.Blocking;
import java.util.concurrent.Semaphore;

/** Bounds the snapshots whose views and packs are kept at one time. */
final class SnapshotSlots {
  private static final long MAX_SMALL_PROJECT_BYTES = 1 << 20;

  /** The snapshot of a small project mostly waits for round trips, so more of them run at once. */
  private final Semaphore smallSlots = new Semaphore(32, /* fair= */ true);

  private final Semaphore largeSlots = new Semaphore(8, /* fair= */ true);

  /** Blocks until the snapshot of a project with {@code objectBytes} of Git objects may start. */
  Permit acquireSlot(long objectBytes) {
    Semaphore slots = objectBytes > MAX_SMALL_PROJECT_BYTES ? largeSlots : smallSlots;
    Blocking.acquirePermit(slots);
    return slots::release;
  }
}

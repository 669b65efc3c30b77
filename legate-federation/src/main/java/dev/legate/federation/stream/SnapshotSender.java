package dev.legate.federation.stream;

import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Permit;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.storage.scheduler.Scheduler;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a stream's peer needs a snapshot, and keeps the {@link SnapshotTransfer} and its
 * slot between attempts. One thread uses it at a time.
 */
final class SnapshotSender {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotSender.class);

  private final SnapshotSlots slots;
  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final StreamKey key;
  private @Nullable SnapshotTransfer snapshot;
  private Permit slot = () -> {};

  SnapshotSender(SiteLog cluster, Scheduler scheduler, SnapshotSlots slots, StreamKey key) {
    this.slots = slots;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.key = key;
  }

  private boolean needsSnapshot(VersionVector peerApplied) {
    return cluster.readStale(
        key.projectId(),
        view ->
            view.log().state().containsOutboxes(key.peer())
                && view.log().needsSnapshot(peerApplied));
  }

  /** Returns what the peer has applied afterwards. */
  VersionVector sendSnapshot(Route route, LongFunction<Permit> window, ProgressListener progress) {
    if (snapshot == null) {
      snapshot = openSnapshot();
    }
    // Installation hides the project at the peer, so a lost acknowledgement must not repeat it.
    Delivery probe = Delivery.newBuilder().setSenderApplied(snapshot.getApplied()).build();
    DeliveryResult result = route.send(StreamReceiver.DELIVER, probe);
    VersionVector applied = result.getApplied();
    if (result.getSnapshotIncomplete() || needsSnapshot(applied)) {
      if (result.hasRefusal() || !VersionVectors.covers(snapshot.getApplied(), applied)) {
        discardSnapshot();
        throw new RefusedException(
            Code.STREAM_GAP, key.peer() + " has records that the snapshot lacks");
      }
      snapshot.send(route, result, window, progress);
      applied = snapshot.getApplied();
      logger.info("Sent a snapshot of project {} to site {}", key.projectId(), key.peer());
    }

    return applied;
  }

  void discardSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
      slot.close();
    }
  }

  private SnapshotTransfer openSnapshot() {
    slot = slots.acquireSlot(cluster.getObjects(key.projectId()).computeSizeBytes());
    try {
      return new SnapshotTransfer(cluster, scheduler, key.projectId());
    } catch (RuntimeException e) {
      slot.close();
      throw e;
    }
  }
}

package dev.legate.federation.stream;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Permit;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Tasks;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a stream's peer needs a snapshot, and keeps the {@link SnapshotTransfer} and its
 * slot between attempts. Confined to the stream's thread.
 */
final class SnapshotSender {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotSender.class);

  private final StreamContext context;
  private final LocalSite site;
  private final StreamKey key;
  private @Nullable SnapshotTransfer snapshot;

  SnapshotSender(StreamContext context, StreamKey key) {
    this.context = context;
    this.site = context.site();
    this.key = key;
  }

  boolean hasOpenSnapshot() {
    return snapshot != null;
  }

  boolean needsSnapshot(VersionVector peerApplied) {
    return site.readStale(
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
    if (needsSnapshot(applied)) {
      if (result.hasRefusal() || !VersionVectors.covers(snapshot.getApplied(), applied)) {
        discardSnapshot();
        throw new RefusedException(
            Code.STREAM_GAP, key.peer() + " has records that the snapshot lacks");
      }
      snapshot.send(route, window, progress);
      applied = snapshot.getApplied();
      logger.info("Sent a snapshot of project {} to site {}", key.projectId(), key.peer());
    }
    context.acknowledgements().add(key, applied);
    return applied;
  }

  void discardSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
      context.snapshotSlots().release();
    }
  }

  private SnapshotTransfer openSnapshot() {
    Tasks.acquirePermit(context.snapshotSlots());
    try {
      return new SnapshotTransfer(site, key.projectId());
    } catch (RuntimeException e) {
      context.snapshotSlots().release();
      throw e;
    }
  }
}

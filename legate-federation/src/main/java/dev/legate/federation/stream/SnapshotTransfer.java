package dev.legate.federation.stream;

import com.google.common.base.Suppliers;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RowRange;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.review.ReviewRoots;
import dev.legate.core.stream.ProjectSnapshots;
import dev.legate.core.stream.Records;
import dev.legate.core.stream.SnapshotRows;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Permit;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.RowRanges;
import dev.legate.federation.proto.SnapshotDelivery;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.Closures;
import dev.legate.storage.FileStore;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Sends a project's state to a peer that lacks records which the log no longer has. It keeps its
 * consistent view and its pack until it is closed, so it resumes after a failure. It omits the
 * records, rows and blobs that the peer has from another sender.
 */
final class SnapshotTransfer implements AutoCloseable {
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int DIGESTS_PER_REQUEST = 32;

  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final ProjectHandle project;
  private final Supplier<SnapshotPacks> packs = Suppliers.memoize(this::buildClosure);
  private final Set<RowRange> peerRanges = new HashSet<>();
  private VersionVector peerHistory = VersionVector.getDefaultInstance();
  private boolean keepsRows;
  private long transferId;
  private @Nullable ProjectSnapshotChunk installedChunk;
  private VersionVector peerApplied = VersionVector.getDefaultInstance();

  SnapshotTransfer(SiteLog cluster, Scheduler scheduler, long projectId) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.project = cluster.readStale(projectId);
  }

  VersionVector getApplied() {
    return project.view().log().getApplied();
  }

  void send(
      Route route,
      DeliveryResult peerPosition,
      LongFunction<Permit> window,
      ProgressListener progress) {
    peerApplied = peerPosition.getApplied();
    if (installedChunk == null) {
      planChunks(route, peerPosition);
    }
    while (installedChunk == null || !installedChunk.getLast()) {
      SnapshotBatch batch =
          SnapshotBatch.encode(
              readDelivery(route, installedChunk),
              previous -> readDelivery(route, previous.getChunk()));
      Blocking.await(
          FileTransfer.sendAll(cluster, scheduler, route, batch.files(), window, progress));
      try (Permit _ = window.apply(batch.request().getSerializedSize())) {
        route.sendBulk(StreamReceiver.INSTALL_SNAPSHOT, batch.request());
        installedChunk = batch.lastChunk();
        if (SnapshotBatch.hasEmptyRange(installedChunk)) {
          packs.get().recordInstalled(batch.files());
        }
        progress.onStored("snapshot chunks", batch.lastChunk().getIndex() + 1L);
      } catch (RefusedException e) {
        if (e.getCode() == Code.STREAM_GAP) {
          // The chunks start again, but the files that the peer has are not sent again.
          installedChunk = null;
        }
        throw e;
      }
    }
    packs.get().discardPacks();
  }

  @Override
  public void close() {
    project.close();
  }

  private void planChunks(Route route, DeliveryResult peerPosition) {
    // A delayed chunk of an earlier plan can have the same index and other content.
    transferId = ThreadLocalRandom.current().nextLong();
    keepsRows = peerPosition.hasSnapshotHistory();
    peerHistory = VersionVectors.merge(peerApplied, peerPosition.getSnapshotHistory());
    peerRanges.clear();
    if (keepsRows) {
      findPeerRanges(route);
    }
  }

  /** Rows are installed in order, so a request without any match ends the search. */
  private void findPeerRanges(Route route) {
    RowRanges.Builder digests = RowRanges.newBuilder();
    ProjectSnapshotChunk chunk =
        ProjectSnapshots.readChunk(project.view(), getApplied(), null, MAX_CHUNK_BYTES);
    while (!chunk.getLast()) {
      digests.addRanges(SnapshotRows.computeDigest(chunk));
      chunk = ProjectSnapshots.readChunk(project.view(), getApplied(), chunk, MAX_CHUNK_BYTES);
      if (chunk.getLast() || digests.getRangesCount() == DIGESTS_PER_REQUEST) {
        if (!peerRanges.addAll(
            route.send(StreamReceiver.MATCH_ROWS, digests.build()).getRangesList())) {
          return;
        }
        digests.clear();
      }
    }
  }

  private SnapshotDelivery readDelivery(Route route, @Nullable ProjectSnapshotChunk previous) {
    ProjectSnapshotChunk chunk =
        ProjectSnapshots.readChunk(project.view(), peerHistory, previous, MAX_CHUNK_BYTES);
    if (chunk.getLast() && packs.get().hasBlobPacks()) {
      // The chunk after an empty range has the same rows again.
      ProjectSnapshotChunk.Builder emptyChunk = chunk.toBuilder().setLast(false).clearEntries();
      emptyChunk.getRangeBuilder().setEndKey(chunk.getRange().getStartKey());
      if (installedChunk == null) {
        return createDelivery(emptyChunk, ObjectPayload.newBuilder());
      }
      Optional<StoredFile> pack = packs.get().selectBlobPack(route, transferId);
      if (pack.isPresent()) {
        return createDelivery(emptyChunk, ObjectPayload.newBuilder().addFiles(pack.get()));
      }
    }
    RowRange digest = SnapshotRows.computeDigest(chunk);
    if (peerRanges.contains(digest)) {
      chunk = chunk.toBuilder().clearEntries().setRange(digest).build();
    }
    return createDelivery(chunk.toBuilder(), selectObjects(chunk));
  }

  private SnapshotDelivery createDelivery(
      ProjectSnapshotChunk.Builder chunk, ObjectPayload.Builder objects) {
    return SnapshotDelivery.newBuilder()
        .setChunk(chunk.setTransferId(transferId).setKeepsRows(keepsRows))
        .setObjects(objects)
        .build();
  }

  /**
   * Commits and trees go with the chunk that makes the refs visible, and an LFS file with its row.
   * So the receiver's state refers to all that it has installed, and neither drops nor omits any of
   * it.
   */
  private ObjectPayload.Builder selectObjects(ProjectSnapshotChunk chunk) {
    ObjectPayload.Builder payload =
        chunk.getLast() ? packs.get().getRemainder().toBuilder() : ObjectPayload.newBuilder();
    for (SnapshotEntry entry : chunk.getEntriesList()) {
      ProjectView.decodeLfsRow(entry)
          .map(object -> FileStore.describeLfsObject(object.getSha256(), object.getSize()))
          .filter(file -> !isLost(file))
          .ifPresent(payload::addFiles);
    }
    return payload;
  }

  /** The row of a lost file is sent without it, so both sites report it until it is uploaded. */
  private boolean isLost(StoredFile file) {
    try {
      return cluster.isFileLost(project.view().projectId(), file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SnapshotPacks buildClosure() {
    try {
      Set<ObjectId> tips = Closures.listRefTips(project.objects(), project.view());
      tips.addAll(listHistoryTips());
      return new SnapshotPacks(project.objects(), tips);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the objects that the snapshot's records and reviews name, except those that were
   * purged.
   */
  private Set<ObjectId> listHistoryTips() {
    Set<ObjectId> tips = new LinkedHashSet<>();
    ReviewRoots.forEachCommitId(project.view(), id -> tips.add(ObjectId.fromString(id)));
    project
        .view()
        .log()
        .scanMissing(
            peerApplied,
            logged -> {
              Stream.concat(
                      Records.listTipIds(logged.record()).stream(),
                      logged.record().getChangesList().stream()
                          .map(change -> change.getRef().getOldId()))
                  .filter(id -> !id.isEmpty())
                  .forEach(id -> tips.add(ObjectId.fromString(id)));
              return true;
            });
    try {
      project
          .objects()
          .findMissing(tips.stream().map(RawIds::encode).toList())
          .forEach(tips::remove);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tips;
  }
}

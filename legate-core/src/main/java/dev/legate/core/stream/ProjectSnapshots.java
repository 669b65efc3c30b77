package dev.legate.core.stream;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.PendingClaims;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HistoryPart;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RowRange;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.review.ReviewStateMachine;
import dev.legate.core.site.SavedCopies;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Copies a project's shared tables to a site that cannot catch up from the log. */
public final class ProjectSnapshots {
  private ProjectSnapshots() {}

  /**
   * Reads the chunk after {@code previous}, or the first one. All chunks must come from the same
   * consistent {@code view}. They start with the retained records that {@code peerApplied} lacks.
   */
  public static ProjectSnapshotChunk readChunk(
      ProjectView view,
      VersionVector peerApplied,
      @Nullable ProjectSnapshotChunk previous,
      int maxBytes) {
    LogState log = view.log().state();
    ProjectSnapshotChunk.Builder chunk =
        ProjectSnapshotChunk.newBuilder()
            .setIndex(previous == null ? 0 : previous.getIndex() + 1)
            .setApplied(log.getApplied())
            .setLogicalTime(log.getLogicalTime())
            .setLast(true);
    if (previous == null || previous.getHistoryCount() > 0) {
      HistoryPart previousPart =
          previous == null ? HistoryPart.getDefaultInstance() : previous.getHistoryList().getLast();
      chunk.addAllHistory(
          SnapshotHistory.readParts(view.log(), peerApplied, previousPart, maxBytes));
      if (chunk.getHistoryCount() > 0) {
        return chunk.setLast(false).build();
      }
    }
    byte[] startKey =
        previous == null || previous.getHistoryCount() > 0
            ? Table.encodeBound(view.projectId(), 0)
            : previous.getRange().getEndKey().toByteArray();
    AtomicLong byteCount = new AtomicLong();
    view.tables()
        .reader()
        .scan(
            startKey,
            Table.encodeBound(view.projectId(), Table.FIRST_LOCAL_ID),
            ScanOrder.ASCENDING,
            (key, value) -> {
              if (byteCount.addAndGet((long) key.length + value.length) > maxBytes
                  && chunk.getEntriesCount() > 0) {
                chunk.setLast(false);
                return false;
              }
              chunk.addEntries(
                  SnapshotEntry.newBuilder()
                      .setKey(ByteString.copyFrom(key))
                      .setValue(ByteString.copyFrom(value)));
              return true;
            });
    byte[] endKey =
        chunk.getLast()
            ? Table.encodeBound(view.projectId(), Table.FIRST_LOCAL_ID)
            : Bytes.concat(chunk.getEntriesList().getLast().getKey().toByteArray(), new byte[1]);
    chunk
        .getRangeBuilder()
        .setStartKey(ByteString.copyFrom(startKey))
        .setEndKey(ByteString.copyFrom(endKey));
    return chunk.build();
  }

  /** Installs one chunk. The project does not exist at this site until the last one. */
  public static void install(WriteBuffer buffer, String site, Command command) {
    long projectId = command.getProjectId();
    ProjectSnapshotChunk chunk = command.getInstallSnapshot();
    MutableTables tables = new MutableTables(buffer, projectId);
    Senders.requireAdopted(tables, site, command);
    if (command.hasSender() && !acceptsSender(new ProjectView(tables, site), command)) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s accepts no snapshot from %s".formatted(site, command.getSender().getSite()));
    }
    LogState log = new LogView(tables).state();
    byte[] startKey = Table.encodeBound(projectId, 0);
    byte[] endKey = Table.encodeBound(projectId, Table.FIRST_LOCAL_ID);
    if (chunk.getIndex() == 0) {
      if (!VersionVectors.covers(chunk.getApplied(), log.getApplied())) {
        throw new RefusedException(
            Code.CONFLICT, "the snapshot lacks records that %s has applied".formatted(site));
      }
      // If such a snapshot were abandoned, no pending record would make the sender repeat it.
      if (log.getNextSnapshotChunk() == 0
          && VersionVectors.covers(log.getApplied(), chunk.getApplied())) {
        throw new RefusedException(
            Code.CONFLICT, "%s has all records of the snapshot".formatted(site));
      }
      if (!chunk.getLast()
          && !SavedCopies.saveForSnapshot(
              buffer, new ProjectView(tables, site), command.getIncarnation())) {
        requireRestart(tables, log);
        return;
      }
      SnapshotHistory.removeParts(tables);
      buffer.delete(Table.encodeBound(projectId, Table.FIRST_LOCAL_ID - 1));
      while (!chunk.getKeepsRows() && !buffer.deleteRangeStart(startKey, endKey)) {
        if (!chunk.getLast()) {
          requireRestart(tables, log);
          return;
        }
      }
    } else if (isInstalled(log, chunk)) {
      return;
    } else if (chunk.getIndex() > log.getNextSnapshotChunk() || !isSameTransfer(log, chunk)) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "snapshot chunk %d does not continue the installed chunks".formatted(chunk.getIndex()));
    }
    chunk
        .getHistoryList()
        .forEach(part -> SnapshotHistory.installPart(tables, site, part, ArrivalStamp.of(command)));
    log = new LogView(tables).state();
    if (chunk.getKeepsRows() && chunk.hasRange()) {
      RowRange range = chunk.getRange();
      checkInvariant(
          Arrays.compareUnsigned(range.getStartKey().toByteArray(), startKey) >= 0
              && Arrays.compareUnsigned(range.getEndKey().toByteArray(), endKey) <= 0,
          "a snapshot of project %d has a range outside its shared tables",
          projectId);
      reuseOrDeleteRows(buffer, tables, site, range);
    }
    for (SnapshotEntry entry : chunk.getEntriesList()) {
      byte[] key = entry.getKey().toByteArray();
      checkInvariant(
          Arrays.compareUnsigned(key, startKey) >= 0 && Arrays.compareUnsigned(key, endKey) < 0,
          "a snapshot of project %d has a key outside its shared tables",
          projectId);
      buffer.put(key, entry.getValue().toByteArray());
      ReviewStateMachine.indexSnapshotRow(tables, site, key);
    }
    if (!chunk.getLast()) {
      tables.put(
          LogView.STATE,
          Key.EMPTY,
          log.toBuilder()
              .setNextSnapshotChunk(chunk.getIndex() + 1)
              .setSnapshotVector(chunk.getApplied())
              .setSnapshotTransferId(chunk.getTransferId())
              .build());
      return;
    }
    SavedCopies.finishSnapshot(buffer, tables);
    ReviewFeed.appendProject(tables);
    PendingClaims.setIndexed(tables, true);

    tables.put(
        LogView.STATE,
        Key.EMPTY,
        log.toBuilder()
            .clearNextSnapshotChunk()
            .clearSnapshotVector()
            .clearSnapshotTransferId()
            // The refs changed without a record, which invalidates a planned prune.
            .setPruneEpoch(log.getPruneEpoch() + 1)
            .setApplied(chunk.getApplied())
            .setLogicalTime(Math.max(log.getLogicalTime(), chunk.getLogicalTime()))
            .build());
    new LogWriter(tables, site).recountOutboxes();
    String sender =
        command.hasSender()
            ? command.getSender().getSite()
            : new ProjectView(tables, site).state().getPrimary();
    new LogWriter(tables, site)
        .acknowledge(
            Acknowledge.newBuilder().setPeer(sender).setApplied(chunk.getApplied()).build());
  }

  /** Returns whether {@code chunk} is a repeat after a lost reply. The first one starts anew. */
  public static boolean isInstalled(LogState log, ProjectSnapshotChunk chunk) {
    return chunk.getIndex() > 0
        && chunk.getIndex() < log.getNextSnapshotChunk()
        && isSameTransfer(log, chunk);
  }

  /**
   * The next chunk is refused, so the sender starts again until the old rows are out of the way.
   */
  private static void requireRestart(MutableTables tables, LogState log) {
    tables.put(
        LogView.STATE,
        Key.EMPTY,
        log.toBuilder().setNextSnapshotChunk(1).clearSnapshotVector().build());
  }

  private static boolean acceptsSender(ProjectView view, Command command) {
    String sender = command.getSender().getSite();
    return !Senders.bringsForeignProject(view, command, sender)
        && (Senders.mayRelay(view, command.getSender())
            || Senders.bringsHandover(view, command, sender));
  }

  private static boolean isSameTransfer(LogState log, ProjectSnapshotChunk chunk) {
    return chunk.getTransferId() == log.getSnapshotTransferId()
        && chunk.getApplied().equals(log.getSnapshotVector());
  }

  private static void reuseOrDeleteRows(
      WriteBuffer buffer, MutableTables tables, String site, RowRange range) {
    List<SnapshotEntry> rows = SnapshotRows.readRows(buffer, range);
    if (range.getHash().isEmpty()) {
      rows.forEach(row -> buffer.delete(row.getKey().toByteArray()));
    } else if (range.getHash().equals(SnapshotRows.hashRows(rows))) {
      rows.forEach(
          row -> ReviewStateMachine.indexSnapshotRow(tables, site, row.getKey().toByteArray()));
    } else {
      throw new RefusedException(
          Code.STREAM_GAP, "%s lacks rows that the snapshot omits".formatted(site));
    }
  }
}

package dev.legate.core.stream;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.HistoryPart;
import dev.legate.core.proto.LogEntry;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.RequestTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The retained records that precede the rows of a snapshot. The receiver logs them without applying
 * them, for its audit log, its repeated requests and the roots of its pruning. They stay out of the
 * stream index, so it never sends them on as a stream.
 */
final class SnapshotHistory {
  /** The parts of one incomplete record, keyed by offset. */
  private static final Table<HistoryPart> PARTS = Table.ofMessages(0xc7, HistoryPart.parser());

  private SnapshotHistory() {}

  /** Reads up to {@code maxBytes} after {@code previous} of what {@code peerApplied} lacks. */
  static List<HistoryPart> readParts(
      LogView log, VersionVector peerApplied, HistoryPart previous, int maxBytes) {
    List<HistoryPart> parts = new ArrayList<>();
    AtomicInteger remainingBytes = new AtomicInteger(maxBytes);
    log.scan(
        previous.getPosition() + (previous.getLast() ? 1 : 0),
        logged -> {
          if (VersionVectors.covers(peerApplied, logged.record())) {
            return true;
          }
          ByteString encoded = logged.encoded();
          int start =
              logged.position() == previous.getPosition()
                  ? previous.getOffset() + previous.getData().size()
                  : 0;
          int end = Math.min(encoded.size(), start + remainingBytes.get());
          parts.add(
              HistoryPart.newBuilder()
                  .setPosition(logged.position())
                  .setOffset(start)
                  .setData(encoded.substring(start, end))
                  .setLast(end == encoded.size())
                  .build());
          return remainingBytes.addAndGet(start - end) > 0;
        });
    return parts;
  }

  static void installPart(
      MutableTables tables, String site, HistoryPart part, ArrivalStamp arrival) {
    if (!part.getLast()) {
      tables.put(PARTS, Key.of(part.getOffset()), part);
      return;
    }
    ByteString start = part.getOffset() == 0 ? ByteString.EMPTY : removeParts(tables);
    appendRecord(tables, site, start.concat(part.getData()), arrival);
  }

  /** Deletes the stored parts, and returns their data. */
  @CanIgnoreReturnValue
  static ByteString removeParts(MutableTables tables) {
    List<HistoryPart> parts = tables.list(PARTS, Key.EMPTY);
    parts.forEach(part -> tables.delete(PARTS, Key.of(part.getOffset())));
    return ByteString.copyFrom(parts.stream().map(HistoryPart::getData).toList());
  }

  private static void appendRecord(
      MutableTables tables, String site, ByteString encoded, ArrivalStamp arrival) {
    LogState state = new LogView(tables).state();
    ProjectRecord record = LoggedRecord.decode(encoded);
    // A snapshot that starts again repeats its records.
    if (VersionVectors.covers(state.getSnapshotHistory(), record)
        || VersionVectors.covers(state.getApplied(), record)) {
      return;
    }
    long position = state.getPosition() + 1;
    LogEntry entry =
        LogEntry.newBuilder()
            .setPosition(position)
            .setEncodedRecord(encoded)
            .setArrivalMillis(arrival.timeMillis())
            .setArrivalCatalogVersion(arrival.catalogVersion())
            .build();
    tables.put(LogView.ENTRIES, Key.of(position), entry);
    Records.flatten(record)
        .forEach(inner -> new RequestTable(tables, site).addRecord(inner, position));
    LogRetention.indexIfOldest(tables, state, LoggedRecord.fromEntry(entry));
    StreamHead head = StreamHead.newBuilder().setSequence(record.getSequence()).build();
    tables.put(
        LogView.STATE,
        Key.EMPTY,
        state.toBuilder()
            .setPosition(position)
            .setSnapshotHistory(
                VersionVectors.advance(state.getSnapshotHistory(), record.getOrigin(), head))
            .build());
  }
}

package dev.legate.core.stream;

import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.core.proto.LogEntry;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.StreamHead;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * A record at its position in the local log.
 *
 * @param encoded the bytes that the hash chain covers, which peers must receive unchanged
 * @param transferBytes the size of the record, its payload and the files that the payload names
 * @param withoutFiles if true, the payload is known to name no file
 */
public record LoggedRecord(
    long position,
    ProjectRecord record,
    ByteString encoded,
    long transferBytes,
    boolean withoutFiles,
    ArrivalStamp arrival) {
  /** By identity. Sending or receiving one large record needs its hash three times. */
  private static final Map<ByteString, ByteString> largeRecordHashes =
      new MapMaker().weakKeys().makeMap();

  static LoggedRecord fromEntry(LogEntry entry) {
    try {
      return new LoggedRecord(
          entry.getPosition(),
          ProjectRecord.parseFrom(entry.getEncodedRecord()),
          entry.getEncodedRecord(),
          entry.getTransferBytes(),
          entry.getWithoutFiles(),
          new ArrivalStamp(entry.getArrivalMillis(), entry.getArrivalCatalogVersion()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("Corrupt log entry: position=" + entry.getPosition(), e);
    }
  }

  /** Decodes a record that a peer sent. */
  static ProjectRecord decode(ByteString encoded) {
    try {
      return ProjectRecord.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a peer sent an undecodable record", e);
    }
  }

  public static ByteString computeHash(ByteString encodedRecord) {
    return encodedRecord.size() > RecordParts.PART_BYTES
        ? largeRecordHashes.computeIfAbsent(encodedRecord, LoggedRecord::computeSha256)
        : computeSha256(encodedRecord);
  }

  private static ByteString computeSha256(ByteString encodedRecord) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(encodedRecord.toByteArray()).asBytes());
  }

  /** The origin's clock alone could be far behind, and end the retention early. */
  public long getRetentionStartMillis() {
    return Math.max(record.getTimeMillis(), arrival.timeMillis());
  }

  public RecordHeader computeHeader() {
    return RecordHeader.newBuilder()
        .setOrigin(record.getOrigin())
        .setHead(computeHead())
        .setCatalogVersion(record.getCatalogVersion())
        .build();
  }

  /** Returns the head of the origin's stream after this record. */
  public StreamHead computeHead() {
    return StreamHead.newBuilder()
        .setSequence(record.getSequence())
        .setHash(computeHash(encoded))
        .build();
  }
}

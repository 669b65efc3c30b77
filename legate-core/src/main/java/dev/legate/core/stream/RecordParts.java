package dev.legate.core.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal.Code;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Lets a receiver apply a record of any size with commands of a bounded size. A record holds
 * results, so it can be far larger than the command that wrote it. Its parts have no effect until
 * one last command applies the whole record.
 */
public final class RecordParts {
  /** The size limit of one encoded command. Larger content travels as files or as parts. */
  public static final int MAX_COMMAND_BYTES = 4 << 20;

  public static final int PART_BYTES = 256 << 10;

  /** Leaves room in a receiver's command for a record that travels whole. */
  public static final int MAX_PAYLOAD_BYTES = MAX_COMMAND_BYTES - 2 * PART_BYTES;

  /** Site-local, keyed by (origin, sequence, hash, index). */
  private static final Table<RecordPart> PARTS = Table.ofMessages(0x8c, RecordPart.parser());

  private RecordParts() {}

  /** Refuses, at a record's origin, a payload that no receiver could commit. */
  public static void requireDeliverable(ObjectPayload payload) {
    if (payload.getSerializedSize() > MAX_PAYLOAD_BYTES) {
      throw new RefusedException(
          Code.INVALID,
          "the list of objects needs %d bytes, and the limit is %d; split the change into smaller ones"
              .formatted(payload.getSerializedSize(), MAX_PAYLOAD_BYTES));
    }
  }

  /** Returns no parts for a record of up to {@code partBytes}, which travels whole. */
  public static List<RecordPart> split(LoggedRecord logged, int partBytes) {
    return logged.encoded().size() <= partBytes
        ? List.of()
        : splitBytes(logged.computeHeader(), logged.encoded(), partBytes);
  }

  /** {@code header} must have the hash of {@code encoded}. */
  public static List<RecordPart> splitBytes(
      RecordHeader header, ByteString encoded, int partBytes) {
    RecordPart.Builder part = RecordPart.newBuilder().setHeader(header);
    List<RecordPart> parts = new ArrayList<>();
    for (int start = 0; start < encoded.size(); start += partBytes) {
      int end = Math.min(start + partBytes, encoded.size());
      parts.add(part.setIndex(parts.size()).setData(encoded.substring(start, end)).build());
    }
    return parts;
  }

  /** Returns the delivery that follows the parts from {@link #split}. */
  public static ApplyRecord.Builder describeDelivery(LoggedRecord logged, int partBytes) {
    return logged.encoded().size() <= partBytes
        ? ApplyRecord.newBuilder().setEncodedRecord(logged.encoded())
        : ApplyRecord.newBuilder().setStoredRecord(logged.computeHeader());
  }

  public static void store(MutableTables tables, String site, RecordPart part) {
    if (!isReceived(new ProjectView(tables, site), part.getHeader())) {
      tables.put(PARTS, createPrefix(part.getHeader()).add(part.getIndex()), part);
    }
  }

  /** Returns the first index after that of {@code part} for which no part is stored. */
  public static int findNextMissingIndex(ProjectView view, RecordPart part) {
    Key prefix = createPrefix(part.getHeader());
    int index = part.getIndex() + 1;
    while (view.tables().find(PARTS, prefix.add(index)).isPresent()) {
      index++;
    }
    return index;
  }

  /**
   * Returns {@code delivery} with its whole record, and deletes the record's parts. Returns empty
   * if an earlier delivery has consumed them.
   */
  public static Optional<ApplyRecord> assemble(
      MutableTables tables, String site, ApplyRecord delivery) {
    if (!delivery.hasStoredRecord()) {
      return Optional.of(delivery);
    }
    RecordHeader header = delivery.getStoredRecord();
    if (isReceived(new ProjectView(tables, site), header)) {
      return Optional.empty();
    }
    Key origin = Key.of(header.getOrigin());
    long sequence = header.getHead().getSequence();
    ByteString encoded = ByteString.EMPTY;
    // The range includes the parts of records that a restore destroyed or a snapshot replaced.
    for (RecordPart part :
        tables.listRange(
            PARTS, origin, origin.add(sequence), ScanOrder.ASCENDING, Integer.MAX_VALUE)) {
      tables.delete(PARTS, createPrefix(part.getHeader()).add(part.getIndex()));
      if (part.getHeader().equals(header)) {
        encoded = encoded.concat(part.getData());
      }
    }
    if (!LoggedRecord.computeHash(encoded).equals(header.getHead().getHash())) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "parts of record %d of %s have not arrived".formatted(sequence, header.getOrigin()));
    }
    return Optional.of(delivery.toBuilder().setEncodedRecord(encoded).build());
  }

  private static boolean isReceived(ProjectView view, RecordHeader header) {
    return VersionVectors.covers(view.log().getApplied(), header);
  }

  private static Key createPrefix(RecordHeader header) {
    return Key.of(header.getOrigin())
        .add(header.getHead().getSequence())
        .add(HexFormat.of().formatHex(header.getHead().getHash().toByteArray()));
  }
}

package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.cluster.proto.RaftEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The content of a log segment: a header, then for each entry its length, the entry and the CRC-32C
 * of both, and then any number of preallocated zeros.
 */
final class SegmentFormat {
  static final ByteString HEADER = ByteString.copyFromUtf8("RaftLog1");

  /** Entries up to the end, or up to the first damaged one. */
  record Contents(List<RaftEntry> entries, boolean damaged) {}

  private SegmentFormat() {}

  static int computeSize(RaftEntry entry) {
    return CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
  }

  static byte[] encodeEntries(List<RaftEntry> entries) throws IOException {
    int size = 0;
    for (RaftEntry entry : entries) {
      size += computeSize(entry);
    }
    byte[] bytes = new byte[size];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    for (RaftEntry entry : entries) {
      int start = output.getTotalBytesWritten();
      output.writeMessageNoTag(entry);
      int checksum = computeChecksum(bytes, start, output.getTotalBytesWritten());
      output.writeFixed32NoTag(Integer.reverseBytes(checksum));
    }
    return bytes;
  }

  /** Decodes a whole file, and ignores what follows the entry at {@code maxIndex}. */
  static Contents decodeFile(byte[] bytes, long firstIndex, long maxIndex) {
    return UnsafeByteOperations.unsafeWrap(bytes).startsWith(HEADER)
        ? decodeEntries(bytes, HEADER.size(), firstIndex, maxIndex)
        : new Contents(List.of(), !isZero(bytes, 0));
  }

  static Contents decodeEntries(byte[] bytes, int firstOffset, long firstIndex, long maxIndex) {
    List<RaftEntry> entries = new ArrayList<>();
    int offset = firstOffset;
    for (long index = firstIndex; index <= maxIndex; index++) {
      Optional<RaftEntry> entry = decodeEntry(bytes, offset);
      if (entry.isEmpty() || entry.get().getIndex() != index) {
        return new Contents(entries, !isZero(bytes, offset));
      }
      entries.add(entry.get());
      offset += computeSize(entry.get());
    }
    return new Contents(entries, /* damaged= */ false);
  }

  private static Optional<RaftEntry> decodeEntry(byte[] bytes, int offset) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
      int length = input.readRawVarint32();
      input.skipRawBytes(length);
      int end = offset + input.getTotalBytesRead();
      return Integer.reverseBytes(input.readFixed32()) == computeChecksum(bytes, offset, end)
          ? Optional.of(RaftEntry.parser().parseFrom(bytes, end - length, length))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }

  private static boolean isZero(byte[] bytes, int start) {
    for (int offset = start; offset < bytes.length; offset++) {
      if (bytes[offset] != 0) {
        return false;
      }
    }
    return true;
  }
}

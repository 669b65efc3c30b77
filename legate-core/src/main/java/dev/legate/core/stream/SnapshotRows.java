package dev.legate.core.stream;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.RowRange;
import dev.legate.core.proto.SnapshotEntry;
import java.util.ArrayList;
import java.util.List;

/** Lets a snapshot omit the rows that an interrupted one has installed. */
public final class SnapshotRows {
  private SnapshotRows() {}

  /** Returns the range of {@code chunk} with the hash of its entries. */
  public static RowRange computeDigest(ProjectSnapshotChunk chunk) {
    return chunk.getRange().toBuilder().setHash(hashRows(chunk.getEntriesList())).build();
  }

  public static boolean matchesDigest(KeyValueReader reader, RowRange digest) {
    return hashRows(readRows(reader, digest)).equals(digest.getHash());
  }

  static List<SnapshotEntry> readRows(KeyValueReader reader, RowRange range) {
    List<SnapshotEntry> rows = new ArrayList<>();
    reader.scan(
        range.getStartKey().toByteArray(),
        range.getEndKey().toByteArray(),
        ScanOrder.ASCENDING,
        (key, value) ->
            rows.add(
                SnapshotEntry.newBuilder()
                    .setKey(ByteString.copyFrom(key))
                    .setValue(ByteString.copyFrom(value))
                    .build()));
    return rows;
  }

  static ByteString hashRows(List<SnapshotEntry> rows) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (SnapshotEntry row : rows) {
      for (ByteString field : List.of(row.getKey(), row.getValue())) {
        hasher.putInt(field.size()).putBytes(field.asReadOnlyByteBuffer());
      }
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}

package dev.legate.cluster.backup;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.BackupManifest.Blob;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Collections;
import java.util.RandomAccess;

/**
 * The chunks of rows that a backup's client has, and so need not download.
 *
 * @param hashes their raw SHA-256 hashes in ascending order
 */
public record KnownChunks(ByteString hashes) {
  /** Enough for 32 GiB of rows in one shard. Further chunks are downloaded again. */
  public static final int MAX_BYTES = 16 << 20;

  private static final int HASH_BYTES = 32;

  static KnownChunks of(Collection<Blob> chunks) {
    return new KnownChunks(
        ByteString.copyFrom(
            chunks.stream()
                .limit(MAX_BYTES / HASH_BYTES)
                .map(KnownChunks::decodeHash)
                .sorted(ByteString.unsignedLexicographicalComparator())
                .toList()));
  }

  boolean contains(Blob chunk) {
    class HashList extends AbstractList<ByteString> implements RandomAccess {
      @Override
      public ByteString get(int index) {
        return hashes.substring(index * HASH_BYTES, (index + 1) * HASH_BYTES);
      }

      @Override
      public int size() {
        return hashes.size() / HASH_BYTES;
      }
    }
    return Collections.binarySearch(
            new HashList(), decodeHash(chunk), ByteString.unsignedLexicographicalComparator())
        >= 0;
  }

  private static ByteString decodeHash(Blob chunk) {
    return ByteString.fromHex(chunk.getSha256());
  }
}

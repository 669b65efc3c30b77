package dev.legate.storage.pack;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.ByteStreams;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Spool;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** Stores and checks a pack that another node has written. */
public final class PackImport {
  private static final int BUFFER_BYTES = 64 << 10;

  private PackImport() {}

  /** Writes a durable stored pack, through the stream that {@code throttle} returns. */
  public static void publishPack(
      ObjectSource source, PackInfo pack, InputStream content, UnaryOperator<OutputStream> throttle)
      throws IOException {
    try (Spool file = source.disk().newFileSpool()) {
      var output = new HashingOutputStream(Hashing.sha256(), throttle.apply(file));
      ByteStreams.limit(content, pack.getSize()).transferTo(output);
      String actualHash = output.hash().toString();
      if (!actualHash.equals(pack.getSha256())) {
        throw new CorruptDataException(
            "received content has SHA-256 %s instead of %s", actualHash, pack.getSha256());
      }
      Path path = source.getPackPath(actualHash);
      file.publish(path);
      source.caches().invalidatePack(path);
    }
  }

  /**
   * Decodes each object and checks its ID and checksums. The file's hash would not reveal a fault
   * of the writer's memory, which would then damage every copy in the site.
   */
  public static void verifyPack(ObjectSource source, PackInfo pack) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (var handle = new PackHandle(pack, source.loadPack(pack));
        TieredObjectReader reader = source.newReader(handle)) {
      handle.copyAllEntries(OutputStream.nullOutputStream(), buffer);
      for (int rank = 0; rank < handle.getObjectCount(); rank++) {
        StoredEntry entry = StoredEntry.read(handle, handle.getOffset(rank));
        handle.copyEntryData(entry, rank, OutputStream.nullOutputStream(), buffer);
        var _ = reader.openVerified(handle.indexes.reverseIndex.findObjectByPosition(rank));
      }
    }
  }
}

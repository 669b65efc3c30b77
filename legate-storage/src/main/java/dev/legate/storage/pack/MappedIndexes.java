package dev.legate.storage.pack;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.RateLimiter;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Frees the disk space of deleted packs that are still mapped. Readers share a mapping without
 * counting references, so only a collection ends it, and an idle node never collects old objects.
 */
public final class MappedIndexes {
  private final Map<MemorySegment.Scope, Path> pathsByMapping = new MapMaker().weakKeys().makeMap();
  private final RateLimiter collections = RateLimiter.create(1.0 / 60);

  MappedIndexes() {}

  public void unmapDeletedPacks() {
    if (pathsByMapping.values().stream().anyMatch(Files::notExists) && collections.tryAcquire()) {
      System.gc();
    }
  }

  void trackPack(IndexedPack pack) {
    if (pack.indexes.isMapped()) {
      pathsByMapping.put(pack.indexes.scope(), pack.path);
    }
  }
}

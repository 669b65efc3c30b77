package dev.legate.storage.pack;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.storage.io.PartialHashes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.jspecify.annotations.Nullable;

/** The node-wide caches of the object store. They hold content, never an object's existence. */
public final class ObjectCaches {
  private static final int ENTRY_OVERHEAD_BYTES = 160;
  private static final int MAX_CACHED_OBJECT_BYTES = 1 << 20;

  /** Identifies the compressed form of an object that is stored as a delta. */
  record WholeEntryKey(long projectId, ObjectId id) {}

  private final MappedIndexes mappedIndexes = new MappedIndexes();
  private final PartialHashes partialHashes = new PartialHashes();
  private final Cache<Path, IndexedPack> packs;
  private final Cache<Object, ObjectLoader.SmallObject> contents;

  /** Files that the latest check found altered, although they may have the right size. */
  private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();

  /** The files of open quarantines, which no command may have named yet. */
  private final Multiset<Path> quarantinedFiles = ConcurrentHashMultiset.create();

  public ObjectCaches(long capacityBytes) {
    packs =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Path _, IndexedPack pack) -> pack.estimateHeapBytes())
            .build();
    contents =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Object _, ObjectLoader.SmallObject object) ->
                (int) object.getSize() + ENTRY_OVERHEAD_BYTES)
            .build();
  }

  public MappedIndexes getMappedIndexes() {
    return mappedIndexes;
  }

  public PartialHashes getPartialHashes() {
    return partialHashes;
  }

  public Set<Path> getDamagedFiles() {
    return damagedFiles;
  }

  public Multiset<Path> getQuarantinedFiles() {
    return quarantinedFiles;
  }

  /** Releases the indexes of a pack whose file was deleted or replaced. */
  public void invalidatePack(Path path) {
    packs.invalidate(path);
  }

  IndexedPack loadPack(Path path, long fileSize) throws IOException {
    try {
      return packs.get(
          path,
          _ -> {
            try {
              var pack = new IndexedPack(path, fileSize);
              mappedIndexes.trackPack(pack);
              return pack;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  ObjectLoader.@Nullable SmallObject findContent(StoredEntry entry) {
    return contents.getIfPresent(entry.cacheKey());
  }

  void putContent(StoredEntry entry, ObjectLoader.SmallObject object) {
    if (object.getSize() <= MAX_CACHED_OBJECT_BYTES) {
      contents.put(entry.cacheKey(), object);
    }
  }

  byte @Nullable [] findWholeEntry(WholeEntryKey key) {
    ObjectLoader.SmallObject entry = contents.getIfPresent(key);
    return entry == null ? null : entry.getCachedBytes();
  }

  void putWholeEntry(WholeEntryKey key, int type, byte[] entry) {
    contents.put(key, new ObjectLoader.SmallObject(type, entry));
  }

  void invalidateContents() {
    contents.invalidateAll();
  }
}

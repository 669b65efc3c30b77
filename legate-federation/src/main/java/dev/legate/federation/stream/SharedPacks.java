package dev.legate.federation.stream;

import dev.legate.core.proto.StoredFile;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The packs with blobs of several records that a {@link Replicator} has recently sent. Such records
 * arrive from another site a few at a time, and a stream can end between them.
 */
final class SharedPacks {
  private static final int MAX_PACK_COUNT = 1024;

  private record Key(long projectId, StoredFile pack) {}

  /** The least recently named first. */
  private final SequencedSet<Key> keys = new LinkedHashSet<>();

  /** Returns whether {@code pack} is new, and must therefore be sent. */
  boolean addPack(long projectId, StoredFile pack) {
    Key key = new Key(projectId, pack);
    boolean isNew = !keys.contains(key);
    keys.addLast(key);
    if (keys.size() > MAX_PACK_COUNT) {
      keys.removeFirst();
    }
    return isNew;
  }

  /** Forgets the project's packs after a failure, because the peer may lack them. */
  void removeProject(long projectId) {
    keys.removeIf(key -> key.projectId() == projectId);
  }
}

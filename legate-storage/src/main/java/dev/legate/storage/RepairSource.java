package dev.legate.storage;

import dev.legate.core.proto.StoredFile;
import java.io.IOException;
import java.io.OutputStream;

/** Supplies intact copies of a project's data from another node of its shard. */
public interface RepairSource {
  /** Writes the content of a peer's {@link FileStore#open} to {@code output}. */
  void copyFile(int shardId, long projectId, StoredFile file, OutputStream output)
      throws IOException;

  /**
   * Writes the result of a peer's {@link ProjectObjects#writeAllObjects} to {@code output}. The
   * peer must have applied at least the entry {@code minimumIndex}.
   */
  void copyAllObjects(int shardId, long projectId, long minimumIndex, OutputStream output)
      throws IOException;
}

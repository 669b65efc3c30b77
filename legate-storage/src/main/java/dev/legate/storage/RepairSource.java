package dev.legate.storage;

import dev.legate.core.proto.StoredFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** Supplies intact copies of a project's data from another node of its shard. */
public interface RepairSource {
  /** Returns the content of a peer's {@link FileStore#open}. */
  InputStream openFile(int shardId, long projectId, StoredFile file) throws IOException;

  /**
   * Returns the result of a peer's {@link ProjectObjects#writeAllObjects}. The peer must have
   * applied at least the entry {@code minimumIndex}.
   */
  InputStream openAllObjects(int shardId, long projectId, long minimumIndex) throws IOException;

  /**
   * Returns whether {@link ProjectObjects#storesAnyObject} holds at any peer.
   *
   * @throws IOException if a peer does not answer, or has not applied {@code minimumIndex}
   */
  boolean storesAnyObject(int shardId, long projectId, long minimumIndex, Set<ObjectId> ids)
      throws IOException;
}

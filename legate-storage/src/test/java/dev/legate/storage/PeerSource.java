package dev.legate.storage;

import dev.legate.core.proto.StoredFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** Repairs from another store in this process. */
record PeerSource(ProjectObjects objects) implements RepairSource {
  @Override
  public InputStream openFile(int shardId, long projectId, StoredFile file) throws IOException {
    return objects.files().open(file, 0);
  }

  @Override
  public InputStream openAllObjects(int shardId, long projectId, long minimumIndex)
      throws IOException {
    var output = new ByteArrayOutputStream();
    objects.writeAllObjects(output);
    return new ByteArrayInputStream(output.toByteArray());
  }

  @Override
  public boolean storesAnyObject(int shardId, long projectId, long minimumIndex, Set<ObjectId> ids)
      throws IOException {
    return objects.storesAnyObject(ids);
  }
}

package dev.legate.storage;

import static dev.legate.storage.FileStore.toStoredFile;

import com.google.common.io.ByteStreams;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores the files of a snapshot, and remembers them until an import succeeds, so that the next
 * attempt need not transfer them again. Other local copies are overwritten, because the snapshot
 * may be replacing a damaged disk.
 */
final class SnapshotFileReceiver {
  private final ShardStore shard;
  private final Map<SnapshotFrame.File, Boolean> completionByFile = new ConcurrentHashMap<>();

  SnapshotFileReceiver(ShardStore shard) {
    this.shard = shard;
  }

  void receiveFile(SnapshotFrame.File header, InputStream input) throws IOException {
    SnapshotFrame.File key = header.toBuilder().clearOffset().build();
    if (header.getOffset() == header.getSize() && isComplete(key)) {
      return;
    }
    completionByFile.put(key, false);
    InputStream content = ByteStreams.limit(input, header.getSize() - header.getOffset());
    if (!getFileStore(header).receive(toStoredFile(header), header.getOffset(), content)) {
      throw new EOFException("The snapshot ends inside file " + header.getSha256());
    }
    completionByFile.put(key, true);
  }

  List<SnapshotFrame.File> listProgress() throws IOException {
    List<SnapshotFrame.File> progress = new ArrayList<>();
    for (SnapshotFrame.File file : completionByFile.keySet()) {
      long offset =
          isComplete(file)
              ? file.getSize()
              : getFileStore(file).getReceivedSize(toStoredFile(file));
      progress.add(file.toBuilder().setOffset(offset).build());
    }
    return progress;
  }

  void clear() {
    completionByFile.clear();
  }

  private boolean isComplete(SnapshotFrame.File file) throws IOException {
    return completionByFile.getOrDefault(file, false) && getFileStore(file).has(toStoredFile(file));
  }

  private FileStore getFileStore(SnapshotFrame.File file) {
    return shard.objects(file.getProjectId()).files();
  }
}

package dev.legate.federation.stream;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Tasks;
import dev.legate.storage.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;

/** Appends the chunks of a file in order, although they arrive over several connections. */
final class FileReceiver {
  static final SiteMethod<FileChunk, FileProgress> SEND_CHUNK =
      new SiteMethod<>("SendChunk", FileChunk.parser(), FileProgress.parser());

  private record FileKey(long projectId, StoredFile file) {}

  private final LocalSite site;
  private final Interner<FileKey> monitors = Interners.newWeakInterner();

  FileReceiver(LocalSite site) {
    this.site = site;
  }

  FileProgress receiveChunk(long projectId, FileChunk chunk) {
    FileStore files = site.getObjects(projectId).files();
    StoredFile file = chunk.getFile();
    Deadline deadline = Deadline.after(site.config().progressTimeout().dividedBy(2));
    FileKey monitor = monitors.intern(new FileKey(projectId, file));
    synchronized (monitor) {
      try {
        while (!files.has(file)) {
          long receivedBytes = files.getReceivedSize(file);
          if (chunk.getOffset() <= receivedBytes) {
            monitor.notifyAll();
            return appendChunk(files, chunk, receivedBytes);
          }
          if (deadline.isExpired()) {
            throw new RefusedException(
                Code.UNAVAILABLE,
                "bytes %d to %d of file %s did not arrive"
                    .formatted(receivedBytes, chunk.getOffset(), file.getSha256()));
          }
          TimeUnit.NANOSECONDS.timedWait(monitor, deadline.getRemaining().toNanos());
        }
        return FileProgress.newBuilder().setReceivedBytes(file.getSize()).setComplete(true).build();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (InterruptedException e) {
        throw Tasks.propagateInterrupt(e);
      }
    }
  }

  /** Returns when {@code file} is complete and durable, like an empty chunk at its end. */
  void awaitFile(long projectId, StoredFile file) {
    var _ =
        receiveChunk(
            projectId, FileChunk.newBuilder().setFile(file).setOffset(file.getSize()).build());
  }

  private static FileProgress appendChunk(FileStore files, FileChunk chunk, long receivedBytes)
      throws IOException {
    long endOffset = chunk.getOffset() + chunk.getData().size();
    if (endOffset < receivedBytes) {
      return FileProgress.newBuilder().setReceivedBytes(receivedBytes).build();
    }
    ByteString newData = chunk.getData().substring((int) (receivedBytes - chunk.getOffset()));
    boolean complete = files.receive(chunk.getFile(), receivedBytes, newData.newInput());
    return FileProgress.newBuilder().setReceivedBytes(endOffset).setComplete(complete).build();
  }
}

package dev.legate.federation.stream;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.storage.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;

/** Appends the chunks of a file in order, although they arrive over several connections. */
final class FileReceiver {
  static final SiteMethod<FileChunk, FileProgress> SEND_CHUNK =
      new SiteMethod<>("SendChunk", FileChunk.parser(), FileProgress.parser());

  private record FileKey(long projectId, StoredFile file) {}

  /** A chunk that waits for the bytes before {@code offset}. */
  private record Waiter(long offset, CountDownLatch signal) {}

  private final SiteLog cluster;
  private final FederationConfig config;

  /** Each queue is also the lock of its file. */
  private final LoadingCache<FileKey, Queue<Waiter>> waitersByFile =
      Caffeine.newBuilder()
          .weakValues()
          .build(_ -> new PriorityQueue<>(Comparator.comparingLong(Waiter::offset)));

  FileReceiver(SiteLog cluster, FederationConfig config) {
    this.cluster = cluster;
    this.config = config;
  }

  FileProgress receiveChunk(long projectId, FileChunk chunk) {
    FileStore files = cluster.getObjects(projectId).files();
    Deadline deadline = Deadline.after(config.progressTimeout().dividedBy(2));
    Queue<Waiter> waiters = waitersByFile.get(new FileKey(projectId, chunk.getFile()));
    Waiter waiter;
    do {
      waiter = new Waiter(chunk.getOffset(), new CountDownLatch(1));
      synchronized (waiters) {
        FileProgress progress = tryAppend(files, chunk);
        // Waking all waiters would cost each chunk as much as the whole window.
        while (!waiters.isEmpty() && waiters.element().offset() <= progress.getReceivedBytes()) {
          waiters.remove().signal().countDown();
        }
        if (chunk.getOffset() <= progress.getReceivedBytes()) {
          return progress;
        }
        waiters.add(waiter);
      }
    } while (Uninterruptibles.awaitUninterruptibly(waiter.signal(), deadline.getRemaining()));
    throw new RefusedException(
        Code.UNAVAILABLE,
        "the bytes before offset %d of file %s did not arrive"
            .formatted(chunk.getOffset(), chunk.getFile().getSha256()));
  }

  /** Returns when {@code file} is complete and durable, like an empty chunk at its end. */
  void awaitFile(long projectId, StoredFile file) {
    var _ =
        receiveChunk(
            projectId, FileChunk.newBuilder().setFile(file).setOffset(file.getSize()).build());
  }

  private static FileProgress tryAppend(FileStore files, FileChunk chunk) {
    StoredFile file = chunk.getFile();
    try {
      return files.has(file)
          ? FileProgress.newBuilder().setReceivedBytes(file.getSize()).setComplete(true).build()
          : appendChunk(files, chunk, files.getReceivedSize(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FileProgress appendChunk(FileStore files, FileChunk chunk, long receivedBytes)
      throws IOException {
    long endOffset = chunk.getOffset() + chunk.getData().size();
    if (endOffset < receivedBytes || chunk.getOffset() > receivedBytes) {
      return FileProgress.newBuilder().setReceivedBytes(receivedBytes).build();
    }
    ByteString newData = chunk.getData().substring((int) (receivedBytes - chunk.getOffset()));
    boolean complete = files.receive(chunk.getFile(), receivedBytes, newData.newInput());
    return FileProgress.newBuilder().setReceivedBytes(endOffset).setComplete(complete).build();
  }
}

package dev.legate.federation.stream;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.legate.cluster.rpc.ServedCall;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.FileStore;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.scheduler.BackgroundWork;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Appends the chunks of a file in order, although they arrive over several connections. One task
 * for each file writes consecutive chunks together, so a node that falls behind does less work for
 * each.
 */
final class FileReceiver {
  static final SiteMethod<FileChunk, FileProgress> SEND_CHUNK =
      new SiteMethod<>("SendChunk", FileChunk.parser(), FileProgress.parser());

  /** Longer writes would withhold the answers to a whole window, and so idle the link. */
  private static final long MAX_WRITE_BYTES = 2 << 20;

  private record FileKey(long projectId, StoredFile file) {}

  private record Pending(
      FileChunk chunk, Runnable beforeWrite, CompletableFuture<FileProgress> result) {}

  private final LongFunction<FileStore> stores;
  private final Scheduler scheduler;
  private final BackgroundWork background;
  private final Duration timeout;
  private final LoadingCache<FileKey, Appender> appenders =
      Caffeine.newBuilder().weakValues().build(Appender::new);

  FileReceiver(
      LongFunction<FileStore> stores,
      Scheduler scheduler,
      BackgroundWork background,
      Duration timeout) {
    this.background = background;
    this.stores = stores;
    this.scheduler = scheduler;
    this.timeout = timeout;
  }

  /** Runs {@code beforeWrite}, which must not block, once all bytes before the chunk are here. */
  FileProgress receiveChunk(long projectId, FileChunk chunk, Runnable beforeWrite) {
    Appender appender = appenders.get(new FileKey(projectId, chunk.getFile()));
    Pending pending = new Pending(chunk, beforeWrite, new CompletableFuture<>());
    appender.addChunk(pending);
    // After a lost connection, the chunk would occupy the heap beside its repetition.
    ServedCall.addEndListener(() -> appender.refuseChunk(pending));
    if (!Blocking.awaitDone(pending.result(), timeout)) {
      appender.refuseChunk(pending);
    }
    return Blocking.await(pending.result());
  }

  private final class Appender {
    private final FileKey key;
    private final Queue<Pending> queue =
        new PriorityQueue<>(Comparator.comparingLong(pending -> pending.chunk().getOffset()));
    private boolean running;
    private boolean changed;

    Appender(FileKey key) {
      this.key = key;
    }

    synchronized void addChunk(Pending pending) {
      queue.add(pending);
      changed = true;
      if (!running) {
        running = true;
        scheduler.start("append chunks", this::appendWhileChanged);
      }
    }

    /** Does nothing once the chunk is being written. */
    synchronized void refuseChunk(Pending pending) {
      if (queue.remove(pending)) {
        pending
            .result()
            .completeExceptionally(
                new RefusedException(
                    Code.UNAVAILABLE,
                    "the bytes before offset %d of file %s did not arrive"
                        .formatted(pending.chunk().getOffset(), key.file().getSha256())));
      }
    }

    private synchronized boolean consumeChange() {
      running = changed;
      changed = false;
      return running;
    }

    /** Removes the chunks that continue the first {@code endOffset} bytes without a gap. */
    private synchronized List<Pending> takeChunks(long endOffset) {
      List<Pending> taken = new ArrayList<>();
      long startOffset = endOffset;
      while (!queue.isEmpty() && queue.element().chunk().getOffset() <= endOffset) {
        if (endOffset - startOffset >= MAX_WRITE_BYTES) {
          changed = true;
          break;
        }
        taken.add(queue.remove());
        FileChunk chunk = taken.getLast().chunk();
        endOffset = Math.max(endOffset, chunk.getOffset() + chunk.getData().size());
      }
      return taken;
    }

    private boolean appendData(FileStore files, long offset, ByteString data, boolean backlog)
        throws IOException {
      try (var _ = backlog ? background.startProcessing() : null) {
        return files.receive(key.file(), offset, data.newInput());
      }
    }

    private void appendWhileChanged() {
      StoredFile file = key.file();
      while (consumeChange()) {
        List<Pending> taken = List.of();
        try {
          FileStore files = stores.apply(key.projectId());
          boolean present = files.has(file);
          long offset = present ? file.getSize() : files.getReceivedSize(file);
          taken = takeChunks(offset);
          taken.forEach(pending -> pending.beforeWrite().run());
          ByteString data = joinData(taken, offset);
          boolean complete =
              present
                  || (!taken.isEmpty()
                      && appendData(files, offset, data, taken.getLast().chunk().getBacklog()));
          FileProgress progress =
              FileProgress.newBuilder()
                  .setReceivedBytes(offset + data.size())
                  .setComplete(complete)
                  .build();
          taken.forEach(pending -> pending.result().complete(progress));
        } catch (IOException | RuntimeException e) {
          Exception failure =
              e instanceof CorruptDataException
                  ? new RefusedException(Code.INVALID, String.valueOf(e.getMessage()))
                  : e;
          // The later chunks would wait for these until they time out.
          Iterables.concat(taken, takeChunks(Long.MAX_VALUE))
              .forEach(pending -> pending.result().completeExceptionally(failure));
        }
      }
    }
  }

  /** Returns the bytes of {@code chunks} from {@code offset} on. Repeated chunks can overlap. */
  private static ByteString joinData(List<Pending> chunks, long offset) {
    ByteString data = ByteString.EMPTY;
    for (FileChunk chunk : Lists.transform(chunks, Pending::chunk)) {
      long knownBytes = offset + data.size() - chunk.getOffset();
      data =
          data.concat(
              chunk.getData().substring((int) Math.min(knownBytes, chunk.getData().size())));
    }
    return data;
  }
}

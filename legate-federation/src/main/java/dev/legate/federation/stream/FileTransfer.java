package dev.legate.federation.stream;

import com.google.common.io.ByteStreams;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.link.FlowControl;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Permit;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.storage.FileStore;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Sends one file in chunks, spread over the bulk connections. It starts at offset 0 without asking,
 * which saves a round trip, and skips ahead when a reply shows that the receiver has more.
 */
public final class FileTransfer {

  private final Scheduler scheduler;
  private final Route route;
  private final StoredFile file;
  private final FileStore files;
  private final ProgressListener listener;
  private final AtomicLong receivedBytes = new AtomicLong();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** The chunks in flight, plus one while more may follow. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private FileTransfer(
      FileStore files,
      Scheduler scheduler,
      Route route,
      StoredFile file,
      ProgressListener listener) {
    this.scheduler = scheduler;
    this.route = route;
    this.file = file;
    this.listener = listener;
    this.files = files;
  }

  /**
   * Returns once the last chunk of {@code files} is in flight.
   *
   * @param window blocks until a chunk of the given size may be sent
   * @return completes when all files are durable on the receiving node
   */
  public static CompletableFuture<Void> sendAll(
      SiteLog cluster,
      Scheduler scheduler,
      Route route,
      List<StoredFile> files,
      LongFunction<Permit> window) {
    return sendAll(cluster, scheduler, route, files, window, (_, _) -> {});
  }

  public static CompletableFuture<Void> sendAll(
      SiteLog cluster,
      Scheduler scheduler,
      Route route,
      List<StoredFile> files,
      LongFunction<Permit> window,
      ProgressListener listener) {
    return sendAll(
        () -> cluster.getObjects(route.projectId()).files(),
        scheduler,
        route,
        files,
        window,
        listener);
  }

  /** Reads the files from {@code source}, which need not belong to the project of {@code route}. */
  public static CompletableFuture<Void> sendAll(
      Supplier<FileStore> source,
      Scheduler scheduler,
      Route route,
      List<StoredFile> files,
      LongFunction<Permit> window,
      ProgressListener listener) {
    List<CompletableFuture<Void>> transfers = new ArrayList<>();
    for (StoredFile file : files) {
      FileTransfer transfer = new FileTransfer(source.get(), scheduler, route, file, listener);
      transfer.sendChunks(window);
      transfers.add(transfer.completion);
      if (transfer.completion.isCompletedExceptionally()) {
        break;
      }
    }
    return CompletableFuture.allOf(transfers.toArray(CompletableFuture<?>[]::new));
  }

  private void sendChunks(LongFunction<Permit> window) {
    long nextOffset = 0;
    do {
      Permit permit = window.apply(Math.min(FlowControl.CHUNK_BYTES, file.getSize() - nextOffset));
      if (completion.isDone()) {
        // After a failure, this chunk would hold its permit until it timed out at the receiver.
        permit.close();
        break;
      }
      long offset = Math.max(nextOffset, receivedBytes.get());
      int length = (int) Math.min(FlowControl.CHUNK_BYTES, file.getSize() - offset);
      referenceCount.incrementAndGet();
      scheduler.start("send a file chunk", () -> sendChunk(offset, length, permit));
      nextOffset = offset + length;
    } while (nextOffset < file.getSize() && !completion.isDone());
    releaseReference();
  }

  private void sendChunk(long offset, int length, Permit permit) {
    try (permit) {
      FileProgress progress =
          transferChunk(
              route, files, FileChunk.newBuilder().setFile(file).setOffset(offset), length);
      receivedBytes.accumulateAndGet(progress.getReceivedBytes(), Math::max);
      listener.onStored(file.getSha256(), progress.getReceivedBytes());
      if (progress.getComplete()) {
        completion.complete(null);
      }
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
    } finally {
      releaseReference();
    }
  }

  /** Sends one chunk, and starts a repair if this node's copy of the file proves damaged. */
  static FileProgress transferChunk(
      Route route, FileStore files, FileChunk.Builder header, int length) {
    IOException failure;
    try {
      return route.sendBulkLazily(
          FileReceiver.SEND_CHUNK, () -> readChunk(files, header.clone(), length));
    } catch (UncheckedIOException e) {
      failure = e.getCause();
    } catch (RefusedException e) {
      if (e.getCode() != Code.INVALID) {
        throw e;
      }
      // Only the receiver hashes the whole file.
      failure = new IOException(e.getMessage(), e);
    }
    files.startRepair();
    throw new UncheckedIOException(failure);
  }

  private static FileChunk readChunk(FileStore files, FileChunk.Builder header, int length) {
    byte[] data = new byte[length];
    try (InputStream content = files.open(header.getFile(), header.getOffset())) {
      ByteStreams.readFully(content, data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return header.setData(UnsafeByteOperations.unsafeWrap(data)).build();
  }

  private void releaseReference() {
    if (referenceCount.decrementAndGet() == 0 && !completion.isDone()) {
      completion.completeExceptionally(
          new RefusedException(
              Code.UNAVAILABLE,
              "%s did not store file %s".formatted(route.link().peer(), file.getSha256())));
    }
  }
}

package dev.legate.storage.ingest;

import static com.google.common.base.Preconditions.checkState;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.sha1.SHA1;
import org.eclipse.jgit.util.sha1.Sha1CollisionException;

/**
 * Hashes the objects of one pack again on other threads, with the collision-detecting SHA-1. That
 * takes eight times as long as the processor's SHA-1, so the request continues meanwhile.
 */
final class CollisionCheck implements AutoCloseable {
  /** Under a millisecond of hashing, because virtual threads are not preempted. */
  static final int BATCH_BYTES = 128 << 10;

  private static final int MAX_BATCH_OBJECT_COUNT = 1024;

  /** Bounds the heap of the queued batches, over all packs of the process. */
  private static final Semaphore QUEUE_PERMITS =
      new Semaphore(
          (int) (Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64) / BATCH_BYTES));

  private record ObjectEnd(int offset, ObjectId expectedId) {}

  private final SHA1 sha1;
  private final List<ObjectEnd> objectEnds = new ArrayList<>();
  private byte[] batch = new byte[0];
  private int batchLength;
  private CompletableFuture<Void> lastBatch = CompletableFuture.completedFuture(null);
  private volatile boolean closed;

  CollisionCheck(SHA1 sha1) {
    this.sha1 = sha1;
  }

  /** Adds bytes of the present object, which starts with its hash prefix. */
  void addBytes(byte[] bytes, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      if (batchLength == batch.length || objectEnds.size() == MAX_BATCH_OBJECT_COUNT) {
        submitBatch();
        batch = new byte[BATCH_BYTES];
      }
      int count = Math.min(length - copied, batch.length - batchLength);
      System.arraycopy(bytes, offset + copied, batch, batchLength, count);
      batchLength += count;
      copied += count;
    }
  }

  void endObject(ObjectId expectedId) {
    objectEnds.add(new ObjectEnd(batchLength, expectedId));
  }

  /**
   * Waits until all objects are hashed.
   *
   * @throws RefusedException if one is part of a collision attack
   */
  void awaitCompletion() {
    submitBatch();
    awaitSubmittedBatches();
  }

  /** Discards the queued batches. */
  @Override
  public void close() {
    closed = true;
  }

  private void submitBatch() {
    if (batchLength == 0) {
      return;
    }
    byte[] bytes = batch;
    int length = batchLength;
    List<ObjectEnd> ends = List.copyOf(objectEnds);
    batch = new byte[0];
    batchLength = 0;
    objectEnds.clear();
    boolean isQueued = QUEUE_PERMITS.tryAcquire();
    lastBatch =
        lastBatch.thenRunAsync(() -> hashBatch(bytes, length, ends), Thread::startVirtualThread);
    if (isQueued) {
      lastBatch = lastBatch.whenComplete((_, _) -> QUEUE_PERMITS.release());
    } else {
      awaitSubmittedBatches();
    }
  }

  private void awaitSubmittedBatches() {
    try {
      lastBatch.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Sha1CollisionException collision) {
        throw new RefusedException(Code.INVALID, "invalid pack: " + collision.getMessage());
      }
      throw e;
    }
  }

  private void hashBatch(byte[] bytes, int length, List<ObjectEnd> ends) {
    checkState(!closed, "The pack was closed before its objects were hashed");
    int offset = 0;
    for (ObjectEnd end : ends) {
      sha1.update(bytes, offset, end.offset() - offset);
      ObjectId id = sha1.toObjectId();
      checkState(
          id.equals(end.expectedId()), "Hashes differ: id=%s, expectedId=%s", id, end.expectedId());
      sha1.reset();
      offset = end.offset();
    }
    sha1.update(bytes, offset, length - offset);
  }
}

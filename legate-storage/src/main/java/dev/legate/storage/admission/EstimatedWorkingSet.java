package dev.legate.storage.admission;

import java.util.function.Supplier;

/** A {@link WorkingSet} that reserves a multiple of the bytes read. */
final class EstimatedWorkingSet implements WorkingSet {
  /** Content is held as bytes, as UTF-16, in parsed form and as output, each with a copy. */
  private static final int HEAP_BYTES_PER_BYTE = 8;

  private static final int HEAP_BYTES_PER_COMMIT = 256;
  private static final long MAX_CONTENT_HEAP_BYTES = 64 << 20;

  /** Larger commits are so rare that a task is assumed to keep each, as bytes and as text. */
  private static final int MAX_USUAL_COMMIT_BYTES = 64 << 10;

  private static final int PATH_HEAP_BYTES_PER_TREE_BYTE = 4;

  private final MemoryAccount account;
  private final Reservation results;
  private final Reservation largestStep;
  private final long maxContentHeapBytes;
  private boolean streaming;
  private long rowBytes;
  private long objectBytes;
  private long commitCount;

  /** A walk through history drops the paths of one commit before it loads the next. */
  private long treeBytesSinceCommit;

  EstimatedWorkingSet(MemoryAccount account) {
    this.account = account;
    results = new Reservation(account::adjustUsage);
    largestStep = new Reservation(account::adjustUsage);
    maxContentHeapBytes = Math.min(MAX_CONTENT_HEAP_BYTES, account.getMaxBytes() / 2);
  }

  @Override
  public void addRow(int byteCount) {
    rowBytes += byteCount;
    reserveEstimate();
  }

  @Override
  public void addObject(long byteCount) {
    objectBytes = streaming ? Math.max(objectBytes, byteCount) : objectBytes + byteCount;
    reserveEstimate();
  }

  @Override
  public void addCommit(long byteCount) {
    commitCount++;
    treeBytesSinceCommit = 0;
    reserveEstimate();
    if (!streaming && byteCount > MAX_USUAL_COMMIT_BYTES) {
      reserveResult(2 * byteCount);
    }
  }

  @Override
  public void addTree(long byteCount) {
    if (!streaming) {
      treeBytesSinceCommit += byteCount;
      reserveTemporary(PATH_HEAP_BYTES_PER_TREE_BYTE * treeBytesSinceCommit);
    }
  }

  @Override
  public void reserveResult(long byteCount) {
    results.add(byteCount);
  }

  @Override
  public void reserveTemporary(long byteCount) {
    largestStep.growTo(byteCount);
  }

  @Override
  public void assumeStreaming() {
    streaming = true;
  }

  @Override
  public <T> T runTransientStep(Supplier<T> step) {
    long earlierRowBytes = rowBytes;
    long earlierObjectBytes = objectBytes;
    long earlierCommitCount = commitCount;
    T result = step.get();
    rowBytes = earlierRowBytes;
    objectBytes = earlierObjectBytes;
    commitCount = earlierCommitCount;
    reserveEstimate();
    return result;
  }

  @Override
  public void clear() {
    rowBytes = 0;
    objectBytes = 0;
    commitCount = 0;
    treeBytesSinceCommit = 0;
    results.close();
    largestStep.close();
    reserveEstimate();
  }

  private void reserveEstimate() {
    long estimate =
        Math.min(maxContentHeapBytes, HEAP_BYTES_PER_BYTE * (rowBytes + objectBytes))
            + HEAP_BYTES_PER_COMMIT * commitCount;
    account.setEstimate(estimate);
  }
}

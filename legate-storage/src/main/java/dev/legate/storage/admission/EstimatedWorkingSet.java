package dev.legate.storage.admission;

/** A {@link WorkingSet} that reserves a multiple of the bytes read. */
final class EstimatedWorkingSet implements WorkingSet {
  /** Content is held as bytes, as UTF-16, in parsed form and as output, each with a copy. */
  private static final int HEAP_BYTES_PER_BYTE = 8;

  private static final int HEAP_BYTES_PER_COMMIT = 256;
  private static final long MAX_CONTENT_HEAP_BYTES = 64 << 20;

  private final MemoryAccount account;
  private final long maxContentHeapBytes;
  private boolean streaming;
  private long rowBytes;
  private long objectBytes;
  private long commitCount;

  EstimatedWorkingSet(MemoryAccount account) {
    this.account = account;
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
  public void addCommit() {
    commitCount++;
    reserveEstimate();
  }

  @Override
  public void assumeStreaming() {
    streaming = true;
  }

  @Override
  public void clear() {
    rowBytes = 0;
    objectBytes = 0;
    commitCount = 0;
    reserveEstimate();
  }

  private void reserveEstimate() {
    long estimate =
        Math.min(maxContentHeapBytes, HEAP_BYTES_PER_BYTE * (rowBytes + objectBytes))
            + HEAP_BYTES_PER_COMMIT * commitCount;
    account.setEstimate(estimate);
  }
}

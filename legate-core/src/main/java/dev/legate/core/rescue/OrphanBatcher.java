package dev.legate.core.rescue;

import dev.legate.core.proto.Orphan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Groups orphans into batches, in their order. Only a large orphan makes a batch large. */
public final class OrphanBatcher {
  private static final int MAX_ORPHAN_COUNT = 200;
  private static final int MAX_BYTES = 256 << 10;

  private final Consumer<List<Orphan>> consumer;
  private final List<Orphan> batch = new ArrayList<>();
  private long byteCount;

  public OrphanBatcher(Consumer<List<Orphan>> consumer) {
    this.consumer = consumer;
  }

  public void addOrphan(Orphan orphan) {
    batch.add(orphan);
    byteCount += orphan.getSerializedSize();
    if (byteCount >= MAX_BYTES || batch.size() == MAX_ORPHAN_COUNT) {
      flushBatch();
    }
  }

  /** Passes on the last batch, unless it is empty. */
  public void flushBatch() {
    if (!batch.isEmpty()) {
      consumer.accept(List.copyOf(batch));
      batch.clear();
      byteCount = 0;
    }
  }
}

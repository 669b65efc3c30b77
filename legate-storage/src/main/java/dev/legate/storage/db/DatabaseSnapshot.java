package dev.legate.storage.db;

import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** A view of one moment. It must not be closed while another thread reads from it. */
public final class DatabaseSnapshot extends DatabaseView implements AutoCloseable {
  private final Snapshot snapshot;

  DatabaseSnapshot(Database database, Snapshot snapshot) {
    super(database, new ReadOptions().setSnapshot(snapshot), snapshot.getSequenceNumber());
    this.snapshot = snapshot;
  }

  @Override
  public void close() {
    boolean open = options.isOwningHandle();
    options.close();
    if (open && !database.isClosed()) {
      database.run(() -> database.rocks().releaseSnapshot(snapshot));
    }
  }
}

package dev.legate.storage;

import dev.legate.storage.admission.Admission;
import dev.legate.storage.db.Database;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.ObjectCaches;
import dev.legate.storage.pack.PackBuilder;

/** What the shards of a node share. */
record NodeResources(
    StorageConfig config,
    Database database,
    Disk disk,
    ObjectCaches caches,
    Admission admission,
    Admission.Job maintenanceJob,
    Admission.Job transferJob,
    StorageMeters meters) {
  /** Returns the most objects that one task of a job can repack. */
  long getMaxRepackObjectCount() {
    return admission.getMaxJobBytes() / PackBuilder.HEAP_BYTES_PER_OBJECT;
  }
}

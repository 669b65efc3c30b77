package dev.legate.storage;

import dev.legate.storage.db.Database;
import dev.legate.storage.ingest.HeapBudget;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.ObjectCaches;

/** What the shards of a node share. */
record NodeResources(
    StorageConfig config,
    Database database,
    Disk disk,
    ObjectCaches caches,
    HeapBudget heapBudget,
    StorageMeters meters) {}

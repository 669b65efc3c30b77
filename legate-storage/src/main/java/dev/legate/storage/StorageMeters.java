package dev.legate.storage;

import static java.util.Objects.requireNonNull;

import dev.legate.storage.db.Database;
import dev.legate.storage.io.Disk;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The metrics of a node's storage. */
record StorageMeters(
    Timer ingests,
    Timer incrementalRepacks,
    Timer fullRepacks,
    Timer copiedRepacks,
    Timer bitmapRepacks,
    Counter scrubbedBytes,
    Counter corruptions,
    Counter repairs,
    Counter maintenanceFailures,
    AtomicInteger pendingProjects) {
  static StorageMeters register(MeterRegistry registry, Database database, Disk disk) {
    registry.gauge("legate.storage.disk.free.bytes", disk, value -> (double) value.getFreeBytes());
    registry.gauge("legate.storage.database.bytes", database, Database::getSizeBytes);
    FunctionCounter.builder(
            "legate.storage.scanned.entries", database.scannedEntries(), LongAdder::doubleValue)
        .register(registry);
    return new StorageMeters(
        registry.timer("legate.storage.ingest"),
        registry.timer("legate.storage.repack", "kind", "incremental"),
        registry.timer("legate.storage.repack", "kind", "full"),
        registry.timer("legate.storage.repack", "kind", "copied"),
        registry.timer("legate.storage.repack", "kind", "bitmaps"),
        registry.counter("legate.storage.scrubbed.bytes"),
        registry.counter("legate.storage.corruptions"),
        registry.counter("legate.storage.repairs"),
        registry.counter("legate.storage.maintenance.failures"),
        requireNonNull(registry.gauge("legate.storage.maintenance.pending", new AtomicInteger())));
  }
}

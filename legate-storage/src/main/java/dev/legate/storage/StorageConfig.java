package dev.legate.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * Tunables of a node's storage.
 *
 * @param databaseCacheBytes native memory for RocksDB's memtables, indexes and blocks together
 * @param objectCacheBytes heap for inflated delta bases; pack indexes get the same amount again
 * @param maxPackBytes size limit of one pushed pack or one LFS object
 * @param minimumFreeBytes free disk space below which uploads are refused
 * @param repackObjectCount number of a project's hot objects that starts a repack
 * @param maintenanceBytesPerSecond budget shared by repacking and scrubbing
 * @param maintenanceProcessors processors that repacking may keep busy on average
 * @param backgroundShare fraction of the time in which backlog and repacks may sync or commit on a
 *     node with users and busy processors
 * @param scrubInterval pause between two passes that verify every file and delete orphans
 * @param orphanGracePeriod time for which a file that no command has named is kept
 */
public record StorageConfig(
    long databaseCacheBytes,
    long objectCacheBytes,
    long maxPackBytes,
    long minimumFreeBytes,
    int repackObjectCount,
    long maintenanceBytesPerSecond,
    double maintenanceProcessors,
    double backgroundShare,
    Duration scrubInterval,
    Duration orphanGracePeriod) {

  public StorageConfig {
    requireAtLeast("databaseCacheBytes", databaseCacheBytes, 16 << 20);
    requireAtLeast("objectCacheBytes", objectCacheBytes, 1 << 20);
    requireAtLeast("maxPackBytes", maxPackBytes, 1 << 10);
    requireAtLeast("minimumFreeBytes", minimumFreeBytes, 0);
    requireAtLeast("repackObjectCount", repackObjectCount, 1);
    requireAtLeast("maintenanceBytesPerSecond", maintenanceBytesPerSecond, 1 << 20);
    checkArgument(
        maintenanceProcessors > 0,
        "maintenanceProcessors=%s must be positive",
        maintenanceProcessors);
    checkArgument(
        backgroundShare >= 0.05 && backgroundShare <= 1,
        "backgroundShare=%s must be from 0.05 to 1",
        backgroundShare);
    checkArgument(scrubInterval.isPositive(), "scrubInterval=%s must be positive", scrubInterval);
    checkArgument(
        orphanGracePeriod.isPositive(), "orphanGracePeriod=%s must be positive", orphanGracePeriod);
  }

  public static StorageConfig defaults() {
    return new StorageConfig(
        256L << 20,
        Runtime.getRuntime().maxMemory() / 16,
        16L << 30,
        1L << 30,
        512,
        64L << 20,
        Runtime.getRuntime().availableProcessors() / 8.0,
        0.2,
        Duration.ofHours(24),
        Duration.ofHours(24));
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    checkArgument(value >= minimum, "%s=%s must be at least %s", name, value, minimum);
  }
}

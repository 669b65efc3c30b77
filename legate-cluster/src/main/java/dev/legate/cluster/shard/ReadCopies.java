package dev.legate.cluster.shard;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.topology.Placements;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and deletes this node's {@link ReadCopy read copies} as the topology places them. */
final class ReadCopies {
  private static final Logger logger = LoggerFactory.getLogger(ReadCopies.class);

  /** A request that a copy has just admitted does not count as running until its first read. */
  private static final Duration MIN_REMOVAL_DELAY = Duration.ofSeconds(10);

  private final NodeContext context;

  /** Has an empty file for each shard whose store holds a read copy, so that none is forgotten. */
  private final Path markerDirectory;

  private final Map<Integer, Stopwatch> removalsByShard = new HashMap<>();

  ReadCopies(NodeContext context) throws IOException {
    this.context = context;
    markerDirectory = context.settings().dataDirectory().resolve("read-copies");
    // A purge searches only the stores that are open.
    Disk.listDirectory(markerDirectory).stream()
        .map(marker -> Ints.tryParse(String.valueOf(marker.getFileName())))
        .filter(Objects::nonNull)
        .forEach(context.store()::openShard);
  }

  /**
   * Takes the next step for a shard of which this node has no member's state. Returns whether a
   * removal is pending.
   */
  boolean reconcile(Shard shard, RunningRequests requests) throws IOException {
    if (Placements.listReaders(context.topology().getPlacement(shard.id()))
        .contains(context.nodeName())) {
      removalsByShard.remove(shard.id());
      if (shard.findReadCopy().isEmpty()) {
        startCopy(shard);
      }
      return false;
    }
    if (shard.findReadCopy().isPresent()) {
      Duration elapsed =
          removalsByShard.computeIfAbsent(shard.id(), _ -> Stopwatch.createStarted()).elapsed();
      Duration delay =
          requests.usesFilesOf(shard.id()) ? ShardRegistry.DELETION_DELAY : MIN_REMOVAL_DELAY;
      if (elapsed.compareTo(delay) < 0) {
        return true;
      }
      stopCopy(shard);
    }
    if (Files.exists(getMarker(shard))) {
      logger.info("Shard {}: deleting the read copy", shard.id());
      context.store().openShard(shard.id()).destroy();
      Files.delete(getMarker(shard));
    }
    return false;
  }

  /** Leaves the store to a member's copy, whose snapshot replaces its content. */
  void releaseStore(Shard shard) throws IOException {
    stopCopy(shard);
    if (Files.deleteIfExists(getMarker(shard))) {
      DurableFiles.syncDirectory(markerDirectory);
    }
  }

  private void startCopy(Shard shard) throws IOException {
    logger.info("Shard {}: starting a read copy", shard.id());
    DurableFiles.createDirectories(markerDirectory);
    DurableFiles.write(getMarker(shard), new byte[0]);
    ReadCopy copy = new ReadCopy(shard.id(), context, shard.client());
    shard.setReadCopy(copy);
    copy.start();
  }

  private void stopCopy(Shard shard) {
    Optional<ReadCopy> copy = shard.findReadCopy();
    shard.setReadCopy(null);
    copy.ifPresent(ReadCopy::close);
    removalsByShard.remove(shard.id());
  }

  private Path getMarker(Shard shard) {
    return markerDirectory.resolve(Integer.toString(shard.id()));
  }
}

package dev.legate.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.topology.PlacementPlanner;
import dev.legate.storage.NodeStore;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Guards a node's data directory as a whole. */
public final class DataDirectory {
  private static final Logger logger = LoggerFactory.getLogger(DataDirectory.class);
  private static final String IDENTITY_FILE = "node-identity";
  private static final String SALVAGE_MARKER = "salvaged";
  private static final String CORRUPT_PREFIX = "corrupt-";

  private DataDirectory() {}

  /** Claims an unused directory, or throws if it belongs to another node. */
  public static void claim(NodeSettings settings) throws IOException {
    Path file = settings.dataDirectory().resolve(IDENTITY_FILE);
    String expected = settings.site() + "/" + settings.self().name();
    if (Files.notExists(file)) {
      DurableFiles.createDirectories(settings.dataDirectory());
      DurableFiles.write(file, (expected + "\n").getBytes(UTF_8));
    }
    String actual = Files.readString(file).strip();
    if (!actual.equals(expected)) {
      throw new IOException(
          "%s belongs to node %s, not to %s. A new node needs an empty data directory"
              .formatted(settings.dataDirectory(), actual, expected));
    }
  }

  /** Keeps the node from starting with this directory again. */
  public static void markSalvaged(NodeSettings settings) throws IOException {
    DurableFiles.write(settings.dataDirectory().resolve(SALVAGE_MARKER), new byte[0]);
  }

  static void requireNotSalvaged(NodeSettings settings) throws IOException {
    if (Files.exists(settings.dataDirectory().resolve(SALVAGE_MARKER))) {
      throw new IOException(
          "`legate backup salvage` has changed %s. Move it away, and restore that backup"
              .formatted(settings.dataDirectory()));
    }
  }

  /** Returns the directories to which {@link #openStore} has moved corrupt data. */
  public static List<Path> listCorruptDirectories(NodeSettings settings) throws IOException {
    return Disk.listDirectory(settings.dataDirectory()).stream()
        .filter(path -> String.valueOf(path.getFileName()).startsWith(CORRUPT_PREFIX))
        .toList();
  }

  /**
   * Opens the node's store. If its database is corrupt and the site has a majority without this
   * node, the node's data is set aside, and the other nodes refill it.
   */
  public static NodeStore openStore(
      NodeSettings settings,
      StorageConfig config,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters)
      throws IOException {
    try {
      return NodeStore.open(settings.storeDirectory(), config, admission, scheduler, meters);
    } catch (CorruptDataException e) {
      if (settings.seeds().size() < PlacementPlanner.COPY_COUNT) {
        throw e;
      }
      Path target = Files.createTempDirectory(settings.dataDirectory(), CORRUPT_PREFIX);
      logger.error(
          "{}. Moving this node's data to {}; delete it once the node is ready",
          e.getMessage(),
          target);
      Files.deleteIfExists(settings.dataDirectory().resolve(SiteBootstrap.TOPOLOGY_FILE));
      // The store goes last, so that after a crash the next start repeats these steps.
      for (Path directory :
          List.of(
              GroupDirectory.resolveParent(settings.dataDirectory()), settings.storeDirectory())) {
        if (Files.exists(directory)) {
          DurableFiles.move(directory, target.resolve(directory.getFileName()));
          DurableFiles.syncDirectory(settings.dataDirectory());
        }
      }
      return NodeStore.open(settings.storeDirectory(), config, admission, scheduler, meters);
    }
  }
}

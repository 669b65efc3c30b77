package dev.legate.cluster.witness;

import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.ShardPositions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The recovery floors of a node's first unconfirmed run. Those of a later run include the elections
 * of the first, whose higher terms would pass for the entries that a rollback has lost.
 */
final class FirstRecoveryFloors {
  private final Path file;
  private final boolean isFirstRun;

  /** Equal to the content of {@code file}. */
  private ShardPositions floors;

  FirstRecoveryFloors(Path dataDirectory, boolean isFirstRun) throws IOException {
    file = dataDirectory.resolve("unconfirmed-floors");
    this.isFirstRun = isFirstRun;
    floors =
        Files.exists(file)
            ? ShardPositions.parseFrom(Files.readAllBytes(file))
            : ShardPositions.getDefaultInstance();
  }

  /** Returns the floors that are evidence, given the {@code current} ones of this run. */
  synchronized ShardPositions update(ShardPositions current) throws IOException {
    if (isFirstRun && !current.equals(floors)) {
      DurableFiles.write(file, current.toByteArray());
      floors = current;
    }
    return floors;
  }

  /** The caller syncs the directory. */
  synchronized void deleteFile() throws IOException {
    Files.deleteIfExists(file);
  }
}

package dev.legate.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Ties a data directory to one node, so that a mixed-up disk or configuration is refused. */
public final class DataDirectoryOwner {
  private static final String FILE_NAME = "node-identity";

  private DataDirectoryOwner() {}

  /** Claims an unused directory, or throws if it belongs to another node. */
  public static void claim(NodeSettings settings) throws IOException {
    Path file = settings.dataDirectory().resolve(FILE_NAME);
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
}

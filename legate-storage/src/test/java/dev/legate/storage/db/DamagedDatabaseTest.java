package dev.legate.storage.db;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.storage.io.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedDatabaseTest {
  @Test
  void reportsCorruptionIfTheCurrentManifestIsMissing(@TempDir Path directory) throws IOException {
    new Database(directory, 1 << 20).close();
    Files.writeString(directory.resolve("CURRENT"), "MANIFEST-100005\n");

    assertThatThrownBy(() -> new Database(directory, 1 << 20))
        .isInstanceOf(CorruptDataException.class);
  }
}

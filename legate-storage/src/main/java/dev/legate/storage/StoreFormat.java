package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.legate.core.FormatVersion;
import dev.legate.storage.db.Database;
import dev.legate.storage.db.DatabaseBatch;
import dev.legate.storage.db.Keyspace;
import java.io.IOException;
import java.nio.file.Path;

/** The newest format version that a node's data can have. An earlier release refuses the store. */
final class StoreFormat {
  private static final byte[] KEY = "format-version".getBytes(UTF_8);

  private final Database database;
  private volatile int version;

  /** Throws if this release cannot read the store in {@code root}. */
  StoreFormat(Database database, Path root) throws IOException {
    this.database = database;
    byte[] stored = database.latest().get(Keyspace.NODE, KEY);
    if (stored == null) {
      writeVersion(FormatVersion.OLDEST_ACTIVE);
    } else {
      version = Ints.fromByteArray(stored);
      FormatVersion.requireReadable(root.toString(), version);
    }
  }

  int getVersion() {
    return version;
  }

  /** Call before storing {@code subject}. Throws if this release cannot read its version. */
  void raiseVersion(String subject, int subjectVersion) throws IOException {
    FormatVersion.requireReadable(subject, subjectVersion);
    if (subjectVersion > version) {
      writeVersion(subjectVersion);
    }
  }

  private synchronized void writeVersion(int minimumVersion) throws IOException {
    int raised = Math.max(version, minimumVersion);
    try (DatabaseBatch batch = database.newBatch()) {
      batch.newWriter(Keyspace.NODE).put(KEY, Ints.toByteArray(raised));
      batch.write();
    }
    database.sync();
    version = raised;
  }
}

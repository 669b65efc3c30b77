package dev.legate.server.merge;

import java.io.IOException;
import java.io.InputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;

/** Computes the IDs of objects, and discards them. */
final class HashingInserter extends ObjectInserter.Formatter {
  private final ObjectReader reader;

  HashingInserter(ObjectReader reader) {
    this.reader = reader;
  }

  @Override
  public ObjectId insert(int type, long length, InputStream content) throws IOException {
    return idFor(type, length, content);
  }

  @Override
  public ObjectReader newReader() {
    return reader.newReader();
  }
}

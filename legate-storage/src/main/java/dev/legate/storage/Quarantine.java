package dev.legate.storage;

import dev.legate.core.proto.ObjectPayload;
import java.io.IOException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** The checked objects of one push, invisible to others until a command stores them. */
public final class Quarantine implements AutoCloseable {
  /** Reads the pushed objects and the project's store. */
  public ObjectReader newReader() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether the pushed pack holds the object. */
  public boolean contains(AnyObjectId id) {
    throw new UnsupportedOperationException();
  }

  /** For a large pack, the first call makes its file durable on this node. */
  public ObjectPayload payload() throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}

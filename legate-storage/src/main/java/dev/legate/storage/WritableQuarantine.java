package dev.legate.storage;

import dev.legate.core.proto.ObjectPayload;
import java.io.IOException;
import java.util.Collection;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;

/** Objects that the server creates, such as a merge commit. */
public final class WritableQuarantine implements AutoCloseable {
  public ObjectInserter inserter() {
    throw new UnsupportedOperationException();
  }

  /** Reads the inserted objects and the project's store. */
  public ObjectReader newReader() {
    throw new UnsupportedOperationException();
  }

  /** Returns the inserted objects that {@code tips} reach. A tip may also be a stored object. */
  public ObjectPayload payload(Collection<? extends ObjectId> tips) throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}

package dev.legate.storage;

import dev.legate.core.kv.KeyValueReader;
import java.io.IOException;
import java.io.OutputStream;

/** The state of a shard after one commit. It is cheap and does not block later commits. */
public final class ShardSnapshot implements AutoCloseable {
  public KeyValueReader reader() {
    throw new UnsupportedOperationException();
  }

  public LogPosition position() {
    throw new UnsupportedOperationException();
  }

  /** Writes the state with all packs and LFS files. */
  public void writeTo(OutputStream output) throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}

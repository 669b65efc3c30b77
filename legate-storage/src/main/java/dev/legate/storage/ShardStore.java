package dev.legate.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** One replica of a shard. One thread commits; any thread reads. */
public final class ShardStore {
  /** Reads the latest state. Successive reads may see different commits. */
  public KeyValueReader reader() {
    throw new UnsupportedOperationException();
  }

  public ShardSnapshot openSnapshot() {
    throw new UnsupportedOperationException();
  }

  public ProjectObjects objects(long projectId) {
    throw new UnsupportedOperationException();
  }

  /** Atomically writes the buffer, the objects and prunes of {@code commands}, and the position. */
  public void commit(WriteBuffer buffer, List<Command> commands, long term, long index) {
    throw new UnsupportedOperationException();
  }

  public LogPosition getAppliedPosition() {
    throw new UnsupportedOperationException();
  }

  public LogPosition getDurablePosition() {
    throw new UnsupportedOperationException();
  }

  /** Makes every finished commit durable and returns the durable position. */
  @CanIgnoreReturnValue
  public LogPosition flush() throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * Replaces the state with the output of {@link ShardSnapshot#writeTo}, atomically and durably.
   */
  @CanIgnoreReturnValue
  public LogPosition importSnapshot(InputStream input) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Deletes the shard's state and files, which leaves it empty. */
  public void destroy() throws IOException {
    throw new UnsupportedOperationException();
  }
}

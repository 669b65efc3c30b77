package dev.legate.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.StoredFile;
import java.io.IOException;
import java.io.InputStream;

/** A project's immutable files, named by their SHA-256. */
public final class FileStore {
  /** Returns whether the complete file is durable here, and defers its cleanup as an orphan. */
  public boolean has(StoredFile file) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Throws NoSuchFileException if the file is absent. */
  public InputStream open(StoredFile file, long offset) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the offset from which an interrupted {@link #receive} can resume. */
  public long getReceivedSize(StoredFile file) throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * Appends from {@code offset}; returns whether the file is now complete, verified and durable.
   */
  @CanIgnoreReturnValue
  public boolean receive(StoredFile file, long offset, InputStream content) throws IOException {
    throw new UnsupportedOperationException();
  }
}

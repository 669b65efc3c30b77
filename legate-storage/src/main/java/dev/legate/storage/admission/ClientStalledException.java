package dev.legate.storage.admission;

import java.io.IOException;

/** A transfer was aborted because its client made no progress while others waited for memory. */
public final class ClientStalledException extends IOException {
  private static final long serialVersionUID = 1L;

  ClientStalledException() {
    super("the client made no progress while other requests waited for memory");
  }
}

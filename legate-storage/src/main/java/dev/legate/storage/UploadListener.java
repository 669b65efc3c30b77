package dev.legate.storage;

import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.RandomAccessBytes;

/** Follows a received pack that is too large for a log entry. */
public interface UploadListener {
  UploadListener NONE = new UploadListener() {};

  /**
   * Takes the first bytes of the pack's file, and must not block. Any thread can read them until
   * the {@link Quarantine} closes. Only the pack's header can still change.
   */
  default void onGrowth(RandomAccessBytes prefix) {}

  /**
   * Takes the file once it is durable here and {@link #onGrowth} has had all of it. The check for
   * SHA-1 collisions has not ended, so no command may name it yet.
   */
  default void onPublished(StoredFile file) {}
}

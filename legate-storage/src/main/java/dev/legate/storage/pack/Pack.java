package dev.legate.storage.pack;

import dev.legate.storage.io.RandomAccessBytes;
import java.io.IOException;
import org.eclipse.jgit.lib.AnyObjectId;

/** A pack that a reader can search: a stored file, or a push in quarantine. */
public interface Pack {
  /** Returns the offset of the object's entry, or -1. */
  long findOffset(AnyObjectId id);

  RandomAccessBytes getData() throws IOException;

  /** Returns a small value that is equal only for packs with the same content. */
  Object getCacheKey();
}

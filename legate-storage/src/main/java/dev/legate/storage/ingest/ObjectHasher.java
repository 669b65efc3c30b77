package dev.legate.storage.ingest;

import dev.legate.storage.pack.PackFormat;
import java.io.OutputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.sha1.SHA1;

/** Computes object IDs with the collision-detecting SHA-1 that Git uses for untrusted content. */
final class ObjectHasher extends OutputStream {
  private final SHA1 sha1 = SHA1.newInstance();

  void begin(int type, long size) {
    sha1.reset().update(PackFormat.encodeHashPrefix(type, size));
  }

  @Override
  public void write(int value) {
    sha1.update((byte) value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    sha1.update(bytes, offset, length);
  }

  ObjectId finish() {
    return sha1.toObjectId();
  }
}

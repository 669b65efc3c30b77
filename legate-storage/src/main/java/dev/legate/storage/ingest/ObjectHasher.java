package dev.legate.storage.ingest;

import dev.legate.storage.pack.PackFormat;
import java.io.OutputStream;
import java.security.MessageDigest;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.sha1.SHA1;
import org.jspecify.annotations.Nullable;

/**
 * Computes the object IDs of one pack, with the collision-detecting SHA-1 that Git uses for
 * untrusted content. Beyond the first objects, it leaves the detection to a {@link CollisionCheck}.
 */
final class ObjectHasher extends OutputStream {
  /** Less content would not repay the hand-off to another thread. */
  private static final long MAX_INLINE_BYTES = 2L * CollisionCheck.BATCH_BYTES;

  private final SHA1 detectingSha1 = SHA1.newInstance();
  private final CollisionCheck collisionCheck;
  private long totalBytes;

  /** Set from the first object that passes {@link #collisionCheck}. */
  private @Nullable MessageDigest plainSha1;

  ObjectHasher(CollisionCheck collisionCheck) {
    this.collisionCheck = collisionCheck;
  }

  void begin(int type, long size) {
    totalBytes += size;
    if (plainSha1 == null && totalBytes > MAX_INLINE_BYTES) {
      plainSha1 = Constants.newMessageDigest();
    }
    detectingSha1.reset();
    byte[] prefix = PackFormat.encodeHashPrefix(type, size);
    write(prefix, 0, prefix.length);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (plainSha1 == null) {
      detectingSha1.update(bytes, offset, length);
    } else {
      plainSha1.update(bytes, offset, length);
      collisionCheck.addBytes(bytes, offset, length);
    }
  }

  ObjectId finish() {
    if (plainSha1 == null) {
      return detectingSha1.toObjectId();
    }
    ObjectId id = ObjectId.fromRaw(plainSha1.digest());
    collisionCheck.endObject(id);
    return id;
  }
}

package dev.legate.storage.pack;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.Set;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/** The objects of a project that no user may read, although the store can still have them. */
public record PurgedIds(Set<ObjectId> ids) {
  static final PurgedIds NONE = new PurgedIds(Set.of());

  /** Returns a number that identifies the set, for whatever caches or copies objects' content. */
  public long computeDigest() {
    if (ids.isEmpty()) {
      return 0;
    }
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    ids.stream().sorted().forEach(id -> hasher.putUnencodedChars(id.name()));
    return hasher.hash().asLong();
  }

  public void requireUnpurged(AnyObjectId id) {
    if (ids.contains(id)) {
      throw new RefusedException(
          Code.NOT_FOUND, "an administrator has purged the object " + id.name());
    }
  }
}

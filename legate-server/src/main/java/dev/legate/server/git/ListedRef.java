package dev.legate.server.git;

import com.google.protobuf.ByteString;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * A ref as it is advertised.
 *
 * @param name UTF-8, because Git orders refs by their bytes
 * @param peeledId the object that an annotated tag finally points to
 */
record ListedRef(ByteString name, ObjectId id, @Nullable ObjectId peeledId) {
  /** Returns {@code ID NAME}, with which the ref's line starts in every protocol version. */
  String formatIdAndName() {
    return id.name() + " " + name.toStringUtf8();
  }
}

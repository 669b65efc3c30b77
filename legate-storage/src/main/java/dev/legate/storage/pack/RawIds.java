package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.protobuf.ByteString;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/** Converts object IDs to and from their 20-byte form in messages. */
public final class RawIds {
  private RawIds() {}

  public static ByteString encode(AnyObjectId id) {
    byte[] raw = new byte[OBJECT_ID_LENGTH];
    id.copyRawTo(raw, 0);
    return ByteString.copyFrom(raw);
  }

  public static ObjectId decode(ByteString raw) {
    return ObjectId.fromRaw(raw.toByteArray());
  }
}

package dev.legate.federation.admin;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.StreamHead;
import java.util.Optional;

/**
 * The evidence of rollbacks that a recovery has covered. A project with two histories stays stopped
 * after that recovery, and must not start another one.
 */
final class KnownRollbacks {
  private static final String KEY_PREFIX = "federation/rollback/";

  private KnownRollbacks() {}

  /** Returns the mutation that stores {@code head}, unless it is known. */
  static Optional<LocalMutation.Builder> planUpdate(
      ProjectView catalog, String peer, long projectId, StreamHead head) {
    String key = KEY_PREFIX + peer + "/" + projectId;
    ByteString stored = catalog.local().find(key).orElse(ByteString.EMPTY);
    return stored.equals(head.toByteString())
        ? Optional.empty()
        : Optional.of(LocalEntries.putMessage(key, head).setExpectedValue(stored));
  }
}

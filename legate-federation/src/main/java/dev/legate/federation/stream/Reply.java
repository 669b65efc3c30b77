package dev.legate.federation.stream;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.federation.proto.DeliveryResult;

/** The end of an {@link Effect}. */
public sealed interface Reply {
  /** The peer's answer to a delivery or a snapshot. */
  record Delivered(DeliveryResult result) implements Reply {}

  /** The peer's answer to a chunk or a part. */
  record Stored(long offset) implements Reply {}

  /** A payload with the objects that the peer lacked. */
  record Built(ObjectPayload payload) implements Reply {}

  /** A commit at this site. */
  record Done() implements Reply {}

  /** An error or a timeout. With {@code unreadable}, this node could not read what it sends. */
  record Failed(String reason, boolean unreadable) implements Reply {}
}

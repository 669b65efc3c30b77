package dev.legate.federation.stream;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.proto.MissingContent;
import java.util.List;
import java.util.Map;

/** I/O that a {@link Replicator} asks of its driver. Each ends with exactly one {@link Reply}. */
public sealed interface Effect {
  /**
   * Sends the records with their payloads, and ends with {@link Reply.Delivered}.
   *
   * @param repairs by log position, the payloads that replace the stored ones
   */
  record Deliver(
      long projectId,
      Batch batch,
      boolean backlog,
      List<StoredFile> filesInFlight,
      Map<Long, ObjectPayload> repairs)
      implements Effect {}

  /** Ends with {@link Reply.Stored}, whose offset is the size of the peer's partial file. */
  record SendChunk(long projectId, StoredFile file, long offset, int length) implements Effect {}

  /** Ends with {@link Reply.Stored}, whose offset is the index of the next missing part. */
  record SendPart(long projectId, RecordPart part) implements Effect {}

  /** Ends with {@link Reply.Delivered}. */
  record SendSnapshot(long projectId) implements Effect {}

  /**
   * Adds the objects that the peer lacks to the payload at {@code position}, and ends with {@link
   * Reply.Built}.
   */
  record BuildClosure(long projectId, long position, ObjectPayload payload, MissingContent missing)
      implements Effect {}

  /** Commits the peer's positions by project ID, and ends with {@link Reply.Done}. */
  record StoreAcknowledgements(Map<Long, VersionVector> positions, boolean rewind)
      implements Effect {}
}

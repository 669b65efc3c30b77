package dev.legate.federation.stream;

import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.RecordParts;
import dev.legate.federation.proto.DeliveredRecord;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.MissingContent;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** I/O that a {@link Replicator} asks of its driver. Each ends with exactly one {@link Reply}. */
public sealed interface Effect {
  /**
   * Sends the records with their payloads, and ends with {@link Reply.Delivered}.
   *
   * @param header the message without its records and positions
   * @param repairs by log position, the payloads that replace the stored ones
   * @param enclosedPacks the packs of backlog that this effect sends too, whole or merged
   */
  record Deliver(
      long projectId,
      Batch batch,
      Delivery header,
      Map<Long, ObjectPayload> repairs,
      Set<StoredFile> enclosedPacks)
      implements Effect {
    public Delivery readMessage(LogView log, int partBytes) {
      Delivery.Builder delivery =
          header.toBuilder().setAfter(batch.after()).setSenderApplied(log.getApplied());
      for (LoggedRecord logged : batch.records()) {
        DeliveredRecord.Builder delivered =
            delivery
                .addRecordsBuilder()
                .setObjects(
                    Objects.requireNonNullElseGet(
                        repairs.get(logged.position()), () -> log.getPayload(logged)));
        ApplyRecord.Builder content = RecordParts.describeDelivery(logged, partBytes);
        if (content.hasStoredRecord()) {
          delivered.setStoredRecord(content.getStoredRecord());
        } else {
          delivered.setEncodedRecord(content.getEncodedRecord());
        }
      }
      return delivery.build();
    }
  }

  /** Ends with {@link Reply.Stored}, whose offset is the size of the peer's partial file. */
  record SendChunk(long projectId, StoredFile file, long offset, int length, boolean backlog)
      implements Effect {}

  /** Ends with {@link Reply.Stored}, whose offset is the index of the next missing part. */
  record SendPart(long projectId, RecordPart part) implements Effect {}

  /** Ends with {@link Reply.Delivered}. */
  record SendSnapshot(long projectId) implements Effect {}

  /**
   * Adds the objects that the peer lacks to the payload at {@code position}, and ends with {@link
   * Reply.Built}.
   */
  record BuildClosure(
      long projectId,
      long position,
      ObjectPayload payload,
      MissingContent missing,
      long maxLaterBytes)
      implements Effect {}

  /** Commits the peer's positions by project ID, and ends with {@link Reply.Done}. */
  record StoreAcknowledgements(Map<Long, Acknowledge> positions) implements Effect {}
}

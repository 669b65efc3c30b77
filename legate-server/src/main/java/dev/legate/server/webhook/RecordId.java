package dev.legate.server.webhook;

import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;

/**
 * Identifies a record. {@code timeMillis} is needed because a restored site reuses the sequence
 * number of a lost record, which a peer may have applied ahead of its stream.
 */
record RecordId(String origin, long sequence, long timeMillis) {
  static RecordId of(ProjectRecord record) {
    return new RecordId(record.getOrigin(), record.getSequence(), record.getTimeMillis());
  }

  static RecordId of(RefHistoryEntry entry) {
    return new RecordId(entry.getSite(), entry.getSequence(), entry.getTimeMillis());
  }

  static RecordId of(WriteStamp stamp) {
    return new RecordId(stamp.getSite(), stamp.getSequence(), stamp.getTimeMillis());
  }

  /** Returns the key of the record's stream in version vectors. */
  String getStream() {
    return Streams.getName(origin, sequence);
  }

  boolean isCoveredBy(VersionVector vector) {
    return VersionVectors.covers(vector, origin, sequence);
  }
}

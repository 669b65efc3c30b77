package dev.legate.federation.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.Messages;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.DeliveredRecord;

/** A delivered record, decoded. */
record IncomingRecord(ProjectRecord record, ByteString encoded, ObjectPayload objects) {
  static IncomingRecord decode(DeliveredRecord delivered) {
    ByteString encoded = delivered.getEncodedRecord();
    return new IncomingRecord(
        Messages.parse(ProjectRecord.parser(), encoded), encoded, delivered.getObjects());
  }

  VersionVector addTo(VersionVector vector) {
    StreamHead head = new LoggedRecord(0, record, encoded, 0).computeHead();
    return VersionVectors.advance(vector, record.getOrigin(), head);
  }
}

package dev.legate.federation.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.Messages;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.DeliveredRecord;

/** A delivered record with its header. */
record IncomingRecord(RecordHeader header, DeliveredRecord delivered) {
  static IncomingRecord decode(DeliveredRecord delivered) {
    if (delivered.hasStoredRecord()) {
      return new IncomingRecord(delivered.getStoredRecord(), delivered);
    }
    ByteString encoded = delivered.getEncodedRecord();
    ProjectRecord record = Messages.parse(ProjectRecord.parser(), encoded);
    return new IncomingRecord(
        new LoggedRecord(0, record, encoded, 0, /* withoutFiles= */ false).computeHeader(),
        delivered);
  }

  ObjectPayload objects() {
    return delivered.getObjects();
  }

  ApplyRecord.Builder toApplyRecord() {
    return delivered.hasStoredRecord()
        ? ApplyRecord.newBuilder().setStoredRecord(header)
        : ApplyRecord.newBuilder().setEncodedRecord(delivered.getEncodedRecord());
  }

  VersionVector addTo(VersionVector vector) {
    return VersionVectors.advance(vector, header.getOrigin(), header.getHead());
  }
}

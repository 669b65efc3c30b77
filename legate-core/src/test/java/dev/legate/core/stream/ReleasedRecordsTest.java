package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * A record in a backlog is applied by the earlier release at its origin and by this one elsewhere.
 * The file has logs of that release, with the digest of its shared rows after each record. See
 * journal/format-7.md.
 */
class ReleasedRecordsTest {
  private static final Path LOGS = Path.of("src/test/resources/compatibility/records-6.gz");

  @Test
  void recordsOfFormat6ProduceTheSharedRowsOfTheirRelease() throws IOException {
    try (var input = new DataInputStream(new GZIPInputStream(Files.newInputStream(LOGS)))) {
      int logCount = input.readInt();
      assertThat(logCount).isPositive();
      for (int logIndex = 0; logIndex < logCount; logIndex++) {
        MemoryStore store = new MemoryStore();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
          ProjectRecord record =
              applyRecord(store, ByteString.copyFrom(input.readNBytes(input.readInt())));

          assertThat(digestSharedRows(store, record.getProjectId()))
              .as(() -> "the digest of the shared rows after " + record)
              .isEqualTo(input.readLong());
        }
      }
    }
  }

  private static ProjectRecord applyRecord(MemoryStore store, ByteString encoded) {
    ProjectRecord record = LoggedRecord.decode(encoded);
    WriteBuffer buffer = new WriteBuffer(store);
    new RecordReceiver(
            new MutableTables(buffer, record.getProjectId()),
            "observer",
            ApplyRecord.newBuilder().setEncodedRecord(encoded).build())
        .apply(ObjectPayload.getDefaultInstance(), ArrivalStamp.NONE);
    buffer.writeTo(store);
    return record;
  }

  private static long digestSharedRows(MemoryStore store, long projectId) {
    Hasher hasher = Hashing.sha256().newHasher();
    store.scan(
        Table.encodeBound(projectId, 0),
        Table.encodeBound(projectId, Table.FIRST_LOCAL_ID),
        ScanOrder.ASCENDING,
        (key, value) -> {
          hasher.putBytes(key).putBytes(value);
          return true;
        });
    return hasher.hash().asLong();
  }
}

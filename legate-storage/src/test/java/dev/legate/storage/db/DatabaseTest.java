package dev.legate.storage.db;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.KeyValueWriter;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.ScanOrder;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
  private static final Keyspace KEYSPACE = new Keyspace(Keyspace.Family.STATE, 1);
  private static final int LARGE_VALUE_COUNT = 2500;
  private static final int LARGE_VALUE_BYTES = 100_000;

  private final Random random = new Random(1);

  @TempDir Path directory;

  /** Each reopening turns the memtable into a file with a prefix filter of its own. */
  @Test
  void scansWithinAndAcrossTablesSeeEveryFile() throws IOException {
    var expected = new MemoryStore();
    for (int round = 0; round < 8; round++) {
      try (Database database = openDatabase();
          DatabaseBatch batch = database.newBatch()) {
        for (int count = 0; count < 6; count++) {
          byte[] addedKey = drawKey();
          byte[] deletedKey = drawKey();
          for (KeyValueWriter writer : List.of(expected, batch.newWriter(KEYSPACE))) {
            writer.put(addedKey, addedKey);
            writer.delete(deletedKey);
          }
        }
        batch.write();
        for (int count = 0; count < 3000; count++) {
          byte[] start = drawKey();
          byte[] end = drawKey();
          ScanOrder order = random.nextBoolean() ? ScanOrder.ASCENDING : ScanOrder.DESCENDING;
          if (Arrays.compareUnsigned(start, end) < 0) {
            assertThat(listKeys(database.latest().newReader(KEYSPACE), start, end, order))
                .isEqualTo(listKeys(expected, start, end, order));
          }
        }
      }
    }
  }

  @Test
  void repeatedScansSeeExactlyTheirSnapshotDuringConcurrentWrites() throws IOException {
    try (Database database = openDatabase()) {
      IntStream.range(0, 3).parallel().forEach(writer -> toggleAndScanKey(database, (byte) writer));
    }
  }

  @Test
  void verificationFindsDamageInLargeValue() throws IOException {
    try (Database database = openDatabase();
        DatabaseBatch batch = database.newBatch()) {
      batch.newWriter(KEYSPACE).put(drawKey(), new byte[100_000]);
      batch.write();
    }
    try (Database database = openDatabase()) {
      database.verifyChecksums();
      Path blobFile =
          Disk.listDirectory(directory).stream()
              .filter(file -> file.toString().endsWith(".blob"))
              .collect(MoreCollectors.onlyElement());
      byte[] content = Files.readAllBytes(blobFile);
      content[50_000] ^= 1;
      Files.write(blobFile, content);

      assertThatThrownBy(database::verifyChecksums).isInstanceOf(UncheckedIOException.class);
      assertThat(database.isCorrupt()).isTrue();
    }
  }

  @Test
  void liveLargeValuesAreNotCopied() throws IOException {
    try (Database database = openDatabase()) {
      for (int index = 0; index < LARGE_VALUE_COUNT; index++) {
        putLargeValue(database, index);
      }

      assertThat(database.countBackgroundBytes())
          .isLessThan(11L * LARGE_VALUE_COUNT * LARGE_VALUE_BYTES / 10);
    }
  }

  @Test
  void fewLiveValuesDoNotRetainTheFilesOfDeletedOnes() throws IOException {
    try (Database database = openDatabase();
        DatabaseBatch batch = database.newBatch()) {
      for (int index = 0; index < LARGE_VALUE_COUNT; index++) {
        putLargeValue(database, index);
        // A file holds about 20 values, so each keeps a live one.
        if (index % 15 != 0) {
          batch.newWriter(KEYSPACE).delete(encodeScatteredKey(index - 50));
          batch.write();
        }
      }

      assertThat(database.getProperty("rocksdb.live-blob-file-size"))
          .isLessThan(LARGE_VALUE_COUNT * LARGE_VALUE_BYTES / 2);
      for (int index = 10; index < LARGE_VALUE_COUNT; index += 15) {
        assertThat(database.latest().get(KEYSPACE, encodeScatteredKey(index)))
            .hasSize(LARGE_VALUE_BYTES);
      }
    }
  }

  /** All writers use one table, each its own range. */
  private static void toggleAndScanKey(Database database, byte writer) {
    byte[] key = Bytes.concat(new byte[Long.BYTES + 1], new byte[] {writer});
    byte[] end = Bytes.concat(key, new byte[] {1});
    for (int round = 0; round < 3000; round++) {
      int expectedCount = 1 - round % 2;
      try (DatabaseSnapshot before = database.openSnapshot();
          DatabaseBatch batch = database.newBatch()) {
        if (expectedCount == 1) {
          batch.newWriter(KEYSPACE).put(key, key);
        } else {
          batch.newWriter(KEYSPACE).delete(key);
        }
        batch.write();
        for (ScanOrder order : ScanOrder.values()) {
          assertThat(listKeys(before.newReader(KEYSPACE), key, end, order))
              .hasSize(1 - expectedCount);
          assertThat(listKeys(database.latest().newReader(KEYSPACE), key, end, order))
              .hasSize(expectedCount);
        }
      }
    }
  }

  private static void putLargeValue(Database database, int index) {
    try (DatabaseBatch batch = database.newBatch()) {
      batch.newWriter(KEYSPACE).put(encodeScatteredKey(index), new byte[LARGE_VALUE_BYTES]);
      batch.write();
    }
    database.adjustBlobCollection();
  }

  /** Files of ascending keys would not overlap, and so never be merged. */
  private static byte[] encodeScatteredKey(int index) {
    return Ints.toByteArray(Integer.reverse(index));
  }

  private Database openDatabase() throws IOException {
    return new Database(directory, 16 << 20);
  }

  /** Returns one of three project IDs, with up to three further bytes. */
  private byte[] drawKey() {
    byte[] key = new byte[Long.BYTES + random.nextInt(4)];
    for (int index = Long.BYTES - 1; index < key.length; index++) {
      key[index] = (byte) random.nextInt(3);
    }
    return key;
  }

  private static List<String> listKeys(
      KeyValueReader reader, byte[] start, byte[] end, ScanOrder order) {
    List<String> keys = new ArrayList<>();
    reader.scan(start, end, order, (key, _) -> keys.add(HexFormat.of().formatHex(key)));
    return keys;
  }
}

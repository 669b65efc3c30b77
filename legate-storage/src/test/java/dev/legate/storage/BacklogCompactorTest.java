package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.storage.db.Database;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class BacklogCompactorTest extends StoreFixture {
  private static final int PUSH_COUNT = 15;
  private static final int PUSH_BYTES = 400 << 10;
  private static final String BLOB_BYTES = "rocksdb.live-blob-file-size";

  @Test
  void freesThePayloadsOfADeliveredBacklog() throws IOException {
    Database database = node.shard.getResources().database();
    var compactor = new BacklogCompactor(node.shard.getResources(), List.of(node.shard));
    ObjectId tip = ObjectId.zeroId();
    for (int index = 0; index < PUSH_COUNT; index++) {
      tip = history.commit("file", TestHistory.createRandomBytes(index, PUSH_BYTES));
      node.push(history, "main", tip);
    }
    node.repackFully();
    database.compactAll();
    compactor.compactIfDelivered();
    node.acknowledgeAll();
    assertThat(database.getProperty(BLOB_BYTES)).isGreaterThan(PUSH_COUNT * PUSH_BYTES);

    compactor.compactIfDelivered();

    assertThat(database.getProperty(BLOB_BYTES)).isZero();
    node.verifyClone(tip);
  }
}

package dev.legate.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Path;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A node with an empty project, and a client's history. */
abstract class StoreFixture {
  static final int LARGE_BYTES = 700 << 10;

  @TempDir Path directory;
  final TestHistory history = new TestHistory();
  TestNode node;

  @BeforeEach
  void openNode() throws IOException {
    node = new TestNode(directory.resolve("node"));
  }

  @AfterEach
  void closeNode() {
    node.close();
    history.close();
  }

  @CanIgnoreReturnValue
  ObjectId pushEdits(String branch, int count) throws IOException {
    ObjectId tip = null;
    for (int i = 0; i < count; i++) {
      tip = history.commitEdit();
      node.push(history, branch, tip);
    }
    return tip;
  }

  ObjectId commitLargeFile(int seed) throws IOException {
    return history.commit("large-" + seed, TestHistory.createRandomBytes(seed, LARGE_BYTES));
  }
}

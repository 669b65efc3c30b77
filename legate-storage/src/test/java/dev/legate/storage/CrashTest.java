package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a copy of the running store after each step of a write, as a restart after a crash does.
 */
class CrashTest extends StoreFixture {
  private static final String BRANCH = "topic";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pushIsWholeOrAbsentAfterEachStep(boolean isLarge) throws IOException {
    ObjectId oldTip = pushEdits(BRANCH, 1);
    node.shard.flush();
    ObjectId newTip = isLarge ? commitLargeFile(1) : history.commitEdit();
    byte[] pack = history.createPack(newTip, Set.of(oldTip));

    try (Quarantine quarantine =
        node.objects.ingest(new ByteArrayInputStream(pack), List.of(newTip))) {
      verifyRestart(newTip, oldTip);
      ObjectPayload payload = quarantine.payload();
      verifyRestart(newTip, oldTip);
      node.updateBranch(BRANCH, newTip.name(), payload);
      verifyRestart(newTip, oldTip, newTip);
    }
    node.shard.flush();
    verifyRestart(newTip, newTip);
    node.repackFully();
    verifyRestart(newTip, newTip);
  }

  @Test
  void replicatedPushIsWholeOrAbsentAfterEachStep() throws IOException {
    ObjectId oldTip = pushEdits(BRANCH, 1);
    node.shard.flush();
    ObjectId newTip = commitLargeFile(1);
    try (TestNode origin = new TestNode(directory.resolve("origin"))) {
      origin.push(history, BRANCH, oldTip);
      ObjectPayload payload = origin.push(history, BRANCH, newTip);
      StoredFile file = payload.getFiles(0);
      try (InputStream content = origin.objects.files().open(file, 0)) {
        byte[] firstHalf = content.readNBytes(LARGE_BYTES / 2);
        node.objects.files().receive(file, 0, new ByteArrayInputStream(firstHalf));
        verifyRestart(newTip, oldTip);
        node.objects.files().receive(file, firstHalf.length, content);
      }
      verifyRestart(newTip, oldTip);
      node.updateBranch(BRANCH, newTip.name(), payload);
      verifyRestart(newTip, oldTip, newTip);
    }
  }

  /**
   * Requires a complete branch at one of {@code expectedTips}, and that the push can be repeated.
   */
  private void verifyRestart(ObjectId pushedTip, ObjectId... expectedTips) throws IOException {
    Path copy = Files.createTempDirectory(directory, "crash").resolve("node");
    try (Stream<Path> paths = Files.walk(node.directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(node.directory.relativize(path)));
      }
    }
    try (TestNode restarted = new TestNode(copy)) {
      ObjectId tip =
          ObjectId.fromString(restarted.getView().refs().getObjectId("refs/heads/" + BRANCH));
      assertThat(tip).isIn(List.of(expectedTips));
      restarted.verifyClone(tip);
      if (!tip.equals(pushedTip)) {
        restarted.push(history, BRANCH, pushedTip);
        restarted.verifyClone(pushedTip);
      }
    }
  }
}

package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.storage.pack.RawIds;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Maintenance of a pack that was damaged after the node had loaded and verified its index. */
class DamagedPackTest extends StoreFixture {
  private static final int MAPPED_OBJECT_COUNT = 9000;
  private static final int FIRST_ENTRY_OFFSET = 12;

  private final List<ObjectId> blobIds = new ArrayList<>();
  private TestNode peer;

  @BeforeEach
  void openPeer() throws IOException {
    peer = new TestNode(directory.resolve("peer"));
    node.store.setRepairSource(new PeerSource(peer.objects));
  }

  @AfterEach
  void closePeer() {
    peer.close();
  }

  @Test
  void pruneStartsARepairIfATipReadsAsABlob() throws IOException {
    history.commitEdit();
    ObjectId tip = commitLargeFile(1);
    node.push(history, "topic", tip);
    peer.push(history, "topic", tip);
    node.trimLog();
    Path pack = getNewestPack();
    // Changes the type from 1 (commit) to 3 (blob).
    byte header = (byte) (Files.readAllBytes(pack)[FIRST_ENTRY_OFFSET] | 0x20);
    overwriteBytes(pack, FIRST_ENTRY_OFFSET, new byte[] {header});

    assertThatThrownBy(node.objects::planPrune).isInstanceOf(IOException.class);

    waitForRepair();
    node.verifyClone(tip);
    assertThat(node.objects.planPrune()).isEmpty();
  }

  @Test
  void repackStartsARepairIfAnIndexIsDamaged() throws IOException {
    pushPackAndDamageIndex();
    pushEdits("topic", 1);

    assertThatThrownBy(() ->
            node.store
                .getMaintenance()
                .getRepacker()
                .repackIncrementally(node.objects, node.getManifest().getPacksList()))
        .hasMessageContaining("damaged");

    waitForRepair();
    assertThat(listMissingBlobs()).isEmpty();
  }

  @Test
  void nodeWithADamagedIndexIsNoSourceOfARepair() throws IOException {
    pushPackAndDamageIndex();

    assertThatThrownBy(() -> node.objects.writeAllObjects(OutputStream.nullOutputStream()))
        .hasMessageContaining("damaged");
  }

  @Test
  void repairReplacesTheMappedIndex() throws IOException {
    pushPackAndDamageIndex();

    node.store.getMaintenance().getScrubber().repair(node.objects);

    assertThat(listMissingBlobs()).isEmpty();
  }

  @Test
  void checkNamesAnIncompleteRefAndCopiesItsObjects() throws IOException {
    pushEdits("intact", 1);
    ObjectId tip = history.commitEdit();
    peer.push(history, "topic", tip);
    node.updateBranch("topic", tip.name(), ObjectPayload.getDefaultInstance());

    assertThat(node.objects.describeMissingContent())
        .containsExactly("refs/heads/topic lacks object " + tip.name());

    waitForRepair();
    node.verifyClone(tip);
    assertThat(node.objects.describeMissingContent()).isEmpty();
  }

  @Test
  void copiesMissingObjectsBeforeItReturns() throws IOException {
    pushEdits("intact", 1);
    ObjectId tip = history.commitEdit();
    peer.push(history, "topic", tip);
    node.updateBranch("topic", tip.name(), ObjectPayload.getDefaultInstance());

    node.objects.copyMissingObjects();

    assertThat(node.objects.describeMissingContent()).isEmpty();
    node.verifyClone(tip);
  }

  private void pushPackAndDamageIndex() throws IOException {
    ObjectId tip = history.commitEdit();
    var blobs = new RawPack();
    for (int index = 0; index < MAPPED_OBJECT_COUNT; index++) {
      blobIds.add(blobs.add(OBJ_BLOB, Ints.toByteArray(index)));
    }
    for (TestNode copy : List.of(node, peer)) {
      copy.push(history, "topic", tip);
      copy.updateBranch("blobs", tip.name(), copy.ingest(blobs.toByteArray(), tip));
    }
    assertThat(listMissingBlobs()).isEmpty();
    Path pack = getNewestPack();
    byte[] firstId = RawIds.encode(Collections.min(blobIds)).toByteArray();
    overwriteBytes(pack, Bytes.indexOf(Files.readAllBytes(pack), firstId), new byte[500]);
  }

  private List<ObjectId> listMissingBlobs() throws IOException {
    return node.objects.findMissing(blobIds.stream().map(RawIds::encode).toList());
  }

  private Path getNewestPack() {
    return node.objects.getSource().getPackPath(node.getManifest().getPacks(0).getSha256());
  }

  private void waitForRepair() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> node.shard.getResources().meters().repairs().count() > 0);
  }

  private static void overwriteBytes(Path path, long offset, byte[] bytes) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      file.write(bytes);
    }
  }
}

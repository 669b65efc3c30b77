package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.storage.pack.MemoryPack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class BlobPackerTest extends StoreFixture {
  @Test
  void eachPayloadAddsItsOwnCommitAndNoLaterOne() throws IOException {
    ObjectId first = commitRandomFile(1);
    ObjectId second = commitRandomFile(2);
    List<ObjectPayload> payloads =
        packAndStore(node, List.of(ingestWhole(first), ingestWhole(second)));

    assertThat(payloads)
        .allSatisfy(payload -> {
          assertThat(payload.getSerializedSize()).isLessThan(10_000);
          assertThat(payload.getFilesList()).containsExactly(payloads.getFirst().getFiles(0));
        });
    node.updateBranch("topic", first.name(), payloads.getFirst());
    node.verifyClone(first);
    assertThat(node.has(second)).isFalse();
    node.repackFully();
    node.updateBranch("topic", second.name(), payloads.getLast());
    node.verifyClone(second);
  }

  @Test
  void smallPayloadsStayInline() throws IOException {
    List<ObjectPayload> payloads = List.of(ingestWhole(history.commitEdit()));

    assertThat(BlobPacker.packBlobs(node.objects, payloads, Set.of()))
        .isEqualTo(new BlobPacker.Result(payloads, Optional.empty()));
  }

  @Test
  void mergesSmallThinPacksIntoOneThatOnlyTheReceiverStores() throws IOException {
    List<ObjectId> tips = new ArrayList<>();
    List<ObjectPayload> pushed = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      tips.add(index % 3 == 2 ? commitLargeFile(index) : commitRandomFile(index));
      pushed.add(node.push(history, "topic", tips.getLast()));
    }
    var senderFiles = node.listFiles();

    try (TestNode receiver = new TestNode(directory.resolve("receiver"))) {
      List<ObjectPayload> payloads = packAndStore(receiver, pushed);
      for (int index = 0; index < tips.size(); index++) {
        assertThat(receiver.has(tips.get(index))).isFalse();
        assertThat(receiver.objects.findMissing(payloads.get(index).getRequiredIdsList()))
            .isEmpty();
        receiver.updateBranch("topic", tips.get(index).name(), payloads.get(index));
        receiver.verifyClone(tips.get(index));
      }

      assertThat(receiver.listFiles()).hasSize(1);
      assertThat(receiver.objects.describeMissingContent()).isEmpty();
    }
    assertThat(node.listFiles()).hasSize(4).isEqualTo(senderFiles);
  }

  @Test
  void keepsAPackWithADeltaOfABlob() throws IOException {
    byte[] content = TestHistory.createRandomBytes(1, LARGE_BYTES);
    history.commit("data", content);
    content[0]++;
    ObjectPayload payload = ingestWhole(history.commit("data", content));

    assertThat(
            BlobPacker.packBlobs(node.objects, List.of(payload), payload.getFilesList()).payloads())
        .containsExactly(payload);
  }

  /** The new pack gets a new hash, so the receiver could not notice the damage. */
  @Test
  void refusesToMergeADamagedPack() throws IOException {
    ObjectPayload payload = ingestWhole(commitLargeFile(1));
    Path path = node.objects.files().getPath(payload.getFiles(0));
    byte[] bytes = Files.readAllBytes(path);
    bytes[LARGE_BYTES / 2]++;
    Files.write(path, bytes);

    assertThatIOException()
        .isThrownBy(
            () -> BlobPacker.packBlobs(node.objects, List.of(payload), payload.getFilesList()))
        .withMessageContaining("damaged");
  }

  private List<ObjectPayload> packAndStore(TestNode receiver, List<ObjectPayload> payloads)
      throws IOException {
    BlobPacker.Result result =
        BlobPacker.packBlobs(
            node.objects,
            payloads,
            payloads.stream().flatMap(payload -> payload.getFilesList().stream()).toList());
    MemoryPack pack = result.pack().orElseThrow();
    assertThat(receiver.objects.files().receive(pack.file(), 0, pack.content().newInput()))
        .isTrue();
    return result.payloads();
  }

  private ObjectId commitRandomFile(int seed) throws IOException {
    return history.commit("file" + seed, TestHistory.createRandomBytes(seed, 200_000));
  }

  private ObjectPayload ingestWhole(ObjectId tip) throws IOException {
    return node.ingest(history.createPack(tip, Set.of()), tip);
  }
}

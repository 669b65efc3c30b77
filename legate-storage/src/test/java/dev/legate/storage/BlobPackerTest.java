package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.ObjectPayload;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class BlobPackerTest extends StoreFixture {
  @Test
  void eachPayloadAddsItsOwnCommitAndNoLaterOne() throws IOException {
    ObjectId first = commitRandomFile(1);
    ObjectId second = commitRandomFile(2);
    List<ObjectPayload> payloads =
        BlobPacker.packBlobs(node.objects, List.of(ingestWhole(first), ingestWhole(second)));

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
    List<ObjectPayload> payloads = List.of(ingestWhole(commitRandomFile(1)));

    assertThat(BlobPacker.packBlobs(node.objects, payloads)).isEqualTo(payloads);
    assertThat(node.listFiles()).isEmpty();
  }

  private ObjectId commitRandomFile(int seed) throws IOException {
    return history.commit("file" + seed, TestHistory.createRandomBytes(seed, 200_000));
  }

  private ObjectPayload ingestWhole(ObjectId tip) throws IOException {
    return node.ingest(history.createPack(tip, Set.of()), tip);
  }
}

package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An earlier release could prune the commit of a review's revision. */
class LostRevisionTest extends StoreFixture {
  private static final String LOST_ID = "1".repeat(40);

  private ObjectId kept;
  private ObjectId abandoned;

  @BeforeEach
  void abandonCommit() throws IOException {
    kept = pushEdits("topic", 1);
    abandoned = pushEdits("abandoned", 1);
    node.deleteBranch("abandoned");
  }

  @Test
  void prunesDespiteALostRevision() throws IOException {
    addRevisionWithoutObjects(LOST_ID);

    node.prune(node.objects.planPrune().orElseThrow());

    verifyRemoval();
  }

  @Test
  void purgesDespiteALostRevision() throws IOException {
    addRevisionWithoutObjects(LOST_ID);

    node.prune(node.objects.planPurge(Set.of(abandoned)).orElseThrow());

    verifyRemoval();
  }

  @Test
  void keepsTheParentOfARevisionThatAPeerHas() throws IOException {
    try (TestNode peer = new TestNode(directory.resolve("peer"))) {
      ObjectId revision = history.commitEdit();
      peer.push(history, "topic", revision);
      node.store.setRepairSource(new PeerSource(peer.objects));
      addRevisionWithoutObjects(revision.name());

      assertThatThrownBy(node.objects::planPrune).hasMessageContaining("incomplete");

      await().atMost(Duration.ofMinutes(1)).until(() -> node.has(revision));
      assertThat(node.objects.planPrune()).isEmpty();
    }
  }

  @Test
  void prunesNothingWhileAPeerLacksAPack() throws IOException {
    try (TestNode peer = new TestNode(directory.resolve("peer"))) {
      peer.push(history, "topic", commitLargeFile(1));
      for (Path file : peer.listFiles()) {
        Files.delete(file);
      }
      node.store.setRepairSource(new PeerSource(peer.objects));
      addRevisionWithoutObjects(LOST_ID);

      assertThatThrownBy(node.objects::planPrune).hasMessageContaining("incomplete");
    }
  }

  @Test
  void prunesNothingWhileABranchLacksItsTip() {
    node.updateBranch("incomplete", LOST_ID, ObjectPayload.getDefaultInstance());
    addRevisionWithoutObjects(LOST_ID);

    assertThatThrownBy(node.objects::planPrune).hasMessageContaining("incomplete");
  }

  @Test
  void snapshotOmitsALostRevision() throws IOException {
    addRevisionWithoutObjects(LOST_ID);

    assertThat(listSnapshotObjectIds()).contains(kept);
  }

  @Test
  void snapshotIncludesARevisionThatOnlyAPeerHas() throws IOException {
    try (TestNode peer = new TestNode(directory.resolve("peer"))) {
      ObjectId revision = history.commitEdit();
      peer.push(history, "topic", revision);
      node.store.setRepairSource(new PeerSource(peer.objects));
      addRevisionWithoutObjects(revision.name());

      assertThat(Closures.listRefTips(node.objects, node.getView())).contains(revision);

      await().atMost(Duration.ofMinutes(1)).until(() -> node.has(revision));
      assertThat(listSnapshotObjectIds()).contains(kept, revision);
    }
  }

  @Test
  void snapshotFailsWhileABranchLacksItsTip() {
    node.updateBranch("incomplete", LOST_ID, ObjectPayload.getDefaultInstance());
    addRevisionWithoutObjects(LOST_ID);

    assertThatThrownBy(this::listSnapshotObjectIds).isInstanceOf(MissingObjectException.class);
  }

  private List<ObjectId> listSnapshotObjectIds() throws IOException {
    Closures.Parts parts =
        Closures.buildParts(node.objects, Closures.listRefTips(node.objects, node.getView()));
    return Closures.listIds(node.objects, parts.remainder().getFiles(0));
  }

  private void addRevisionWithoutObjects(String commitId) {
    Command.Builder push = Command.newBuilder();
    push.getPushBuilder()
        .addUpdatesBuilder()
        .setName("refs/heads/lost")
        .setNewId(commitId)
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("topic");
    node.execute(push);
    node.deleteBranch("lost");
    node.trimLog();
  }

  private void verifyRemoval() throws IOException {
    node.repackFully();
    assertThat(node.objects.storesAnyObject(Set.of(abandoned))).isFalse();
    node.verifyClone(kept);
  }
}

package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

/** Repairs of a pack that no other node supplies. */
class LostPackTest extends StoreFixture {
  @Test
  void removesAPackWhoseObjectsWerePushedAgain() throws IOException {
    node.push(history, "topic", commitLargeFile(1));
    PackInfo pack = repackFully();
    ObjectId tip = pushEdits("topic", 2);
    node.push(history, "repair", tip);
    deletePack(pack);

    repairProject();

    assertThat(node.getManifest().getPacksList()).doesNotContain(pack);
    node.verifyClone(tip);
    assertThat(node.objects.describeMissingContent()).isEmpty();
  }

  @Test
  void repairEndsAlthoughARetainedPayloadNamesThePack() throws IOException {
    node.push(history, "topic", commitLargeFile(1));
    PackInfo pack = node.getManifest().getPacks(0);
    node.push(history, "repair", history.commitEdit());
    deletePack(pack);

    repairProject();

    assertThat(node.objects.describeMissingContent()).isEmpty();
  }

  @Test
  void repairDeletesAnAlteredPackThatOnlyAPayloadNames() throws IOException {
    node.push(history, "topic", commitLargeFile(1));
    Path path = node.objects.getSource().getPackPath(node.getManifest().getPacks(0).getSha256());
    ObjectId tip = pushEdits("topic", 1);
    node.repackFully();
    Files.writeString(path, "altered", StandardOpenOption.WRITE);

    repairProject();

    assertThat(path).doesNotExist();
    node.verifyClone(tip);
    try (ShardSnapshot snapshot = node.objects.getShard().openSnapshot()) {
      snapshot.writeTo(OutputStream.nullOutputStream());
    }
  }

  @Test
  void keepsAPackThatARefNeeds() throws IOException {
    ObjectId parent = commitLargeFile(1);
    pushEdits("topic", 1);
    node.trimLog();
    PackInfo pack = repackFully();
    node.push(history, "repair", parent);

    assertRepairKeepsPack(pack);
  }

  @Test
  void keepsAPackThatARetainedRecordNeeds() throws IOException {
    ObjectId parent = commitLargeFile(1);
    pushEdits("topic", 1);
    PackInfo pack = repackFully();
    node.updateBranch("topic", parent.name(), node.objects.referTo(List.of(parent)));
    node.push(history, "repair", parent);

    assertRepairKeepsPack(pack);
  }

  @Test
  void keepsAPackThatAnUnreachableObjectNeeds() throws IOException {
    ObjectId root = commitLargeFile(1);
    pushEdits("topic", 1);
    PackInfo pack = repackFully();
    node.push(history, "topic", commitLargeFile(2));
    node.updateBranch("topic", root.name(), node.ingest(history.createPack(root, Set.of()), root));
    node.trimLog();

    assertRepairKeepsPack(pack);
  }

  private void assertRepairKeepsPack(PackInfo pack) throws IOException {
    deletePack(pack);

    assertThatThrownBy(this::repairProject).hasMessageContaining("no peer to repair from");

    assertThat(node.getManifest().getPacksList()).contains(pack);
  }

  private PackInfo repackFully() throws IOException {
    node.repackFully();
    return node.getManifest().getPacks(0);
  }

  private void deletePack(PackInfo pack) throws IOException {
    Files.delete(node.objects.getSource().getPackPath(pack.getSha256()));
  }

  private void repairProject() throws IOException {
    node.store.getMaintenance().getScrubber().repair(node.objects);
  }
}

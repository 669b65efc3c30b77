package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.proto.PackInfo;
import dev.legate.storage.proto.PackOffer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code node} copies the full repacks of {@code peer}. Both receive the same pushes. */
class SharedRepackTest extends StoreFixture {
  private TestNode peer;

  @BeforeEach
  void openPeer() throws IOException {
    peer = new TestNode(directory.resolve("peer"));
    // Only the test starts repacks at the copying node.
    node.store.getMaintenance().close();
    usePeer(new LocalPeer());
  }

  @AfterEach
  void closePeer() {
    peer.close();
  }

  @Test
  void copiesThePacksOfARepackThatItRequested() throws IOException {
    ObjectId tip = pushToBoth("topic", 10);

    repackUntilSettled();

    assertThat(countRepacks(node)).isZero();
    assertThat(countRepacks(peer)).isOne();
    assertThat(node.getManifest().getPacksList()).isEqualTo(peer.getManifest().getPacksList());
    assertThat(node.getManifest().getHotObjectCount()).isZero();
    node.verifyClone(tip);
  }

  @Test
  void keepsTheObjectsThatAreNewerThanTheCopiedPacks() throws IOException {
    pushToBoth("topic", 10);
    peer.repackFully();
    pushToBoth("topic", 1);
    node.repackIncrementally();
    ObjectId tip = pushToBoth("topic", 1);

    runFullRepack();

    assertThat(countRepacks(node)).isZero();
    assertThat(node.getManifest().getPacksList())
        .extracting(PackInfo::getKind)
        .containsExactly(PackInfo.Kind.REACHABLE, PackInfo.Kind.INCREMENTAL);
    assertThat(node.listFiles()).hasSize(2);
    node.verifyClone(tip);
  }

  @Test
  void dropsPrunedObjectsWithTheCopiedPacks() throws IOException {
    ObjectId kept = pushToBoth("topic", 3);
    ObjectId abandoned = pushToBoth("abandoned", 1);
    repackUntilSettled();
    pruneBranch(node, "abandoned");
    pruneBranch(peer, "abandoned");

    repackUntilSettled();

    assertThat(countRepacks(node)).isZero();
    assertThat(node.objects.storesAnyObject(Set.of(abandoned))).isFalse();
    node.verifyClone(kept);
  }

  @Test
  void refusesPacksThatWouldBringAPrunedObjectBack() throws IOException {
    ObjectId kept = pushToBoth("topic", 3);
    ObjectId abandoned = pushToBoth("abandoned", 1);
    peer.repackFully();
    pruneBranch(node, "abandoned");

    runFullRepack();

    assertThat(node.has(abandoned)).isFalse();
    assertRepackedLocally(kept);
  }

  @Test
  void refusesAPackThatWasDamagedBeforeItWasHashed() throws IOException {
    ObjectId tip = pushToBoth("topic", 10);
    peer.repackFully();
    PackInfo intact = peer.getManifest().getPacks(0);
    byte[] bytes = Files.readAllBytes(peer.objects.getSource().getPackPath(intact.getSha256()));
    bytes[40] ^= 1;
    PackInfo damaged =
        intact.toBuilder().setSha256(Hashing.sha256().hashBytes(bytes).toString()).build();
    usePeer(
        new LocalPeer() {
          @Override
          public PackOffer requestOffer(long minimumObjectCount) {
            return PackOffer.newBuilder().addPacks(damaged).build();
          }

          @Override
          public InputStream openPack(PackInfo pack) {
            return new ByteArrayInputStream(bytes);
          }
        });

    runFullRepack();

    assertRepackedLocally(tip);
  }

  @Test
  void repacksLocallyAfterAnInterruptedDownload() throws IOException {
    ObjectId tip = pushToBoth("topic", 10);
    peer.repackFully();
    usePeer(
        new LocalPeer() {
          @Override
          public InputStream openPack(PackInfo pack) throws IOException {
            try (InputStream content = super.openPack(pack)) {
              return new ByteArrayInputStream(content.readNBytes(100));
            }
          }
        });

    runFullRepack();

    assertRepackedLocally(tip);
  }

  @Test
  void repacksLocallyIfThePeerDoesNotAnswer() throws IOException {
    ObjectId tip = pushToBoth("topic", 10);
    usePeer(
        new LocalPeer() {
          @Override
          public PackOffer requestOffer(long minimumObjectCount) throws IOException {
            throw new IOException("Connection refused");
          }
        });

    runFullRepack();

    assertRepackedLocally(tip);
  }

  @Test
  void nodesThatEachExpectTheOtherToRepackBothFinish() throws IOException {
    ObjectId tip = pushToBoth("topic", 10);
    peer.store.setRepackSource((_, _) -> Optional.of(new LocalPeer(node.objects)));

    repackUntilSettled();

    node.verifyClone(tip);
  }

  private void assertRepackedLocally(ObjectId tip) throws IOException {
    assertThat(countRepacks(node)).isOne();
    assertThat(node.listFiles()).hasSize(node.getManifest().getPacksCount());
    node.verifyClone(tip);
  }

  private void usePeer(RepackSource.Peer source) {
    node.store.setRepackSource((_, _) -> Optional.of(source));
  }

  private ObjectId pushToBoth(String branch, int count) throws IOException {
    ObjectId tip = pushEdits(branch, count);
    peer.push(history, branch, tip);
    return tip;
  }

  private static void pruneBranch(TestNode copy, String branch) throws IOException {
    copy.deleteBranch(branch);
    copy.trimLog();
    copy.prune(copy.objects.planPrune().orElseThrow());
  }

  private void runFullRepack() throws IOException {
    node.store.getMaintenance().getRepacker().runPlan(node.objects, new RepackPlan.Full());
  }

  private void repackUntilSettled() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          runFullRepack();
          return node.getManifest().getHotObjectCount() == 0
              && node.getManifest().getTombstoneCount() == 0;
        });
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> peer.shard.getResources().meters().pendingProjects().get() == 0);
  }

  private static long countRepacks(TestNode copy) {
    return copy.shard.getResources().meters().fullRepacks().count();
  }

  private class LocalPeer implements RepackSource.Peer {
    private final ProjectObjects objects;

    LocalPeer() {
      this(peer.objects);
    }

    LocalPeer(ProjectObjects objects) {
      this.objects = objects;
    }

    @Override
    public PackOffer requestOffer(long minimumObjectCount) throws IOException {
      return objects.offerPacks(minimumObjectCount);
    }

    @Override
    public InputStream openPack(PackInfo pack) throws IOException {
      return objects.files().open(PackFiles.toStoredFile(pack), 0);
    }
  }
}

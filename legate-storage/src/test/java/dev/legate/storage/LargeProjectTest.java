package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.legate.storage.admission.Task;
import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which storage handles a project whose objects are too many for the heap. */
class LargeProjectTest extends StoreFixture {
  @Test
  void ingestsAndClonesMoreObjectsThanFitInTheReservation() throws IOException {
    int blobCount = 400_000;
    var pack = new RawPack();
    var root = new TreeFormatter();
    for (int start = 0; start < blobCount; start += 1000) {
      var tree = new TreeFormatter();
      for (int index = start; index < start + 1000; index++) {
        tree.append(
            Integer.toString(blobCount + index),
            FileMode.REGULAR_FILE,
            pack.add(OBJ_BLOB, Ints.toByteArray(index)));
      }
      root.append(
          Integer.toString(blobCount + start),
          FileMode.TREE,
          pack.add(OBJ_TREE, tree.toByteArray()));
    }
    ObjectId tip =
        pack.add(
            OBJ_COMMIT,
            "tree %s\nauthor a <a> 1 +0000\ncommitter a <a> 1 +0000\n\n"
                .formatted(pack.add(OBJ_TREE, root.toByteArray()).name())
                .getBytes(UTF_8));

    try (Task task = node.admission.newJob("test", Double.MAX_VALUE).startTask()) {
      task.getWorkingSet().assumeStreaming();
      task.newReservation().add(node.admission.getMaxJobBytes() - 40L * blobCount);
      node.updateBranch("main", tip.name(), node.ingest(pack.toByteArray(), tip));

      assertThat(node.fetch(tip)).isEqualTo(pack.toByteArray());
    }
    assertThat(node.listFiles()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void findsExactlyTheReachableObjectsThroughBitmapsRepacksAndPurges(int seed) throws IOException {
    var random = new Random(seed);
    Repacker repacker = node.store.getMaintenance().getRepacker();
    Map<String, ObjectId> tips = new TreeMap<>();
    for (int step = 0; step < 60; step++) {
      String branch = "b" + random.nextInt(3);
      List<ObjectId> parents =
          tips.values().stream().filter(_ -> random.nextInt(3) > 0).limit(2).toList();
      history.setParents(parents);
      for (int count = random.nextInt(1, 30); count > 0; count--) {
        tips.put(branch, history.commitEdit());
      }
      node.push(history, branch, tips.get(branch));
      switch (random.nextInt(5)) {
        case 0 -> {}
        case 1 -> {
          node.trimLog();
          node.objects.planPrune().ifPresent(node::prune);
          repacker.purgeObjects(node.objects);
          assertThat(node.getManifest().getTombstoneCount()).isZero();
          assertThat(ImmutableSet.copyOf(Inventory.take(node.objects).listAllIds()))
              .isEqualTo(history.listReachable(tips.values()));
        }
        default ->
            repacker.repackIncrementally(
                node.objects,
                node.getManifest().getPacksList().stream()
                    .filter(pack -> pack.getObjectCount() > 0 && random.nextInt(6) == 0)
                    .toList());
      }
      if (random.nextBoolean()) {
        repacker.extendBitmaps(node.objects);
      }
      for (ObjectId tip : tips.values()) {
        assertReachable(tip);
      }
      node.verifyClone(tips.get(branch));
    }
  }

  @Test
  void plansBitmapsInsteadOfAFullRepack() throws IOException {
    pushEdits("main", 20);
    node.repackIncrementally();
    assertThat(
            RepackPlan.choose(
                node.getManifest(), 1, /* maxObjectCount= */ 50, /* needsBitmaps= */ true))
        .isEqualTo(new RepackPlan.Bitmaps());

    node.store.getMaintenance().getRepacker().extendBitmaps(node.objects);

    assertThat(
            RepackPlan.choose(
                node.getManifest(), 1, /* maxObjectCount= */ 50, /* needsBitmaps= */ true))
        .isEqualTo(new RepackPlan.None());
  }

  @Test
  void dropsDamagedBitmapsWithoutAPeer() throws IOException {
    ObjectId tip = pushEdits("main", 5);
    node.repackIncrementally();
    node.store.getMaintenance().getRepacker().extendBitmaps(node.objects);
    Path file = node.objects.getSource().getPackPath(node.getManifest().getPacks(0).getSha256());
    byte[] content = Files.readAllBytes(file);
    content[content.length - 100]++;
    Files.write(file, content);

    assertThatThrownBy(() -> node.fetch(tip)).hasMessageContaining("damaged");

    await().atMost(Duration.ofMinutes(1)).until(() -> node.getManifest().getPacksCount() == 1);
    node.verifyClone(tip);
  }

  private void assertReachable(ObjectId tip) throws IOException {
    try (TieredObjectReader reader = node.objects.newReader()) {
      Reachability search = Reachability.withBitmaps(reader);
      ObjectSet objects = search.newSet();
      search.addReachable(List.of(tip), Set.of(), null, objects);
      assertThat(ImmutableSet.copyOf(objects.listIds()))
          .isEqualTo(history.listReachable(List.of(tip)));
      ObjectSet blobs = search.extractBlobs(objects);
      for (ObjectId id : Iterables.concat(objects.listIds(), blobs.listIds())) {
        assertThat(reader.findType(id) == OBJ_BLOB).isEqualTo(blobs.contains(id));
      }
    }
  }
}

package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.legate.storage.fetch.FetchPlanner;
import dev.legate.storage.fetch.ObjectFilter;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.PackInfo;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.junit.jupiter.api.Test;

class RepackTest extends StoreFixture {
  @Test
  void fullRepackKeepsUnreachableObjectsOutsideTheClonePack() throws IOException {
    ObjectId tip = pushEdits("topic", 10);
    ObjectId abandoned = pushEdits("abandoned", 1);
    node.repackIncrementally();
    node.deleteBranch("abandoned");

    node.repackFully();

    assertThat(node.getManifest().getPacksList())
        .extracting(PackInfo::getKind)
        .containsExactly(PackInfo.Kind.REACHABLE, PackInfo.Kind.REMAINDER);
    assertThat(node.listFiles()).hasSize(2);
    Path clonePack =
        node.objects.getSource().getPackPath(node.getManifest().getPacks(0).getSha256());
    assertThat(Files.readAllBytes(clonePack)).startsWith(node.fetch(tip));
    node.verifyClone(abandoned);
  }

  @Test
  void deletionOfTheShardDuringARepackIsNoFailure() throws IOException {
    pushEdits("topic", 3);
    node.repackIncrementally();
    Repacker repacker =
        new Repacker(
            node.shard.getResources(),
            output -> {
              assertThatNoException().isThrownBy(node.shard::destroy);
              return output;
            });

    repacker.runPlan(node.objects, new RepackPlan.Full());

    assertThat(node.listFiles()).isEmpty();
  }

  @Test
  void readerFollowsRepacks() throws IOException {
    ObjectId packed = pushEdits("topic", 2);
    node.repackIncrementally();
    ObjectId hot = pushEdits("topic", 1);
    try (ObjectReader reader = node.objects.newReader()) {
      assertThat(reader.has(packed)).isTrue();

      node.repackFully();

      assertThat(reader.open(packed).getType()).isEqualTo(OBJ_COMMIT);
      assertThat(reader.open(hot).getType()).isEqualTo(OBJ_COMMIT);
    }
  }

  @Test
  void plannedFetchOutlivesTheDeletionOfItsPacks() throws IOException {
    ObjectId tip = pushEdits("topic", 2);
    node.repackIncrementally();
    var output = new ByteArrayOutputStream();
    try (TieredObjectReader reader = node.objects.newReader()) {
      var planner = new FetchPlanner(reader, List.of(tip), List.of(), List.of());
      OutgoingPack pack = planner.planPack(ObjectFilter.NONE, /* isThin= */ false);
      planner.discardCommitGraph();
      pushEdits("topic", 1);
      node.repackFully();
      pack.writeTo(output, /* allowsOffsetDeltas= */ true);
    }

    try (var clone = new TestHistory()) {
      clone.receive(output.toByteArray());
      clone.verifyComplete(tip);
    }
  }

  @Test
  void resolvesAbbreviationsInBothTiers() throws IOException {
    ObjectId packed = pushEdits("topic", 20);
    node.repackFully();
    ObjectId hot = pushEdits("topic", 20);
    try (ObjectReader reader = node.objects.newReader()) {
      assertThat(reader.resolve(packed.abbreviate(7))).containsExactly(packed);
      assertThat(reader.resolve(hot.abbreviate(7))).containsExactly(hot);
    }
  }

  @Test
  void repacksInTheBackground() throws IOException {
    node.close();
    node = new TestNode(node.directory, TestNode.createConfig(1L << 30, 0, 1));

    ObjectId tip = pushEdits("topic", 5);

    await().atMost(Duration.ofMinutes(1)).until(() -> node.getManifest().getHotObjectCount() == 0);
    assertThat(node.getManifest().getHotBytes()).isZero();
    node.verifyClone(tip);
  }

  @Test
  void cloneStartsFullRepackBeforeProjectHasDoubled() throws IOException {
    pushEdits("topic", 30);
    node.repackFully();
    ObjectId tip = pushEdits("topic", 15);
    node.repackIncrementally();
    node.close();
    node = new TestNode(node.directory, TestNode.createConfig(1L << 30, 0, 1));
    assertThat(RepackPlan.choose(node.getManifest(), 1, Long.MAX_VALUE, /* needsBitmaps= */ false))
        .isEqualTo(new RepackPlan.None());

    node.verifyClone(tip);

    await().atMost(Duration.ofMinutes(1)).until(() -> node.getManifest().getPacksCount() == 1);
  }

  @Test
  void repackLoopLosesNothingDuringPushesFetchesAndSnapshots() throws Exception {
    var tip = new AtomicReference<>(pushEdits("topic", 1));
    var pushing = new AtomicBoolean(true);
    try (var follower = new TestNode(directory.resolve("follower"));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Step> steps =
          List.of(
              () -> {
                node.repackIncrementally();
                node.repackFully();
              },
              () -> node.verifyClone(tip.get()),
              () -> node.verifyClone(tip.get()),
              () -> {
                ObjectId expected = tip.get();
                follower.shard.importSnapshot(new ByteArrayInputStream(SnapshotTest.export(node)));
                follower.verifyClone(expected);
              });
      List<Future<Void>> loops =
          steps.stream()
              .map(step ->
                  executor.<Void>submit(() -> {
                    do {
                      step.run();
                    } while (pushing.get());
                    return null;
                  }))
              .toList();
      try {
        for (int i = 1; i <= 300; i++) {
          ObjectId next = i % 140 == 0 ? commitLargeFile(i) : history.commitEdit();
          node.push(history, "topic", next);
          tip.set(next);
        }
      } finally {
        pushing.set(false);
      }
      for (Future<Void> loop : loops) {
        loop.get();
      }
    }
    node.verifyClone(tip.get());
    assertThat(node.objects.getSource().tables().listHotIds())
        .hasSize((int) node.getManifest().getHotObjectCount());
  }

  private interface Step {
    void run() throws IOException;
  }
}

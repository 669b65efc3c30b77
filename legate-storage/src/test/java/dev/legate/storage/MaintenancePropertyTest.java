package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.RefState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code git fsck} passes after any maintenance of generated refs, many of which share commits. */
class MaintenancePropertyTest extends StoreFixture {
  private static final int ROUND_COUNT = 3;
  private static final int UPDATES_PER_ROUND = 25;

  private final List<ObjectId> commits = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyRefIsCompleteAfterMaintenance(long seed) throws Exception {
    Random random = new Random(seed);
    int prunedCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int update = 0; update < UPDATES_PER_ROUND; update++) {
        updateRandomRef(random);
      }
      if (random.nextBoolean()) {
        node.repackIncrementally();
      }
      node.trimLog();
      Optional<PruneObjects> plan =
          round == 1
              ? node.objects.planPurge(Set.copyOf(commits))
              : PrunePlanner.plan(node.objects, 1 + random.nextInt(40));
      plan.ifPresent(node::prune);
      prunedCount += plan.map(PruneObjects::getObjectIdsCount).orElse(0);
      runFsck();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> node.shard.getResources().meters().pendingProjects().get() == 0);
      assertThat(node.getManifest().getTombstoneCount()).isZero();
      node.deleteOrphans(Instant.MAX);
      runFsck();
    }
    assertThat(prunedCount).isPositive();
  }

  private void updateRandomRef(Random random) throws IOException {
    boolean isTag = random.nextBoolean();
    String name = (isTag ? "refs/tags/" : "refs/heads/") + random.nextInt(5);
    if (node.getView().refs().find(name).isPresent()) {
      node.updateRef(name, "", ObjectPayload.getDefaultInstance());
    }
    if (commits.isEmpty() || random.nextBoolean()) {
      history.setParents(
          commits.stream().filter(_ -> random.nextInt(commits.size() + 1) == 0).toList());
      commits.add(history.commitEdit());
    }
    ObjectId tip =
        random.nextInt(4) == 0 ? commits.get(random.nextInt(commits.size())) : commits.getLast();
    node.updateRef(name, tip.name(), node.ingest(history.createPack(tip, Set.of()), tip));
    if (isTag && random.nextBoolean()) {
      var pack = new RawPack();
      ObjectId tag =
          pack.add(
              OBJ_TAG,
              "object %s\ntype commit\ntag v\ntagger A <a> 1 +0000\n\n"
                  .formatted(tip.name())
                  .getBytes(UTF_8));
      node.updateRef(name, "", ObjectPayload.getDefaultInstance());
      node.updateRef(name, tag.name(), node.ingest(pack.toByteArray(), tag));
    }
  }

  private void runFsck() throws IOException, InterruptedException {
    Path repository = Files.createTempDirectory(directory, "fsck");
    runCommand(repository, "git", "init", "--bare");
    try (OutputStream pack = Files.newOutputStream(repository.resolve("objects/pack/all.pack"))) {
      node.objects.writeAllObjects(pack);
    }
    runCommand(repository, "git", "index-pack", "objects/pack/all.pack");
    for (RefState ref : node.getView().refs().list("")) {
      Files.writeString(repository.resolve(ref.getName()), ref.getObjectId() + "\n");
    }
    runCommand(repository, "git", "fsck", "--full");
  }

  private static void runCommand(Path repository, String... command)
      throws IOException, InterruptedException {
    Process git =
        new ProcessBuilder(command)
            .directory(repository.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(git.getInputStream().readAllBytes(), UTF_8);
    assertThat(git.waitFor()).as(output).isZero();
  }
}

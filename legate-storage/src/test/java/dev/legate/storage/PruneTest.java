package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PruneTest extends StoreFixture {
  private ObjectId kept;
  private ObjectId abandoned;

  @BeforeEach
  void abandonBranch() throws IOException {
    kept = pushEdits("topic", 4);
    abandoned = pushEdits("abandoned", 4);
    node.deleteBranch("abandoned");
  }

  @Test
  void retainedRecordsPinTheirObjects() throws IOException {
    assertThat(node.objects.planPrune()).isEmpty();
  }

  @Test
  void pruneDuringRepackIsNoFailure() throws IOException {
    node.trimLog();
    node.store.getMaintenance().close();
    // A reader looks for tombstones only if it started with some.
    node.prune(PrunePlanner.plan(node.objects, 1).orElseThrow());
    PruneObjects plan = node.objects.planPrune().orElseThrow();
    Repacker repacker =
        new Repacker(
            node.shard.getResources(),
            output -> {
              assertThatNoException().isThrownBy(() -> node.prune(plan));
              return output;
            });

    repacker.repackIncrementally(node.objects, node.getManifest().getPacksList());

    assertThat(node.has(abandoned)).isFalse();
    node.verifyClone(kept);
  }

  @Test
  void pruneKeepsRefsThatSortAfterASharedCommit() throws IOException {
    for (String branch : List.of("a", "b")) {
      node.updateBranch(branch, kept.name(), node.objects.referTo(List.of(kept)));
    }
    node.updateBranch("z", abandoned.name(), node.objects.referTo(List.of(abandoned)));
    node.trimLog();

    assertThat(node.objects.planPrune()).as("plan that drops reachable objects").isEmpty();
  }

  @Test
  void copyKeepsWhatItsRefsNeedDespiteAWrongPlan() throws IOException {
    node.trimLog();
    PruneObjects.Builder plan = node.objects.planPrune().orElseThrow().toBuilder();
    history.listReachable(List.of(kept)).forEach(id -> plan.addObjectIds(RawIds.encode(id)));

    node.prune(plan.build());
    node.repackIncrementally();

    node.verifyClone(kept);
    assertThat(node.has(abandoned)).isFalse();
  }

  @Test
  void purgeDropsWhatReachesItsObjectDespiteRetainedRecords() throws IOException {
    ObjectId child = pushEdits("child", 1);
    node.acknowledgeAll();
    assertThat(node.objects.planPurge(Set.of(abandoned))).as("with a ref").isEmpty();
    node.deleteBranch("child");
    assertThat(node.objects.planPurge(Set.of(abandoned))).as("with a pending record").isEmpty();
    node.acknowledgeAll();

    node.prune(node.objects.planPurge(Set.of(abandoned)).orElseThrow());
    awaitRepack();

    assertThat(node.has(abandoned) || node.has(child)).isFalse();
    assertThat(node.getView().log().needsSnapshot(VersionVector.getDefaultInstance())).isTrue();
    node.prune(node.objects.planPrune().orElseThrow());
    node.verifyClone(kept);
  }

  @Test
  void purgeDeletesThePushedPack() throws IOException {
    ObjectId tip = commitLargeFile(1);
    Path pushed = node.objects.files().getPath(node.push(history, "leak", tip).getFiles(0));
    node.deleteBranch("leak");
    node.acknowledgeAll();

    node.prune(node.objects.planPurge(Set.of(tip)).orElseThrow());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          node.shard.getOrphanFiles().runRound(() -> true);
          return node.store.getEraser().eraseCopies(node.objects.getProjectId(), tip);
        });

    assertThat(pushed).doesNotExist();
  }

  @Test
  void prunedObjectsLeaveTheDiskDespiteAnOverlongFileMode() throws IOException {
    var odd = new RawPack();
    ObjectId tree =
        odd.add(
            Constants.OBJ_TREE,
            RawPack.encodeTree("1100644", "file", odd.add(Constants.OBJ_BLOB, new byte[1])));
    ObjectId commit =
        odd.add(
            Constants.OBJ_COMMIT,
            Constants.encode(
                "tree %s\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n"
                    .formatted(tree.name())));
    node.updateBranch("odd", commit.name(), node.ingest(odd.toByteArray(), commit));

    pruneAll();

    await().atMost(Duration.ofSeconds(25)).until(() -> node.getManifest().getTombstoneCount() == 0);
    assertThat(node.has(abandoned)).isFalse();
    assertThat(node.has(tree)).isTrue();
    node.verifyClone(kept);
  }

  @Test
  void prunedObjectsVanishAtOnceAndLeaveTheDiskLater() throws IOException {
    pruneAll();

    assertThat(node.has(abandoned)).isFalse();
    awaitRepack();
    assertThat(node.getManifest().getPacksList())
        .extracting(PackInfo::getKind)
        .containsExactly(PackInfo.Kind.REACHABLE);
    assertThat(node.has(abandoned)).isFalse();
    node.verifyClone(kept);
  }

  @Test
  void pushCheckedBeforeThePruneIsRefused() throws IOException {
    ObjectId tip = history.commitEdit();
    ObjectPayload payload = node.ingest(history.createPack(tip, Set.of(abandoned)), tip);

    pruneAll();

    assertThatThrownBy(() -> node.updateBranch("late", tip.name(), payload))
        .hasMessageContaining("pruned");
    assertThat(node.objects.revalidate(payload)).isEmpty();
  }

  @Test
  void watchLetsAPruneCommitAfterUnrelatedPushes() throws IOException {
    PruneObjects plan = planWithWatch();
    node.updateBranch("later", kept.name(), node.objects.referTo(List.of(kept)));

    node.prune(plan);

    assertThat(node.has(abandoned)).isFalse();
    assertThat(node.getView().log().state().hasPruneWatch()).isFalse();
    node.verifyClone(kept);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ref", "child", "copy", "pack"})
  void watchRefusesAPruneWhoseObjectsALaterPushUses(String use) throws IOException {
    PruneObjects plan = planWithWatch();
    ObjectId tip =
        switch (use) {
          case "ref" -> abandoned;
          case "pack" -> commitLargeFile(1);
          default -> history.commitEdit();
        };
    // A copy and a pack bring the objects again, and so require none of them.
    Set<ObjectId> known = Set.of(use.equals("ref") || use.equals("child") ? abandoned : kept);
    node.updateBranch("later", tip.name(), node.ingest(history.createPack(tip, known), tip));

    assertThatThrownBy(() -> node.prune(plan)).isInstanceOf(RefusedException.class);
    node.verifyClone(tip);
  }

  @Test
  void localObjectsRefuseAPlannedPruneAndTheNextOneDropsThem() throws IOException {
    PruneObjects plan = planWithWatch();
    ObjectId child = history.commitEdit();
    node.execute(
        Command.newBuilder()
            .setLocalWrite(LocalWrite.getDefaultInstance())
            .setObjects(node.ingest(history.createPack(child, Set.of(abandoned)), child)));

    assertThatThrownBy(() -> node.prune(plan)).isInstanceOf(RefusedException.class);
    node.verifyClone(child);

    node.prune(planWithWatch());
    assertThat(node.has(child)).isFalse();
  }

  @Test
  void watchThatStartsAfterAPushDoesNotCoverIt() throws IOException {
    PruneObjects plan = planWithWatch();
    node.updateBranch("restored", abandoned.name(), node.objects.referTo(List.of(abandoned)));
    startWatch();

    assertThatThrownBy(() -> node.prune(plan)).isInstanceOf(RefusedException.class);
  }

  private PruneObjects planWithWatch() throws IOException {
    node.trimLog();
    return node.objects.planWithWatch(Set.of(), this::startWatch).orElseThrow();
  }

  private void startWatch() {
    assertThatNoException()
        .isThrownBy(() -> node.prune(PruneObjects.newBuilder().setStartsWatch(true).build()));
  }

  @Test
  void pushCommittedAfterThePlanRefusesThePrune() throws IOException {
    node.trimLog();
    PruneObjects plan = node.objects.planPrune().orElseThrow();

    node.updateBranch("restored", abandoned.name(), node.objects.referTo(List.of(abandoned)));

    assertThatThrownBy(() -> node.prune(plan)).isInstanceOf(RefusedException.class);
    node.verifyClone(abandoned);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void projectSnapshotAfterThePlanRefusesThePrune(boolean complete) throws IOException {
    node.trimLog();
    PruneObjects plan = node.objects.planPrune().orElseThrow();
    ProjectSnapshotChunk.Builder chunk =
        ProjectSnapshotChunk.newBuilder()
            .setLast(complete)
            .setApplied(node.getView().log().getApplied());
    // A site refuses a snapshot whose records it already has.
    chunk.getAppliedBuilder().putHeads("austin", StreamHead.newBuilder().setSequence(1).build());
    node.shard
        .reader()
        .scan(
            Table.encodeBound(TestNode.PROJECT_ID, 0),
            Table.encodeBound(TestNode.PROJECT_ID, Table.FIRST_LOCAL_ID),
            ScanOrder.ASCENDING,
            (key, value) -> {
              chunk.addEntries(
                  SnapshotEntry.newBuilder()
                      .setKey(ByteString.copyFrom(key))
                      .setValue(ByteString.copyFrom(value)));
              return true;
            });

    node.execute(Command.newBuilder().setInstallSnapshot(chunk));

    assertThatThrownBy(() -> node.prune(plan)).isInstanceOf(RefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunedObjectsCanBePushedAgain(boolean large) throws IOException {
    pruneAll();
    ObjectId tip = large ? commitLargeFile(1) : abandoned;

    node.push(history, "again", tip);

    awaitRepack();
    node.verifyClone(tip);
  }

  @Test
  void prunedDeltaBaseStaysReadableForLiveObjects() throws IOException {
    byte[] base = TestHistory.createRandomBytes(9, 1000);
    node.push(history, "abandoned", history.commit("base", base));
    var pack = new RawPack();
    ObjectId tree =
        pack.add(
            OBJ_TREE,
            RawPack.encodeTree(
                "100644", "file", pack.addBlobDelta(base, Arrays.copyOf(base, 1001))));
    ObjectId root =
        pack.add(
            OBJ_COMMIT,
            "tree %s\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n"
                .formatted(tree.name())
                .getBytes(UTF_8));
    node.updateBranch("unrelated", root.name(), node.ingest(pack.toByteArray(), root));
    node.deleteBranch("abandoned");

    pruneAll();

    assertThat(node.has(RawPack.computeId(OBJ_BLOB, base))).isFalse();
    node.verifyClone(root);
    awaitRepack();
    node.verifyClone(root);
  }

  @Test
  void everyPartialPruneLeavesTheStoreClosed() throws IOException {
    List<ObjectId> allIds = node.objects.getSource().tables().listHotIds();
    node.trimLog();
    for (var plan = PrunePlanner.plan(node.objects, 3);
        plan.isPresent();
        plan = PrunePlanner.plan(node.objects, 3)) {
      node.prune(plan.get());
      for (ObjectId id : allIds) {
        if (node.has(id)) {
          node.verifyClone(id);
        }
      }
    }
    assertThat(node.has(abandoned)).isFalse();
  }

  @Test
  void closureSuppliesWhatAnotherSiteHasPruned() throws IOException {
    ObjectPayload closure = Closures.buildPayload(node.objects, List.of(abandoned), List.of());
    try (var peer = new TestNode(directory.resolve("peer"));
        InputStream file = node.objects.files().open(closure.getFiles(0), 0)) {
      peer.objects.files().receive(closure.getFiles(0), 0, file);
      peer.updateBranch("topic", abandoned.name(), closure);

      peer.verifyClone(abandoned);
    }
  }

  @Test
  void purgeRemovesAllObjectsAndFiles() throws IOException {
    node.push(history, "large", commitLargeFile(1));
    node.execute(Command.newBuilder().setRetireSite(TestNode.PEER));
    node.execute(Command.newBuilder().setApplySpec(ProjectSpec.newBuilder().setClosed(true)));

    node.execute(Command.newBuilder().setPurgeProject(true));
    node.deleteOrphans(Instant.MAX);

    assertThat(node.has(kept)).isFalse();
    assertThat(node.listFiles()).isEmpty();
  }

  private void pruneAll() throws IOException {
    node.trimLog();
    node.prune(node.objects.planPrune().orElseThrow());
  }

  private void awaitRepack() {
    await().atMost(Duration.ofMinutes(1)).until(() -> node.getManifest().getTombstoneCount() == 0);
  }
}

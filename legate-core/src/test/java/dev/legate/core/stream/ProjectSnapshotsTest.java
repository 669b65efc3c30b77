package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ShardView;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.imports.ImportView;
import dev.legate.core.imports.Mirrors;
import dev.legate.core.imports.TestImports;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.MirrorState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RowRange;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.proto.VersionVector;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProjectSnapshotsTest extends TwoSiteFixture {
  private static final int CHUNK_BYTES = 200;

  @Test
  void restoredPeerIsOwedRecordsThatArrivedInASnapshot() {
    Command.Builder rewind = frankfurt.buildAcknowledgement();
    rewind.getAcknowledgeBuilder().setRewind(true);
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    listChunks().forEach(this::installChunk);

    bangalore.accept(rewind);

    assertThat(new ShardView(bangalore.store).listPendingProjects("frankfurt"))
        .as("projects to send")
        .containsExactly(TestSite.PROJECT_ID);
  }

  @Test
  void peerThatLacksRecordsFromASnapshotNeedsASnapshot() {
    frankfurt.accept(frankfurt.buildPush("topic", 3));
    VersionVector afterSnapshot = frankfurt.view().log().getApplied();
    VersionVector afterBackup = bangalore.view().log().getApplied();
    // This peer's next record is one that bangalore can stream, and a later one is not.
    VersionVector lagging = VersionVector.getDefaultInstance();
    assertThat(bangalore.view().log().needsSnapshot(lagging)).as("without a snapshot").isFalse();
    List<ProjectSnapshotChunk> chunks = listChunks();
    ProjectSnapshotChunk lastChunk = chunks.removeLast();
    chunks.forEach(this::installChunk);
    assertThat(bangalore.view().log().needsSnapshot(afterBackup)).as("while installing").isFalse();

    installChunk(lastChunk);

    LogView log = bangalore.view().log();
    assertThat(log.needsSnapshot(lagging)).as("peer from before the backup").isTrue();
    assertThat(log.needsSnapshot(afterSnapshot)).as("current peer").isFalse();
  }

  @Test
  void bringsEachRetainedRecordOnceEvenIfItStartsAgain() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    CommandResult result = frankfurt.accept(frankfurt.buildPush("topic", 3).setRequestId("second"));
    List<ProjectSnapshotChunk> chunks = listChunks();

    for (int count = 1; count <= chunks.size(); count++) {
      chunks.subList(0, count).forEach(this::installChunk);
    }

    assertThat(listRecords(bangalore)).as("logged records").isEqualTo(listRecords(frankfurt));
    assertThat(bangalore.view().log().findResult("second")).contains(result);
  }

  @Test
  void bringsImportedReviewsAndTheStateOfAMirror() {
    frankfurt.accept(Command.newBuilder().setSetMirror(MirrorState.MIRROR_ACTIVE));
    frankfurt.accept(TestImports.buildImport(TestImports.buildReview(700, 2, 3)));

    listChunks().forEach(this::installChunk);

    assertThat(new ImportView(bangalore.view()).exportReview(700))
        .isEqualTo(new ImportView(frankfurt.view()).exportReview(700));
    assertThat(Mirrors.isReadOnly(bangalore.view())).isTrue();
  }

  @Test
  void keepsItsProgressWhenAnotherSenderTakesOver() {
    for (int index = 0; index < 10; index++) {
      frankfurt.accept(frankfurt.buildPush("topic" + index, 2));
    }
    List<ProjectSnapshotChunk> interrupted = listChunks();
    interrupted.removeLast();
    interrupted.forEach(this::installChunk);

    assertThat(resumeSnapshot()).as("chunks with content").isEqualTo(1);
  }

  @Test
  void replacesKeptRowsThatTheNextSenderHasChangedOrLacks() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    List<ProjectSnapshotChunk> interrupted = listChunks();
    interrupted.removeLast();
    ProjectSnapshotChunk.Builder extended = interrupted.removeLast().toBuilder();
    extended.addEntriesBuilder().setKey(extended.getRange().getEndKey());
    interrupted.add(extended.build());
    interrupted.forEach(this::installChunk);
    frankfurt.accept(frankfurt.buildPush("topic", 3));

    assertThat(resumeSnapshot()).as("chunks with content").isGreaterThan(1);
  }

  @Test
  void refusesAChunkThatOmitsRowsWhichItLacks() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    ProjectSnapshotChunk chunk =
        ProjectSnapshots.readChunk(
            frankfurt.view(), frankfurt.view().log().getApplied(), null, 1 << 20);
    Command.Builder command =
        Command.newBuilder()
            .setInstallSnapshot(
                chunk.toBuilder()
                    .setKeepsRows(true)
                    .clearEntries()
                    .setRange(SnapshotRows.computeDigest(chunk)));

    assertThat(bangalore.expectRefusal(command, Code.STREAM_GAP).getMessage())
        .contains("lacks rows");
  }

  @Test
  void primaryDoesNotCreateAProjectOverItsUnfinishedSnapshot() {
    bangalore.accept(bangalore.buildPush("bangalore/topic", 2));
    frankfurt.accept(
        Command.newBuilder()
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    bangalore.view(), bangalore.view().log().getApplied(), null, 1)));
    Command.Builder join = Command.newBuilder();
    join.getJoinSitesBuilder().addSites(frankfurt.name);

    assertThat(frankfurt.expectRefusal(join, Code.CONFLICT).getMessage())
        .contains("only a part of the project");
  }

  /** Sends what the receiver lacks, checks the result, and counts the chunks with content. */
  private int resumeSnapshot() {
    LogState log = bangalore.view().log().state();
    VersionVector logged = VersionVectors.merge(log.getApplied(), log.getSnapshotHistory());
    int contentChunkCount = 0;
    ProjectSnapshotChunk chunk = null;
    while (chunk == null || !chunk.getLast()) {
      chunk = ProjectSnapshots.readChunk(frankfurt.view(), logged, chunk, CHUNK_BYTES);
      RowRange digest = SnapshotRows.computeDigest(chunk);
      if (chunk.hasRange() && SnapshotRows.matchesDigest(bangalore.store, digest)) {
        chunk = chunk.toBuilder().clearEntries().setRange(digest).build();
      } else {
        contentChunkCount++;
      }
      installChunk(chunk.toBuilder().setTransferId(2).setKeepsRows(true).build());
    }
    assertThat(listRows(bangalore)).isEqualTo(listRows(frankfurt));
    assertThat(listRecords(bangalore)).isEqualTo(listRecords(frankfurt));
    return contentChunkCount;
  }

  private static List<SnapshotEntry> listRows(TestSite site) {
    return ProjectSnapshots.readChunk(site.view(), site.view().log().getApplied(), null, 1 << 20)
        .getEntriesList();
  }

  private static List<ProjectRecord> listRecords(TestSite site) {
    List<ProjectRecord> records = new ArrayList<>();
    site.view().log().scan(1, logged -> records.add(logged.record()));
    return records;
  }

  private List<ProjectSnapshotChunk> listChunks() {
    List<ProjectSnapshotChunk> chunks = new ArrayList<>();
    ProjectSnapshotChunk chunk = null;
    while (chunk == null || !chunk.getLast()) {
      chunk =
          ProjectSnapshots.readChunk(
              frankfurt.view(), bangalore.view().log().getApplied(), chunk, CHUNK_BYTES);
      chunks.add(chunk);
    }
    return chunks;
  }

  private void installChunk(ProjectSnapshotChunk chunk) {
    bangalore.accept(Command.newBuilder().setInstallSnapshot(chunk));
  }
}

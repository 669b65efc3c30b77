package dev.legate.server.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.server.diff.CommitRange;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import dev.legate.storage.ShardStore;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.WritableQuarantine;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merged review's target is deleted, and a purge has removed the target's tip. */
class PurgedTargetTest {
  private static final long PROJECT_ID = 7;
  private static final String PURGED_ID = "1".repeat(40);

  @AutoClose private final NodeStore store;
  private final ShardStore shard;
  private final ObjectId baseId;
  private final ObjectId headId;

  PurgedTargetTest(@TempDir Path directory) throws IOException {
    var meters = new SimpleMeterRegistry();
    var admission = new Admission(AdmissionConfig.defaults(), meters);
    store =
        NodeStore.open(
            directory, StorageConfig.defaults(), admission, Scheduler.withSystemClock(), meters);
    shard = store.openShard(1);
    try (WritableQuarantine quarantine = shard.objects(PROJECT_ID).newQuarantine()) {
      baseId = insertCommit(quarantine.inserter());
      headId = insertCommit(quarantine.inserter(), baseId);
      Command command =
          Command.newBuilder()
              .setProjectId(PROJECT_ID)
              .setObjects(quarantine.payload(List.of(headId)))
              .build();
      shard.commit(new WriteBuffer(shard.reader()), List.of(command), new LogPosition(1, 1));
    }
  }

  @Test
  void reviewWithStoredBaseKeepsItsChange() throws IOException {
    assertThat(getRange(baseId.name())).isEqualTo(new CommitRange(baseId, headId));
  }

  @Test
  void reviewWithoutAnyBaseIsUnavailableInsteadOfEmpty() {
    assertThatThrownBy(() -> getRange(/* mergedBaseId= */ ""))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("unavailable");
  }

  private CommitRange getRange(String mergedBaseId) throws IOException {
    Revision revision =
        Revision.newBuilder()
            .setNumber(1)
            .setHeadId(headId.name())
            .setTargetBranch("target")
            .setTargetTipId(PURGED_ID)
            .build();
    Review review =
        Review.newBuilder()
            .setNumber(1)
            .setState(Review.State.MERGED)
            .setTargetBranch("target")
            .setCurrentRevision(revision)
            .setMergedOntoId(PURGED_ID)
            .setMergedBaseId(mergedBaseId)
            .build();
    try (var project = new ProjectHandle(new ShardHandle("frankfurt", shard), PROJECT_ID);
        var snapshot = new ReviewSnapshot(project)) {
      return new RevisionRanges().getRange(snapshot, review, revision);
    }
  }

  private static ObjectId insertCommit(ObjectInserter inserter, ObjectId... parentIds)
      throws IOException {
    var commit = new CommitBuilder();
    commit.setTreeId(inserter.insert(new TreeFormatter()));
    commit.setParentIds(parentIds);
    commit.setAuthor(new PersonIdent("Asha", "asha@example.com"));
    commit.setCommitter(commit.getAuthor());
    return inserter.insert(commit);
  }
}

package dev.legate.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.core.FormatVersion;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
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
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands with predicted facts on a real store, whose clock stays in 1970. */
class FactsPredictorTest {
  private static final long PROJECT_ID = 7;
  private static final String SITE = "frankfurt";

  @AutoClose private final NodeStore store;
  private final ShardStore shard;
  private final ObjectId rootId;
  private long index;

  FactsPredictorTest(@TempDir Path directory) throws IOException {
    var meters = new SimpleMeterRegistry();
    var admission = new Admission(AdmissionConfig.defaults(), meters);
    store =
        NodeStore.open(
            directory, StorageConfig.defaults(), admission, Scheduler.withSystemClock(), meters);
    shard = store.openShard(1);
    applyCommand(Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites(SITE)));
    rootId = pushCommits("main", ObjectId.zeroId(), 1, Instant.EPOCH);
  }

  @Test
  void recordOfARevisionHasItsFacts() throws IOException {
    pushCommits("work", rootId, 2, Instant.EPOCH);

    applyCommand(predictCreation());

    assertThat(getRevision().getFacts().getBaseId()).isEqualTo(rootId.name());
  }

  @Test
  void predictionIsDiscardedIfTheTargetHasMoved() throws IOException {
    ObjectId firstId = pushCommits("work", rootId, 1, Instant.EPOCH);
    pushCommits("work", firstId, 1, Instant.EPOCH);
    Command.Builder creation = predictCreation();
    pushCommits("main", rootId, 1, Instant.EPOCH);

    applyCommand(creation);

    assertThat(getRevision().hasFacts()).isFalse();
    try (var project = openProject();
        var snapshot = new ReviewSnapshot(project)) {
      assertThat(snapshot.getFacts(snapshot.reviews().getReview(1), getRevision()).getBaseId())
          .isEqualTo(firstId.name());
    }
  }

  @Test
  void commitFindsItsReviewAlthoughItAndAllAncestorsArePostdated() throws IOException {
    Instant wrongTime = Instant.parse("2020-01-01T00:00:00Z");
    ObjectId commitId = pushCommits("work", rootId, 1100, wrongTime);
    pushCommits("work", commitId, 1, wrongTime);
    applyCommand(predictCreation());

    try (var project = openProject();
        var snapshot = new ReviewSnapshot(project)) {
      assertThat(CommitReviews.listNumbers(snapshot, commitId)).containsExactly(1);
    }
  }

  private Command.Builder predictCreation() throws IOException {
    Command.Builder command = Command.newBuilder().setTimeMillis(1000);
    command
        .getReviewBuilder()
        .getCreateBuilder()
        .setSourceBranch("work")
        .getPropertiesBuilder()
        .setTitle("Work")
        .setTargetBranch("main");
    try (var project = openProject();
        var snapshot = new ReviewSnapshot(project)) {
      return FactsPredictor.addFacts(project.view(), snapshot.reader(), command);
    }
  }

  private Revision getRevision() {
    try (var project = openProject()) {
      return new ReviewView(project.view()).getReview(1).getCurrentRevision();
    }
  }

  @CanIgnoreReturnValue
  private ObjectId pushCommits(String branch, ObjectId parentId, int count, Instant time)
      throws IOException {
    try (WritableQuarantine quarantine = shard.objects(PROJECT_ID).newQuarantine();
        var project = openProject()) {
      ObjectId tipId = parentId;
      for (int commitIndex = 0; commitIndex < count; commitIndex++) {
        var commit = new CommitBuilder();
        commit.setTreeId(quarantine.inserter().insert(new TreeFormatter()));
        commit.setParentIds(tipId.equals(ObjectId.zeroId()) ? List.of() : List.of(tipId));
        commit.setAuthor(new PersonIdent("Asha", "asha@example.com", time, ZoneOffset.UTC));
        commit.setCommitter(commit.getAuthor());
        tipId = quarantine.inserter().insert(commit);
      }
      String ref = RefNames.BRANCH_PREFIX + branch;
      Command.Builder command = Command.newBuilder().setObjects(quarantine.payload(List.of(tipId)));
      command.getActorBuilder().setAdmin(true);
      command
          .getPushBuilder()
          .addUpdatesBuilder()
          .setFastForward(true)
          .setName(ref)
          .setOldId(project.view().refs().getObjectId(ref))
          .setNewId(tipId.name());
      applyCommand(command);
      return tipId;
    }
  }

  private void applyCommand(Command.Builder builder) throws IOException {
    Command command =
        builder
            .setProjectId(PROJECT_ID)
            .setTimeMillis(1000)
            .setFormatVersion(FormatVersion.CURRENT)
            .build();
    WriteBuffer buffer = new WriteBuffer(shard.reader());
    RefusedException.requireAccepted(
        new ShardStateMachine(SITE, 1).apply(buffer, command).result());
    shard.commit(buffer, List.of(command), new LogPosition(1, ++index));
  }

  private ProjectHandle openProject() {
    return new ProjectHandle(new ShardHandle(SITE, shard), PROJECT_ID);
  }
}

package dev.legate.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.proto.BatchResult;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import dev.legate.storage.ShardSnapshot;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applies one small entry whose commands each copy a long description into their record. */
class ShardApplierTest {
  private static final String SITE = "frankfurt";
  private static final int SHARD_ID = 1;
  private static final long PROJECT_ID = 7;
  private static final int PUSH_COUNT = 200;
  private static final int DESCRIPTION_BYTES = 60_000;

  private NodeStore store;
  private Consumer<LogPosition> witness = _ -> {};

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    MeterRegistry meters = new SimpleMeterRegistry();
    store =
        NodeStore.open(
            directory,
            StorageConfig.defaults(),
            new Admission(AdmissionConfig.defaults(), meters),
            Scheduler.withSystemClock(),
            meters);
    Command.Builder upload = createUpload("topic", 0, 1);
    upload
        .getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .setEdit(ReviewEdit.newBuilder().setDescription("x".repeat(DESCRIPTION_BYTES)));
    Stream<Command.Builder> commands =
        Stream.of(
            Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites(SITE)),
            createPush("main", 0, 1000),
            upload);
    createApplier((_, _, _) -> {}).applyEntries(createEntries(0, commands));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void boundsBytesOfEachWrite() throws IOException {
    List<Long> positions = new ArrayList<>(List.of(getLogPosition()));

    createApplier((_, _, _) -> positions.add(getLogPosition())).applyEntries(createPushes());

    assertThat(positions).hasSize(PUSH_COUNT + 1);
    for (int index = 1; index < positions.size(); index++) {
      assertThat((positions.get(index) - positions.get(index - 1)) * DESCRIPTION_BYTES)
          .as("bytes of one write")
          .isLessThan(2 << 20);
    }
  }

  @Test
  void resumesInterruptedEntryHereAndAtReceiverOfSnapshot() throws IOException {
    long initialPosition = getLogPosition();
    RecordListener failingListener =
        (_, _, _) -> {
          throw new IllegalStateException("interrupted");
        };
    assertThatThrownBy(() -> createApplier(failingListener).applyEntries(createPushes()))
        .hasMessage("interrupted");
    assertThat(store.openShard(SHARD_ID).getAppliedPosition().index()).as("applied index").isZero();
    ByteString.Output content = ByteString.newOutput();
    try (ShardSnapshot snapshot = store.openShard(SHARD_ID).openSnapshot()) {
      snapshot.writeTo(content);
    }

    assertEntryCompletes(initialPosition);
    store.openShard(SHARD_ID).importSnapshot(content.toByteString().newInput());
    assertEntryCompletes(initialPosition);
  }

  @Test
  void stopsAtACommandOfALaterFormat() {
    long initialPosition = getLogPosition();
    Command.Builder push =
        createPush("topic", 1, 2).setAcceptedFormatVersion(FormatVersion.CURRENT + 1);

    assertThatThrownBy(
            () -> createApplier((_, _, _) -> {}).applyEntries(createEntries(1, Stream.of(push))))
        .hasMessageContaining("has format version " + (FormatVersion.CURRENT + 1));
    assertThat(getLogPosition()).isEqualTo(initialPosition);
  }

  @Test
  void witnessGetsAReviewNumberBeforeTheStore() throws IOException {
    long initialPosition = getLogPosition();
    List<Long> witnessedIndexes = new ArrayList<>();
    witness =
        position -> {
          witnessedIndexes.add(position.index());
          assertThat(getLogPosition()).isEqualTo(initialPosition + 1);
        };

    applyCommand(/* term= */ 1, createPush("other", 0, 2));
    applyCommand(/* term= */ 1, createUpload("other", 2, 3));

    assertThat(witnessedIndexes).containsExactly(2L);
    assertThat(getLogPosition()).isEqualTo(initialPosition + 2);
  }

  @Test
  void witnessGetsOnlyTheFirstIdOfEachBlock() throws IOException {
    List<Long> witnessedIndexes = new ArrayList<>();
    witness = position -> witnessedIndexes.add(position.index());

    // The review has the first ID.
    for (int count = 1; count <= UniqueIds.BLOCK_SIZE + 1; count++) {
      var _ = issueId(/* term= */ 1);
    }

    assertThat(witnessedIndexes).containsExactly((long) UniqueIds.BLOCK_SIZE);
  }

  @Test
  void rollbackWithinABlockIssuesNoIdAgain() throws IOException {
    ByteString.Output content = ByteString.newOutput();
    try (ShardSnapshot snapshot = store.openShard(SHARD_ID).openSnapshot()) {
      snapshot.writeTo(content);
    }
    long lostId = issueId(/* term= */ 1);
    store.openShard(SHARD_ID).importSnapshot(content.toByteString().newInput());

    assertThat(issueId(/* term= */ 2)).isGreaterThan(lostId);
  }

  private long issueId(long term) throws IOException {
    Command.Builder command = Command.newBuilder();
    command.setLockLfsPath("file-" + store.openShard(SHARD_ID).getAppliedPosition().index());
    return applyCommand(term, command).getLfsLock().getId();
  }

  @CanIgnoreReturnValue
  private CommandResult applyCommand(long term, Command.Builder command) throws IOException {
    long index = store.openShard(SHARD_ID).getAppliedPosition().index() + 1;
    CommittedEntry entry =
        createEntries(index, Stream.of(command)).getFirst().toBuilder().setTerm(term).build();
    ByteString result = createApplier((_, _, _) -> {}).applyEntries(List.of(entry)).getFirst();
    return RefusedException.requireAccepted(BatchResult.parseFrom(result).getResults(0));
  }

  private static Command.Builder createUpload(String branch, int oldId, int newId) {
    Command.Builder upload = createPush(branch, oldId, newId);
    upload
        .getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("main")
        .addCommits(UploadedCommit.newBuilder().setId(formatId(newId)).setSubject("Subject"));
    return upload;
  }

  private void assertEntryCompletes(long initialPosition) throws IOException {
    List<ByteString> results = createApplier((_, _, _) -> {}).applyEntries(createPushes());

    // A second evaluation of a push would be refused, because it expects the old ID.
    assertThat(BatchResult.parseFrom(results.getFirst()).getResultsList())
        .hasSize(PUSH_COUNT)
        .noneMatch(CommandResult::hasRefusal);
    assertThat(getLogPosition()).isEqualTo(initialPosition + PUSH_COUNT);
  }

  private ShardApplier createApplier(RecordListener listener) {
    return new ShardApplier(
        SITE,
        SHARD_ID,
        store.openShard(SHARD_ID),
        (_, _) -> {},
        listener,
        witness,
        () -> {},
        () -> {});
  }

  private long getLogPosition() {
    return new ProjectView(store.openShard(SHARD_ID).reader(), SITE, PROJECT_ID)
        .log()
        .state()
        .getPosition();
  }

  private static List<CommittedEntry> createPushes() {
    return createEntries(
        1, IntStream.rangeClosed(1, PUSH_COUNT).mapToObj(id -> createPush("topic", id, id + 1)));
  }

  private static List<CommittedEntry> createEntries(long index, Stream<Command.Builder> commands) {
    CommandBatch.Builder batch = CommandBatch.newBuilder().setProposer("a/0").setSequence(index);
    commands.forEach(command ->
        batch.addCommands(
            command
                .setProjectId(PROJECT_ID)
                .setFormatVersion(FormatVersion.CURRENT)
                .setActor(Actor.newBuilder().setUserId(1).setLogin("admin").setAdmin(true))));
    return List.of(
        CommittedEntry.newBuilder()
            .setTerm(1)
            .setIndex(index)
            .setContent(batch.build().toByteString())
            .build());
  }

  private static Command.Builder createPush(String branch, int oldId, int newId) {
    RefUpdate.Builder update =
        RefUpdate.newBuilder()
            .setName("refs/heads/" + branch)
            .setOldId(formatId(oldId))
            .setNewId(formatId(newId))
            .setFastForward(true);
    return Command.newBuilder().setPush(Push.newBuilder().addUpdates(update));
  }

  private static String formatId(int number) {
    return number == 0 ? "" : "%040x".formatted(number);
  }
}

package dev.legate.federation.stream;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.MissingContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;

class ReceiverTest implements ReceiverEnvironment {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

  private final MemorySite sender = new MemorySite(MemorySite.PRIMARY);
  private final MemorySite site = new MemorySite(MemorySite.REPLICA);
  private final Receiver receiver = new Receiver(this, WAIT_TIMEOUT);
  private final Set<StoredFile> missingFiles = new HashSet<>();
  private final Set<Long> unreadableProjectIds = new HashSet<>();
  private final List<Integer> commitSizes = new ArrayList<>();
  private int senderIncarnation;

  @Example
  void commitsAllReadyProjectsTogetherWhileOthersWaitOrFail() {
    var _ = writeRecords(1, 1);
    var blocked = receive(1, writeRecords(1, 1));
    var unreadable = receive(2, writeRecords(2, 1));
    unreadableProjectIds.add(2L);
    var ready = List.of(receive(3, writeRecords(3, 1)), receive(4, writeRecords(4, 1)));

    runEffects();

    assertThat(commitSizes).containsExactly(4);
    assertThat(ready).allMatch(result -> !result.resultNow().hasRefusal());
    assertThat(blocked).isNotDone();
    assertThat(unreadable).isCompletedExceptionally();
  }

  @Example
  void commitsOvertakenAndRepeatedDeliveriesOnceAndInOrder() {
    List<Delivery.Builder> deliveries =
        List.of(writeRecords(1, 1), writeRecords(1, 1), writeRecords(1, 1));
    var results = Stream.of(2, 1, 1, 0).map(index -> receive(1, deliveries.get(index))).toList();

    runEffects();

    assertThat(commitSizes).containsExactly(4);
    assertThat(results)
        .allMatch(result -> result.resultNow().getApplied().equals(sender.readLog(1).getApplied()));
  }

  @Example
  void refusesWithPositionOncePredecessorIsOverdue() {
    var _ = receive(1, writeRecords(1, 1));
    VersionVector expected = writeRecords(1, 1).getAfter();
    var result = receive(1, writeRecords(1, 1));
    runEffects();

    receiver.setTime(WAIT_TIMEOUT.toMillis());
    receiver.recordProgress(1);
    runEffects();

    assertThat(result.resultNow().getRefusal().getCode()).isEqualTo(Code.STREAM_GAP);
    assertThat(result.resultNow().getApplied()).isEqualTo(expected);
    assertThat(receiver.isWaiting(1)).isFalse();
  }

  @Example
  void dropsWaitingDeliveryOnceItsSenderIsRestored() {
    Delivery.Builder first = writeRecords(1, 1);
    var waiting = receive(1, writeRecords(1, 1));
    runEffects();

    senderIncarnation++;
    var _ = receive(1, first);
    runEffects();

    assertThat(waiting).isCompletedExceptionally();
    assertThat(site.readLog(1).getApplied()).isEqualTo(first.getSenderApplied());
  }

  @Example
  void appliesRecordsBeforeTheOneThatLacksContent() {
    Delivery.Builder delivery = writeRecords(1, 3);
    missingFiles.addAll(delivery.getRecords(2).getObjects().getFilesList());
    var result = receive(1, delivery);

    runEffects();

    assertThat(result.resultNow().getMissing().getFilesList())
        .containsExactlyElementsOf(missingFiles);
    assertThat(VersionVectors.getSequence(result.resultNow().getApplied(), MemorySite.PRIMARY))
        .isEqualTo(2);
  }

  @Example
  void commitsBacklogInSmallEntriesOneAtATimeAndLiveRecordsAtOnce() {
    var backlog =
        Stream.of(1L, 2L).map(id -> receive(id, writeRecords(id, 100).setBacklog(true))).toList();
    receiver.poll().forEach(this::runEffect);
    ReceiverEffect slowCommit = Iterables.getOnlyElement(receiver.poll());

    var live = receive(3, writeRecords(3, 1));
    runEffects();
    assertThat(live).isCompleted();
    assertThat(commitSizes).containsExactly(2);

    runEffect(slowCommit);
    runEffects();
    assertThat(backlog).allMatch(result -> result.resultNow().getCommittedCount() == 101);
    assertThat(commitSizes).allMatch(size -> size <= 48);
  }

  @Example
  void backlogYieldsToUsersUnlessItIsFallingBehind() {
    for (boolean fallingBehind : List.of(false, true)) {
      var _ = receive(1, writeRecords(1, 1).setBacklog(true).setFallingBehind(fallingBehind));
      receiver.poll().forEach(this::runEffect);
      var commit = (ReceiverEffect.Commit) Iterables.getOnlyElement(receiver.poll());

      assertThat(commit.yieldsToUsers()).isEqualTo(!fallingBehind);
      runEffect(commit);
    }
  }

  @Example
  void urgentBacklogYieldsToUsersOnlyOnceItsProjectIsServed() {
    for (boolean served : List.of(false, true)) {
      var _ = receive(1, writeRecords(1, 1).setBacklog(true).setUrgent(true));
      receiver.poll().forEach(this::runEffect);
      var commit = (ReceiverEffect.Commit) Iterables.getOnlyElement(receiver.poll());

      assertThat(site.readProject(1).isServed()).isEqualTo(served);
      assertThat(commit.yieldsToUsers()).isEqualTo(served);
      runEffect(commit);
    }
  }

  @Example
  void backlogKeepsItsTurnUntilItsProjectIsServed() {
    for (long projectId : List.of(1L, 2L)) {
      var _ = receive(projectId, writeRecords(projectId, 100).setBacklog(true));
    }
    receiver.poll().forEach(this::runEffect);
    List<Long> projectIds = new ArrayList<>();

    for (int index = 0; index < 5; index++) {
      var commit = (ReceiverEffect.Commit) Iterables.getOnlyElement(receiver.poll());
      projectIds.add(commit.commands().getFirst().getProjectId());
      runEffect(commit);
    }

    // Each project is served after its first commit.
    assertThat(projectIds).containsExactly(1L, 1L, 2L, 2L, 1L);
  }

  @Override
  public <T> T readProject(long projectId, Function<ProjectView, T> reader) {
    checkState(!unreadableProjectIds.contains(projectId));
    return reader.apply(site.readProject(projectId));
  }

  @Override
  public Optional<MissingContent> findMissing(
      long projectId, ObjectPayload payload, Set<ByteString> pendingIds) {
    return payload.getFilesList().stream()
        .filter(missingFiles::contains)
        .findAny()
        .map(file -> MissingContent.newBuilder().addFiles(file).build());
  }

  @Override
  public Command.Builder newCommand(long projectId) {
    return Command.newBuilder().setProjectId(projectId);
  }

  @Override
  public int getIncarnation(String peer) {
    return senderIncarnation;
  }

  @Override
  public boolean isPurged(long projectId) {
    return false;
  }

  /** A project's first delivery also has the record that creates it. */
  private Delivery.Builder writeRecords(long projectId, int recordCount) {
    LogView log = sender.readLog(projectId);
    VersionVector after = log.getApplied();
    IntStream.range(0, recordCount).forEach(_ -> sender.addFile(projectId, 1));
    return new Effect.Deliver(
            projectId,
            Batch.readNext(log, after, Long.MAX_VALUE).orElseThrow(),
            Delivery.getDefaultInstance(),
            Map.of(),
            Set.of())
        .readMessage(log, RecordParts.PART_BYTES).toBuilder();
  }

  private CompletableFuture<DeliveryResult> receive(long projectId, Delivery.Builder delivery) {
    return receiver.receiveDelivery(MemorySite.PRIMARY, projectId, delivery.build());
  }

  private void runEffects() {
    for (var effects = receiver.poll(); !effects.isEmpty(); effects = receiver.poll()) {
      effects.forEach(this::runEffect);
    }
  }

  private void runEffect(ReceiverEffect effect) {
    switch (effect) {
      case ReceiverEffect.Commit commit -> {
        commitSizes.add(commit.commands().size());
        commit
            .result()
            .complete(
                commit.commands().stream()
                    .map(command -> site.commit(command.getProjectId(), command.toBuilder()))
                    .toList());
      }
      case ReceiverEffect.StoreContent store -> store.result().complete(Empty.getDefaultInstance());
      case ReceiverEffect.ReadPosition read ->
          read.result()
              .complete(
                  readProject(read.projectId(), ReceiverEffect.ReadPosition::describePosition));
    }
  }
}

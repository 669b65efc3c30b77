package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ShardView;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.TrimLog;
import dev.legate.core.proto.VersionVector;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordStreamTest extends TwoSiteFixture {
  @Test
  void appliesRecordsOnceAndInOrder() {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    bangalore.accept(bangalore.buildPush("bangalore/a", 3));
    List<Command.Builder> deliveries = bangalore.buildDeliveries(frankfurt);

    frankfurt.expectRefusal(deliveries.get(1), Code.STREAM_GAP);
    deliveries.forEach(frankfurt::accept);
    frankfurt.accept(deliveries.getFirst());

    assertThat(frankfurt.view().refs().listHistory("refs/heads/bangalore/a", 1, 10))
        .extracting(RefHistoryEntry::getNewId)
        .containsExactly(TestSite.formatId(2), TestSite.formatId(3));
    assertThat(frankfurt.view().state().getRefChecksum())
        .isEqualTo(bangalore.view().state().getRefChecksum());
  }

  @Test
  void marksRecordFinalOnceAcknowledged() {
    long sequence = bangalore.accept(bangalore.buildPush("bangalore/a", 2)).getSequence();
    assertThat(bangalore.view().isFinal("bangalore", sequence)).isFalse();
    assertThat(new ShardView(bangalore.store).listPendingProjects("frankfurt"))
        .containsExactly(TestSite.PROJECT_ID);

    bangalore.deliverTo(frankfurt);

    assertThat(bangalore.view().isFinal("bangalore", sequence)).isTrue();
    assertThat(new ShardView(bangalore.store).listPendingProjects("frankfurt")).isEmpty();
  }

  @Test
  void stopsStreamOnRecordWrittenWithoutLease() throws Exception {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    Command.Builder delivery = bangalore.buildDeliveries(frankfurt).getFirst();
    ProjectRecord.Builder record =
        ProjectRecord.parseFrom(delivery.getApplyRecord().getEncodedRecord()).toBuilder();
    record.getChangesBuilder(0).getRefBuilder().setName("refs/heads/a");
    delivery.getApplyRecordBuilder().setEncodedRecord(record.build().toByteString());

    frankfurt.expectRefusal(delivery, Code.STREAM_FAULT);

    assertThat(frankfurt.view().refs().find("refs/heads/a")).isEmpty();
    assertThat(new ShardView(frankfurt.store).listStoppedProjects())
        .containsExactly(TestSite.PROJECT_ID);
  }

  @Test
  void ignoresRecordRelayedByAnotherReplica() {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    Command.Builder delivery = bangalore.buildDeliveries(frankfurt).getFirst();
    delivery.getApplyRecordBuilder().setSender("austin");

    frankfurt.expectRefusal(delivery, Code.STREAM_GAP);
  }

  @Test
  void stopsProjectAfterUnannouncedRollback() {
    MemoryStore oldDisk = bangalore.store.copy();
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    bangalore.deliverTo(frankfurt);
    bangalore.store = oldDisk;
    bangalore.accept(bangalore.buildPush("bangalore/a", 3));

    bangalore.expectRefusal(frankfurt.buildAcknowledgement(), Code.STREAM_FAULT);

    bangalore.expectRefusal(bangalore.buildPush("bangalore/b", 4), Code.STREAM_FAULT);
    assertThat(bangalore.view().refs().getObjectId("refs/heads/bangalore/a"))
        .isEqualTo(TestSite.formatId(3));
    assertThat(frankfurt.view().refs().getObjectId("refs/heads/bangalore/a"))
        .isEqualTo(TestSite.formatId(2));
  }

  @Test
  void rescuesLatePushOfRetiredSite() {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));
    frankfurt.accept(frankfurt.buildPush("bangalore/a", 3));

    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(frankfurt.view().refs().getObjectId("refs/heads/bangalore/a"))
        .isEqualTo(TestSite.formatId(3));
    assertThat(frankfurt.view().refs().list("refs/rescue/bangalore/"))
        .extracting(RefState::getObjectId)
        .containsExactly(TestSite.formatId(2));
  }

  @Test
  void trimsOnlyAcknowledgedRecords() {
    TrimLog trim =
        TrimLog.newBuilder().setPayloadsBeforeMillis(5000).setRecordsBeforeMillis(5000).build();
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));

    bangalore.accept(Command.newBuilder().setTrimLog(trim));
    assertThat(bangalore.buildDeliveries(frankfurt)).hasSize(1);
    assertThat(new ShardView(bangalore.store).listTrimmableProjects(trim))
        .containsExactly(TestSite.PROJECT_ID);

    bangalore.deliverTo(frankfurt);
    bangalore.accept(Command.newBuilder().setTrimLog(trim));
    assertThat(new ShardView(bangalore.store).listTrimmableProjects(trim)).isEmpty();
    assertThat(bangalore.view().log().needsSnapshot(VersionVector.getDefaultInstance())).isTrue();
  }

  @Test
  void confirmsCloseRequestThatArrivesInASnapshot() {
    frankfurt.accept(Command.newBuilder().setApplySpec(ProjectSpec.newBuilder().setClosed(true)));

    bangalore.accept(
        Command.newBuilder()
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    frankfurt.view(), frankfurt.view().log().getApplied(), null, 1 << 20)));
    bangalore.deliverTo(frankfurt);

    assertThat(frankfurt.view().isClosedEverywhere()).isTrue();
  }

  @Test
  void refusesSnapshotThatAddsNothing() {
    bangalore.expectRefusal(
        Command.newBuilder()
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    frankfurt.view(), frankfurt.view().log().getApplied(), null, 1)),
        Code.CONFLICT);
  }

  @Test
  void snapshotContinuesAfterRepeatedChunksButNotWithThoseOfAnotherTransfer() {
    frankfurt.accept(frankfurt.buildPush("a", 2));
    ProjectSnapshotChunk chunk =
        ProjectSnapshots.readChunk(frankfurt.view(), frankfurt.view().log().getApplied(), null, 1);
    while (!chunk.getLast()) {
      bangalore.accept(Command.newBuilder().setInstallSnapshot(chunk));
      bangalore.accept(Command.newBuilder().setInstallSnapshot(chunk));
      chunk =
          ProjectSnapshots.readChunk(
              frankfurt.view(), frankfurt.view().log().getApplied(), chunk, 1);
      bangalore.expectRefusal(
          Command.newBuilder().setInstallSnapshot(chunk.toBuilder().setTransferId(1)),
          Code.STREAM_GAP);
    }
    bangalore.accept(Command.newBuilder().setInstallSnapshot(chunk));

    assertThat(bangalore.view().refs().getObjectId("refs/heads/a")).isEqualTo(TestSite.formatId(2));
  }

  @Test
  void trimsRecordFromTheFutureWithItsSuccessor() {
    TrimLog trim =
        TrimLog.newBuilder()
            .setPayloadsBeforeMillis(5000)
            .setRecordsBeforeMillis(5000)
            .setMaxValidMillis(9000)
            .build();
    for (long timeMillis : List.of(1_000_000L, 2000L)) {
      bangalore.timeMillis = timeMillis;
      bangalore.accept(bangalore.buildPush("bangalore/" + timeMillis, 2));
      bangalore.deliverTo(frankfurt);
      assertThat(new ShardView(bangalore.store).listTrimmableProjects(trim)).isNotEmpty();

      bangalore.accept(Command.newBuilder().setTrimLog(trim));

      LogState log = bangalore.view().log().state();
      assertThat(log.getPosition() - log.getTrimmedPosition()).isEqualTo(timeMillis > 9000 ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainsRecordOfASlowClockFromItsArrival(boolean inSnapshot) {
    frankfurt.timeMillis = 1000;
    frankfurt.accept(frankfurt.buildPush("a", 2));
    long arrivalMillis = 1_000_000;
    if (inSnapshot) {
      var applied = bangalore.view().log().getApplied();
      ProjectSnapshotChunk chunk = null;
      do {
        chunk = ProjectSnapshots.readChunk(frankfurt.view(), applied, chunk, 1 << 20);
        bangalore.accept(
            Command.newBuilder().setInstallSnapshot(chunk).setArrivalMillis(arrivalMillis));
      } while (!chunk.getLast());
    } else {
      bangalore.accept(
          frankfurt.buildDeliveries(bangalore).getFirst().setArrivalMillis(arrivalMillis));
    }
    long position = bangalore.view().log().state().getPosition();

    for (long cutoff : List.of(arrivalMillis, arrivalMillis + 1)) {
      TrimLog trim =
          TrimLog.newBuilder()
              .setPayloadsBeforeMillis(cutoff)
              .setRecordsBeforeMillis(cutoff)
              .build();
      assertThat(new ShardView(bangalore.store).listTrimmableProjects(trim)).isNotEmpty();
      bangalore.accept(Command.newBuilder().setTrimLog(trim));

      assertThat(bangalore.view().log().find(position).isPresent())
          .isEqualTo(cutoff == arrivalMillis);
      assertThat(new ShardView(bangalore.store).listTrimmableProjects(trim)).isEmpty();
    }
  }

  @Test
  void purgesProjectOnlyAfterEveryReplicaHasClosedIt() {
    frankfurt.accept(Command.newBuilder().setApplySpec(ProjectSpec.newBuilder().setClosed(true)));
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    frankfurt.expectRefusal(Command.newBuilder().setPurgeProject(true), Code.CONFLICT);

    frankfurt.deliverTo(bangalore);
    bangalore.expectRefusal(bangalore.buildPush("bangalore/a", 3), Code.PROJECT_CLOSED);
    bangalore.deliverTo(frankfurt);
    assertThat(frankfurt.view().refs().getObjectId("refs/heads/bangalore/a"))
        .isEqualTo(TestSite.formatId(2));

    frankfurt.accept(Command.newBuilder().setPurgeProject(true));
    assertThat(frankfurt.view().tables().isEmpty()).isTrue();
  }

  @Test
  void erasesACopyFromBeforeTheDeletion() {
    bangalore.accept(bangalore.buildPush("bangalore/topic", 2));

    bangalore.accept(Command.newBuilder().setCatalogVersion(9).setPurgeProject(true));

    assertThat(bangalore.view().refs().list("")).isEmpty();
    assertThat(new ShardView(bangalore.store).listPendingProjects()).isEmpty();
  }

  @Test
  void recordThatOnlyOvertookItsStreamIsFinalAfterARestore() {
    MemoryStore backup = bangalore.store.copy();
    bangalore.accept(bangalore.buildPush("bangalore/backlog", 2));
    long sequence = bangalore.accept(bangalore.buildPush("bangalore/urgent", 3)).getSequence();
    Command.Builder early = Command.newBuilder();
    early.getForwardingBuilder().setSite("bangalore");
    early
        .getApplyEarlyBuilder()
        .addEncodedRecords(
            bangalore.buildDeliveries(frankfurt).getLast().getApplyRecord().getEncodedRecord());
    frankfurt.accept(early);

    bangalore.store = backup;
    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(bangalore.view().isFinal("bangalore", sequence))
        .as("final after the restore")
        .isTrue();
    for (TestSite site : List.of(frankfurt, bangalore)) {
      LogView log = site.view().log();
      assertThat(
              EarlyRecords.listWithUndelivered(
                  site.view(), log.find(log.state().getPosition() - 2).orElseThrow().record()))
          .extracting(ProjectRecord::getOrigin)
          .containsExactly("frankfurt", "bangalore");
    }
    long laterSequence = bangalore.accept(bangalore.buildPush("bangalore/later", 4)).getSequence();
    assertThat(laterSequence).isGreaterThan(sequence);
    assertThat(bangalore.view().isFinal("bangalore", laterSequence)).isFalse();
  }

  @Test
  void discardsOnlyTheHistoryThatWasRescued() {
    Command.Builder outdated =
        Command.newBuilder().setDiscardHistory(bangalore.view().log().getApplied());
    bangalore.accept(bangalore.buildPush("bangalore/topic", 2));
    TestFailovers.sealSite(bangalore, frankfurt);
    bangalore.expectRefusal(bangalore.buildPush("bangalore/topic", 3), Code.UNAVAILABLE);
    bangalore.expectRefusal(outdated, Code.CONFLICT);

    Command.Builder discard =
        Command.newBuilder().setDiscardHistory(bangalore.view().log().getApplied());
    bangalore.accept(discard);
    assertThat(bangalore.view().exists()).isFalse();
    assertThat(new ShardView(bangalore.store).listStoppedProjects()).isEmpty();

    frankfurt.buildDeliveries(bangalore).forEach(bangalore::accept);
    bangalore.expectRefusal(discard, Code.CONFLICT);
    assertThat(bangalore.view().refs().list("")).isEqualTo(frankfurt.view().refs().list(""));
  }
}
